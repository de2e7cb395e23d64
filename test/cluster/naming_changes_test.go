package cluster

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// G103
func TestARequestThatIsRetriedAcrossAChangeOfNamingIsStoredOnce(t *testing.T) {
	t.Parallel()
	n, began := start(t, 1).Nodes[0], time.Now().Unix()-30
	export := func(at int64) {
		point := fmt.Sprintf(`"dataPoints": [{"timeUnixNano": "%d", "asInt": 100}]`, at*1e9)
		require.True(t, exportJSON(t, n, fmt.Sprintf(`{"resourceMetrics": [{"scopeMetrics": [{"scope": {"name": "lib", "version": "1"}, "metrics": [
			{"name": "queue", "gauge": {%s}}, {"name": "orders", "sum": {"aggregationTemporality": 1, %[1]s}}]}]}]}`, point)))
	}
	export(began)
	team{t, n.URL, "default"}.must("PUT", "/admin/tenants/default", `{"otlp_scope_version_label": "always"}`)
	for _, at := range []int64{began, began + 10, began + 10} {
		export(at)
		require.Equal(t, 100.0, instantValue(t, n.URL, "sum(queue)", fmt.Sprint("time=", at)))
	}
	require.Equal(t, 200.0, instantValue(t, n.URL, "sum(increase(orders[5m]))"))
	require.Equal(t, 1, pointsIn(t, n, "default", `queue{otel_scope_version="1"}[5m]`))
}

// G104
func TestNoLimitRefusesTheSeriesThatAHostsNewTagsHaveRenamed(t *testing.T) {
	t.Parallel()
	base := start(t, 1).Nodes[0].URL
	d, admin := datadogTeam{t: t, url: base}, team{t, base, "default"}
	admin.must("PUT", "/admin/tenants/default", keepRule)
	d.announce("a", "env:prod", "release:1")
	d.flush("a", time.Now().Unix())
	admin.must("PUT", "/admin/tenants/default", `{"rejected_metrics": ["queue", "orders"]}`)
	d.announce("a", "env:prod", "release:2")
	now := time.Now().Unix()
	d.flush("a", now)
	require.Equal(t, map[string]string{"[release:2]": "50"}, d.ask("sum by (release) (queue)", now))
	another := fmt.Sprintf(`{"series": [{"metric": "queue", "host": "a", "tags": ["shard:2"], "points": [[%d, 1]]}]}`, now)
	require.Contains(t, d.settled("POST", "/datadog/api/v1/series", another).body, "chosen to reject")
}
