package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/release"
)

func TestANewTenantGetsThePartitionsThatItsLimitCallsFor(t *testing.T) {
	initial := testInitialCluster()
	for i := range initial.Members {
		initial.Members[i].Roles = []Role{Storage}
		initial.Members[i].Memory = 20e9 // Together they hold two copies of 60 million series.
		initial.Members[i].Supports = release.Range{Oldest: release.V11, Newest: release.V11}
	}
	c, err := New(Config{}, InitialSnapshot(initial))
	require.NoError(t, err)
	set := func(id, settings string) int {
		require.NoError(t, c.state.apply(Change{Configure: new(c.Sized(*configure(id, settings).Configure))}))
		return c.state.Tenants[id].ShardSize
	}
	require.Equal(t, 1, set("usual", `{}`))
	require.Equal(t, 1, set("small", `{"max_series": 2000000}`))
	require.Equal(t, 1, set("small", `{"max_series": 12000000}`), "it may have points by now")
	require.Equal(t, 1, set("unlimited", `{"max_series": 0}`))
	require.Equal(t, 1, set("lifted", `{"max_series": 1000000000}`), "that is no forecast")
	require.Equal(t, 16, set("wide", `{"partitions": 16}`), "its limit leaves the room to others")
	require.Equal(t, 4, set("by-hand", `{"max_series": 12000000, "partitions": 4}`))
	require.Equal(t, 7, set("large", `{"max_series": 12500000}`))
	require.Equal(t, 16, set("larger", `{"max_series": 34000000}`), "there are no more")
	require.Equal(t, 1, set("one-too-many", `{"max_series": 12000000}`))
	require.Equal(t, 7, c.ShardSizeFor("large", c.Overrides("large")), "it does not count against itself")
}

// A replica of the last release applies the same entries, and must come to the same layout.
func TestTenantsStartOnOnePartitionOnlyOnceTheUpgradeIsFinalized(t *testing.T) {
	s := testState(t)
	s.Versions = Versions{Current: release.V10, Target: release.V11}
	require.NoError(t, s.apply(configure("old", `{}`)))
	s.Versions.Current = release.V11
	require.NoError(t, s.apply(configure("old", `{"max_series": 10}`)))
	require.NoError(t, s.apply(configure("new", `{}`)))
	s, err := newState(s.Snapshot)
	require.NoError(t, err)
	require.Len(t, s.tenants["old"].Layout.Partitions(), 8)
	require.Equal(t, 8, s.tenants["old"].Settings.Partitions)
	require.Len(t, s.tenants["new"].Layout.Partitions(), 1)
}
