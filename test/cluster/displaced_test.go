package cluster

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/server/datadir"
	"github.com/harborlight/tidemark/internal/vfs"
)

// A grownCluster began as one node without --join, which was given one in order to grow. It has three nodes now.
type grownCluster struct {
	*localcluster.Cluster
	feed   *feed
	first  *localcluster.Node
	others []*localcluster.Node
	// oldDisk is a copy of the first node's data folder from when it was alone.
	oldDisk string
}

func growFromOne(t *testing.T, args ...string) grownCluster {
	c := grownCluster{Cluster: start(t, 1, args...), feed: &feed{tenant: "a"}, oldDisk: filepath.Join(t.TempDir(), "old")}
	c.first = c.Nodes[0]
	c.feed.write(t, c.first.URL)
	c.first.Kill()
	require.NoError(t, c.first.SaveDisk(c.oldDisk))
	dropFlags(c.first, "--join")
	require.NoError(t, c.first.Restart(patiently(t)))
	c.feed.write(t, c.first.URL)
	for range 2 {
		_, err := c.Add(patiently(t))
		require.NoError(t, err)
	}
	c.others = c.Nodes[1:]
	awaitNoMoves(t, c.Nodes...)
	c.feed.write(t, c.first.URL)
	return c
}

// growAtAnotherAddress restarts a single node with a new peer address, and adds two nodes.
func growAtAnotherAddress(t *testing.T, c *localcluster.Cluster) {
	first := c.Nodes[0]
	dropFlags(first, "--join", "--peer-listen")
	first.Peer = localcluster.FreeAddress()
	first.Command = append(first.Command, "--peer-listen", first.Peer)
	require.NoError(t, first.Restart(patiently(t)))
	for range 2 {
		// Add names the first address, so each newcomer is started again with the present one.
		brief, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		n, _ := c.Add(brief)
		cancel()
		n.Kill()
		n.Command = append(n.Command, "--join", first.Peer)
		require.NoError(t, n.Restart(patiently(t)))
	}
	awaitNoMoves(t, c.Nodes...)
}

// loseMachines takes away what the nodes keep outside their data folders, as if they returned on new machines.
func loseMachines(t *testing.T, c *localcluster.Cluster) {
	loseStateDir(t, c.Nodes[0])
}

// loseStateDir moves the folder away in one step. A cluster's nodes share it, so one that runs may write there while it is being emptied.
func loseStateDir(t *testing.T, n *localcluster.Node) {
	if err := os.Rename(n.StateDir(), filepath.Join(t.TempDir(), "lost")); !os.IsNotExist(err) {
		require.NoError(t, err)
	}
}

func dropFlags(n *localcluster.Node, flags ...string) {
	for _, flag := range flags {
		i := slices.Index(n.Command, flag)
		n.Command = slices.Delete(n.Command, i, i+2)
	}
}

// awaitNoMoves waits until each node has saved a catalog in which every group, the catalog's own too, is on these nodes.
func awaitNoMoves(t *testing.T, nodes ...*localcluster.Node) {
	t.Helper()
	settle(t, len(nodes), nodes...)
	eventually(t, func(t *assert.CollectT) {
		for _, n := range nodes {
			saved, err := datadir.Dir{FS: vfs.OS(n.Data)}.Catalog()
			require.NoError(t, err)
			p := saved.Placements[catalog.Group]
			require.False(t, p.Moving)
			require.Len(t, p.Voters, len(nodes))
			for _, voter := range p.Voters {
				require.True(t, slices.ContainsFunc(nodes, func(n *localcluster.Node) bool { return n.ID() == voter.String() }))
			}
		}
	})
}

func awaitLog(t *testing.T, n *localcluster.Node, text string) {
	t.Helper()
	eventually(t, func(t *assert.CollectT) {
		log, err := os.ReadFile(n.Log())
		require.NoError(t, err)
		require.True(t, strings.Contains(string(log), text), "%s has not logged %q", n.Name, text)
	})
}

