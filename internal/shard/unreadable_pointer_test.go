package shard

import (
	"context"
	"io"
	"net/http"
	"path"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/bucket/buckettest"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/release"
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

// keepTrying has a leader save its list and take a step, for longer than it waits for the pointer.
func keepTrying(t *testing.T, r ...bucketUser) {
	for range maxPointerFailures + 3 {
		tryToSave(t, r[0])
		_, _ = lead(t, r...)
	}
}

func TestANewLeaderMendsAPointerThatCanNeverBeReadAndCollectsDeletedPoints(t *testing.T) {
	for _, version := range []release.Version{release.DoubtedPredecessors - 1, release.DoubtedPredecessors} {
		b := &badSector{Bucket: emptyBucket()}
		r := replicasOn(t, b, b)
		sealPeriod(t, 1, r...)
		require.NoError(t, r[0].SaveList(t.Context(), nil))
		leader, earlier := r[1], r[0].served.List
		leader.store.cfg.ClusterVersion = func() release.Version { return version }
		b.bad.Store(true)
		endPeriod(2, start+2, r...)
		keepTrying(t, leader, r[0])
		require.EqualValues(t, 2, leader.served.Sealed)
		require.Equal(t, []string{leader.served.ObjectName()}, pointedAt(t, leader))
		require.Len(t, leader.served.Predecessors, 1)
		require.Equal(t, version == release.DoubtedPredecessors, leader.served.Predecessors[0].Doubted)
		require.NoError(t, r[0].Adopt(t.Context()))
		require.Equal(t, leader.served.Version, r[0].served.Version)

		leader.DeleteTenant("a")
		leader.Cut(4)
		settleBlocks(t, leader.Shard, start)
		garbage, err := leader.Garbage(t.Context())
		require.NoError(t, err)
		require.Contains(t, garbage, earlier.Blocks[0].Name)
		objects, err := leader.blocks.Objects(t.Context())
		require.NoError(t, err)
		require.ElementsMatch(t, append(garbage, block.LatestListPointer), objects)
	}
}

func TestALogThatHasGoneBackKeepsWhatCameLaterThoughThePointerCanNeverBeRead(t *testing.T) {
	goBackWithoutThePointer(t, release.DoubtedPredecessors)
}

func TestALogThatHasGoneBackKeepsWhatCameLaterThoughThePointerCanNeverBeReadBeforeAnUpgradeIsFinalized(t *testing.T) {
	if knownbug.Open(t, "D59", "the only copy of the later points") {
		return
	}
	goBackWithoutThePointer(t, release.DoubtedPredecessors-1)
}

// goBackWithoutThePointer has the listing catch up one object at a time, and show the later block before the list that names it.
func goBackWithoutThePointer(t *testing.T, version release.Version) {
	for _, failure := range []error{syscall.EIO, refusal(http.StatusForbidden), bucket.ErrDamaged} {
		flaky := &flakyPointer{Bucket: emptyBucket(), suffix: block.LatestListPointer, err: failure}
		lagging := &laggingBucket{Bucket: flaky}
		r := replicasOn(t, lagging, lagging)
		original, old := r[0], r[1]
		sealPeriod(t, 1, r...)
		require.NoError(t, old.Adopt(t.Context()))
		lagging.freeze(t)
		sealPeriod(t, 2, original)
		require.NoError(t, original.SaveList(t.Context(), nil))
		later := []string{original.served.Blocks[1].Name, original.served.ObjectName()}

		old.store.cfg.ClusterVersion = func() release.Version { return version }
		flaky.failing.Store(true)
		endPeriod(2, start+10, old)
		keepTrying(t, old)
		require.EqualValues(t, 2, old.served.Sealed)
		for _, name := range later {
			folder := blockstore.PartitionFolder(0, 0)
			lagging.frozen[folder] = append(lagging.frozen[folder], name)
			garbage, err := old.Garbage(t.Context())
			require.NoError(t, err)
			require.NotContains(t, garbage, name, "the only copy of the later points")
		}
		state, err := old.blocks.ReadRecord(t.Context(), later[1])
		require.NoError(t, err)
		saved, err := DecodeSavedList(state)
		require.NoError(t, err)
		require.True(t, saved.Blocks.Names(later[0]), "a restore would not find the later block")
	}
}

func TestALogThatHasGoneBackSalvagesItsBlocksThoughThePointerCanNeverBeRead(t *testing.T) {
	salvageWithoutThePointer(t, false)
}

func TestALogThatHasGoneBackSalvagesItsBlocksThoughThePointerCanNeverBeReadAndTheListingLags(t *testing.T) {
	if knownbug.Open(t, "D60", "the list names a block that is gone") {
		return
	}
	salvageWithoutThePointer(t, true)
}

// salvageWithoutThePointer has the lost replicas merge the old one's blocks, and delete them.
// If the listing lags, it catches up only when the old replica has given up on the pointer.
func salvageWithoutThePointer(t *testing.T, lags bool) {
	b := &badSector{Bucket: emptyBucket()}
	lagging := &laggingBucket{Bucket: b}
	r := replicasOn(t, lagging, lagging)
	original, old := r[0], r[1]
	for i := range int64(2) {
		endPeriod(uint64(i+1), longAgo+i, r...)
		_, err := lead(t, r...)
		require.NoError(t, err)
	}
	require.NoError(t, old.Adopt(t.Context()))
	if lags {
		lagging.freeze(t)
	}
	settleBlocks(t, original.Shard, start)
	require.NoError(t, original.SaveList(t.Context(), nil))
	for _, input := range old.served.blocks {
		require.False(t, original.served.Names(input.Name))
		require.NoError(t, original.blocks.DeleteObject(t.Context(), input.Name))
		input.bytes.DropLocal()
	}

	b.bad.Store(true)
	endPeriod(3, start, old)
	keepTrying(t, old)
	if lags {
		lagging.frozen = nil
		keepTrying(t, old)
	}
	require.EqualValues(t, 3, old.served.Sealed)
	require.False(t, slices.ContainsFunc(old.served.Blocks, func(m *block.Meta) bool {
		has, err := old.blocks.HasObject(t.Context(), m.Ref)
		return !has || err != nil
	}), "the list names a block that is gone")
}

func TestALeaderKeepsItsIDWhileTheBucketCanReadNothing(t *testing.T) {
	b := &buckettest.Faulty{Bucket: emptyBucket()}
	r := replicasOn(t, b, b)
	sealPeriod(t, 1, r...)
	require.NoError(t, r[0].SaveList(t.Context(), nil))
	require.NoError(t, r[1].Adopt(t.Context()))
	id := r[1].served.ID
	endPeriod(2, start+2, r...)
	b.Set(buckettest.Fault{DamageReads: true})
	keepTrying(t, r[1], r[0])
	b.Set(buckettest.Fault{})
	settleBlocks(t, r[1].Shard, start)
	require.EqualValues(t, 2, r[1].served.Sealed)
	require.Equal(t, id, r[1].served.ID)
}

// The first leader uploads a block, and loses its place before the log has accepted that.
func TestAnUploadThatTheLogNeverAcceptedIsCollectedThoughThePointerCanNeverBeRead(t *testing.T) {
	if knownbug.Open(t, "D59", "the bucket still has the deleted points") {
		return
	}
	b := &badSector{Bucket: emptyBucket()}
	r := replicasOn(t, b, b)
	sealPeriod(t, 1, r...)
	require.NoError(t, r[0].SaveList(t.Context(), nil))
	endPeriod(2, start+2, r...)
	_, err := r[0].Compact(t.Context(), start, func(context.Context, []byte) error { return context.DeadlineExceeded })
	require.ErrorIs(t, err, context.DeadlineExceeded)

	leader := r[1]
	b.bad.Store(true)
	keepTrying(t, leader, r[0])
	require.EqualValues(t, 2, leader.served.Sealed)
	leader.DeleteTenant("a")
	leader.Cut(4)
	settleBlocks(t, leader.Shard, start)
	garbage, err := leader.Garbage(t.Context())
	require.NoError(t, err)
	objects, err := leader.blocks.Objects(t.Context())
	require.NoError(t, err)
	require.ElementsMatch(t, append(garbage, block.LatestListPointer), objects, "the bucket still has the deleted points")
}

// The first leader chose the list's ID, and saves its list when the second has saved a later one. The third replica's log goes back.
func TestAStaleLeaderThatCannotReadThePointerDoesNotHideTheLaterList(t *testing.T) {
	if knownbug.Open(t, "D61", "the only copy of the later points") {
		return
	}
	flaky := &flakyPointer{Bucket: emptyBucket(), suffix: block.LatestListPointer, err: context.DeadlineExceeded}
	lagging := &laggingBucket{Bucket: flaky}
	r := replicasOn(t, lagging, lagging, lagging)
	stale, leader, old := r[0], r[1], r[2]
	sealPeriod(t, 1, r...)
	require.NoError(t, old.Adopt(t.Context()))
	lagging.freeze(t)
	sealPeriod(t, 2, leader)
	require.NoError(t, leader.SaveList(t.Context(), nil))
	flaky.failing.Store(true)
	tryToSave(t, stale)
	flaky.failing.Store(false)

	endPeriod(2, start+10, old)
	settleBlocks(t, old.Shard, start)
	lagging.frozen = nil
	garbage, err := old.Garbage(t.Context())
	require.NoError(t, err)
	require.NotContains(t, garbage, leader.served.Blocks[1].Name, "the only copy of the later points")
}
