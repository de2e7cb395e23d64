//go:build slow

package cluster

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// These tests have a node go on from less than its cluster once knew.

func TestAnOldDiskOnANewMachineGivesNoShortAnswer(t *testing.T) {
	t.Parallel()
	c := growFromOne(t)
	c.Kill()
	loseMachines(t, c.Cluster)
	require.NoError(t, c.first.RestoreDisk(c.oldDisk))
	require.NoError(t, c.others[0].Wipe())
	require.NoError(t, c.others[0].Start())
	require.NoError(t, c.first.Start())
	awaitLog(t, c.first, "tidemark init --grow")
	require.Equal(t, http.StatusServiceUnavailable, c.feed.ask(c.first.URL, "").status)
	require.NoError(t, c.others[1].Start())
	awaitLog(t, c.first, "kept/1")
}

func TestADeletionThatOnlyLostNodesKnewOfHolds(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "L11", "the deleted points are back") {
		return
	}
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 1})
	behind, lost := c.Nodes[0], c.Nodes[1:]
	lost[0].Kill() // So the write needs the node that will be behind.
	(&feed{tenant: "a"}).write(t, behind.URL)
	require.NoError(t, lost[0].Restart(patiently(t)))
	behind.Stop()
	team{t, lost[0].URL, "a"}.must("POST", deleteLoad, "")
	c.Kill()
	recoverWithout(t, lost, c.Nodes[:1])
	require.Zero(t, countPoints(t, behind, "a", "cpu.load"), "the deleted points are back")
}

func resetPartition(t *testing.T, n *localcluster.Node, p int) {
	n.Stop()
	shell{node: n}.run(t, fmt.Sprintf("recover --accept-loss --reset %d --data %s", p, n.Data), 0, "Done")
	require.NoError(t, n.Restart(patiently(t)))
}

func TestARestoreFromTheBucketBringsNoDeletedPointOfABlockThatWasSetAside(t *testing.T) {
	t.Parallel()
	bucket := "file://" + t.TempDir()
	n := clustertest.Start(t, sealingInto(bucket, 1)).Nodes[0]
	sealMore(t, n, bucket, "a")
	sealMore(t, n, bucket, "other")
	resetPartition(t, n, 0)
	requireOpenRecovery(t, n, "a", "m")
	sealMore(t, n, bucket, "later")
	shell{node: n}.run(t, "restore --from-bucket "+bucket, 0)
	acceptLoss(t, []*localcluster.Node{n})
	team{t, n.URL, "a"}.must("POST", "/api/v1/admin/tsdb/delete_series?match[]=m", "")
	shell{node: n}.run(t, "restore --from-bucket "+bucket, 0)
	require.Zero(t, pointsIn(t, n, "a", "m[1h]"), "the deleted points are back")
	require.Equal(t, 10, pointsIn(t, n, "other", "m[1h]"))

	eventually(t, func(t *assert.CollectT) {
		recent, _ := filepath.Glob(strings.TrimPrefix(bucket, "file://") + "/*/deletions/*")
		require.Empty(t, recent, "the cluster forgets the deletion")
	})
	shell{node: n}.run(t, "restore --from-bucket "+bucket, 0)
	require.Zero(t, pointsIn(t, n, "a", "m[1h]"), "the deleted points are back")
}

func TestAResetBringsBackNoDeletedRecords(t *testing.T) {
	t.Parallel()
	n := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1}).Nodes[0]
	m := team{t, n.URL, "a"}
	m.recordOrders()
	end := m.awaitWindow(time.Now().Add(3 * time.Second))
	m.must("POST", "/api/v1/admin/tsdb/delete_series?match[]=orders:count&end="+end.String(), "")
	resetPartition(t, n, 0)
	acceptLoss(t, []*localcluster.Node{n})
	m.awaitWindow(time.Now())
	require.Zero(t, pointsIn(t, n, "a", "orders:count[1h] @ "+end.String()), "the deleted records are back")
}

