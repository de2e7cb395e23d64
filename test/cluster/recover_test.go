//go:build slow

package cluster

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/server/datadir"
	"github.com/harborlight/tidemark/internal/vfs"
)

// One of four nodes is down for longer than --dead-after, so its replicas are rebuilt. Two others are then lost.
// The healthy survivor has every acknowledged point. The operator runs recover on both survivors, as the page says,
// and then starts two empty nodes.
func TestRecoverWithASurvivorThatWasLongDown(t *testing.T) {
	t.Parallel()
	for name, heldCatalog := range map[string]bool{"it held only partitions": false, "it held the catalog too": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, f := start(t, 4, "--dead-after", "3s"), &feed{tenant: "a"}
			require.Equal(t, 200, call("PUT", c.Nodes[0].URL+"/admin/tenants/a", `{"partitions": 16}`).status)
			f.write(t, c.Nodes[0].URL)
			time.Sleep(2 * time.Second)
			stale := c.Nodes[slices.IndexFunc(c.Nodes, func(n *localcluster.Node) bool { return holdsCatalog(t, n) == heldCatalog })]
			outsider := c.Nodes[slices.IndexFunc(c.Nodes, func(n *localcluster.Node) bool { return !holdsCatalog(t, n) })]
			stale.Kill()
			rest := without(c.Nodes, stale)
			awaitSettled(t, rest...)
			healthy := rest[0]
			if heldCatalog {
				healthy = outsider
			}
			lost := without(rest, healthy)
			for range 5 {
				f.write(t, healthy.URL)
			}
			f.check(t, healthy)
			time.Sleep(2 * time.Second) // Every replica has all of it now.
			c.Kill()

			left := []*localcluster.Node{healthy, stale}
			recoverWithout(t, lost, left)
			watchAnswers(t, "after recover", 15*time.Second, f, left)
			for _, n := range lost {
				require.NoError(t, n.Wipe())
				require.NoError(t, n.Start())
			}
			watchAnswers(t, "with two new nodes", 40*time.Second, f, c.Nodes)
			for _, n := range c.Nodes {
				t.Logf("%s (stale: %t, healthy: %t) logged %q", n.Name, n == stale, n == healthy, logLines(n, "panic", "cannot be trusted"))
			}
		})
	}
}

// watchAnswers writes and reads through each node for some time. At its end, each must give a whole answer.
func watchAnswers(t *testing.T, stage string, lasts time.Duration, f *feed, nodes []*localcluster.Node) {
	t.Helper()
	short := map[string]int{}
	for began := time.Now(); time.Since(began) < lasts; time.Sleep(300 * time.Millisecond) {
		for _, n := range nodes {
			want := len(f.acked) * feedSeries
			if got, complete := countAllOnce(n, "cpu.load", "X-Scope-OrgID", f.tenant); complete && got < want {
				short[n.Name]++
			} else if !complete {
				continue
			}
			f.send(n.URL, time.Now().UnixMilli())
		}
	}
	for _, n := range nodes {
		got, complete := countAllOnce(n, "cpu.load", "X-Scope-OrgID", f.tenant)
		if want := len(f.acked) * feedSeries; short[n.Name] > 0 || !complete || got < want {
			t.Errorf("%s: %s gave %d short answers as complete, and ends with %d of %d points (complete: %t, running: %t)",
				stage, n.Name, short[n.Name], got, want, complete, n.Running())
		}
	}
}

