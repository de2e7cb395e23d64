//go:build slow

package cluster

import (
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/tenant"
)

// Between them, these have each setting off its default. A new setting goes into one of them.
const (
	inheritedSettings = `{"retention_days": 40, "lateness_seconds": 2, "retry_horizon_seconds": 5, "patience_seconds": 4321,
		"ha_replica_label": "half", "otlp_translation_strategy": "UnderscoreEscapingWithSuffixes", "max_labels_per_series": 40,
		"max_query_series": 5000, "max_query_points": 5000000, "max_query_seconds": 50, "max_concurrent_queries": 30,
		"receivers_may_be_private": true, "external_labels": {"site": "Zürich"}}`
	ownSettings = `{"partitions": 9, "max_series": 9000, "over_series_limit": "reject", "rejected_metrics": ["unwanted"],
		"max_new_series_per_second": 3000, "max_points_per_second": 70000, "max_label_bytes": 900, "max_series_per_metric": 500,
		"series_budgets": [{"label": "job", "max_series": 700, "values": {"shop": 800}}],
		"metric_relabel_configs": [{"action": "drop", "source_labels": ["junk"], "regex": ".+"}],
		"otlp_scope_labels": false, "influx_bucket_label": false, "otlp_exact_labels": false, "datadog_host_tags": false, "datadog_normalize_names": false, "estimate_long_queries": true,
		"otlp_scope_version_label": "always", "confirm_seconds": 3,
		"otlp_promote_resource_attributes": ["region"], "retention_rules": [{"match": "brief", "hours": 1}],
		"restored_loss_at": 3000, "loss_accepted_until": 2000, "max_stored_bytes": 1000000000, "exemplar_bytes": 100000,
		"blocked_queries": [{"pattern": "costly", "regex": true, "reason": "use the logs"}],
		"max_rules": 70, "max_rule_bytes": 7000000, "max_alert_state_bytes": 8000000, "skip_owed_windows": true,
		"max_dashboard_bytes": 60000, "alertmanager_urls": ["ALERTMANAGER"], "alertmanager_wait_seconds": 77, "usage_series": true,
		"own_limits": {"max_series": 8000}}`
)

// A travellingTenant has some of each kind of data that the tools carry.
type travellingTenant struct {
	team
	// began is the time of its oldest point.
	began int64
}

func (m travellingTenant) settingsOf(id string) map[string]any {
	shown, settings := decode[map[string]any](m.t, m.must("GET", "/admin/tenants/"+id, "")), map[string]any{}
	for field := range reflect.TypeFor[tenant.Settings]().Fields() {
		if name := field.Tag.Get("json"); field.IsExported() {
			settings[name] = shown[name]
		}
	}
	return settings
}

// writeHour writes a pair, a native histogram, two streams of deltas, and a pod that comes and goes.
func (m travellingTenant) writeHour(hour int64) {
	from := m.began + hour*3_600_000
	series := func(name, label, value string, seconds ...int64) prompb.TimeSeries {
		return prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: name}, {Name: label, Value: value}}, Samples: scrapes(from, seconds...)}
	}
	pod := series("pod.load", "pod", fmt.Sprint("pöd-", hour), 0, 15, 30, 45)
	pod.Samples[3].Value = math.Float64frombits(value.StaleNaN)
	latency := series("latency", "job", "shop")
	latency.Histograms = []prompb.Histogram{prompb.FromIntHistogram(from, &histogram.Histogram{
		Count: 3, Sum: 12.5, PositiveSpans: []histogram.Span{{Offset: int32(hour), Length: 1}}, PositiveBuckets: []int64{3},
	})}
	all := []prompb.TimeSeries{pod, latency, series("deleted", "job", "shop", 0, 15)}
	for half, seconds := range map[string][]int64{"a": {0, 15, 30, 45}, "b": {5, 20, 35, 50}} {
		all = append(all, series("paired", "half", half, seconds...))
	}
	eventually(m.t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusNoContent, post(m.url, remoteWrite(all...), "X-Scope-OrgID", m.id).status)
	})
	for _, start := range []int64{from - 1000, from - 2000} {
		m.addDelta("shop.orders", start, from)
	}
}

