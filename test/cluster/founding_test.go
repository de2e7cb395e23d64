//go:build slow

package cluster

import (
	"context"
	"flag"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/server/datadir"
	"github.com/harborlight/tidemark/internal/vfs"
)

// Nine nodes in three zones have an earlier chart's flags: --join names the first three, and all have --expect 3.
// The site loses power. One zone returns first, and with empty disks. The other two return a few seconds later.
func TestAZoneThatReturnsEmptyFoundsNoSecondCluster(t *testing.T) {
	t.Parallel()
	zone := func(i int) []string { return []string{"--zone", string(rune('a' + i%3))} }
	c, f := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 16, Args: zone}), &feed{tenant: "a"}
	for range 6 {
		_, err := c.Add(patiently(t))
		require.NoError(t, err)
	}
	var wiped []*localcluster.Node
	for i, n := range c.Nodes {
		n.Command[slices.Index(n.Command, "--join")+1] = strings.Join([]string{c.Nodes[0].Peer, c.Nodes[1].Peer, c.Nodes[2].Peer}, ",")
		n.Command = append(n.Command, "--expect", "3")
		dropFlags(n, "--cluster-id")
		if i%3 == 0 {
			wiped = append(wiped, n)
		}
	}
	awaitSettled(t, c.Nodes...)
	f.write(t, c.Nodes[0].URL)

	c.Kill()
	loseMachines(t, c)
	for _, n := range wiped {
		require.NoError(t, n.Wipe())
		require.NoError(t, n.Start())
	}
	time.Sleep(5 * time.Second)
	rest := without(c.Nodes, wiped...)
	for _, n := range rest {
		require.NoError(t, n.Start())
	}
	require.NoError(t, c.WaitReady(patiently(t)))
	time.Sleep(30 * time.Second)

	f.check(t, rest[0])
	if got, complete := countAllOnce(wiped[0], "cpu.load", "X-Scope-OrgID", "a"); complete {
		assert.Equal(t, feedSeries, got, "points in a complete answer of a node that is ready")
	}
	f.write(t, wiped[0].URL)
	assert.Equal(t, 2*feedSeries, countPoints(t, rest[0], "a", "cpu.load"), "points in the real cluster, after a write that the zone acknowledged")
	assert.Len(t, decode[[]nodeStatus](t, call("GET", wiped[0].URL+"/admin/nodes", "")), 9, "%q", logLines(wiped[0], "WARN", "ERROR"))
}

// startZoned starts three founders in one zone, and four more nodes in two others, all with the same flags.
func startZoned(t *testing.T) (c *localcluster.Cluster, f *feed, founders, rest []*localcluster.Node) {
	zone := func(i int) []string {
		return []string{"--zone", string("aaabbcc"[i]), "--expect", "3"}
	}
	c, f = clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 16, Args: zone}), &feed{tenant: "a"}
	for range 4 {
		_, err := c.Add(patiently(t))
		require.NoError(t, err)
	}
	founders, rest = c.Nodes[:3], c.Nodes[3:]
	eventually(t, func(t *assert.CollectT) {
		for _, p := range savedCatalog(t, rest[0]).Placements {
			elsewhere := slices.DeleteFunc(slices.Clone(p.Voters), func(id rpc.NodeID) bool {
				return slices.ContainsFunc(founders, func(n *localcluster.Node) bool { return n.ID() == id.String() })
			})
			require.True(t, !p.Moving && 2*len(elsewhere) > len(p.Voters))
		}
	})
	f.write(t, rest[0].URL)
	for _, n := range founders {
		n.Kill()
		require.NoError(t, n.Wipe())
	}
	return c, f, founders, rest
}

func TestFoundersThatReturnEmptyRejoinTheirCluster(t *testing.T) {
	t.Parallel()
	c, f, founders, rest := startZoned(t)
	time.Sleep(3 * time.Second)
	loseMachines(t, c)
	for _, n := range founders {
		require.NoError(t, n.Start())
	}
	askUntilComplete(t, f, founders[0])
	require.NoError(t, c.WaitReady(patiently(t)))
	f.write(t, founders[1].URL)
	f.check(t, rest[0])
}

func startFounders(t *testing.T, founders []*localcluster.Node) {
	for _, n := range founders {
		require.NoError(t, n.Start())
	}
	comesTrue(30*time.Second, func() bool { return call("GET", founders[0].URL+"/-/ready", "").status == http.StatusOK })
}

func requireNoShortAnswer(t *testing.T, n *localcluster.Node) {
	comesTrue(15*time.Second, func() bool {
		got, complete := countAllOnce(n, "cpu.load", "X-Scope-OrgID", "a")
		require.False(t, complete && got < feedSeries, "%d points in an answer that is marked complete", got)
		return complete
	})
}

func TestFoundersThatReturnEmptyWhileTheRestAreDownGiveNoShortAnswer(t *testing.T) {
	t.Parallel()
	c, f, founders, rest := startZoned(t)
	c.Kill()
	loseMachines(t, c)
	startFounders(t, founders)
	requireNoShortAnswer(t, founders[0])
	for _, n := range rest {
		require.NoError(t, n.Start())
	}
	askUntilComplete(t, f, founders[0])
}

