//go:build slow

package cluster

import (
	"context"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAFirstNodeThatHasForgottenGivesNoShortAnswer(t *testing.T) {
	t.Parallel()
	for name, forget := range forgetfulDisks() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := growFromOne(t)
			formerID := c.first.ID()
			c.Kill()
			loseMachines(t, c.Cluster)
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

// startFirstAlone starts the first node while the others are down, and fails if it gives a short answer.
func (c grownCluster) startFirstAlone(t *testing.T) {
	require.NoError(t, c.first.Start())
	for deadline := time.Now().Add(15 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if got, complete := countAllOnce(c.first, "cpu.load", "X-Scope-OrgID", "a"); complete {
			require.Equal(t, len(c.feed.acked)*feedSeries, got, "points in an answer that is marked complete")
		}
	}
}

// A single node listens for peers on loopback by default, so it needs another peer address in order to grow.
func TestAFirstNodeThatGrewAtAnotherAddressGivesNoShortAnswer(t *testing.T) {
	t.Parallel()
	c, f := start(t, 1), &feed{tenant: "a"}
	first := c.Nodes[0]
	f.write(t, first.URL)
	first.Stop()
	growAtAnotherAddress(t, c)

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

func TestANodeGrowsOnlyWithFlagsThatOutliveItsDisk(t *testing.T) {
	t.Parallel()
	c, f := start(t, 1), &feed{tenant: "a"}
	first := c.Nodes[0]
	f.write(t, first.URL)
	first.Stop()
	brief, cancel := context.WithCancel(t.Context())
	cancel()
	var peers []string
	for range 2 {
		n, _ := c.Add(brief) // It is not ready yet.
		peers = append(peers, n.Peer)
	}
	dropFlags(first, "--join")
	require.NoError(t, first.Restart(patiently(t)))
	eventually(t, func(t *assert.CollectT) { require.NotEmpty(t, logLines(c.Nodes[1], "msg=ready", "lets no node")) })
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

// The first node's --join names only the second, whose empty disk makes it look like the newcomer that it once was.
func TestAnOldDiskDoesNotGrowASecondTimeOnTheSameMachine(t *testing.T) {
	t.Parallel()
	c := growFromOne(t)
	c.Kill()
	require.NoError(t, c.first.RestoreDisk(c.oldDisk))
	require.NoError(t, c.others[0].Wipe())
	require.NoError(t, c.others[0].Start())
	c.startFirstAlone(t)
	awaitLog(t, c.first, "from before its cluster grew")
	shell{node: c.first}.run(t, "init --grow", 3, "has grown since")

	require.NoError(t, c.others[1].Start())
	awaitLog(t, c.first, "kept/1")
}

func TestAnOldDiskWithoutJoinIsServedOnlyOnceItsProgressFileIsDeleted(t *testing.T) {
	t.Parallel()
	c := growFromOne(t)
	c.Kill()
	require.NoError(t, c.first.RestoreDisk(c.oldDisk))
	dropFlags(c.first, "--join")
	c.startFirstAlone(t)
	awaitLog(t, c.first, c.first.StateDir())

	c.first.Kill()
	loseMachines(t, c.Cluster)
	require.NoError(t, c.first.Restart(patiently(t)))
	(&feed{tenant: c.feed.tenant, acked: c.feed.acked[:1]}).check(t, c.first)
}

// The two have the same disks and flags as when the cluster first grew, so only the operator can tell.
func TestASingleNodesDiskOnANewMachineGrowsOnlyOnTheOperatorsWord(t *testing.T) {
	t.Parallel()
	c := growFromOne(t)
	c.Kill()
	loseMachines(t, c.Cluster)
	require.NoError(t, c.first.RestoreDisk(c.oldDisk))
	require.NoError(t, c.others[0].Wipe())
	require.NoError(t, c.others[0].Start())
	c.startFirstAlone(t)
	awaitLog(t, c.first, "tidemark init --grow")
	shell{node: c.others[0]}.run(t, "init --grow", 1, "has an empty disk")
	shell{node: c.first}.run(t, "init --grow", 0)
	require.NoError(t, c.others[0].WaitReady(patiently(t)))
	(&feed{tenant: c.feed.tenant, acked: c.feed.acked[:1]}).check(t, c.first, c.others[0])
}

// The points that only the first node had are lost, so no answer that needs them may be marked complete.
func TestAnOldDiskWithTheOnlyReplicasIsKeptAndGivesNoShortAnswer(t *testing.T) {
	t.Parallel()
	c, f, old := start(t, 1, "--replicas", "1"), &feed{tenant: "a"}, filepath.Join(t.TempDir(), "old")
	first := c.Nodes[0]
	f.write(t, first.URL)
	first.Kill()
	require.NoError(t, first.SaveDisk(old))
	require.NoError(t, first.Restart(patiently(t)))
	for range 2 {
		_, err := c.Add(patiently(t))
		require.NoError(t, err)
	}
	settle(t, 1, c.Nodes...)
	f.write(t, first.URL)

	first.Kill()
	require.NoError(t, first.RestoreDisk(old))
	require.NoError(t, first.Start())
	awaitLog(t, first, "kept/1")
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		for _, n := range c.Nodes {
			if a := f.ask(n.URL, ""); a.status == http.StatusOK {
				f.judge(t, a)
			}
		}
	}
}

// forgetfulDisks are the two ways for the first node to forget that its cluster has grown.
func forgetfulDisks() map[string]func(grownCluster) error {
	return map[string]func(grownCluster) error{
		"wiped":    func(c grownCluster) error { return c.first.Wipe() },
		"old disk": func(c grownCluster) error { return c.first.RestoreDisk(c.oldDisk) },
	}
}

func TestAMemberDoesNotStartWithFlagsThatWouldMakeItASecondDatabase(t *testing.T) {
	t.Parallel()
	c := start(t, 2)
	n := c.Nodes[0]
	n.Stop()
	dropFlags(n, "--join")
	serve := exec.CommandContext(patiently(t), n.Command[0], n.Command[1:]...)
	serve.Env = []string{"XDG_STATE_HOME=" + t.TempDir()}
	said, err := serve.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(said), "start it with --cluster-id "+c.ID)
	n.Command = append(n.Command, "--cluster-id", c.ID)
	require.NoError(t, n.Restart(patiently(t)))
}
