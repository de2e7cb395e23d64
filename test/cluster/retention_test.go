//go:build slow

package cluster

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
	"github.com/harborlight/tidemark/internal/rpc"
)

// writeHostsAt has a metric's points acknowledged, for each of so many hosts.
func writeHostsAt(t *testing.T, n *localcluster.Node, tenant, metric string, hosts int, times ...int64) {
	t.Helper()
	series := make([]prompb.TimeSeries, hosts)
	for i := range series {
		series[i].Labels = []prompb.Label{{Name: "__name__", Value: metric}, {Name: "host", Value: fmt.Sprint(i)}}
		for _, at := range times {
			series[i].Samples = append(series[i].Samples, prompb.Sample{Timestamp: at, Value: 1})
		}
	}
	eventually(t, func(t *assert.CollectT) {
		a := post(n.URL, remoteWrite(series...), "X-Scope-OrgID", tenant)
		require.Equal(t, 2, a.status/100, a.body)
	})
}

func millisAgo(d time.Duration) int64 { return time.Now().Add(-d).UnixMilli() }

// One node is paused while a tenant's retention is raised and its history is imported. When it resumes, it and one
// other node are split from the catalog's nodes for a while. No node crashes, and no disk is lost.
func TestALeaderWithAnOldCatalogExpiresNothingThatIsRetained(t *testing.T) {
	t.Parallel()
	c, stale, other, holders := startWithReplicasOffTheCatalog(t)

	const hosts = 2000
	require.Equal(t, http.StatusOK, call("PUT", other.URL+"/admin/tenants/a", `{"partitions": 28}`).status)
	writeHostsAt(t, stale, "a", "live", 1, millisAgo(0))
	time.Sleep(time.Second)
	stale.Pause()
	time.Sleep(5 * time.Second)

	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusOK, call("PUT", other.URL+"/admin/tenants/a", `{"retention_days": 400}`).status)
	})
	time.Sleep(3 * time.Second)
	var times []int64
	for i := range 40 {
		times = append(times, millisAgo(100*24*time.Hour+time.Duration(i)*time.Minute))
	}
	writeHostsAt(t, other, "a", "history", hosts, times...)
	eventually(t, func(t *assert.CollectT) {
		require.GreaterOrEqual(t, ownMetric(other, "tidemark_shard_blocks"), ownMetric(other, "tidemark_shard_unsealed_periods")+8)
	})
	time.Sleep(5 * time.Second)
	want := hosts * len(times)
	require.Equal(t, want, pointsIn(t, other, "a", "history[200d]"))

	for _, n := range holders {
		split := fmt.Sprintf(`{"seconds": 30, "cut_peers": [%q, %q]}`, stale.ID(), other.ID())
		require.Equal(t, http.StatusOK, call("POST", n.URL+"/admin/faults", split).status)
	}
	stale.Resume()
	time.Sleep(50 * time.Second)
	for _, n := range c.Nodes {
		assert.Equal(t, want, pointsIn(t, n, "a", "history[200d]"), "points in a complete answer from %s", n.Name)
	}
}

// Three nodes, of which one at a time is away. The first is cut off while a tenant's retention is raised and some points
// are written. As it comes back another is paused. If the first happens to poll that one for the catalog, it waits 3 s.
func TestANodeThatComesBackGivesNoShortAnswer(t *testing.T) {
	t.Parallel()
	inThreeClusters(t, func(t *testing.T, c *localcluster.Cluster, round int) {
		away, other, third := c.Nodes[round%3], c.Nodes[(round+1)%3], c.Nodes[(round+2)%3]
		id := fmt.Sprint("t", round)
		writeHostsAt(t, away, id, "live", 1, millisAgo(0))
		require.Equal(t, http.StatusOK, call("POST", away.URL+"/admin/faults", `{"isolate_seconds": 8}`).status)
		back := time.Now().Add(8 * time.Second)
		team{t, other.URL, id}.must("PUT", "/admin/tenants/"+id, `{"retention_days": 400}`)
		writeHostsAt(t, other, id, "history", 100, millisAgo(100*24*time.Hour))
		// These show that it is not the node's log that is behind.
		writeHostsAt(t, other, id, "recent", 1000, millisAgo(time.Minute))
		time.Sleep(time.Until(back))
		third.Pause()
		for ; time.Since(back) < 5*time.Second && !t.Failed(); time.Sleep(5 * time.Millisecond) {
			if points, complete, _ := countOnce(away, id, `{__name__=~"history|recent"}[200d]`); complete {
				assert.Equal(t, 1100, points, "a complete answer in round %d, %v after the fault", round, time.Since(back))
			}
		}
		third.Resume()
		time.Sleep(3 * time.Second)
	})
}

