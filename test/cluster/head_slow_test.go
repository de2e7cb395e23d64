//go:build slow

package cluster

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// sealingInto describes a cluster with one partition, which is on every node.
func sealingInto(bucket string, nodes int) localcluster.Config {
	args := func(int) []string { return []string{"--block-duration", "2s", "--bucket", bucket} }
	return localcluster.Config{Nodes: nodes, Replicas: max(3, nodes), Partitions: 1, Args: args}
}

// sealMore writes ten points of a tenant, and waits until a restore from the bucket would give them.
func sealMore(t *testing.T, n *localcluster.Node, bucket, tenant string) {
	writeHosts(t, n, tenant, "m", 10, time.Now())
	probe := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1}).Nodes[0]
	defer probe.Kill()
	cluster := blockstore.ClusterFolder(uint64(savedCatalog(t, n).InitialCluster.Cluster.ID))
	command := "restore --tenant " + tenant + " --from-bucket " + bucket + " --cluster-id " + cluster
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		shell{node: probe}.run(t, command, 0, "10 points")
	}, waitLimit, time.Second)
}

func requireNothingSetAside(t *testing.T, root string) {
	setAside, _ := filepath.Glob(root + "/*/0000/*saved.list")
	require.Empty(t, setAside)
}

// Nothing tells a recreated container from a copy whose original is stopped, until that original returns.
func TestANodeThatHasMovedSealsIntoTheBucketAndCostsItsOriginalNoPoint(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	bucket := "file://" + root
	original := clustertest.Start(t, sealingInto(bucket, 1)).Nodes[0]
	moved := clustertest.Start(t, sealingInto("file://"+t.TempDir(), 1)).Nodes[0]
	moved.Stop()
	sealMore(t, original, bucket, "before")
	original.Stop()

	require.NoError(t, moved.RestoreDisk(original.Data))
	moved.Command = append(moved.Command, "--bucket", bucket)
	require.NoError(t, moved.Restart(patiently(t)))
	sealMore(t, moved, bucket, "after")
	for method, path := range map[string]string{"DELETE": "/admin/tenants/before", "POST": "/api/v1/admin/tsdb/delete_series?match[]=m"} {
		a := team{t, moved.URL, "before"}.call(method, path, "")
		require.Equal(t, http.StatusConflict, a.status, a.body)
		require.Contains(t, a.body, "/shared")
	}
	sealMore(t, moved, bucket, "last")
	moved.Kill()

	require.NoError(t, original.Restart(patiently(t)))
	sealMore(t, original, bucket, "back")
	removeSharedMarker(t, root)
	discardLoss(t, []*localcluster.Node{original})
	require.Equal(t, 10, countPoints(t, original, "before", "m"))
}

// The partition is idle, so no cut shows the original that another log has written its head.
func TestACopyWithAShorterRetentionExpiresNothingInTheOriginalsBucket(t *testing.T) {
	t.Parallel()
	cfg := sealingInto("file://"+t.TempDir(), 1)
	original, copied := clustertest.Start(t, cfg).Nodes[0], clustertest.Start(t, cfg).Nodes[0]
	copied.Stop()
	writeHosts(t, original, "a", "m", 10, time.Now().Add(-5*24*time.Hour))
	awaitSealed(t, original)
	original.Stop()

	require.NoError(t, copied.RestoreDisk(original.Data))
	require.NoError(t, copied.Restart(patiently(t)))
	team{t, copied.URL, "a"}.must("PUT", "/admin/tenants/a", `{"retention_days": 1}`)
	time.Sleep(75 * time.Second) // This covers the claim's 40 seconds, and the compactor's longest backoff.
	copied.Kill()

	require.NoError(t, original.Restart(patiently(t)))
	time.Sleep(5 * time.Second) // A new leader logs the head's list at once.
	// The bucket has the copy's catalog, which looks like a later one of the original's.
	acceptLoss(t, []*localcluster.Node{original})
	require.Equal(t, 10, countPoints(t, original, "a", "m"))
}

