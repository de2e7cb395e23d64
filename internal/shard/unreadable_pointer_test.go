package shard

import (
	"context"
	"io"
	"path"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/shard/block"
)

// A badSector fails every read of the object that names the latest list, until that is written again.
type badSector struct {
	bucket.Bucket
	bad atomic.Bool
}

func (b *badSector) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if b.bad.Load() && path.Base(name) == block.LatestListPointer {
		return nil, syscall.EIO
	}
	return b.Bucket.Get(ctx, name, offset, length)
}

func (b *badSector) Put(ctx context.Context, name string, r io.Reader, size int64) error {
	if path.Base(name) == block.LatestListPointer {
		b.bad.Store(false)
	}
	return b.Bucket.Put(ctx, name, r, size)
}

func TestSealingGoesOnThoughThePointerCanNeverBeRead(t *testing.T) {
	if knownbug.Open(t, "P63", "the second period was never sealed") {
		return
	}
	b := &badSector{Bucket: emptyBucket()}
	r := replicasOn(t, b)
	sealPeriod(t, 1, r...)
	require.NoError(t, r[0].SaveList(t.Context(), nil))
	b.bad.Store(true)
	endPeriod(2, start+2, r...)
	for range 10 {
		tryToSave(t, r[0])
		tryToSeal(t, r[0])
	}
	require.EqualValues(t, 2, r[0].served.Sealed, "the second period was never sealed")
}
