package blockstore_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/bucket/buckettest"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

const mebibyte = 1 << 20

type fixture struct {
	*testing.T
	disk      *vfs.Counted
	bucket    *buckettest.Faulty
	store     *blockstore.Store
	partition *blockstore.Partition
	metrics   *prometheus.Registry
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, disk: &vfs.Counted{FS: vfstest.NewMemory()}, bucket: &buckettest.Faulty{Bucket: bucket.InFolder(vfstest.NewMemory())}}
	f.metrics = prometheus.NewRegistry()
	var err error
	f.store, err = blockstore.New(blockstore.Config{
		FS: vfs.Sub(f.disk, "cache"), Bucket: f.bucket, CacheBytes: blockstore.MinCacheBytes, MaxOpenFiles: 8, Metrics: f.metrics,
	})
	require.NoError(t, err)
	t.Cleanup(f.store.Close)
	f.partition = f.store.Open(0)
	return f
}

func (f *fixture) create(name string, size int) (*blockstore.Block, []byte) {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{name[0]}).Read(data)
	w, err := f.partition.Create(name)
	require.NoError(f, err)
	_, err = w.Write(data)
	require.NoError(f, err)
	b, err := w.Finish()
	require.NoError(f, err)
	return b, data
}

func (f *fixture) createInBucket(name string, size int) (*blockstore.Block, []byte) {
	b, data := f.create(name, size)
	require.NoError(f, b.Upload(f.Context()))
	b.DropLocal()
	return b, data
}

func (f *fixture) read(b *blockstore.Block, offset, length int) ([]byte, error) {
	for data := make([]byte, length); ; {
		_, err := b.ReadAt(data, int64(offset))
		miss, missed := errors.AsType[*blockstore.Miss](err)
		if !missed {
			return data, err
		}
		if err := f.store.Fetch(f.Context(), []*blockstore.Miss{miss}); err != nil {
			return nil, err
		}
	}
}

func (f *fixture) cached() int {
	names, err := f.disk.List("cache")
	require.NoError(f, err)
	return len(names)
}

func (f *fixture) failures() (count int) {
	families, err := f.metrics.Gather()
	require.NoError(f, err)
	for _, family := range families {
		if family.GetName() == "tidemark_bucket_failures_total" {
			for _, m := range family.Metric {
				count += int(m.Counter.GetValue())
			}
		}
	}
	return count
}

func TestABlockLargerThanTheCacheIsReadWithinTheBounds(t *testing.T) {
	f := newFixture(t)
	b, want := f.createInBucket("a", blockstore.MinCacheBytes+6*mebibyte+100)
	for offset := mebibyte - 50; offset < len(want); offset += mebibyte {
		got, err := f.read(b, offset, 150)
		require.NoError(t, err)
		require.Equal(t, want[offset:offset+150], got)
		require.LessOrEqual(t, f.cached(), blockstore.MinCacheBytes/mebibyte)
		require.LessOrEqual(t, int(f.disk.OpenFiles()), 8)
	}
	b.Release()
	require.Zero(t, f.cached())
	require.Zero(t, f.disk.OpenFiles())
	_, err := f.read(b, 0, 1)
	require.ErrorIs(t, err, fs.ErrClosed)
}

func TestAStreamLeavesTheCacheAlone(t *testing.T) {
	f := newFixture(t)
	b, want := f.createInBucket("a", 6*mebibyte+1)
	before := f.bucket.GottenBytes.Load()
	got, err := io.ReadAll(io.NewSectionReader(b.Stream(t.Context()), 0, b.Size))
	require.NoError(t, err)
	require.True(t, bytes.Equal(want, got))
	require.Equal(t, b.Size, f.bucket.GottenBytes.Load()-before)
	require.Zero(t, f.cached())
}

func TestADamagedCopyIsNeverTakenForTheBlock(t *testing.T) {
	f := newFixture(t)
	b, want := f.create("a", 5000)
	f.bucket.Set(buckettest.Fault{DamageWrites: true})
	require.ErrorContains(t, b.Upload(t.Context()), "wrong hash")
	f.bucket.Set(buckettest.Fault{})
	require.NoError(t, b.Upload(t.Context()))

	b.DropLocal()
	f.bucket.Set(buckettest.Fault{DamageReads: true})
	require.ErrorIs(t, b.Download(t.Context()), blockstore.ErrUnavailable)
	require.Zero(t, f.cached())
	f.bucket.Set(buckettest.Fault{})
	require.NoError(t, b.Download(t.Context()))
	f.bucket.Set(buckettest.Fault{Down: true})
	got, err := f.read(b, 0, len(want))
	require.NoError(t, err)
	require.Equal(t, want, got)
}

