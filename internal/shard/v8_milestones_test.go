package shard

import (
	"context"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// goBackBehindAStalePointer has the second replica's log go back by three versions, while the pointer names its own list and the
// listing shows only the next block. The function must have the first replica save its last list.
func goBackBehindAStalePointer(t *testing.T, b bucket.Bucket, save func(original bucketUser)) {
	lagging := &laggingBucket{Bucket: b}
	r := replicasOn(t, lagging, lagging)
	original, old := r[0], r[1]
	sealPeriod(t, 1, r...)
	require.NoError(t, original.SaveList(t.Context(), nil))
	require.NoError(t, old.Adopt(t.Context()))
	lagging.freeze(t)
	for period := uint64(2); period <= 4; period++ {
		sealPeriod(t, period, original)
	}
	save(original)
	require.NoError(t, original.blocks.WriteRecord(t.Context(), block.LatestListPointer, []byte(old.served.ObjectName())))

	later, folder := original.served.Blocks[1].Name, blockstore.PartitionFolder(0, 0)
	lagging.frozen[folder] = append(lagging.frozen[folder], later)
	endPeriod(2, start+10, old)
	keepTrying(t, old)
	require.EqualValues(t, 2, old.served.Sealed)
	garbage, err := old.Garbage(t.Context())
	require.NoError(t, err)
	require.NotContains(t, garbage, later, "the only copy of the later points")
}

func TestMilestonesShowALaterListInABucketThatRefusesWhatIsMissing(t *testing.T) {
	goBackBehindAStalePointer(t, secretiveBucket{emptyBucket()}, func(original bucketUser) {
		require.NoError(t, original.SaveList(t.Context(), nil))
	})
}

func TestAListIsSavedWithItsMilestonesWhileItsLeaderWaitsForThePointer(t *testing.T) {
	b := &badSector{Bucket: emptyBucket()}
	goBackBehindAStalePointer(t, b, func(original bucketUser) {
		b.bad.Store(true)
		require.ErrorIs(t, original.SaveList(t.Context(), nil), errPointerUnreadable)
	})
}

// Lost replicas may have saved a later list before the upgrade was finalized, and so without milestones.
func TestALeaderDoesNotBeginMilestonesWhileThePointerCannotBeRead(t *testing.T) {
	b := &badSector{Bucket: emptyBucket()}
	r := replicasOn(t, b, b)
	original, old := r[0], r[1]
	keepMilestones(false, original)
	sealPeriod(t, 1, r...)
	require.NoError(t, old.Adopt(t.Context()))
	require.NoError(t, original.SaveList(t.Context(), nil))
	b.bad.Store(true)
	tryToSave(t, old)
	_, err := old.Garbage(t.Context())
	require.ErrorIs(t, err, errPointerUnreadable)
}

func TestAMilestoneThatCannotBeReadIsNotTakenForAbsent(t *testing.T) {
	for _, failure := range []error{syscall.EIO, refusal(http.StatusForbidden), bucket.ErrDamaged} {
		flaky := &flakyPointer{Bucket: emptyBucket(), suffix: "0000000004-reached", err: failure}
		goBackBehindAStalePointer(t, flaky, func(original bucketUser) {
			require.NoError(t, original.SaveList(t.Context(), nil))
			flaky.failing.Store(true)
		})
	}
}

func TestANewLeaderMendsThePointerUnderItsOwnIDIfThereIsNoLaterMilestone(t *testing.T) {
	b := &badSector{Bucket: emptyBucket()}
	r := replicasOn(t, b, b)
	sealPeriod(t, 1, r...)
	require.NoError(t, r[0].SaveList(t.Context(), nil))
	b.bad.Store(true)
	endPeriod(2, start+2, r...)
	_, err := lead(t, r[1], r[0])
	require.NoError(t, err)
	require.EqualValues(t, 2, r[1].served.Sealed)
	keepTrying(t, r[1], r[0])
	require.Equal(t, r[0].served.ID, r[1].served.ID)
	require.Equal(t, []string{r[1].served.ObjectName()}, pointedAt(t, r[1]))
}

// The lost replicas have sealed one more block, taken a new ID, and collected the lists of the old one. Nothing lags.
func TestALogThatHasGoneBackKeepsABlockThatOnlyAListOfAnotherIDNames(t *testing.T) {
	shared := emptyBucket()
	r := replicasOn(t, shared, shared)
	original, old := r[0], r[1]
	sealPeriod(t, 1, r...)
	require.NoError(t, old.Adopt(t.Context()))
	sealPeriod(t, 2, original)
	c, logged := original.newCompaction(t.Context(), start, publishTo(t, r[:1]))
	require.NoError(t, c.fork(logged.Lineage()))
	require.NoError(t, original.SaveList(t.Context(), nil))
	garbage, err := original.Garbage(t.Context())
	require.NoError(t, err)
	for _, name := range garbage {
		require.NoError(t, original.DeleteGarbage(t.Context(), name))
	}

	endPeriod(2, start+10, old)
	settleBlocks(t, old.Shard, start)
	garbage, err = old.Garbage(t.Context())
	require.NoError(t, err)
	require.NotContains(t, garbage, original.served.Blocks[1].Name, "the only copy of the later points")
}

// The old replica has logged the second list, but has not adopted it. The lost replicas have since replaced that list's new block.
func TestALogThatHasGoneBackAndSealsAgainKeepsTheNextBlockThoughTheListingLags(t *testing.T) {
	lagging := &laggingBucket{Bucket: emptyBucket()}
	r := replicasOn(t, lagging, lagging)
	original, old := r[0], r[1]
	sealPeriod(t, 1, r...)
	require.NoError(t, old.Adopt(t.Context()))
	sealPeriod(t, 2, r...)
	sealPeriod(t, 3, original)
	later := original.served.Blocks[2].Name
	lagging.freeze(t)
	replaceAndDelete(t, original, 1)

	requireKept(t, old, later)
}

// replaceAndDelete has a leader merge the blocks at some positions, save its list, and delete them.
func replaceAndDelete(t *testing.T, leader bucketUser, positions ...int) {
	blocks := leader.served.blocks
	mergeAt(t, []bucketUser{leader}, positions...)
	require.NoError(t, leader.SaveList(t.Context(), nil))
	for _, i := range positions {
		require.NoError(t, leader.blocks.DeleteObject(t.Context(), blocks[i].Name))
	}
}

func TestALogThatHasGoneBackAndSealsAgainSalvagesBlocksThatTheListingStillShows(t *testing.T) {
	lagging := &laggingBucket{Bucket: emptyBucket()}
	r := replicasOn(t, lagging, lagging)
	original, old := r[0], r[1]
	for i := range int64(2) {
		endPeriod(uint64(i+1), longAgo+i, r...)
		_, err := lead(t, r...)
		require.NoError(t, err)
		if i == 0 {
			require.NoError(t, old.Adopt(t.Context()))
		}
	}
	lagging.freeze(t)
	replaceAndDelete(t, original, 0, 1)
	old.served.blocks[0].bytes.DropLocal()

	endPeriod(3, start, old)
	keepTrying(t, old)
	requireEveryBlock(t, old)
}

// The first leader chose the ID. The second has saved a later list just before the upgrade was finalized, and so without milestones.
func TestAStaleLeaderDoesNotBeginMilestonesBehindALaterList(t *testing.T) {
	b := &badSector{Bucket: emptyBucket()}
	lagging := &laggingBucket{Bucket: b}
	r := replicasOn(t, lagging, lagging, lagging)
	keepMilestones(false, r...)
	stale, leader, old := r[0], r[1], r[2]
	sealPeriod(t, 1, r...)
	require.NoError(t, old.Adopt(t.Context()))
	require.NoError(t, leader.Adopt(t.Context()))
	sealPeriod(t, 2, leader)
	lagging.freeze(t)
	sealPeriod(t, 3, leader)
	require.NoError(t, leader.SaveList(t.Context(), nil))
	keepMilestones(true, r...)
	require.NoError(t, stale.SaveList(t.Context(), nil))
	b.bad.Store(true)
	tryToSave(t, stale)

	endPeriod(2, start+10, old)
	requireKept(t, old, leader.served.Blocks[1].Name)
}

// requireKept lets a log that has gone back seal its second period, after which a block of the lost replicas must be no garbage.
func requireKept(t *testing.T, old bucketUser, later string) {
	keepTrying(t, old)
	require.EqualValues(t, 2, old.served.Sealed)
	garbage, err := old.Garbage(t.Context())
	require.NoError(t, err)
	require.NotContains(t, garbage, later, "the only copy of the later points")
}

func TestALeaderDoesNotTakeAFailedReadForAnIDWithoutMilestones(t *testing.T) {
	flaky := &flakyPointer{Bucket: emptyBucket(), suffix: "0000000001-reached", err: syscall.EIO}
	goBackBehindAStalePointer(t, flaky, func(original bucketUser) {
		flaky.failing.Store(true)
		err := original.SaveList(t.Context(), nil)
		flaky.failing.Store(false)
		if err != nil {
			require.NoError(t, original.SaveList(t.Context(), nil))
		}
	})
}

// A busyBucket asks for fewer requests when it is asked for a milestone or for anything that is missing.
type busyBucket struct {
	bucket.Bucket
	busy bool
}

func (b *busyBucket) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	body, err := b.Bucket.Get(ctx, name, offset, length)
	if b.busy && (err != nil || strings.HasSuffix(name, "reached")) {
		return nil, refusal(http.StatusTooManyRequests)
	}
	return body, err
}