// A script runs init at each start, and so as soon as the seeds answer.
func TestInitFoundsNoSecondClusterWhileTheFirstRuns(t *testing.T) {
	t.Parallel()
	_, f, founders, rest := startZoned(t)
	time.Sleep(20 * time.Second) // The rest have long been calling in vain.
	for _, n := range founders {
		dropFlags(n, "--cluster-id")
		require.NoError(t, n.Start())
	}
	shell{node: founders[0]}.run(t, "init --wait 2m", 3, "--cluster-id")
	require.Equal(t, http.StatusServiceUnavailable, f.send(founders[0].URL, time.Now().UnixMilli()).status)
	f.check(t, rest[0])
}

func TestInitFoundsNoSecondClusterOnTheMachinesOfOneThatIsDown(t *testing.T) {
	t.Parallel()
	c, _, founders, rest := startZoned(t)
	c.Kill()
	for _, n := range founders {
		dropFlags(n, "--cluster-id")
		require.NoError(t, n.Start())
	}
	shell{node: founders[0]}.run(t, "init --wait 2m", 3, "may still have its data")

	// Once no member has a disk, nothing is left to be second to.
	for _, n := range rest {
		require.NoError(t, n.Wipe())
		dropFlags(n, "--cluster-id")
		require.NoError(t, n.Start())
	}
	eventually(t, func(t *assert.CollectT) { shell{node: founders[0]}.run(t, "init --nodes 7 --wait 2m", 0) })
}

// Without the ID, the calls of the rest could be those of any cluster that once had these addresses.
func TestFoundersThatReturnEmptyWithoutTheIDWaitUntilOneIsGivenIt(t *testing.T) {
	t.Parallel()
	c, f, founders, rest := startZoned(t)
	awaitLog(t, founders[0], "give it --cluster-id")
	c.Kill()
	loseMachines(t, c)
	withID := slices.Clone(founders[2].Command)
	for _, n := range founders {
		dropFlags(n, "--cluster-id")
	}
	startFounders(t, founders)
	for _, n := range rest {
		require.NoError(t, n.Start())
	}
	requireNoShortAnswer(t, founders[0])
	require.Equal(t, http.StatusServiceUnavailable, f.send(founders[0].URL, time.Now().UnixMilli()).status)

	founders[2].Kill()
	founders[2].Command = withID
	require.NoError(t, founders[2].Start())
	askUntilComplete(t, f, founders[0])
}

func TestAnEmptyNodeWithAMistypedClusterIDSaysSo(t *testing.T) {
	t.Parallel()
	c := start(t, 2)
	n := c.Nodes[1]
	n.Kill()
	require.NoError(t, n.Wipe())
	n.Command = append(n.Command, "--cluster-id", "00000000000000a2")
	require.NoError(t, n.Start())
	awaitLog(t, n, "belongs to cluster "+c.ID+", but this node's --cluster-id or disk names 00000000000000a2")
	require.NoFileExists(t, filepath.Join(n.Data, "catalog"))
}

var wipeSeed = flag.Uint64("wipe.seed", 1, "the seed of TestAnyWipesAndRestartsLeaveOneCluster")

// Each round begins with the disks as they were after the write. A majority may be wiped, so no answer is required.
// But a disk that has a cluster must have the first one, and a complete answer must have every point.
func TestAnyWipesAndRestartsLeaveOneCluster(t *testing.T) {
	t.Parallel()
	c, f, copies := start(t, 5, "--expect", "2"), &feed{tenant: "a"}, t.TempDir()
	f.write(t, c.Nodes[0].URL)
	id := savedCatalog(t, c.Nodes[0]).InitialCluster.Cluster.ID
	c.Kill()
	for _, n := range c.Nodes {
		n.Command[slices.Index(n.Command, "--join")+1] = c.Nodes[0].Peer + "," + c.Nodes[1].Peer
		require.NoError(t, n.SaveDisk(filepath.Join(copies, n.Name)))
	}
	// Bit i of a set stands for node i. The first rounds wipe and start only the seeds, and then all nodes.
	rounds, random := [][2]int{{0b00011, 0b00011}, {0b11111, 0b11111}}, rand.New(rand.NewPCG(*wipeSeed, 0))
	for range 6 {
		rounds = append(rounds, [2]int{random.IntN(32), 1 + random.IntN(31)})
	}
	for _, round := range rounds {
		wiped, started := round[0], round[1]
		t.Logf("wiping %05b and starting %05b", wiped, started)
		loseMachines(t, c)
		var readers sync.WaitGroup
		for i, n := range c.Nodes {
			require.NoError(t, n.RestoreDisk(filepath.Join(copies, n.Name)))
			if wiped>>i&1 == 1 {
				require.NoError(t, n.Wipe())
			}
			if started>>i&1 == 1 {
				require.NoError(t, n.Start())
				readers.Go(func() { watchForShortAnswers(t, n) })
			}
		}
		readers.Wait()
		c.Kill()
		for _, n := range c.Nodes {
			saved, err := datadir.Dir{FS: vfs.OS(n.Data)}.Catalog()
			require.NoError(t, err)
			require.True(t, saved == nil || saved.InitialCluster.Cluster.ID == id, "%s has another cluster", n.Name)
		}
	}
}

