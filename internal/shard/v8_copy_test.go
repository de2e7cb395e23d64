package shard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/bucket/buckettest"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// leadWithACopyOfTheBucket returns three replicas, whose third has led with a copy of the bucket and has then stopped.
// The second was a merge behind, and has led since.
func leadWithACopyOfTheBucket(t *testing.T, start func(*testing.T, ...bucket.Bucket) []bucketUser) []bucketUser {
	objects := vfstest.NewMemory()
	shared := bucket.InFolder(objects)
	third := &buckettest.Faulty{Bucket: shared}
	r := start(t, shared, shared, third)
	sealValue(t, r, longAgo, 1)
	sealValue(t, r, longAgo+1, 1)
	require.NoError(t, r[1].Adopt(t.Context()))
	mergeAt(t, r, 0, 1)
	require.NoError(t, r[2].Adopt(t.Context()))
	saveAndCollect(t, r[0])

	third.Replace(bucket.InFolder(objects.Crash(nil)))
	endPeriod(3, longAgo+2, r...)
	_, err := lead(t, r[2], r[0], r[1])
	require.ErrorContains(t, err, "--bucket")
	r[2].Close() // It restarts, and no snapshot has its new block.
	third.Replace(shared)
	_, err = lead(t, r[1], r[0])
	require.NoError(t, err)
	return r
}

func TestAHeadKeepsNoBlockThatOnlyACopyOfTheBucketHas(t *testing.T) {
	r := leadWithACopyOfTheBucket(t, replicasWithAHead)
	require.Equal(t, 3, r[1].points(t))
}

// This is what is left of D330.
func TestABlockThatDanglesFromVersion8FailsReadsUntilItIsGivenUpAndCostsNoPoint(t *testing.T) {
	r := leadWithACopyOfTheBucket(t, replicasOn)
	finalize(r...)
	_, err := lead(t, r[1], r[0])
	require.ErrorIs(t, err, blockstore.ErrUnavailable, "the merge needs that block")
	require.True(t, r[1].HasHead())
	_, err = query(t, r[1].store, everything("a"))
	require.ErrorAs(t, err, new(*Unreadable))

	state, _ := snapshotNow(t, r[0].Shard)
	r[2].Shard = r[2].reopen(r[0].disk.Crash(nil), state) // No block is given up while a replica is down.
	objects := r[1].objects(t)
	for _, m := range r[1].head(t).Blocks.Blocks {
		if !slices.Contains(objects, m.Name) {
			require.NoError(t, r[1].GiveUp(t.Context(), m.Name, publishTo(t, r)))
		}
	}
	require.NoError(t, r[0].Adopt(t.Context()))
	require.Equal(t, []int{3, 3}, []int{r[0].points(t), r[1].points(t)})
}