func TestABusyBucketIsNotTakenForOneThatRefusesWhatIsMissing(t *testing.T) {
	b := &busyBucket{Bucket: emptyBucket()}
	r := replicasOn(t, b, b)
	sealPeriod(t, 1, r...)
	require.NoError(t, r[0].SaveList(t.Context(), nil))
	require.NoError(t, r[1].Adopt(t.Context()))
	b.busy = true
	_, err := r[1].Garbage(t.Context())
	require.ErrorIs(t, err, errPointerUnreadable)
}

func TestALogThatHasGoneBackSealsAgainThoughTheBucketRefusesWhatIsMissing(t *testing.T) {
	old := loseAnUnadoptedList(t, true, &laggingBucket{Bucket: secretiveBucket{emptyBucket()}})
	keepTrying(t, old)
	requireEveryBlock(t, old)
}

func TestALeaderWaitsForABlockThatIsListedAndMayNotBeRead(t *testing.T) {
	flaky := &flakyPointer{Bucket: emptyBucket(), suffix: ".block", err: refusal(http.StatusForbidden)}
	r := replicasOn(t, flaky, flaky)
	sealPeriod(t, 1, r...)
	logged := r[1].logged
	flaky.failing.Store(true)
	_, err := lead(t, r[1], r[0])
	require.ErrorIs(t, err, blockstore.ErrUnavailable)
	require.Same(t, logged, r[1].logged)
}

