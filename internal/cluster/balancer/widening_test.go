package balancer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/cluster/statuspoll"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A grower is a tenant whose series the policy watches.
type grower struct {
	view
	*policy
	t        *testing.T
	tenant   *tenant.Tenant
	others   int // the series of all other tenants
	forecast int
}

func newGrower(t *testing.T, nodes, partitions int) *grower {
	settings := tenant.Defaults()
	settings.Partitions = partitions
	g := &grower{view: healthy(t, nodes), policy: newPolicy(time.Minute), t: t, tenant: tenant.New("a", settings, 1, 12)}
	g.cluster.Partitions = 512
	return g
}

// after returns the shard size that the tenant is given once it has had so many series for a time, or 0.
func (g *grower) after(d time.Duration, series int) int {
	usage := map[string]statuspoll.Usage{"a": {Series: series}, "b": {Series: g.others}}
	g.groups[multiraft.Group(g.tenant.Layout.First())] = statuspoll.Group{Replica: statuspoll.Replica{Usage: usage}}
	return g.reshardings(g.view, []*tenant.Tenant{g.tenant}, func(string) int { return g.forecast }, d)["a"].shardSize
}

func TestATenantIsReshardedForStayingLargeAndNotForABurst(t *testing.T) {
	g := newGrower(t, 3, 1)
	for range 5 {
		require.Zero(t, g.after(45*time.Minute, g.tenant.Settings.MaxSeries+20_000))
		require.Zero(t, g.after(time.Minute, 1000))
	}
	require.Zero(t, g.after(24*time.Hour, 250_000))
	require.Zero(t, g.after(time.Hour, 300_000))
	require.Equal(t, 4, g.after(time.Hour, 300_000))

	g = newGrower(t, 3, 1)
	require.Zero(t, g.after(47*time.Minute, g.tenant.Settings.MaxSeries))
	require.Equal(t, 16, g.after(time.Minute, g.tenant.Settings.MaxSeries), "at the default limit it waits 48 minutes")

	g = newGrower(t, 3, 8)
	require.Zero(t, g.after(2*time.Minute, 80_000_000))
	require.Equal(t, 512, g.after(time.Minute, 80_000_000), "forty times too large, so it waits three minutes, and gets all partitions")
}

func TestATenantIsNotReshardedWhileItsPartitionsAreASmallPartOfANode(t *testing.T) {
	g := newGrower(t, 3, 1)
	g.others = 20_000_000
	require.Zero(t, g.after(24*time.Hour, 2_000_000))
	g.others = 10_000_000
	require.Equal(t, 4, g.after(24*time.Hour, 2_000_000))
}

func TestANarrowTenantThatPassesTheDefaultLimitDoesNotWait(t *testing.T) {
	g := newGrower(t, 3, 1)
	g.others = 10_000_000
	require.Equal(t, 4, g.after(time.Second, 2_200_000))

	require.Positive(t, newGrower(t, 3, 7).after(time.Second, 7*2_200_000))
	require.Zero(t, newGrower(t, 3, 7).after(time.Second, 7*2_000_000))
	require.Zero(t, newGrower(t, 3, 8).after(time.Second, 8*2_200_000), "it is not narrow")
}

func TestANarrowTenantDoesNotWaitOnFullNodesWhileOthersHaveRoom(t *testing.T) {
	g := newGrower(t, 6, 1)
	own := g.placements[multiraft.Group(g.tenant.Layout.First())].Voters
	require.Zero(t, g.after(time.Second, 500_000))
	g.reports[own[1]] = statuspoll.Report{ShortOfMemory: true}
	require.Zero(t, g.after(time.Second, 1000), "it is not the cause")
	require.Equal(t, 4, g.after(time.Second, 500_000))
	g.others = 600_000
	require.Zero(t, g.after(time.Second, 500_000), "a neighbour has filled the node")
	g.others = 0
	for id := range g.reports {
		g.reports[id] = statuspoll.Report{ShortOfMemory: true}
	}
	require.Zero(t, g.after(time.Second, 500_000), "making its series again would only take more memory")
}

func TestATenantThatGrowsIntoARaisedLimitIsReshardedWhileThatIsCheap(t *testing.T) {
	at := func(series, forecast int) int {
		g := newGrower(t, 3, 4)
		g.tenant.Settings.MaxSeries, g.forecast = 12_000_000, forecast
		return g.after(time.Minute, series)
	}
	require.Zero(t, at(2_000_000, 12), "the limit alone proves nothing")
	require.Equal(t, 12, at(2_200_000, 12))
	require.Zero(t, at(2_200_000, 7), "too little would be gained")
	require.Zero(t, at(7_000_000, 12), "it has done most of its growing")
}
