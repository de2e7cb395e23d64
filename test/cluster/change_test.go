package cluster

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// during writes and reads through a node while change runs. No write may be refused, and no answer marked.
func during(t *testing.T, f *feed, through *localcluster.Node, change func()) {
	t.Helper()
	done := make(chan struct{})
	go func() {
		defer close(done)
		change()
	}()
	defer func() { <-done }()
	for {
		a := f.send(through.URL, time.Now().UnixMilli())
		require.Equal(t, 2, a.status/100, a.body)
		require.True(t, f.read(t, through.URL), "an answer was marked incomplete")
		select {
		case <-done:
			return
		case <-time.After(300 * time.Millisecond):
		}
	}
}

func TestASingleNodeGrowsAndIsThenRemoved(t *testing.T) {
	t.Parallel()
	c, f := start(t, 1), &feed{tenant: "a"}
	first := c.Nodes[0]
	brief, cancel := context.WithCancel(t.Context())
	cancel()
	_, _ = c.Add(brief) // It restarts the first node, and waits for neither.
	require.NoError(t, first.WaitReady(patiently(t)))
	during(t, f, first, func() {
		require.NoError(t, c.WaitReady(t.Context()))
		for range 2 {
			_, err := c.Add(t.Context())
			require.NoError(t, err)
		}
		settle(t, 3, c.Nodes...)
	})
	rest := c.Nodes[1:]
	during(t, f, rest[0], func() {
		require.Equal(t, http.StatusOK, call("POST", rest[0].URL+"/admin/nodes/"+first.ID()+"/drain", "").status)
		eventually(t, func(t *assert.CollectT) { require.Equal(t, "drained", stateOf(t, rest[0], first.ID())) })
		require.Equal(t, http.StatusOK, call("DELETE", rest[0].URL+"/admin/nodes/"+first.ID(), "").status)
		<-first.Exited()
		first.Kill()
	})
	settle(t, 3, rest...)
	require.Empty(t, stateOf(t, rest[0], first.ID()))
	require.Equal(t, http.StatusConflict, call("DELETE", rest[0].URL+"/admin/nodes/"+rest[1].ID(), "").status)
	f.check(t, rest...)
}

// growUntilUp has two nodes join a single one, and returns the moment that it lists all three as up. Operators take
// that as leave to stop a node.
func growUntilUp(t *testing.T) *localcluster.Cluster {
	c := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 64})
	brief, cancel := context.WithCancel(t.Context())
	cancel()
	for range 2 {
		_, _ = c.Add(brief) // It is not ready yet.
	}
	require.Eventually(t, func() bool {
		return strings.Count(call("GET", c.Nodes[0].URL+"/admin/nodes", "").body, `"state":"up"`) == 3
	}, waitLimit, time.Millisecond)
	return c
}

// The partitions are copied 16 at a time, with pauses between.
func TestNewcomersAreUpOnlyOnceEveryPartitionHasItsReplicas(t *testing.T) {
	t.Parallel()
	c := growUntilUp(t)
	for _, p := range decode[[]partitionStatus](t, call("GET", c.Nodes[0].URL+"/admin/partitions", "")) {
		require.Len(t, p.Replicas, 3, "all nodes are up")
	}
}

func TestNewcomersAreUpOnlyOnceTheyCanDoWithoutTheFirstNode(t *testing.T) {
	t.Parallel()
	c := growUntilUp(t)
	c.Nodes[0].Kill()
	eventually(t, func(t *assert.CollectT) {
		for _, p := range decode[[]partitionStatus](t, call("GET", c.Nodes[1].URL+"/admin/partitions", "")) {
			require.Contains(t, p.Replicas, p.Leader)
		}
	})
}

// The catalog has three replicas on four nodes, however many the partitions have.
func TestANodeThatTheCatalogDoesNotNeedIsUp(t *testing.T) {
	t.Parallel()
	c := start(t, 4, "--replicas", "4")
	eventually(t, func(t *assert.CollectT) {
		for _, n := range c.Nodes {
			require.Equal(t, "up", stateOf(t, c.Nodes[0], n.ID()))
		}
	})
}

