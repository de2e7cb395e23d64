package cluster

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/server/datadir"
	"github.com/harborlight/tidemark/internal/vfs"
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
	n := start(t, 1).Nodes[0]
	n.Kill()
	// The folder becomes that of a cluster which the last release has only just founded.
	initial := savedCatalog(t, n).InitialCluster
	initial.Members[0].Supports.Newest = release.V9
	require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "node/log")))
	require.NoError(t, datadir.Dir{FS: vfs.OS(n.Data)}.SaveCatalog(catalog.InitialSnapshot(initial)))
	require.NoError(t, n.Restart(patiently(t)))
	sh, before := shell{node: n}, time.Now().Add(-time.Minute)
	eventually(t, func(t *assert.CollectT) { sh.run(t, "upgrade", 0, "tidemark upgrade finalize") })
	sh.run(t, "tenant set default max_series=1000 max_labels_per_series=3", 0)
	require.Contains(t, call("PUT", n.URL+"/admin/tenants/default", `{"otlp_exact_labels": true}`).body, "until the upgrade is finalized")
	pollHosts(t, n, before)

	sh.run(t, "upgrade finalize", 0)
	pollHosts(t, n, before)
	pollHosts(t, n, before.Add(time.Second))
	require.Equal(t, 300.0, instantValue(t, n.URL, "sum(avg_over_time(load[1h]))"))
	require.Equal(t, 600.0, instantValue(t, n.URL, "sum(increase(polls[1h]))"))

	backup, restored := t.TempDir(), start(t, 1).Nodes[0]
	sh.run(t, "backup "+backup, 0)
	shell{node: restored}.run(t, "restore "+backup, 0)
	pollHosts(t, restored, before.Add(2*time.Second))
	require.Equal(t, 300.0, instantValue(t, restored.URL, "sum(avg_over_time(load[1h]))"))

	sh.run(t, "tenant set default max_series=5000 max_labels_per_series=9 otlp_exact_labels=true", 0)
	pollHosts(t, n, time.Now())
	require.Equal(t, 300.0, instantValue(t, n.URL, `sum(load{resource_host.name="poller"})`))
}
