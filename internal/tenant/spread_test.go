package tenant

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

func TestASpreadSpanMovesEachSeriesOnceAndFillsItsPartitionsEvenly(t *testing.T) {
	const from, spread, series, steps = 1000, 60_000, 40_000, 10
	abrupt := NewLayout("a", 1, 64, FirstSpan(1), Span{From: from, ShardSize: 4})
	l := NewLayout("a", 1, 64, FirstSpan(1), Span{From: from, ShardSize: 4, Spread: spread})
	rng, arrivals := rand.New(rand.NewPCG(1, 1)), map[[2]int64]int{}
	for range series {
		id := model.SeriesID{Hi: rng.Uint64(), Lo: rng.Uint64()}
		at, before, after := l.Spans[1].Crossing(id), abrupt.Route(id, from-1), abrupt.Route(id, from)
		require.Equal(t, []model.Partition{before, before, after, after},
			[]model.Partition{l.Route(id, from-1), l.Route(id, at-1), l.Route(id, at), l.Route(id, from+spread)})
		require.True(t, l.Straddles(at-1, at))
		arrivals[[2]int64{int64(after), (at - from) * steps / spread}]++

		for offset, isTold := range map[int64]bool{-1: false, 0: before != after} {
			told := false
			for p := range l.FormerPartitions(&model.Series{ID: id, Points: []model.Point{{T: at + offset}}}, at) {
				told = p == before
			}
			require.Equal(t, isTold, told)
		}
	}
	require.Len(t, arrivals, 4*steps)
	for _, n := range arrivals {
		require.InEpsilon(t, series/4/steps, n, 0.15)
	}
	require.False(t, l.Straddles(0, from-1) || l.Straddles(from+spread, 2*spread))
}
