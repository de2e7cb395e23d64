package shard

import (
	"context"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// A survivor is a replica that stopped with two blocks, each with a point of the series "kept" and "gone". The others
// then sealed a new series and a new tenant, merged the day, and deleted its first blocks from the bucket.
type survivor struct {
	*Shard
	// merged is the list that the others ended with.
	merged *history
}

const afterTheMerge = start + int64(72*time.Hour/time.Millisecond)

func sealAndCollect(t *testing.T, sh *Shard, now int64) {
	period, _ := sh.CutDue(now)
	sh.Cut(period)
	compactNow(t, sh, now)
	require.NoError(t, sh.SaveList(t.Context(), nil))
	garbage, _ := sh.Garbage(t.Context()) // It fails while the bucket lacks a block.
	for _, name := range garbage {
		require.NoError(t, sh.DeleteGarbage(t.Context(), name))
	}
}

func appendNamed(sh *Shard, tenant string, at int64, names ...string) {
	for _, name := range names {
		sh.Append(tenant, Origin{At: at}, []model.Series{point(tenant, at, 1, "__name__", "up", "name", name)})
	}
}

func missAMerge(t *testing.T) survivor {
	var s survivor
	shared := bucket.InFolder(vfstest.NewMemory())
	newStore := func() (*Store, vfs.FS) {
		blocks, dir := newBlockStore(t, vfstest.NewMemory(), shared)
		return New(Config{Blocks: blocks, ClusterVersion: versionFor(t)}), dir
	}
	store, dir := newStore()
	others := openShard(t, store, 0, dir, nil)
	for _, at := range []int64{start, start + 10} {
		appendNamed(others, "red", at, "kept", "gone")
		sealAndCollect(t, others, at)
	}
	state, err := others.blocks.ReadRecord(t.Context(), others.served.ObjectName())
	require.NoError(t, err)
	store, dir = newStore()
	s.Shard = openShard(t, store, 0, dir, state)

	for range 3 {
		appendNamed(others, "red", start+5, "lost")
		appendNamed(others, "blue", start+5, "lost")
		sealAndCollect(t, others, start+20)
	}
	sealAndCollect(t, others, afterTheMerge)
	s.merged = others.served
	_, err = s.Garbage(t.Context())
	require.ErrorContains(t, err, "the bucket lacks 2")
	return s
}

// times returns the timestamps of a tenant's series with a name.
func (s survivor) times(t *testing.T, tenant, name string) (all []int64) {
	got, err := query(t, s.store, everything(tenant, "name", name))
	require.NoError(t, err)
	for _, points := range got {
		all = append(all, slices.Sorted(maps.Keys(points))...)
	}
	return all
}

func TestAReplicaThatMissedAMergeTakesItsPointsFromTheMergedBlock(t *testing.T) {
	s := missAMerge(t)
	settleBlocks(t, s.Shard, start+30)
	require.Equal(t, []int64{start, start + 10}, s.times(t, "red", "kept"))
	objects, err := s.blocks.Objects(t.Context())
	require.NoError(t, err)
	garbage, err := s.Garbage(t.Context())
	require.NoError(t, err)
	for _, m := range s.merged.Blocks {
		require.Contains(t, objects, m.Name)
		require.NotContains(t, garbage, m.Name, "it has points that only a restore brings back")
	}
}

func TestSalvagedPointsGoToNoSeriesOrTenantThatHasTheirNumberNow(t *testing.T) {
	s := missAMerge(t)
	appendNamed(s.Shard, "red", start+7, "new")
	appendNamed(s.Shard, "green", start+7, "new")
	sealAndCollect(t, s.Shard, start+30)
	for _, tenant := range []string{"red", "green"} {
		require.Equal(t, []int64{start + 7}, s.times(t, tenant, "new"))
		require.Empty(t, s.times(t, tenant, "lost"))
	}
}

func TestADeletionAfterTheRecoveryCoversTheSalvagedPoints(t *testing.T) {
	s := missAMerge(t)
	require.NoError(t, deleteNow(t, s.Shard, 1, everything("red", "name", "gone")))
	sealAndCollect(t, s.Shard, start+30)
	require.Empty(t, s.times(t, "red", "gone"))
	require.Len(t, s.times(t, "red", "kept"), 2)
}

func TestAnswersStayIncompleteIfTheMergedBlockIsLostToo(t *testing.T) {
	s := missAMerge(t)
	for _, m := range s.merged.Blocks {
		require.NoError(t, s.blocks.DeleteObject(t.Context(), m.Name))
	}
	// It fails in the end, as it cannot fetch the recent blocks that it must keep.
	_, _ = s.compactAtVersion(t.Context(), start+30, func(_ context.Context, list []byte) error {
		s.Publish(decodeList(t, list))
		return nil
	})
	require.NotEqual(t, s.merged.ID, s.logged.ID, "it goes on under a list of its own")
	_, err := query(t, s.store, everything("red"))
	require.ErrorAs(t, err, new(*Unreadable))
}

// It has been paused, and has yet to hear that the others went on with the same log.
func TestAStaleLeaderUploadsNoCopyOfAMergedBlock(t *testing.T) {
	s := missAMerge(t)
	before, err := s.blocks.Objects(t.Context())
	require.NoError(t, err)
	_, err = s.compactAtVersion(t.Context(), start+30, func(context.Context, []byte) error { return errors.New("not the leader") })
	require.ErrorContains(t, err, "not the leader")
	after, err := s.blocks.Objects(t.Context())
	require.NoError(t, err)
	require.Equal(t, before, after, "no deletion would ever reach the new objects")
}
