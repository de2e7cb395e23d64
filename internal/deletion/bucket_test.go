package deletion

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/vfs"
)

func deletionNumbered(id uint64) catalog.RecentDeletion {
	return catalog.RecentDeletion{ID: id, Tenant: "a", Series: []byte{1}, Committed: map[model.Partition]catalog.LogPosition{3: {Term: 2, Index: id}}}
}

func TestTheBucketComesToHaveTheDeletionsOfTheCatalog(t *testing.T) {
	const cluster = 7
	b, ctx := bucket.InFolder(vfs.OS(t.TempDir())), t.Context()
	turn := func(current func() ([]catalog.RecentDeletion, error)) []catalog.RecentDeletion {
		_, _ = mirror(ctx, b, cluster, func(context.Context) ([]catalog.RecentDeletion, error) { return current() })
		all, err := Remembered(ctx, b, cluster)
		require.NoError(t, err)
		return all
	}
	forgotten, missed, late := deletionNumbered(1), deletionNumbered(2), deletionNumbered(3)
	require.NoError(t, put(ctx, b, cluster, forgotten))
	require.Len(t, turn(func() ([]catalog.RecentDeletion, error) { return nil, errors.New("no leader") }), 1)
	require.ElementsMatch(t, []catalog.RecentDeletion{missed, late}, turn(func() ([]catalog.RecentDeletion, error) {
		return []catalog.RecentDeletion{missed}, put(ctx, b, cluster, late) // It was made after the catalog had been read.
	}))

	require.NoError(t, b.Put(ctx, objectOf(cluster, 9), strings.NewReader("damaged"), bucket.ToTheEnd))
	_, err := Remembered(ctx, b, cluster)
	require.ErrorContains(t, err, objectOf(cluster, 9))
	require.Empty(t, turn(func() ([]catalog.RecentDeletion, error) { return nil, nil }))
}

func FuzzObject(f *testing.F) {
	f.Add(encodeObject(deletionNumbered(1)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if d, err := decodeObject(data); err == nil {
			again, err := decodeObject(encodeObject(d))
			require.NoError(t, err)
			require.Equal(t, d.ID, again.ID)
		}
	})
}
