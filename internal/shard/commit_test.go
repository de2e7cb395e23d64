package shard

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/bucket/buckettest"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

type lossCounter struct {
	soleLeadership
	losses int
	term   uint64
}

func (c *lossCounter) Confirm(context.Context, model.Partition) (Standing, error) {
	return Standing{Term: c.term}, nil
}

func (c *lossCounter) NoteLoss(context.Context, model.Partition) error {
	c.losses++
	return nil
}

func (r bucketUser) isMarked() bool { return r.store.cfg.Leadership.(*lossCounter).losses > 0 }

func (r bucketUser) head(t *testing.T) *SavedList {
	loaded, err := r.loadHead(t.Context())
	require.NoError(t, err)
	return loaded.head
}

func (r bucketUser) points(t *testing.T) int {
	got, err := query(t, r.store, everything("a"))
	require.NoError(t, err)
	return len(got[`{__name__="m"}`])
}

func (r bucketUser) objects(t *testing.T) []string {
	objects, err := r.blocks.Objects(t.Context())
	require.NoError(t, err)
	return objects
}

func TestAnUploadThatNoHeadEverNamedIsCollectedThoughTheHeadIsDamaged(t *testing.T) {
	shared := emptyBucket()
	r := replicasOn(t, shared, shared)
	sealValue(t, r, longAgo, 1)
	c, _ := r[0].newCompaction(t.Context(), start, nil)
	require.NoError(t, r[0].blocks.WriteRecord(t.Context(), c.next.NewName(), nil))
	require.NoError(t, shared.Put(t.Context(), sagaFolder+"/head", strings.NewReader("junk!"), bucket.ToTheEnd))

	r[1].DeleteTenant("a")
	settleBlocks(t, r[1].Shard, start)
	saveAndCollect(t, r[1])
	require.Equal(t, []string{blockstore.HeadName}, r[1].objects(t), "the bucket still has the deleted points")
	require.False(t, r[1].isMarked())
}

func TestNothingIsSealedIntoABucketThatRefusesWhatIsMissingUntilItIsMended(t *testing.T) {
	shared := emptyBucket()
	b := &buckettest.Faulty{Bucket: secretiveBucket{shared}}
	r := replicasOn(t, b)
	endPeriod(1, start, r...)
	_, err := lead(t, r...)
	require.ErrorIs(t, err, bucket.ErrUnfit)
	require.Empty(t, r[0].objects(t))
	require.Equal(t, 1, r[0].points(t))
	b.Replace(shared)
	settleBlocks(t, r[0].Shard, start)
	require.Len(t, r[0].head(t).Blocks.Blocks, 1)
}

func (b secretiveBucket) Load(ctx context.Context, name string) ([]byte, bucket.Tag, error) {
	data, tag, err := b.Bucket.Load(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		err = refusal(http.StatusForbidden)
	}
	return data, tag, err
}

// missAMergeUnderAnotherID returns a replica that has logged the second of two blocks, and not adopted it. The other
// has then sealed a new series, lost its head and so taken a new ID, merged all, and deleted the inputs.
func missAMergeUnderAnotherID(t *testing.T) bucketUser {
	shared := emptyBucket()
	r := replicasOn(t, shared, shared)
	sealValue(t, r, longAgo, 1)
	require.NoError(t, r[1].Adopt(t.Context()))
	sealValue(t, r, longAgo+1, 1)
	appendNamed(r[0].Shard, "red", longAgo+2, "lost")
	require.NoError(t, r[0].blocks.DeleteObject(t.Context(), blockstore.HeadName))
	sealValue(t, r[:1], longAgo+2, 1)
	mergeAt(t, r[:1], 0, 1, 2)
	saveAndCollect(t, r[0])
	require.Len(t, r[0].objects(t), 2)
	require.NotEqual(t, r[0].logged.ID, r[1].logged.ID)
	return r[1]
}

