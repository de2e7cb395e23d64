package shard

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/bucket/buckettest"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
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

func pointedAt(t *testing.T, r bucketUser) []string {
	names, err := r.unlistedList(t.Context(), nil)
	require.NoError(t, err)
	return names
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
	_, err := r[0].compactAtVersion(t.Context(), start+100*24*hour, publishTo(t, r))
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

// A new leader's first job is to save its list, before it has looked at the bucket.
func TestALogThatHasGoneBackDoesNotHideTheLaterListBySavingItsOwn(t *testing.T) {
	lagging := &laggingBucket{Bucket: emptyBucket()}
	r := replicasOn(t, lagging, lagging)
	original, old := r[0], r[1]
	sealPeriod(t, 1, r...)
	require.NoError(t, old.Adopt(t.Context()))
	lagging.freeze(t)
	sealPeriod(t, 2, original)
	require.NoError(t, original.SaveList(t.Context(), nil))

	require.NoError(t, old.SaveList(t.Context(), nil))
	endPeriod(2, start+10, old)
	settleBlocks(t, old.Shard, start)
	require.NoError(t, old.SaveList(t.Context(), nil))
	require.Equal(t, []string{old.served.ObjectName()}, pointedAt(t, old), "the pointer follows the new ID")
	lagging.frozen = nil
	garbage, err := old.Garbage(t.Context())
	require.NoError(t, err)
	require.NotContains(t, garbage, original.served.Blocks[1].Name, "the only copy of the later points")
}

func TestJunkInThePointerStopsNothingAndIsReplaced(t *testing.T) {
	pointer := path.Join(blockstore.PartitionFolder(0, 0), block.LatestListPointer)
	for _, junk := range []string{"", "../../catalogs/x", "a block", "a later list that is not there", "no checksum"} {
		objects := emptyBucket()
		r := replicasOn(t, objects)
		sealPeriod(t, 1, r...)
		id := r[0].served.ID
		switch junk {
		case "a block":
			junk = r[0].served.Blocks[0].Name
		case "a later list that is not there":
			junk = (&block.List{ID: id, Version: 100}).ObjectName()
		}
		require.NoError(t, bucket.WriteRecord(t.Context(), objects, pointer, []byte(junk)))
		if junk == "no checksum" {
			require.NoError(t, objects.Put(t.Context(), pointer, strings.NewReader(junk), int64(len(junk))))
		}

		sealPeriod(t, 2, r...)
		require.Equal(t, id, r[0].served.ID, junk)
		garbage, err := r[0].Garbage(t.Context())
		require.NoError(t, err)
		require.Empty(t, garbage, junk)
		require.NoError(t, r[0].SaveList(t.Context(), nil))
		require.Equal(t, []string{r[0].served.ObjectName()}, pointedAt(t, r[0]), junk)
	}
}

func TestAHealthyNewBucketCountsNoFailure(t *testing.T) {
	objects := &buckettest.Faulty{Bucket: emptyBucket()}
	metrics := prometheus.NewRegistry()
	blocks, err := blockstore.New(blockstore.Config{FS: vfstest.NewMemory(), Bucket: objects, Network: rpctest.New(t, 1)[0], Metrics: metrics,
		Replicas: func(model.Partition) []rpc.NodeID { return nil }})
	require.NoError(t, err)
	t.Cleanup(blocks.Close)
	r := []bucketUser{{Shard: openShard(t, New(Config{Blocks: blocks, ClusterVersion: versionFor(t)}), 0, vfstest.NewMemory(), nil)}}
	failures := func() int {
		count, err := testutil.GatherAndCount(metrics, "tidemark_bucket_failures_total")
		require.NoError(t, err)
		return count
	}
	sealPeriod(t, 1, r...)
	require.NoError(t, r[0].SaveList(t.Context(), nil))
	require.Zero(t, failures())

	objects.Set(buckettest.Fault{DamageReads: true})
	_, err = r[0].Garbage(t.Context())
	require.NoError(t, err)
	require.Equal(t, 1, failures(), "a pointer that cannot be read is a failure")
}

// A flakyPointer fails to read the objects whose names end in suffix, while failing is set.
type flakyPointer struct {
	bucket.Bucket
	suffix  string
	err     error
	failing atomic.Bool
}

func (b *flakyPointer) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if b.failing.Load() && strings.HasSuffix(name, b.suffix) {
		return nil, b.err
	}
	return b.Bucket.Get(ctx, name, offset, length)
}

