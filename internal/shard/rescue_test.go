package shard

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket/buckettest"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/block"
)

// missALostBlock has the second of two replicas miss a merge, whose inputs are then deleted, and a later block, which the bucket then loses.
// Its own files have the only copy of the third of four points.
func missALostBlock(t *testing.T) (r []bucketUser, lost string) {
	shared := emptyBucket()
	r = replicasOn(t, shared, shared)
	return r, missALostBlockAt(t, r, longAgo+30*24*hour)
}

const longAgo = start - 100*24*hour

// missALostBlockAt is given the time of the third point.
func missALostBlockAt(t *testing.T, r []bucketUser, third int64) (lost string) {
	backfill := func(period uint64, at int64) {
		for _, each := range r {
			each.Append("a", Origin{At: start}, []model.Series{point("a", at, 1, "__name__", "m")})
			each.Cut(period)
		}
	}
	seal := func(period uint64, at int64) {
		backfill(period, at)
		_, err := lead(t, r...)
		require.NoError(t, err)
	}
	seal(1, longAgo)
	seal(2, longAgo+1)
	require.NoError(t, r[1].Adopt(t.Context()))
	_, err := lead(t, r...)
	require.NoError(t, err)
	garbage, err := r[0].Garbage(t.Context())
	require.NoError(t, err)
	require.Len(t, garbage, 2, "the inputs of the merge")
	for _, name := range garbage {
		require.NoError(t, r[0].DeleteGarbage(t.Context(), name))
	}
	seal(3, third)
	lost = r[0].served.Blocks[1].Name
	require.NoError(t, r[0].blocks.DeleteObject(t.Context(), lost))
	r[0].served.blocks[1].bytes.DropLocal()
	require.ErrorIs(t, r[1].Adopt(t.Context()), blockstore.ErrNotInBucket)
	backfill(4, longAgo+60*24*hour)
	return lost
}

// giveUp has the first replica give a block up, and returns the points that each replica then has.
func giveUp(t *testing.T, name string, replicas ...bucketUser) (points []int) {
	require.NoError(t, replicas[0].GiveUp(t.Context(), name, publishTo(t, replicas)))
	for _, r := range replicas {
		require.NoError(t, r.Adopt(t.Context()))
		got, err := query(t, r.store, everything("a"))
		require.NoError(t, err)
		points = append(points, len(got[`{__name__="m"}`]))
	}
	return points
}

func TestALeaderThatNeverSawALostBlockSealsAndSavesItsPoints(t *testing.T) {
	r, lost := missALostBlock(t)
	for range 2 {
		_, err := lead(t, r[1], r[0])
		require.NoError(t, err)
	}
	require.EqualValues(t, 4, r[1].served.Sealed)
	require.False(t, r[1].served.Names(lost))
	require.Equal(t, 4, r[1].points(t))
}

func TestAReplicaKeepsItsFilesIfTheListThatWouldSaveThemIsNotAccepted(t *testing.T) {
	r, _ := missALostBlock(t)
	_, err := r[1].Compact(t.Context(), start, func(context.Context, []byte) error { return errors.New("not the leader") })
	require.Error(t, err)
	require.ErrorIs(t, r[1].Adopt(t.Context()), blockstore.ErrNotInBucket)
	leadToTheEnd(t, 4, r...)
}

func TestGivingUpABlockLosesNoPointThatAFollowerStillHas(t *testing.T) {
	r, lost := missALostBlock(t)
	require.Equal(t, []int{4, 4}, giveUp(t, lost, r...), "the points after the block was given up")
}

// Every replica keeps a copy of a recent block, but none can get one of this.
func TestALeaderThatNeverSawARecentLostBlockSealsAndSavesItsPoints(t *testing.T) {
	shared := emptyBucket()
	r := replicasOn(t, shared, shared)
	lost := missALostBlockAt(t, r, start)
	for range 2 {
		_, err := lead(t, r[1], r[0])
		require.NoError(t, err)
	}
	require.EqualValues(t, 4, r[1].served.Sealed)
	require.False(t, r[1].served.Names(lost))
	leadToTheEnd(t, 4, r[1], r[0])
}

// The list that was saved in the bucket shows that it is the right one.
func TestALeaderThatNeverSawThePartitionsOnlyBlockSavesItsPoints(t *testing.T) {
	r, lost := missALostBlock(t)
	require.NoError(t, r[0].SaveHead(t.Context(), publishTo(t, r)))
	merged := r[0].served.Blocks[0].Name
	require.NoError(t, r[0].blocks.DeleteObject(t.Context(), merged))
	_, err := lead(t, r[1], r[0])
	require.NoError(t, err)
	require.NoError(t, r[1].GiveUp(t.Context(), merged, publishTo(t, r)))
	require.Equal(t, []int{2, 2}, giveUp(t, lost, r[1], r[0]), "the third point and the fourth")
}

