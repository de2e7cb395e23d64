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
func recoverWithOlderCatalog(t *testing.T, change func(team, *localcluster.Node)) (team, *localcluster.Node) {
	c := start(t, 4)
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
