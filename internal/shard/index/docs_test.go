package index

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/slab"
)

func TestDocsInRowsAgreeWithPlainLists(t *testing.T) {
	type plain struct {
		owner uint32
		ref   Ref
		pairs []uint32
	}
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 4))
		var pool slab.Pool
		var table docTable
		var want []plain
		last, serial, rarely := plain{owner: 1}, uint64(0), func() bool { return rng.IntN(1<<(2+seed%10)) == 0 }
		for range 3000 {
			next := plain{last.owner, Ref{Slot: last.ref.Slot + 1}, mutate(rng, last.pairs)}
			if serial++; rarely() {
				serial += rng.Uint64N(1 << 30)
			} else if rarely() {
				next.ref.Slot = rng.Uint32N(1000)
			} else if rarely() {
				next.owner = 1 + rng.Uint32N(3)
			}
			next.ref.Key = seriestable.JoinKey(uint16(rng.Uint32()), serial)
			table.add(&pool, next.owner, next.ref, next.pairs, rarely())
			require.True(t, slices.Equal(next.pairs, table.pairsOf(nil, Doc(len(want)))))
			last, want = next, append(want, next)
			if gone := rng.IntN(10 * len(want)); gone < len(want) {
				table.remove(Doc(gone))
				want[gone].owner = 0
			}
		}
		from := Doc(rng.IntN(len(want)))
		for row, docs := range table.rowsWithin(from, Doc(len(want)+5)) {
			require.Equal(t, from, docs.start)
			require.Equal(t, want[docs.end-1].ref.Slot, row.slotOf(docs.end-1))
			from = docs.end
		}
		require.EqualValues(t, len(want), from)
		for i, w := range want {
			d := Doc(i)
			if table.ownerOf(d) != w.owner || table.refOf(d) != w.ref || !slices.Equal(table.pairsOf(nil, d), w.pairs) {
				t.Fatalf("seed %d: doc %d has %d and %v, not %d and %v, or else other pairs", seed, d, table.ownerOf(d), table.refOf(d), w.owner, w.ref)
			}
		}
		table.free(&pool)
		require.Zero(t, pool.Lent())
	}
}

// mutate returns pairs that are mostly like some others. Now and then they are more than a row can have, or can hold the edits of.
func mutate(rng *rand.Rand, pairs []uint32) []uint32 {
	if n := rng.IntN(1000); n < 20 || len(pairs) > 1000 {
		pairs = make([]uint32, []int{20_000, 300, 12, 0, 12, 3, 40, 1, 9, 10}[n/2%10])
		for i := range pairs {
			pairs[i] = rng.Uint32()
		}
		return pairs
	}
	pairs = slices.DeleteFunc(slices.Clone(pairs), func(uint32) bool { return rng.IntN(8) == 0 })
	for range rng.IntN(4) {
		pairs = slices.Insert(pairs, rng.IntN(len(pairs)+1), rng.Uint32()>>rng.IntN(32))
	}
	return pairs
}

func TestATargetsLabelsAreKeptOnce(t *testing.T) {
	const hosts, perHost = 1000, 30
	ix := New(&slab.Pool{}, new(atomic.Int64), 1)
	var entries []Entry
	for n := range hosts * perHost {
		host := fmt.Sprint("h", n/perHost)
		labels := model.FromStrings("__name__", fmt.Sprint("m", n%perHost/3), "host", host, "instance", host, "job", "node",
			"mode", fmt.Sprint(n%3), "pod", host, "service", fmt.Sprint(n/perHost%100), "zone", "a")
		entries = append(entries, Entry{Ref{seriestable.JoinKey(0, uint64(n+1)), uint32(n)}, labels})
	}
	ix.Add(0, entries) // As after a restart, nothing but the labels says where a target ends.
	require.Less(t, ix.current.docs.bytes()/int64(len(entries)), int64(12))
	ix.Remove(0, func(seriestable.Key) bool { return true })
}
