//go:build slow

package cluster

import (
	"bufio"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// lateCopySeconds is long enough for the link to be routed round, and less than the 5 s for which the kernel goes on retransmitting.
const lateCopySeconds = 4

// holdUpLink cuts the link between two nodes, and returns when it will heal.
func holdUpLink(t *testing.T, from, to *localcluster.Node, seconds int) (healed time.Time) {
	order := fmt.Sprintf(`{"cut_peers": [%q], "seconds": %d}`, from.ID(), seconds)
	require.Equal(t, 2, call("POST", to.URL+"/admin/faults", order).status/100)
	return time.Now().Add(time.Duration(seconds) * time.Second)
}

// startOnePartition starts three nodes with one partition.
func startOnePartition(t *testing.T, args ...string) (leader, follower, other *localcluster.Node) {
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 1, Args: func(int) []string { return args }})
	time.Sleep(6 * time.Second) // The preferred leader takes over.
	id := decode[[]partitionStatus](t, call("GET", c.Nodes[0].URL+"/admin/partitions", ""))[0].Leader
	i := slices.IndexFunc(c.Nodes, func(n *localcluster.Node) bool { return n.ID() == id })
	return c.Nodes[i], c.Nodes[(i+1)%3], c.Nodes[(i+2)%3]
}

func loadOfTargets(from, to int, at int64) (series []prompb.TimeSeries) {
	for i := from; i < to; i++ {
		series = append(series, prompb.TimeSeries{
			Labels:  []prompb.Label{{Name: "__name__", Value: "load"}, {Name: "instance", Value: strconv.Itoa(i)}},
			Samples: []prompb.Sample{{Timestamp: at, Value: 1}},
		})
	}
	return series
}

func postAlertOnce(t *testing.T, m team, name string, lasts time.Duration) {
	a := m.call("POST", "/alertmanager/api/v2/alerts",
		fmt.Sprintf(`[{"labels": {"alertname": %q}, "endsAt": %q}]`, name, time.Now().Add(lasts).Format(time.RFC3339Nano)))
	require.Equal(t, http.StatusOK, a.status, a.body)
}

// pagerBehindACut gives a team whose requests reach the pager's leader over a link that cut holds up.
// The pager's API first asks the catalog's leader, for a second at most, so the two may be one node.
func pagerBehindACut(t *testing.T) (m, direct team, hook *webhook, cut func() time.Time) {
	leader, follower, _ := startOnePartition(t)
	hook = startWebhook(t)
	m = team{t, follower.URL, "a"}
	m.configure(hook.URL, true)
	postAlertOnce(t, m, "Down", time.Hour)
	hook.await(t, "firing Down")
	return m, team{t, leader.URL, "a"}, hook, func() time.Time { return holdUpLink(t, follower, leader, lateCopySeconds) }
}

// followerBehindACut starts three nodes with one partition. It returns a follower, and a function that holds up all that this
// follower sends to the leader for 4 s. That is less than the 5 s for which the kernel goes on retransmitting.
func followerBehindACut(t *testing.T) (follower *localcluster.Node, cut func() (healed time.Time)) {
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 1})
	time.Sleep(6 * time.Second) // The preferred leader takes over.
	leader := decode[[]partitionStatus](t, call("GET", c.Nodes[0].URL+"/admin/partitions", ""))[0].Leader
	i := slices.IndexFunc(c.Nodes, func(n *localcluster.Node) bool { return n.ID() == leader })
	follower = c.Nodes[(i+1)%3]
	return follower, func() time.Time {
		order := fmt.Sprintf(`{"cut_peers": [%q], "direction": "in", "seconds": 4}`, follower.ID())
		require.Equal(t, 2, call("POST", c.Nodes[i].URL+"/admin/faults", order).status/100)
		return time.Now().Add(4 * time.Second)
	}
}

// The client sends each request once, and waits for its answer before the next.
func TestALateCopyOfAWriteBringsNoDeletedPointBack(t *testing.T) {
	t.Parallel()
	n, cut := followerBehindACut(t)
	f, m := &feed{tenant: "a"}, team{t: t, id: "a", url: n.URL}
	now := time.Now().Unix()
	require.Equal(t, 2, f.send(n.URL, (now-600)*1000).status/100)

	healed := cut()
	require.Equal(t, 2, f.send(n.URL, now*1000).status/100)
	require.Equal(t, http.StatusNoContent, m.call("POST", fmt.Sprint("/api/v1/admin/tsdb/delete_series?match[]=cpu.load&start=", now-1), "").status)
	require.Equal(t, feedSeries, countPoints(t, n, "a", "cpu.load"))
	t.Logf("deleted %v before the link healed", time.Until(healed))

	time.Sleep(time.Until(healed) + time.Second)
	assert.Equal(t, feedSeries, countPoints(t, n, "a", "cpu.load"), "the deleted points are back")
}

