package shard

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"path"
	"slices"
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

func TestAHealthyNewBucketCountsNoFailure(t *testing.T) {
	objects := &buckettest.Faulty{Bucket: emptyBucket()}
	metrics := prometheus.NewRegistry()
	blocks, err := blockstore.New(blockstore.Config{FS: vfstest.NewMemory(), Bucket: objects, Network: rpctest.New(t, 1)[0], Metrics: metrics,
		Replicas: func(model.Partition) []rpc.NodeID { return nil }})
	require.NoError(t, err)
	t.Cleanup(blocks.Close)
	r := []bucketUser{{Shard: openShard(t, New(Config{Blocks: blocks}), 0, vfstest.NewMemory(), nil)}}
	failures := func() int {
		count, err := testutil.GatherAndCount(metrics, "tidemark_bucket_failures_total")
		require.NoError(t, err)
		return count
	}
	sealPeriod(t, 1, r...)
	require.NoError(t, r[0].SaveHead(t.Context(), publishTo(t, r)))
	require.Zero(t, failures())

	objects.Set(buckettest.Fault{DamageReads: true})
	_, err = r[0].Garbage(t.Context())
	require.Error(t, err)
	require.Equal(t, 1, failures(), "a head that cannot be read is a failure")
}

func refusal(status int) error {
	return fmt.Errorf("%w: %w", bucket.ErrRefused, minio.ErrorResponse{StatusCode: status})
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

func saveAndCollect(t *testing.T, leader bucketUser) {
	require.NoError(t, leader.SaveHead(t.Context(), publishTo(t, []bucketUser{leader})))
	garbage, _ := leader.Garbage(t.Context()) // It fails while the bucket lacks a block.
	for _, name := range garbage {
		require.NoError(t, leader.DeleteGarbage(t.Context(), name))
	}
}

// A survivor is a replica that a partition has gone on from.
type survivor struct{ *Shard }

// times returns the timestamps of a tenant's series with a name.
func (s survivor) times(t *testing.T, tenant, name string) (all []int64) {
	got, err := query(t, s.store, everything(tenant, "name", name))
	require.NoError(t, err)
	for _, points := range got {
		all = append(all, slices.Sorted(maps.Keys(points))...)
	}
	return all
}

func appendNamed(sh *Shard, tenant string, at int64, names ...string) {
	for _, name := range names {
		sh.Append(tenant, Origin{At: at}, []model.Series{point(tenant, at, 1, "__name__", "up", "name", name)})
	}
}

// leadWithACopyOfTheBucket returns three replicas, whose third has led with a copy of the bucket and has then stopped.
// The second was a merge behind, and has led since.
func leadWithACopyOfTheBucket(t *testing.T) []bucketUser {
	objects := vfstest.NewMemory()
	shared := bucket.InFolder(objects)
	third := &buckettest.Faulty{Bucket: shared}
	r := replicasOn(t, shared, shared, third)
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
	r := leadWithACopyOfTheBucket(t)
	require.Equal(t, 3, r[1].points(t))
}