// In a cluster of five, the catalog has five replicas. Three nodes are lost. Of the two survivors one was healthy, and
// has every change. The other had been down for a few seconds, and happens to have the lower ID.
func TestRecoverKeepsTheSurvivorThatHasMost(t *testing.T) {
	t.Parallel()
	c := start(t, 5)
	nodes := slices.SortedFunc(slices.Values(c.Nodes), func(a, b *localcluster.Node) int { return strings.Compare(a.ID(), b.ID()) })
	behind, healthy, lost := nodes[0], nodes[1], nodes[2:]
	m := team{t: t, id: "a", url: healthy.URL}
	m.must("PUT", "/admin/tenants/a", `{"max_series": 1000}`)
	token := decode[issued](t, m.must("POST", "/admin/tokens", `{"name": "leaked", "tenant": "a", "scopes": ["read"]}`))
	time.Sleep(2 * time.Second)
	behind.Kill()

	m.must("POST", "/prometheus/config/v1/rules/n", "{name: g, rules: [{alert: Down, expr: up == 0}]}")
	m.must("PUT", "/admin/tenants/a", `{"retention_days": 400}`)
	m.must("DELETE", "/admin/tokens/"+token.ID, "")
	time.Sleep(2 * time.Second) // The healthy survivor has all of it in its log.
	// Its copy is saved after a pause, which is the longer the slower the disk is.
	eventually(t, func(t *assert.CollectT) { require.Len(t, savedCatalog(t, healthy).RuleGroups["a"], 1) })
	c.Kill()

	recoverAndStart(t, lost, []*localcluster.Node{behind, healthy})
	for deadline := time.Now().Add(waitLimit); ; time.Sleep(200 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline))
		if a := call("GET", healthy.URL+"/admin/nodes", ""); a.status == http.StatusOK && len(decode[[]nodeStatus](t, a)) == 2 {
			break
		}
	}
	if rules := m.call("GET", "/prometheus/config/v1/rules", ""); !strings.Contains(rules.body, "Down") {
		t.Errorf("the rule group is gone: %d %s", rules.status, rules.body)
	}
	if days := decode[map[string]any](t, m.must("GET", "/admin/tenants/a", ""))["retention_days"]; days != 400.0 {
		t.Errorf("retention_days is back at %v", days)
	}
	if strings.Contains(m.must("GET", "/admin/tokens", "").body, token.ID) {
		t.Errorf("the revoked token is valid again")
	}
}

// A rule group is edited while one of the catalog's three nodes is down. The other two are then lost. The catalog goes
// on from the node that missed the edit, and the group's partition from the fourth node, which has it.
func TestARuleThatWasEditedBeforeARecoveryStillFires(t *testing.T) {
	t.Parallel()
	c := start(t, 4)
	healthy := c.Nodes[slices.IndexFunc(c.Nodes, func(n *localcluster.Node) bool { return !holdsCatalog(t, n) })]
	others := without(c.Nodes, healthy)
	behind, lost := others[0], others[1:]
	partitions := decode[[]partitionStatus](t, call("GET", healthy.URL+"/admin/partitions", ""))
	m := team{t: t, url: healthy.URL}
	for i := 0; m.id == ""; i++ {
		name := "t" + strconv.Itoa(i)
		status := decode[tenantStatus](t, call("PUT", healthy.URL+"/admin/tenants/"+name, `{"partitions": 1, "lateness_seconds": 1, "retry_horizon_seconds": 3}`))
		if !slices.Contains(partitions[status.PartitionIDs[0]].Replicas, behind.ID()) {
			m.id = name
		}
	}
	define := func(threshold, canary string) {
		m.must("POST", "/prometheus/config/v1/rules/n",
			"{name: g, interval: 1s, rules: [{alert: Hot, expr: heat_value > "+threshold+"}, {alert: "+canary+", expr: vector(1)}]}")
		eventually(t, func(t *assert.CollectT) { require.Contains(t, m.call("GET", "/api/v1/alerts", "").body, canary) })
	}
	define("10", "First")
	time.Sleep(2 * time.Second)
	behind.Stop()
	forget := keepCatalogCopy(t, healthy)
	define("20", "Second")
	c.Stop()
	forget()

	recoverAndStart(t, lost, []*localcluster.Node{behind, healthy})
	require.NoError(t, c.WaitReady(patiently(t)))
	// The same rule in a new group shows when evaluation has caught up.
	m.must("POST", "/prometheus/config/v1/rules/n", "{name: control, interval: 1s, rules: [{alert: Control, expr: heat_value > 20}]}")
	eventually(t, func(t *assert.CollectT) {
		m.call("POST", "/api/v2/write", "heat value=100")
		require.Contains(t, m.call("GET", "/api/v1/alerts", "").body, "Control")
	})
	for deadline := time.Now().Add(40 * time.Second); !strings.Contains(m.call("GET", "/api/v1/alerts", "").body, "Hot"); time.Sleep(time.Second) {
		m.call("POST", "/api/v2/write", "heat value=100")
		require.True(t, time.Now().Before(deadline), "Hot does not fire: %s", m.call("GET", "/api/v1/rules", "").body)
	}
}