// awaitRejoin waits until the first node is ready under a new ID, and holds replicas of the cluster again.
func (c grownCluster) awaitRejoin(t *testing.T, formerID string) {
	t.Helper()
	ctx := patiently(t)
	eventually(t, func(t *assert.CollectT) {
		require.NoError(t, c.first.WaitReady(ctx))
		require.NotEqual(t, formerID, c.first.ID())
		require.NotEmpty(t, stateOf(t, c.others[0], c.first.ID()))
	})
	settle(t, 3, c.Nodes...)
	c.feed.write(t, c.first.URL)
	c.feed.check(t, c.Nodes...)
}

// askUntilComplete queries a node from its first moment, ready or not, and fails on a short answer.
func askUntilComplete(t *testing.T, f *feed, n *localcluster.Node) {
	t.Helper()
	for deadline := time.Now().Add(waitLimit); ; time.Sleep(5 * time.Millisecond) {
		if a := f.ask(n.URL, ""); a.status == http.StatusOK && f.judge(t, a) {
			return
		}
		require.True(t, n.Running() && time.Now().Before(deadline), "%s gives no complete answer", n.Name)
	}
}

func TestAWipedFirstNodeRejoinsInsteadOfFoundingACluster(t *testing.T) {
	t.Parallel()
	c := growFromOne(t)
	formerID := c.first.ID()
	c.first.Kill()
	loseMachines(t, c.Cluster)
	require.NoError(t, c.first.Wipe())
	require.NoError(t, c.first.Start())
	askUntilComplete(t, c.feed, c.first)
	c.awaitRejoin(t, formerID)
}

// Once its replicas have been rebuilt elsewhere, no log has a reason to call it.
func TestAWipedFirstNodeRejoinsThoughItHasBeenDeadForLong(t *testing.T) {
	t.Parallel()
	c := growFromOne(t, "--dead-after", "3s")
	c.first.Kill()
	_, err := c.Add(patiently(t))
	require.NoError(t, err)
	awaitNoMoves(t, c.Nodes[1:]...)
	time.Sleep(7 * time.Second) // The logs go on calling a former neighbour for five seconds.
	loseMachines(t, c.Cluster)
	require.NoError(t, c.first.Wipe())
	require.NoError(t, c.first.Start())
	askUntilComplete(t, c.feed, c.first)
}

// A machine that is restored whole, even with its memory, also has the flags with which it ran alone.
func TestAFirstNodeThatWasRestoredWithItsFlagsKeepsItsWritesAndRejoins(t *testing.T) {
	t.Parallel()
	c, stray := growFromOne(t), &feed{tenant: "a"}
	formerID := c.first.ID()
	c.Kill()
	loseMachines(t, c.Cluster)
	require.NoError(t, c.first.RestoreDisk(c.oldDisk))
	dropFlags(c.first, "--join")
	require.NoError(t, c.first.Restart(patiently(t)))
	stray.write(t, c.first.URL)
	a := team{t: t, id: "a", url: c.first.URL}
	a.must("PUT", "/api/v1/dashboards/shop", `{"title": "The shop"}`)
	c.first.Kill()
	require.NoError(t, c.first.Restart(patiently(t)))
	for _, n := range c.others {
		require.NoError(t, n.Start())
	}
	c.awaitRejoin(t, formerID)
	awaitLog(t, c.first, filepath.Join(c.first.Data, "kept/1"))
	require.Contains(t, call("GET", c.first.URL+"/metrics", "").body, "tidemark_kept_disks 1\n")

	// The operator does what the runbook says.
	rescue := start(t, 1).Nodes[0]
	rescue.Kill()
	require.NoError(t, rescue.RestoreDisk(filepath.Join(c.first.Data, "kept/1")))
	require.NoError(t, rescue.Restart(patiently(t)))
	place := t.TempDir()
	shell{node: rescue}.run(t, "backup "+place, 0, "1 tenant")
	shell{node: c.first}.run(t, "restore "+place, 0, "points")
	c.feed.acked = slices.Sorted(slices.Values(append(c.feed.acked, stray.acked...)))
	c.feed.check(t, c.Nodes...)
	require.Contains(t, a.call("GET", "/api/v1/dashboards/shop", "").body, "The shop")
}