func TestARescuedPointStandsAgainstALaterOneWithItsTimestamp(t *testing.T) {
	for _, leader := range []int{0, 1} {
		r, lost := missALostBlock(t)
		const at = longAgo + 30*24*hour
		for _, each := range r {
			each.Append("a", Origin{At: start}, []model.Series{point("a", at, 2, "__name__", "m")})
			each.Cut(5)
		}
		for _, i := range []int{0, 0, leader} {
			_, _ = lead(t, r[i], r[1-i]) // A merge with the lost block fails.
		}
		require.EqualValues(t, 5, r[leader].served.Sealed)
		if leader == 0 { // The other has replaced the block as it came to lead.
			giveUp(t, lost, r...)
		}
		require.NoError(t, r[0].Adopt(t.Context()))
		got, err := query(t, r[0].store, everything("a"))
		require.NoError(t, err)
		require.Equal(t, got[`{__name__="m"}`][longAgo], got[`{__name__="m"}`][at], "replica %d leads", leader)
	}
}

func TestNoBlockIsGivenUpWhileAReplicaCannotSaveItsPoints(t *testing.T) {
	for name, disable := range map[string]func(follower bucketUser, its *buckettest.Faulty){
		"it is closed":          func(follower bucketUser, _ *buckettest.Faulty) { follower.Close() },
		"its bucket is down":    func(_ bucketUser, its *buckettest.Faulty) { its.Set(buckettest.Fault{Down: true}) },
		"it has another bucket": func(_ bucketUser, its *buckettest.Faulty) { its.Replace(emptyBucket()) },
	} {
		t.Run(name, func(t *testing.T) {
			its := &buckettest.Faulty{Bucket: emptyBucket()}
			r := replicasOn(t, its.Bucket, its)
			lost := missALostBlockAt(t, r, longAgo+30*24*hour)
			disable(r[1], its)
			require.ErrorContains(t, r[0].GiveUp(t.Context(), lost, publishTo(t, r)), "the block's points")
			require.True(t, r[0].logged.Names(lost))
		})
	}
}

// loseNewBlocks has one member seal a period, whose blocks are lost before another has seen them. Some members restart or
// lead in turn, and then the blocks are given up.
func (w *world) loseNewBlocks() {
	ctx, log := w.t.Context(), w.replicas[0]
	w.setFault(buckettest.Fault{})
	for _, m := range w.members {
		m.cutOff = false
		m.catchUp()
	}
	leader := w.members[w.rng.IntN(3)]
	leader.compactAll()
	leader.collect()
	before := log.logged
	w.append(0)
	period, _ := log.CutDue(w.now)
	log.apply(func(sh *Shard) { sh.Cut(period) })
	leader.catchUp()
	_, err := leader.compact(false)
	require.NoError(w.t, err)
	require.NoError(w.t, leader.shard.SaveHead(ctx, leader.propose(false)))
	for _, b := range leader.shard.served.blocks {
		if !before.Names(b.Name) {
			w.note("lost a block", true)
			b.bytes.DropLocal()
			require.NoError(w.t, leader.shard.blocks.DeleteObject(ctx, b.Name))
		}
	}
	for range w.rng.IntN(3) {
		if w.rng.IntN(3) == 0 {
			w.delete()
		}
		leader = w.members[w.rng.IntN(3)]
		if w.rng.IntN(2) == 0 {
			leader.crash()
		}
		leader.catchUp()
		_, _ = leader.compact(true)
	}
	leader.giveUpMissing()
	leader.compactAll()
	for _, m := range w.members {
		m.catchUp()
		if slices.ContainsFunc(m.shard.served.Blocks, m.isMissing) && m.shard.served.Version > before.Version {
			require.NoError(w.t, m.shard.Adopt(ctx))
		}
	}
}

func (m *member) isMissing(b *block.Meta) bool {
	return m.store.cfg.Blocks.IsMissing(m.t.Context(), 0, b.Ref)
}

// giveUpMissing leads until the list names no block that the bucket lacks.
func (m *member) giveUpMissing() {
	log := m.replicas[0]
	for attempt := 0; ; attempt++ {
		for _, each := range m.members {
			each.catchUp()
		}
		i := slices.IndexFunc(log.logged.Blocks, m.isMissing)
		if i < 0 && !m.shard.isBehind(m.shard.served) {
			return
		}
		require.Less(m.t, attempt, 1000, "the blocks cannot be given up")
		if m.shard.isBehind(m.shard.served) {
			_, _ = m.compact(false) // A merge with a lost block fails.
			continue
		}
		blocks := len(log.logged.Blocks)
		err := m.shard.GiveUp(m.t.Context(), log.logged.Blocks[i].Name, m.propose(false))
		if errors.Is(err, ErrNotLost) {
			require.NoError(m.t, m.shard.served.blocks[i].bytes.Mend(m.t.Context()))
		}
		m.note("a follower saved points", len(log.logged.Blocks) > blocks)
	}
}

func TestPointsThatAReplicaStillHasOutlastTheLossOfTheirBlock(t *testing.T) {
	for seed := range max(1, *historySeeds/3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, uint64(3*seed))
			for i := range 600 {
				w.step()
				if i%20 == 0 {
					w.delete()
					w.loseNewBlocks()
				}
			}
			w.heal()
			require.Positive(t, w.reached["a follower saved points"])
		})
	}
}