// A proxy keeps a write open at a node that is held up, though its client has gone on to store the point and delete it.
func TestAWriteThatAProxyKeepsOpenBringsNoDeletedPointBack(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"paused", "cut off"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			leader, slow, _ := startOnePartition(t)
			m, direct := team{t, leader.URL, "a"}, team{t, slow.URL, "a"}
			direct.must("POST", "/api/v2/write", "kept value=1")
			goOn := slow.Resume
			if fault == "paused" {
				slow.Pause()
			} else {
				direct.must("POST", "/admin/faults", `{"isolate_seconds": 600}`)
				goOn = func() { direct.must("POST", "/admin/faults", `{"isolate_seconds": 0}`) }
			}
			write := markedChange{method: "POST", path: "/api/v2/write", body: fmt.Sprint("deleted value=1 ", time.Now().UnixNano())}
			conn, _ := beginRequest(t, slow, write)
			fmt.Fprint(conn, write.body[5:])
			time.Sleep(100 * time.Millisecond)

			m.must(write.method, write.path, write.body)
			m.must("POST", "/api/v1/admin/tsdb/delete_series?match[]=deleted_value", "")
			goOn()
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			require.NoError(t, err)
			assert.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
			assert.NotContains(t, m.must("GET", "/api/v1/query?query=deleted_value", "").body, "deleted_value", "the deleted point is back")
		})
	}
}

// The paused node's socket has no room for all of the write, so its end arrives after the deletion.
func TestALargeWriteThatAProxyKeepsOpenBringsNoDeletedPointBack(t *testing.T) {
	t.Parallel()
	leader, slow, _ := startOnePartition(t)
	m := team{t, leader.URL, "a"}
	team{t, slow.URL, "a"}.must("POST", "/api/v2/write", "kept value=1")
	point := fmt.Sprint("deleted value=1 ", time.Now().UnixNano())
	slow.Pause()
	held := make(chan answer, 1)
	go func() {
		held <- team{t, slow.URL, "a"}.call("POST", "/api/v2/write", point+strings.Repeat("\n# padding", 100_000))
	}()
	time.Sleep(time.Second)

	m.must("POST", "/api/v2/write", point)
	m.must("POST", "/api/v1/admin/tsdb/delete_series?match[]=deleted_value", "")
	slow.Resume()
	assert.Equal(t, http.StatusServiceUnavailable, (<-held).status)
	assert.NotContains(t, m.must("GET", "/api/v1/query?query=deleted_value", "").body, "deleted_value", "the deleted point is back")
}

// A write waits at a node until its client hangs up, and is repeated at another. Its points are deleted, and then the first node goes on.
func TestAWriteThatItsClientGaveUpBringsNoDeletedPointBack(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"paused", "cut off"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			leader, slow, _ := startOnePartition(t)
			m := team{t, leader.URL, "a"}
			team{t, slow.URL, "a"}.must("POST", "/api/v2/write", "kept value=1")
			point := fmt.Sprint("deleted value=1 ", time.Now().UnixNano())
			goOn := slow.Resume
			if fault == "paused" {
				slow.Pause()
			} else {
				team{t, slow.URL, "a"}.must("POST", "/admin/faults", `{"isolate_seconds": 600}`)
				goOn = func() { team{t, slow.URL, "a"}.must("POST", "/admin/faults", `{"isolate_seconds": 0}`) }
			}
			write := markedChange{method: "POST", path: "/api/v2/write", body: point}
			conn, _ := beginRequest(t, slow, write)
			fmt.Fprint(conn, point[5:])
			time.Sleep(100 * time.Millisecond)
			conn.Close()

			m.must(write.method, write.path, write.body)
			m.must("POST", "/api/v1/admin/tsdb/delete_series?match[]=deleted_value", "")
			goOn()
			assert.Never(t, func() bool {
				return strings.Contains(m.call("GET", "/api/v1/query?query=deleted_value", "").body, "deleted_value")
			}, 10*time.Second, 500*time.Millisecond, "the deleted point is back")
		})
	}
}