// The same, but the change that the catalog loses is a resharding. The partitions keep their fences.
func TestADeletionReachesPartitionsThatTheCatalogHasForgotten(t *testing.T) {
	t.Parallel()
	m, healthy := recoverWithOlderCatalog(t, func(m team, healthy *localcluster.Node) {
		m.must("PUT", "/admin/tenants/"+m.id, `{"partitions": 4}`)
		eventually(t, func(t *assert.CollectT) { require.Len(t, statusOfTenant(t, healthy, m.id).PartitionIDs, 4) })
	})

	(&feed{tenant: m.id}).write(t, healthy.URL)
	require.Equal(t, feedSeries, countPoints(t, healthy, m.id, "cpu.load"))
	m.must("POST", "/api/v1/admin/tsdb/delete_series?match[]=cpu.load", "")
	require.Zero(t, countPoints(t, healthy, m.id, "cpu.load"), "points that are left after a 204")
}

// Of five nodes, one is down while tenant a is deleted and its name is used again, and while b deletes its series.
// The two other replicas of their partition are then lost. The catalog keeps its majority, and knows of the deletion.
// If nodeHeard, only the replica has lagged, and its node's copy of the catalog is as new as any.
func recoverFromBeforeDeletions(t *testing.T, nodeHeard bool) *localcluster.Node {
	c := clustertest.Start(t, localcluster.Config{Nodes: 5, Partitions: 1})
	replicas := decode[[]partitionStatus](t, call("GET", c.Nodes[0].URL+"/admin/partitions", ""))[0].Replicas
	holders := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *localcluster.Node) bool { return !slices.Contains(replicas, n.ID()) })
	behind, lost := holders[0], holders[1:]
	n := without(c.Nodes, holders...)[0]
	a, b := team{t: t, id: "a", url: n.URL}, team{t: t, id: "b", url: n.URL}
	(&feed{tenant: "a"}).write(t, n.URL)
	(&feed{tenant: "b"}).write(t, n.URL)
	now := time.Now().UnixMilli()
	require.Equal(t, 2, post(n.URL, remoteWrite(prompb.TimeSeries{
		Labels:    []prompb.Label{{Name: "__name__", Value: "cpu.load"}, {Name: "host", Value: "traced"}},
		Samples:   []prompb.Sample{{Timestamp: now, Value: 1}},
		Exemplars: []prompb.Exemplar{{Labels: []prompb.Label{{Name: "trace_id", Value: "abc"}}, Timestamp: now, Value: 1}},
	}), "X-Scope-OrgID", "b").status/100)
	eventually(t, func(t *assert.CollectT) { require.Contains(t, b.call("GET", exemplarsOfLoad, "").body, "trace_id") })
	a.must("PUT", "/api/v1/dashboards/private", `{"title": "Of the first tenant"}`)
	time.Sleep(2 * time.Second)
	behind.Kill()

	a.must("DELETE", "/admin/tenants/a", "")
	a.must("PUT", "/admin/tenants/a", "{}")
	b.must("POST", "/api/v1/admin/tsdb/delete_series?match[]=cpu.load", "")
	require.Zero(t, countPoints(t, n, "a", "cpu.load")+countPoints(t, n, "b", "cpu.load"))
	eventually(t, func(t *assert.CollectT) { require.NotZero(t, savedCatalog(t, n).Tenants["a"].Generation) })
	time.Sleep(time.Second)
	c.Kill()
	if nodeHeard {
		require.NoError(t, datadir.Dir{FS: vfs.OS(behind.Data)}.SaveCatalog(*savedCatalog(t, n)))
	}

	recoverWithout(t, lost, without(c.Nodes, lost...))
	require.NoError(t, c.WaitReady(patiently(t)))
	return n
}

