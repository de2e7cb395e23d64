//go:build slow

package cluster

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func deleteMatching(n *localcluster.Node, tenant, selector string) answer {
	return call("POST", n.URL+"/api/v1/admin/tsdb/delete_series?match[]="+url.QueryEscape(selector), "", "X-Scope-OrgID", tenant)
}

// loseABlock starts a cluster in which tenants a and b share a partition. The bucket then loses one block, which has
// a few points of tenant a from five days ago and nothing else.
func loseABlock(t *testing.T) (c *localcluster.Cluster, bucket, name string, lostAt time.Time) {
	bucket = t.TempDir()
	args := func(int) []string { return []string{"--bucket", "file://" + bucket, "--block-duration", "5s"} }
	c = clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 1, Args: args})
	n := c.Nodes[0]
	lostAt = time.Now().Add(-5 * 24 * time.Hour)
	writeHosts(t, n, "a", "old", 3, lostAt)
	awaitSealed(t, c.Nodes...)
	lost := blocksIn(bucket)
	require.Len(t, lost, 1)
	writeHosts(t, n, "b", "kept", 10, time.Now().Add(-24*time.Hour))
	eventually(t, func(t *assert.CollectT) { require.Len(t, blocksIn(bucket), 2) })
	awaitSealed(t, c.Nodes...)
	awaitObject(t, bucket+"/catalogs/*", `"b"`)
	time.Sleep(15 * time.Second)
	require.NoError(t, os.Remove(lost[0]))
	return c, bucket, filepath.Base(lost[0]), lostAt
}

// resendLostPoints sends what loseABlock has lost, as a restore does. The points are stored, but cannot be acknowledged
// while the block, which may have other values, can still be put back.
func resendLostPoints(t *testing.T, n *localcluster.Node, lostAt time.Time) {
	eventually(t, func(t *assert.CollectT) {
		a := post(n.URL, pointOfEachHost("old", 3, lostAt), "X-Scope-OrgID", "a", "X-Tidemark-Backfill", "true")
		require.Equal(t, http.StatusServiceUnavailable, a.status, a.body)
		require.Contains(t, a.body, "whether it has other values for the same times")
	})
}

func TestGivingUpABlockWaitsForAFollowerThatNeverSawItAndKeepsItsPoints(t *testing.T) {
	t.Parallel()
	bucket := t.TempDir()
	args := func(int) []string { return []string{"--bucket", "file://" + bucket, "--block-duration", "5s"} }
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 1, Args: args})
	writeHosts(t, c.Nodes[0], "b", "kept", 10, time.Now().Add(-24*time.Hour))
	awaitSealed(t, c.Nodes...)
	kept := blocksIn(bucket)
	leaderID := decode[[]partitionStatus](t, call("GET", c.Nodes[0].URL+"/admin/partitions", ""))[0].Leader
	i := max(0, slices.IndexFunc(c.Nodes, func(n *localcluster.Node) bool { return n.ID() == leaderID }))
	leader, other, follower := c.Nodes[i], c.Nodes[(i+1)%3], c.Nodes[(i+2)%3]
	follower.Stop()
	writeHosts(t, leader, "a", "old", 3, time.Now().Add(-5*24*time.Hour))
	eventually(t, func(t *assert.CollectT) {
		require.EqualValues(t, len(kept)+1, ownMetric(leader, "tidemark_shard_blocks"))
		require.EqualValues(t, len(kept)+1, ownMetric(other, "tidemark_shard_blocks"))
	})
	// They keep the block for the follower for as long as they have room.
	for _, n := range []*localcluster.Node{other, leader} {
		eventually(t, func(t *assert.CollectT) { require.Positive(t, ownMetric(n, "tidemark_blocks_retained_bytes")) })
		require.Equal(t, 2, call("POST", n.URL+"/admin/faults", `{"disk": "full", "seconds": 600}`).status/100)
		eventually(t, func(t *assert.CollectT) { require.Zero(t, ownMetric(n, "tidemark_blocks_retained_bytes")) })
		require.Equal(t, 2, call("POST", n.URL+"/admin/faults", `{"disk": "full", "seconds": 0.001}`).status/100)
	}
	lost := slices.DeleteFunc(blocksIn(bucket), func(name string) bool { return slices.Contains(kept, name) })[0]
	require.NoError(t, os.Remove(lost))
	name := filepath.Base(lost)
	eventually(t, func(t *assert.CollectT) {
		answers := ""
		for _, n := range []*localcluster.Node{leader, other} {
			answers += call("DELETE", n.URL+"/admin/partitions/0/blocks/"+name, "").body
		}
		require.Contains(t, answers, "may have the block's points")
	})

	require.NoError(t, follower.Restart(patiently(t)))
	// If the follower comes to lead, it seals the points again by itself.
	require.Contains(t, []int{http.StatusNoContent, http.StatusNotFound}, giveUp(t, name, c.Nodes...))
	acceptLoss(t, c.Nodes)
	awaitSealed(t, c.Nodes...)
	for _, n := range c.Nodes {
		require.Equal(t, 3, pointsIn(t, n, "a", "old[7d]"))
	}
}

