package cluster

import (
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// A likeness is a way in which two senders differ that a tenant's settings leave out of their series' labels.
// In resource and scope, # stands for the sender's number.
type likeness struct {
	settings, resource, scope, point string
	byBucket                         bool
	// apart is the setting that keeps the difference.
	apart string
	// oneCounter says that both report the same thing.
	oneCounter bool
}

func attribute(key, value string) string {
	return fmt.Sprintf(`{"key": %q, "value": {"stringValue": %q}}`, key, value)
}

func likenesses() map[string]likeness {
	return map[string]likeness{
		"workers": {
			settings: `{"otlp_promote_resource_attributes": ["k8s.pod.name"]}`,
			resource: attribute("service.instance.id", "web-0") + "," + attribute("process.pid", "#"),
			apart:    `{"otlp_promote_resource_attributes": ["process.pid"]}`,
		},
		"versions": {settings: `{}`, scope: `"name": "http", "version": "#"`, apart: `{"otlp_scope_version_label": "always"}`},
		"scopes":   {settings: `{"otlp_scope_labels": false}`, scope: `"name": "library-#"`, apart: `{"otlp_scope_labels": true}`},
		"hidden":   {settings: `{"otlp_exact_labels": false}`, resource: attribute("host", "#"), point: attribute("host", "db"), apart: `{"otlp_exact_labels": true}`},
		"buckets":  {settings: `{"influx_bucket_label": false}`, byBucket: true, apart: `{"influx_bucket_label": true}`},
	}
}

// send writes a counter that rises by one a second. Each sender's is at another height, unless oneCounter is set.
func (l likeness) send(t *testing.T, n *localcluster.Node, sender int, began, second int64) (warning string) {
	value, at := int64(sender)*1000+second, (began+second)*1e9
	if l.oneCounter {
		value = 1000 + second
	}
	if l.byBucket {
		a := postUntilFinal(t, fmt.Sprint(n.URL, "/api/v2/write?bucket=b", sender), fmt.Sprintf("requests,a=1,z=1 total=%d %d", value, at))
		return warningIn(t, a)
	}
	export := fmt.Sprintf(`{"resourceMetrics": [{"resource": {"attributes": [%s]}, "scopeMetrics": [{"scope": {%s},
		"metrics": [{"name": "requests_total", "sum": {"aggregationTemporality": 2, "isMonotonic": true,
		"dataPoints": [{"attributes": [%s], "timeUnixNano": "%d", "asInt": %d}]}}]}]}]}`, l.resource, l.scope, l.point, at, value)
	return warningIn(t, postUntilFinal(t, n.URL+"/v1/metrics", strings.ReplaceAll(export, "#", fmt.Sprint(sender)), "Content-Type", "application/json"))
}

func warningIn(t *testing.T, a answer) string {
	require.Equal(t, 2, a.status/100, a.body)
	require.NotContains(t, a.body, "rejectedDataPoints")
	return a.body + a.header.Get("X-Tidemark-Warning")
}

// takeTurns has two senders write from one second to another.
func (l likeness) takeTurns(t *testing.T, n *localcluster.Node, began, from, to int64) {
	for at := from; at < to; at += 15 {
		l.send(t, n, 1, began, at)
		l.send(t, n, 2, began, at+1)
	}
}

func (l likeness) configure(t *testing.T, nodes ...*localcluster.Node) {
	for _, n := range nodes {
		team{t, n.URL, "default"}.must("PUT", "/admin/tenants/default", l.settings)
	}
}

func requireBothRates(t *testing.T, n *localcluster.Node, at int64) {
	rate := instantValue(t, n.URL, "sum(rate(requests_total[2m]))", fmt.Sprint("time=", at))
	require.InDelta(t, 2, rate, 0.01, "requests a second of both senders")
}

// Two Collectors, or a process and its successor, report one counter in turns (T1180, T1182).
func TestReportersOfOneCounterMakeOneSeries(t *testing.T) {
	t.Parallel()
	for name, l := range likenesses() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, began := start(t, 1).Nodes[0], time.Now().Unix()-220
			l.oneCounter = true
			l.configure(t, n)
			l.takeTurns(t, n, began, 0, 210)
			require.Equal(t, 1.0, instantValue(t, n.URL, "count(requests_total)"))
			require.InDelta(t, 1, instantValue(t, n.URL, "sum(rate(requests_total[107s]))", fmt.Sprint("time=", began+196)), 0.001)
		})
	}
}