func TestADeadNodeIsRebuiltElsewhereAndMayReturn(t *testing.T) {
	t.Parallel()
	c, f := start(t, 5, "--dead-after", "5s"), &feed{tenant: "a"}
	f.write(t, c.Nodes[0].URL)
	for dead := range 2 {
		c.Nodes[dead].Kill()
		settle(t, 3, c.Nodes[dead+1:]...)
	}
	require.Equal(t, "dead", stateOf(t, c.Nodes[4], c.Nodes[0].ID()))
	c.Nodes[2].Kill()
	f.write(t, c.Nodes[4].URL)
	f.check(t, c.Nodes[3:]...)

	for _, n := range c.Nodes[:3] {
		require.NoError(t, n.Start())
	}
	require.NoError(t, c.WaitReady(t.Context()))
	settle(t, 3, c.Nodes...)
	f.check(t, c.Nodes...)
}

func TestAWholeZoneIsLost(t *testing.T) {
	t.Parallel()
	zones := []string{"a", "a", "b", "b", "c", "c"}
	c := clustertest.Start(t, localcluster.Config{Nodes: len(zones), Partitions: 16, Args: func(i int) []string { return []string{"--zone", zones[i]} }})
	f := &feed{tenant: "a"}
	f.write(t, c.Nodes[0].URL)
	c.Nodes[0].Kill()
	c.Nodes[1].Kill()
	f.write(t, c.Nodes[2].URL)
	f.check(t, c.Nodes[2:]...)
	(&feed{tenant: "new"}).write(t, c.Nodes[2].URL)
}

func TestARollingRestartGoesUnnoticed(t *testing.T) {
	t.Parallel()
	c, f := start(t, 3), &feed{tenant: "a"}
	for i, n := range c.Nodes {
		during(t, f, c.Nodes[(i+1)%3], func() {
			n.Stop()
			require.NoError(t, n.Restart(t.Context()))
		})
	}
	f.check(t, c.Nodes...)
}

func TestATenantIsReshardedAndRetriesAreStillStoredOnce(t *testing.T) {
	t.Parallel()
	c, f := start(t, 3), &feed{tenant: "a"}
	settings := c.Nodes[0].URL + "/admin/tenants/a"
	require.Equal(t, http.StatusOK, call("PUT", settings, `{"partitions": 2}`).status)
	require.Equal(t, 2, f.send(c.Nodes[1].URL, time.Now().Add(8*time.Second).UnixMilli()).status/100)
	type tenant struct {
		IDs   []int `json:"partition_ids"`
		Usage struct{ Series int }
	}
	held := int(ownMetric(c.Nodes[0], "tidemark_shard_series"))
	during(t, f, c.Nodes[1], func() {
		require.Equal(t, http.StatusOK, call("PUT", settings, `{"partitions": 16}`).status)
		eventually(t, func(t *assert.CollectT) {
			now := decode[tenant](t, call("GET", settings, ""))
			require.Len(t, now.IDs, 16)
			require.Greater(t, int(ownMetric(c.Nodes[0], "tidemark_shard_series")), max(held, feedSeries)+feedSeries/2, "series have begun anew in other partitions")
			require.Equal(t, feedSeries, now.Usage.Series)
		})
	})
	for _, at := range slices.Clone(f.acked) {
		require.Equal(t, 2, f.send(c.Nodes[2].URL, at).status/100)
	}
	f.check(t, c.Nodes...)
}

func TestAWipedNodeIsFoundThoughItsSeedsHaveLeft(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	n := c.Nodes[2]
	n.Kill()
	require.NoError(t, n.Wipe())
	n.Command[slices.Index(n.Command, "--join")+1] = localcluster.FreeAddress()
	id := savedCatalog(t, c.Nodes[0]).InitialCluster.Cluster.ID
	n.Command = append(n.Command, "--cluster-id", fmt.Sprintf("%016x", id))
	require.NoError(t, n.Start())
	eventually(t, func(t *assert.CollectT) { require.Equal(t, http.StatusOK, call("GET", n.URL+"/-/ready", "").status) })
	require.NoError(t, n.WaitReady(t.Context()))
	settle(t, 3, c.Nodes...)
}