func TestOneLostBlockDoesNotStopARestoreOfTheOthers(t *testing.T) {
	t.Parallel()
	_, bucket, name, _ := loseABlock(t)
	fresh := start(t, 1).Nodes[0]
	shell{node: fresh}.run(t, "restore --tenant b --from-bucket file://"+bucket, 0)
	acceptLoss(t, []*localcluster.Node{fresh})
	assert.Equal(t, 10, pointsIn(t, fresh, "b", "kept[2d]"), "tenant b had nothing in the lost block")
	shell{node: fresh}.run(t, "restore --from-bucket file://"+bucket, 3, "the points of tenant a", name, "10 points")
}

func TestOneLostBlockDoesNotStopBackups(t *testing.T) {
	t.Parallel()
	c, _, name, _ := loseABlock(t)
	sh, place := shell{node: c.Nodes[0]}, t.TempDir()
	sh.run(t, "backup --tenant b "+t.TempDir(), 0)
	sh.run(t, "backup --tenant a "+t.TempDir(), 3, name)
	sh.run(t, "backup "+place, 3, name)
	fresh := start(t, 1).Nodes[0]
	shell{node: fresh}.run(t, "restore --no-gap "+place, 3, "the points of tenant a", name)
	require.Equal(t, 10, pointsIn(t, fresh, "b", "kept[2d]"))

	// The block goes with its only tenant.
	sh.run(t, "tenant delete a --yes", 0)
	time.Sleep(30 * time.Second)
	sh.run(t, "backup --tenant b "+t.TempDir(), 0)
	sh.run(t, "backup "+t.TempDir(), 0)
}

func TestOneLostBlockDoesNotStopOtherTenantsDeletions(t *testing.T) {
	t.Parallel()
	c, bucket, _, _ := loseABlock(t)
	n := c.Nodes[0]
	before := blocksIn(bucket)
	require.Equal(t, http.StatusNoContent, deleteMatching(n, "a", "old").status)
	require.Equal(t, http.StatusNoContent, deleteMatching(n, "b", `kept{host="0"}`).status)
	for i := range 70 {
		time.Sleep(2 * time.Second)
		if a := deleteMatching(n, "b", fmt.Sprintf(`other{host="%d"}`, i)); !assert.Equal(t, http.StatusNoContent, a.status, "deletion %d: %s", i+2, a.body) {
			break
		}
	}
	require.Eventually(t, func() bool { _, err := os.Stat(before[0]); return err != nil }, 90*time.Second, time.Second,
		"the block with tenant b's deleted points is still in the bucket")
}

