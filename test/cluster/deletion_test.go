package cluster

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// countPoints waits for a complete answer, and counts the points that a selector has within ten days.
func countPoints(t *testing.T, n *localcluster.Node, tenant, selector string) (points int) {
	t.Helper()
	query := url.Values{"query": {selector + "[10d]"}, "time": {fmt.Sprint(time.Now().Add(15 * time.Minute).Unix())}, "partial_response": {"false"}}
	var r reading
	eventually(t, func(t *assert.CollectT) {
		r = decode[reading](t, call("GET", n.URL+"/api/v1/query?"+query.Encode(), "", "X-Scope-OrgID", tenant))
	})
	for _, series := range r.Data.Result {
		points += len(series.Values)
	}
	return points
}

func listOf(t *testing.T, n *localcluster.Node, tenant, path string) []any {
	t.Helper()
	return decode[struct{ Data []any }](t, call("GET", n.URL+"/api/v1/"+path, "", "X-Scope-OrgID", tenant)).Data
}

type tenantStatus struct {
	MaxSeries    int   `json:"max_series"`
	PartitionIDs []int `json:"partition_ids"`
	Usage        struct{ Series, Points, Bytes, Rules int }
}

func statusOfTenant(t require.TestingT, n *localcluster.Node, tenant string) tenantStatus {
	return decode[tenantStatus](t, call("GET", n.URL+"/admin/tenants/"+tenant, ""))
}

func TestDeletedSeriesStayGoneThroughReshardingRestartsAndLostDisks(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	first, late := c.Nodes[0], c.Nodes[2]
	a, neighbour := &feed{tenant: "a"}, &feed{tenant: "b"}
	require.Equal(t, http.StatusOK, call("PUT", first.URL+"/admin/tenants/a", `{"partitions": 2}`).status)
	now := time.Now().UnixMilli()
	before, after := now-time.Minute.Milliseconds(), now+5*time.Minute.Milliseconds()
	require.Equal(t, 2, a.send(first.URL, before).status/100)
	require.Equal(t, http.StatusOK, call("PUT", first.URL+"/admin/tenants/a", `{"partitions": 8}`).status)
	eventually(t, func(t *assert.CollectT) {
		require.Len(t, statusOfTenant(t, first, "a").PartitionIDs, 8)
		require.Equal(t, 2, a.send(first.URL, after).status/100)
	})
	neighbour.write(t, first.URL)

	// Hosts 10 to 19 lose everything, and host 7 only its first point. One node hears of it only later.
	late.Kill()
	sh := shell{node: first, env: []string{"TIDEMARK_TENANT=a"}}
	sh.run(t, `delete {host=~"1."}`, 3, `host="15"`, "--yes")
	require.Equal(t, 2*feedSeries, countPoints(t, first, "a", "cpu.load"))
	eventually(t, func(t *assert.CollectT) {
		sh.run(t, `delete {host=~"1."} --yes`, 0)
		sh.run(t, fmt.Sprintf(`delete cpu.load{host="7"} --end %.3f --yes`, float64(before)/1000), 0)
	})
	requireGone := func(nodes ...*localcluster.Node) {
		t.Helper()
		for _, n := range nodes {
			require.Equal(t, 2*(feedSeries-10)-1, countPoints(t, n, "a", "cpu.load"))
			require.Len(t, listOf(t, n, "a", "label/host/values"), feedSeries-10)
			require.Empty(t, listOf(t, n, "a", `series?match[]={host="15"}`))
		}
		neighbour.check(t, nodes...)
	}
	requireGone(c.Nodes[:2]...)

	require.NoError(t, late.Restart(t.Context()))
	requireGone(late)
	for _, n := range c.Nodes[:2] {
		n.Kill()
		require.NoError(t, n.Wipe())
		require.NoError(t, n.Restart(t.Context()))
		settle(t, 3, c.Nodes...)
	}
	requireGone(c.Nodes...)
	// A metric that is rejected now must still be restored.
	sh.run(t, "tenant reject cpu.load", 0)
	place := t.TempDir()
	shell{node: first}.run(t, "backup "+place, 0)
	fresh := start(t, 1).Nodes[0]
	shell{node: fresh}.run(t, "restore --no-gap "+place, 0)
	requireGone(fresh)

	// The same points may be written again.
	sh.run(t, "tenant allow cpu.load", 0)
	eventually(t, func(t *assert.CollectT) { require.Equal(t, 2, a.send(first.URL, before, after).status/100) })
	a.check(t, c.Nodes...)
	for body, status := range map[string]int{"": 400, `match[]={host=~".*"}`: 400, "match[]=x&start=2&end=1": 400, "match[]=x": 204} {
		got := call("POST", first.URL+"/api/v1/admin/tsdb/delete_series", body, "Content-Type", "application/x-www-form-urlencoded")
		require.Equal(t, status, got.status, body)
	}
}

