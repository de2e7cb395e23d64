//go:build slow

package cluster

import (
	"context"
	"fmt"
	"net/url"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock"
)

// sendEachKind writes one time's points of a pair, of OTLP's gauges and deltas, of line protocol, and of a scraped
// exporter that gives its series a scope itself.
func sendEachKind(t *testing.T, base, id string, at time.Time) {
	send := func(path, contentType, body string) {
		assert.EventuallyWithT(t, func(t *assert.CollectT) {
			a := call("POST", base+path, body, "X-Scope-OrgID", id, "Content-Type", contentType)
			assert.Equal(t, 2, a.status/100, a.body)
		}, waitLimit, 100*time.Millisecond)
	}
	for _, ls := range [][3]string{{"paired", "half", "a"}, {"paired", "half", "b"}, {"scraped", "otel_scope_name", "own"}} {
		send("/api/v1/write", "application/x-protobuf", remoteWrite(prompb.TimeSeries{
			Labels:  []prompb.Label{{Name: "__name__", Value: ls[0]}, {Name: ls[1], Value: ls[2]}},
			Samples: []prompb.Sample{{Timestamp: at.UnixMilli(), Value: 10}},
		}))
	}
	send("/api/v2/write?bucket=b", "text/plain", fmt.Sprint("disk used=10 ", at.UnixNano()))
	send("/v1/metrics", "application/json", fmt.Sprintf(`{"resourceMetrics": [{"resource": {"attributes": [{"key": "os.type", "value": {"stringValue": "linux"}}]},
		"scopeMetrics": [{"scope": {"name": "lib"}, "metrics": [{"name": "queue.size", "gauge": {"dataPoints": [{"timeUnixNano": "%d", "asInt": 10}]}},
		{"name": "orders", "sum": {"aggregationTemporality": 1, "dataPoints": [{"timeUnixNano": "%[1]d", "asInt": 10}]}}]}]}]}`, at.UnixNano()))
}

// The senders write from the moment at which the nodes start, and the cluster is founded from the backup.
func TestSendersThatComeBeforeARestoreAreCountedOnce(t *testing.T) {
	t.Parallel()
	restoreAfterSenders(t, false)
}

func TestSendersThatComeAfterTheirTenantsSettingsAreCountedOnce(t *testing.T) {
	t.Parallel()
	restoreAfterSenders(t, true)
}

// The oracle of restoreAfterSenders is the source, which gets the same points and has had its settings all along.
func restoreAfterSenders(t *testing.T, settingsFirst bool) {
	// A metric that gets another name keeps its first points under the old one, and target_info has none for that time.
	const sameNames = `{__name__=~".+", __name__!~"queue.size|target_info"}`
	cases := map[string]struct{ settings, query string }{
		"labels":     {`{"ha_replica_label": "half", "otlp_scope_labels": false, "influx_bucket_label": false}`, `{__name__=~".+"}`},
		"translated": {`{"ha_replica_label": "half", "otlp_translation_strategy": "UnderscoreEscapingWithSuffixes"}`, sameNames},
		"promoted":   {`{"otlp_scope_labels": false, "otlp_promote_resource_attributes": ["host"]}`, `{__name__=~".+", __name__!="target_info"}`},
	}
	source, cluster, place := start(t, 1).Nodes[0], start(t, 2), t.TempDir()
	target := cluster.Nodes[0]
	for id, c := range cases {
		team{t, source.URL, id}.must("PUT", "/admin/tenants/"+id, c.settings)
		if settingsFirst {
			team{t, target.URL, id}.must("PUT", "/admin/tenants/"+id, c.settings)
		}
	}
	// The senders have a backlog, and their times are even however slow the machine is.
	first := time.Now().Add(-time.Minute).Truncate(time.Second)
	at := first
	send := func(bases ...string) {
		at = at.Add(time.Second)
		for _, base := range bases {
			for id := range cases {
				sendEachKind(t, base, id, at)
			}
		}
	}
	send(source.URL)
	shell{node: source}.run(t, "backup "+place, 0)
	var early sync.WaitGroup
	if !settingsFirst {
		restartEmpty(t, cluster)
	}
	early.Go(func() {
		for range 3 {
			send(source.URL, target.URL)
		}
	})
	if !settingsFirst {
		shell{node: target}.run(t, "init --wait 2m --from "+place, 0)
	}
	early.Wait()
	writeHosts(t, target, "translated", "slow", 1, at)
	writeHosts(t, source, "translated", "slow", 1, at)
	ctx, stop := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	t.Cleanup(senders.Wait)
	senders.Go(func() {
		for clock.Sleep(ctx, time.Second) {
			send(source.URL, target.URL)
		}
	})
	shell{node: target}.run(t, "restore --no-gap "+place, 0)
	stop()
	senders.Wait()
	for range 3 {
		send(source.URL, target.URL)
	}

	assert.Contains(t, team{t, target.URL, "translated"}.instant(fmt.Sprint("slow @ ", first.Unix()+200)), `"1"]`, "a slow sender's series")
	for id, c := range cases {
		path := fmt.Sprintf("/api/v1/query_range?step=1&start=%d&end=%d&query=%s", first.Unix(), at.Unix(), url.QueryEscape(c.query))
		data := func(base string) any {
			return decode[map[string]any](t, team{t, base, id}.must("GET", path, ""))["data"]
		}
		assert.Equal(t, data(source.URL), data(target.URL), "the series of tenant %s", id)
		assert.Contains(t, team{t, target.URL, id}.instant(`sum({__name__=~"queue.size"})`), `"10"]`, id)
	}
}

func TestARestoreThatChangesHowSeriesAreNamedSaysSoAndTouchesNone(t *testing.T) {
	t.Parallel()
	source, target, place := start(t, 1).Nodes[0], start(t, 1).Nodes[0], t.TempDir()
	for _, id := range []string{"a", "empty"} {
		team{t, source.URL, id}.must("PUT", "/admin/tenants/"+id, `{"ha_replica_label": "host", "otlp_promote_resource_attributes": ["zone"]}`)
		team{t, target.URL, id}.must("PUT", "/admin/tenants/"+id, `{}`)
	}
	shell{node: source}.run(t, "backup "+place, 0)
	now, m := time.Now(), team{t, target.URL, "a"}
	writeHosts(t, target, "a", "old", 3, now.Add(-5*24*time.Hour))
	m.backfillLines(fmt.Sprintf("job failed=0 %d\njob failed=1 %d", now.Add(-3*time.Second).UnixNano(), now.UnixNano()))

	shell{node: target}.run(t, "restore --no-gap --tenant empty "+place, 0)
	shell{node: target}.run(t, "restore --no-gap "+place, 3, "the series that tenant a had", "ha_replica_label", "otlp_promote_resource_attributes")
	shell{node: target}.run(t, "restore --no-gap "+place, 0)
	assert.Equal(t, 3, pointsIn(t, target, "a", "old[6d]"))
	assert.Contains(t, m.instant(fmt.Sprint("job_failed @ ", now.Unix()+200)), `"1"]`)
}
