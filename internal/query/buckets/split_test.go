package buckets

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/shard/pair"
)

func among[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// history returns the points of a histogram that gains buckets, and now and then is reset, loses some of one bucket,
// goes stale or changes its layout.
func history(r *rand.Rand) (points []model.Histogram) {
	h := histogram.FloatHistogram{Schema: among[int32](r, 0, 3, histogram.CustomBucketsSchema)}
	first, sides := among[int32](r, -9, 1, 40), 1+r.IntN(2)
	if h.ZeroThreshold = among(r, 0, 0x1p-128, 1, 1.2); h.UsesCustomBuckets() {
		h.ZeroThreshold, h.CustomValues, first, sides = 0, []float64{0.5, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10}, 0, 1
	}
	var counts [2][12]float64
	unit, mishaps := among(r, 1, 1, 1000, 1e7, 0.1), among(r, 40, 2000)
	for at := int64(0); at < 1_200_000; at += 15_000 + r.Int64N(50) {
		for range r.IntN(4) {
			counts[r.IntN(sides)][r.IntN(12)] += unit * float64(r.IntN(60))
			h.Sum += r.NormFloat64()
		}
		h.CounterResetHint = among(r, histogram.UnknownCounterReset, histogram.NotCounterReset, histogram.CounterReset)
		isStale := false
		switch n := r.IntN(mishaps); {
		case n == 0:
			counts, h.ZeroCount, h.Sum = [2][12]float64{}, 0, among(r, 0, 0, math.NaN())
		case n == 1:
			counts[0][r.IntN(12)] *= among(r, 0, 0.5)
		case n == 2:
			isStale = true
		case n == 3:
			at += r.Int64N(200_000)
		case h.UsesCustomBuckets():
		case n == 4 && r.IntN(8) == 0:
			h.Schema, h.CounterResetHint = among[int32](r, 1, h.Schema), among(r, histogram.GaugeType, h.CounterResetHint)
		case n%5 == 0:
			h.ZeroCount += unit
		}
		var built [2]side
		h.Count = h.ZeroCount
		for s := range built {
			for i, count := range counts[s] {
				if h.Count += count; count > 0 {
					built[s].add(first+int32(i), count)
				}
			}
		}
		point := h
		point.PositiveSpans, point.PositiveBuckets = built[0].spans, built[0].counts
		point.NegativeSpans, point.NegativeBuckets = built[1].spans, built[1].counts
		if isStale {
			point = histogram.FloatHistogram{Sum: kernel.Absent()}
		}
		points = append(points, model.Histogram{T: at, Data: model.AppendHistogram(nil, &point)})
	}
	return points
}

// halvesOf returns a pair whose halves each lack a stretch of some points.
func halvesOf(r *rand.Rand, points []model.Histogram) *pair.Pair {
	p := new(pair.Pair)
	p.Reset(nil)
	for offset := range int64(2) {
		half, from, missed := p.Add(), r.IntN(len(points)), r.IntN(2)*r.IntN(20)
		for i, h := range points {
			if i < from || i >= from+missed {
				half.AddHistogram(h.T+4000*offset, h.Data)
			}
		}
	}
	return p
}

type cell struct {
	labels string
	step   int
}

// cellsOf returns the bits of a splitter's rows. An empty bucket is the same as none.
func cellsOf(s *Splitter) map[cell]uint64 {
	cells := map[cell]uint64{}
	for n, p := range s.parts {
		labels := string(s.labelsOf(p))
		for step, v := range s.rows[n] {
			if kernel.Present(v) && (v != 0 || p.kind == countPart) {
				cells[cell{labels, step}] = math.Float64bits(v)
			}
		}
	}
	return cells
}

func TestColumnsGiveTheBitsOfPrometheussRate(t *testing.T) {
	r, byColumns := rand.New(rand.NewPCG(1, 1)), 0
	for range 150 {
		w := kernel.Window{Func: among(r, "rate", "increase", "irate"), Range: among[int64](r, 31_000, 60_000, 300_000), Offset: among[int64](r, 0, 7000)}
		g := kernel.Grid{Start: r.Int64N(400_000), Step: among[int64](r, 15_000, 40_000), Count: among(r, 1, 7, 45)}
		unlimited := func(int64) error { return nil }
		s := NewSplitter(w, g, unlimited)
		for range 10 {
			series := raw.Series{Samples: &shard.Samples{Histograms: history(r)}}
			points, err := raw.Histograms(series.Samples)
			require.NoError(t, err)
			between := func(minT, maxT int64) ([]promql.HPoint, error) {
				return points[indexAfter(points, minT-1):indexAfter(points, maxT)], nil
			}
			if r.IntN(3) == 0 {
				series.Pair = halvesOf(r, series.Histograms)
				windows := raw.NewWindows(series.Pair)
				between = func(minT, maxT int64) ([]promql.HPoint, error) {
					window, err := windows.Between(t.Context(), minT, maxT, pair.FunctionNamed(w.Func))
					return window.Histograms, err
				}
			}
			oracle := NewSplitter(w, g, unlimited)
			err = oracle.bySteps(t.Context(), 0, g.Count, between)
			require.Equal(t, err, s.evaluate(t.Context(), series))
			if err == nil {
				require.Equal(t, cellsOf(oracle), cellsOf(s), "%+v on %+v, of %v", w, g, points)
			}
			if len(s.columns.times) == len(points) {
				byColumns++
			}
		}
	}
	require.Greater(t, byColumns, 600)
}
