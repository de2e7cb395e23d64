package historyapi

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"
)

// The points are two hours apart, and the range begins at the second.
func TestChangesOfStateInAGroupWithALongInterval(t *testing.T) {
	for _, c := range []struct{ pending, firing, since, want string }{
		{"_", "1 1 1 stale", "1 1 1 stale", "6h resolved"},
		{"_", "1 stale", "1 stale", "2h resolved"},
		{"1 stale", "_ 1 1", "1 1 1", "2h firing"},
		{"1 1 stale", "_", "1 1 stale", "4h cleared"},
		{"_", "_ 1 _ 1 1", "_ 7200 _ 21600 21600", "2h firing, 6h firing"},
		{"_", "_ 1 _ 1", "_ 7200 _ 7200", "2h firing"},
		{"_", "_ 1 1 stale", "_", "2h firing, 6h resolved"},
	} {
		r := stateReader{search: search{start: 2 * time.Hour.Milliseconds()}, activeSince: map[moment]int64{}}
		q, err := promqltest.LoadedStorage(t, fmt.Sprintf(`load 2h
			ALERTS{alertstate="pending"} %s
			ALERTS{alertstate="firing"} %s
			ALERTS_FOR_STATE %s`, c.pending, c.firing, c.since)).Querier(r.readFrom(), math.MaxInt64)
		require.NoError(t, err)
		read := func(metric string) (all []storage.Series) {
			for set := q.Select(t.Context(), true, nil, labels.MustNewMatcher(labels.MatchEqual, "__name__", metric)); set.Next(); {
				all = append(all, set.At())
			}
			return all
		}
		grow := func(int64) error { return nil }
		require.NoError(t, r.addSpells(t.Context(), read("ALERTS_FOR_STATE"), grow))
		require.NoError(t, r.addStates(t.Context(), read("ALERTS"), grow))
		require.NoError(t, q.Close())
		var got []string
		for _, e := range r.events {
			got = append(got, fmt.Sprintf("%dh %s", e.Time.Hour(), e.Type))
		}
		slices.Sort(got)
		require.Equal(t, c.want, strings.Join(got, ", "), c)
	}
}
