package shard

import (
	"context"
	"io"
	"net/http"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
)

// A forbiddenObject refuses to read the object with a name, though it is there.
type forbiddenObject struct {
	bucket.Bucket
	name string
}

func (b *forbiddenObject) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if path.Base(name) == b.name {
		return nil, refusal(http.StatusForbidden)
	}
	return b.Bucket.Get(ctx, name, offset, length)
}

// sealTwoOldBlocks has two replicas serve a block for each of two points, of which the second replica has no copy.
func sealTwoOldBlocks(t *testing.T, b bucket.Bucket) []bucketUser {
	r := replicasOn(t, b, b)
	for period := uint64(1); period <= 2; period++ {
		for _, each := range r {
			appendNamed(each.Shard, "red", longAgo+int64(period), "kept")
			each.Cut(period)
		}
		_, err := lead(t, r...)
		require.NoError(t, err)
		require.NoError(t, r[1].Adopt(t.Context()))
	}
	require.NoError(t, r[0].SaveList(t.Context(), nil))
	for _, each := range r[1].served.blocks {
		each.bytes.DropLocal()
	}
	return r
}

func TestALeaderDoesNotGoBackToDeletedBlocksFromOneThatItMayNotRead(t *testing.T) {
	for _, b := range []bucket.Bucket{emptyBucket(), secretiveBucket{emptyBucket()}} {
		forbidden := &forbiddenObject{Bucket: b}
		lagging := &laggingBucket{Bucket: forbidden}
		r := sealTwoOldBlocks(t, lagging)
		first, second := r[0], r[1]
		lagging.freeze(t)
		replaced := mergeAt(t, r, 0, 1)
		require.NoError(t, first.SaveList(t.Context(), nil))
		for _, name := range replaced {
			require.NoError(t, first.DeleteGarbage(t.Context(), name))
		}
		merged := first.served.Blocks[0].Name

		forbidden.name = merged
		_, _ = lead(t, second, first)
		forbidden.name, lagging.frozen = "", nil
		keepTrying(t, second, first)
		require.True(t, second.served.Names(merged), "the list has dropped the only block with the points")
		require.Len(t, survivor{Shard: second.Shard}.times(t, "red", "kept"), 2)
	}
}

func TestALeaderWaitsForARefusedBlockIfTheBucketSaysWhatIsMissing(t *testing.T) {
	forbidden := &forbiddenObject{Bucket: emptyBucket()}
	lagging := &laggingBucket{Bucket: forbidden}
	r := sealTwoOldBlocks(t, lagging)
	lagging.freeze(t)
	mergeAt(t, r, 0, 1)
	logged := r[1].logged
	forbidden.name = logged.Blocks[0].Name
	_, err := lead(t, r[1], r[0])
	require.ErrorIs(t, err, blockstore.ErrUnavailable)
	require.Same(t, logged, r[1].logged)
}

func TestARefusalOfALostBlockHidesNoneOfThoseThatItWasMadeOf(t *testing.T) {
	lagging := &laggingBucket{Bucket: secretiveBucket{emptyBucket()}}
	r := sealTwoOldBlocks(t, lagging)
	first, second := r[0], r[1]
	mergeAt(t, r, 0, 1)
	loseFirstBlock(t, first)
	lagging.frozen = map[string][]string{blockstore.PartitionFolder(0, 0): {second.served.Blocks[0].Name}}
	_, _ = lead(t, second, first)
	lagging.frozen = nil
	keepTrying(t, second, first)
	require.Len(t, survivor{Shard: second.Shard}.times(t, "red", "kept"), 2)
}

// The former leader has yet to hear that it was replaced. Its deletions land when the new one has read the blocks, and is about to propose.
func TestALeaderDoesNotGoBackFromARefusedBlockToThoseThatAStaleLeaderDeletes(t *testing.T) {
	forbidden := &forbiddenObject{Bucket: secretiveBucket{emptyBucket()}}
	lagging := &laggingBucket{Bucket: forbidden}
	r := sealTwoOldBlocks(t, lagging)
	first, second := r[0], r[1]
	lagging.freeze(t)
	replaced := mergeAt(t, r, 0, 1)
	require.NoError(t, first.SaveList(t.Context(), nil))
	merged := first.served.Blocks[0].Name
	deleteReplaced := func() {
		for _, name := range replaced {
			require.NoError(t, first.DeleteGarbage(t.Context(), name))
		}
	}

	forbidden.name = merged
	_, _ = second.compactAtVersion(t.Context(), start, func(ctx context.Context, list []byte) error {
		deleteReplaced()
		return publishTo(t, r)(ctx, list)
	})
	deleteReplaced()
	forbidden.name, lagging.frozen = "", nil
	keepTrying(t, second, first)
	require.True(t, second.served.Names(merged), "the list has dropped the only block with the points")
	require.Len(t, survivor{Shard: second.Shard}.times(t, "red", "kept"), 2)
}

func TestARefusalOfALostBlockHidesNoneOfThoseThatWereSealedBefore(t *testing.T) {
	lagging := &laggingBucket{Bucket: secretiveBucket{emptyBucket()}}
	r := sealTwoOldBlocks(t, lagging)
	first, second := r[0], r[1]
	sealPeriod(t, 3, r...)
	lost := first.served.blocks[2]
	lost.bytes.DropLocal()
	require.NoError(t, first.blocks.DeleteObject(t.Context(), lost.Name))
	lagging.frozen = map[string][]string{blockstore.PartitionFolder(0, 0): {second.served.Blocks[0].Name}}
	_, err := lead(t, second, first)
	require.NoError(t, err)
	require.False(t, second.logged.Names(lost.Name), "the list has kept the lost block")
}
