package tally

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

var stale = AppendNumber(nil, math.Float64frombits(value.StaleNaN), Origin{})

func number(v float64, start uint64) []byte {
	return AppendNumber(nil, v, Origin{Start: start, Time: 1e9})
}

func observations(count float64, start uint64) []byte {
	h := &histogram.FloatHistogram{CounterResetHint: histogram.GaugeType, Count: count, ZeroCount: count}
	return AppendHistogram(nil, model.AppendHistogram(nil, h), Origin{Start: start, Time: 1e9})
}

func join(tallies ...[]byte) []byte { return Join(tallies) }

func TestDeltasAddUpUnlessTheyAreTheSame(t *testing.T) {
	first := Origin{Start: 5, Time: 1e9}
	for name, c := range map[string]struct {
		second []byte
		want   float64
	}{
		"a retry":            {AppendNumber(nil, 3, first), 3},
		"another value":      {AppendNumber(nil, 0.5, first), 3.5},
		"another start":      {AppendNumber(nil, 3, Origin{Start: 6, Time: 1e9}), 6},
		"no start":           {AppendNumber(nil, 3, Origin{Time: 1e9}), 6},
		"a nanosecond later": {AppendNumber(nil, 3, Origin{Start: 6, Time: 1e9 + 1}), 6},
		"a second copy":      {AppendNumber(nil, 3, Origin{Start: 5, Time: 1e9, Copy: 1}), 6},
		"a stale marker":     {stale, 3},
		"a histogram":        {observations(1, 1), 3},
	} {
		v, h, err := Sum(t.Context(), join(AppendNumber(nil, 3, first), c.second))
		require.NoError(t, err)
		require.Nil(t, h, name)
		require.Equal(t, c.want, v, name)
	}
}

func TestHistogramsAddUpBesideAStreamThatHasEnded(t *testing.T) {
	require.True(t, IsStale(join(stale, stale)))
	stored := join(stale, observations(2, 1), number(1, 1), observations(2, 2), observations(2, 1))
	_, h, err := Sum(t.Context(), stored)
	require.NoError(t, err)
	require.Equal(t, 4.0, model.HistogramCount(h))

	find := func(sent []byte) [2]bool {
		counts, repeated := Find(sent, stored)
		return [2]bool{counts, repeated}
	}
	require.Equal(t, [2]bool{true, true}, find(observations(2, 1)))
	require.Equal(t, [2]bool{true, false}, find(observations(2, 2)))
	require.Equal(t, [2]bool{false, false}, find(number(1, 1)))
	require.Equal(t, [2]bool{true, false}, find(number(0, 1)))
}

func TestTheOrderOfMergingChangesNothingThatCounts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	all := make([][]byte, FullBytes/4)
	for i := range all {
		all[i] = number(1, random.Uint64N(uint64(len(all))))
	}
	whole := Join(all)
	require.InDelta(t, FullBytes, len(whole), 20, "the tally is full")
	want, _, _ := Sum(t.Context(), whole)
	for range 4 {
		at := random.IntN(len(all))
		merged := join(Join(all[:at]), Join(all[at:]))
		got, _, _ := Sum(t.Context(), merged)
		require.Equal(t, want, got)
		counts, _ := Find(whole, merged)
		require.True(t, counts)
	}
	counts, _ := Find(Concat(all), whole)
	require.False(t, counts, "the senders of the rest are told")
}

func FuzzTally(f *testing.F) {
	f.Add(join(number(1, 1), number(0.5, 2), stale)[1:])
	f.Add(join(observations(1, 1), observations(2, 2))[1:])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		joined := join(slices.Concat([]byte{marker}, encoded))
		require.Len(t, join(joined, joined), len(joined))
		if Check(joined, (*histogram.FloatHistogram).Validate) == nil {
			_, h, err := Sum(t.Context(), joined)
			require.NoError(t, err)
			require.Equal(t, IsNumber(joined), h == nil)
		}
	})
}

// G342: cluster version 11 stores the parts of a classic histogram without a hash.
func TestAPartOfAHistogramCountsOnceWithAndWithoutItsHash(t *testing.T) {
	for _, v := range []float64{3, 0.5} {
		for _, c := range []struct {
			copies []uint64
			want   float64
		}{
			{[]uint64{0, LeastHash + 7}, 1},
			{[]uint64{0, 1, LeastHash + 7}, 2},
			{[]uint64{0, LeastHash + 7, LeastHash + 900}, 2},
			{[]uint64{0, 1, LeastHash + 7, LeastHash + 8}, 2},
		} {
			parts := [][]byte{number(v, 6), number(0, 5)}
			for _, n := range c.copies {
				parts = append(parts, AppendNumber(nil, v, Origin{Start: 5, Time: 1e9, Copy: n}))
			}
			for range 10 {
				rand.Shuffle(len(parts), func(a, b int) { parts[a], parts[b] = parts[b], parts[a] })
				sum, _, err := Sum(t.Context(), Join(parts))
				require.NoError(t, err)
				require.Equal(t, (c.want+1)*v, sum, c.copies)
			}
		}
	}
}
