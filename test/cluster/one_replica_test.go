//go:build slow

package cluster

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// An onlyReplica is a node of a cluster with --replicas 1, and a tenant whose points are all on that node.
type onlyReplica struct {
	*localcluster.Node
	cluster *localcluster.Cluster
	feed    *feed
}

// startOnlyReplica starts four nodes, of which three hold the catalog, and chooses one that does or the one that does not.
func startOnlyReplica(t *testing.T, ofCatalog bool) onlyReplica {
	c := clustertest.Start(t, localcluster.Config{Nodes: 4, Partitions: 4, Replicas: 1})
	n := c.Nodes[slices.IndexFunc(c.Nodes, func(n *localcluster.Node) bool { return holdsCatalog(t, n) == ofCatalog })]
	partitions := decode[[]partitionStatus](t, call("GET", n.URL+"/admin/partitions", ""))
	for i := range 200 {
		f := &feed{tenant: "t" + strconv.Itoa(i)}
		status := decode[tenantStatus](t, call("PUT", n.URL+"/admin/tenants/"+f.tenant, `{"partitions": 1}`))
		if slices.Contains(partitions[status.PartitionIDs[0]].Replicas, n.ID()) {
			f.write(t, n.URL)
			return onlyReplica{n, c, f}
		}
	}
	require.FailNow(t, "the node has no partition")
	return onlyReplica{}
}

// outdate saves the node's disk, has it acknowledge one more write, and then kills it and puts that disk back.
func (n onlyReplica) outdate(t *testing.T, save func(*testing.T, *localcluster.Node) (restore func())) {
	n.Stop()
	restore := save(t, n.Node)
	require.NoError(t, n.Restart(patiently(t)))
	n.feed.write(t, n.URL)
	time.Sleep(4 * time.Second) // Its peers and its progress file have saved how far it has come.
	n.Kill()
	restore()
}

// copyToNewMachine is like snapshotMachine, but gives back copies of the files.
func copyToNewMachine(t *testing.T, n *localcluster.Node) (restore func()) {
	old := filepath.Join(t.TempDir(), "old")
	require.NoError(t, n.SaveDisk(old))
	return func() {
		require.NoError(t, n.RestoreDisk(old))
		loseStateDir(t, n)
	}
}

// askUntil queries the node, and fails on a short answer that calls itself complete.
func (n onlyReplica) askUntil(t *testing.T, done func() bool) {
	t.Helper()
	require.True(t, comesTrue(waitLimit, func() bool {
		got, complete := countAllOnce(n.Node, "cpu.load", "X-Scope-OrgID", n.feed.tenant)
		require.False(t, complete && got < len(n.feed.acked)*feedSeries, "%d points in an answer that is marked complete", got)
		return done()
	}), "the node has neither stopped nor begun to wait")
}

func (n onlyReplica) awaitRefusal(t *testing.T) {
	t.Helper()
	n.askUntil(t, func() bool { return !n.Running() })
	awaitLog(t, n.Node, "restore a backup")
	n.Kill()
}

func (n onlyReplica) waits() bool {
	return len(logLines(n.Node, "only nodes that are silent can tell")) > 0
}

func TestAnOnlyReplicaThatWasRolledBackStopsThoughTheOthersAreDown(t *testing.T) {
	t.Parallel()
	n := startOnlyReplica(t, true)
	n.outdate(t, snapshotVolume)
	n.cluster.Kill()
	require.NoError(t, n.Start())
	n.awaitRefusal(t)

	// The operator accepts the loss, and does as the error says.
	files, _ := filepath.Glob(filepath.Join(n.StateDir(), "*", "progress-*"))
	named := slices.IndexFunc(files, func(file string) bool { return len(logLines(n.Node, file)) > 0 })
	require.NoError(t, os.Remove(files[named]))
	require.NoError(t, n.Start())
	n.feed.acked = n.feed.acked[:1]
	askUntilComplete(t, n.feed, n.Node)
}

func TestACopyOfAnOnlyReplicaWaitsForTheOthers(t *testing.T) {
	t.Parallel()
	for name, ofCatalog := range map[string]bool{"it holds the catalog": true, "it shares no log": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startOnlyReplica(t, ofCatalog)
			n.outdate(t, copyToNewMachine)
			n.cluster.Kill()
			require.NoError(t, n.Start())
			n.askUntil(t, n.waits)
			for _, other := range without(n.cluster.Nodes, n.Node) {
				require.NoError(t, other.Start())
			}
			n.awaitRefusal(t)
		})
	}
}

func TestAnOnlyReplicaThatWasMovedServesOnceTheOthersHaveAnswered(t *testing.T) {
	t.Parallel()
	n := startOnlyReplica(t, false)
	n.cluster.Kill()
	copyToNewMachine(t, n.Node)()
	require.NoError(t, n.Start())
	n.askUntil(t, n.waits)
	for _, other := range without(n.cluster.Nodes, n.Node) {
		require.NoError(t, other.Start())
	}
	eventually(t, func(t *assert.CollectT) { require.Equal(t, http.StatusOK, call("GET", n.URL+"/-/ready", "").status) })
	n.feed.write(t, n.URL)
	n.feed.check(t, n.Node)
}

func TestAnOnlyReplicaThatSharesNoLogIsFoundOldByTheOthers(t *testing.T) {
	t.Parallel()
	n := startOnlyReplica(t, false)
	n.outdate(t, snapshotMachine)
	require.NoError(t, n.Start())
	n.awaitRefusal(t)
}

func reboot(t *testing.T, n *localcluster.Node) { require.NoError(t, os.RemoveAll(n.RuntimeDir())) }

// The node has the same disks as after a power cut at the moment of the snapshot, so only another node can tell.
func TestAnOnlyReplicaWhoseMachineWasRolledBackGivesNoShortAnswer(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ ofCatalog, reboots bool }{{true, true}, {false, true}, {true, false}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			n := startOnlyReplica(t, c.ofCatalog)
			n.outdate(t, snapshotMachine)
			n.cluster.Kill()
			if c.reboots {
				reboot(t, n.Node)
			}
			// The wait must leave nothing behind that the next start takes for proof.
			for range 2 {
				n.Kill()
				require.NoError(t, os.Truncate(n.Log(), 0))
				require.NoError(t, n.Start())
				n.askUntil(t, n.waits)
			}
			require.Equal(t, http.StatusServiceUnavailable, n.feed.send(n.URL, time.Now().UnixMilli()).status)
			for _, other := range without(n.cluster.Nodes, n.Node) {
				require.NoError(t, other.Start())
			}
			n.awaitRefusal(t)
		})
	}
}

func TestAnOnlyReplicaNeedsOneOtherNodeAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for _, ofCatalog := range []bool{true, false} {
		t.Run(fmt.Sprint("it holds the catalog: ", ofCatalog), func(t *testing.T) {
			t.Parallel()
			n := startOnlyReplica(t, ofCatalog)
			others := without(n.cluster.Nodes, n.Node)
			witness := others[slices.IndexFunc(others, func(other *localcluster.Node) bool { return holdsCatalog(t, other) })]
			// The catalog will have no majority, so the node's own copy must know the tenant.
			eventually(t, func(ct *assert.CollectT) { require.Contains(ct, savedCatalog(t, n.Node).Tenants, n.feed.tenant) })
			n.cluster.Kill()
			reboot(t, n.Node)
			require.NoError(t, n.Start())
			require.NoError(t, witness.Start())
			askUntilComplete(t, n.feed, n.Node)
			n.feed.write(t, n.URL)
			n.feed.check(t, n.Node)
		})
	}
}