func TestALeaderCopiesAPointOnceHoweverManyLostBlocksHadIt(t *testing.T) {
	r, lost := missALostBlock(t)
	twice := *r[0].logged
	twice.Version++
	second := *twice.Blocks[1]
	second.Name = twice.NewName()
	twice.Blocks = append(slices.Clone(twice.Blocks), &second)
	require.NoError(t, publishTo(t, r)(t.Context(), twice.Encode()))
	_, err := lead(t, r[1], r[0])
	require.NoError(t, err)
	require.False(t, r[1].served.Names(lost))
	require.Len(t, r[1].served.Blocks, len(twice.Blocks)-1)
}

// The damaged block stays in the bucket after it has been given up, since nothing older than a missing block is deleted.
func TestADamagedBlockThatWasGivenUpStopsNoRescue(t *testing.T) {
	for _, leader := range []int{0, 1} {
		shared := emptyBucket()
		r := replicasOn(t, shared, shared)
		for i := range int64(3) {
			for _, each := range r {
				each.Append("a", Origin{At: start}, []model.Series{point("a", longAgo+i*30*24*hour, 1, "__name__", "m")})
				each.Cut(uint64(i + 1))
			}
			require.NoError(t, r[1].Adopt(t.Context()))
			_, err := lead(t, r...)
			require.NoError(t, err)
		}
		damaged, lost := r[0].served.Blocks[0], r[0].served.Blocks[2]
		require.NoError(t, r[0].blocks.WriteRecord(t.Context(), damaged.Name, make([]byte, damaged.Size)))
		require.NoError(t, r[0].blocks.DeleteObject(t.Context(), lost.Name))
		require.NoError(t, r[0].GiveUp(t.Context(), damaged.Name, publishTo(t, r)))
		if leader == 1 {
			// With one of its own blocks gone, it cannot go back.
			gone := r[0].served.Blocks[0].Name
			require.NoError(t, r[0].blocks.DeleteObject(t.Context(), gone))
			require.NoError(t, r[0].SaveHead(t.Context(), publishTo(t, r)))
			require.NoError(t, r[0].GiveUp(t.Context(), gone, publishTo(t, r)))
			_, err := lead(t, r[1], r[0])
			require.NoError(t, err)
		}
		require.Equal(t, []int{2 - leader, 2 - leader}, giveUp(t, lost.Name, r[leader], r[1-leader]))
	}
}

// The first follower has given up its files for a block with the first value, which was then merged into the lost one.
// So it can save only the second value, while the second follower, which has adopted neither block, saves the first.
func TestARescuedPointStandsThoughTheFollowersHaveDifferentLists(t *testing.T) {
	rescueFromDifferentLists(t, longAgo)
}

// The second follower has also given up its files for a block that was merged into the lost one.
func TestARescuedPointStandsThoughNoFollowerHasAllOfTheLostBlock(t *testing.T) {
	rescueFromDifferentLists(t, longAgo+30*24*hour+1000)
}

// rescueFromDifferentLists seals a point at the time other, and then two values for one time, of which the first must stand.
func rescueFromDifferentLists(t *testing.T, other int64) {
	shared := emptyBucket()
	r := replicasOn(t, shared, shared, shared)
	const at = longAgo + 30*24*hour
	seal := func(period uint64, at int64, value float64) {
		for _, each := range r {
			each.Append("a", Origin{At: start}, []model.Series{point("a", at, value, "__name__", "m")})
			each.Cut(period)
		}
		sealKeepingSecondValues(t, r, at)
	}
	seal(1, other, 1)
	require.NoError(t, r[2].Adopt(t.Context()))
	seal(2, at, 1)
	before, err := query(t, r[0].store, everything("a"))
	require.NoError(t, err)
	want := before[`{__name__="m"}`]
	require.Len(t, want, 2)
	require.NoError(t, r[1].Adopt(t.Context()))
	seal(3, at, 2)
	_, err = lead(t, r...)
	require.NoError(t, err)
	garbage, err := r[0].Garbage(t.Context())
	require.NoError(t, err)
	require.NotEmpty(t, garbage, "the inputs of the merge")
	for _, name := range garbage {
		require.NoError(t, r[0].DeleteGarbage(t.Context(), name))
	}

	last := len(r[0].served.Blocks) - 1
	lost := r[0].served.Blocks[last].Name
	require.NoError(t, r[0].blocks.DeleteObject(t.Context(), lost))
	r[0].served.blocks[last].bytes.DropLocal()
	giveUp(t, lost, r...)
	got, err := query(t, r[0].store, everything("a"))
	require.NoError(t, err)
	points := got[`{__name__="m"}`]
	require.Equal(t, want[at], points[at], "the value after the rescue")
	if other == longAgo {
		require.Len(t, garbage, 2, "the inputs of the merge")
		require.Equal(t, want, points)
	}
}