func TestMirroredBucketsAreStoredOnceBehindABalancer(t *testing.T) {
	t.Parallel()
	nodes, began, l := start(t, 3).Nodes, time.Now().Unix()-200, likenesses()["buckets"]
	l.oneCounter = true
	l.configure(t, nodes...)
	for i := range 40 {
		l.send(t, nodes[i%3], i%2, began, int64(i/2*10))
	}
	require.Equal(t, 20, pointsIn(t, nodes[0], "default", "requests_total[1h]"))
}

func TestSendersInTurnsKeepTheirPointsAtTheLimitOfLabels(t *testing.T) {
	t.Parallel()
	n, l := start(t, 1).Nodes[0], likenesses()["buckets"]
	l.settings = `{"influx_bucket_label": false, "max_labels_per_series": 3}`
	l.oneCounter = true
	l.configure(t, n)
	l.takeTurns(t, n, time.Now().Unix()-200, 0, 150)
	require.Equal(t, 20, pointsIn(t, n, "default", "requests_total[1h]"))
}

func TestASettingThatPartsTwoSendersEndsAllTheirFormerSeries(t *testing.T) {
	t.Parallel()
	n, began, l := start(t, 1).Nodes[0], time.Now().Unix()-200, likenesses()["buckets"]
	l.configure(t, n)
	l.takeTurns(t, n, began, 0, 150)
	l.settings = l.apart
	l.configure(t, n)
	l.takeTurns(t, n, began, 150, 180)
	require.Equal(t, 2.0, markedValue(t, n, "count(requests_total)", time.Now().Unix()))
}

func TestASenderWithoutAScopeIsNotNamedByItsNeighbours(t *testing.T) {
	t.Parallel()
	n, began := start(t, 1).Nodes[0], time.Now().Unix()-200
	for i := range int64(12) {
		counter := func(name string) string {
			return fmt.Sprintf(`"metrics": [{"name": %q, "sum": {"aggregationTemporality": 2, "isMonotonic": true,
				"dataPoints": [{"timeUnixNano": "%d", "asInt": %d}]}}]`, name, (began+10*i)*1e9, i)
		}
		require.True(t, exportJSON(t, n, fmt.Sprintf(`{"resourceMetrics": [
			{"scopeMetrics": [{"scope": {"name": "lib", "version": "%d"}, %s}]}, {"scopeMetrics": [{%s}]}]}`,
			i%2, counter("other"), counter("jobs"))))
	}
	require.Equal(t, 11.0, instantValue(t, n.URL, "sum(jobs)"))
}

// A restart or an upgrade must not rename a series, even if the old process's last request is sent again.
func TestASenderThatFollowsAnotherGoesOnWithItsSeries(t *testing.T) {
	t.Parallel()
	for name, l := range likenesses() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, began := start(t, 1).Nodes[0], time.Now().Unix()-100
			l.configure(t, n)
			for _, write := range [][2]int{{1, 0}, {1, 15}, {2, 30}, {1, 15}, {2, 45}, {1, 20}, {2, 60}} {
				l.send(t, n, write[0], began, int64(write[1]))
			}
			require.Equal(t, 1.0, instantValue(t, n.URL, "count(requests_total)"))
		})
	}
}

// warningsOf returns those of an answer for the present.
func warningsOf(t *testing.T, n *localcluster.Node, expr string) string {
	return strings.Join(decode[struct{ Warnings []string }](t, call("GET", n.URL+"/api/v1/query?query="+url.QueryEscape(expr), "")).Warnings, "\n")
}

// markedValue is instantValue for an answer that is incomplete for its second writers.
func markedValue(t *testing.T, n *localcluster.Node, expr string, at int64) float64 {
	r := decode[struct {
		Data     struct{ Result []struct{ Value [2]any } }
		Tidemark struct{ Complete bool }
		Warnings []string
	}](t, call("GET", fmt.Sprint(n.URL, "/api/v1/query?time=", at, "&query=", url.QueryEscape(expr)), ""))
	require.False(t, r.Tidemark.Complete)
	require.Contains(t, r.Warnings[0], "incomplete: several senders")
	require.Len(t, r.Data.Result, 1, expr)
	v, err := strconv.ParseFloat(r.Data.Result[0].Value[1].(string), 64)
	require.NoError(t, err)
	return v
}