// A node that is waiting on a paused node for the catalog's changes is up to 3 s behind.
func TestHistoryIsReturnedOnceRetentionHasBeenRaised(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	const tenants = 12
	feeds := make([]*feed, tenants)
	for i := range feeds {
		feeds[i] = &feed{tenant: fmt.Sprint("t", i)}
		feeds[i].write(t, c.Nodes[0].URL)
	}
	old := time.Now().Add(-100 * 24 * time.Hour)
	query := url.Values{"query": {"count(cpu.load)"}, "time": {fmt.Sprint(old.Unix() + 1)}}
	for i, f := range feeds {
		settle(t, 3, c.Nodes...)
		// One node of three stalls, as the brief allows at any time.
		paused, writer, reader := c.Nodes[i%3], c.Nodes[(i+1+i/3%2)%3], c.Nodes[(i+2-i/3%2)%3]
		paused.Pause()
		time.Sleep(time.Duration(3000+i*370) * time.Millisecond)
		eventually(t, func(t *assert.CollectT) {
			require.Equal(t, http.StatusOK, call("PUT", writer.URL+"/admin/tenants/"+f.tenant, `{"retention_days": 400}`).status)
		})
		eventually(t, func(t *assert.CollectT) { require.Equal(t, 2, f.send(writer.URL, old.UnixMilli()).status/100) })
		acked := time.Now()
		for time.Since(acked) < 5*time.Second {
			a := call("GET", reader.URL+"/api/v1/query?"+query.Encode(), "", "X-Scope-OrgID", f.tenant)
			r := decode[struct {
				Data     struct{ Result []struct{ Value [2]any } }
				Tidemark struct{ Complete bool }
			}](t, a)
			if len(r.Data.Result) == 1 && r.Data.Result[0].Value[1] == fmt.Sprint(feedSeries) {
				break
			}
			assert.False(t, r.Tidemark.Complete, "%v after %d points were acknowledged: %s", time.Since(acked), feedSeries, a.body)
			time.Sleep(500 * time.Millisecond)
		}
		paused.Resume()
		if t.Failed() {
			return
		}
	}
}

// A node would keep an answer that lacks history in its cache of results, and give it for as long as the panel is refreshed.
func TestAnAnswerThatLacksHistoryIsNotKept(t *testing.T) {
	t.Parallel()
	old := time.Now().Add(-100 * 24 * time.Hour).Truncate(time.Hour)
	var times []int64
	for i := range 2000 {
		times = append(times, old.UnixMilli()+int64(i)*15_000)
	}
	panel := url.Values{"query": {"count(cpu.load)"}, "start": {fmt.Sprint(old.Unix())}, "end": {fmt.Sprint(old.Unix() + 30_000)}, "step": {"600"}}
	inThreeClusters(t, func(t *testing.T, c *localcluster.Cluster, i int) {
		f := &feed{tenant: fmt.Sprint("t", i)}
		f.write(t, c.Nodes[0].URL)
		settle(t, 3, c.Nodes...)
		paused, asked := c.Nodes[i%3], c.Nodes[(i+1+i/3%2)%3]
		refresh := func() answer {
			return call("GET", asked.URL+"/api/v1/query_range?"+panel.Encode(), "", "X-Scope-OrgID", f.tenant)
		}
		paused.Pause()
		time.Sleep(time.Duration(3000+i*370) * time.Millisecond)
		eventually(t, func(t *assert.CollectT) {
			require.Equal(t, http.StatusOK, call("PUT", asked.URL+"/admin/tenants/"+f.tenant, `{"retention_days": 400}`).status)
		})
		eventually(t, func(t *assert.CollectT) { require.Equal(t, 2, f.send(asked.URL, times...).status/100) })
		for range 30 {
			refresh()
			time.Sleep(100 * time.Millisecond)
		}
		paused.Resume()
		time.Sleep(10 * time.Second)
		a := refresh()
		r := decode[reading](t, a)
		require.True(t, r.Tidemark.Complete)
		require.Equal(t, fmt.Sprint(feedSeries), r.Data.Result[0].Values[0][1], "10 s after all nodes are well again: %.300s", a.body)
	})
}