// With neither its disk nor its flags, a node on loopback is a plain "tidemark serve".
func TestANewDatabaseAtAMembersAddressMixesNothingWithItsCluster(t *testing.T) {
	t.Parallel()
	c, stray := growFromOne(t), &feed{tenant: "a"}
	asMember := slices.Clone(c.first.Command)
	c.first.Kill()
	require.NoError(t, c.first.Wipe())
	dropFlags(c.first, "--join")
	require.NoError(t, c.first.Restart(patiently(t)))
	stray.write(t, c.first.URL)
	c.feed.write(t, c.others[0].URL)
	c.feed.check(t, c.others...)

	c.first.Kill()
	alone := c.first.Command
	c.first.Command = asMember
	said, err := c.first.Try(patiently(t), asMember[0])
	require.Error(t, err)
	require.Contains(t, said, "belongs to cluster")
	c.first.Command = alone
	require.NoError(t, c.first.Restart(patiently(t)))
	stray.check(t, c.first)
}

// A copy of a running node's disk ends where no run did, here in a torn write.
func TestAFirstNodeRejoinsFromACopyOfItsRunningDiskOnTheSameMachine(t *testing.T) {
	t.Parallel()
	requireRejoinFromRunningCopy(t, growFromOne(t))
}

// A single node listens for peers on loopback by default, so most get another peer address in order to grow.
func TestAFirstNodeRejoinsFromARunningCopyThatHadAnotherPeerAddress(t *testing.T) {
	t.Parallel()
	c := grownCluster{Cluster: start(t, 1), feed: &feed{tenant: "a"}, oldDisk: filepath.Join(t.TempDir(), "old")}
	c.first = c.Nodes[0]
	c.feed.write(t, c.first.URL)
	c.first.Kill()
	require.NoError(t, c.first.SaveDisk(c.oldDisk))
	growAtAnotherAddress(t, c.Cluster)
	c.others = c.Nodes[1:]
	requireRejoinFromRunningCopy(t, c)
}

func TestAFirstNodeRejoinsFromARunningCopyThoughItHasMovedSinceItGrew(t *testing.T) {
	t.Parallel()
	c := growFromOne(t)
	c.first.Stop()
	dropFlags(c.first, "--peer-listen")
	c.first.Peer = localcluster.FreeAddress()
	c.first.Command = append(c.first.Command, "--peer-listen", c.first.Peer)
	require.NoError(t, c.first.Restart(patiently(t)))
	awaitNoMoves(t, c.Nodes...)
	requireRejoinFromRunningCopy(t, c)
}

func requireRejoinFromRunningCopy(t *testing.T, c grownCluster) {
	formerID := c.first.ID()
	startFromRunningCopy(t, c)
	c.awaitRejoin(t, formerID)
	require.DirExists(t, filepath.Join(c.first.Data, "kept/1/node/log"))
}

func startFromRunningCopy(t *testing.T, c grownCluster) {
	c.first.Kill()
	require.NoError(t, c.first.RestoreDisk(c.oldDisk))
	segments, err := filepath.Glob(filepath.Join(c.first.Data, "node/log/wal/*.wal"))
	require.NoError(t, err)
	last := slices.Max(segments)
	whole, err := os.ReadFile(last)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(last, append(whole, 1), 0o600))
	require.NoError(t, c.first.Start())
}

// Senders drop their data on a 401.
func TestANodeThatIsAloneDoesNotCallATokenWrongThatItMayHaveForgotten(t *testing.T) {
	t.Parallel()
	n, old := startGuarded(t, 1).Nodes[0], filepath.Join(t.TempDir(), "old")
	write := func(token string) int { return post(n.URL, remoteWrite(), bearer(token)...).status }
	n.Kill()
	require.NoError(t, n.SaveDisk(old))
	require.NoError(t, n.Restart(patiently(t)))
	token, revoked := issue(t, n.URL, "a", "write"), issue(t, n.URL, "a", "write")
	require.Equal(t, http.StatusNoContent, call("DELETE", n.URL+"/admin/tokens/"+revoked.ID, "", bearer(adminToken)...).status)
	for _, wrong := range []string{revoked.Token, token.Token + "x", "tm_x_x", "a guess"} {
		require.Equal(t, http.StatusUnauthorized, write(wrong), wrong)
	}

	for _, forget := range []func() error{func() error { return n.RestoreDisk(old) }, n.Wipe} {
		n.Kill()
		require.NoError(t, forget())
		require.NoError(t, n.Restart(patiently(t)))
		require.Equal(t, http.StatusServiceUnavailable, write(token.Token))
	}
}

