package backup

import (
	"context"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

type emptyListing struct{ bucket.Bucket }

func (emptyListing) List(context.Context, string) ([]string, error) { return nil, nil }

func TestARestoreFindsTheLatestListThoughThePointerWasSetBackAndTheListingLags(t *testing.T) {
	b := bucket.InFolder(vfstest.NewMemory())
	stale, latest := &block.List{ID: 7, Version: 2}, &block.List{ID: 7, Version: 11}
	for _, name := range append(latest.Milestones(), stale.ObjectName(), latest.ObjectName()) {
		require.NoError(t, bucket.WriteRecord(t.Context(), b, path.Join("p", name), nil))
	}
	require.NoError(t, bucket.WriteRecord(t.Context(), b, path.Join("p", block.LatestListPointer), []byte(stale.ObjectName())))
	objects, err := (&bucketRestore{from: watchedBucket{emptyListing{b}}}).objectsIn(t.Context(), "p")
	require.NoError(t, err)
	require.Equal(t, []string{latest.ObjectName()}, block.LatestLists(objects))
}