func TestAnOldDiskBesideAHealthyMajorityOnlyCatchesUpWithTheBucket(t *testing.T) {
	t.Parallel()
	root, disk := t.TempDir(), filepath.Join(t.TempDir(), "disk")
	bucket := "file://" + root
	c := clustertest.Start(t, sealingInto(bucket, 3))
	old := c.Nodes[0]
	sealMore(t, old, bucket, "before")
	old.Kill()
	require.NoError(t, old.SaveDisk(disk))
	require.NoError(t, old.Restart(patiently(t)))
	sealMore(t, old, bucket, "between")
	old.Kill()
	require.NoError(t, old.RestoreDisk(disk))
	require.NoError(t, old.Restart(patiently(t)))
	settle(t, 3, c.Nodes...)
	awaitUp(t, c.Nodes...)

	c.Nodes[1].Stop() // Each head now needs the word of the old disk's node.
	sealMore(t, old, bucket, "after")
	for _, id := range []string{"before", "between", "after"} {
		require.Equal(t, 10, countPoints(t, old, id, "m"))
	}
	requireNothingSetAside(t, root)
}

// Two of five nodes miss a sealed cut, so the one whose log is kept has its shard opened from the head.
func TestRulesGoOnAfterSeveralSurvivorsAreRecoveredFromTheHead(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	bucket := "file://" + root
	c := clustertest.Start(t, sealingInto(bucket, 5))
	left, lost := c.Nodes[:2], c.Nodes[2:]
	team{t, left[0].URL, "a"}.must("POST", "/prometheus/config/v1/rules/n",
		`{name: g, interval: 1s, rules: [{record: hosts, expr: count(m)}]}`)
	awaitRecorded := func(n *localcluster.Node, hosts string) {
		eventually(t, func(t *assert.CollectT) {
			// The sender stays alive, since rules rightly wait for a source that has fallen silent.
			(&feed{tenant: "a"}).send(n.URL, time.Now().Truncate(time.Second).UnixMilli())
			a := call("GET", n.URL+"/api/v1/query?query=max_over_time(hosts[1h])", "", "X-Scope-OrgID", "a")
			require.Contains(t, a.body, `,"`+hosts+`"]`)
		})
	}
	writeHosts(t, left[0], "a", "m", 3, time.Now())
	awaitRecorded(left[0], "3")
	left[0].Stop()
	sealMore(t, lost[0], bucket, "first")
	left[1].Stop()
	writeHosts(t, lost[0], "a", "m", 5, time.Now())
	sealMore(t, lost[0], bucket, "second")
	c.Kill()

	recoverWithout(t, lost, left)
	writeHosts(t, left[0], "a", "m", 7, time.Now())
	awaitRecorded(left[0], "7")
	sealMore(t, left[0], bucket, "third")
	// The recovered catalog has missed this tenant, whose points are read again once a write has made it anew.
	writeHosts(t, left[0], "second", "other", 1, time.Now())
	for _, n := range left {
		require.Equal(t, 3+5+7, countPoints(t, n, "a", "m"))
		require.Equal(t, 10, countPoints(t, n, "second", "m"))
		recorded := decode[reading](t, team{t, n.URL, "a"}.call("GET", "/api/v1/query?query=hosts[1h]", ""))
		require.Len(t, recorded.Data.Result, 1)
		points := recorded.Data.Result[0].Values
		for i, point := range points[1:] {
			require.InDelta(t, points[i][0].(float64)+1, point[0], 0.01, "a window is missing or repeated")
			require.GreaterOrEqual(t, point[1], points[i][1], "a window has missed some hosts")
		}
	}
	requireNothingSetAside(t, root)
}

// runWith starts some nodes, which are stopped, with another --block-duration.
func runWith(t *testing.T, blockDuration string, nodes ...*localcluster.Node) {
	for _, n := range nodes {
		n.Command[slices.Index(n.Command, "--block-duration")+1] = blockDuration
		require.NoError(t, n.Start())
	}
}

