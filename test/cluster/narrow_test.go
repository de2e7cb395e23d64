package cluster

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// All the while, a complete answer must have each acknowledged point once, and each series in one piece.
func TestANewTenantIsNarrowAndWidensThoughItsLeaderIsKilled(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 5, Partitions: 16, Env: []string{clustertest.NarrowTenants}})
	f := &feed{tenant: "a"}
	f.write(t, c.Nodes[0].URL)
	own := statusOfTenant(t, c.Nodes[0], "a").PartitionIDs
	require.Len(t, own, 1)

	var leader int
	eventually(t, func(t *assert.CollectT) {
		id := decode[[]partitionStatus](t, call("GET", c.Nodes[0].URL+"/admin/partitions", ""))[own[0]].Leader
		leader = slices.IndexFunc(c.Nodes, func(n *localcluster.Node) bool { return n.ID() == id })
		require.NotEqual(t, -1, leader)
	})
	victim, others := c.Nodes[leader], slices.Delete(slices.Clone(c.Nodes), leader, leader+1)

	// The balancer sets the fence within about half a second, so the kill comes before or after that.
	killed := make(chan struct{})
	time.AfterFunc(rand.N(time.Second), func() {
		victim.Kill()
		close(killed)
	})
	defer func() { <-killed }()
	// It answers only once the tenant is wide, and may be lost with the catalog's leader.
	var asking sync.WaitGroup
	defer asking.Wait()
	asking.Go(func() {
		eventually(t, func(t *assert.CollectT) {
			require.Equal(t, http.StatusOK, call("PUT", others[1].URL+"/admin/tenants/a", `{"partitions": 4}`).status)
		})
	})
	writeAndRead := func() {
		f.write(t, others[0].URL)
		f.read(t, others[2].URL)
	}
	for deadline := time.Now().Add(waitLimit); len(statusOfTenant(t, others[3], "a").PartitionIDs) < 4; writeAndRead() {
		require.True(t, time.Now().Before(deadline), "the tenant is still narrow")
	}
	// The new span begins five seconds after the fence.
	for end := time.Now().Add(6 * time.Second); time.Now().Before(end); {
		writeAndRead()
	}
	writeAndRead()

	<-killed
	require.NoError(t, victim.Restart(t.Context()))
	eventually(t, func(t *assert.CollectT) { require.Equal(t, 2, f.send(victim.URL, f.acked...).status/100) })
	f.check(t, c.Nodes...)
	eventually(t, func(t *assert.CollectT) {
		held := 0.0
		for _, n := range c.Nodes {
			held += ownMetric(n, "tidemark_shard_series")
		}
		require.Greater(t, held, 3*1.5*feedSeries, "series have begun anew in other partitions")
	})
}
