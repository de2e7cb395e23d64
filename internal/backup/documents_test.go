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

func TestAStartFromAnOldDiskKeepsTheNewerDashboards(t *testing.T) {
	stored, old := newDocuments(0), newDocuments(0)
	stored.Origin.Saver, stored.Origin.Index = 1, 90
	old.Origin.Saver, old.Origin.termStart, old.Origin.Index = 2, 40, 100
	stored.setDashboard("a", "changed", json.RawMessage("2"), version{SavedAt: 2})
	stored.setDashboard("a", "added", json.RawMessage("3"), version{SavedAt: 3})
	old.setDashboard("a", "changed", json.RawMessage("1"), version{SavedAt: 1})
	old.add(stored.orphans(old))
	require.Equal(t, stored.Dashboards, old.Dashboards)

	successor := newDocuments(0)
	successor.Origin.Saver, successor.Origin.termStart = 2, 91
	require.Zero(t, stored.orphans(successor).count(), "a later leader of the same log has seen them deleted")
}

func TestALaterTenantGetsNothingOfAListThatDoesNotSayWhoseItIs(t *testing.T) {
	first, later := []*tenant.Tenant{{ID: "a"}}, []*tenant.Tenant{{ID: "a", Generation: 7}}
	silent := shard.SavedList{Tenants: []string{"a"}}
	r := &bucketRestore{}
	owners := func(tenants []*tenant.Tenant, list shard.SavedList, isNewest bool) []*tenant.Tenant {
		r.byID = map[string]*tenant.Tenant{"a": tenants[0]}
		return r.owners(list, isNewest, 0)
	}
	require.Equal(t, first, owners(first, silent, false))
	require.Empty(t, owners(later, shard.SavedList{}, true))
	require.Empty(t, r.done.LeftOut)
	require.Empty(t, owners(later, silent, true))
	require.Len(t, r.done.LeftOut, 1)

	r.TrustReusedNames = true
	require.Equal(t, later, owners(later, silent, true))
	require.Empty(t, owners(later, silent, false))
	require.Empty(t, owners(later, shard.SavedList{Tenants: []string{"a"}, Generations: map[string]uint64{"a": 0}}, true))
}