func TestTheMissesOfManyBlocksAreFetchedAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFixture(t)
		var misses []*blockstore.Miss
		for i := range 30 {
			b, _ := f.createInBucket(fmt.Sprint(i), 10)
			_, err := b.ReadAt(make([]byte, 1), 0)
			miss, _ := errors.AsType[*blockstore.Miss](err)
			misses = append(misses, miss, miss)
		}
		f.bucket.Set(buckettest.Fault{Delay: time.Second})
		began, gets := time.Now(), f.bucket.Gets.Load()
		require.NoError(t, f.store.Fetch(t.Context(), misses))
		require.Equal(t, time.Second, time.Since(began))
		require.EqualValues(t, 30, f.bucket.Gets.Load()-gets)
	})
}

func TestOnlyOneReadWaitsForABucketThatHangs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFixture(t)
		b, _ := f.createInBucket("a", 3*mebibyte)
		f.bucket.Set(buckettest.Fault{Delay: time.Hour})
		began := time.Now()
		for piece := range 2 {
			_, err := f.read(b, piece*mebibyte, 1)
			require.ErrorIs(t, err, blockstore.ErrUnavailable)
			require.Equal(t, 3*time.Second, time.Since(began))
		}

		time.Sleep(time.Second)
		f.bucket.Set(buckettest.Fault{})
		_, _ = f.read(b, 2*mebibyte, 1)
		time.Sleep(time.Second)
		b.DropPieces()
		_, err := f.read(b, 2*mebibyte, 1)
		require.NoError(t, err, "one piece that arrives shows that the bucket is back")
		f.store.Close()
	})
}

func TestSmallBlocksTakeOnlyTheirOwnSizeOfTheCache(t *testing.T) {
	f := newFixture(t)
	var blocks []*blockstore.Block
	for i := range 500 {
		b, _ := f.createInBucket(fmt.Sprint(i), 1000)
		blocks = append(blocks, b)
	}
	before := f.bucket.Gets.Load()
	for _, b := range append(blocks, blocks...) {
		_, err := f.read(b, 0, 1)
		require.NoError(t, err)
	}
	require.EqualValues(t, len(blocks), f.bucket.Gets.Load()-before)
}

// A leader asks all replicas whether they see a block, and hangs up on the rest once one has answered.
func TestARequestThatIsCalledOffIsNoFailureOfTheBucket(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFixture(t)
		b, _ := f.create("a", 10)
		requests := map[string]func(context.Context) error{
			"reading a block":  b.ConfirmUpload,
			"storing a block":  b.Upload,
			"listing":          func(ctx context.Context) error { _, err := f.partition.Objects(ctx); return err },
			"reading a record": func(ctx context.Context) error { _, err := f.partition.ReadRecord(ctx, "r"); return err },
			"storing a record": func(ctx context.Context) error { return f.partition.WriteRecord(ctx, "r", nil) },
			"deleting":         func(ctx context.Context) error { return f.partition.DeleteObject(ctx, "r") },
		}
		f.bucket.Set(buckettest.Fault{Delay: time.Hour})
		for name, request := range requests {
			before := f.failures()
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(time.Millisecond, cancel)
			require.Error(t, request(ctx), name)
			require.Equal(t, before, f.failures(), "%s was called off", name)

			require.Error(t, request(t.Context()), name)
			require.Equal(t, before+1, f.failures(), "%s ran out of time", name)
		}
	})
}

// A follower asks its bucket nothing else before this has succeeded, except as a witness, and those questions are called off.
func TestAFollowerCountsTheFailuresOfABucketThatHangs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := &fixture{T: t, bucket: &buckettest.Faulty{Bucket: bucket.InFolder(vfstest.NewMemory())}, metrics: prometheus.NewRegistry()}
		store, err := blockstore.New(blockstore.Config{
			FS: vfstest.NewMemory(), Bucket: f.bucket, CacheBytes: blockstore.MinCacheBytes, MaxOpenFiles: 8, Metrics: f.metrics,
			Network: rpctest.New(t, 1)[0], Replicas: func(model.Partition) []rpc.NodeID { return []rpc.NodeID{1, 2} },
		})
		require.NoError(t, err)
		t.Cleanup(store.Close)
		require.Error(t, store.ConfirmShared(t.Context(), 0))
		require.Zero(t, f.failures(), "the bucket has answered that node 2 has no claim yet")

		f.bucket.Set(buckettest.Fault{Delay: time.Hour})
		require.Error(t, store.ConfirmShared(t.Context(), 0))
		require.Equal(t, 1, f.failures())
	})
}
