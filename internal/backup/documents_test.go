package backup

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

func TestACopyKeepsOnlyWhatAResetOrARecoveryTookFromThePartition(t *testing.T) {
	var stored documents
	// A dashboard's text is the time at which it was saved.
	save := func(life uint64, savedAt map[string]int64, want string) {
		t.Helper()
		docs := newDocuments(life)
		for id, at := range savedAt {
			docs.setDashboard("a", id, fmt.Append(nil, at), version{SavedAt: at})
		}
		docs.add(stored.orphans(docs))
		data, err := json.Marshal(docs)
		require.NoError(t, err)
		stored = documents{}
		require.NoError(t, json.Unmarshal(data, &stored))
		got, err := json.Marshal(stored.Dashboards["a"])
		require.NoError(t, err)
		require.JSONEq(t, want, string(got))
	}
	save(0, map[string]int64{"deleted": 1, "lost": 2, "behind": 3, "ahead": 4, "dropped": 5}, `{"deleted":1, "lost":2, "behind":3, "ahead":4, "dropped":5}`)
	save(0, map[string]int64{"lost": 2, "behind": 6, "ahead": 4, "dropped": 7}, `{"lost":2, "behind":6, "ahead":4, "dropped":7}`)
	for range 2 {
		save(1, map[string]int64{"behind": 3, "ahead": 8, "dropped": 5}, `{"lost":2, "behind":6, "ahead":8, "dropped":7}`)
	}
	save(1, map[string]int64{"behind": 9}, `{"lost":2, "behind":9}`)
	save(2, nil, `{"lost":2, "behind":9}`)
}

func TestOfListsThatRecordNoGenerationsALaterTenantGetsOnlyTheNewest(t *testing.T) {
	first, later := &tenant.Tenant{ID: "a"}, &tenant.Tenant{ID: "a", Generation: 7}
	require.True(t, owns(first, shard.SavedList{}, false))
	require.True(t, owns(later, shard.SavedList{}, true))
	require.False(t, owns(later, shard.SavedList{}, false))
	require.False(t, owns(later, shard.SavedList{Generations: map[string]uint64{"a": 0}}, true))
}