// points returns the answers about the hours that writeHour has written.
func (m travellingTenant) points() map[string]any {
	answers := map[string]any{}
	for _, expr := range []string{`{"pod.load"}[4h]`, `count({"pod.load"})[4h:15s]`, "latency[4h]", "deleted[4h]",
		"count_over_time(paired[4h])", "shop_orders[4h]", "increase(shop_orders[4h])"} {
		answers[expr] = m.answer(expr)
	}
	return answers
}

func (m travellingTenant) answer(expr string) any {
	a := m.must("GET", strictQuery(expr, m.began+3*3_600_000), "")
	require.Contains(m.t, a.body, `"metric"`, expr)
	return decode[struct{ Data struct{ Result any } }](m.t, a).Data.Result
}

func (m travellingTenant) documents() map[string]any {
	type silence struct{ Comment, EndsAt, Matchers any }
	return map[string]any{
		"rules":     m.must("GET", "/prometheus/config/v1/rules", "").body,
		"pager":     m.must("GET", "/alertmanager/config", "").body,
		"silences":  decode[[]silence](m.t, m.must("GET", "/alertmanager/api/v2/silences", "")),
		"dashboard": decode[map[string]any](m.t, m.must("GET", "/api/v1/dashboards/shop", ""))["title"],
	}
}

// keepWriting sends a point of the metric every 100 ms until the test ends, and counts those that were acknowledged.
// It begins once the tenant is listed, which is when the manual lets senders into a restore.
func (m travellingTenant) keepWriting(metric string) *atomic.Int64 {
	var acknowledged atomic.Int64
	var sender sync.WaitGroup
	m.t.Cleanup(sender.Wait)
	sender.Go(func() {
		for m.t.Context().Err() == nil && !strings.Contains(m.call("GET", "/admin/tenants", "").body, `"`+m.id+`"`) {
			time.Sleep(10 * time.Millisecond)
		}
		for at := time.Now(); m.t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			point := prompb.TimeSeries{
				Labels:  []prompb.Label{{Name: "__name__", Value: metric}},
				Samples: []prompb.Sample{{Timestamp: at.UnixMilli(), Value: 1}},
			}
			if post(m.url, remoteWrite(point), "X-Scope-OrgID", m.id).status == http.StatusNoContent {
				acknowledged.Add(1)
				at = time.Now().Add(100 * time.Millisecond)
			}
		}
	})
	return &acknowledged
}

// configure requires that each setting ends up off its default.
func (m travellingTenant) configure(alertmanager string) {
	defaults := m.settingsOf("_default")
	m.must("PUT", "/admin/tenants/_default", inheritedSettings)
	m.must("PUT", "/admin/tenants/"+m.id, strings.Replace(ownSettings, "ALERTMANAGER", alertmanager, 1))
	for name, inForce := range m.settingsOf(m.id) {
		// Only a restore that is under way sets "restoring".
		if name != "restoring" {
			require.NotEqual(m.t, defaults[name], inForce, "this test must cover the setting %s", name)
		}
	}
}

func (m travellingTenant) saveDocuments() {
	m.must("PUT", "/api/v1/dashboards/shop", `{"title": "The shop"}`)
	m.must("POST", "/api/v1/alerts", "alertmanager_config: '{route: {receiver: nobody}, receivers: [{name: nobody}]}'")
	m.must("POST", "/alertmanager/api/v2/silences",
		`{"matchers": [{"name": "job", "value": "shop"}], "comment": "for a century", "endsAt": "2127-01-01T00:00:00Z"}`)
	m.must("POST", "/prometheus/config/v1/rules/shop", `
name: checks
interval: 1s
rules:
  - {record: "orders:day", expr: "sum(sum_over_time(shop_orders[1d]))"}
  - {record: "pairs:day", expr: "count(last_over_time(paired[1d]))"}
  - {alert: Whole, expr: "orders:day == 18 and pairs:day == 1"}
  - {alert: Miscounted, expr: "absent(orders:day == 18) or absent(pairs:day == 1)"}
`)
}

