package shard

import (
	"context"
	"io"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// A rationedBucket ends a context once it has been read so many times.
type rationedBucket struct {
	bucket.Bucket
	left atomic.Int64
	end  func()
}

func (b *rationedBucket) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if b.left.Add(-1) == 0 {
		b.end()
	}
	return b.Bucket.Get(ctx, name, offset, length)
}

// G121. On a full disk the cache has room for fewer pieces than there are blocks.
func TestAReadThatNeedsMoreThanTheCacheHoldsEnds(t *testing.T) {
	const count, apart = 50, 30 * day
	ctx, end := context.WithCancel(t.Context())
	defer end()
	disk, rationed := vfstest.NewMemory(), &rationedBucket{Bucket: bucket.InFolder(vfstest.NewMemory()), end: end}
	blocks, dir := newBlockStore(t, disk, rationed)
	store := New(Config{Blocks: blocks})
	sh := openShard(t, store, 0, dir, nil)
	for d := range int64(count) {
		write(sh, "a", "load", 0, 1, start+d*apart)
		compactNow(t, sh, start+d*apart+day)
	}
	now := start + count*apart
	sh.Forget(now)
	compactNow(t, sh, now)
	snapshotNow(t, sh)
	require.NoError(t, sh.Adopt(t.Context()))
	snapshotNow(t, sh)
	require.GreaterOrEqual(t, store.Stats().Blocks, count-1)
	disk.SetFree(0)

	rationed.left.Store(10 * count)
	set, err := store.Select(ctx, everything("a"), bounded)
	require.NoError(t, err)
	defer set.Close()
	var got Samples
	require.NoError(t, set.Read(ctx, 0, &got))
	require.Len(t, got.T, count)
}