func TestALaterTenantOfADeletedNameStartsEmpty(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	n := c.Nodes[0]
	old, neighbour := &feed{tenant: "a"}, &feed{tenant: "b"}
	require.Equal(t, http.StatusOK, call("PUT", n.URL+"/admin/tenants/a", `{"max_series": 5000, "lateness_seconds": 1}`).status)
	old.write(t, n.URL)
	neighbour.write(t, n.URL)
	describe := func() {
		body, _ := (&prompb.WriteRequest{Metadata: []prompb.MetricMetadata{{MetricFamilyName: "cpu.load", Help: "Load."}}}).Marshal()
		require.Equal(t, 2, post(n.URL, string(snappy.Encode(nil, body)), "X-Scope-OrgID", "a").status/100)
		eventually(t, func(t *assert.CollectT) {
			require.Contains(t, call("GET", n.URL+"/api/v1/metadata", "", "X-Scope-OrgID", "a").body, "Load.")
		})
	}
	describe()
	rules := "{name: g, interval: 1s, rules: [{alert: Always, expr: vector(1)}, {record: hosts, expr: count(cpu.load)}]}"
	require.Equal(t, http.StatusAccepted, call("POST", n.URL+"/prometheus/config/v1/rules/x", rules, "X-Scope-OrgID", "a").status)
	eventually(t, func(c *assert.CollectT) { require.Len(c, listOf(t, n, "a", "label/__name__/values"), 4) })

	// The deletion begins while a partition of the tenant is stalled, and ends by itself afterwards.
	stalled := statusOfTenant(t, n, "a").PartitionIDs[0]
	stall := func(seconds int) {
		order := fmt.Sprintf(`{"stall_partition": %d, "seconds": %d}`, stalled, seconds)
		require.Equal(t, 2, call("POST", n.URL+"/admin/faults", order).status/100)
	}
	shell{node: n}.run(t, "tenant delete a", 3, "2 rules", "--yes")
	stall(3600)
	require.Equal(t, http.StatusServiceUnavailable, call("DELETE", n.URL+"/admin/tenants/a", "").status)
	require.Equal(t, http.StatusNotFound, call("GET", n.URL+"/admin/tenants/a", "").status)
	require.Zero(t, countPoints(t, n, "a", "cpu.load"))
	require.Equal(t, http.StatusServiceUnavailable, old.send(n.URL, time.Now().UnixMilli()).status)
	stall(1)
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusOK, call("PUT", n.URL+"/admin/tenants/a", "{}").status)
	})

	requireEmpty := func(n *localcluster.Node) {
		t.Helper()
		require.Zero(t, countPoints(t, n, "a", `{__name__=~".+"}`))
		require.Empty(t, listOf(t, n, "a", "labels"))
		require.NotContains(t, call("GET", n.URL+"/api/v1/metadata", "", "X-Scope-OrgID", "a").body, "Load.")
		require.NotContains(t, call("GET", n.URL+"/api/v1/alerts", "", "X-Scope-OrgID", "a").body, "Always")
		status := statusOfTenant(t, n, "a")
		require.Zero(t, status.Usage)
		require.NotEqual(t, 5000, status.MaxSeries)
	}
	for _, n := range c.Nodes {
		requireEmpty(n)
	}
	eventually(t, func(t *assert.CollectT) {
		for _, n := range c.Nodes {
			require.Zero(t, ownMetric(n, "tidemark_rule_groups"))
		}
	})
	c.Nodes[1].Kill()
	require.NoError(t, c.Nodes[1].Restart(t.Context()))
	requireEmpty(c.Nodes[1])

	describe()
	heir := &feed{tenant: "a"}
	heir.write(t, n.URL)
	heir.check(t, c.Nodes...)
	require.Equal(t, feedSeries, countPoints(t, n, "a", `{__name__=~".+"}`))
	neighbour.check(t, c.Nodes...)
}

