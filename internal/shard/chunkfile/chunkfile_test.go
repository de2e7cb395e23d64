package chunkfile

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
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

// scrapedSeries returns series of three tenants in order of key. Each host's have the same times, but for mishaps. Serial numbers
// repeat between metrics, which no shard does, so that even then no chunk gets another's times.
func scrapedSeries(rng *rand.Rand) (keys []Key, series []chunk.Points) {
	var hosts [12][]int64
	for host := range hosts {
		for i := range []int64{1, 2, 9, 240, 240, 1000}[host%6] {
			hosts[host] = append(hosts[host], 15_000*(i-100)+min(i, int64(host%5), 1)*rng.Int64N(4000))
		}
	}
	for n := range 3 * 20 * len(hosts) {
		host, metric, tenant := n%len(hosts), n/len(hosts)%20, n/len(hosts)/20
		times := slices.Clone(hosts[host])
		if i, mishap := 1+rng.IntN(2), rng.IntN(10); len(times) > 3 && mishap == 0 {
			times = slices.Delete(times, i, i+1)
		} else if len(times) > 3 && mishap == 1 {
			times[i], times[i+1] = times[i]+1, times[i+1]-1 // Their sum stays the same.
		}
		keys = append(keys, KeyOf(uint32(tenant), seriestable.JoinKey(uint16(metric), uint64(10*host+rng.IntN(3)))))
		series = append(series, chunk.Points{T: times, V: slices.Repeat([]float64{float64(n)}, len(times))})
	}
	return keys, series
}

func TestChunksThatBorrowTheirTimesAreSmallAndGetTheRightOnes(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	keys, series := scrapedSeries(rng)
	var sizes []int64
	for _, compact := range []bool{false, true} {
		file := create(t, func(to *table.Writer) {
			if compact {
				to.MarkCompact()
			}
			w := NewWriter(to)
			for i := range series {
				w.Add(keys[i][:], &series[i])
			}
			w.EndTenant()
		})
		sizes = append(sizes, file.Size())
		var c table.Cursor
		shuffled := rng.Perm(len(series))
		for _, i := range append(slices.Sorted(slices.Values(shuffled)), shuffled...) {
			var got chunk.Points
			require.NoError(t, Read(&got, &c, file, keys[i][:], math.MinInt64, math.MaxInt64))
			require.True(t, slices.Equal(series[i].T, got.T) && slices.Equal(series[i].V, got.V), "series %d", i)
		}
	}
	require.Less(t, sizes[1], sizes[0]/2)
}

func TestAChunkWhoseTimesAreMissingIsDamage(t *testing.T) {
	p := chunk.Points{T: []int64{1, 900, 1e4, 7e4, 1e6, 3e6, 8e6, 9e7}, V: make([]float64, 8)}
	first, second := KeyOf(0, 1), KeyOf(0, 2)
	file := create(t, func(to *table.Writer) {
		to.MarkCompact()
		w := NewWriter(to)
		w.Add(first[:], &p)
		w.Add(second[:], &p)
	})
	require.ErrorIs(t, Read(new(chunk.Points), new(table.Cursor), file, second[:], 0, 1), table.ErrDamaged)
}
