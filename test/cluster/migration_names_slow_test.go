//go:build slow

package cluster

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func TestAMigrationFromB60e70bKeepsSeriesNamesWithDefaultSettings(t *testing.T) {
	t.Parallel()
	send := func(n *localcluster.Node, tenant string) (labels string) {
		eventually(t, func(t *assert.CollectT) {
			a := call("POST", n.URL+"/api/v2/write?bucket=b", "disk,host=h0 used=1", "X-Scope-OrgID", tenant)
			require.Equal(t, 2, a.status/100, a.body)
		})
		return team{t, n.URL, tenant}.must("GET", "/api/v1/labels", "").body
	}
	old := clustertest.Start(t, localcluster.Config{Binary: clustertest.BuildCommit(t, prereleaseCommit), Nodes: 1, Partitions: 4}).Nodes[0]
	send(old, "a")
	send(old, "early")
	const withDeadRule = `{name: g, rules: [{alert: Mistake, expr: "x[1m]"}, {alert: Sound, expr: x}]}`
	team{t, old.URL, "a"}.must("POST", "/prometheus/config/v1/rules/n", withDeadRule)
	shell{node: old}.run(t, "token create --tenant early --scopes write", 0)
	place := filepath.Join(t.TempDir(), "backup")
	shell{node: old}.run(t, "backup "+place, 0)
	old.Stop()

	n := start(t, 1).Nodes[0]
	shell{node: n}.run(t, "token import "+old.Data, 0)
	require.NotContains(t, send(n, "early"), "influx_bucket", "a sender that comes before the restore goes on with its series")
	shell{node: old}.run(t, "restore --url "+n.URL+" "+place, 0)
	require.NotContains(t, send(n, "a"), "influx_bucket", "a sender goes on with its series")
	require.Contains(t, team{t, n.URL, "a"}.must("GET", "/prometheus/config/v1/rules", "").body, "Sound")
	require.Equal(t, 400, team{t, n.URL, "a"}.call("POST", "/prometheus/config/v1/rules/later", withDeadRule).status)

	shell{node: n}.run(t, "tenant set new max_series=0 max_new_series_per_second=0 max_points_per_second=0 max_labels_per_series=0 max_label_bytes=0 max_rules=0", 0)
	require.Contains(t, send(n, "new"), "influx_bucket", "a tenant that is only without limits has the defaults")
	shell{node: n}.run(t, "tenant set a influx_bucket_label=true", 0)
	shell{node: old}.run(t, "restore --url "+n.URL+" "+place, 0)
	require.Contains(t, send(n, "a"), "influx_bucket", "a second restore keeps the operator's choice")
}