func TestACatalogThatGoesOnFromAnIntakeTakesTheBucketsLayouts(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	args := func(i int) []string {
		return append([]string{"--bucket", "file://" + root, "--block-duration", "2s"}, [][]string{nil, nil, nil, {"--roles", "intake"}}[i]...)
	}
	c := clustertest.Start(t, localcluster.Config{Nodes: 4, Partitions: 16, Args: args})
	lost, left := c.Nodes[:2], c.Nodes[2:]
	writeHosts(t, left[0], "old", "m", 100, time.Now())
	left[0].Stop()
	team{t, left[1].URL, "old"}.must("PUT", "/admin/tenants/old", `{"max_series": 1000}`) // The intake's catalog is the newer.
	left[1].Stop()
	team{t, lost[0].URL, "new"}.must("PUT", "/admin/tenants/new", `{"partitions": 13}`)
	sealMore(t, lost[0], "file://"+root, "new")
	c.Kill()
	recoverWithout(t, lost, left)
	require.Equal(t, 10, pointsIn(t, left[0], "new", "m[1h]"))
}

func TestARecoveryRepeatsTheRevocationsThatOnlyTheBucketKnowsOf(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	args := func(int) []string { return []string{"--bucket", "file://" + root, "--admin-token", adminToken} }
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 1, Args: args})
	behind, lost := c.Nodes[0], c.Nodes[1:]
	await := func(n *localcluster.Node, token, method, path, body string, statuses ...int) (a answer) {
		eventually(t, func(t *assert.CollectT) {
			a = call(method, n.URL+path, body, bearer(token)...)
			require.Contains(t, statuses, a.status, a.body)
		})
		return a
	}
	create := func() issued {
		return decode[issued](t, await(behind, adminToken, "POST", "/admin/tokens", `{"tenant": "a", "scopes": ["read"]}`, 201))
	}
	kept, revoked := create(), create()
	behind.Stop()
	await(lost[0], adminToken, "DELETE", "/admin/tokens/"+revoked.ID, "", 204, 404)
	eventually(t, func(t *assert.CollectT) {
		catalogs, _ := filepath.Glob(root + "/catalogs/*")
		require.NotEmpty(t, catalogs)
		saved, _ := os.ReadFile(catalogs[0])
		require.Contains(t, string(saved), revoked.ID)
	})
	c.Kill()
	recoverAndStart(t, lost, c.Nodes[:1])
	await(behind, adminToken, "POST", "/admin/tokens/confirm", `{"ids": ["`+kept.ID+`"]}`, 200)
	await(behind, kept.Token, "GET", "/api/v1/labels", "", 200)
	require.Equal(t, 401, await(behind, revoked.Token, "GET", "/api/v1/labels", "", 200, 401).status)
}

func TestARevocationThatOnlyLostNodesKnewOfLetsNobodyRead(t *testing.T) {
	t.Parallel()
	c := startGuarded(t, 3)
	behind, lost := c.Nodes[0], c.Nodes[1:]
	kept, revoked := issue(t, behind.URL, "a", "write", "read"), issue(t, behind.URL, "a", "write", "read")
	behind.Stop()
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, []int{204, 404}, call("DELETE", lost[0].URL+"/admin/tokens/"+revoked.ID, "", bearer(adminToken)...).status)
	})
	c.Kill()
	recoverAndStart(t, lost, c.Nodes[:1])
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, 204, post(behind.URL, upAt(time.Now()), bearer(kept.Token)...).status)
	})
	requireAnswers(t, behind, revoked, 204, 503)
	administering(behind).run(t, "token revoke "+revoked.ID, 0)
	administering(behind).run(t, "token confirm", 0, "Confirmed 1 token.")
	requireAnswers(t, behind, kept, 204, 200)
	requireAnswers(t, behind, revoked, 401, 401)
}
