//go:build slow

package cluster

import (
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
	"github.com/harborlight/tidemark/internal/vfs"
)

const deleteLoad = "/api/v1/admin/tsdb/delete_series?match[]=cpu.load"

// writeThrough has some tenants write while one of three replicas is down, so that the other two are sure to have the points.
func writeThrough(t *testing.T, n, down *localcluster.Node, tenants ...string) {
	down.Kill()
	for _, id := range tenants {
		(&feed{tenant: id}).write(t, n.URL)
	}
	eventually(t, func(t *assert.CollectT) { require.Len(t, savedCatalog(t, n).Tenants, len(tenants)) })
	require.NoError(t, down.Restart(patiently(t)))
}

// One of five nodes is down while a deletes its series, and while others then make more deletions than the catalog has room for.
func TestRecoverRepeatsADeletionThatManyOthersHaveFollowed(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 5, Partitions: 1})
	replicas := decode[[]partitionStatus](t, call("GET", c.Nodes[0].URL+"/admin/partitions", ""))[0].Replicas
	holders := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *localcluster.Node) bool { return !slices.Contains(replicas, n.ID()) })
	behind, lost, n := holders[0], holders[1:], without(c.Nodes, holders...)[0]
	busy := []string{"b1", "b2", "b3", "b4"}
	writeThrough(t, behind, lost[0], append([]string{"a", "c"}, busy...)...)
	behind.Stop()

	team{t: t, id: "a", url: n.URL}.must("POST", deleteLoad, "")
	large := url.Values{"match[]": {`{host="` + strings.Repeat("x", 60_000) + `"}`}}.Encode()
	deleteLarge := func(id string) answer {
		return call("POST", n.URL+"/api/v1/admin/tsdb/delete_series", large, "X-Scope-OrgID", id, "Content-Type", "application/x-www-form-urlencoded")
	}
	// They are spread, since a partition takes only so much of one tenant until it has purged that.
	var last answer
	for _, id := range busy {
		for range 20 {
			last = deleteLarge(id)
		}
	}
	assert.Equal(t, http.StatusServiceUnavailable, last.status)
	assert.Contains(t, last.body, "start or remove the nodes that are down")
	team{t: t, id: "c", url: n.URL}.must("POST", deleteLoad, "")
	n.Stop() // It saves its copy of the catalog.
	c.Kill()

	recoverWithout(t, lost, without(c.Nodes, lost...))
	require.Equal(t, feedSeries, countPoints(t, behind, "b1", "cpu.load"))
	require.Zero(t, countPoints(t, behind, "a", "cpu.load")+countPoints(t, behind, "c", "cpu.load"), "deleted series are back")
	eventually(t, func(t *assert.CollectT) { require.Equal(t, http.StatusNoContent, deleteLarge("b4").status) })
}

// One of three nodes is down while a deletes its series, and b is deleted. The other two are then lost, so only the bucket knows.
func TestRecoverRepeatsTheDeletionsThatOnlyTheBucketKnowsOf(t *testing.T) {
	t.Parallel()
	root := filepath.Join(t.TempDir(), "bucket")
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 1, Args: func(int) []string { return []string{"--bucket", "file://" + root} }})
	behind, lost := c.Nodes[0], c.Nodes[1:]
	writeThrough(t, behind, lost[0], "a", "b", "kept")
	behind.Stop()
	m := team{t: t, id: "a", url: lost[0].URL}
	m.must("DELETE", "/admin/tenants/b", "")
	m.must("POST", deleteLoad, "")
	c.Kill()

	require.NoError(t, os.Rename(root, root+".away"))
	dryRun := "recover --data " + behind.Data + " --lost " + lost[0].ID() + "," + lost[1].ID()
	shell{node: behind}.run(t, dryRun, 1, "--without-bucket")
	shell{node: behind}.run(t, dryRun+" --without-bucket", 0, "Nothing has been changed")
	require.NoError(t, os.Rename(root+".away", root))

	// A copy of the cluster with the very same addresses shows only by this marker.
	folders, _ := filepath.Glob(root + "/*/deletions")
	require.Len(t, folders, 1)
	objects := bucket.InFolder(vfs.OS(filepath.Dir(folders[0])))
	require.NoError(t, bucket.WriteRecord(t.Context(), objects, "shared", []byte("a node")))
	shell{node: behind}.run(t, dryRun, 0, "signs of a copy")
	require.NoError(t, objects.Delete(t.Context(), "shared"))
	require.NotContains(t, shell{node: behind}.run(t, dryRun, 0), "signs of a copy")

	recoverWithout(t, lost, c.Nodes[:1], "--repeat-deletions=all")
	require.Equal(t, feedSeries, countPoints(t, behind, "kept", "cpu.load"))
	for _, id := range []string{"a", "b"} {
		require.Zero(t, countPoints(t, behind, id, "cpu.load"), "deleted points of %s are back", id)
		(&feed{tenant: id}).write(t, behind.URL)
		require.Equal(t, feedSeries, countPoints(t, behind, id, "cpu.load"), "later points of %s", id)
	}
	eventually(t, func(t *assert.CollectT) {
		left, _ := filepath.Glob(root + "/*/deletions/*")
		require.Empty(t, left)
	})
}

