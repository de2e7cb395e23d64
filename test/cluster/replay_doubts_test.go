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
	r.mustReplay(fmt.Sprintf(group, ""), "--record --external-labels none")
	require.Equal(t, 1.0, instantValue(t, r.url, "count(count_over_time(job_clock[2h]))"))
	r.mustReplay(fmt.Sprintf(group, ""), "--external-labels none")
	r.mustFailToReplay(fmt.Sprintf(group, "* 2"), "--external-labels none", "not what its rule gives")
	r.mustFailToReplay(fmt.Sprintf(group, "< 0"), "--external-labels none", "not what its rule gives")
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

func TestAReplayLeavesOutTheRangesThatReachBeforeWhatIsRecorded(t *testing.T) {
	t.Parallel()
	r := startReplayer(t)
	const group = `{name: g, interval: 1m, rules: [{record: job_a, expr: http_total}, {record: copy, expr: job_a},
		{record: short, expr: "sum_over_time(copy[3m])"}, {record: long, expr: "sum_over_time(job_a[1h])"},
		{record: earlier, expr: "long offset 30m"}]}`
	r.mustFailToReplay(group, "--record", "earlier --from")
	require.Equal(t, 11.0, instantValue(t, r.url, "count_over_time(job_a[4h])"), "nothing is written before --from")
	require.Equal(t, 11.0, instantValue(t, r.url, "count_over_time(copy[4h])"))
	require.Equal(t, 3.0, instantValue(t, r.url, "min_over_time(short[4h])"))
	require.Equal(t, 8.0, instantValue(t, r.url, "count_over_time(short[4h])"))
	require.NotContains(t, r.instant("long[4h]")+r.instant("earlier[4h]"), `"values"`)
	last := instantValue(t, r.url, "max_over_time(timestamp(job_a)[4h:1m])")
	r.mustReplay(group, "--record --from 5h")
	for metric, value := range map[string]float64{"short": 3, "long": 60, "earlier": 60} {
		windows := fmt.Sprintf("(%s[11m] @ %.3f)", metric, last)
		require.Equal(t, 11.0, instantValue(t, r.url, "count_over_time"+windows), metric)
		require.Equal(t, 11*value, instantValue(t, r.url, "sum_over_time"+windows), metric)
	}
	require.Equal(t, 60.0, instantValue(t, r.url, "min_over_time(long[2h])"))
	r.mustReplay(group, "--record")
}

func TestAReplayedReaderWaitsForItsInputsFirstWindowWithoutComplaint(t *testing.T) {
	t.Parallel()
	r := startReplayer(t)
	r.mustReplay(`{name: slow, interval: 97s, rules: [{record: a, expr: http_total}]},
		{name: fast, interval: 7s, rules: [{record: b, expr: sum(a) or vector(0)}, {record: c, expr: sum(b) or vector(0)}]}`, "--record")
	require.Equal(t, 1.0, instantValue(t, r.url, "min_over_time(c[2h])"))
}

func TestAReplayDoesNotDoubleAPastThatWasRecordedUnderOtherLabels(t *testing.T) {
	t.Parallel()
	r := startReplayer(t)
	var lines strings.Builder
	for minutes := 56; minutes < 240; minutes++ {
		fmt.Fprintln(&lines, "job a=1", r.minutesAgo(minutes))
	}
	r.importLines(lines.String())
	r.mustReplay(`{name: g, interval: 1m, rules: [{record: job_a, expr: sum(http_total), labels: {team: shop}},
		{record: b, expr: "sum(sum_over_time(job_a[2h]))"}]}`, "--record")
	require.Equal(t, 1.0, instantValue(t, r.url, "sum(job_a offset 90m)"))
	require.Equal(t, 11*120.0, instantValue(t, r.url, "sum_over_time(b[2h])"))
}

func TestAReplayRecordsNothingFromAlertsThatAreNotStoredBeforeItsRange(t *testing.T) {
	t.Parallel()
	r := startReplayer(t)
	r.mustFailToReplay(fmt.Sprintf(`{name: g, interval: 1m, rules: [{alert: Down, expr: "timestamp(http_total) < %d"},
		{record: down, expr: count(ALERTS) or vector(0)}, {record: minutes, expr: "sum_over_time(down[2h])"},
		{record: direct, expr: "sum(count_over_time(ALERTS[2h])) or vector(0)"}]}`, r.minutesAgo(100)), "--record", "ALERTS of Down")
	require.Equal(t, 11.0, instantValue(t, r.url, "count_over_time(down[4h])"))
	require.NotContains(t, r.instant("minutes[4h]")+r.instant("direct[4h]"), `"values"`)
}

// The rule's group was renamed, so one window came half an interval after the one before it.
func TestAReplayTakesRecordedDeltasAcrossASeamForItsOwn(t *testing.T) {
	t.Parallel()
	r := startReplayer(t)
	var lines strings.Builder
	seam := r.minutesAgo(50)
	for i := range int64(120) {
		fmt.Fprintln(&lines, "shop,host=a,__temporality__=delta orders=1", r.minutesAgo(80)+30*i)
	}
	fmt.Fprintln(&lines, "all,__temporality__=delta orders=1", seam+30)
	for i := range int64(20) {
		fmt.Fprintln(&lines, "all,__temporality__=delta orders=2", seam-60*i)
		fmt.Fprintln(&lines, "all,__temporality__=delta orders=2", seam+90+60*i)
	}
	r.importLines(lines.String())
	const group = `{name: g, interval: 1m, rules: [{record: all_orders, expr: "sum without (host) (shop_orders) %s"}, {alert: A, expr: all_orders > 9}]}`
	r.mustReplay(fmt.Sprintf(group, ""), "")
	r.mustFailToReplay(fmt.Sprintf(group, "* 2"), "", "not what its rule gives")
}
