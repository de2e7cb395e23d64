package cluster

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// fillMinutes backfills a line of line protocol, less its time, for each of 30 minutes. It returns the flags of a replay
// of just those.
func fillMinutes(t *testing.T, base string, line func(minute int) string, headers ...string) (flags string) {
	began := time.Now().Add(-time.Hour).Truncate(time.Minute)
	var lines strings.Builder
	for minute := range 30 {
		fmt.Fprintln(&lines, line(minute), began.Add(time.Duration(minute)*time.Minute).UnixNano())
	}
	eventually(t, func(t *assert.CollectT) {
		a := call("POST", base+"/api/v2/write", lines.String(), append(headers, "X-Tidemark-Backfill", "true")...)
		require.Equal(t, http.StatusNoContent, a.status, a.body)
		require.Positive(t, decode[struct{ Watermark float64 }](t, call("GET", base+"/api/v1/watermark", "", headers...)).Watermark)
	})
	return fmt.Sprintf(" --from %d --to %d", began.Unix(), began.Unix()+29*60)
}

// recordCommand returns the command that fills in a group of some rules.
func recordCommand(t *testing.T, rules string) string {
	file := filepath.Join(t.TempDir(), "r.yml")
	require.NoError(t, os.WriteFile(file, []byte("groups: [{name: g, interval: 1m, rules: ["+rules+"]}]"), 0o600))
	return "rules replay --record --json " + file
}

func TestAReplayRecordsWhatALiveRuleWouldWhateverTheTenantKeepsFromSenders(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	for id, settings := range map[string]string{
		"keep":     `{"metric_relabel_configs": [{"action": "keep", "source_labels": ["__name__"], "regex": "load.*"}]}`,
		"rejected": `{"rejected_metrics": ["copy"]}`,
		"capped":   `{"max_series_per_metric": 1}`,
		"labels":   `{"max_labels_per_series": 2}`,
		"bytes":    `{"max_label_bytes": 4}`,
		"pair":     `{"ha_replica_label": "host"}`,
	} {
		m := team{t, n.URL, id}
		span := fillMinutes(t, n.URL, func(minute int) string { return fmt.Sprintf("load,host=%d now=1", minute%2) }, "X-Scope-OrgID", id)
		m.must("PUT", "/admin/tenants/"+id, settings)
		command := recordCommand(t, "{record: copy, expr: load_now, labels: {by: rule}}") + span + " --tenant " + id
		require.JSONEq(t, `{"copy": 59}`, shell{node: n}.run(t, command, 0), id)
		require.Equal(t, 59, pointsIn(t, n, id, `copy{host!=""}[2h]`), id)
	}
}

func TestOnlyWhoMayWriteRulesRecordsPastTheDropRules(t *testing.T) {
	t.Parallel()
	n := startGuarded(t, 1).Nodes[0]
	sender, author := issue(t, n.URL, "a", "read", "write").Token, issue(t, n.URL, "a", "read", "write", "rules").Token
	command := recordCommand(t, "{record: copy, expr: load_now}") + fillMinutes(t, n.URL, func(int) string { return "load now=1" }, bearer(sender)...)
	const drop = `{"metric_relabel_configs": [{"action": "drop", "source_labels": ["__name__"], "regex": "copy"}]}`
	decode[any](t, call("PUT", n.URL+"/admin/tenants/a", drop, bearer(adminToken)...))

	require.JSONEq(t, `{"copy": 0}`, shell{node: n}.run(t, command+" --token "+sender, 3, "30 of 30 points", "metric_relabel_configs", "rules scope"))
	require.JSONEq(t, `{"copy": 30}`, shell{node: n}.run(t, command+" --token "+author, 0))

	delta := fmt.Sprintf(`{"resourceMetrics": [{"scopeMetrics": [{"metrics": [{"name": "orders", "sum": {"aggregationTemporality": 1,
		"isMonotonic": true, "dataPoints": [{"timeUnixNano": "%d", "asInt": 1}]}}]}]}]}`, time.Now().UnixNano())
	require.Equal(t, 2, postUntilFinal(t, n.URL+"/v1/metrics", delta, append(bearer(sender), "Content-Type", "application/json")...).status/100)
	shell{node: n}.run(t, command+" --token "+sender, 1, "needs the rules scope")
}

func TestAReplayLosesNoPointWhereASeriesPassesBetweenTwoRules(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	span := fillMinutes(t, n.URL, func(minute int) string { return fmt.Sprint("queue size=", minute%10) })
	command := recordCommand(t, `{record: cost, expr: "queue_size < 5"}, {record: cost, expr: "2 * (queue_size >= 5)"},
		{record: short, expr: "queue_size < 5"}, {record: reader, expr: short}`) + span
	require.JSONEq(t, `{"cost": 30, "short": 15, "reader": 15}`, shell{node: n}.run(t, command, 0))
	require.Equal(t, 30, pointsIn(t, n, "default", "cost[2h]"))
	require.JSONEq(t, `{"cost": 0, "short": 0, "reader": 0}`, shell{node: n}.run(t, command, 0))

	// The first replay has ended the series three times, and those markers give way.
	corrected := recordCommand(t, "{record: short, expr: queue_size}") + span
	require.JSONEq(t, `{"short": 15}`, shell{node: n}.run(t, corrected, 0))
	require.Equal(t, 30, pointsIn(t, n, "default", "short[2h]"))
	shell{node: n}.run(t, "delete short --yes", 0)
	require.JSONEq(t, `{"short": 30}`, shell{node: n}.run(t, corrected, 0))
}

func TestAnImportCountsThePointsThatWereStored(t *testing.T) {
	t.Parallel()
	n, folder := start(t, 1).Nodes[0], t.TempDir()
	for metric, hosts := range map[string]int{"kept": 7, "dropped": 20, "rejected": 100} {
		writeHosts(t, n, "old", metric, hosts, time.Now())
	}
	shell{node: n}.run(t, "export --tenant old "+folder, 0, "127 points")
	const drop = `"metric_relabel_configs": [{"action": "drop", "source_labels": ["__name__"], "regex": "dropped"}]`
	const reject = `"rejected_metrics": ["rejected"]`
	for stored, settings := range map[int]string{107: drop, 27: reject, 7: drop + "," + reject} {
		id := fmt.Sprint("t", stored)
		team{t, n.URL, id}.must("PUT", "/admin/tenants/"+id, "{"+settings+"}")
		shell{node: n, dir: t.TempDir()}.run(t, "import --tenant "+id+" "+folder, 3,
			fmt.Sprintf("Copied %d points", stored), fmt.Sprintf("%d of 127 points are not stored", 127-stored))
		require.Equal(t, stored, pointsIn(t, n, id, `{host!=""}[1h]`))
	}
}