func removeSharedMarker(t *testing.T, root string) {
	markers, _ := filepath.Glob(root + "/*/shared")
	for _, marker := range markers {
		require.NoError(t, os.Remove(marker))
	}
}

// A copy of a cluster runs on the original's bucket, as for a rehearsal, and deletes there. One of its nodes is down, so the bucket
// keeps those deletions. The original is then recovered from one node.
func TestRecoverRepeatsNoDeletionOfACopyOfTheCluster(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	cfg := localcluster.Config{Nodes: 3, Partitions: 1, Args: func(int) []string { return []string{"--bucket", "file://" + root} }}
	c, copied := clustertest.Start(t, cfg), clustertest.Start(t, cfg)
	copied.Kill()
	writeThrough(t, c.Nodes[0], c.Nodes[1], "a", "b")
	c.Stop()
	for i, n := range copied.Nodes {
		require.NoError(t, n.RestoreDisk(c.Nodes[i].Data))
		n.Command = append(n.Command, "--cluster-secret", "the-secret-of-the-rehearsal")
		require.NoError(t, n.Start())
	}
	require.NoError(t, copied.WaitReady(patiently(t)))
	copied.Nodes[2].Kill()
	m := team{t: t, id: "a", url: copied.Nodes[0].URL}
	eventually(t, func(t *assert.CollectT) { require.Equal(t, http.StatusConflict, m.call("POST", deleteLoad, "").status) })
	// The operator takes the copy for nodes that have moved.
	eventually(t, func(collect *assert.CollectT) {
		removeSharedMarker(t, root)
		require.Equal(collect, http.StatusNoContent, m.call("POST", deleteLoad, "").status)
		require.Equal(collect, http.StatusNoContent, m.call("DELETE", "/admin/tenants/b", "").status)
	})
	eventually(t, func(t *assert.CollectT) {
		d, deleted := savedCatalog(t, copied.Nodes[0]).Deleted["b"]
		require.True(t, deleted && !d.Pending)
	})
	copied.Kill()
	removeSharedMarker(t, root)

	left, lost := c.Nodes[0], c.Nodes[1:]
	dryRun := shell{node: left}.run(t, "recover --data "+left.Data+" --lost "+lost[0].ID()+","+lost[1].ID(), 0)
	assert.Regexp(t, "of tenant a: .*signs of a copy", dryRun)
	assert.Regexp(t, "of tenant b: .*signs of a copy", dryRun)
	shell{node: left}.run(t, "recover --accept-loss --data "+left.Data+" --lost "+lost[0].ID()+","+lost[1].ID(), 1, "--repeat-deletions")
	recoverAndStart(t, lost, c.Nodes[:1], "--repeat-deletions=none")
	discardLoss(t, c.Nodes[:1])
	for _, id := range []string{"a", "b"} {
		assert.Equal(t, feedSeries, countPoints(t, left, id, "cpu.load"), "points of %s, which only the copy has deleted", id)
	}
}

