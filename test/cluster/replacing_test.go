//go:build slow

package cluster

import (
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// A node with an empty disk takes over ten seconds to fetch its replicas, as any does that has more than 1.3 GB to fetch.
// A slow link stands in for that much data.
func TestANodeWithANewDiskIsNotReadyWhileItIsBeingFilled(t *testing.T) {
	t.Parallel()
	c, f := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 1}), &feed{tenant: "a"}
	n, next, last := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	writeBulk(t, n)
	f.write(t, n.URL)
	n.Kill()
	for _, other := range c.Nodes[1:] {
		require.Equal(t, 2, call("POST", other.URL+"/admin/faults", `{"peer_delay_ms": 200, "seconds": 600}`).status/100)
	}
	promotions := func() float64 {
		const name = `tidemark_raft_events_total{event="learner_promoted"}`
		return ownMetric(next, name) + ownMetric(last, name)
	}
	before := promotions()
	require.NoError(t, n.Wipe())
	began := time.Now()
	require.NoError(t, n.Restart(patiently(t)))
	// The catalog and the partition must each have made it a voter. It is listed as up only once its leaders know that the others have heard so.
	assert.GreaterOrEqual(t, promotions()-before, 2.0, "the node is ready after %v", time.Since(began))
	assert.Contains(t, []string{"syncing", "up"}, stateOf(t, last, n.ID()))

	// A rolling restart goes on to the next node.
	next.Stop()
	a := f.send(last.URL, time.Now().UnixMilli())
	assert.Equal(t, 2, a.status/100, a.body)
	eventually(t, func(t *assert.CollectT) { require.Equal(t, "up", stateOf(t, last, n.ID())) })
}

// The same for a node that keeps its disk, but has much to catch up on.
func TestANodeThatWasDownIsNotReadyWhileItIsBehind(t *testing.T) {
	t.Parallel()
	c, f := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 1}), &feed{tenant: "a"}
	n, next, last := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	f.write(t, n.URL)
	n.Stop()
	writeBulk(t, last)
	for _, other := range c.Nodes[1:] {
		require.Equal(t, 2, call("POST", other.URL+"/admin/faults", `{"peer_delay_ms": 200, "seconds": 600}`).status/100)
	}
	began := time.Now()
	require.NoError(t, n.Restart(patiently(t)))
	took := time.Since(began)

	next.Stop()
	a := f.send(last.URL, time.Now().UnixMilli())
	assert.Equal(t, 2, a.status/100, "the node was ready after %v, and then: %s", took, a.body)
}

// writeBulk writes about 110 MB.
func writeBulk(t *testing.T, n *localcluster.Node) {
	first := time.Now().Add(-time.Hour).UnixMilli()
	for batch := range int64(140) {
		series := make([]prompb.TimeSeries, 1000)
		for i := range series {
			series[i].Labels = []prompb.Label{{Name: "__name__", Value: "bulk"}, {Name: "host", Value: strconv.Itoa(i)}}
			for k := range int64(100) {
				series[i].Samples = append(series[i].Samples, prompb.Sample{Timestamp: first + batch*100 + k, Value: rand.Float64()})
			}
		}
		body := remoteWrite(series...)
		eventually(t, func(t *assert.CollectT) { require.Equal(t, 2, post(n.URL, body, "X-Scope-OrgID", "bulk").status/100) })
	}
}

// Copies of three nodes' folders are started at other addresses, with a --join that names only each other, as for a
// rehearsal. Clients talk only to the original, whose nodes are then restarted one at a time.
func TestACopyOfAClusterTakesNoWritesOfTheOriginal(t *testing.T) {
	t.Parallel()
	c, copied, f := start(t, 3), start(t, 3), &feed{tenant: "a"}
	copied.Kill()
	f.write(t, c.Nodes[0].URL)
	c.Stop()
	for i, n := range c.Nodes {
		disk := filepath.Join(t.TempDir(), strconv.Itoa(i))
		require.NoError(t, n.SaveDisk(disk))
		require.NoError(t, copied.Nodes[i].RestoreDisk(disk))
	}
	for _, n := range c.Nodes {
		require.NoError(t, n.Start())
	}
	require.NoError(t, c.WaitReady(patiently(t)))
	time.Sleep(3 * time.Second)
	for _, n := range copied.Nodes {
		require.NoError(t, n.Start())
	}

	short := 0
	work := func() {
		for deadline := time.Now().Add(6 * time.Second); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
			for _, n := range c.Nodes {
				f.send(n.URL, time.Now().UnixMilli())
				if got, complete := countAllOnce(n, "cpu.load", "X-Scope-OrgID", "a"); complete && got < len(f.acked)*feedSeries {
					short++
				}
			}
		}
	}
	time.Sleep(2 * time.Second)
	work()
	t.Logf("short answers before any restart: %d", short)
	for _, n := range c.Nodes {
		n.Stop()
		require.NoError(t, n.Start())
		work()
	}
	assert.Zero(t, short, "short answers that were marked complete")
	copied.Kill()
	for _, n := range c.Nodes {
		assert.Empty(t, logLines(n, "cannot be trusted", "panic"), n.Name)
	}
	var got int
	var complete bool
	for deadline := time.Now().Add(30 * time.Second); !complete && time.Now().Before(deadline); time.Sleep(time.Second) {
		got, complete = countAllOnce(c.Nodes[0], "cpu.load", "X-Scope-OrgID", "a")
	}
	assert.True(t, complete, "the original gives a complete answer once the copy is gone")
	assert.GreaterOrEqual(t, got, len(f.acked)*feedSeries, "points in the original once the copy is gone")
}

