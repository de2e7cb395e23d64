package query_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// observed returns a delta of about so many buckets around a latency of a few seconds.
func observed(r *rand.Rand, schema int32, buckets int, unit float64) *histogram.FloatHistogram {
	h := &histogram.FloatHistogram{Schema: schema, CounterResetHint: histogram.GaugeType, Sum: r.Float64() * 100, ZeroCount: float64(r.IntN(2))}
	h.Count = h.ZeroCount
	h.PositiveSpans = []histogram.Span{{Offset: r.Int32N(9) - int32(buckets/2), Length: uint32(buckets)}}
	for range buckets {
		count := unit * float64(r.IntN(5))
		h.PositiveBuckets, h.Count = append(h.PositiveBuckets, count), h.Count+count
	}
	return h
}

func deltaSeries(host int) model.Series {
	return model.Series{Labels: model.FromStrings("__name__", "latency", model.TemporalityLabel, model.Delta, "host", fmt.Sprint(host))}
}

// oddDeltas has gaps, stale markers and changes of schema. Some hosts have fractions, negative buckets, a zero bucket that
// reaches among the others or changes, or custom bounds.
func oddDeltas(r *rand.Rand, host int) model.Series {
	s := deltaSeries(host)
	for at := int64(0); at < 1_800_000; at += 15_000 + r.Int64N(50) {
		h := observed(r, 3-int32(r.IntN(8)/7*r.IntN(6)), 1+r.IntN(12), []float64{1, 1, 1, 0.1}[host%4])
		switch host % 7 {
		case 1:
			h.NegativeSpans, h.NegativeBuckets, h.Count = []histogram.Span{{Offset: r.Int32N(5), Length: 1}}, []float64{2}, h.Count+2
		case 2:
			h.ZeroThreshold, h.PositiveSpans[0].Offset = 1.2, 4+r.Int32N(3)
		case 3:
			h.ZeroThreshold = []float64{0, 0x1p-128}[at/600_000%2]
		case 4:
			h.Schema, h.CustomValues, h.PositiveSpans[0].Offset = histogram.CustomBucketsSchema, []float64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}, 0
			h.ZeroCount, h.Count = 0, h.Count-h.ZeroCount
		}
		switch r.IntN(60) {
		case 0:
			at += r.Int64N(400_000)
		case 1:
			h = &histogram.FloatHistogram{Sum: math.Float64frombits(value.StaleNaN)}
		}
		s.Histograms = append(s.Histograms, model.Histogram{T: epoch + at, Data: model.AppendHistogram(nil, h)})
	}
	return s
}

func TestTheNodesAddUpDeltaHistogramsAsTheEngineDoes(t *testing.T) {
	simulate(t, func(w world) {
		d := dice{rand.New(rand.NewPCG(1, 9))}
		for host := range 14 {
			w.Write("t", oddDeltas(d.Rand, host))
		}
		for range 120 {
			shape, function := d.of("histogram_sum(%s)", "histogram_count(%s)"), d.of("rate", "increase")
			if d.IntN(4) > 0 {
				shape, function = d.of("sum by (host) (%s)", "histogram_quantile(0.9, sum by (host) (%s))"), d.of(function, function, "irate")
			}
			window := function + "(latency" + d.of("[20s]", "[2m] offset 7s", "[5m]", "[15m]") + ")"
			q := question{start: time.UnixMilli(epoch + d.Int64N(900_000)), step: []time.Duration{15 * time.Second, 200 * time.Second}[d.IntN(2)]}
			q.end, q.expr = q.start.Add(q.step*time.Duration(d.IntN(50))), fmt.Sprintf(shape, window)
			got, path := q.askCluster(w, w.Nodes[0], "t")
			require.NotEqual(w, query.Raw, path, q)
			q.expr = fmt.Sprintf(shape, "+"+window+" * 1")
			want, path := q.askCluster(w, w.Nodes[0], "t")
			require.Equal(w, query.Raw, path, q)
			require.NoError(w, want.Err)
			require.Empty(w, difference(want, got), q)
			require.True(w, exactly(want) == exactly(got), "the bits differ: %v", q)
		}
	})
}

func exactly(r *promql.Result) string { return fmt.Sprint(flatten(r)) }

// BenchmarkLatencyPanel asks for an hour of a quantile of 300 hosts' histograms of 100 buckets.
func BenchmarkLatencyPanel(b *testing.B) {
	for _, name := range []string{"one schema", "changing schemas"} {
		b.Run(name, func(b *testing.B) {
			cluster, r := querytest.New(b, querytest.Config{Nodes: 1, Partitions: 8}), rand.New(rand.NewPCG(1, 1))
			cluster.AddTenant("t", func(*tenant.Settings) {})
			for host := range 300 {
				s := deltaSeries(host)
				for i := range int64(260) {
					schema := int32(4)
					if name != "one schema" {
						schema += int32(r.NormFloat64())
					}
					s.Histograms = append(s.Histograms, model.Histogram{T: epoch + i*15_000, Data: model.AppendHistogram(nil, observed(r, schema, 100, 1))})
				}
				cluster.Write("t", s)
			}
			start := time.UnixMilli(epoch + 300_000)
			defer reportProcessorTime(b)()
			for b.Loop() {
				const expr = "histogram_quantile(0.99, sum(rate(latency[5m])))"
				a, err := cluster.Nodes[0].Range(b.Context(), "t", expr, start, start.Add(time.Hour), 15*time.Second, query.Options{NoCache: true})
				require.NoError(b, err)
				require.Len(b, a.Value.(promql.Matrix)[0].Floats, 241)
			}
		})
	}
}
