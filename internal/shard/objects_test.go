package shard

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/bucket/buckettest"
)

// A laggingBucket lists only what it had when the partition's listing was frozen.
type laggingBucket struct {
	bucket.Bucket
	frozen map[string][]string
}

func (b *laggingBucket) freeze(t *testing.T) {
	folder := blockstore.PartitionFolder(0, 0)
	names, err := b.Bucket.List(t.Context(), folder)
	require.NoError(t, err)
	b.frozen = map[string][]string{folder: names}
}

func (b *laggingBucket) List(ctx context.Context, folder string) ([]string, error) {
	if names, frozen := b.frozen[folder]; frozen {
		return slices.Clone(names), nil
	}
	return b.Bucket.List(ctx, folder)
}

func sealPeriod(t *testing.T, period uint64, r ...bucketUser) {
	endPeriod(period, start+int64(period), r...)
	_, err := lead(t, r...)
	require.NoError(t, err)
	require.Equal(t, period, r[0].served.Sealed)
}

func TestSealingGoesOnThoughTheListingLacksTheFirstBlock(t *testing.T) {
	lagging := &laggingBucket{Bucket: emptyBucket()}
	r := replicasOn(t, lagging)
	lagging.freeze(t)
	sealPeriod(t, 1, r...)
	sealPeriod(t, 2, r...)
}

func TestSealingAndCollectingGoOnThoughTheListingLacksAMergedBlock(t *testing.T) {
	lagging := &laggingBucket{Bucket: emptyBucket()}
	r := replicasOn(t, lagging)
	sealPeriod(t, 1, r...)
	sealPeriod(t, 2, r...)
	inputs := []string{r[0].served.Blocks[0].Name, r[0].served.Blocks[1].Name}
	lagging.freeze(t)
	_, err := r[0].Compact(t.Context(), start+100*24*hour, publishTo(t, r))
	require.NoError(t, err)
	require.Len(t, r[0].served.Blocks, 1)

	sealPeriod(t, 3, r...)
	garbage, err := r[0].Garbage(t.Context())
	require.NoError(t, err)
	require.ElementsMatch(t, inputs, garbage)
}

func TestABlockThatOnlyTheListingLacksIsNotUploadedAgain(t *testing.T) {
	lagging := &laggingBucket{Bucket: emptyBucket()}
	counted := &buckettest.Faulty{Bucket: lagging}
	r := replicasOn(t, counted)
	sealPeriod(t, 1, r...)
	lagging.freeze(t)
	sealPeriod(t, 2, r...)
	puts := counted.Puts.Load()
	_, err := r[0].Garbage(t.Context())
	require.NoError(t, err)
	require.Equal(t, puts, counted.Puts.Load())
}

// The second replica stands for a log that has gone back: it never hears of the later list.
func TestALogThatHasGoneBackTakesANewIDThoughTheListingLacksTheLaterList(t *testing.T) {
	lagging := &laggingBucket{Bucket: emptyBucket()}
	r := replicasOn(t, lagging, lagging)
	original, old := r[0], r[1]
	sealPeriod(t, 1, r...)
	require.NoError(t, old.Adopt(t.Context()))
	lagging.freeze(t)
	sealPeriod(t, 2, original)
	require.NoError(t, original.SaveList(t.Context(), nil))

	endPeriod(2, start+10, old)
	settleBlocks(t, old.Shard, start)
	require.EqualValues(t, 2, old.served.Sealed)
	lagging.frozen = nil
	garbage, err := old.Garbage(t.Context())
	require.NoError(t, err)
	require.NotContains(t, garbage, original.served.Blocks[1].Name, "the only copy of the later points")
}
