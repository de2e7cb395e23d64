package model

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"
)

func randomWideHistogram(r *rand.Rand) *histogram.FloatHistogram {
	h := &histogram.FloatHistogram{Schema: 5 + r.Int32N(4), CounterResetHint: histogram.GaugeType, ZeroCount: 1, Count: 1, Sum: r.Float64()}
	h.ZeroThreshold = []float64{0, 0, 1, math.Exp2(float64(r.IntN(8))), 20 * r.Float64()}[r.IntN(5)]
	side := func() ([]histogram.Span, []float64) {
		var l bucketList
		index := -r.Int32N(1000)
		for range r.IntN(3) * r.IntN(500) {
			count := float64(r.IntN(3))
			l.add(index, count)
			h.Count += count
			index += 1 + r.Int32N(2)*r.Int32N(5)
		}
		return l.spans, l.counts
	}
	h.PositiveSpans, h.PositiveBuckets = side()
	h.NegativeSpans, h.NegativeBuckets = side()
	return h
}

func TestWideHistogramsAddUpAndCompactAsInPrometheus(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 1))
		got := randomWideHistogram(r)
		want := got.Copy()
		for range 5 {
			next := randomWideHistogram(r)
			require.NoError(t, AddHistogram(got, next))
			_, _, _, err := want.Add(next)
			require.NoError(t, err)
			gap := r.IntN(3)
			require.True(t, want.Copy().Compact(gap).Equals(CompactHistogram(got.Copy(), int32(gap))), "seed %d", seed)
		}
	}
}
