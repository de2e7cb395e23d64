//go:build slow

package cluster

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// recoverWithOlderCatalog makes a change to a tenant, and then recovers the cluster with a catalog from before it. The
// tenant's first partition goes on from the healthy node, which has lost nothing of that.
func recoverWithOlderCatalog(t *testing.T, change func(team, *localcluster.Node), args ...string) (team, *localcluster.Node) {
	c := start(t, 4, args...)
	healthy := c.Nodes[slices.IndexFunc(c.Nodes, func(n *localcluster.Node) bool { return !holdsCatalog(t, n) })]
	others := without(c.Nodes, healthy)
	behind, lost := others[0], others[1:]
	partitions := decode[[]partitionStatus](t, call("GET", healthy.URL+"/admin/partitions", ""))
	m := team{t: t, url: healthy.URL}
	for i := 0; m.id == ""; i++ {
		name := "t" + strconv.Itoa(i)
		status := decode[tenantStatus](t, call("PUT", healthy.URL+"/admin/tenants/"+name, `{"partitions": 1}`))
		if !slices.Contains(partitions[status.PartitionIDs[0]].Replicas, behind.ID()) {
			m.id = name
		}
	}
	time.Sleep(2 * time.Second)
	behind.Stop()
	forget := keepCatalogCopy(t, healthy)
	change(m, healthy)
	time.Sleep(6 * time.Second)
	c.Stop()
	forget()
	recoverWithout(t, lost, []*localcluster.Node{behind, healthy})
	require.NoError(t, c.WaitReady(patiently(t)))
	eventually(t, func(t *assert.CollectT) {
		require.Len(t, decode[[]nodeStatus](t, call("GET", healthy.URL+"/admin/nodes", "")), 2)
	})
	return m, healthy
}

func TestALaterTenantOutlivesARecoveryThatForgetsTheDeletion(t *testing.T) {
	t.Parallel()
	m, _ := recoverWithOlderCatalog(t, func(m team, _ *localcluster.Node) {
		m.must("POST", "/api/v2/write", "earlier value=1")
		m.must("DELETE", "/admin/tenants/"+m.id, "")
		m.must("POST", "/api/v2/write", "later value=1")
	})
	assert.True(t, comesTrue(20*time.Second, func() bool {
		return strings.Contains(m.call("GET", "/api/v1/query?query=later_value[1h]", "").body, "later_value")
	}), "the later tenant's points cannot be read")
	assert.NotContains(t, m.must("GET", "/api/v1/query?query=earlier_value[1h]", "").body, "earlier_value")
}

// writeHistory raises a tenant's retention, and gives it 100 points that the default would not keep.
func writeHistory(m team, n *localcluster.Node) {
	m.must("PUT", "/admin/tenants/"+m.id, `{"retention_days": 400}`)
	writeHostsAt(m.t, n, m.id, "history", 100, millisAgo(100*24*time.Hour))
}

// sealOnce returns when a node has sealed a new point, and so has had the chance to drop those that have expired.
func sealOnce(m team, n *localcluster.Node) {
	writeHostsAt(m.t, n, m.id, "live", 1, millisAgo(0))
	time.Sleep(5 * time.Second)
	awaitSealed(m.t, n)
}

func TestALaterTenantKeepsItsHistoryThroughARecoveryThatForgetsItsRetention(t *testing.T) {
	t.Parallel()
	m, n := recoverWithOlderCatalog(t, func(m team, n *localcluster.Node) {
		m.must("DELETE", "/admin/tenants/"+m.id, "")
		writeHistory(m, n)
	}, "--block-duration", "2s")
	m.must("PUT", "/admin/tenants/_default", `{"retention_days": 15}`)
	sealOnce(m, n)
	assert.Equal(t, 100, pointsIn(t, n, m.id, "history[200d]"), "before its retention is set again")
	m.must("PUT", "/admin/tenants/"+m.id, `{"retention_days": 400}`)
	assert.Equal(t, 100, pointsIn(t, n, m.id, "history[200d]"))
}

func TestARecoveryThatForgetsARaisedRetentionDropsNoPointUntilTheRetentionsAreConfirmed(t *testing.T) {
	t.Parallel()
	m, n := recoverWithOlderCatalog(t, writeHistory, "--block-duration", "2s")
	keptByDefault := func() int {
		m.must("PUT", "/admin/tenants/"+m.id, `{"retention_days": null}`)
		sealOnce(m, n)
		m.must("PUT", "/admin/tenants/"+m.id, `{"retention_days": 400}`)
		return pointsIn(t, n, m.id, "history[200d]")
	}
	require.Equal(t, 100, keptByDefault())
	m.must("PUT", "/admin/tenants/_default", `{"retention_days": 15}`)
	assert.True(t, comesTrue(waitLimit, func() bool { return keptByDefault() == 0 }), "expired points are never dropped again")
}

// The backup is from before the raise, and is restored on top of what the recovery has left.
func TestARestoreDoesNotConfirmTheRetentionsOfARevivedCatalog(t *testing.T) {
	t.Parallel()
	place := t.TempDir()
	m, n := recoverWithOlderCatalog(t, func(m team, n *localcluster.Node) {
		m.must("PUT", "/admin/tenants/_default", `{"retention_days": 20}`)
		shell{node: n}.run(t, "backup "+place, 0)
		writeHistory(m, n)
	}, "--block-duration", "2s")
	shell{node: n}.run(t, "restore "+place, 0)
	acceptLoss(t, []*localcluster.Node{n}) // The restore has put back the earlier settings.
	sealOnce(m, n)
	m.must("PUT", "/admin/tenants/"+m.id, `{"retention_days": 400}`)
	assert.Equal(t, 100, pointsIn(t, n, m.id, "history[200d]"))
}