func TestARecoveredLogHasEverySealedPointThoughTheHeadHasAnotherID(t *testing.T) {
	old := missAMergeUnderAnotherID(t)
	old.Recover(1, old.head(t), func() {})
	appendNamed(old.Shard, "red", longAgo+7, "new")
	sealValue(t, []bucketUser{old}, longAgo+3, 1)
	require.Equal(t, 4, old.points(t))
	require.Equal(t, []int64{longAgo + 7}, survivor{Shard: old.Shard}.times(t, "red", "new"))
	require.Equal(t, []int64{longAgo + 2}, survivor{Shard: old.Shard}.times(t, "red", "lost"))
	require.Empty(t, old.logged.Line.SetAside)
}

// The recovery must not open the shard from the head, which lacks the point that the old disk has taken since.
func TestAnOldDiskKeepsItsOwnPointsAndSetsTheHeadAside(t *testing.T) {
	for _, isRecovered := range []bool{false, true} {
		old := missAMergeUnderAnotherID(t)
		head := old.head(t)
		old.Append("a", Origin{At: start + 1}, []model.Series{point("a", start, 1, "__name__", "m")})
		if isRecovered {
			old.Recover(1, head, func() {})
		}
		old.Cut(3)
		settleBlocks(t, old.Shard, start)
		saveAndCollect(t, old)
		require.True(t, old.isMarked())
		require.Equal(t, []int64{start}, survivor{Shard: old.Shard}.times(t, "a", ""))
		require.Subset(t, old.objects(t), []string{head.Blocks.AsideName(), head.Blocks.Blocks[0].Name})
	}
}

func TestARecoveryRepeatsADeletionThatOnlyTheHeadKnowsOf(t *testing.T) {
	shared := emptyBucket()
	r := replicasOn(t, shared, shared)
	sealValue(t, r, longAgo, 1)
	for _, each := range r {
		each.Append("a", Origin{At: start}, []model.Series{point("a", start, 1, "__name__", "m")})
		appendNamed(each.Shard, "red", start, "unsealed")
	}
	require.NoError(t, deleteNow(t, r[0].Shard, 1, everything("a", "__name__", "m")))
	require.NoError(t, r[0].SaveHead(t.Context(), nil))

	r[1].Recover(1, r[1].head(t), func() {})
	require.Zero(t, r[1].points(t))
	require.Len(t, survivor{Shard: r[1].Shard}.times(t, "red", "unsealed"), 1)
	sealValue(t, r[1:], start, 1)
	require.Equal(t, 1, r[1].points(t), "a point that came after the deletion")
	_, err := lead(t, r[0])
	require.ErrorIs(t, err, errFenced)
}

func TestALeaderThatNeverSawALostBlockBuildsItAgain(t *testing.T) {
	for _, third := range []int64{longAgo + 30*24*hour, start} {
		shared := emptyBucket()
		r := replicasOn(t, shared, shared)
		lost := missALostBlockAt(t, r, third)
		for range 2 {
			_, err := lead(t, r[1], r[0])
			require.NoError(t, err)
		}
		require.NoError(t, r[0].Adopt(t.Context()))
		require.False(t, r[0].served.Names(lost))
		require.Equal(t, []int{4, 4}, []int{r[0].points(t), r[1].points(t)})
	}
}

func TestAMinorityWithAnotherBucketLogsNoListAndKeepsItsPoints(t *testing.T) {
	for _, minority := range []int{1, 2} {
		objects := vfstest.NewMemory()
		theirs := &buckettest.Faulty{Bucket: bucket.InFolder(objects)}
		buckets := slices.Repeat([]bucket.Bucket{theirs}, minority)
		r := replicasOn(t, append(buckets, slices.Repeat([]bucket.Bucket{theirs.Bucket}, minority+1)...)...)
		sealValue(t, r, longAgo, 1)
		logged := r[0].logged
		endPeriod(2, longAgo+1, r...)
		for _, other := range []bucket.Bucket{bucket.InFolder(objects.Crash(nil)), emptyBucket()} {
			theirs.Replace(other)
			for range 2 {
				_, err := lead(t, r...)
				require.ErrorContains(t, err, "--bucket")
			}
		}
		require.Same(t, logged, r[0].logged)
		state, _ := snapshotNow(t, r[0].Shard)
		refilled := bucketUser{Shard: r[len(r)-1].reopen(r[0].disk.Crash(nil), state)}
		require.Equal(t, 2, refilled.points(t))
	}
}