// Two machines are rolled back, and go on while the third is down. The operator chooses the third's side of the fork.
func TestARecoveryFromOneSideOfAForkKeepsThatSidesUnsealedPoints(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	c := clustertest.Start(t, sealingInto("file://"+root, 3))
	sealMore(t, c.Nodes[0], "file://"+root, "a")
	writeHosts(t, c.Nodes[0], "later", "first", 1, time.Now())
	c.Kill()
	runWith(t, "1h", c.Nodes...)
	require.NoError(t, c.WaitReady(patiently(t)))
	c.Kill()
	rollBack := []func(){snapshotMachine(t, c.Nodes[0]), snapshotMachine(t, c.Nodes[1])}
	runWith(t, "1h", c.Nodes[1:]...)
	writeHosts(t, c.Nodes[2], "a", "unsealed", 10, time.Now())
	require.Equal(t, 10, countPoints(t, c.Nodes[2], "a", "unsealed"))
	c.Nodes[2].Stop()
	c.Kill()

	for _, each := range rollBack {
		each()
	}
	loseWitnesses(t, root)
	runWith(t, "2s", c.Nodes[:2]...)
	sealLater(t, c.Nodes[0], root)
	c.Kill()
	n := c.Nodes[2]
	n.Command[slices.Index(n.Command, "--block-duration")+1] = "2s"
	recoverAndStart(t, c.Nodes[:2], c.Nodes[2:])
	require.Equal(t, 10, requireMarked(t, n, "a", "unsealed[1h]"))

	eventually(t, func(t *assert.CollectT) { require.NotEmpty(t, logLines(n, "which are set aside")) })
	eventually(t, func(t *assert.CollectT) { shell{node: n}.run(t, "restore --from-bucket file://"+root, 0) })
	acceptLoss(t, c.Nodes[2:])
	require.Equal(t, 10, countPoints(t, n, "later", "m"), "the other side's points")
	require.Equal(t, 20, countPoints(t, n, "a", `{host!=""}`))
}

// sealLater waits until the head has ten more points, of the tenant "later".
func sealLater(t *testing.T, n *localcluster.Node, root string) {
	writeHosts(t, n, "later", "m", 10, time.Now())
	probe := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1}).Nodes[0]
	defer probe.Kill()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		shell{node: probe}.run(t, "restore --tenant later --from-bucket file://"+root, 0, "11 points")
	}, waitLimit, time.Second)
}

// The survivor has the only good copy of some points, which the others have sealed without it.
func TestARecoveryKeepsThePointsOfABlockThatIsDamagedInTheBucket(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	c := clustertest.Start(t, sealingInto("file://"+root, 3))
	sealMore(t, c.Nodes[0], "file://"+root, "a")
	writeHosts(t, c.Nodes[0], "later", "first", 1, time.Now())
	c.Kill()
	runWith(t, "1h", c.Nodes...)
	writeHosts(t, c.Nodes[2], "a", "unsealed", 10, time.Now())
	eventually(t, func(t *assert.CollectT) { require.EqualValues(t, 21, ownMetric(c.Nodes[2], "tidemark_shard_series")) })
	c.Nodes[2].Stop()
	writeHosts(t, c.Nodes[0], "a", "missed", 1, time.Now())
	c.Kill()
	before, _ := filepath.Glob(root + "/*/0000/*.block")

	runWith(t, "2s", c.Nodes[:2]...)
	sealLater(t, c.Nodes[0], root)
	c.Kill()
	all, _ := filepath.Glob(root + "/*/0000/*.block")
	for _, name := range slices.DeleteFunc(all, func(name string) bool { return slices.Contains(before, name) }) {
		info, err := os.Stat(name)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(name, make([]byte, info.Size()), 0o644))
	}
	recoverAndStart(t, c.Nodes[:2], c.Nodes[2:])
	discardLoss(t, c.Nodes[2:])
	require.Equal(t, 10, countPoints(t, c.Nodes[2], "a", "unsealed"))
}