func TestOneLostBlockDoesNotStopARuleGroupForGood(t *testing.T) {
	t.Parallel()
	c, bucket, name, lostAt := loseABlock(t)
	n := c.Nodes[0]
	resendLostPoints(t, n, lostAt)
	a := team{t, n.URL, "a"}
	a.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 1}`)
	a.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [
  {record: weekly, expr: "count_over_time(old[7d])"},
  {alert: Always, expr: "vector(1)"}]}`)
	// Only the operator knows that nothing else was in the block.
	require.Equal(t, http.StatusConflict, giveUp(t, filepath.Base(blocksIn(bucket)[0]), c.Nodes...), "a block that is not lost")
	require.Equal(t, http.StatusNoContent, giveUp(t, name, c.Nodes...))
	acceptLoss(t, c.Nodes)
	require.Eventually(t, func() bool { return strings.Contains(a.call("GET", "/api/v1/alerts", "").body, "firing") }, 90*time.Second, time.Second)
	require.Equal(t, 3, pointsIn(t, n, "a", "old[7d]"))
}

// The alert reads nothing of the lost block, and nobody gives that up.
func TestOneLostBlockStopsNoAlertThatDoesNotNeedIt(t *testing.T) {
	t.Parallel()
	c, _, _, lostAt := loseABlock(t)
	n := c.Nodes[0]
	resendLostPoints(t, n, lostAt)
	a := team{t, n.URL, "a"}
	a.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 1}`)
	a.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [
  {record: weekly, expr: "count_over_time(old[7d])"},
  {alert: Always, expr: "vector(1)"}]}`)
	require.Eventually(t, func() bool { return strings.Contains(a.call("GET", "/api/v1/alerts", "").body, "firing") }, 90*time.Second, time.Second,
		"the alert has not fired")
}

