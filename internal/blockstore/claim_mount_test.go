package blockstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

func TestANodeThatStartsBeforeItsBucketIsMountedIsNoCopy(t *testing.T) {
	w := newClaimWorld(t)
	share, mountPoint := w.bucket.Bucket, bucket.InFolder(vfstest.NewMemory())
	first := w.start()
	tokens := first.Succeed(nil)
	require.Positive(t, w.renew(first))
	for range 2 {
		w.bucket.Bucket = mountPoint
		restarted := w.start()
		tokens = restarted.Succeed(tokens)
		_, err := restarted.Renew(t.Context())
		require.NoError(t, err)
		w.bucket.Bucket = share
		require.Positive(t, w.renew(restarted))
		require.NoError(t, restarted.MayWriteHead(Fencing))
	}
}

func TestACopyOfARunningNodeDoesNotTakeItForItsPredecessor(t *testing.T) {
	w := newClaimWorld(t)
	original, copied := w.start(), w.start()
	copied.Succeed(original.Succeed(nil))
	require.Positive(t, w.renew(original))
	require.Zero(t, w.renew(copied, original))
	require.Error(t, copied.MayWriteHead(Continuing))
	require.NoError(t, original.MayWriteHead(Continuing))
}
