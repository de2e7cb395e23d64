//go:build slow

package cluster

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// pollHosts sends a gauge and a delta of 1 for each of 300 hosts, whose names hide that of the poller's own.
func pollHosts(t *testing.T, n *localcluster.Node, at time.Time) {
	request := pmetric.NewMetrics()
	resource := request.ResourceMetrics().AppendEmpty()
	resource.Resource().Attributes().PutStr("host.name", "poller")
	metrics := resource.ScopeMetrics().AppendEmpty().Metrics()
	load, polls := metrics.AppendEmpty(), metrics.AppendEmpty()
	load.SetName("load")
	polls.SetName("polls")
	polls.SetEmptySum().SetAggregationTemporality(pmetric.AggregationTemporalityDelta)
	for _, points := range []pmetric.NumberDataPointSlice{load.SetEmptyGauge().DataPoints(), polls.Sum().DataPoints()} {
		for host := range 300 {
			p := points.AppendEmpty()
			p.Attributes().PutInt("host.name", int64(host))
			p.SetTimestamp(pcommon.NewTimestampFromTime(at))
			p.SetIntValue(1)
		}
	}
	body, err := new(pmetric.JSONMarshaler).MarshalMetrics(request)
	require.NoError(t, err)
	answer := postUntilFinal(t, n.URL+"/v1/metrics", string(body), "Content-Type", "application/json")
	require.Equal(t, http.StatusOK, answer.status, answer.body)
}

func TestFinalizingRenamesNoOTLPSeries(t *testing.T) {
	t.Parallel()
	n := clustertest.Start(t, localcluster.Config{Binary: clustertest.BuildCommit(t, clustertest.Version9), Nodes: 1, Partitions: 4}).Nodes[0]
	sh, before := shell{node: n}, time.Now().Add(-time.Minute)
	sh.run(t, "tenant set default max_series=1000 max_labels_per_series=3", 0)
	pollHosts(t, n, before)

	n.Command[0] = clustertest.Binary(t)
	n.Kill()
	require.NoError(t, n.Restart(patiently(t)))
	awaitFinalized(t, n)
	pollHosts(t, n, before)
	pollHosts(t, n, before.Add(time.Second))
	require.Equal(t, 300.0, instantValue(t, n.URL, "sum(avg_over_time(load[1h]))"))
	require.Equal(t, 600.0, instantValue(t, n.URL, "sum(increase(polls[1h]))"))

	backup, restored := t.TempDir(), start(t, 1).Nodes[0]
	sh.run(t, "backup "+backup, 0)
	shell{node: restored}.run(t, "restore --no-gap "+backup, 0)
	pollHosts(t, restored, before.Add(2*time.Second))
	require.Equal(t, 300.0, instantValue(t, restored.URL, "sum(avg_over_time(load[1h]))"))

	sh.run(t, "tenant set default max_series=5000 max_labels_per_series=9 otlp_exact_labels=true", 0)
	pollHosts(t, n, time.Now())
	require.Equal(t, 300.0, instantValue(t, n.URL, `sum(load{resource_host.name="poller"})`))
}

// Each request has a scope in two versions, one in a single version, and a line. Its counters rise by one a second.
func writeEveryNaming(t *testing.T, n *localcluster.Node, began, second int64) {
	var scopes []string
	for i, scope := range []string{`"http", "version": "1"`, `"http", "version": "2"`, `"sql", "version": "1"`} {
		scopes = append(scopes, fmt.Sprintf(`{"scope": {"name": %s}, "metrics": [{"name": "calls_total", "sum": {"aggregationTemporality": 2,
			"isMonotonic": true, "dataPoints": [{"timeUnixNano": "%d", "asInt": %d}]}}]}`, scope, (began+second)*1e9, int64(i)*1000+second))
	}
	require.True(t, exportJSON(t, n, `{"resourceMetrics": [{"scopeMetrics": [`+strings.Join(scopes, ",")+`]}]}`))
	a := postUntilFinal(t, n.URL+"/api/v2/write?bucket=b&precision=s", fmt.Sprintf("calls total=%d %d", second, began+second))
	require.Equal(t, http.StatusNoContent, a.status, a.body)
}

func TestUpgradingFromVersion10RenamesAndDoublesNoSeries(t *testing.T) {
	t.Parallel()
	upgradeEveryNaming(t, false)
}

func TestUpgradingFromTheLastReleaseRenamesAndDoublesNoSeries(t *testing.T) {
	t.Parallel()
	upgradeEveryNaming(t, true)
}

// upgradeEveryNaming begins at version 10, whose tenants keep the old ways of naming series.
func upgradeEveryNaming(t *testing.T, rolls bool) {
	c := clustertest.Start(t, localcluster.Config{Binary: clustertest.BuildCommit(t, clustertest.Version10), Nodes: 3, Partitions: 4})
	began, second := time.Now().Unix()-200, int64(0)
	goOn := func(nodes ...*localcluster.Node) {
		t.Helper()
		for _, n := range nodes {
			for range 2 {
				second += 5
				writeEveryNaming(t, n, began, second)
			}
		}
		require.Equal(t, 4.0, instantValue(t, nodes[0].URL, "count(count_over_time(calls_total[1h]))"))
		require.Equal(t, 4.0, instantValue(t, nodes[0].URL, "sum(irate(calls_total[1h]))"))
	}
	goOn(c.Nodes...)
	oldBackup := t.TempDir()
	shell{node: c.Nodes[0]}.run(t, "backup "+oldBackup, 0)
	if rolls {
		last := clustertest.BuildCommit(t, clustertest.LastRelease)
		restartAllWith(t, c, last)
		eventually(t, func(t *assert.CollectT) { shell{node: c.Nodes[0]}.run(t, "upgrade finalize", 0, "at version 11.") })
		startWith(t, c.Nodes[0], clustertest.Binary(t))
		require.NoError(t, c.WaitReady(patiently(t)))
		goOn(c.Nodes...)
		restartAllWith(t, c, last)
		goOn(c.Nodes...)
	}
	restartAllWith(t, c, clustertest.Binary(t))
	goOn(c.Nodes...)
	if rolls {
		eventually(t, func(t *assert.CollectT) { shell{node: c.Nodes[0]}.run(t, "upgrade finalize", 0) })
	}
	awaitFinalized(t, c.Nodes[0])
	goOn(c.Nodes...)

	newBackup := t.TempDir()
	shell{node: c.Nodes[0]}.run(t, "backup "+newBackup, 0)
	for _, backup := range []string{oldBackup, newBackup} {
		restored := start(t, 1).Nodes[0]
		shell{node: restored}.run(t, "restore --no-gap "+backup, 0)
		goOn(restored)
	}
}
