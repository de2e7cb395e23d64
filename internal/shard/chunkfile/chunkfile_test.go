package chunkfile

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/table"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

func create(t *testing.T, fill func(*table.Writer)) *table.Table {
	w, err := table.Create(vfstest.NewMemory(), "chunks", Format())
	require.NoError(t, err)
	fill(w)
	b, err := w.Finish()
	require.NoError(t, err)
	return b
}

func TestMergeKeepsTheFirstPointOfEachTimestampAfterTheHorizon(t *testing.T) {
	const count, cutoff = 300, 700
	rng := rand.New(rand.NewPCG(1, 1))
	want, ends := make([]chunk.Points, count), make([]int64, count)
	keyOf := func(i int) []byte {
		key := KeyOf(uint32(i*2/count), seriestable.Key(i))
		return key[:]
	}
	var files []*table.Table
	for age := range 4 {
		files = append(files, create(t, func(to *table.Writer) {
			w := NewWriter(to)
			for i := range count {
				// A chunk file goes on where the last ended, or repeats its last point, or overlaps it.
				at := ends[i] - []int64{-1, -1, 0, rng.Int64N(3000)}[rng.IntN(4)]
				var p chunk.Points
				for range []int{0, 1, 30, 300, 1100}[rng.IntN(5)] {
					if i%10 == 0 && at/200%2 == 0 {
						p.AddHistogram(at, fmt.Append(nil, age))
					} else {
						p.AddFloat(at, float64(age))
					}
					ends[i], at = at, at+1+rng.Int64N(2)
				}
				w.Add(keyOf(i), &p)
				want[i].Add(&p, 0, p.Len())
			}
		}))
	}
	horizons := []int64{math.MinInt64, cutoff}
	merged := create(t, func(to *table.Writer) {
		require.NoError(t, Merge(t.Context(), to, files, func(tenant uint32) int64 { return horizons[tenant] }))
	})

	var c table.Cursor
	var total uint64
	for i := range want {
		var got chunk.Points
		require.NoError(t, Read(&got, &c, merged, keyOf(i), math.MinInt64, math.MaxInt64))
		want[i].Normalize()
		want[i].Clip(horizons[i*2/count], math.MaxInt64)
		require.Equal(t, want[i].Len(), got.Len())
		for j, at := range got.T {
			same := at == want[i].T[j] && got.V[j] == want[i].V[j] && (len(got.H) == 0 || string(got.H[j]) == string(want[i].H[j]))
			require.True(t, same, "series %d, point %d", i, j)
		}
		total += uint64(got.Len())
	}
	require.Equal(t, total, merged.Extents()[0].Items+merged.Extents()[1].Items)
	require.False(t, merged.Overlaps(1, math.MinInt64, cutoff-1))
}
