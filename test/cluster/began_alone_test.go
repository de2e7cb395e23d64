//go:build slow

package cluster

import (
	"context"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

// The first node returns with a copy of its disk from when it was alone, while the others are down. It acknowledges a
// dashboard. When the others return, it must keep its disk, as it does after a point, a rule or a setting.
func TestADashboardSavedAloneIsNotThrownAway(t *testing.T) {
	t.Parallel()
	c := growFromOne(t)
	c.Kill()
	loseMachines(t, c.Cluster)
	require.NoError(t, c.first.RestoreDisk(c.oldDisk))
	require.NoError(t, c.first.Restart(patiently(t)))
	m := team{t: t, id: "a", url: c.first.URL}
	m.must("PUT", "/api/v1/dashboards/shop", `{"title": "The shop"}`)

	for _, n := range c.others {
		require.NoError(t, n.Start())
	}
	eventually(t, func(t *assert.CollectT) {
		require.NotEmpty(t, logLines(c.first, "rejoining as a new node", "this node has stopped serving"))
	})
	if rejoined := logLines(c.first, "rejoining as a new node"); rejoined != nil {
		require.NoError(t, c.WaitReady(patiently(t)))
		settle(t, 3, c.Nodes...)
		time.Sleep(5 * time.Second)
		kept, _ := filepath.Glob(c.first.Data + "/discarded/*")
		require.Equal(t, http.StatusOK, m.call("GET", "/api/v1/dashboards/shop", "").status, "%q; folders kept: %d", rejoined, len(kept))
	}
}

// On loopback a node may grow without a --join, and then only its peers file says that it has.
func TestAFirstNodeThatHasForgottenGivesNoShortAnswer(t *testing.T) {
	t.Parallel()
	for name, forget := range forgetfulDisks() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := growFromOne(t)
			formerID := c.first.ID()
			c.Kill()
			require.NoError(t, forget(c))
			c.startFirstAlone(t)
			for _, n := range c.others {
				require.NoError(t, n.Start())
			}
			askUntilComplete(t, c.feed, c.first)
			c.awaitRejoin(t, formerID)
		})
	}
}

func TestAFirstNodeOnANewMachineGivesNoShortAnswer(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "L12", "points in an answer that is marked complete") {
		return
	}
	c := growFromOne(t)
	c.Kill()
	loseMachines(t, c.Cluster)
	require.NoError(t, c.first.Wipe())
	c.startFirstAlone(t)
}

// startFirstAlone starts the first node while the others are down, and fails if it gives a short answer.
func (c grownCluster) startFirstAlone(t *testing.T) {
	require.NoError(t, c.first.Start())
	for deadline := time.Now().Add(15 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if got, complete := countAllOnce(c.first, "cpu.load", "X-Scope-OrgID", "a"); complete {
			require.Equal(t, len(c.feed.acked)*feedSeries, got, "points in an answer that is marked complete")
		}
	}
}

func TestALocalClusterStartsAfreshOnceAllItsFoldersAreDeleted(t *testing.T) {
	t.Parallel()
	c := growFromOne(t)
	c.Kill()
	require.NoError(t, c.first.Wipe())
	require.NoError(t, c.others[0].Wipe())
	require.NoError(t, c.first.Start())
	awaitLog(t, c.first, "members=["+c.others[1].Peer+"]")
	require.NoError(t, c.others[1].Wipe())
	require.NoError(t, c.first.WaitReady(patiently(t)))
}

// A single node listens for peers on loopback by default, so it needs another peer address in order to grow.
func TestAFirstNodeLearnsFromItsBucketAtAnotherAddress(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	c, f := start(t, 1, "--bucket", "file://"+root), &feed{tenant: "a"}
	first := c.Nodes[0]
	f.write(t, first.URL)
	first.Stop()
	growAtAnotherAddress(t, c)
	awaitObject(t, root+"/catalogs/*", c.Nodes[2].Peer)

	c.Kill()
	loseMachines(t, c)
	require.NoError(t, first.Wipe())
	require.NoError(t, first.Start())
	for deadline := time.Now().Add(15 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if got, complete := countAllOnce(first, "cpu.load", "X-Scope-OrgID", "a"); complete {
			require.Equal(t, feedSeries, got, "points in an answer that is marked complete")
		}
	}
}

