package shard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/block"
)

// sealValue has the first replica seal a period with one point.
func sealValue(t *testing.T, r []bucketUser, at int64, value float64) {
	for _, each := range r {
		each.Append("a", Origin{At: start}, []model.Series{point("a", at, value, "__name__", "m")})
		each.Cut(each.period.number)
	}
	sealKeepingSecondValues(t, r, at)
}

// sealKeepingSecondValues seals a period with one point as earlier releases did, whose blocks a rescue must still put in order.
func sealKeepingSecondValues(t *testing.T, r []bucketUser, at int64) {
	if slices.ContainsFunc(r[0].served.Blocks, func(m *block.Meta) bool { return m.MinT <= at && at <= m.MaxT }) {
		c, _ := r[0].newCompaction(t.Context(), start, publishTo(t, r))
		require.NoError(t, c.sealBehind(nil))
		return
	}
	_, err := lead(t, r...)
	require.NoError(t, err)
}

// mergeAt has the first replica rebuild the blocks at some positions, as a purge of just those would. It returns their names.
func mergeAt(t *testing.T, r []bucketUser, positions ...int) (replaced []string) {
	c, _ := r[0].newCompaction(t.Context(), start, publishTo(t, r))
	var inputs []*block.Meta
	for _, i := range positions {
		inputs = append(inputs, c.next.Blocks[i])
	}
	inputs = block.WithConflicts(c.next.Blocks, inputs)
	built, err := c.rebuild(inputs)
	require.NoError(t, err)
	defer built.release()
	require.NoError(t, c.replace(inputs, built))
	for _, m := range inputs {
		replaced = append(replaced, m.Name)
	}
	return replaced
}

// loseFirstBlock deletes the first of the leader's blocks and some other objects, and returns that block's name.
func loseFirstBlock(t *testing.T, leader bucketUser, others ...string) string {
	lost := leader.served.blocks[0]
	lost.bytes.DropLocal()
	for _, name := range append(others, lost.Name) {
		require.NoError(t, leader.blocks.DeleteObject(t.Context(), name))
	}
	return lost.Name
}

func requireFirstValue(t *testing.T, at int64, r ...bucketUser) {
	for _, each := range r {
		got, err := query(t, each.store, everything("a"))
		require.NoError(t, err)
		require.Equal(t, floatText(1), got[`{__name__="m"}`][at], "the value after the rescue")
	}
}

// Four periods are merged into the lost block, and the last three have a value for one time. Each follower
// has adopted one of the lists, whose blocks are gone. The value must be the earliest that either has kept.
func TestTheEarliestValueThatAnyFollowerHasKeptStands(t *testing.T) {
	for _, adopted := range [][2]int{{1, 2}, {2, 1}, {1, 3}, {3, 1}, {2, 3}, {3, 2}} {
		shared := emptyBucket()
		r := replicasOn(t, shared, shared, shared)
		for i, at := range []int64{longAgo, longAgo + 1, longAgo + 1, longAgo + 1} {
			// The first period that a follower has kept gets the value 1.
			sealValue(t, r, at, float64(i+1-slices.Min(adopted[:])))
			if follower := slices.Index(adopted[:], i+1); follower >= 0 {
				require.NoError(t, r[1+follower].Adopt(t.Context()))
			}
		}
		giveUp(t, loseFirstBlock(t, r[0], mergeAt(t, r, 0, 1, 2, 3)...), r...)
		requireFirstValue(t, longAgo+1, r...)
	}
}

// The follower has given up its files for the block with the first value, which is not lost. It saves all that it has of
// the lost block's times, and so the second value too.
func TestARescuedPointGivesWayToAnEarlierOneThatWasNotLost(t *testing.T) {
	for _, leader := range []int{0, 1} {
		shared := emptyBucket()
		r := replicasOn(t, shared, shared)
		for _, each := range r {
			each.Append("a", Origin{At: start}, []model.Series{point("a", longAgo, 1, "__name__", "m")})
		}
		sealValue(t, r, longAgo+2, 1)
		sealValue(t, r, longAgo+1, 1)
		require.NoError(t, r[1].Adopt(t.Context()))
		sealValue(t, r, longAgo+1, 2)
		lost := loseFirstBlock(t, r[0], mergeAt(t, r, 0)...)
		if leader == 1 {
			_, err := lead(t, r[1], r[0])
			require.NoError(t, err)
		}
		giveUp(t, lost, r[leader], r[1-leader])
		requireFirstValue(t, longAgo+1, r...)
	}
}

// interleave seals four periods, of which the last two have a value for one time. It merges the first with the third, and the
// second with the fourth. The second replica adopts only the first list. It returns the replaced blocks.
func interleave(t *testing.T, r []bucketUser) (replaced []string) {
	sealValue(t, r, longAgo, 1)
	require.NoError(t, r[1].Adopt(t.Context()))
	sealValue(t, r, longAgo+1, 1)
	sealValue(t, r, longAgo+2, 1)
	sealValue(t, r, longAgo+2, 2)
	return append(mergeAt(t, r, 0, 2), mergeAt(t, r, 1, 2)...)
}

func TestARescuedPointStandsAgainstABlockThatBeginsEarlierAndEndsLater(t *testing.T) {
	shared := emptyBucket()
	r := replicasOn(t, shared, shared)
	giveUp(t, loseFirstBlock(t, r[0], interleave(t, r)...), r...)
	requireFirstValue(t, longAgo+2, r...)
}

