package exemplars

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/exemplars/exemplarspb"
)

// entry has room for four exemplars, if the metrics' names have one letter.
func entry(tenant, metric string, times ...int64) []byte {
	series := model.FromStrings("__name__", metric)
	e := &exemplarspb.Entry{Tenant: []byte(tenant), MaxBytes: 4 * int64(overhead+len(series))}
	for _, at := range times {
		e.Exemplars = append(e.Exemplars, &exemplarspb.Exemplar{Series: series, Time: at, Value: math.Float64bits(math.NaN())})
	}
	return marshal(e)
}

func times(s *Store, tenant string, metrics ...[]byte) (all []int64) {
	for _, e := range s.lookup(&exemplarspb.LookupRequest{Tenant: []byte(tenant), Metrics: metrics, MaxTime: 100}).Exemplars {
		all = append(all, e.Time)
	}
	return all
}

func TestEachTenantKeepsItsNewestOnceAndASnapshotIsOfItsMoment(t *testing.T) {
	var s, restored Store
	require.NoError(t, s.Apply(entry("other", "a", 9)))
	require.NoError(t, s.Apply(entry("t", "a", 1, 2, 3)))
	require.NoError(t, s.Apply(entry("t", "a", 2, 3)))
	require.Equal(t, []int64{1, 2, 3}, times(&s, "t"))

	encode := s.Capture()
	require.NoError(t, s.Apply(entry("t", "b", 3, 4)))
	require.Equal(t, []int64{2, 3, 3, 4}, times(&s, "t"))
	require.Equal(t, []int64{3, 4}, times(&s, "t", []byte("b")))

	selectors := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchRegexp, "__name__", "a|c")}}
	deletion, err := s.DeletionEntry(t.Context(), "t", selectors, 3, 10)
	require.NoError(t, err)
	require.NoError(t, s.Apply(deletion))
	require.NoError(t, s.Apply(entry("t", "b", 5)))
	require.Equal(t, []int64{2, 3, 4, 5}, times(&s, "t"))
	s.DeleteTenant("t")
	require.Empty(t, times(&s, "t"))
	require.Equal(t, []int64{9}, times(&s, "other"))
	own, all := s.Bytes("other")
	require.Equal(t, own, all)

	require.NoError(t, restored.Restore(encode()))
	require.Equal(t, []int64{1, 2, 3}, times(&restored, "t"))
	require.Equal(t, encode(), restored.Capture()())
}

func FuzzAnEntryThatPassesTheCheckApplies(f *testing.F) {
	f.Add(entry("t", "a", 1, 2))
	f.Fuzz(func(t *testing.T, data []byte) {
		var s Store
		require.Equal(t, CheckEntry(data) == nil, s.Apply(data) == nil)
		require.NoError(t, new(Store).Restore(s.Capture()()))
	})
}
