package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoDeletionPushesAnotherOut(t *testing.T) {
	var s state
	var id uint64
	keep := func(tenant string, version uint64, bytes int) error {
		id++
		d := RecentDeletion{ID: id, Tenant: tenant, Version: version}
		if bytes > 0 {
			d.Series = make([]byte, bytes)
		}
		return s.apply(Change{KeepDeletion: &d})
	}
	fill := func(tenant string) (taken int) {
		for ; keep(tenant, 0, 100_000) == nil; taken++ {
			require.Less(t, taken, 100)
		}
		return taken
	}
	require.NoError(t, keep("modest", 0, 100))
	require.Equal(t, []int{20, 10, 5}, []int{fill("a"), fill("b"), fill("c")}, "each may hold as much as it leaves free")
	require.NoError(t, keep("modest", 0, 100))
	require.Len(t, s.RecentDeletions, 37)
	require.EqualValues(t, 1, s.RecentDeletions[0].ID)

	require.NoError(t, keep("a", 50, 0), "a tenant can always be deleted")
	require.Len(t, s.RecentDeletions, 18, "that stands for its deletions of series")
	require.NoError(t, keep("a", 50, 100))
	require.NoError(t, keep("a", 50, 0))
	require.Len(t, s.RecentDeletions, 20, "but not for a later tenant's, however late it is noted")
}
