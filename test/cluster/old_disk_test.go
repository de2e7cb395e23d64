//go:build slow

package cluster

import (
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// snapshotVolume is a snapshot of a stopped node's volume. Unlike a copy, it gives back the very same files.
func snapshotVolume(t *testing.T, n *localcluster.Node) (rollBack func()) {
	kept, contents := filepath.Join(t.TempDir(), "kept"), map[string][]byte{}
	require.NoError(t, fs.WalkDir(os.DirFS(n.Data), ".", func(name string, d fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if d.IsDir() {
			return os.MkdirAll(filepath.Join(kept, name), 0o755)
		}
		if contents[name], err = os.ReadFile(filepath.Join(n.Data, name)); err != nil {
			return err
		}
		return os.Link(filepath.Join(n.Data, name), filepath.Join(kept, name))
	}))
	return func() {
		require.NoError(t, n.Wipe())
		for name, data := range contents {
			require.NoError(t, os.WriteFile(filepath.Join(kept, name), data, 0o644))
		}
		require.NoError(t, os.Rename(kept, n.Data))
	}
}

// snapshotMachine is snapshotVolume for a node that has nothing left outside the volume.
func snapshotMachine(t *testing.T, n *localcluster.Node) (rollBack func()) {
	rollBackVolume := snapshotVolume(t, n)
	return func() {
		rollBackVolume()
		loseStateDir(t, n)
	}
}

// restoreWhileOneLags has one node lag while the other two acknowledge a write. One of those returns with an old disk while
// the other is down. A second write is offered, and then that node returns too.
func restoreWhileOneLags(t *testing.T, save func(*localcluster.Node) (restore func())) (c *localcluster.Cluster, f *feed) {
	c, f = start(t, 3), &feed{tenant: "a"}
	lagging, restored, knowing := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	f.write(t, lagging.URL)
	lagging.Kill()
	restored.Kill()
	restore := save(restored)
	require.NoError(t, restored.Start())
	f.write(t, knowing.URL)
	restored.Kill()
	knowing.Kill()
	restore()
	require.NoError(t, restored.Start())
	require.NoError(t, lagging.Start())
	time.Sleep(10 * time.Second)
	t.Log("the write in between gets", f.send(lagging.URL, time.Now().UnixMilli()).status)
	require.NoError(t, knowing.Start())
	time.Sleep(20 * time.Second)
	return c, f
}

// Only one disk was ever lost, and its files show that they are copies. So nothing need be lost.
func TestACopiedFolderLosesNothing(t *testing.T) {
	t.Parallel()
	c, f := restoreWhileOneLags(t, func(n *localcluster.Node) func() {
		old := filepath.Join(t.TempDir(), "old")
		require.NoError(t, n.SaveDisk(old))
		return func() { require.NoError(t, n.RestoreDisk(old)) }
	})
	f.check(t, c.Nodes...)
	require.NoError(t, c.WaitReady(patiently(t)))
	settle(t, 3, c.Nodes...)
	f.write(t, c.Nodes[1].URL)
	f.check(t, c.Nodes...)
}

// The only node that could find the copy old starts without its volume, and later with it.
func TestACopiedFolderDoesNotTakeAnEmptyNodeForTheOneItAwaits(t *testing.T) {
	t.Parallel()
	c, f, old := start(t, 3), &feed{tenant: "a"}, filepath.Join(t.TempDir(), "old")
	lagging, restored, knowing := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	f.write(t, lagging.URL)
	lagging.Kill()
	restored.Kill()
	require.NoError(t, restored.SaveDisk(old))
	require.NoError(t, restored.Start())
	f.write(t, knowing.URL)
	c.Kill()
	require.NoError(t, restored.RestoreDisk(old))
	require.NoError(t, os.Rename(knowing.Data, knowing.Data+".volume"))
	for _, n := range c.Nodes {
		require.NoError(t, n.Start())
	}
	comesTrue(15*time.Second, func() bool {
		got, complete := countAllOnce(lagging, "cpu.load", "X-Scope-OrgID", "a")
		require.False(t, complete && got < 2*feedSeries, "%d points in an answer that is marked complete", got)
		return complete
	})

	knowing.Kill()
	require.NoError(t, knowing.Wipe())
	require.NoError(t, os.Rename(knowing.Data+".volume", knowing.Data))
	require.NoError(t, knowing.Start())
	// A node whose copy is found old answers 503 until it has joined again, and one that has just started may not listen yet.
	for _, n := range c.Nodes {
		for deadline := time.Now().Add(waitLimit); ; time.Sleep(100 * time.Millisecond) {
			if a := f.ask(n.URL, ""); a.status != 0 && a.status != http.StatusServiceUnavailable && f.judge(t, a) {
				break
			}
			require.True(t, n.Running() && time.Now().Before(deadline), "%s gives no complete answer", n.Name)
		}
	}
}

// The volume is saved just as the lagging node leaves, so only the note of progress outside it shows that it is old.
func TestAVolumeSavedAsANodeLeftLosesNothingOnTheSameMachine(t *testing.T) {
	t.Parallel()
	c, f := restoreWhileOneLags(t, func(n *localcluster.Node) func() { return snapshotVolume(t, n) })
	f.check(t, c.Nodes...)
	require.NoError(t, c.WaitReady(patiently(t)))
	settle(t, 3, c.Nodes...)
	f.write(t, c.Nodes[1].URL)
	f.check(t, c.Nodes...)
}

// Nothing shows that a volume was rolled back, so the log may fork. But then a replica must halt.
func TestAVolumeThatWasRolledBackForksNothingUnnoticed(t *testing.T) {
	t.Parallel()
	c, f := restoreWhileOneLags(t, func(n *localcluster.Node) func() { return snapshotMachine(t, n) })
	halted := 0
	for _, n := range decode[[]struct{ Halted int }](t, call("GET", c.Nodes[0].URL+"/admin/nodes", "")) {
		halted += n.Halted
	}
	t.Log(halted, "replicas have halted")
	if halted == 0 {
		f.check(t, c.Nodes...)
	}
}

// Two of three nodes run, each with the disk that it last wrote, so the cluster must go on.
func TestANodeRestartsWhileAnotherIsDead(t *testing.T) {
	t.Parallel()
	c, f := start(t, 3), &feed{tenant: "a"}
	f.write(t, c.Nodes[0].URL)
	c.Nodes[2].Kill()
	f.write(t, c.Nodes[0].URL)
	c.Nodes[1].Kill()
	require.NoError(t, c.Nodes[1].Start())
	f.write(t, c.Nodes[0].URL)
	f.check(t, c.Nodes[:2]...)
}

// The volume is saved five seconds after the lagging node has left, so it shows that it went on without that node.
func TestAVolumeSavedWhileANodeWasAwayLosesNothing(t *testing.T) {
	t.Parallel()
	c, f := restoreWhileOneLags(t, func(n *localcluster.Node) func() {
		require.NoError(t, n.Restart(patiently(t)))
		time.Sleep(5 * time.Second)
		n.Kill()
		return snapshotMachine(t, n)
	})
	f.check(t, c.Nodes...)
	require.NoError(t, c.WaitReady(patiently(t)))
	settle(t, 3, c.Nodes...)
	f.write(t, c.Nodes[1].URL)
	f.check(t, c.Nodes...)
}

// startBusy starts three nodes, and keeps writing to another tenant through all of them.
func startBusy(t *testing.T) (*localcluster.Cluster, *feed) {
	c, f := start(t, 3), &feed{tenant: "a"}
	var writers sync.WaitGroup
	t.Cleanup(writers.Wait)
	for _, url := range c.URLs() {
		writers.Go(func() {
			for load := (&feed{tenant: "load"}); t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
				load.send(url, time.Now().UnixMilli())
			}
		})
	}
	f.write(t, c.Nodes[0].URL)
	time.Sleep(6 * time.Second)
	return c, f
}