// The disk is a copy from just after a recovery, when the node was alone again. It has always had a --join.
func TestAnOldDiskThatListsFormerMembersWaitsForItsJoin(t *testing.T) {
	t.Parallel()
	c, f, old := start(t, 3), &feed{tenant: "a"}, filepath.Join(t.TempDir(), "old")
	n := c.Nodes[0]
	f.write(t, n.URL)
	c.Stop()
	recoverWithout(t, c.Nodes[1:], c.Nodes[:1])
	eventually(t, func(t *assert.CollectT) {
		require.Len(t, decode[[]nodeStatus](t, call("GET", n.URL+"/admin/nodes", "")), 1)
	})
	n.Stop()
	require.NoError(t, n.SaveDisk(old))
	require.NoError(t, n.Start())
	for _, other := range c.Nodes[1:] {
		require.NoError(t, other.Wipe())
		require.NoError(t, other.Start())
	}
	require.NoError(t, c.WaitReady(patiently(t)))
	awaitNoMoves(t, c.Nodes...)
	f.write(t, n.URL)

	c.Kill()
	loseMachines(t, c)
	require.NoError(t, n.RestoreDisk(old))
	require.NoError(t, n.Start())
	for deadline := time.Now().Add(15 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if got, complete := countAllOnce(n, "cpu.load", "X-Scope-OrgID", "a"); complete {
			require.Equal(t, len(f.acked)*feedSeries, got, "points in an answer that is marked complete")
		}
	}
}

func TestADashboardSavedOnAnEmptyDiskIsNotThrownAway(t *testing.T) {
	t.Parallel()
	c := growFromOne(t)
	formerID := c.first.ID()
	c.Kill()
	loseMachines(t, c.Cluster)
	require.NoError(t, c.first.Wipe())
	require.NoError(t, c.first.Restart(patiently(t)))
	const path = "/api/v1/dashboards/mine"
	require.Equal(t, http.StatusOK, call("PUT", c.first.URL+path, `{"title": "mine"}`, "X-Scope-OrgID", "a").status)
	for _, n := range c.others {
		require.NoError(t, n.Start())
	}
	stopped := false
	eventually(t, func(t *assert.CollectT) {
		ready := call("GET", c.first.URL+"/-/ready", "")
		stopped = strings.Contains(ready.body, "belongs to a cluster")
		require.True(t, stopped || (ready.status == http.StatusOK && stateOf(t, c.others[0], ready.header.Get("X-Tidemark-Node")) != ""))
	})
	if !stopped {
		c.awaitRejoin(t, formerID)
		a := call("GET", c.first.URL+path, "", "X-Scope-OrgID", "a")
		require.Equal(t, http.StatusOK, a.status, "the node rejoined by itself, without the dashboard: %s", a.body)
	}
}

// The first node's address is no loopback one by its spelling, though it leads there.
func TestANodeThatOtherMachinesReachGrowsOnlyWithFlagsThatOutliveItsDisk(t *testing.T) {
	t.Parallel()
	c, f := start(t, 1, "--insecure"), &feed{tenant: "a"}
	first := c.Nodes[0]
	f.write(t, first.URL)
	first.Stop()
	dropFlags(first, "--join", "--expect")
	first.Command = append(first.Command, "--advertise", strings.Replace(first.Peer, "127.0.0.1", "LOCALHOST", 1))
	require.NoError(t, first.Restart(patiently(t)))
	brief, cancel := context.WithCancel(t.Context())
	cancel()
	var peers []string
	for range 2 {
		n, _ := c.Add(brief) // It is not ready yet.
		peers = append(peers, n.Peer)
	}
	eventually(t, func(t *assert.CollectT) { require.NotEmpty(t, logLines(c.Nodes[1], "msg=ready", "still looking")) })
	require.NotEmpty(t, logLines(c.Nodes[1], "restart it with a --join"))

	first.Stop()
	first.Command = append(first.Command, "--join", strings.Join(peers, ","))
	require.NoError(t, first.Start())
	require.NoError(t, c.WaitReady(patiently(t)))
	awaitNoMoves(t, c.Nodes...)
	c.Kill()
	loseMachines(t, c)
	require.NoError(t, first.Wipe())
	require.NoError(t, first.Start())
	awaitLog(t, first, "still looking for the cluster")
	require.Equal(t, http.StatusServiceUnavailable, f.ask(first.URL, "").status)
	for _, n := range c.Nodes[1:] {
		require.NoError(t, n.Start())
	}
	askUntilComplete(t, f, first)
}
