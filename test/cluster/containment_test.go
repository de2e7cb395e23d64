package cluster

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// checkouts is line protocol for the series of so many users.
func checkouts(first, count int) string {
	var lines strings.Builder
	for user := range count {
		fmt.Fprintf(&lines, "checkout,user=%d total=1\n", first+user)
	}
	return lines.String()
}

// settled repeats a request until it is not answered with 503, as a sender would.
func (m team) settled(method, path, body string) (a answer) {
	m.t.Helper()
	eventually(m.t, func(t *assert.CollectT) {
		a = m.call(method, path, body)
		require.NotContains(t, []int{0, http.StatusServiceUnavailable}, a.status, a.body)
	})
	return a
}

func (m team) instant(expr string) string {
	m.t.Helper()
	return m.must("GET", "/api/v1/query?partial_response=false&query="+url.QueryEscape(expr), "").body
}

func TestAMetricThatExplodesMeetsItsOwnCapWhileTheRestGoOn(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	m, hook := team{t, c.Nodes[0].URL, "a"}, startWebhook(t)
	m.configure(hook.URL, true)
	m.must("PUT", "/admin/tenants/a", `{"max_series": 1000, "max_series_per_metric": 100, "lateness_seconds": 1}`)
	m.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [
		{alert: Full, expr: disk_used > 0.9}, {alert: Failing, expr: 'checkout_total{code="500"}'}]}`)
	m.must("POST", "/api/v2/write", checkouts(0, 40))

	var senders sync.WaitGroup
	for i, n := range c.Nodes {
		senders.Go(func() {
			a := team{t, n.URL, "a"}.settled("POST", "/api/v2/write", checkouts(1000*(i+1), 1000))
			assert.Equal(t, http.StatusBadRequest, a.status)
			assert.Contains(t, a.body, "max_series_per_metric")
		})
	}
	senders.Wait()
	// An intake that cannot reach the others in time decides by itself, so each may fill the metric once.
	require.Contains(t, m.instant("count(checkout_total) >= 100 <= 300"), `"value"`)
	require.Contains(t, m.instant("count(checkout_total)"), "rejected: new series of checkout_total")

	m.must("POST", "/api/v2/write", checkouts(0, 40)+"disk,pod=new used=1\n")
	require.NotContains(t, m.instant("disk_used"), "rejected")
	hook.await(t, "firing Full")
	hook.await(t, "firing TidemarkSeriesRejected")
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, m.call("GET", "/api/v1/rules?rule_name[]=Failing", "").body, `"warning":"rejected: `)
		require.Regexp(t, `"rejected_points":2\d\d\d,`, m.call("GET", "/admin/usage", "").body)
	})
}

func TestATeamDropsSeriesAndHasTheirRoomBack(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	m, other := team{t, c.Nodes[0].URL, "a"}, team{t, c.Nodes[1].URL, "a"}
	m.must("PUT", "/admin/tenants/a", `{"max_series": 100, "max_series_per_metric": 100}`)
	m.must("POST", "/api/v2/write", checkouts(0, 100))
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, m.call("POST", "/api/v2/write", "disk used=1").body, "max_series: ")
	})

	for rule, want := range map[string]string{
		`{"action": "labeldrop", "regex": "user"}`:                    "metric_relabel_configs: rule 1: the action labeldrop",
		`{"action": "drop", "source_labels": ["user"], "regex": "("}`: "metric_relabel_configs: rule 1: regex",
	} {
		a := m.settled("PUT", "/admin/tenants/a", `{"max_series": 7, "metric_relabel_configs": [`+rule+`]}`)
		require.Equal(t, http.StatusBadRequest, a.status)
		require.Contains(t, a.body, want)
	}
	changed := m.must("PUT", "/admin/tenants/a", `{"metric_relabel_configs": [{"action": "drop", "source_labels": ["user"], "regex": ".+"}]}`)
	require.Contains(t, changed.body, `"max_series":100,`)

	m.must("POST", "/api/v2/write", checkouts(0, 500)+"disk used=1\ncheckout,code=500 total=1")
	require.Contains(t, m.instant(`count({__name__=~".+"})`), `"102"]`)
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, m.call("GET", "/admin/usage", "").body, `"dropped_points":500,`)
	})

	// No node may go on dropping once the rule's removal has been confirmed.
	other.must("POST", "/api/v2/write", checkouts(0, 1))
	m.must("PUT", "/admin/tenants/a", `{"metric_relabel_configs": [], "max_series": 0}`)
	other.must("POST", "/api/v2/write", "login,user=1 total=1")
	require.Contains(t, other.instant("count(login_total)"), `"1"]`)
}

func TestContainmentCostsNoOtherPointWhileNodesFail(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	m := team{t, c.Nodes[0].URL, "a"}
	m.must("PUT", "/admin/tenants/a",
		`{"max_series_per_metric": 200, "metric_relabel_configs": [{"action": "drop", "source_labels": ["__name__"], "regex": "junk_.*"}]}`)
	ctx, stop := context.WithCancel(t.Context())
	var floods sync.WaitGroup
	defer floods.Wait()
	defer stop()
	for i, n := range c.Nodes {
		flooder := team{t, n.URL, "a"}
		floods.Go(func() {
			for round := i; ctx.Err() == nil; round += len(c.Nodes) {
				flooder.call("POST", "/api/v2/write", checkouts(500*round, 500)+"junk total=1")
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	f := &feed{tenant: "a"}
	for i, n := range c.Nodes {
		survivor := team{t, c.Nodes[(i+1)%len(c.Nodes)].URL, "a"}
		f.write(t, n.URL)
		n.Kill()
		f.write(t, survivor.url)
		survivor.must("POST", "/api/v2/write", fmt.Sprintf("disk,pod=%d used=1\njunk total=1", i))
		require.NoError(t, n.Restart(patiently(t)))
		awaitUp(t, c.Nodes...)
	}
	stop()
	f.check(t, c.Nodes...)
	require.Contains(t, m.instant("count(last_over_time(disk_used[1h]))"), `"3"]`)
	require.Contains(t, m.instant("last_over_time(junk_total[1h])"), `"result":[]`)
	// Each of the six runs of a node may have filled the metric once, if it could not count.
	capped := m.instant("count(last_over_time(checkout_total[1h])) <= 1200")
	require.Contains(t, capped, `"value"`)
	require.Contains(t, capped, "rejected: ")
}