// A copy that has the original's addresses and paths, and runs while that is stopped, is to the bucket what a restart is. So two of the
// nodes themselves stand in for one here. The tenant "own" was deleted before the rehearsal, while the survivor was down already.
func TestRecoverLetsTheOperatorTellItsDeletionsFromThoseOfACopyAtTheSameAddresses(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 1, Args: func(int) []string { return []string{"--bucket", "file://" + root} }})
	left, lost := c.Nodes[0], c.Nodes[1:]
	writeThrough(t, left, lost[0], "a", "b", "own")
	left.Stop()
	team{t: t, id: "own", url: lost[0].URL}.must("POST", deleteLoad, "")
	rehearsal := team{t: t, id: "a", url: lost[0].URL}
	rehearsal.must("DELETE", "/admin/tenants/b", "")
	rehearsal.must("POST", deleteLoad+"&start=1&end=9000000000", "")
	c.Kill()

	sh, command := shell{node: left}, "recover --data "+left.Data+" --lost "+lost[0].ID()+","+lost[1].ID()
	sh.run(t, command+" --accept-loss", 1, "nothing has been changed", "--repeat-deletions")
	sh.run(t, command+" --accept-loss --repeat-deletions=own", 1, "no deletion that only the bucket knows of")
	listed := sh.run(t, command, 0, `of tenant a: {__name__="cpu.load"} from 1000 to 9000000000000 ms`, "of tenant b: the whole tenant")
	own := regexp.MustCompile(`(\w+) of tenant own:`).FindStringSubmatch(listed)
	require.NotNil(t, own, listed)
	sh.run(t, command+" --repeat-deletions="+own[1], 0, "is made again only if a survivor knows of it, or you choose it", "the deleted tenant is back")
	recoverAndStart(t, lost, c.Nodes[:1], "--repeat-deletions="+own[1])
	discardLoss(t, c.Nodes[:1])
	require.Zero(t, countPoints(t, left, "own", "cpu.load"), "deleted points are back")
	for _, id := range []string{"a", "b"} {
		assert.Equal(t, feedSeries, countPoints(t, left, id, "cpu.load"), "points of %s, which only the copy has deleted", id)
	}
}

// While one node is down, the others delete a's series and the tenant b, and seal later points of both. A copy of the
// cluster in the same place may have removed the bucket's records of those deletions.
func TestARecoveryGoesOnFromTheHeadWithItsDeletionsAndLaterPoints(t *testing.T) {
	t.Parallel()
	for name, hasRecords := range map[string]bool{"with the records": true, "without them": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			root := t.TempDir()
			args := func(int) []string { return []string{"--block-duration", "2s", "--bucket", "file://" + root} }
			c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 1, Args: args})
			behind, lost := c.Nodes[0], c.Nodes[1:]
			writeThrough(t, behind, lost[0], "a", "b", "kept")
			deleted := team{t: t, id: "b", url: behind.URL}
			deleted.must("PUT", "/admin/tenants/b", `{"max_series": 4321}`)
			awaitSealed(t, c.Nodes...)
			behind.Stop()
			m := team{t: t, id: "a", url: lost[0].URL}
			m.must("POST", deleteLoad, "")
			m.must("DELETE", "/admin/tenants/b", "")
			later := []string{"a", "b", "last"}
			for _, id := range later {
				writeHosts(t, lost[0], id, "cpu.load", 7, time.Now())
			}
			probe := start(t, 1).Nodes[0]
			eventually(t, func(t *assert.CollectT) {
				shell{node: probe}.run(t, "restore --tenant last --from-bucket file://"+root, 0, "7 points")
			})
			c.Kill()
			if folders, _ := filepath.Glob(root + "/*/deletions"); !hasRecords {
				require.NoError(t, os.RemoveAll(folders[0]))
			}

			recoverWithout(t, lost, c.Nodes[:1], "--repeat-deletions=all")
			require.NotContains(t, deleted.call("GET", "/admin/tenants/b", "").body, `"max_series":4321`, "b is back")
			writeHosts(t, behind, "after", "cpu.load", 7, time.Now())
			dropFlags(behind, "--join")
			for range 2 {
				require.Equal(t, feedSeries, countPoints(t, behind, "kept", "cpu.load"))
				for _, id := range []string{"a", "b", "after"} {
					require.Equal(t, 7, countPoints(t, behind, id, "cpu.load"), "the points of %s", id)
				}
				awaitSealed(t, behind)
				behind.Stop()
				require.NoError(t, behind.Restart(patiently(t)))
			}
			setAside, _ := filepath.Glob(root + "/*/0000/*saved.list")
			require.Empty(t, setAside)
		})
	}
}
