package shard

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/bucket/buckettest"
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
	b := &badSector{Bucket: emptyBucket()}
	r := replicasOn(t, b, b)
	keepMilestones(false, r...)
	sealPeriod(t, 1, r...)
	require.NoError(t, r[0].SaveList(t.Context(), nil))
	leader, earlier := r[1], r[0].served.List
	b.bad.Store(true)
	endPeriod(2, start+2, r...)
	keepTrying(t, leader, r[0])
	require.EqualValues(t, 2, leader.served.Sealed)
	require.Equal(t, []string{leader.served.ObjectName()}, pointedAt(t, leader))
	require.Len(t, leader.served.Predecessors, 1)
	require.True(t, leader.served.Predecessors[0].Doubted)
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

func TestALogThatHasGoneBackKeepsWhatCameLaterThoughThePointerCanNeverBeRead(t *testing.T) {
	goBackWithoutThePointer(t, false, false)
	goBackWithoutThePointer(t, true, false)
}

func TestTheNextLeaderKeepsWhatCameLaterThoughThePointerCouldNotBeRead(t *testing.T) {
	goBackWithoutThePointer(t, false, true)
	goBackWithoutThePointer(t, true, true)
}

// goBackWithoutThePointer has the listing catch up one object at a time, and show the later block before the list that names it.
// If the leader changes, the one that took the new ID is not the one that collects.
func goBackWithoutThePointer(t *testing.T, milestones bool, leaderChanges bool) {
	for _, failure := range []error{syscall.EIO, refusal(http.StatusForbidden), bucket.ErrDamaged} {
		flaky := &flakyPointer{Bucket: emptyBucket(), suffix: block.LatestListPointer, err: failure}
		lagging := &laggingBucket{Bucket: flaky}
		r := replicasOn(t, lagging, lagging, lagging)
		keepMilestones(milestones, r...)
		original, old, follower := r[0], r[1], r[2]
		sealPeriod(t, 1, r...)
		require.NoError(t, old.Adopt(t.Context()))
		lagging.freeze(t)
		sealPeriod(t, 2, original)
		require.NoError(t, original.SaveList(t.Context(), nil))
		later := []string{original.served.Blocks[1].Name, original.served.ObjectName()}

		flaky.failing.Store(true)
		endPeriod(2, start+10, old, follower)
		keepTrying(t, old, follower)
		require.EqualValues(t, 2, old.served.Sealed)
		collector := old
		if leaderChanges {
			flaky.failing.Store(false)
			require.NoError(t, follower.Adopt(t.Context()))
			collector = follower
		}
		for _, name := range later {
			folder := blockstore.PartitionFolder(0, 0)
			lagging.frozen[folder] = append(lagging.frozen[folder], name)
			garbage, err := collector.Garbage(t.Context())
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
	salvageWithoutThePointer(t, false, false)
	salvageWithoutThePointer(t, true, false)
}

func TestALogThatHasGoneBackSalvagesItsBlocksThoughThePointerCanNeverBeReadAndTheListingLags(t *testing.T) {
	salvageWithoutThePointer(t, false, true)
	salvageWithoutThePointer(t, true, true)
}

func TestALogThatHasGoneBackSalvagesBlocksThatTheListingStillShows(t *testing.T) {
	lagging := &laggingBucket{Bucket: emptyBucket()}
	old := loseBlocksToAMerge(t, false, lagging, true)
	endPeriod(3, start, old)
	keepTrying(t, old)
	requireEveryBlock(t, old)
}

// loseBlocksToAMerge returns an old replica, whose blocks the lost replicas have merged and deleted.
func loseBlocksToAMerge(t *testing.T, milestones bool, lagging *laggingBucket, lags bool) bucketUser {
	r := replicasOn(t, lagging, lagging)
	keepMilestones(milestones, r...)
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
	return old
}

// If the listing lags, it catches up only when the old replica has given up on the pointer.
func salvageWithoutThePointer(t *testing.T, milestones bool, lags bool) {
	b := &badSector{Bucket: emptyBucket()}
	lagging := &laggingBucket{Bucket: b}
	old := loseBlocksToAMerge(t, milestones, lagging, lags)
	b.bad.Store(true)
	endPeriod(3, start, old)
	keepTrying(t, old)
	if lags {
		lagging.frozen = nil
		keepTrying(t, old)
	}
	requireEveryBlock(t, old)
}

func requireEveryBlock(t *testing.T, old bucketUser) {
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

func TestAnUploadThatTheLogNeverAcceptedIsCollectedThoughThePointerCanNeverBeRead(t *testing.T) {
	abandonAnUpload(t, true, emptyBucket())
}

// abandonAnUpload has the first leader upload a block, and lose its place before the log has accepted that.
func abandonAnUpload(t *testing.T, milestones bool, store bucket.Bucket) {
	b := &badSector{Bucket: store}
	r := replicasOn(t, b, b)
	keepMilestones(milestones, r...)
	sealPeriod(t, 1, r...)
	require.NoError(t, r[0].SaveList(t.Context(), nil))
	endPeriod(2, start+2, r...)
	_, err := r[0].compactAtVersion(t.Context(), start, func(context.Context, []byte) error { return context.DeadlineExceeded })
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
	objects = slices.DeleteFunc(objects, func(name string) bool { return slices.Contains(leader.served.Milestones(), name) })
	require.ElementsMatch(t, append(garbage, block.LatestListPointer), objects, "the bucket still has the deleted points")
}

// The first leader chose the list's ID, and saves its list when the second has saved a later one. The third replica's log goes back.
func TestAStaleLeaderThatCannotReadThePointerDoesNotHideTheLaterList(t *testing.T) {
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

// A slowPointer holds back a write of the pointer while hold is set, as a bucket may carry out a request late.
type slowPointer struct {
	bucket.Bucket
	hold bool
	late func() error
}

func (b *slowPointer) Put(ctx context.Context, name string, r io.Reader, size int64) error {
	if !b.hold || path.Base(name) != block.LatestListPointer {
		return b.Bucket.Put(ctx, name, r, size)
	}
	data, err := io.ReadAll(r)
	b.late = func() error { return b.Bucket.Put(ctx, name, bytes.NewReader(data), size) }
	return err
}

type staleSave struct {
	// lastPeriod is how far the next leader seals. It saves only its last list.
	lastPeriod uint64
	// arrivesLate has an earlier write of the pointer arrive after that. Otherwise the stale leader saves with a read that times out.
	arrivesLate bool
	// listIsListed has the listing show the later list as soon as the later block.
	listIsListed bool
	// withoutMilestones runs at the last cluster version that has none.
	withoutMilestones bool
}

// saveAsAStaleLeader has the first replica lose its place to the second. The third one's log then goes back.
func saveAsAStaleLeader(t *testing.T, how staleSave) {
	flaky := &flakyPointer{Bucket: emptyBucket(), suffix: block.LatestListPointer, err: context.DeadlineExceeded}
	slow := &slowPointer{Bucket: flaky, hold: true}
	lagging := &laggingBucket{Bucket: slow}
	r := replicasOn(t, lagging, lagging, lagging)
	if how.withoutMilestones {
		keepMilestones(false, r...)
	}
	stale, leader, old := r[0], r[1], r[2]
	sealPeriod(t, 1, r...)
	require.NoError(t, old.Adopt(t.Context()))
	tryToSave(t, stale)
	slow.hold = false
	lagging.freeze(t)
	for period := uint64(2); period <= how.lastPeriod; period++ {
		sealPeriod(t, period, leader)
	}
	require.NoError(t, leader.SaveList(t.Context(), nil))
	if how.arrivesLate {
		require.NoError(t, slow.late())
	} else {
		flaky.failing.Store(true)
		tryToSave(t, stale)
		flaky.failing.Store(false)
	}

	endPeriod(2, start+10, old)
	settleBlocks(t, old.Shard, start)
	later, folder := leader.served.Blocks[1].Name, blockstore.PartitionFolder(0, 0)
	lagging.frozen[folder] = append(lagging.frozen[folder], later)
	if how.listIsListed {
		lagging.frozen = nil
	}
	garbage, err := old.Garbage(t.Context())
	require.NoError(t, err)
	require.NotContains(t, garbage, later, "the only copy of the later points")
}

func TestAStaleLeaderWhoseReadTimesOutLeavesThePointerAlone(t *testing.T) {
	saveAsAStaleLeader(t, staleSave{lastPeriod: 4})
	saveAsAStaleLeader(t, staleSave{lastPeriod: 4, withoutMilestones: true})
}

func TestALateWriteOfThePointerDoesNotHideTheNextList(t *testing.T) {
	saveAsAStaleLeader(t, staleSave{lastPeriod: 2, arrivesLate: true})
	saveAsAStaleLeader(t, staleSave{lastPeriod: 2, arrivesLate: true, withoutMilestones: true})
}

func TestALogThatHasGoneBackCollectsNothingOnceTheListingShowsALaterList(t *testing.T) {
	saveAsAStaleLeader(t, staleSave{lastPeriod: 4, arrivesLate: true, listIsListed: true})
	saveAsAStaleLeader(t, staleSave{lastPeriod: 4, arrivesLate: true, listIsListed: true, withoutMilestones: true})
}

func TestALateWriteOfThePointerDoesNotHideAListThatSkippedVersions(t *testing.T) {
	saveAsAStaleLeader(t, staleSave{lastPeriod: 4, arrivesLate: true})
}

func TestTheLeaderThatChoseTheIDReplacesAPointerThatKeepsFailing(t *testing.T) {
	b := &badSector{Bucket: emptyBucket()}
	r := replicasOn(t, b)
	sealPeriod(t, 1, r...)
	b.bad.Store(true)
	keepTrying(t, r...)
	require.Equal(t, []string{r[0].served.ObjectName()}, pointedAt(t, r[0]))
}

// missAMergeInDoubt returns a replica that has left its ID in doubt, and has since given the numbers of the lost
// replicas' series and tenant to others. Its listing lags until catchUp is called.
func missAMergeInDoubt(t *testing.T) (_ survivor, catchUp func()) {
	b := &badSector{Bucket: emptyBucket()}
	lagging := &laggingBucket{Bucket: b}
	r := replicasOn(t, b, lagging)
	keepMilestones(false, r...)
	others, old := r[0], r[1]
	for i, at := range []int64{longAgo, longAgo + 10} {
		for _, each := range r {
			appendNamed(each.Shard, "red", at, "kept", "gone")
			each.Cut(uint64(i + 1))
		}
		_, err := lead(t, r...)
		require.NoError(t, err)
	}
	require.NoError(t, old.Adopt(t.Context()))
	lagging.freeze(t)
	appendNamed(others.Shard, "red", longAgo+5, "lost")
	appendNamed(others.Shard, "red", longAgo+6, "kept")
	appendNamed(others.Shard, "blue", longAgo+5, "lost")
	others.Cut(3)
	settleBlocks(t, others.Shard, start)
	require.NoError(t, others.SaveList(t.Context(), nil))
	for _, input := range old.served.blocks {
		require.NoError(t, others.blocks.DeleteObject(t.Context(), input.Name))
		input.bytes.DropLocal()
	}

	b.bad.Store(true)
	appendNamed(old.Shard, "red", longAgo+7, "new")
	appendNamed(old.Shard, "green", longAgo+7, "new")
	old.Cut(3)
	keepTrying(t, old)
	require.EqualValues(t, 3, old.served.Sealed)
	return survivor{Shard: old.Shard, merged: others.served}, func() {
		keepTrying(t, old)
		lagging.frozen = nil
		keepTrying(t, old)
	}
}

func TestPointsThatAreSalvagedAfterADoubtGoToTheirOwnSeries(t *testing.T) {
	s, catchUp := missAMergeInDoubt(t)
	catchUp()
	require.Equal(t, []int64{longAgo, longAgo + 6, longAgo + 10}, s.times(t, "red", "kept"))
	for _, tenant := range []string{"red", "green"} {
		require.Equal(t, []int64{longAgo + 7}, s.times(t, tenant, "new"))
		require.Empty(t, s.times(t, tenant, "lost"))
	}
	garbage, err := s.Garbage(t.Context())
	require.NoError(t, err)
	for _, m := range s.merged.Blocks {
		require.NotContains(t, garbage, m.Name, "it has points that only a restore brings back")
	}
}

func (s survivor) deleteNamed(tenant, name string, minT, maxT int64) {
	s.Delete(&Deletion{Tenant: tenant, Selectors: [][]*labels.Matcher{everything(tenant, "name", name).Matchers}, MinT: minT, MaxT: maxT})
	s.Cut(s.period.number)
}

func TestASalvageAfterADoubtBringsBackNoDeletedPoints(t *testing.T) {
	s, catchUp := missAMergeInDoubt(t)
	s.deleteNamed("red", "gone", longAgo, longAgo+10)
	catchUp()
	require.Empty(t, s.times(t, "red", "gone"))
	require.Len(t, s.times(t, "red", "kept"), 3)

	// This deletion lies between the missing blocks, and so concerns none of them.
	s, catchUp = missAMergeInDoubt(t)
	s.deleteNamed("red", "kept", longAgo+6, longAgo+6)
	catchUp()
	require.NotZero(t, s.served.Purged)
	between := everything("red", "name", "kept")
	between.MinT, between.MaxT = longAgo+6, longAgo+6
	got, err := query(t, s.store, between)
	require.NoError(t, err)
	require.Empty(t, got)
}

func TestBlocksAreSalvagedAfterADoubtThoughADeletionHasBeenPurged(t *testing.T) {
	s, catchUp := missAMergeInDoubt(t)
	s.deleteNamed("green", "new", longAgo, start)
	catchUp()
	_, err := s.Garbage(t.Context())
	require.NoError(t, err)
}

func TestASalvageAfterADoubtGivesAPointThatBothLogsTookOnce(t *testing.T) {
	s, catchUp := missAMergeInDoubt(t)
	appendNamed(s.Shard, "red", longAgo+6, "kept")
	s.Cut(s.period.number)
	catchUp()
	require.Equal(t, []int64{longAgo, longAgo + 6, longAgo + 10}, s.times(t, "red", "kept"))
}

func TestASalvageAfterADoubtGivesNothingToATenantThatWasMadeAgain(t *testing.T) {
	s, catchUp := missAMergeInDoubt(t)
	s.DeleteTenant("red")
	appendNamed(s.Shard, "red", longAgo+1, "kept")
	s.Cut(s.period.number)
	catchUp()
	require.Equal(t, []int64{longAgo + 1}, s.times(t, "red", "kept"))
}

// The listing never catches up. The deleted points leave the blocks at once, and the deletion ends when the missing blocks leave the list.
func TestADeletionThatWaitsForASalvageEndsWhenTheMissingBlocksAreGone(t *testing.T) {
	s, _ := missAMergeInDoubt(t)
	r := []bucketUser{{Shard: s.Shard}}
	s.deleteNamed("green", "new", longAgo, start)
	keepTrying(t, r...)
	progress, err := lead(t, r...)
	require.ErrorIs(t, err, errAwaitsSalvage)
	require.False(t, progress)
	require.Zero(t, s.tombstones().unpurged(s.served.List))
	require.Zero(t, s.served.Purged)

	s.DeleteTenant("red")
	s.Cut(s.period.number)
	settleBlocks(t, s.Shard, start)
	require.NotZero(t, s.served.Purged)
}

// A milestoneFilter can leave a bucket as the releases without milestones left it. A milestone then lasts only until
// its writer has read it back.
type milestoneFilter struct {
	bucket.Bucket
	drops   atomic.Bool
	written sync.Map
}

func (b *milestoneFilter) Put(ctx context.Context, name string, r io.Reader, size int64) error {
	if !b.drops.Load() || !strings.HasSuffix(name, "-reached") {
		return b.Bucket.Put(ctx, name, r, size)
	}
	data, err := io.ReadAll(r)
	b.written.Store(name, data)
	return err
}

func (b *milestoneFilter) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if data, found := b.written.LoadAndDelete(name); found {
		return io.NopCloser(bytes.NewReader(data.([]byte))), nil
	}
	return b.Bucket.Get(ctx, name, offset, length)
}

func keepMilestones(keep bool, r ...bucketUser) {
	for _, each := range r {
		each.filter.drops.Store(!keep)
	}
}
