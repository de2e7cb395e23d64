package shard

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/shard/block"
)

// sealAtV8 has the first replica seal a point and upload its block, and all log a list that no head commits.
func sealAtV8(t *testing.T, r []bucketUser, at int64) *block.List {
	endPeriod(r[0].period.number, at, r...)
	c, _ := r[0].newCompaction(t.Context(), start, publishTo(t, r))
	c.checked = true
	c.next.Sealed++
	built, err := c.build("seal", &periodSource{Shard: c.Shard, period: c.next.Sealed})
	require.NoError(t, err)
	defer built.release()
	c.next.Blocks = append(c.next.Blocks[:len(c.next.Blocks):len(c.next.Blocks)], built.Blocks...)
	require.NoError(t, c.upload(built))
	require.NoError(t, c.proposeAndAdopt(c.proposeNext))
	require.NoError(t, r[0].writeMilestonesV8(t.Context(), c.next))
	return c.next
}

// leadToTheEnd also collects the garbage, and requires a head and some points of every replica.
func leadToTheEnd(t *testing.T, points int, r ...bucketUser) {
	for progress := true; progress; {
		var err error
		progress, err = lead(t, r...)
		require.NoError(t, err)
	}
	saveAndCollect(t, r[0])
	require.Equal(t, r[0].served.Encode(), r[0].head(t).Blocks.Encode())
	for _, each := range r {
		require.NoError(t, each.Adopt(t.Context()))
		require.Equal(t, points, each.points(t))
	}
}

func twoAtV8(t *testing.T, shared bucket.Bucket) (r []bucketUser, first, second *block.List) {
	r = replicasOn(t, shared, shared)
	first = sealAtV8(t, r, longAgo)
	require.NoError(t, r[1].Adopt(t.Context()))
	return r, first, sealAtV8(t, r, longAgo+1)
}

func TestAListOfVersion8BecomesTheFirstHeadBeforeAnythingIsSealed(t *testing.T) {
	r, _, last := twoAtV8(t, emptyBucket())
	endPeriod(3, longAgo+2, r...)
	_, err := lead(t, r...)
	require.NoError(t, err)
	require.Equal(t, last.Version+1, r[0].head(t).Blocks.Line.Since)
	leadToTheEnd(t, 3, r...)
	require.False(t, r[0].isMarked())
}

func TestALeaderThatIsAheadOfAListOfVersion8BeginsTheHeadWithItsOwn(t *testing.T) {
	r, first, second := twoAtV8(t, emptyBucket())
	back := *first
	back.ID, back.Version, back.Predecessors = first.ID+1, second.Version+1, second.Lineage()
	require.NoError(t, publishTo(t, r)(t.Context(), back.Encode()))
	leadToTheEnd(t, 2, r...)
}

// A leader with a copy of the bucket has sealed it (D330).
func TestALeaderSealsAgainWhatAListOfVersion8NamesAndTheBucketLacks(t *testing.T) {
	r, _, last := twoAtV8(t, emptyBucket())
	require.NoError(t, r[0].blocks.DeleteObject(t.Context(), last.Blocks[1].Name))
	leadToTheEnd(t, 2, r[1], r[0])
}

func TestALogOfVersion8ThatHasGoneBackKeepsTheLaterBlockThoughTheListingLags(t *testing.T) {
	lagging := &laggingBucket{Bucket: emptyBucket()}
	r := replicasOn(t, lagging, lagging)
	sealAtV8(t, r, longAgo)
	lagging.freeze(t)
	later := sealAtV8(t, r[:1], longAgo+1)
	endPeriod(2, longAgo+2, r[1])
	leadToTheEnd(t, 2, r[1])
	require.True(t, r[1].isMarked())

	lagging.frozen = nil
	saveAndCollect(t, r[1])
	require.Contains(t, r[1].objects(t), later.Blocks[1].Name)
}

func TestTheFirstHeadTakesOverFromVersion8AndADiskFromBeforeLeavesItsBlocksAlone(t *testing.T) {
	lagging := &laggingBucket{Bucket: emptyBucket()}
	r := replicasOn(t, lagging.Bucket, lagging)
	upgraded, old := r[0], r[1]
	sealAtV8(t, r, longAgo)
	require.NoError(t, old.Adopt(t.Context()))
	lagging.freeze(t)
	leadToTheEnd(t, 1, upgraded)
	sealed := upgraded.head(t).Blocks.Blocks[0].Name
	isMilestone := func(name string) bool { return strings.HasSuffix(name, "reached") }
	require.Equal(t, []string{sealed, blockstore.HeadName}, slices.DeleteFunc(upgraded.objects(t), isMilestone))

	old.DeleteTenant("a")
	settleBlocks(t, old.Shard, start)
	saveAndCollect(t, old)
	require.Empty(t, old.served.Blocks)
	require.Contains(t, upgraded.objects(t), sealed)
}