// Each sender keeps to a node of its own, so only the series' leader sees both (T627, Y640, A10, T732).
func TestOneOfTwoSendersInTurnsIsStoredApartUntilASettingKeepsThemApart(t *testing.T) {
	t.Parallel()
	for name, l := range likenesses() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes, began := start(t, 3).Nodes, time.Now().Unix()-400
			l.configure(t, nodes...)
			var warnings []string
			for at := int64(0); at < 240; at += 15 {
				warnings = append(warnings, l.send(t, nodes[0], 1, began, at), l.send(t, nodes[1], 2, began, at+1))
			}
			require.NotContains(t, warnings[0]+warnings[1], "conflicting_senders", "the first switch looks like a restart")
			require.Contains(t, warnings[len(warnings)-2], strings.Split(l.apart, `"`)[1])
			for selector, want := range map[string]int{`{__replica__=""}`: 17, `{__replica__=~"second-writer-.+"}`: 15} {
				require.Equal(t, want, pointsIn(t, nodes[2], "default", "requests_total"+selector+"[1h]"))
				require.NotContains(t, warningsOf(t, nodes[2], "requests_total"+selector+"[1h]"), "incomplete")
			}
			for _, expr := range []string{"requests_total", "requests_total[1h]", "sum(rate(requests_total[10m]))", "requests_total[10m:1m]"} {
				require.Contains(t, warningsOf(t, nodes[2], expr), "incomplete: several senders write one series")
			}
			require.InDelta(t, 1, markedValue(t, nodes[2], "sum(rate(requests_total[1m]))", began+225), 0.01)
			require.Contains(t, warningsOf(t, nodes[2], "rate(requests_total[10m])"), "rejected: points of requests_total may be missing or mixed up")
			require.NotContains(t, warningsOf(t, nodes[2], "other"), "rejected")

			l.settings = l.apart
			l.configure(t, nodes...)
			l.takeTurns(t, nodes[0], began, 240, 390)
			requireBothRates(t, nodes[0], began+380)
			require.Equal(t, 2.0, markedValue(t, nodes[0], "count(requests_total)", time.Now().Unix()))
		})
	}
}

// The answers that a rule reads would be marked for as long as both write, and it must page all the same.
func TestARuleGoesOnOverASeriesThatHasASecondWriter(t *testing.T) {
	t.Parallel()
	n, began, l := start(t, 1).Nodes[0], time.Now().Unix()-100, likenesses()["versions"]
	l.takeTurns(t, n, began, 0, 90)
	const group = "{name: g, interval: 1s, rules: [{record: senders, expr: count(requests_total)}]}"
	require.Equal(t, http.StatusAccepted, call("POST", n.URL+"/prometheus/config/v1/rules/shop", group).status)
	eventually(t, func(c *assert.CollectT) {
		assert.Contains(c, call("GET", n.URL+"/api/v1/query?query=senders", "").body, `,"1"]`)
	})
}

// G226
func TestAnExportAndItsImportKeepASecondWriterApart(t *testing.T) {
	t.Parallel()
	n, folder := start(t, 1).Nodes[0], t.TempDir()
	likenesses()["versions"].takeTurns(t, n, time.Now().Unix()-200, 0, 150)
	shell{node: n}.run(t, "export "+folder, 0)
	shell{node: n}.run(t, "import --tenant copy "+folder, 0)
	require.Equal(t, 11, pointsIn(t, n, "copy", `requests_total{__replica__=""}[1h]`))
	require.Equal(t, 9, pointsIn(t, n, "copy", `requests_total{__replica__=~"second-writer-.+"}[1h]`))
}

// G344.
func TestAReplayGoesOnPastASecondWriter(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	likenesses()["versions"].takeTurns(t, n, time.Now().Unix()-300, 0, 150)
	dir := saveFolder(t, map[string]string{"r.yml": "groups: [{name: g, interval: 1m, rules: [{record: senders, expr: count(requests_total)}]}]"})
	shell{node: n, dir: dir}.run(t, "rules replay r.yml --from 10m --record", 3, "several senders write one series")
	require.GreaterOrEqual(t, pointsIn(t, n, "default", "senders[1h]"), 2)
}