// A copy of one node's folder starts while the cluster is down, so it cannot see that it is one.
func TestACopyThatStartedBeforeItsOriginalStops(t *testing.T) {
	t.Parallel()
	c, copied := start(t, 3), start(t, 1).Nodes[0]
	copied.Kill()
	c.Stop()
	require.NoError(t, copied.RestoreDisk(c.Nodes[0].Data))
	copied.Command = append(copied.Command, "--cluster-id", c.ID)
	require.NoError(t, copied.Start())
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, call("GET", copied.URL+"/metrics", "").body, "tidemark_raft")
	})
	copied.Pause()
	for _, n := range c.Nodes {
		require.NoError(t, n.Start())
	}
	require.NoError(t, c.WaitReady(patiently(t)))
	copied.Resume()
	require.True(t, comesTrue(time.Minute, copied.Crashed), "the copy runs on, and is believed at its original's next restart")
	copied.Kill() // Its end was no crash.
	require.NotEmpty(t, logLines(copied, "another --cluster-secret"))
	require.NoError(t, c.WaitReady(patiently(t)))
}

// Two of three nodes are moved to other machines, with their folders. Later the old machines are switched on again.
func TestTheOldFoldersOfNodesThatHaveMovedFormNoMajority(t *testing.T) {
	t.Parallel()
	c, moved, f := start(t, 3), start(t, 2), &feed{tenant: "a"}
	old, stays := c.Nodes[:2], c.Nodes[2]
	moved.Kill()
	f.write(t, stays.URL)
	c.Stop()
	require.NoError(t, stays.Start())
	for i, n := range moved.Nodes {
		require.NoError(t, n.RestoreDisk(old[i].Data))
		n.Command = append(n.Command, "--join", stays.Peer)
		require.NoError(t, n.Start())
	}
	require.NoError(t, moved.WaitReady(patiently(t)))
	eventually(t, func(t *assert.CollectT) {
		for _, n := range moved.Nodes {
			_, listed := savedCatalog(t, stays).MemberAt(n.Peer)
			require.True(t, listed)
		}
	})
	f.write(t, stays.URL)

	for _, n := range old {
		require.NoError(t, n.Start())
	}
	require.True(t, comesTrue(time.Minute, func() bool {
		got, complete := countAllOnce(old[0], "cpu.load", "X-Scope-OrgID", "a")
		require.False(t, complete && got < 2*feedSeries, "%d points in an answer that is marked complete", got)
		return old[0].Crashed() && old[1].Crashed()
	}), "the old nodes run on")
	for _, n := range old {
		n.Kill() // Its end was no crash.
	}
	f.write(t, stays.URL)
	f.check(t, append(moved.Nodes, stays)...)
}

// A node is moved with its folder while a peer is down. That peer then returns together with the old machine, and neither
// reaches the nodes that know of the move.
func TestANodeThatHasMovedIsNotStoppedByAPeerThatMissedTheMove(t *testing.T) {
	t.Parallel()
	c, moved := start(t, 5), start(t, 1).Nodes[0]
	old, behind, rest := c.Nodes[0], c.Nodes[1], c.Nodes[2:]
	moved.Kill()
	behind.Kill()
	old.Stop()
	require.NoError(t, moved.RestoreDisk(old.Data))
	moved.Command = append(moved.Command, "--join", rest[0].Peer)
	require.NoError(t, moved.Start())
	eventually(t, func(t *assert.CollectT) {
		_, listed := savedCatalog(t, moved).MemberAt(moved.Peer)
		require.True(t, listed)
	})
	for _, n := range rest {
		n.Kill()
	}
	require.NoError(t, old.Start())
	require.NoError(t, behind.Start())
	stopped := comesTrue(10*time.Second, moved.Crashed)
	c.Kill()
	moved.Kill() // Its end was no crash.
	require.False(t, stopped, "the node that has rightly moved stops: %q", logLines(moved, "a copy of its folder"))
}

