package cluster

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMetricsThatTemplatesAndPanelsReadAreNotCalledUnused(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	m, used := team{t, n.URL, "a"}, []string{"owner_info", "mem_active_bytes", "disk_read_bytes"}
	m.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 1}`)
	for _, metric := range append(used, "load", "junk") {
		writeHosts(t, n, m.id, metric, 1, time.Now())
	}
	m.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [
		{alert: Busy, expr: load, labels: {owner: '{{ query "owner_info" | first | value }}'}}]}`)
	m.must("PUT", "/api/v1/dashboards/d", `{"title": "d",
		"templating": {"list": [{"name": "op", "type": "custom", "query": "read,written", "current": {"value": "read"}}]},
		"panels": [{"type": "timeseries", "targets": [{"expr": "{__name__=~'mem_(active|dirty)_bytes'}"}, {"expr": "disk_${op}_bytes"}]}]}`)
	eventually(t, func(t *assert.CollectT) { require.Contains(t, m.call("GET", "/api/v1/alerts", "").body, `"owner":"1"`) })
	unused := m.must("GET", "/api/v1/status/metric_names_stats?le=0", "").body
	require.Contains(t, unused, "junk")
	for _, metric := range used {
		assert.NotContains(t, unused, metric, "%s is read, and listed as unused", metric)
	}
}

// importFiring writes a point of ALERTS, as a ruler would have at that second.
func (m team) importFiring(alert string, at int64) {
	body := remoteWrite(prompb.TimeSeries{
		Labels:  []prompb.Label{{Name: "__name__", Value: "ALERTS"}, {Name: "alertname", Value: alert}, {Name: "alertstate", Value: "firing"}},
		Samples: []prompb.Sample{{Timestamp: at * 1000, Value: 1}},
	})
	eventually(m.t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusNoContent, post(m.url, body, "X-Scope-OrgID", m.id, "X-Tidemark-Backfill", "true").status)
	})
}

// A Prometheus that stops while an alert fires writes no stale marker. Its ALERTS are imported, and the alert fires again here.
func TestTheHistoryHasAFiringThatFollowsAnImportedOne(t *testing.T) {
	t.Parallel()
	m, now := team{t, start(t, 1).Nodes[0].URL, "a"}, time.Now().Unix()
	m.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 1}`)
	m.importFiring("Full", now-1800)
	m.must("POST", "/api/v2/write", "disk used=1")
	m.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [{alert: Full, expr: disk_used}]}`)
	eventually(t, func(t *assert.CollectT) { require.Contains(t, m.instant("ALERTS"), "Full") })
	history := m.must("GET", fmt.Sprint("/api/v1/alerts/history?alertname=Full&start=", now-60), "").body
	require.Contains(t, history, `"type":"firing"`, "the history lacks the second firing")
}