func watchForShortAnswers(t *testing.T, n *localcluster.Node) {
	for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		if got, complete := countAllOnce(n, "cpu.load", "X-Scope-OrgID", "a"); complete {
			assert.Equal(t, feedSeries, got, "points in an answer of %s that is marked complete", n.Name)
		}
	}
	assert.True(t, n.Running(), "%s has ended", n.Name)
}

// A founder is given the address of another cluster's dead member, and starts well before the other two.
func TestANewClusterIsNotSwallowedByOneThatHadItsAddress(t *testing.T) {
	t.Parallel()
	foundOnAddressesOfAnother(t, 1, "--partitions", "4")
}

func TestANewClusterIsNotSwallowedByOneThatHadTwoOfItsAddresses(t *testing.T) {
	t.Parallel()
	foundOnAddressesOfAnother(t, 2, "--partitions", "4")
}

func TestANewClusterIsNotSwallowedByItsLikeThatHadTwoOfItsAddresses(t *testing.T) {
	t.Parallel()
	foundOnAddressesOfAnother(t, 2, "--partitions", "16", "--replicas", "5")
}

// foundOnAddressesOfAnother founds a cluster of three, of which some have the addresses of a working cluster's dead members.
func foundOnAddressesOfAnother(t *testing.T, reused int, args ...string) {
	const secret = "a-secret-that-both-clusters-have"
	size := 2*reused + 1
	old := start(t, size, "--cluster-secret", secret, "--replicas", strconv.Itoa(size))
	require.Equal(t, 2, post(old.Nodes[0].URL, upAt(time.Now()), "X-Scope-OrgID", "old").status/100)
	peers := []string{localcluster.FreeAddress(), localcluster.FreeAddress(), localcluster.FreeAddress()}
	for i, n := range old.Nodes[reused+1:] {
		n.Kill()
		peers[i] = n.Peer
	}

	var urls []string
	for i, peer := range peers {
		listen := localcluster.FreeAddress()
		urls = append(urls, "http://"+listen)
		cmd := exec.Command(clustertest.Binary(t), "serve", "--data", t.TempDir(), "--listen", listen, "--peer-listen", peer,
			"--join", strings.Join(peers, ","), "--expect", "3", "--cluster-secret", secret)
		cmd.Args = append(cmd.Args, args...)
		cmd.Env = append(cmd.Environ(), "XDG_STATE_HOME="+old.Nodes[0].StateDir())
		var log strings.Builder
		cmd.Stdout, cmd.Stderr = &log, &log
		require.NoError(t, cmd.Start())
		t.Cleanup(func() {
			_ = cmd.Process.Kill()
			if err := cmd.Wait(); t.Failed() {
				t.Logf("new node %d ended with %v:\n%s", i, err, &log)
			}
		})
		if i == 0 {
			time.Sleep(20 * time.Second)
		}
	}
	shell{node: old.Nodes[0]}.run(t, "init --wait 2m --url "+urls[0], 3, "runs in a cluster", "--beside")
	shell{node: old.Nodes[0]}.run(t, "init --beside --wait 2m --url "+urls[0], 0)
	for _, url := range urls {
		eventually(t, func(t *assert.CollectT) { require.Equal(t, http.StatusOK, call("GET", url+"/-/ready", "").status) })
	}
	require.Equal(t, 2, post(urls[2], upAt(time.Now()), "X-Scope-OrgID", "new").status/100)
	assert.NotContains(t, call("GET", urls[2]+"/api/v1/query?query=up", "", "X-Scope-OrgID", "old").body, `"up"`, "the new cluster has the old one's points")
	assert.NotContains(t, call("GET", old.Nodes[0].URL+"/api/v1/query?query=up", "", "X-Scope-OrgID", "new").body, `"up"`, "the old cluster has the new one's points")
}

// A fourth machine is given the first one's command line, with its --advertise left as it was.
func TestANewcomerDoesNotReplaceAMemberThatRuns(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	healthy := c.Nodes[0]
	(&feed{tenant: "a"}).write(t, healthy.URL)
	brief, cancel := context.WithCancel(t.Context())
	cancel()
	n, _ := c.Add(brief) // Only to get a command line and a folder.
	n.Kill()
	require.NoError(t, n.Wipe())
	n.Command = append(n.Command, "--advertise", healthy.Peer)
	require.NoError(t, n.Start())
	time.Sleep(10 * time.Second)
	n.Kill()
	require.Zero(t, len(logLines(healthy, "cannot be trusted")), "times that the healthy node put its disk aside")
}