// Two of five nodes start once before their volumes are mounted, and so with empty folders. The operator mounts the
// volumes and restarts them. No disk has lost a byte.
func TestIntactDisksThatHoldAMajorityAreNotThrownAway(t *testing.T) {
	t.Parallel()
	c, f := start(t, 5), &feed{tenant: "a"}
	require.Equal(t, 200, call("PUT", c.Nodes[0].URL+"/admin/tenants/a", `{"partitions": 16}`).status)
	f.write(t, c.Nodes[0].URL)
	byID := map[string]*localcluster.Node{}
	for _, n := range c.Nodes {
		byID[n.ID()] = n
	}
	replicas := decode[[]partitionStatus](t, call("GET", c.Nodes[0].URL+"/admin/partitions", ""))[0].Replicas
	two, asked := []*localcluster.Node{byID[replicas[0]], byID[replicas[1]]}, byID[replicas[2]]
	former := replicas[:2]

	for _, n := range two {
		n.Kill()
	}
	for _, n := range two {
		require.NoError(t, os.Rename(n.Data, n.Data+".volume"))
		require.NoError(t, n.Start())
	}
	eventually(t, func(t *assert.CollectT) {
		for _, id := range former {
			require.Empty(t, stateOf(t, asked, id))
		}
	})
	for _, n := range two {
		n.Kill()
		require.NoError(t, n.Wipe())
		require.NoError(t, os.Rename(n.Data+".volume", n.Data))
	}
	for _, n := range two {
		require.NoError(t, n.Start())
	}

	// The old identities may serve for a moment before they hear that they were replaced.
	time.Sleep(15 * time.Second)
	for deadline := time.Now().Add(60 * time.Second); !f.read(t, asked.URL); time.Sleep(time.Second) {
		if time.Now().After(deadline) {
			leaderless := 0
			for _, p := range decode[[]partitionStatus](t, call("GET", asked.URL+"/admin/partitions", "")) {
				if p.Leader == "" {
					leaderless++
				}
			}
			t.Fatalf("all five nodes run with their disks, yet %d of 16 partitions have no leader, and a write gets %d; %q",
				leaderless, f.send(asked.URL, time.Now().UnixMilli()).status, logLines(two[0], "cannot be trusted"))
		}
	}
}

func TestTwoDrainsAtOnceDoNotLeaveTooFewNodes(t *testing.T) {
	t.Parallel()
	c := start(t, 4)
	for range 20 {
		var statuses [2]int
		var calls sync.WaitGroup
		for i, n := range c.Nodes[:2] {
			calls.Go(func() { statuses[i] = call("POST", n.URL+"/admin/nodes/"+n.ID()+"/drain", "").status })
		}
		calls.Wait()
		require.NotEqual(t, [2]int{http.StatusOK, http.StatusOK}, statuses, "both drains were accepted")
		for _, n := range c.Nodes[:2] {
			eventually(t, func(t *assert.CollectT) {
				require.Equal(t, http.StatusOK, call("POST", n.URL+"/admin/nodes/"+n.ID()+"/resume", "").status)
			})
		}
	}
}

// One partition is stalled, so the refill never ends. The room of the others' old replicas must be free all the same,
// or a disk that is over half full could not hold both.
func TestADiscardedReplicaIsDeletedAsSoonAsItsGroupHasMovedOn(t *testing.T) {
	t.Parallel()
	c, f, old := start(t, 3), &feed{tenant: "a"}, filepath.Join(t.TempDir(), "old")
	n := c.Nodes[0]
	n.Kill()
	require.NoError(t, n.SaveDisk(old))
	require.NoError(t, n.Restart(patiently(t)))
	f.write(t, n.URL)
	n.Kill()
	require.NoError(t, n.RestoreDisk(old))
	require.Equal(t, http.StatusOK, call("POST", c.Nodes[1].URL+"/admin/faults", `{"stall_partition": 3, "seconds": 600}`).status)
	require.NoError(t, n.Start())
	eventually(t, func(t *assert.CollectT) {
		kept, _ := filepath.Glob(n.Data + "/discarded/*/log/groups/*")
		require.Len(t, kept, 1)
		require.Equal(t, "3", filepath.Base(kept[0]))
	})
}
