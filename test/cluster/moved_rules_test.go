package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMovedRulesGoOnWithTheSeriesOfPrometheus(t *testing.T) {
	t.Parallel()
	r := startReplayer(t)
	r.must("PUT", "/admin/tenants/default", `{"lateness_seconds": 1, "external_labels": {"cluster": "eu"}}`)
	r.importLines(fmt.Sprintf("node,job=p,cluster=eu up=1 %d\njob,job=p,cluster=eu up=1 %d", r.minutesAgo(0), r.minutesAgo(10)))
	file := filepath.Join(t.TempDir(), "r.yml")
	require.NoError(t, os.WriteFile(file, []byte(`groups: [{name: g, interval: 1s, rules: [
		{record: job_up, expr: "sum by (job) (node_up)"},
		{alert: Plain, expr: "sum(avg_over_time(job_up[1d])) > 1.5"},
		{alert: Subquery, expr: "deriv(node_up[1m:]) > 0"},
		{alert: OneSided, expr: "node_up unless count by (job) (node_up)"}]}]`), 0o600))
	run := func(verb string) string {
		cmd, out := commandOn(patiently(t), t, r.node, nil, "rules "+verb+" "+file)
		require.NoError(t, cmd.Run(), out)
		return out.String()
	}
	applied := run("apply")
	require.Regexp(t, `(?s)warning: "Subquery".*warning: "OneSided"`, applied)
	require.NotContains(t, applied, "Plain")
	require.Empty(t, run("diff"))
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, r.instant("sum(count_over_time(job_up[1d])) > 1"), `"value"`)
	})
	require.Equal(t, 1.0, instantValue(t, r.url, "sum(avg_over_time(job_up[1d]))"))
}