func TestALeaderThatHadYetToAdoptItsListSalvagesAllItsBlocksAfterADoubt(t *testing.T) {
	b := &badSector{Bucket: emptyBucket()}
	lagging := &laggingBucket{Bucket: b}
	old := loseAnUnadoptedList(t, false, lagging)
	b.bad.Store(true)
	for range maxPointerFailures + 1 {
		if old.logged.ID == old.served.ID {
			_, _ = lead(t, old)
		}
	}
	require.NotEqual(t, old.served.ID, old.logged.ID)
	lagging.frozen = nil
	keepTrying(t, old)
	requireEveryBlock(t, old)
	require.Len(t, survivor{Shard: old.Shard}.times(t, "red", "kept"), 3)
}

// loseAnUnadoptedList returns an old replica that serves one block, has logged a second, and has a third period to seal. The lost
// replicas have merged and deleted both blocks. The listing has yet to show anything of that but the deletion.
func loseAnUnadoptedList(t *testing.T, milestones bool, lagging *laggingBucket) bucketUser {
	r := replicasOn(t, lagging, lagging)
	keepMilestones(milestones, r...)
	original, old := r[0], r[1]
	endPeriodOf := func(period uint64, r ...bucketUser) {
		for _, each := range r {
			appendNamed(each.Shard, "red", longAgo+int64(period), "kept")
			each.Cut(period)
		}
	}
	for period := uint64(1); period <= 2; period++ {
		require.NoError(t, old.Adopt(t.Context()))
		endPeriodOf(period, r...)
		_, err := lead(t, r...)
		require.NoError(t, err)
	}
	replaceAndDelete(t, original, 0, 1)
	lagging.frozen = map[string][]string{blockstore.PartitionFolder(0, 0): nil}
	old.served.blocks[0].bytes.DropLocal()
	endPeriodOf(3, old)
	return old
}