const exemplarsOfLoad = "/api/v1/query_exemplars?query=cpu.load"

func TestRecoverBringsBackNoDeletedExemplars(t *testing.T) {
	t.Parallel()
	b := team{t: t, id: "b", url: recoverFromBeforeDeletions(t, false).URL}
	require.NotContains(t, b.must("GET", exemplarsOfLoad, "").body, "trace_id", "deleted exemplars are back")
}

func TestRecoverGivesALaterTenantNothingOfTheDeletedOne(t *testing.T) {
	t.Parallel()
	n := recoverFromBeforeDeletions(t, false)
	assert.Zero(t, countPoints(t, n, "a", "cpu.load"), "the later tenant reads the earlier one's points")
	assert.Equal(t, http.StatusNotFound, team{t: t, id: "a", url: n.URL}.call("GET", "/api/v1/dashboards/private", "").status, "and its dashboard")
	f := &feed{tenant: "a"}
	f.write(t, n.URL)
	f.check(t, n)
}

func TestRecoverRepeatsATenantsDeletionThatOnlyTheReplicaMissed(t *testing.T) {
	t.Parallel()
	n := recoverFromBeforeDeletions(t, true)
	assert.Zero(t, countPoints(t, n, "a", "cpu.load"), "the later tenant reads the earlier one's points")
	f := &feed{tenant: "a"}
	f.write(t, n.URL)
	f.check(t, n)
}

// One of three nodes is down while series are deleted, and the other two are then lost.
// Without a bucket nothing is left of the deletion. This is a limit (L11).
func TestADeletionThatOnlyLostNodesKnewOfIsLostAndCanBeMadeAgain(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 1})
	behind, lost := c.Nodes[0], c.Nodes[1:]
	lost[0].Kill() // So the write needs the node that will be behind.
	(&feed{tenant: "a"}).write(t, behind.URL)
	require.NoError(t, lost[0].Restart(patiently(t)))
	behind.Stop()
	team{t: t, id: "a", url: lost[0].URL}.must("POST", "/api/v1/admin/tsdb/delete_series?match[]=cpu.load", "")
	c.Kill()

	dryRun := "recover --data " + behind.Data + " --lost " + lost[0].ID() + "," + lost[1].ID()
	shell{node: behind}.run(t, dryRun, 0, "Deletions of that time", "Make the others again")
	recoverAndStart(t, lost, c.Nodes[:1])
	_, complete, _ := countOnce(behind, "a", "cpu.load[1h]")
	require.False(t, complete, "no answer is complete until the operator accepts the loss")
	acceptLoss(t, c.Nodes[:1])
	require.Equal(t, feedSeries, countPoints(t, behind, "a", "cpu.load"))
	team{t: t, id: "a", url: behind.URL}.must("POST", deleteLoad, "")
	require.Zero(t, countPoints(t, behind, "a", "cpu.load"))
}

