package query_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/util/teststorage"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// TestGraphsAndRulesAgreeToTheBit asks for each expression as a range query, and at each of its steps
// as an instant query, from different nodes of clusters that place the series differently.
func TestGraphsAndRulesAgreeToTheBit(t *testing.T) {
	t.Parallel()
	d := dice{rand.New(rand.NewPCG(4, 0))}
	fleet := d.floatFleet()
	reference := teststorage.New(t)
	appender := reference.Appender(t.Context())
	for _, s := range fleet {
		for _, p := range s.Points {
			_, err := appender.Append(0, s.Labels.Prometheus(), p.T, p.V)
			require.NoError(t, err)
		}
	}
	require.NoError(t, appender.Commit())
	var nodes []*querytest.Node
	for _, cfg := range []querytest.Config{{Nodes: 1, Partitions: 1}, {Nodes: 5, Partitions: 16}} {
		cluster := querytest.New(t, cfg)
		cluster.AddTenant("t", func(s *tenant.Settings) { s.Partitions = cfg.Partitions })
		cluster.Write("t", fleet...)
		nodes = append(nodes, cluster.Nodes...)
	}
	ask := func(q question) *promql.Result {
		result, path := q.askCluster(t, nodes[d.IntN(len(nodes))], "t")
		require.NoError(t, result.Err, q)
		require.Equal(t, query.Fused, path, q)
		return result
	}

	engine := defaultEngine()
	for _, function := range strings.Fields(`rate increase delta irate idelta changes resets deriv sum_over_time avg_over_time
		min_over_time max_over_time stddev_over_time last_over_time quantile_over_time`) {
		for _, outer := range []string{"%s", "sum(%s)", "sum by (Zone) (%s) >= 1", "max(%s)", "avg(%s)", "stddev(%s)"} {
			argument := d.of("ticks", "requests_total", "cpu.load", "odd") + d.of("[1m]", "[5m]", "[17m]")
			switch function {
			case "rate":
				argument = "ticks[1m]"
			case "quantile_over_time":
				argument = "0.9, " + argument
			}
			graph := question{expr: fmt.Sprintf(outer, function+"("+argument+")"), step: 15 * time.Second}
			graph.start = time.UnixMilli(epoch + d.Int64N(hour))
			graph.end = graph.start.Add(16 * graph.step)
			got := bitsOf(ask(graph))

			rules := map[string]uint64{}
			for at := graph.start; !at.After(graph.end); at = at.Add(graph.step) {
				for key, bits := range bitsOf(ask(question{expr: graph.expr, start: at})) {
					rules[key] = bits
				}
			}
			require.Equal(t, rules, got, "instant and range queries differ: %v", graph)
			// Prometheus's own mean and deviation depend on the order in which it meets the series.
			if !strings.HasPrefix(outer, "avg") && !strings.HasPrefix(outer, "stddev") {
				require.Equal(t, bitsOf(graph.askPrometheus(t.Context(), engine, reference)), got, "Prometheus differs: %v", graph)
			}
		}
	}
}

// floatFleet has no native histograms, and has counters that rise by exactly one a second.
func (d dice) floatFleet() []model.Series {
	all := slices.DeleteFunc(d.fleet(), func(s model.Series) bool { return len(s.Histograms) > 0 })
	for host := range int64(3) {
		s := model.Series{Labels: model.FromStrings(model.MetricName, "ticks", "Zone", fmt.Sprint("z", host))}
		for second := int64(0); second < hour/1000; second += 5 * (host + 1) {
			s.Points = append(s.Points, model.Point{T: epoch + second*1000, V: float64(1000 + second)})
		}
		all = append(all, s)
	}
	return all
}

// bitsOf keys the values of a vector or a matrix by series and time. All NaNs count as one.
func bitsOf(r *promql.Result) map[string]uint64 {
	bits := map[string]uint64{}
	add := func(metric fmt.Stringer, t int64, v float64) {
		if math.IsNaN(v) {
			v = math.NaN()
		}
		bits[fmt.Sprint(metric, " @", t)] = math.Float64bits(v)
	}
	switch v := r.Value.(type) {
	case promql.Vector:
		for _, s := range v {
			if s.H == nil {
				add(s.Metric, s.T, s.F)
			}
		}
	case promql.Matrix:
		for _, s := range v {
			for _, p := range s.Floats {
				add(s.Metric, p.T, p.F)
			}
		}
	}
	return bits
}

// A histogram or a huge value at one step sends the whole graph to Prometheus's engine, but none of the rules at its other steps.
func TestAGraphThatNeedsTheEngineAgreesWithItsRules(t *testing.T) {
	t.Parallel()
	const steps, step = 20, 15 * time.Second
	d := dice{rand.New(rand.NewPCG(5, 0))}
	cluster := querytest.New(t, querytest.Config{Nodes: 3, Partitions: 8})
	cluster.AddTenant("t", func(*tenant.Settings) {})
	last := epoch + steps*step.Milliseconds()
	for _, name := range []string{"mixed", "huge"} {
		for host := range 30 {
			s := model.Series{Labels: model.FromStrings(model.MetricName, name, "host", fmt.Sprint(host), "zone", fmt.Sprint(host%3))}
			for at := int64(epoch); at <= last; at += step.Milliseconds() {
				v := d.Float64()
				if host >= 18 { // Pairs that cancel are more than a compensated sum can hold.
					v = math.Pow(-1, float64(host/3)) * math.Pow(10, float64(host/6*20)) / 3
				}
				s.Points = append(s.Points, model.Point{T: at, V: v})
			}
			cluster.Write("t", s)
		}
	}
	late := model.Histogram{T: last, Data: model.AppendHistogram(nil, &histogram.FloatHistogram{})}
	cluster.Write("t",
		model.Series{Labels: model.FromStrings(model.MetricName, "mixed"), Histograms: []model.Histogram{late}},
		model.Series{Labels: model.FromStrings(model.MetricName, "huge"), Points: []model.Point{{T: last, V: 1e300}}})

	for _, op := range []string{"sum", "avg", "stddev", "stdvar"} {
		for _, form := range []string{"%s(mixed)", "%s(huge)", `%s without (host) (mixed{host!~"[12]."})`, "+sort(%s by (zone) (mixed))"} {
			graph := question{expr: fmt.Sprintf(form, op), start: time.UnixMilli(epoch), end: time.UnixMilli(last), step: step}
			got, path := graph.askCluster(t, cluster.Nodes[0], "t")
			require.NoError(t, got.Err)
			require.Equal(t, query.Raw, path, graph)
			rules := map[string]uint64{}
			for at := graph.start; !at.After(graph.end); at = at.Add(step) {
				rule, path := question{expr: graph.expr, start: at}.askCluster(t, cluster.Nodes[1], "t")
				require.Equal(t, at.Equal(graph.end), path == query.Raw)
				maps.Copy(rules, bitsOf(rule))
			}
			assert.True(t, maps.Equal(rules, bitsOf(got)), "instant and range queries differ: %v", graph)
		}
	}
}
