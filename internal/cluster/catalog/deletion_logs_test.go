package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/tenant"
)

func deletionWithID(id uint64) RecentDeletion {
	return RecentDeletion{ID: id, Tenant: "a", Series: []byte{byte(id)}}
}

func deleteSeries(t *testing.T, s *state, ids ...uint64) {
	for _, id := range ids {
		require.NoError(t, s.apply(Change{BeginDeletion: &BeginDeletion{ID: id, Tenant: "a"}}))
		for range 2 {
			require.NoError(t, s.apply(Change{KeepDeletion: new(deletionWithID(id))}))
		}
	}
}

func confirmUpTo(t *testing.T, s *state, mark tenant.DeletionMark) {
	require.NoError(t, changeRegions(s, RegionChange{Confirmed: map[string]tenant.DeletionMark{"a": mark}}))
}

func followedCluster(t *testing.T, deletions ...uint64) *state {
	s := twoRegions(t)[0]
	confirmUpTo(t, s, tenant.DeletionMark{})
	deleteSeries(t, s, deletions...)
	return s
}

func TestDeletionsAreKeptOnlyForAStandbyAndUntilItConfirms(t *testing.T) {
	s := twoRegions(t)[0]
	deleteSeries(t, s, 1)
	require.Zero(t, s.tenants["a"].Region)
	confirmUpTo(t, s, tenant.DeletionMark{})
	deleteSeries(t, s, 2, 3)
	confirmUpTo(t, s, tenant.DeletionMark{Count: 1, ID: 2})
	confirmUpTo(t, s, tenant.DeletionMark{Count: 2, ID: 99})
	want := tenant.DeletionLog{End: tenant.DeletionMark{Count: 2, ID: 3}, Kept: []tenant.KeptDeletion{{After: 2, Series: []byte{3}}}}
	require.Equal(t, tenant.Region{Followed: true, Deleted: want, LastEnded: 3}, s.tenants["a"].Region)
}

func TestAnOldClusterKeepsItsPointsOnlyIfItHasDeletedWhatItsSuccessorHas(t *testing.T) {
	repeated, copied := tenant.DeletionMark{Count: 1, ID: 1}, tenant.Copied{AsOf: 5}
	yield := func(s *state, repeated tenant.DeletionMark) tenant.Region {
		require.NoError(t, changeRegions(s, RegionChange{Peer: 1, Yield: []Yield{{Tenant: "a", Term: 1, Repeated: repeated, Copied: copied}}}))
		return s.tenants["a"].Region
	}
	same := yield(followedCluster(t, 1), repeated)
	require.Equal(t, repeated, same.Repeated)
	require.Equal(t, copied, same.Copied)

	halfDone, unlisted := followedCluster(t, 1), twoRegions(t)[0]
	require.NoError(t, halfDone.apply(Change{BeginDeletion: &BeginDeletion{ID: 2, Tenant: "a"}}))
	deleteSeries(t, unlisted, 2)
	for name, r := range map[string]tenant.Region{
		"it has deleted more":                      yield(followedCluster(t, 1, 2), repeated),
		"it has gone back, and deleted as much":    yield(followedCluster(t, 2), repeated),
		"it has gone back to before the standby":   yield(unlisted, tenant.DeletionMark{}),
		"it has failed in the midst of a deletion": yield(halfDone, repeated),
	} {
		require.Zero(t, r.Copied, name)
		require.True(t, r.Repeated.Predates(tenant.DeletionLog{}), name)
	}
}

func TestARecoveredCatalogListsTheDeletionsThatItHasMissed(t *testing.T) {
	old, later, lost := followedCluster(t, 1), followedCluster(t, 1, 2), followedCluster(t, 1, 2, 3)
	recent := []RecentDeletion{deletionWithID(1), deletionWithID(2), deletionWithID(3), deletionWithID(3)}
	want := lost.tenants["a"].Region.Deleted
	require.Equal(t, want, old.WithDeletionLogs(Snapshot{}, recent).Tenants["a"].Region.Deleted)
	require.Equal(t, want, old.WithDeletionLogs(later.Snapshot, recent).Tenants["a"].Region.Deleted)
	require.Equal(t, want, old.WithDeletionLogs(lost.Snapshot, nil).Tenants["a"].Region.Deleted)
}
