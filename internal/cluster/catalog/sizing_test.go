package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANewTenantGetsThePartitionsThatItsLimitCallsFor(t *testing.T) {
	initial := testInitialCluster()
	for i := range initial.Members {
		initial.Members[i].Roles = []Role{Storage}
		initial.Members[i].Memory = 10e9 // Together they hold two copies of 30 million series.
	}
	c, err := New(Config{}, InitialSnapshot(initial))
	require.NoError(t, err)
	set := func(id, settings string) int {
		require.NoError(t, c.state.apply(Change{Configure: new(c.Sized(*configure(id, settings).Configure))}))
		return c.state.Tenants[id].ShardSize
	}
	require.Equal(t, 8, set("small", `{"max_series": 8000000}`))
	require.Equal(t, 8, set("small", `{"max_series": 12000000}`), "it may have points by now")
	require.Equal(t, 8, set("unlimited", `{"max_series": 0}`))
	require.Equal(t, 8, set("lifted", `{"max_series": 1000000000}`), "that is no forecast")
	require.Equal(t, 4, set("by-hand", `{"max_series": 12000000, "partitions": 4}`))
	require.Equal(t, 13, set("large", `{"max_series": 12500000}`))
	require.Equal(t, 16, set("larger", `{"max_series": 17000000}`), "there are no more")
	require.Equal(t, 8, set("one-too-many", `{"max_series": 12000000}`))
	require.Equal(t, 13, c.ShardSizeFor("large", c.Overrides("large")), "it does not count against itself")
}