// One of five nodes is down while series are deleted, and for so long that its replica is rebuilt. The three replicas are then lost.
func TestRecoverFromAReplicaThatHadBeenRebuiltBringsBackNoDeletedSeries(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 5, Partitions: 1, Args: func(int) []string { return []string{"--dead-after", "3s"} }})
	holders := func(asked *localcluster.Node) []*localcluster.Node {
		replicas := decode[[]partitionStatus](t, call("GET", asked.URL+"/admin/partitions", ""))[0].Replicas
		return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *localcluster.Node) bool { return !slices.Contains(replicas, n.ID()) })
	}
	(&feed{tenant: "a"}).write(t, c.Nodes[0].URL)
	(&feed{tenant: "b"}).write(t, c.Nodes[0].URL)
	time.Sleep(2 * time.Second)
	behind := holders(c.Nodes[0])[0]
	rest := without(c.Nodes, behind)
	behind.Kill()
	team{t: t, id: "b", url: rest[0].URL}.must("POST", "/api/v1/admin/tsdb/delete_series?match[]=cpu.load", "")
	eventually(t, func(t *assert.CollectT) {
		placed := savedCatalog(t, rest[0]).Placements[0].Holders()
		require.False(t, slices.ContainsFunc(placed, func(id rpc.NodeID) bool { return id.String() == behind.ID() }))
	})
	time.Sleep(12 * time.Second) // The catalog's leader has looked twice for deletions that it may forget.
	lost := holders(rest[0])
	require.NotContains(t, lost, behind)
	c.Kill()

	recoverWithout(t, lost, without(c.Nodes, lost...))
	require.Equal(t, feedSeries, countPoints(t, behind, "a", "cpu.load"))
	require.Zero(t, countPoints(t, behind, "b", "cpu.load"), "deleted series are back")
}

func TestRecoverBringsBackNoDeletedSeries(t *testing.T) {
	t.Parallel()
	n := recoverFromBeforeDeletions(t, false)
	assert.Zero(t, countPoints(t, n, "b", "cpu.load"), "deleted series are back")
	f := &feed{tenant: "b"}
	f.write(t, n.URL)
	assert.Equal(t, feedSeries, countPoints(t, n, "b", "cpu.load"), "later points of those series")
	eventually(t, func(t *assert.CollectT) { require.Empty(t, savedCatalog(t, n).RecentDeletions) })
}

// Of four nodes, the three that hold the catalog's log are lost. The fourth has a whole copy of the catalog, and a
// replica of most partitions.
func TestRecoverOnANodeThatHasOnlyACopyOfTheCatalog(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 4, Partitions: 16})
	heir := c.Nodes[slices.IndexFunc(c.Nodes, func(n *localcluster.Node) bool { return !holdsCatalog(t, n) })]
	(&feed{tenant: "a"}).write(t, heir.URL)
	time.Sleep(2 * time.Second)
	c.Kill()
	recoverAndStart(t, without(c.Nodes, heir), []*localcluster.Node{heir})

	var last answer
	for deadline := time.Now().Add(45 * time.Second); last.status != http.StatusOK && time.Now().Before(deadline); time.Sleep(time.Second) {
		last = call("PUT", heir.URL+"/admin/tenants/new", "{}")
	}
	assert.Equal(t, http.StatusOK, last.status, "a change of the catalog: %s", last.body)
	assert.Len(t, decode[[]nodeStatus](t, call("GET", heir.URL+"/admin/nodes", "")), 1, "the lost nodes are removed")
	require.True(t, heir.Running())
}

// A survivor runs again after the reports were made. The others would decide by what it was, so it must not go on by what it is.
func TestRecoverTakesNoReportThatIsOutOfDate(t *testing.T) {
	t.Parallel()
	c := start(t, 4)
	changed := c.Nodes[0]
	c.Kill()
	own, others := reportsOf(t, c.Nodes[:1]), reportsOf(t, c.Nodes[1:2])
	for _, n := range c.Nodes {
		require.NoError(t, n.Start())
	}
	require.NoError(t, c.WaitReady(patiently(t)))
	(&feed{tenant: "a"}).write(t, changed.URL)
	c.Kill()

	command := "recover --accept-loss --data " + changed.Data + " --lost " + c.Nodes[2].ID() + "," + c.Nodes[3].ID()
	shell{node: changed}.run(t, command+own+others, 1, "has changed since its report")
	shell{node: changed}.run(t, command+others, 1, "lacks this node's own")
}

// The same, but the other survivor has been recovered by the time this one refuses. The operator does as the refusal says.
func TestRecoverWithNewReportsKeepsWhatTheOutdatedOneLacked(t *testing.T) {
	t.Parallel()
	recoverAfterOutdatedReports(t, "later")
}