// checkPages requires the alert that the whole data gives, and that the other has never begun.
func (m travellingTenant) checkPages() {
	eventually(m.t, func(t *assert.CollectT) {
		alerts := decode[[]struct{ Labels map[string]string }](t, m.call("GET", "/alertmanager/api/v2/alerts", ""))
		require.Len(t, alerts, 1)
		require.Equal(t, map[string]string{"alertname": "Whole", "site": "Zürich", "tenant": m.id}, alerts[0].Labels)
	})
	require.NotContains(m.t, m.must("GET", "/api/v1/query?query=ALERTS[1h]", "").body, "Miscounted")
}

func TestEachToolCarriesEveryKindOfDataAndEverySetting(t *testing.T) {
	t.Parallel()
	bucket := t.TempDir()
	outside := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(outside.Close)
	source := start(t, 1, "--bucket", "file://"+bucket, "--block-duration", "4s").Nodes[0]
	m := travellingTenant{team{t, source.URL, "shop"}, time.Now().Add(-4 * time.Hour).UnixMilli()}
	m.configure(outside.URL)
	m.writeHour(0)
	m.must("POST", "/api/v1/admin/tsdb/delete_series?match[]=deleted", "")
	live := m.keepWriting("live")
	m.writeHour(1)
	const resharding = `{"partitions": 12}`
	m.must("PUT", "/admin/tenants/"+m.id, resharding)
	m.writeHour(2)
	m.saveDocuments()
	m.checkPages()
	source.Stop()
	require.NoError(t, source.Restart(patiently(t)))
	eventually(t, func(t *assert.CollectT) {
		require.Greater(t, live.Load(), int64(150), "points from after the resharding")
	})
	points, settings, documents, acknowledged := m.points(), m.settingsOf(m.id), m.documents(), int(live.Load())

	const bothHalves = `paired{half=~".+"}[4h]`
	halves := m.answer(bothHalves)

	whole, single, blocks := t.TempDir(), t.TempDir(), t.TempDir()
	sh := shell{node: source, dir: t.TempDir()}
	sh.run(t, "backup "+whole+"/first", 0)
	sh.run(t, "backup --tenant shop "+single, 0)
	sh.run(t, "export --tenant shop "+blocks, 0)
	sh.run(t, "backup --since first "+whole+"/second", 0)
	for name, command := range map[string]string{
		"a backup":              "restore --no-gap " + whole + "/first",
		"an incremental backup": "restore --no-gap " + whole + "/second",
		"a tenant of a backup":  "restore --no-gap --tenant shop " + whole + "/first",
		"a backup of a tenant":  "restore --no-gap " + single,
		"an export":             "import --tenant shop " + blocks,
		"remote read":           "import --tenant shop --source-header X-Scope-OrgID:shop " + source.URL + "/api/v1/read",
	} {
		t.Run(name, func(t *testing.T) {
			target := start(t, 1).Nodes[0]
			moved := travellingTenant{team{t, target.URL, m.id}, m.began}
			imports := strings.HasPrefix(command, "import")
			if imports {
				moved.configure(outside.URL)
				moved.must("PUT", "/admin/tenants/"+m.id, resharding)
			}
			arrived := moved.keepWriting("arrived")
			shell{node: target, dir: t.TempDir()}.run(t, command, 0)
			// An export has a pair as one server. A restore has both halves, and may prefer the other one.
			if imports {
				moved.saveDocuments()
			} else {
				require.Equal(t, halves, moved.answer(bothHalves))
			}
			eventually(t, func(t *assert.CollectT) { require.Positive(t, arrived.Load()) })
			require.Equal(t, points, moved.points())
			require.Equal(t, settings, moved.settingsOf(m.id))
			require.Equal(t, documents, moved.documents())
			require.LessOrEqual(t, acknowledged, pointsIn(t, target, m.id, "live[1h]"))
			require.LessOrEqual(t, int(arrived.Load()), pointsIn(t, target, m.id, "arrived[1h]"))
			moved.checkPages()
		})
	}
}