// The total cannot be evaluated early, so it fires only once the group no longer waits for the other alert.
func TestTakingOutTheRuleThatNeedsALostBlockFreesItsGroup(t *testing.T) {
	t.Parallel()
	c, _, _, lostAt := loseABlock(t)
	resendLostPoints(t, c.Nodes[0], lostAt)
	a := team{t, c.Nodes[0].URL, "a"}
	a.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 1}`)
	const group = `{name: g, interval: 1s, rules: [%s {record: one, expr: "vector(1)"}, {alert: Total, expr: "sum(one)"}, {alert: Always, expr: "vector(1)"}]}`
	a.must("POST", "/prometheus/config/v1/rules/n", fmt.Sprintf(group, `{alert: Weekly, expr: "count_over_time(old[7d])"},`))
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, a.call("GET", "/api/v1/rules", "").body, "a block that is lost")
	})
	eventually(t, func(t *assert.CollectT) { require.Contains(t, a.call("GET", "/api/v1/alerts", "").body, "Always") })
	a.must("POST", "/prometheus/config/v1/rules/n", fmt.Sprintf(group, ""))
	eventually(t, func(t *assert.CollectT) { require.Contains(t, a.call("GET", "/api/v1/alerts", "").body, "Total") })
}

// The operator adds nodes, so that the data has more copies.
func TestGrowingDoesNotTakeDownAnOnlyReplica(t *testing.T) {
	t.Parallel()
	args := func(int) []string { return []string{"--block-duration", "2s"} }
	c := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1, Args: args})
	n := c.Nodes[0]
	writeHosts(t, n, "a", "old", 100, time.Now().Add(-5*24*time.Hour))
	awaitSealed(t, n)
	require.Equal(t, http.StatusOK, call("GET", n.URL+"/admin/backup/partitions/0", "").status, "this moves the block into a snapshot")
	files, _ := filepath.Glob(n.Data + "/node/log/groups/0/*/*.block")
	require.Len(t, files, 1)
	flipOneBit(t, files[0])
	f := &feed{tenant: "b"}
	f.write(t, n.URL)

	for range 2 {
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		_, _ = c.Add(ctx)
		cancel()
	}
	time.Sleep(20 * time.Second)
	f.write(t, n.URL)
	require.True(t, f.read(t, n.URL), "a query of another tenant's last hour is incomplete")
}

// A cluster is being given a bucket, one node at a time. So far only the partition's leader has the flag.
func TestAReplicaKeepsItsBlocksUntilItCanReadTheBucket(t *testing.T) {
	t.Parallel()
	args := func(int) []string { return []string{"--block-duration", "2s"} }
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 1, Args: args})
	writeHosts(t, c.Nodes[0], "a", "m", 100, time.Now().Add(-24*time.Hour))
	awaitSealed(t, c.Nodes...)
	leader := decode[[]partitionStatus](t, call("GET", c.Nodes[0].URL+"/admin/partitions", ""))[0].Leader
	i := slices.IndexFunc(c.Nodes, func(n *localcluster.Node) bool { return n.ID() == leader })
	first, other := c.Nodes[i], c.Nodes[(i+1)%3]
	bucket := t.TempDir()
	first.Stop()
	first.Command = append(first.Command, "--bucket", "file://"+bucket)
	require.NoError(t, first.Restart(patiently(t)))
	eventually(t, func(t *assert.CollectT) { require.NotEmpty(t, blocksIn(bucket)) })
	time.Sleep(10 * time.Second)

	first.Kill()
	require.Equal(t, 100, pointsIn(t, other, "a", "m[2d]"))
}

// One node's --bucket is a folder that the others do not see, as when its mount is missing at boot. The partition has no
// blocks yet, so checkBucket cannot tell. Then that one machine is lost.
func TestOneNodesWrongBucketLosesNoPoint(t *testing.T) {
	t.Parallel()
	shared, own := t.TempDir(), t.TempDir()
	args := func(int) []string { return []string{"--block-duration", "2s", "--bucket", "file://" + shared} }
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 1, Args: args})
	leaderID := func() string {
		return decode[[]partitionStatus](t, call("GET", c.Nodes[0].URL+"/admin/partitions", ""))[0].Leader
	}
	settle(t, 3, c.Nodes...)
	leader := leaderID()
	i := slices.IndexFunc(c.Nodes, func(n *localcluster.Node) bool { return n.ID() == leader })
	wrong, other := c.Nodes[i], c.Nodes[(i+1)%3]
	wrong.Stop()
	wrong.Command[len(wrong.Command)-1] = "file://" + own
	require.NoError(t, wrong.Restart(patiently(t)))
	require.Eventually(t, func() bool { return leaderID() == leader }, 2*time.Minute, 250*time.Millisecond)
	writeHosts(t, other, "a", "m", 100, time.Now())
	// Three periods are "three hours". Then each replica takes a snapshot, as it does every five minutes.
	time.Sleep(20 * time.Second)
	for _, n := range c.Nodes {
		call("GET", n.URL+"/admin/backup/partitions/0", "")
	}
	wrong.Kill()
	require.NoError(t, os.RemoveAll(own))

	require.Equal(t, 100, pointsIn(t, other, "a", "m[1h]"))
	// The next leader seals the points again, into the right bucket.
	awaitSealed(t, other)
	require.NotEmpty(t, blocksIn(shared))
	require.Equal(t, 100, pointsIn(t, other, "a", "m[1h]"))
}

// E434
func TestGivingUpABlockHoldsTheAlertsThatLackItsPoints(t *testing.T) {
	t.Parallel()
	c, _, name, _ := loseABlock(t)
	a := team{t, c.Nodes[0].URL, "a"}
	a.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 1, "confirm_seconds": 0}`)
	a.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [{alert: NoRun, expr: "absent_over_time(old[7d])"}]}`)
	require.Equal(t, http.StatusNoContent, giveUp(t, name, c.Nodes...))
	var alerts string
	eventually(t, func(t *assert.CollectT) {
		alerts = a.call("GET", "/api/v1/alerts", "").body
		require.Contains(t, alerts, "NoRun")
	})
	require.Contains(t, alerts, "tidemark_held")
}
