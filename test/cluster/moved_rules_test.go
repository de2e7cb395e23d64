package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

// startMoved has a tenant to which a Prometheus with an external label has sent node_up, and job_up that it recorded.
func startMoved(t *testing.T) replayer {
	r := startReplayer(t)
	r.must("PUT", "/admin/tenants/default", `{"lateness_seconds": 1, "external_labels": {"cluster": "eu"}}`)
	r.importLines(fmt.Sprintf("node,job=p,cluster=eu up=1 %d\njob,job=p,cluster=eu up=1 %d", r.minutesAgo(0), r.minutesAgo(10)))
	return r
}

// runOnRules runs one of the rules commands on a group, and returns what it printed.
func (r replayer) runOnRules(verb, rules string) string {
	file := filepath.Join(r.t.TempDir(), "r.yml")
	require.NoError(r.t, os.WriteFile(file, []byte("namespace: n\ngroups: [{name: g, interval: 1s, rules: ["+rules+"]}]"), 0o600))
	cmd, out := commandOn(patiently(r.t), r.t, r.node, nil, "rules "+verb+" "+file)
	require.NoError(r.t, cmd.Run(), out)
	return out.String()
}

func (r replayer) requireThatJobUpGoesOn() {
	eventually(r.t, func(t *assert.CollectT) {
		require.Contains(t, r.instant("sum(count_over_time(job_up[1d])) > 1"), `"value"`)
	})
	require.Equal(r.t, 1.0, instantValue(r.t, r.url, "sum(avg_over_time(job_up[1d]))"), "the series is split")
}

func TestMovedRulesGoOnWithTheSeriesOfPrometheus(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "T144", "the series is split") {
		return
	}
	r := startMoved(t)
	r.runOnRules("apply", `{record: job_up, expr: "sum by (job) (node_up)"}`)
	r.requireThatJobUpGoesOn()
}

func TestAMoveNamesEachRuleThatWillDiffer(t *testing.T) {
	t.Parallel()
	applied := startMoved(t).runOnRules("apply", `{record: job_up, expr: "sum by (job) (node_up)"},
		{alert: Reader, expr: "sum(avg_over_time(job_up[1d])) > 1.5"},
		{alert: Plain, expr: node_up == 0},
		{alert: Subquery, expr: "deriv(node_up[1m:]) > 0"},
		{alert: OneSided, expr: "node_up unless count by (job) (node_up)"}`)
	require.Regexp(t, `(?s)warning: "job_up".*add cluster: "eu".*warning: "Reader".*warning: "Subquery".*warning: "OneSided"`, applied)
	require.NotContains(t, applied, "Plain")
}

func TestAMendedRuleGoesOnWithItsSeriesAndNoOtherGetsItsLabel(t *testing.T) {
	t.Parallel()
	r := startMoved(t)
	const mended = `{record: job_up, expr: "sum by (job) (node_up)", labels: {cluster: eu}},`
	require.NotContains(t, r.runOnRules("apply", mended+`{record: peak, expr: max(node_up), labels: {cluster: eu}}`), "warning")
	r.requireThatJobUpGoesOn()
	const later = mended + `{record: peak, expr: max(node_up)}, {record: job_up, expr: sum(node_up)},
		{record: job_total, expr: "sum by (job) (http_total)"}, {alert: OtherSender, expr: http_total / job_total > 0.9}`
	require.NotContains(t, r.runOnRules("apply", later), "OtherSender")
	require.Empty(t, r.runOnRules("diff", later))
	require.Equal(t, 1, strings.Count(r.must("GET", "/prometheus/config/v1/rules", "").body, "cluster"))
}
