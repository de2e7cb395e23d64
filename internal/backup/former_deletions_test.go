package backup

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/maintenance/deletion"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
)

func TestADeletionTakesOnlyItsOwnPointsOutOfAnEarlierList(t *testing.T) {
	d := shard.Deletion{Tenant: "a", Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "job", "x")}}, MinT: 2, MaxT: 3}
	kept := []deletion.Object{{RecentDeletion: catalog.RecentDeletion{
		Series: d.Encode(), Tenant: "a", Committed: map[model.Partition]catalog.LogPosition{0: {Term: 5, Index: 50}},
	}}}
	left := func(list shard.SavedList, tenant, job string) []float64 {
		lacked, err := lackedBy(list, list.Name == blockstore.HeadName, 0, func() ([]deletion.Object, error) { return kept, nil })
		require.NoError(t, err)
		samples := shard.Samples{T: []int64{1, 2, 3, 4}, V: []float64{1, 2, 3, 4}, Histograms: []model.Histogram{{T: 1}, {T: 2}, {T: 3}, {T: 4}}}
		require.NoError(t, eraser(t.Context(), lacked, tenant)(model.FromPrometheus(labels.FromStrings("job", job)), &samples))
		require.Len(t, samples.Histograms, len(samples.T))
		return samples.V
	}
	earlier, all := shard.SavedList{Term: 4, Index: 90}, []float64{1, 2, 3, 4}
	require.Equal(t, []float64{1, 4}, left(earlier, "a", "x"))
	require.Equal(t, all, left(shard.SavedList{Name: blockstore.HeadName, Term: 4, Index: 90}, "a", "x"), "the deletion's branch was abandoned")
	require.Equal(t, all, left(earlier, "b", "x"))
	require.Equal(t, all, left(earlier, "a", "y"))
	require.Equal(t, all, left(shard.SavedList{Term: 5, Index: 50}, "a", "x"), "these were written after the deletion")
	require.Equal(t, all, left(shard.SavedList{Generations: map[string]uint64{"a": 7}}, "a", "x"), "these are another tenant's of the name")
}