// The blocks were copied last, so the copy has all of them, and an older head.
func TestAClusterGoesOnWithACopyOfItsBucketWhoseHeadIsBehind(t *testing.T) {
	r := replicasOn(t, emptyBucket())
	sealValue(t, r, longAgo, 1)
	older := r[0].head(t)
	sealValue(t, r, longAgo+1, 1)
	require.NoError(t, r[0].blocks.WriteRecord(t.Context(), blockstore.HeadName, older.State))
	sealValue(t, r, longAgo+2, 1)
	require.Equal(t, older.Blocks.ID, r[0].head(t).Blocks.ID)
	require.Equal(t, 3, r[0].points(t))
	require.False(t, r[0].isMarked())
}

// This is a limit (V300). Nothing tells a copy at the bucket's own address from the bucket.
func TestTheBucketOfAMajorityWithoutRoomIsTheClustersOwnWhileTheRestAreDown(t *testing.T) {
	copied, its := emptyBucket(), &buckettest.Faulty{Bucket: emptyBucket()}
	r := replicasOn(t, copied, copied, its)
	its.Set(buckettest.Fault{Down: true})
	sealValue(t, r, longAgo, 1)
	r[0].dropForLackOfRoom(t)
	its.Set(buckettest.Fault{})
	require.ErrorIs(t, r[2].Adopt(t.Context()), blockstore.ErrNotInBucket)
	require.Equal(t, 1, r[2].points(t), "the third replica keeps its files")

	state, _ := snapshotNow(t, r[0].Shard)
	refilled := bucketUser{Shard: r[2].reopen(r[0].disk.Crash(nil), state)}
	_, err := query(t, refilled.store, everything("a"))
	require.ErrorAs(t, err, new(*Unreadable), "once it is refilled it fails the read, and is not short")
	its.Replace(copied)
	require.Equal(t, 1, refilled.points(t))
}

// The partition was recovered from a replica that lacked a point. Then a lost node turns up, and is recovered instead.
func TestADiskFromBeforeARecoveryKeepsThePointsThatTheRecoveredLogLacked(t *testing.T) {
	shared := emptyBucket()
	r := replicasOn(t, shared, shared)
	sealValue(t, r, longAgo, 1)
	appendNamed(r[1].Shard, "red", longAgo, "only here")
	r[0].Recover(1, r[0].head(t), func() {})
	sealValue(t, r[:1], start, 1)

	head := r[1].head(t)
	r[1].Recover(2, head, func() {})
	require.Equal(t, blockstore.Fencing, r[1].kindOfWrite(head))
	settleBlocks(t, r[1].Shard, start)
	require.NoError(t, r[1].SaveHead(t.Context(), publishTo(t, r[1:])))
	require.Len(t, survivor{Shard: r[1].Shard}.times(t, "red", "only here"), 1)
	require.Contains(t, r[1].objects(t), head.Blocks.AsideName())
}