func TestADeletedTenantLosesItsTokensAndOnlyTheDeleteScopeDeletes(t *testing.T) {
	t.Parallel()
	n := startGuarded(t, 1).Nodes[0]
	admin := shell{node: n, env: []string{"TIDEMARK_TOKEN=" + adminToken}}
	admin.run(t, "tenant set a max_series=10", 0)
	with := func(tenant string, scopes ...string) shell {
		return shell{node: n, env: []string{"TIDEMARK_TOKEN=" + issue(t, n.URL, tenant, scopes...).Token}}
	}
	with("a", "read", "write", "rules").run(t, "delete up --yes", 1, "delete")
	own, neighbour := with("a", "delete", "read"), with("b", "read")
	own.run(t, "delete up --yes", 0)
	admin.run(t, "tenant delete a --yes", 0)
	admin.run(t, "tenant set a max_series=10", 0)
	own.run(t, "query 1", 1, "token")
	neighbour.run(t, "query 1", 0)
}

func TestAFullTenantIsRefusedUntilItDeletesAndItsBlocksLeaveTheBucket(t *testing.T) {
	t.Parallel()
	b := testBucket{root: filepath.Join(t.TempDir(), "bucket")}
	c := clustertest.Start(t, localcluster.Config{
		Nodes: 3, Partitions: 2, Args: func(int) []string { return []string{"--bucket", "file://" + b.root} },
	})
	n := c.Nodes[0]
	a, neighbour := &feed{tenant: "a"}, &feed{tenant: "b"}
	var times []int64
	for hours := range 20 {
		times = append(times, time.Now().Add(-time.Duration(72+hours)*time.Hour).UnixMilli())
	}
	require.Equal(t, http.StatusOK, call("PUT", n.URL+"/admin/tenants/a", `{"max_stored_bytes": 1000}`).status)
	require.Equal(t, 2, neighbour.send(n.URL, times...).status/100)
	require.Equal(t, 2, a.send(n.URL, times...).status/100)
	eventually(t, func(t *assert.CollectT) {
		for _, n := range c.Nodes {
			require.EqualValues(t, 2*len(times)*feedSeries, ownMetric(n, "tidemark_shard_disk_points"))
		}
		refusal := call("POST", n.URL+"/api/v2/write", "", "X-Scope-OrgID", "a")
		require.Equal(t, http.StatusServiceUnavailable, refusal.status)
		require.Contains(t, refusal.body, "max_stored_bytes")
	})
	neighbour.write(t, n.URL)
	for _, n := range c.Nodes {
		require.Equal(t, len(times)*feedSeries, countPoints(t, n, "a", "cpu.load"))
	}
	dirty := b.blocks(t)

	shell{node: n}.run(t, "delete --tenant a cpu.load --yes", 0)
	require.Zero(t, countPoints(t, n, "a", "cpu.load"))
	a.write(t, n.URL)
	eventually(t, func(t *assert.CollectT) {
		require.False(t, slices.ContainsFunc(b.blocks(t), func(name string) bool { return slices.Contains(dirty, name) }))
		for _, n := range c.Nodes {
			require.Zero(t, ownMetric(n, "tidemark_blocks_cache_bytes"))
		}
	})
	require.Equal(t, feedSeries, countPoints(t, n, "a", "cpu.load"))
	require.Equal(t, (len(times)+1)*feedSeries, countPoints(t, n, "b", "cpu.load"))
}

func TestADeletedTenantsAlertsAreResolvedAtItsOwnAlertmanager(t *testing.T) {
	t.Parallel()
	var endsAt, strays atomic.Int64
	own := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			return // A busy machine makes the page late, and the node then asks for the status.
		}
		var alerts []struct{ EndsAt time.Time }
		assert.NoError(t, json.NewDecoder(r.Body).Decode(&alerts))
		for _, a := range alerts {
			endsAt.Store(a.EndsAt.UnixMilli())
		}
	}))
	defer own.Close()
	clusters := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			strays.Add(1)
		}
	}))
	defer clusters.Close()
	n := start(t, 1, "--alertmanager", clusters.URL).Nodes[0]
	require.Equal(t, http.StatusOK, call("PUT", n.URL+"/admin/tenants/a", `{"lateness_seconds": 1, "alertmanager_urls": ["`+own.URL+`"]}`).status)
	rules := "{name: g, interval: 1s, rules: [{alert: Always, expr: vector(1)}]}"
	require.Equal(t, http.StatusAccepted, call("POST", n.URL+"/prometheus/config/v1/rules/x", rules, "X-Scope-OrgID", "a").status)
	eventually(t, func(t *assert.CollectT) { require.Greater(t, endsAt.Load(), time.Now().UnixMilli()) })

	require.Equal(t, http.StatusNoContent, call("DELETE", n.URL+"/admin/tenants/a", "").status)
	require.LessOrEqual(t, endsAt.Load(), time.Now().UnixMilli())
	require.Zero(t, strays.Load())
}
