//go:build slow

package cluster

import (
	"fmt"
	"net/http"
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

// The old disk has missed a resharding of tenant a, its later points, and points of tenant b. Tenant a gets its points
// back, and b does without. Neither may delete until then, and what they delete afterwards no restore brings back.
func TestAStartFromAnOldDiskIsOpenUntilItsListsAreRestoredOrDiscarded(t *testing.T) {
	t.Parallel()
	root, disk := t.TempDir(), filepath.Join(t.TempDir(), "disk")
	cfg := sealingInto("file://"+root, 1)
	cfg.Partitions = 4
	n := clustertest.Start(t, cfg).Nodes[0]
	sh, a := shell{node: n}, team{t, n.URL, "a"}
	restore := fmt.Sprintf("restore --from-bucket file://%s --cluster-id %s", root,
		blockstore.ClusterFolder(uint64(savedCatalog(t, n).InitialCluster.Cluster.ID)))
	// inBucket waits until a restore into a new cluster gives so many points.
	inBucket := func(points int) {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			probe := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1}).Nodes[0]
			defer probe.Kill()
			shell{node: probe}.run(collect, restore, 0)
			found, _, _ := countOnce(probe, "a|b", `{__name__=~"early|late"}[1h] offset -1m`)
			require.Equal(collect, points, found)
		}, waitLimit, time.Second)
	}
	a.must("PUT", "/admin/tenants/a", `{"partitions": 1}`)
	writeHosts(t, n, "a", "early", 10, time.Now())
	writeHosts(t, n, "b", "early", 10, time.Now())
	inBucket(20)
	n.Stop()
	require.NoError(t, n.SaveDisk(disk))
	require.NoError(t, n.Restart(patiently(t)))
	eventually(t, func(t *assert.CollectT) {
		require.Len(t, decode[tenantStatus](t, a.call("PUT", "/admin/tenants/a", `{"partitions": 4}`)).PartitionIDs, 4)
	})
	writeHosts(t, n, "a", "late", 100, time.Now().Add(10*time.Second)) // A span begins five seconds ahead.
	writeHosts(t, n, "b", "late", 30, time.Now())
	inBucket(150)
	awaitObject(t, root+"/catalogs/*", `"shard_size":4`)
	n.Stop()
	before, _ := filepath.Glob(root + "/*/*/*.block")

	require.NoError(t, n.RestoreDisk(disk))
	require.NoError(t, n.Restart(patiently(t)))
	requireOpenRecovery(t, n, "a", "late")
	require.Zero(t, requireMarked(t, n, "a", "late[1h] offset -1m"))
	accept := func(id string) string {
		return fmt.Sprintf("tenant set %s loss_accepted_until=%d", id, time.Now().Unix())
	}
	eventually(t, func(t *assert.CollectT) { sh.run(t, accept("_default"), 1, "have not been restored", "--discard") })
	inBucket(150)

	sh.run(t, restore+" --tenant a", 0)
	sh.run(t, accept("_default"), 1, "tenant b")
	eventually(t, func(t *assert.CollectT) { sh.run(t, accept("a"), 0) })
	require.Equal(t, 100, pointsIn(t, n, "a", "late[1h] offset -1m"))
	a.must("POST", "/api/v1/admin/tsdb/delete_series?match[]=late", "")
	requireOpenRecovery(t, n, "b", "late")
	inBucket(50)

	eventually(t, func(t *assert.CollectT) { sh.run(t, accept("_default")+" --discard", 0) })
	require.Zero(t, pointsIn(t, n, "b", "late[1h]"))
	inBucket(20)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		lists, _ := filepath.Glob(root + "/*/*/*.list")
		require.Empty(t, lists)
		left, _ := filepath.Glob(root + "/*/*/*.block")
		require.True(t, slices.ContainsFunc(before, func(name string) bool { return !slices.Contains(left, name) }))
	}, 2*waitLimit, time.Second)
}

func TestATenantThatARecoveryHasForgottenGetsMarkedAnswers(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	survivor := c.Nodes[2]
	survivor.Stop()
	writeHosts(t, c.Nodes[0], "a", "m", 10, time.Now())
	c.Kill()
	recoverAndStart(t, c.Nodes[:2], c.Nodes[2:])
	require.Zero(t, requireMarked(t, survivor, "a", "m[1h]"))
	require.Zero(t, requireMarked(t, survivor, "a|b", "m[1h]"))
	acceptLoss(t, c.Nodes[2:])
	require.Zero(t, pointsIn(t, survivor, "a", "m[1h]"))
}

func TestARestoreFromTheBucketMarksWhatWasNotSealed(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	lost := start(t, 1, "--bucket", "file://"+root).Nodes[0]
	writeHosts(t, lost, "a", "m", 10, time.Now())
	awaitObject(t, root+"/catalogs/*", `"a":`)
	eventually(t, func(t *assert.CollectT) {
		saved, _ := filepath.Glob(root + "/*/documents/????")
		require.Len(t, saved, len(decode[[]partitionStatus](t, call("GET", lost.URL+"/admin/partitions", ""))))
	})
	lost.Kill()
	fresh := start(t, 1).Nodes
	require.Zero(t, restoreMarked(t, fresh[0], "--from-bucket file://"+root))
	acceptLoss(t, fresh)
	require.Zero(t, pointsIn(t, fresh[0], "a", "m[1h]"))
}

// discardLoss is acceptLoss without a restore of the points that are set aside.
func discardLoss(t *testing.T, nodes []*localcluster.Node) {
	t.Helper()
	acceptLossBy(t, "/admin/tenants/_default?discard=true", nodes)
}

// requireOpenRecovery requires that a deletion is refused, with the way on.
func requireOpenRecovery(t *testing.T, n *localcluster.Node, tenant, selector string) {
	t.Helper()
	var a answer
	eventually(t, func(t *assert.CollectT) {
		a = call("POST", n.URL+"/api/v1/admin/tsdb/delete_series?match[]="+selector, "", "X-Scope-OrgID", tenant)
		require.NotContains(t, []int{0, http.StatusServiceUnavailable}, a.status, a.body)
	})
	require.Equal(t, http.StatusConflict, a.status, a.body)
	require.Contains(t, a.body, "loss_accepted_until")
}