// Both merged blocks are merged again. The third replica had adopted them, and the bucket still has the one with the second value.
func TestARescuedPointStandsAgainstAnotherFollowersBlockThatBeginsEarlierAndEndsLater(t *testing.T) {
	shared := emptyBucket()
	r := replicasOn(t, shared, shared, shared)
	replaced := interleave(t, r)
	require.NoError(t, r[2].Adopt(t.Context()))
	replaced = append(replaced, mergeAt(t, r, 0, len(r[0].served.Blocks)-1)[0])
	giveUp(t, loseFirstBlock(t, r[0], replaced...), r...)
	requireFirstValue(t, longAgo+2, r...)
}

// forgetPeriods leaves the blocks so far as the releases that recorded no periods left them.
func forgetPeriods(r ...bucketUser) {
	for _, each := range r {
		for _, m := range slices.Concat(each.logged.Blocks, each.served.Blocks) {
			m.Periods = block.Periods{}
		}
	}
}

func TestBlocksRecordTheirPeriodsBesideOldOnesThatDoNot(t *testing.T) {
	r := replicasOn(t, emptyBucket())
	sealValue(t, r, longAgo, 1)
	forgetPeriods(r...)
	sealValue(t, r, longAgo+1, 1)
	sealValue(t, r, longAgo+2, 1)
	mergeAt(t, r, 1, 2)
	require.Zero(t, r[0].served.Blocks[0].Periods)
	require.Equal(t, block.Periods{First: 2, Last: 3}, r[0].served.Blocks[1].Periods)
	mergeAt(t, r, 0, 1)
	require.Equal(t, block.Periods{Last: 3}, r[0].served.Blocks[0].Periods)
}

// The first two periods were sealed before the upgrade, so the blocks that begin with them have no first period. The second
// replica has all that the lost block was made of, and the third has only a block with the second value.
func TestAWholeRescueStandsAgainstABlockThatBeganBeforeAnUpgrade(t *testing.T) {
	shared := emptyBucket()
	r := replicasOn(t, shared, shared, shared)
	sealValue(t, r, longAgo, 1)
	require.NoError(t, r[1].Adopt(t.Context()))
	sealValue(t, r, longAgo+1, 1)
	forgetPeriods(r...)
	sealValue(t, r, longAgo+30*24*hour, 1)
	sealValue(t, r, longAgo+2, 1)
	sealValue(t, r, longAgo+2, 2)
	replaced := append(mergeAt(t, r, 0, 3), mergeAt(t, r, 1, 3)...)
	require.NoError(t, r[2].Adopt(t.Context()))
	replaced = append(replaced, mergeAt(t, r, 0, len(r[0].served.Blocks)-2)[0])
	giveUp(t, loseFirstBlock(t, r[0], replaced...), r...)
	requireFirstValue(t, longAgo+2, r...)
}

// rescueOldBlocks has a story leave three blocks before an upgrade. They are merged, and the result is lost and given up afterwards.
// The story has each follower adopt a list, and returns the blocks that leave the bucket, so that neither follower has all.
func rescueOldBlocks(t *testing.T, mayStand []string, story func(r []bucketUser, older, newer bucketUser) (gone []string)) {
	for _, older := range []int{1, 2} {
		shared := emptyBucket()
		r := replicasOn(t, shared, shared, shared)
		gone := story(r, r[older], r[3-older])
		mergeAt(t, r, 0, 1, 2)
		forgetPeriods(r...)
		require.NoError(t, r[0].SaveHead(t.Context(), publishTo(t, r)))
		giveUp(t, loseFirstBlock(t, r[0], gone...), r...)
		first, err := query(t, r[0].store, everything("a"))
		require.NoError(t, err)
		require.Contains(t, mayStand, first[`{__name__="m"}`][longAgo+1], "the second value stands")
		for _, follower := range r[1:] {
			got, err := query(t, follower.store, everything("a"))
			require.NoError(t, err)
			require.Equal(t, first, got, "all replicas give the same one")
		}
	}
}

// This is a limit (D65).
func TestEitherValueMayStandIfItIsFromBeforeAnUpgradeAndNoFollowerHasAllOfTheLostBlock(t *testing.T) {
	rescueBothWays(t, floatText(1), floatText(2))
}

func TestTheFirstValueStandsThoughItIsFromBeforeAnUpgradeAndNoFollowerHasAllOfTheLostBlock(t *testing.T) {
	if knownbug.Open(t, "E530", "the second value stands") {
		return
	}
	rescueBothWays(t, floatText(1))
}

func rescueBothWays(t *testing.T, mayStand ...string) {
	// The first value is in the older follower's own files.
	rescueOldBlocks(t, mayStand, func(r []bucketUser, older, newer bucketUser) []string {
		sealValue(t, r, longAgo, 1)
		require.NoError(t, older.Adopt(t.Context()))
		sealValue(t, r, longAgo+1, 1)
		sealValue(t, r, longAgo+1, 2)
		require.NoError(t, newer.Adopt(t.Context()))
		return []string{r[0].served.Blocks[0].Name, r[0].served.Blocks[1].Name}
	})
	// It is in the newer follower's block.
	rescueOldBlocks(t, mayStand, func(r []bucketUser, older, newer bucketUser) []string {
		sealValue(t, r, longAgo, 1)
		sealValue(t, r, longAgo+1, 1)
		require.NoError(t, older.Adopt(t.Context()))
		sealValue(t, r, longAgo+1, 2)
		gone := append(mergeAt(t, r, 1, 2), r[0].served.Blocks[0].Name)
		require.NoError(t, newer.Adopt(t.Context()))
		sealValue(t, r, longAgo+2, 1)
		return gone
	})
}