// goBackWhileThePointerFails has a log that has gone back take a step, during which the pointer cannot be read, and then seal.
func goBackWhileThePointerFails(t *testing.T, suffix string, failure error, step func(*testing.T, bucketUser)) {
	flaky := &flakyPointer{Bucket: emptyBucket(), suffix: suffix, err: failure}
	lagging := &laggingBucket{Bucket: flaky}
	r := replicasOn(t, lagging, lagging)
	original, old := r[0], r[1]
	sealPeriod(t, 1, r...)
	require.NoError(t, old.Adopt(t.Context()))
	lagging.freeze(t)
	sealPeriod(t, 2, original)
	require.NoError(t, original.SaveList(t.Context(), nil))

	endPeriod(2, start+10, old)
	flaky.failing.Store(true)
	step(t, old)
	flaky.failing.Store(false)
	settleBlocks(t, old.Shard, start)
	require.EqualValues(t, 2, old.served.Sealed)
	lagging.frozen = nil
	garbage, err := old.Garbage(t.Context())
	require.NoError(t, err)
	require.NotContains(t, garbage, original.served.Blocks[1].Name, "the only copy of the later points")
}

// These steps would be right to refuse.
func tryToSeal(t *testing.T, r bucketUser) { _, _ = lead(t, r) }
func tryToSave(t *testing.T, r bucketUser) { _ = r.SaveList(t.Context(), nil) }

func refusal(status int) error {
	return fmt.Errorf("%w: %w", bucket.ErrRefused, minio.ErrorResponse{StatusCode: status})
}

func TestALogThatHasGoneBackKeepsTheLaterBlockThoughThePointerFailsAsItSeals(t *testing.T) {
	goBackWhileThePointerFails(t, block.LatestListPointer, errors.New("the bucket is busy"), tryToSeal)
	goBackWhileThePointerFails(t, block.LatestListPointer, refusal(http.StatusTooManyRequests), tryToSeal)
	goBackWhileThePointerFails(t, "saved.list", context.DeadlineExceeded, tryToSeal)
}

func TestALogThatHasGoneBackKeepsTheLaterBlockThoughThePointerFailsAsItSavesItsList(t *testing.T) {
	goBackWhileThePointerFails(t, block.LatestListPointer, errors.New("the bucket is busy"), tryToSave)
	goBackWhileThePointerFails(t, block.LatestListPointer, refusal(http.StatusTooManyRequests), tryToSave)
}

func TestALogThatHasGoneBackKeepsTheLaterBlockThoughThePointerIsRefusedAsItSeals(t *testing.T) {
	goBackWhileThePointerFails(t, block.LatestListPointer, refusal(http.StatusForbidden), tryToSeal)
}

func TestALogThatHasGoneBackKeepsTheLaterBlockThoughThePointerIsRefusedAsItSavesItsList(t *testing.T) {
	goBackWhileThePointerFails(t, block.LatestListPointer, refusal(http.StatusForbidden), tryToSave)
}

// A secretiveBucket refuses to say that an object of the partition is missing.
type secretiveBucket struct{ bucket.Bucket }

func (b secretiveBucket) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	body, err := b.Bucket.Get(ctx, name, offset, length)
	if errors.Is(err, fs.ErrNotExist) && path.Dir(name) == blockstore.PartitionFolder(0, 0) {
		err = refusal(http.StatusForbidden)
	}
	return body, err
}

func TestSealingAndSavingGoOnThoughTheBucketRefusesWhatIsMissing(t *testing.T) {
	r := replicasOn(t, secretiveBucket{emptyBucket()})
	for period := uint64(1); period <= 2; period++ {
		sealPeriod(t, period, r...)
		require.NoError(t, r[0].SaveList(t.Context(), nil))
		require.Equal(t, []string{r[0].served.ObjectName()}, pointedAt(t, r[0]))
	}
}