func TestRecoverKeepsWhatTwoRoundsOfOutdatedReportsLacked(t *testing.T) {
	t.Parallel()
	recoverAfterOutdatedReports(t, "later", "latest")
}

// recoverAfterOutdatedReports has a round of reports for each tenant, which one survivor learns of after that round.
func recoverAfterOutdatedReports(t *testing.T, tenants ...string) {
	c := start(t, 5)
	nodes := slices.SortedFunc(slices.Values(c.Nodes), func(a, b *localcluster.Node) int { return strings.Compare(a.ID(), b.ID()) })
	first, changed, lost := nodes[0], nodes[1], nodes[2:]
	changed.Kill()
	m := team{t: t, id: "a", url: first.URL}
	m.must("PUT", "/admin/tenants/a", "{}")
	eventually(t, func(t *assert.CollectT) { require.Contains(t, savedCatalog(t, first).Tenants, "a") })
	c.Kill()
	for _, id := range tenants {
		reports := reportsOf(t, nodes[:2])
		for _, n := range nodes[1:] {
			require.NoError(t, n.Start())
		}
		eventually(t, func(t *assert.CollectT) {
			require.Equal(t, http.StatusOK, call("PUT", changed.URL+"/admin/tenants/"+id, "{}").status)
			require.Contains(t, savedCatalog(t, changed).Tenants, id)
		})
		c.Kill()

		command := "recover --accept-loss --lost " + lost[0].ID() + "," + lost[1].ID() + "," + lost[2].ID() + reports + " --data "
		shell{node: first}.run(t, command+first.Data, 0, "Done")
		shell{node: changed}.run(t, command+changed.Data, 1, "make all reports again")
	}
	recoverAndStart(t, lost, nodes[:2])
	eventually(t, func(t *assert.CollectT) {
		require.Len(t, decode[[]nodeStatus](t, call("GET", first.URL+"/admin/nodes", "")), 2)
	})
	for _, id := range tenants {
		require.Equal(t, http.StatusOK, call("GET", first.URL+"/admin/tenants/"+id, "").status, "a tenant that a survivor had is gone")
	}
}

// keepCatalogCopy returns a function that puts a stopped node's copy of the catalog back to what it is now, as if
// the node had been stopped before it saved the later changes.
func keepCatalogCopy(t *testing.T, n *localcluster.Node) (forget func()) {
	saved := savedCatalog(t, n)
	return func() { require.NoError(t, datadir.Dir{FS: vfs.OS(n.Data)}.SaveCatalog(*saved)) }
}

// The runbook's last resort for a partition whose replicas have all halted is to reset it. Nothing about the command
// depends on the state of the replicas, so the test does not make them halt.
func TestAPartitionOfThreeReplicasCanBeReset(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 1})
	(&feed{tenant: "old"}).write(t, c.Nodes[0].URL)
	c.Stop()
	reports := reportsOf(t, c.Nodes)
	for _, n := range c.Nodes {
		shell{node: n}.run(t, "recover --accept-loss --reset 0 --data "+n.Data+reports, 0, "start again empty", "[old]", "Done")
	}
	for _, n := range c.Nodes {
		require.NoError(t, n.Start())
	}
	require.NoError(t, c.WaitReady(patiently(t)))
	settle(t, 3, c.Nodes...)
	acceptLoss(t, c.Nodes)
	f := &feed{tenant: "a"}
	f.write(t, c.Nodes[0].URL)
	f.check(t, c.Nodes...)
	for _, n := range c.Nodes {
		require.Zero(t, countPoints(t, n, "old", "cpu.load"))
	}
}

// recoverWithout follows docs/backup.md to its end, so that answers are no longer marked for the recovery.
func recoverWithout(t *testing.T, lost, left []*localcluster.Node, flags ...string) {
	t.Helper()
	recoverAndStart(t, lost, left, flags...)
	acceptLoss(t, left)
}