// A leader that sealed a period by the old retention would leave the points out of the block, for all replicas and for good.
// The short --block-duration only makes that likely. Tenants take turns, so that one of them meets the moment.
func TestHistoryIsNotSealedAwayByALeaderThatHasTheOldRetention(t *testing.T) {
	t.Parallel()
	c := start(t, 3, "--block-duration", "1s")
	feeds := make([]*feed, 16)
	for i := range feeds {
		feeds[i] = &feed{tenant: fmt.Sprint("t", i)}
		feeds[i].write(t, c.Nodes[0].URL)
	}
	settle(t, 3, c.Nodes...)
	writer, paused := c.Nodes[0], c.Nodes[2]
	paused.Pause()
	time.Sleep(4 * time.Second)
	old := time.Now().Add(-100 * 24 * time.Hour)
	for _, f := range feeds {
		// A node goes on to poll the next one only when it has had no change for two seconds.
		for range 10 {
			f.write(t, writer.URL)
			time.Sleep(time.Duration(200+rand.IntN(250)) * time.Millisecond)
		}
		eventually(t, func(t *assert.CollectT) {
			require.Equal(t, http.StatusOK, call("PUT", writer.URL+"/admin/tenants/"+f.tenant, `{"retention_days": 400}`).status)
		})
		eventually(t, func(t *assert.CollectT) { require.Equal(t, 2, f.send(writer.URL, old.UnixMilli()).status/100) })
	}
	paused.Resume()
	time.Sleep(15 * time.Second)
	query := url.Values{"query": {"count(cpu.load)"}, "time": {fmt.Sprint(old.Unix() + 1)}, "partial_response": {"false"}}
	for _, f := range feeds {
		for _, n := range c.Nodes {
			var a answer
			eventually(t, func(t *assert.CollectT) {
				a = call("GET", n.URL+"/api/v1/query?"+query.Encode(), "", "X-Scope-OrgID", f.tenant)
				require.Equal(t, http.StatusOK, a.status)
			})
			assert.Contains(t, a.body, fmt.Sprintf(`"%d"`, feedSeries), "%s at %s, 15 s after all nodes are well again", f.tenant, n.Name)
		}
	}
}

// startWithReplicasOffTheCatalog starts seven nodes, of which two have no replica of the catalog, and share a partition.
func startWithReplicasOffTheCatalog(t *testing.T) (c *localcluster.Cluster, stale, other *localcluster.Node, holders []*localcluster.Node) {
	c = clustertest.Start(t, localcluster.Config{Nodes: 7, Partitions: 28})
	snapshot := decode[catalog.Snapshot](t, call("GET", c.Nodes[0].URL+"/admin/backup/catalog", ""))
	var plain []*localcluster.Node
	for _, n := range c.Nodes {
		if slices.ContainsFunc(snapshot.Placements[catalog.Group].Voters, func(id rpc.NodeID) bool { return id.String() == n.ID() }) {
			holders = append(holders, n)
		} else {
			plain = append(plain, n)
		}
	}
	require.Len(t, plain, 2)
	// The node that is paused should be the preferred leader of a partition of which the other has a replica.
	for _, p := range snapshot.Placements {
		for i, n := range plain {
			if p.Voters[0].String() == n.ID() && slices.ContainsFunc(p.Voters, func(id rpc.NodeID) bool { return id.String() == plain[1-i].ID() }) {
				stale, other = n, plain[1-i]
			}
		}
	}
	if stale != nil {
		return c, stale, other, holders
	}
	// The placement follows from the nodes' random IDs, so another cluster has another.
	for _, n := range c.Nodes {
		n.Kill()
	}
	return startWithReplicasOffTheCatalog(t)
}

// inThreeClusters plays twelve rounds, four in each of three clusters, which together take a third as long as one would.
func inThreeClusters(t *testing.T, play func(t *testing.T, c *localcluster.Cluster, round int)) {
	for first := 0; first < 12; first += 4 {
		t.Run(fmt.Sprint("from round ", first), func(t *testing.T) {
			t.Parallel()
			c := start(t, 3)
			for round := first; round < first+4 && !t.Failed(); round++ {
				play(t, c, round)
			}
		})
	}
}