func TestALateCopyOfADashboardUndoesNoLaterChange(t *testing.T) {
	t.Parallel()
	n, cut := followerBehindACut(t)
	m, path := team{t: t, id: "a", url: n.URL}, "/api/v1/dashboards/shop"
	m.must("PUT", path, `{"title": "first"}`)

	healed := cut()
	require.Equal(t, 2, m.call("PUT", path, `{"title": "second"}`).status/100)
	t.Logf("the second was saved %v before the link healed", time.Until(healed))
	require.Equal(t, 2, m.call("PUT", path, `{"title": "third"}`).status/100)
	require.Contains(t, m.must("GET", path, "").body, "third")
	t.Logf("saved %v before the link healed", time.Until(healed))

	time.Sleep(time.Until(healed) + time.Second)
	assert.Contains(t, m.must("GET", path, "").body, "third")
}

// A client repeats a firing alert, as Prometheus does each minute, and then resolves it.
func TestALateCopyOfAPostedAlertDoesNotPageAgain(t *testing.T) {
	t.Parallel()
	m, direct, hook, cut := pagerBehindACut(t)
	healed := cut()
	postAlertOnce(t, m, "Down", time.Hour)
	postAlertOnce(t, direct, "Down", -time.Second)
	require.NotContains(t, direct.must("GET", "/alertmanager/api/v2/alerts", "").body, "Down")
	t.Logf("resolved %v before the link heals", time.Until(healed))

	time.Sleep(time.Until(healed) + 33*time.Second) // A late copy need not wake the pager, which sleeps for up to 30 s.
	assert.NotContains(t, direct.must("GET", "/alertmanager/api/v2/alerts", "").body, "Down", "the resolved alert fires again")
	assert.Equal(t, []string{"firing Down", "resolved Down"}, hook.history())
}

// A client resolves an alert, which then fires again.
func TestALateCopyOfAResolutionEndsNoLaterAlert(t *testing.T) {
	t.Parallel()
	m, direct, hook, cut := pagerBehindACut(t)
	healed := cut()
	postAlertOnce(t, m, "Down", -time.Second)
	postAlertOnce(t, direct, "Down", time.Hour)
	require.Contains(t, direct.must("GET", "/alertmanager/api/v2/alerts", "").body, "Down")
	t.Logf("fired again %v before the link heals", time.Until(healed))

	time.Sleep(time.Until(healed) + 4*time.Second)
	assert.Contains(t, direct.must("GET", "/alertmanager/api/v2/alerts", "").body, "Down", "the alert was resolved by nobody")
	heard := hook.history()
	assert.Equal(t, "firing Down", heard[len(heard)-1], heard)
}

// An operator releases a tenant. After the 200, a sender is refused, and will be back in 30 s, well within its horizon.
func TestALateCopyOfAReleaseEndsNoLaterHold(t *testing.T) {
	t.Parallel()
	for _, withCut := range []bool{false, true} {
		t.Run(fmt.Sprint("cut=", withCut), func(t *testing.T) {
			leader, follower, _ := startOnePartition(t)
			hook := startWebhook(t)
			m := team{t, leader.URL, "a"}
			m.configure(hook.URL, true)
			m.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 2, "max_series": 1}`)
			send := func(hosts int) answer {
				return post(leader.URL, remoteWrite(loadOfTargets(0, hosts, time.Now().UnixMilli())...), "X-Scope-OrgID", "a")
			}
			require.Equal(t, 2, send(1).status/100)
			m.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [{alert: Silent, expr: "absent_over_time(load[8s])"}]}`)
			time.Sleep(time.Second)
			require.Equal(t, 2, send(1).status/100)

			healed := time.Now().Add(lateCopySeconds * time.Second)
			if withCut {
				healed = holdUpLink(t, follower, leader, lateCopySeconds)
			}
			released := call("POST", follower.URL+"/admin/tenants/a/release", "")
			require.Equal(t, http.StatusOK, released.status, released.body)
			require.Equal(t, http.StatusServiceUnavailable, send(2).status)
			t.Logf("refused %v before the link heals", time.Until(healed))

			time.Sleep(time.Until(healed) + 15*time.Second)
			assert.NotEmpty(t, markOf(t, leader, "a").HeldBy, "nothing holds the tenant for the refused sender")
			assert.False(t, slices.Contains(hook.history(), "firing Silent"), "a false page")
		})
	}
}

// The link is cut for so short a time that no connection is given up, and the call is never sent a second time.
func TestALateExemplarStaysDeleted(t *testing.T) {
	t.Parallel()
	deleteBehindLateExemplars(t, 2)
}

func TestAnExemplarIsNotSentAgainOnceItsSenderHasHungUp(t *testing.T) {
	t.Parallel()
	deleteBehindLateExemplars(t, lateCopySeconds)
}

