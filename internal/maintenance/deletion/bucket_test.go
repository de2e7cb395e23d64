package deletion

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

func deletionNumbered(id uint64) catalog.RecentDeletion {
	return catalog.RecentDeletion{ID: id, Tenant: "a", Series: []byte{1}, Committed: map[model.Partition]catalog.LogPosition{3: {Term: 2, Index: id}}}
}

func TestTheBucketComesToHaveTheDeletionsOfTheCatalog(t *testing.T) {
	const cluster = 7
	b, ctx := bucket.InFolder(vfs.OS(t.TempDir())), t.Context()
	leader, other := Writer{1, "one:9401"}, Writer{2, "two:9401"}
	turn := func(current func() ([]catalog.RecentDeletion, error)) []Object {
		_, _ = mirror(ctx, b, cluster, leader, func() bool { return true }, func(context.Context) ([]catalog.RecentDeletion, error) { return current() })
		all, err := Remembered(ctx, b, cluster)
		require.NoError(t, err)
		return all
	}
	forgotten, missed, late := deletionNumbered(1), deletionNumbered(2), deletionNumbered(3)
	require.NoError(t, put(ctx, b, cluster, Object{forgotten, other}))
	require.Len(t, turn(func() ([]catalog.RecentDeletion, error) { return nil, errors.New("no leader") }), 1)
	require.ElementsMatch(t, []Object{{missed, leader}, {late, other}}, turn(func() ([]catalog.RecentDeletion, error) {
		return []catalog.RecentDeletion{missed}, put(ctx, b, cluster, Object{late, other}) // It was made after the catalog had been read.
	}))

	require.NoError(t, b.Put(ctx, objectOf(cluster, 9), strings.NewReader("damaged"), bucket.ToTheEnd))
	_, err := Remembered(ctx, b, cluster)
	require.ErrorContains(t, err, objectOf(cluster, 9))
	require.Empty(t, turn(func() ([]catalog.RecentDeletion, error) { return nil, nil }))
}

// leadFor runs a new process of a cluster's leader for two minutes, and returns the deletions that the bucket then has.
func leadFor(t *testing.T, b bucket.Bucket, leader Writer, recent ...catalog.RecentDeletion) []Object {
	const cluster = 7
	store, err := blockstore.New(blockstore.Config{FS: vfstest.NewMemory(), Bucket: b, Cluster: cluster, Clock: clock.System()})
	require.NoError(t, err)
	claim := store.NewClaim(leader.Node, leader.Peer)
	for range 2 * time.Minute / blockstore.ClaimInterval {
		exclusive, _ := claim.Renew(t.Context())
		_, err := mirror(t.Context(), b, cluster, leader, func() bool { return exclusive },
			func(context.Context) ([]catalog.RecentDeletion, error) { return recent, nil })
		require.NoError(t, err)
		time.Sleep(blockstore.ClaimInterval)
	}
	all, err := Remembered(t.Context(), b, cluster)
	require.NoError(t, err)
	return all
}

// A copy of a cluster has the original's ID, and so its folder, but its catalog lacks the deletions that the original has made since.
func TestACopyOfTheClusterLeavesTheOriginalsDeletionsInTheBucket(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b, made := bucket.InFolder(vfstest.NewMemory()), Object{deletionNumbered(1), Writer{1, "original:9401"}}
		require.Equal(t, []Object{made}, leadFor(t, b, made.By, made.RecentDeletion))
		require.Contains(t, leadFor(t, b, Writer{1, "copy:9401"}), made, "what a recovery of the original finds")
	})
}

// A hungFolder is one whose mount hangs until it is released.
type hungFolder struct {
	vfs.FS
	released chan struct{}
	calls    atomic.Int64
}

func (f *hungFolder) List(dir string) ([]string, error) {
	f.calls.Add(1)
	<-f.released
	return f.FS.List(dir)
}

func TestAFolderThatHangsHoldsUpNoDeletion(t *testing.T) {
	root := t.TempDir()
	bubble.Test(t, func(t *testing.T) {
		const cluster, deletions = 7, 3 * maxPuts
		folder := &hungFolder{FS: vfs.OS(root), released: make(chan struct{})}
		s := &Service{cfg: Config{Bucket: bucket.InFolder(folder)}, copies: newErrands()}
		var answered atomic.Int64
		for id := range uint64(deletions) {
			go func() {
				s.remember(t.Context(), cluster, deletionNumbered(id))
				answered.Add(1)
			}()
		}
		time.Sleep(putTimeout + time.Millisecond)
		assert.EqualValues(t, deletions, answered.Load())
		assert.EqualValues(t, maxPuts, folder.calls.Load(), "each call that hangs has a thread")
		began := time.Now()
		s.remember(t.Context(), cluster, deletionNumbered(0))
		assert.Zero(t, time.Since(began), "a deletion has waited for a bucket that is known to hang")

		close(folder.released)
		synctest.Wait()
		s.remember(t.Context(), cluster, deletionNumbered(deletions))
		_, err := get(t.Context(), s.cfg.Bucket, objectOf(cluster, deletions))
		require.NoError(t, err, "a bucket that works has the deletion before it is answered")
	})
}

func FuzzObject(f *testing.F) {
	f.Add(encodeObject(Object{deletionNumbered(1), Writer{1, "one:9401"}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if d, err := decodeObject(data); err == nil {
			again, err := decodeObject(encodeObject(d))
			require.NoError(t, err)
			require.Equal(t, d.ID, again.ID)
		}
	})
}
