package shard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/shard/block"
)

// The recovered log may be lost in its turn at any step. A restore reads only the last list of each ID.
func TestNoListOfLostReplicasHidesWhatARecoveredLogHasSaved(t *testing.T) {
	lagging := &laggingBucket{Bucket: emptyBucket()}
	r := replicasOn(t, lagging, lagging)
	keepMilestones(true, r...)
	original, recovered := r[0], r[1]
	sealPeriod(t, 1, r...)
	require.NoError(t, original.SaveList(t.Context(), nil))
	require.NoError(t, recovered.Adopt(t.Context()))
	lagging.freeze(t)
	for period := uint64(2); period <= 4; period++ {
		sealPeriod(t, period, original)
	}
	require.NoError(t, original.SaveList(t.Context(), nil))
	require.NoError(t, original.blocks.WriteRecord(t.Context(), block.LatestListPointer, []byte(recovered.served.ObjectName())))

	endPeriod(2, start+10, recovered)
	keepTrying(t, recovered)
	require.EqualValues(t, 2, recovered.served.Sealed)
	saved := recovered.served.Blocks[1].Name
	lagging.frozen = nil
	endPeriod(3, start+11, recovered)
	_, err := lead(t, recovered)
	require.NoError(t, err)
	require.NotEqual(t, original.served.ID, recovered.served.ID)

	objects, err := recovered.blocks.Objects(t.Context())
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(block.LatestLists(objects), func(name string) bool {
		state, err := recovered.blocks.ReadRecord(t.Context(), name)
		require.NoError(t, err)
		list, err := DecodeSavedList(state)
		require.NoError(t, err)
		return list.Blocks.Names(saved)
	}), "no list that a restore reads names the block")
}

// The listing lags, so the recovered log seals a new series under its old ID. That has the serial number of one that the lost replicas sealed.
func TestPointsOfAListOfAnotherIDGoToNoSeriesThatHasTheirNumberNow(t *testing.T) {
	lagging := &laggingBucket{Bucket: emptyBucket()}
	r := replicasOn(t, lagging, lagging)
	original, old := r[0], r[1]
	for _, each := range r {
		appendNamed(each.Shard, "red", longAgo, "kept")
		appendNamed(each.Shard, "red", longAgo+10, "kept")
		each.Cut(1)
	}
	_, err := lead(t, r...)
	require.NoError(t, err)
	require.NoError(t, old.Adopt(t.Context()))
	require.NoError(t, original.SaveList(t.Context(), nil))
	lagging.freeze(t)
	early := lagging.frozen
	lagging.frozen = nil

	appendNamed(original.Shard, "red", longAgo+5, "lost")
	original.Cut(2)
	_, err = lead(t, original)
	require.NoError(t, err)
	c, logged := original.newCompaction(t.Context(), start, publishTo(t, r[:1]))
	require.NoError(t, c.fork(logged.Lineage()))
	mergeAt(t, r[:1], 0, 1)
	saveAndCollect(t, original)

	lagging.frozen = early
	old.served.blocks[0].bytes.DropLocal()
	appendNamed(old.Shard, "red", longAgo+7, "new")
	old.Cut(2)
	_, err = lead(t, old)
	require.NoError(t, err)
	require.Equal(t, logged.ID, old.served.ID)
	lagging.frozen = nil
	for range 3 {
		saveAndCollect(t, old)
		_, _ = lead(t, old)
	}
	if _, err := query(t, old.store, everything("red", "name", "new")); err != nil {
		require.ErrorAs(t, err, new(*Unreadable)) // The answer is marked, since nothing has been salvaged.
		return
	}
	require.Equal(t, []int64{longAgo + 7}, survivor{Shard: old.Shard}.times(t, "red", "new"))
}
