package hashtab

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/shard/slab"
)

func TestAgreesWithAMapWhileItGrowsAndShrinks(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	hashes := make([]uint32, 40_000)
	for i := range hashes {
		hashes[i] = rng.Uint32()
		if i%10 == 9 {
			hashes[i] = hashes[i-1]
		}
	}
	var pool slab.Pool
	var table Table
	present := map[uint32]bool{}
	for _, percent := range []int{90, 50, 1, 70, 0} {
		for _, i := range rng.Perm(len(hashes)) {
			v, wanted := uint32(i), rng.IntN(100) < percent
			if !wanted {
				table.Delete(&pool, hashes[v], v)
			} else if !present[v] {
				table.Insert(&pool, hashes[v], v)
			}
			present[v] = wanted
		}
		for v, wanted := range present {
			if _, ok := table.Find(hashes[v], func(found uint32) bool { return found == v }); ok != wanted {
				t.Fatalf("value %d: found is %v", v, ok)
			}
		}
		require.LessOrEqual(t, table.Bytes(), int64(len(hashes)*percent/100*40))
	}
	require.Zero(t, pool.Lent())
}
