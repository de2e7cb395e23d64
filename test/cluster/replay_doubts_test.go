package cluster

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (r replayer) mustReplay(groups, flags string) {
	r.t.Helper()
	output, ok := r.replay(groups, flags)
	require.True(r.t, ok, output)
}

func (r replayer) mustFailToReplay(groups, flags, why string) {
	r.t.Helper()
	output, ok := r.replay(groups, flags)
	require.False(r.t, ok, output)
	require.Contains(r.t, output, why)
}

func TestAReplayLeavesOutOnlyTheWindowsThatRestOnExpiredPoints(t *testing.T) {
	t.Parallel()
	r := startReplayer(t)
	const early = `{name: g, interval: 1m, rules: [{record: early, expr: "sum_over_time(http_good[128m])"}]}`
	r.mustReplay(early, "--record")
	r.must("PUT", "/admin/tenants/default", `{"retention_rules": [{"match": "http_good", "hours": 3}]}`)
	r.mustReplay(early, "--record")
	r.mustFailToReplay(`{name: g, interval: 1m, rules: [{record: good, expr: "sum_over_time(http_good[128m])"},
		{record: reader, expr: "sum(count_over_time(good[2m])) or vector(0)"}, {record: other, expr: http_total}]}`, "--record", "no longer keep")
	require.Equal(t, 128.0, instantValue(t, r.url, "min_over_time(good[2h])"))
	require.NotContains(t, r.instant("min_over_time(reader[2h]) != 2"), `"value"`)
	require.Equal(t, 11.0, instantValue(t, r.url, "count_over_time(other[2h])"))
}

func TestAReplayRecordsNoRuleThatReadsItselfOrUnstoredAlerts(t *testing.T) {
	t.Parallel()
	r := startReplayer(t)
	r.mustFailToReplay(`{name: g, interval: 1m, rules: [{record: own, expr: 'sum by (job) ({job="x"})'}]}`, "--record", "its own output")
	r.mustFailToReplay(`{name: g, interval: 1m, rules: [{alert: A, expr: http_good}, {record: own, expr: "count(ALERTS) or vector(0)"}]}`, "--record", "ALERTS of A")
	require.NotContains(t, r.instant("own[2h]"), `"values"`)
	r.mustReplay(`{name: g, interval: 1m, rules: [{record: twice, expr: "all * 2"}, {record: all, expr: 'sum({job="x"})'}]}`, "--record")
	require.Equal(t, 4.0, instantValue(t, r.url, "min_over_time(twice[2h])"))
}

// Prometheus recorded at other times than the replay's windows, and added its external labels.
func TestAReplayTakesWhatPrometheusRecordedForItsOwn(t *testing.T) {
	t.Parallel()
	r := startReplayer(t)
	r.must("PUT", "/admin/tenants/default", `{"external_labels": {"cluster": "eu"}}`)
	var lines strings.Builder
	for minutes := 30; minutes < 70; minutes++ {
		fmt.Fprintf(&lines, "job,job=x,cluster=eu clock=%d %[1]d\n", r.minutesAgo(minutes)+7)
	}
	r.importLines(lines.String())
	const group = `{name: g, interval: 1m, rules: [{record: job_clock, expr: "http_total * time() %s"}, {alert: A, expr: job_clock}]}`
	r.mustReplay(fmt.Sprintf(group, ""), "--record")
	require.Equal(t, 1.0, instantValue(t, r.url, "count(count_over_time(job_clock[2h]))"))
	r.mustReplay(fmt.Sprintf(group, ""), "")
	r.mustFailToReplay(fmt.Sprintf(group, "* 2"), "", "not what its rule gives")
	r.mustFailToReplay(fmt.Sprintf(group, "< 0"), "", "not what its rule gives")
}

func TestAReplayKeepsToTheWindowsOfItsGroupInAnotherNamespace(t *testing.T) {
	t.Parallel()
	r := startReplayer(t)
	r.must("PUT", "/admin/tenants/default", `{"lateness_seconds": 1}`)
	const group = `{name: g, interval: 2s, rules: [{record: phase, expr: "round(vector(time()) * 1000) % 2000"}]}`
	r.must("POST", "/prometheus/config/v1/rules/elsewhere", group)
	eventually(t, func(t *assert.CollectT) { require.Contains(t, r.instant("count_over_time(phase[1m]) > 1"), `"value"`) })
	r.mustReplay(group, "--record")
	require.GreaterOrEqual(t, instantValue(t, r.url, "count_over_time(phase[2h])"), 300.0)
	require.Zero(t, instantValue(t, r.url, "changes(phase[2h])"))
}

func TestAReplayFillsInAllThatItsRangesRead(t *testing.T) {
	t.Parallel()
	r := startReplayer(t)
	r.mustReplay(`{name: g, interval: 1m, rules: [{record: a, expr: http_total}, {record: b, expr: "sum_over_time(a[1h])"},
		{record: c, expr: "b offset 30m"}]}`, "--record")
	require.Equal(t, 60.0, instantValue(t, r.url, "min_over_time(b[4h])"))
	require.Equal(t, 11*60.0, instantValue(t, r.url, "sum_over_time(c[4h])"))
}