func TestAnOldDiskWithJoinWaitsForPeersThatAreDown(t *testing.T) {
	t.Parallel()
	c := growFromOne(t)
	formerID := c.first.ID()
	c.Kill()
	loseMachines(t, c.Cluster)
	require.NoError(t, c.first.RestoreDisk(c.oldDisk))
	c.first.Command = append(c.first.Command, "--join", c.others[0].Peer+","+c.others[1].Peer)
	require.NoError(t, c.first.Start())
	eventually(t, func(t *assert.CollectT) { require.NotZero(t, call("GET", c.first.URL+"/-/healthy", "").status) })
	require.Equal(t, http.StatusServiceUnavailable, c.feed.send(c.first.URL, time.Now().UnixMilli()).status)
	for _, n := range c.others {
		require.NoError(t, n.Start())
	}
	askUntilComplete(t, c.feed, c.first)
	c.awaitRejoin(t, formerID)
}

func TestADiskOlderThanEveryMemberRejoins(t *testing.T) {
	t.Parallel()
	c, f := start(t, 3), &feed{tenant: "a"}
	n, old := c.Nodes[0], filepath.Join(t.TempDir(), "old")
	f.write(t, n.URL)
	n.Kill()
	require.NoError(t, n.SaveDisk(old))
	for _, replaced := range c.Nodes {
		replaced.Kill()
		require.NoError(t, replaced.Wipe())
		require.NoError(t, replaced.Restart(patiently(t)))
		awaitNoMoves(t, c.Nodes...)
	}
	f.write(t, n.URL)

	c.Kill()
	require.NoError(t, n.RestoreDisk(old))
	require.NoError(t, n.Start())
	awaitLog(t, n, "give --join a present member")
	for _, other := range c.Nodes[1:] {
		require.NoError(t, other.Start())
	}
	askUntilComplete(t, f, n)
	require.NoError(t, n.WaitReady(patiently(t)))
	settle(t, 3, c.Nodes...)
}

func TestAStrangerCannotDisplaceASingleNode(t *testing.T) {
	t.Parallel()
	t.Run("it lacks the secret", func(t *testing.T) {
		t.Parallel()
		c, f := growFromOne(t, "--cluster-secret", "the-secret-of-the-strangers"), &feed{tenant: "b"}
		c.first.Kill()
		loseMachines(t, c.Cluster)
		require.NoError(t, c.first.Wipe())
		dropFlags(c.first, "--join")
		c.first.Command = append(c.first.Command, "--cluster-secret", "the-secret-of-another-owner")
		require.NoError(t, c.first.Restart(patiently(t)))
		f.write(t, c.first.URL)
		f.check(t, c.first)
		require.Len(t, decode[[]nodeStatus](t, call("GET", c.first.URL+"/admin/nodes", "")), 1)
	})
	t.Run("it claims the address later", func(t *testing.T) {
		t.Parallel()
		n, f := start(t, 1).Nodes[0], &feed{tenant: "a"}
		f.write(t, n.URL)
		strangers := start(t, 2)
		liar := strangers.Nodes[1]
		liar.Kill()
		// At its former address the other stranger could reconnect to it, and would then have no need to call the one that it claims.
		liar.Command = append(liar.Command, "--peer-listen", localcluster.FreeAddress(), "--advertise", n.Peer)
		require.NoError(t, liar.Start())
		awaitLog(t, n, "ignoring")
		f.write(t, n.URL)
		f.check(t, n)
	})
}