// A leader has gone back beyond a merge, and the next one salvages its own older blocks from the merged one. It names the copies for
// the next version of the logged ID. The log is then recovered from a replica that lacks only that last list.
func TestARecoveryToJustBeforeASalvageKeepsTheOnlyCopyOfTheSalvagedPoints(t *testing.T) {
	for _, hasOwnFiles := range []bool{false, true} {
		shared := emptyBucket()
		r := replicasOn(t, shared, shared, shared)
		first, salvager, old := r[0], r[1], r[2]
		for period := uint64(1); period <= 2; period++ {
			for _, each := range r {
				appendNamed(each.Shard, "red", longAgo+int64(period), "kept")
				each.Cut(period)
			}
			_, err := lead(t, r...)
			require.NoError(t, err)
		}
		require.NoError(t, salvager.Adopt(t.Context()))
		if !hasOwnFiles {
			require.NoError(t, old.Adopt(t.Context()))
		}
		replaced := mergeAt(t, r, 0, 1)
		saveAndCollect(t, first)
		empty := &block.List{ID: 7, Version: first.logged.Version + 1, InBucket: true, Predecessors: first.logged.Lineage()}
		require.NoError(t, publishTo(t, r)(t.Context(), empty.Encode()))

		_, err := lead(t, salvager)
		require.NoError(t, err)
		copied := salvager.served.Blocks[0]
		require.NotContains(t, replaced, copied.Name)
		require.False(t, salvager.served.HasBuilt(copied))
		saveAndCollect(t, salvager)

		for range 5 {
			_, _ = lead(t, old)
			saveAndCollect(t, old)
		}
		if hasOwnFiles {
			require.Len(t, survivor{Shard: old.Shard}.times(t, "red", "kept"), 2)
			_, err = old.Garbage(t.Context())
			require.NoError(t, err, "the recovered log has sealed those points again")
		} else {
			kept, err := old.blocks.HasObject(t.Context(), copied.Ref)
			require.NoError(t, err)
			require.True(t, kept, "the only copy of the salvaged points")
		}
	}
}

func saveAndCollect(t *testing.T, leader bucketUser) {
	require.NoError(t, leader.SaveList(t.Context(), nil))
	garbage, _ := leader.Garbage(t.Context()) // It fails while the bucket lacks a block.
	for _, name := range garbage {
		require.NoError(t, leader.DeleteGarbage(t.Context(), name))
	}
}

func TestSealingGoesOnOnceBlocksThatAListOfAnotherIDHasReplacedAreGivenUp(t *testing.T) {
	old := loseBlocksToAnotherID(t)
	for _, m := range old.served.Blocks {
		require.NoError(t, old.GiveUp(t.Context(), m.Name, publishTo(t, []bucketUser{old})))
	}
	keepTrying(t, old)
	requireEveryBlock(t, old)
}

// loseBlocksToAnotherID returns an old replica that has tried to seal its third period. The lost replicas had merged both its
// blocks, taken a new ID, and collected the lists of the old one. Nothing lags.
func loseBlocksToAnotherID(t *testing.T) bucketUser {
	shared := emptyBucket()
	original := replicasOn(t, shared)[0]
	r := []bucketUser{original}
	sealPeriod(t, 1, r...)
	sealPeriod(t, 2, r...)
	require.NoError(t, original.SaveList(t.Context(), nil))
	state, err := original.blocks.ReadRecord(t.Context(), original.served.ObjectName())
	require.NoError(t, err)
	blocks, dir := newBlockStore(t, vfstest.NewMemory(), shared)
	old := bucketUser{Shard: openShard(t, New(Config{Blocks: blocks}), 0, dir, state)}
	mergeAt(t, r, 0, 1)
	c, logged := original.newCompaction(t.Context(), start, publishTo(t, r))
	require.NoError(t, c.fork(logged.Lineage()))
	saveAndCollect(t, original)

	endPeriod(3, start+10, old)
	keepTrying(t, old)
	return old
}