// recoverAndStart runs recover on each survivor, all of which are stopped, and starts them.
func recoverAndStart(t *testing.T, lost, left []*localcluster.Node, flags ...string) {
	t.Helper()
	var ids []string
	for _, n := range lost {
		ids = append(ids, n.ID())
	}
	reports := reportsOf(t, left)
	for _, n := range left {
		command := "recover --accept-loss --data " + n.Data + " --lost " + strings.Join(ids, ",") + reports
		out := shell{node: n}.run(t, strings.Join(append([]string{command}, flags...), " "), 0, "Done")
		t.Logf("recover on %s (%s):\n%s", n.Name, n.ID(), out)
	}
	for _, n := range left {
		require.NoError(t, n.Start())
	}
}

// awaitMergeAndDeletion waits until a node is down to an older block and one for the day, and then until one of some blocks has left
// the bucket. The merge may be a minute away, and the deletion takes up to two more, which is too much for a single wait.
func awaitMergeAndDeletion(t *testing.T, n *localcluster.Node, blocks []string) {
	t.Helper()
	eventually(t, func(t *assert.CollectT) { require.LessOrEqual(t, ownMetric(n, "tidemark_shard_blocks"), 2.0) })
	eventually(t, func(t *assert.CollectT) {
		require.True(t, slices.ContainsFunc(blocks, func(name string) bool { _, err := os.Stat(name); return err != nil }))
	})
}

// A replica is down while the others merge a day's blocks, and delete the inputs from the bucket. Then they are lost,
// and the partition is recovered from that replica. The bucket has every point all the time.
func TestARecoveryFromAReplicaThatMissedAMergeKeepsWhatThatReplicaHad(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	// With this duration a "day" is 48 s, and is merged 8 s after its end.
	const day, rounds = 48 * time.Second, 4
	args := func(int) []string { return []string{"--bucket", "file://" + root, "--block-duration", "2s"} }
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 1, Args: args})
	behind := c.Nodes[2]
	writeHosts(t, behind, "a", "older", 10, time.Now().Add(-time.Hour))
	awaitSealed(t, c.Nodes...)
	time.Sleep(day - time.Duration(time.Now().UnixNano())%day)
	for range rounds {
		writeHosts(t, behind, "a", "m", 10, time.Now())
		time.Sleep(3 * time.Second)
	}
	awaitSealed(t, c.Nodes...)
	time.Sleep(8 * time.Second)
	// This makes the replica take a snapshot, as it does every five minutes anyway.
	require.Equal(t, http.StatusOK, call("GET", behind.URL+"/admin/backup/partitions/0", "").status)
	require.Equal(t, 10*rounds, pointsIn(t, behind, "a", "m[1h]"))
	before, _ := filepath.Glob(root + "/*/*/*.block")
	behind.Kill()

	awaitMergeAndDeletion(t, c.Nodes[0], before)
	time.Sleep(2 * time.Second)
	require.Equal(t, 10*rounds, pointsIn(t, c.Nodes[0], "a", "m[1h]"))
	c.Kill()
	recoverAndStart(t, c.Nodes[:2], c.Nodes[2:])
	writeHosts(t, behind, "a", "later", 1, time.Now())
	time.Sleep(30 * time.Second)
	acceptLoss(t, c.Nodes[2:])
	require.Equal(t, 10*rounds, pointsIn(t, behind, "a", "m[1h]"), "before any restore")

	restore := func(into *localcluster.Node) error {
		out, err := exec.CommandContext(patiently(t), into.Command[0], "restore", "--from-bucket", "file://"+root, "--url", into.URL).CombinedOutput()
		t.Logf("restoring into %s: %s", into.URL, out)
		return err
	}
	assert.NoError(t, restore(start(t, 1).Nodes[0]), "the bucket has every point, so it must be possible to restore them")
	_ = restore(behind) // What counts is the answer afterwards.
	acceptLoss(t, c.Nodes[2:])
	var points int
	complete := comesTrue(30*time.Second, func() (complete bool) {
		points, complete, _ = countOnce(behind, "a", "m[1h]")
		return complete
	})
	assert.True(t, complete && points == 10*rounds, "%d points, complete: %t; the replica had acknowledged these itself", points, complete)
}