// Logs from before cluster version 11 have no epochs, and a head forgets its oldest.
func TestARecoveryTakesNoHeadThatMayBeOfAFork(t *testing.T) {
	theirs := []TermStart{{Term: 1, Index: 1}, {Term: 2, Index: 10}}
	shared, restarted := Epochs{7, 2}, Epochs{7, 2}
	for i := range uint64(keptEpochs) {
		restarted = restarted.With(100+i, 16+i)
	}
	for name, c := range map[string]struct {
		commit      uint64
		terms       []TermStart
		own, ofHead Epochs
	}{
		"the old term went on":                 {15, theirs[:1], shared, shared},
		"a leap in term":                       {15, []TermStart{theirs[0], {Term: 700, Index: 10}}, shared, shared},
		"more than the head's log":             {999, []TermStart{{Term: 1, Index: 5}, {Term: 2, Index: 300}}, shared, shared},
		"the same terms and no epochs":         {15, theirs, nil, nil},
		"the same terms and a forgotten epoch": {15, theirs, Epochs{7, 2, 9, 11}, restarted},
	} {
		both := emptyBucket()
		r := replicasOn(t, both, both)
		sealValue(t, r, longAgo, 1)
		appendNamed(r[1].Shard, "red", longAgo, "only here")
		sealValue(t, r[:1], longAgo+1, 1)
		head, err := r[0].newHeadFor(r[0].logged, Standing{Term: 2, Index: 200, Terms: theirs, Epochs: c.ofHead})
		require.NoError(t, err)
		require.Equal(t, !slices.Equal(c.ofHead, shared), head.IsOfAFork(9, theirs[:1], shared), "a log that is only behind")
		if head.IsOfAFork(c.commit, c.terms, c.own) {
			head = nil
		}
		r[1].Recover(1, head, func() {})
		require.Len(t, survivor{Shard: r[1].Shard}.times(t, "red", "only here"), 1, name)
	}
}

// The bucket loses the head twice, and then carries out the write that made the first.
func TestALateHeadOfAnEarlierLineCostsAHealthyPartitionNoPoint(t *testing.T) {
	r := replicasOn(t, emptyBucket())
	sealValue(t, r, longAgo, 1)
	late := r[0].head(t)
	require.NoError(t, r[0].blocks.DeleteObject(t.Context(), blockstore.HeadName))
	sealValue(t, r, longAgo+1, 1)
	mergeAt(t, r, 0, 1)
	saveAndCollect(t, r[0])
	require.NoError(t, r[0].blocks.DeleteObject(t.Context(), blockstore.HeadName))
	sealValue(t, r, longAgo+2, 1)
	require.NoError(t, r[0].blocks.WriteRecord(t.Context(), blockstore.HeadName, late.State))

	sealValue(t, r, longAgo+3, 1)
	saveAndCollect(t, r[0])
	require.Equal(t, 4, r[0].points(t))
	require.False(t, r[0].isMarked())
	for _, m := range r[0].head(t).Blocks.Blocks {
		require.Contains(t, r[0].objects(t), m.Name)
	}
}

// The second replica finds no head while the first is about to write one. Its proposal is logged only after the first has sealed again.
func TestALateProposalOfALineMarksNoLogThatLacksNothing(t *testing.T) {
	shared := emptyBucket()
	r := replicasOn(t, shared, shared)
	sealValue(t, r, longAgo, 1)
	require.NoError(t, r[0].blocks.DeleteObject(t.Context(), blockstore.HeadName))
	var late []byte
	var lateTerm uint64
	enterTerm := func(leader bucketUser, term uint64) { leader.store.cfg.Leadership.(*lossCounter).term = term }
	enterTerm(r[0], 1)
	require.NoError(t, r[0].SaveHead(t.Context(), func(ctx context.Context, list []byte) error {
		require.NoError(t, publishTo(t, r)(ctx, list))
		enterTerm(r[1], 2)
		require.Error(t, r[1].SaveHead(t.Context(), func(ctx context.Context, list []byte) error {
			late, lateTerm = list, TermOf(ctx)
			return context.DeadlineExceeded
		}))
		return nil
	}))
	endPeriod(2, longAgo+1, r...)
	enterTerm(r[0], 3)
	_, _ = r[0].Compact(t.Context(), start, func(ctx context.Context, list []byte) error { // Its list may lose.
		// The second leads again in term 4, and the log takes its proposal unless that is bound to an earlier term.
		if lateTerm == 0 {
			require.NoError(t, publishTo(t, r)(ctx, late))
		}
		return publishTo(t, r)(ctx, list)
	})
	leadToTheEnd(t, 2, r...)
	require.False(t, r[0].isMarked(), "the log is marked")
}