func TestBusyNodesRestartWhileAnotherIsDead(t *testing.T) {
	t.Parallel()
	c, f := startBusy(t)
	c.Nodes[2].Kill()
	for _, i := range []int{1, 0, 1} {
		time.Sleep(5 * time.Second)
		c.Nodes[i].Kill()
		require.NoError(t, c.Nodes[i].Start())
		f.write(t, c.Nodes[0].URL)
	}
	f.check(t, c.Nodes[:2]...)
}

func TestAllBusyNodesEndAndOneStaysDown(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*localcluster.Cluster){"killed": (*localcluster.Cluster).Kill, "stopped": (*localcluster.Cluster).Stop} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, f := startBusy(t)
			end(c)
			require.NoError(t, c.Nodes[0].Start())
			require.NoError(t, c.Nodes[1].Start())
			f.write(t, c.Nodes[0].URL)
			f.check(t, c.Nodes[:2]...)
		})
	}
}

// The only node that heard a starting one to its end returns with an empty disk. Nobody is left to wait for.
func TestANodeDoesNotWaitForAWipedOne(t *testing.T) {
	t.Parallel()
	c, f := startBusy(t)
	c.Nodes[0].Kill()
	f.write(t, c.Nodes[1].URL)
	time.Sleep(5 * time.Second)
	c.Kill()
	require.NoError(t, c.Nodes[2].Wipe())
	for _, n := range c.Nodes {
		require.NoError(t, n.Start())
	}
	require.NoError(t, c.WaitReady(patiently(t)))
	f.write(t, c.Nodes[0].URL)
	f.check(t, c.Nodes...)
}

