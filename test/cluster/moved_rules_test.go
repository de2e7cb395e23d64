package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startMoved has a tenant to which a Prometheus with an external label has sent node_up, and job_up that it recorded.
func startMoved(t *testing.T) replayer {
	r := startReplayer(t)
	r.must("PUT", "/admin/tenants/default", `{"lateness_seconds": 1, "external_labels": {"cluster": "eu"}}`)
	r.importLines(fmt.Sprintf("node,job=p,cluster=eu up=1 %d\njob,job=p,cluster=eu up=1 %d", r.minutesAgo(0), r.minutesAgo(10)))
	return r
}

// tryRules runs one of the rules commands on a group, and returns what it printed. The heading goes into the file.
func (r replayer) tryRules(command, heading, rules string) (string, error) {
	file := filepath.Join(r.t.TempDir(), "r.yml")
	require.NoError(r.t, os.WriteFile(file, []byte(heading+"\nnamespace: n\ngroups: [{name: g, interval: 1s, rules: ["+rules+"]}]"), 0o600))
	cmd, out := commandOn(patiently(r.t), r.t, r.node, nil, "rules "+command+" "+file)
	err := cmd.Run()
	return out.String(), err
}

func (r replayer) runOnRules(command, rules string) string {
	out, err := r.tryRules(command, "", rules)
	require.NoError(r.t, err, out)
	return out
}

func (r replayer) awaitResult(expr string) {
	eventually(r.t, func(t *assert.CollectT) { require.Contains(t, r.instant(expr), `"value"`) })
}

func TestMovedRulesGoOnWithTheSeriesOfPrometheus(t *testing.T) {
	t.Parallel()
	r := startMoved(t)
	const rules = `{record: job_up, expr: "sum by (job) (node_up)"}, {alert: Later, expr: "node_panics / sum by (job) (node_up) > 0.1"}`
	requireRefusal := func(command string) {
		out, err := r.tryRules(command, "", rules)
		require.Error(t, err, out)
		require.Contains(t, out, "add --external-labels cluster=eu")
	}
	requireRefusal("apply")
	requireRefusal("diff")
	requireRefusal("replay --record --from 1h")
	require.Equal(t, "{}\n", r.must("GET", "/prometheus/config/v1/rules", "").body)

	require.NotContains(t, r.runOnRules("apply --external-labels cluster=eu", rules), "warning")
	r.awaitResult("sum(count_over_time(job_up[1d])) > 1")
	require.Equal(t, 1.0, instantValue(t, r.url, "sum(avg_over_time(job_up[1d]))"), "the series is split")
	r.importLines(fmt.Sprintf("node,job=p,cluster=eu panics=1 %d", r.minutesAgo(0)))
	r.awaitResult(`ALERTS{alertname="Later", cluster="eu"}`)

	requireRefusal("apply") // It would take the labels off again.
	out, err := r.tryRules("diff", "external_labels: {cluster: eu}", rules)
	require.NoError(t, err, out)
	r.runOnRules("apply --external-labels none", rules)
	require.Empty(t, r.runOnRules("diff", rules))
}

func TestAMoveNamesEachRuleThatWillDiffer(t *testing.T) {
	t.Parallel()
	r := startMoved(t)
	r.importLines(fmt.Sprintf("search,job=p,cluster=logs red=1 %d", r.minutesAgo(0)))
	applied := r.runOnRules("apply --external-labels cluster=eu", `{alert: Plain, expr: node_up == 0},
		{alert: Subquery, expr: "deriv(node_up[1m:]) > 0"}, {alert: OwnLabel, expr: search_red == 1}`)
	require.Regexp(t, `(?s)warning: "Subquery".*warning: "OwnLabel".*no series of search_red has`, applied)
	require.NotContains(t, applied, "Plain")
}

func TestARateOfDeltasThatARuleSamplesIsRefused(t *testing.T) {
	t.Parallel()
	r := startReplayer(t)
	r.must("PUT", "/admin/tenants/default", `{"lateness_seconds": 1}`)
	r.must("POST", "/datadog/api/v1/series", fmt.Sprintf(
		`{"series": [{"metric": "orders", "host": "a", "type": "count", "interval": 10, "points": [[%d, 5], [%d, 5]]}]}`, r.minutesAgo(4), r.minutesAgo(0)))
	isRefused := func(metric string) bool {
		return r.call("GET", "/api/v1/query?query=increase("+metric+"[10m])", "").status == 422
	}
	r.runOnRules("apply", `{record: sampled, expr: "sum by (host) (orders)"}, {record: summed, expr: "sum without (host) (orders)"}`)
	eventually(t, func(t *assert.CollectT) { require.True(t, isRefused("sampled")) })
	r.awaitResult("sampled")
	require.False(t, isRefused("summed"))

	r.runOnRules("apply", `{record: sampled, expr: "sum without (host) (orders)"}`)
	require.True(t, isRefused("sampled"), "its past is as it was")
	later := fmt.Sprintf("/api/v1/query?query=increase(sampled[10m])&time=%d", r.minutesAgo(-30))
	require.Equal(t, 200, r.call("GET", later, "").status, "the rule has been corrected")

	r.runOnRules(fmt.Sprintf("replay --record --from %d --to %d", r.minutesAgo(4), r.minutesAgo(3)), `{record: replayed, expr: orders > 0}`)
	require.True(t, isRefused("replayed"))
}