// deleteBehindLateExemplars has senders hang up after a second, by when the points that need not cross the cut link are stored.
func deleteBehindLateExemplars(t *testing.T, cutSeconds int) {
	c := start(t, 3)
	time.Sleep(6 * time.Second)
	m := team{t, c.Nodes[0].URL, "a"}
	first := decode[struct {
		IDs []int `json:"partition_ids"`
	}](t, m.must("PUT", "/admin/tenants/a", "{}")).IDs[0]
	id := decode[[]partitionStatus](t, call("GET", c.Nodes[0].URL+"/admin/partitions", ""))[first].Leader
	i := slices.IndexFunc(c.Nodes, func(n *localcluster.Node) bool { return n.ID() == id })
	leader, follower := c.Nodes[i], c.Nodes[(i+1)%3]
	m.url = c.Nodes[(i+2)%3].URL

	const hosts = 16
	at := time.Now().UnixMilli()
	require.Equal(t, 2, post(follower.URL, remoteWrite(loadOfTargets(0, hosts, at-1000)...), "X-Scope-OrgID", "a").status/100)
	healed := holdUpLink(t, follower, leader, cutSeconds)
	var senders sync.WaitGroup
	for _, series := range loadOfTargets(0, hosts, at) {
		series.Exemplars = []prompb.Exemplar{{Labels: []prompb.Label{{Name: "trace_id", Value: "secret"}}, Value: 1, Timestamp: at}}
		req, err := http.NewRequest("POST", follower.URL+"/api/v1/write", strings.NewReader(remoteWrite(series)))
		require.NoError(t, err)
		req.Header = http.Header{"X-Scope-Orgid": {"a"}, "Content-Type": {"application/x-protobuf"}, "Content-Encoding": {"snappy"}}
		senders.Go(func() {
			if resp, err := (&http.Client{Timeout: time.Second}).Do(req); err == nil {
				_ = resp.Body.Close()
			}
		})
	}
	senders.Wait()
	const selector = "load"
	require.Equal(t, http.StatusNoContent, m.call("POST", "/api/v1/admin/tsdb/delete_series?match[]="+selector, "").status)
	t.Logf("deleted %v before the link heals", time.Until(healed))

	time.Sleep(time.Until(healed) + time.Second)
	assert.NotContains(t, m.must("GET", "/api/v1/query_exemplars?query="+selector, "").body, "secret")
}

// Both saves go through one node, and their calls wait side by side in the sockets of a majority that is paused.
func TestASaveThatGot503ReplacesNoLaterOne(t *testing.T) {
	t.Parallel()
	leader, follower, other := startOnePartition(t)
	m, path := team{t, follower.URL, "a"}, "/api/v1/dashboards/shop"
	m.must("PUT", path, `{"title": "zero"}`)
	for round := range 3 {
		leader.Pause()
		other.Pause()
		require.Equal(t, http.StatusServiceUnavailable, m.call("PUT", path, `{"title": "first"}`).status)
		second := fmt.Sprintf(`{"title": "second of round %d"}`, round)
		saved := make(chan answer)
		go func() { saved <- m.call("PUT", path, second) }()
		time.Sleep(time.Second)
		leader.Resume()
		other.Resume()
		if a := <-saved; a.status/100 != 2 {
			m.must("PUT", path, second)
		}
		time.Sleep(5 * time.Second)
		require.Contains(t, m.must("GET", path, "").body, fmt.Sprint("second of round ", round))
	}
}

// A node that is cut off answers 503 to an edit of a group. The group is then deleted at another node, and the split heals.
func TestAnEditThatGot503BringsNoDeletedGroupBack(t *testing.T) {
	t.Parallel()
	const groups, group = "/prometheus/config/v1/rules/n", `{name: g, rules: [{alert: Never, expr: "nothing > 0"}]}`
	c := start(t, 3)
	for i, node := range c.Nodes {
		cut, well := team{t, node.URL, "a"}, team{t, c.Nodes[(i+1)%3].URL, "a"}
		cut.must("POST", groups, group)
		cut.must("POST", "/admin/faults", `{"isolate_seconds": 600}`)
		time.Sleep(6 * time.Second) // Its connections are given up, and the others elect their leaders.
		require.Equal(t, http.StatusServiceUnavailable, cut.call("POST", groups, strings.Replace(group, "> 0", "> 1", 1)).status)
		eventually(t, func(t *assert.CollectT) {
			require.Contains(t, []int{http.StatusAccepted, http.StatusNotFound}, well.call("DELETE", groups, "").status)
		})
		cut.must("POST", "/admin/faults", `{"isolate_seconds": 0}`)
		time.Sleep(3 * time.Second)
		require.NotEqual(t, http.StatusOK, well.call("GET", groups+"/g", "").status, "the deleted group is back")
	}
}