// A waiting node finds an empty one at a peer's address, because that peer's volume is mounted late.
func TestANodeWhoseVolumeWasLateIsGivenReplicasAgain(t *testing.T) {
	t.Parallel()
	c, f := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 64}), &feed{tenant: "a"}
	away, waiting, late := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	f.write(t, waiting.URL)
	time.Sleep(5 * time.Second)
	c.Kill()
	require.NoError(t, os.Rename(late.Data, late.Data+".volume"))
	require.NoError(t, late.Start())
	require.NoError(t, waiting.Start())
	awaitLog(t, waiting, "only nodes that are silent can tell")
	time.Sleep(2 * time.Second)
	late.Kill()
	require.NoError(t, late.Wipe())
	require.NoError(t, os.Rename(late.Data+".volume", late.Data))
	require.NoError(t, late.Start())
	require.NoError(t, away.Start())
	require.NoError(t, c.WaitReady(patiently(t)))

	spare, err := c.Add(patiently(t))
	require.NoError(t, err)
	settle(t, 3, c.Nodes...)
	eventually(t, func(t *assert.CollectT) {
		partitions := decode[[]partitionStatus](t, call("GET", waiting.URL+"/admin/partitions", ""))
		lateID := late.ID()
		require.True(t, slices.ContainsFunc(partitions, func(p partitionStatus) bool { return !slices.Contains(p.Replicas, lateID) }))
		require.Equal(t, http.StatusOK, call("POST", waiting.URL+"/admin/nodes/"+spare.ID()+"/drain", "").status)
	})
	settle(t, 3, away, waiting, late)
	f.check(t, late)
}

// One of three nodes loses its disk and is refilled. The moment that a partition is listed with three replicas again,
// a second node fails. Two of that partition's three replicas are running, so it must go on.
func TestAPartitionListedWithThreeReplicasSurvivesTheLossOfOne(t *testing.T) {
	t.Parallel()
	c := start(t, 3, "--partitions", "512")
	asked, refilled, second := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	list := func() []partitionStatus {
		return decode[[]partitionStatus](t, call("GET", asked.URL+"/admin/partitions", ""))
	}
	for range 5 {
		settle(t, 3, c.Nodes...)
		time.Sleep(2 * time.Second)
		former := refilled.ID()
		refilled.Kill()
		require.NoError(t, refilled.Wipe())
		require.NoError(t, refilled.Start())

		var whole []int
		for deadline := time.Now().Add(time.Minute); len(whole) == 0; {
			require.True(t, time.Now().Before(deadline), "no partition was refilled")
			for i, p := range list() {
				if len(p.Replicas) == 3 && !slices.Contains(p.Replicas, former) {
					whole = append(whole, i)
				}
			}
		}
		second.Kill()

		time.Sleep(15 * time.Second)
		now, leaderless := list(), 0
		for _, i := range whole {
			if now[i].Leader == "" {
				leaderless++
			}
		}
		require.Zero(t, leaderless, "of %d partitions that were listed with three replicas, %d have no leader", len(whole), leaderless)
		require.NoError(t, second.Start())
		require.NoError(t, c.WaitReady(patiently(t))) // Only this makes ID return the new disk's.
	}
}

func TestANodeThatWaitsForASilentOneSaysSoAndCanBeToldToGoOn(t *testing.T) {
	t.Parallel()
	c, f, moved := start(t, 3), &feed{tenant: "a"}, filepath.Join(t.TempDir(), "moved")
	other, n, dead := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	f.write(t, n.URL)
	dead.Kill()
	n.Stop()
	require.NoError(t, n.SaveDisk(moved))
	require.NoError(t, n.RestoreDisk(moved))
	require.NoError(t, n.Start())
	awaitLog(t, n, "TidemarkDiskUnconfirmed")
	require.Contains(t, call("GET", n.URL+"/-/ready", "").body, dead.ID())
	require.Contains(t, call("GET", n.URL+"/metrics", "").body, "tidemark_raft_awaited_nodes 1")
	shell{node: other}.run(t, "status", 3, "cannot tell whether its disk is old")

	n.Stop()
	shell{node: n}.run(t, "recover --accept-loss --data "+n.Data+" --lost "+dead.ID(), 0, "Done")
	require.NoError(t, n.Restart(patiently(t)))
	f.write(t, n.URL)
	f.check(t, n, other)
}
