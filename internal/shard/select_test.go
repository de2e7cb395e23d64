package shard

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

func TestSeriesAreSortedByKeyHoweverManyBeginInOrder(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 9))
	for range 500 {
		var f selected
		for _, serial := range rng.Perm(rng.IntN(1 << rng.IntN(12))) {
			f.series = append(f.series, int32(len(f.series)))
			f.incarnations = append(f.incarnations, incarnation{key: seriestable.JoinKey(uint16(rng.IntN(3)*30_000), uint64(serial))})
		}
		byKey := func(a, b int32) int { return cmp.Compare(f.incarnations[a].key, f.incarnations[b].key) }
		want := slices.SortedFunc(slices.Values(f.series), byKey)
		slices.SortFunc(f.series[:rng.IntN(len(f.series)+1)], byKey)
		f.sortByKey(f.series)
		require.True(t, slices.Equal(want, f.series))
	}
}
