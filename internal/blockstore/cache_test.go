package blockstore_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// G122
func TestTheCacheGivesWayAsTheDiskFills(t *testing.T) {
	f := newFixture(t)
	disk := f.disk.FS.(*vfstest.Memory)
	b, want := f.createInBucket("a", 12*mebibyte)
	readAll := func() {
		got, err := f.read(b, 0, len(want))
		require.NoError(t, err)
		require.True(t, bytes.Equal(want, got))
	}
	readAll()
	require.Equal(t, 12, f.cached())

	disk.SetFree(blockstore.LeastFreeBytes)
	f.store.Trim()
	require.Equal(t, 4, f.cached())

	for _, free := range []int64{40 * mebibyte, 0} {
		b.DropPieces()
		disk.SetFree(free)
		readAll()
		require.Zero(t, f.cached())
	}
}

// A countedBucket adds up the bytes that it is asked for.
type countedBucket struct {
	bucket.Bucket
	bytes atomic.Int64
}

func (b *countedBucket) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	b.bytes.Add(length)
	return b.Bucket.Get(ctx, name, offset, length)
}

// G320
func TestBlocksThatAreReadSideBySideAreFetchedOnlyAFewTimesWhateverTheCacheHolds(t *testing.T) {
	const page = 16<<10 + 100
	for _, c := range []struct {
		blocks, size int
		free         int64
	}{{40, 600 << 10, 0}, {1000, 20 << 10, 0}, {40, 2*mebibyte + 5, 0}, {80, mebibyte, 100 << 30}} {
		bubble.Test(t, func(t *testing.T) {
			f := newFixture(t)
			blocks, want := make([]*blockstore.Block, c.blocks), make([][]byte, c.blocks)
			for i := range blocks {
				blocks[i], want[i] = f.createInBucket(fmt.Sprint(i), c.size)
			}
			f.disk.FS.(*vfstest.Memory).SetFree(c.free)
			counted := &countedBucket{Bucket: f.bucket.Bucket}
			f.bucket.Replace(counted)
			for offset := 0; offset < c.size; offset += page {
				for i, b := range blocks {
					got, err := f.read(b, offset, min(page, c.size-offset))
					require.NoError(t, err)
					require.True(t, bytes.Equal(want[i][offset:][:len(got)], got))
				}
			}
			require.Less(t, counted.bytes.Load(), int64(4*c.blocks*c.size), "%+v", c)
		})
	}
}

// E431
func TestAnObjectThatIsCutShortCostsOtherReadsNothing(t *testing.T) {
	f := newFixture(t)
	short, data := f.createInBucket("a", 1000)
	other, _ := f.createInBucket("b", 1000)
	require.NoError(t, f.bucket.Put(t.Context(), path.Join(blockstore.PartitionFolder(0, 0), "a"), bytes.NewReader(data[:900]), 900))
	_, err := f.read(short, 0, 1)
	require.ErrorIs(t, err, blockstore.ErrNotInBucket)
	_, err = f.read(other, 0, 1)
	require.NoError(t, err)
}

// A narrowLink is a bucket whose answers share so many bytes a second.
type narrowLink struct {
	bucket.Bucket
	perSecond int
	busy      chan struct{}
}

type overLink struct {
	io.ReadCloser
	ctx  context.Context
	link narrowLink
}

func (l narrowLink) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	body, err := l.Bucket.Get(ctx, name, offset, length)
	return overLink{body, ctx, l}, err
}

func (r overLink) Read(p []byte) (int, error) {
	r.link.busy <- struct{}{}
	defer func() { <-r.link.busy }()
	p = p[:min(len(p), 16<<10)]
	time.Sleep(time.Duration(len(p)) * time.Second / time.Duration(r.link.perSecond))
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.ReadCloser.Read(p)
}

// E435
func TestABusyLinkIsNoOutage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFixture(t)
		var misses []*blockstore.Miss
		for i := range 12 {
			b, _ := f.createInBucket(fmt.Sprint(i), mebibyte)
			_, err := b.ReadAt(make([]byte, 1), 0)
			miss, _ := errors.AsType[*blockstore.Miss](err)
			misses = append(misses, miss)
		}
		f.bucket.Replace(narrowLink{f.bucket.Bucket, mebibyte / 4, make(chan struct{}, 1)})
		require.NoError(t, f.store.Fetch(t.Context(), misses))
		require.False(t, f.store.HasJustFailed())
	})
}
