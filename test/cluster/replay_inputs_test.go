package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// A replayer is a team with four hours of history, in which the metrics http_good and http_total are 1.
type replayer struct {
	team
	node *localcluster.Node
	now  time.Time
}

func startReplayer(t *testing.T) replayer {
	n := start(t, 1).Nodes[0]
	r := replayer{team{t, n.URL, "default"}, n, time.Now().Truncate(time.Minute)}
	var lines strings.Builder
	for minutes := range 240 {
		fmt.Fprintln(&lines, "http,job=x good=1,total=1", r.minutesAgo(minutes))
	}
	r.importLines(lines.String())
	eventually(t, func(t *assert.CollectT) { require.Positive(t, markOf(t, n, r.id).Watermark) })
	return r
}

func (r replayer) minutesAgo(minutes int) int64 { return r.now.Unix() - int64(minutes)*60 }

// replay runs some groups over ten minutes, from 55 minutes ago. It returns what the command printed, and whether it succeeded.
func (r replayer) replay(groups, flags string) (output string, ok bool) {
	file := filepath.Join(r.t.TempDir(), "r.yml")
	require.NoError(r.t, os.WriteFile(file, []byte("groups: ["+groups+"]"), 0o600))
	line := fmt.Sprintf("rules replay %s --from %d --to %d %s", file, r.minutesAgo(55), r.minutesAgo(45), flags)
	cmd, out := commandOn(patiently(r.t), r.t, r.node, nil, line)
	err := cmd.Run()
	r.t.Log(out)
	return out.String(), err == nil
}

func TestAReplayRecordsNothingFromExpiredInputs(t *testing.T) {
	t.Parallel()
	r := startReplayer(t)
	r.keepForAnHour("http_good")
	r.replay(`{name: g, interval: 1m, rules: [{record: ratio, expr: "sum_over_time(http_good[30m]) / sum_over_time(http_total[30m])"}]}`, "--record")
	require.NotContains(t, r.instant("min_over_time(ratio[2h]) != 1"), `"value"`, "wrong values are stored")
}

func TestAReplayFirstRecordsWhatASelectorWithoutANameReads(t *testing.T) {
	t.Parallel()
	r := startReplayer(t)
	r.replay(`{name: a, interval: 1m, rules: [{record: result, expr: 'sum({job="x"})'}]},
		{name: b, interval: 1m, rules: [{record: part, expr: "http_total * 10"}]}`, "--record")
	require.Equal(t, 12.0, instantValue(t, r.url, "min_over_time(result[2h])"), "the sum lacks the other group's output")
}

// requireFiringOrDoubt replays a group whose alert Reader would have fired. The command may also refuse, or warn.
func (r replayer) requireFiringOrDoubt(group string) {
	if output, ok := r.replay(group, ""); ok {
		require.Regexp(r.t, `Reader\{|warning`, output, "the replay leaves out an alert, and does not warn")
	}
}

func TestAReplayedAlertReadsTheEditedRecorderOfItsFile(t *testing.T) {
	t.Parallel()
	const group = `{name: g, interval: 1m, rules: [{record: scaled, expr: "http_total * %d"}, {alert: Reader, expr: "scaled > 5"}]}`
	r := startReplayer(t)
	_, ok := r.replay(fmt.Sprintf(group, 1), "--record")
	require.True(t, ok)
	r.requireFiringOrDoubt(fmt.Sprintf(group, 10))
}

func TestAReplayedAlertReadsTheOtherAlertsOfItsFile(t *testing.T) {
	t.Parallel()
	startReplayer(t).requireFiringOrDoubt(`{name: g, interval: 1m, rules: [
		{alert: Busy, expr: "http_total > 0"}, {alert: Reader, expr: 'count(ALERTS{alertname="Busy"})'}]}`)
}

func TestALiveRuleAndItsReplayBothReadOneHalfOfAPair(t *testing.T) {
	t.Parallel()
	r := startReplayer(t)
	r.must("PUT", "/admin/tenants/default", `{"lateness_seconds": 1}`)
	// The points reach into the near future, so that none can be late.
	var lines strings.Builder
	for minutes := 60; minutes >= -5; minutes-- {
		fmt.Fprintf(&lines, "node,__replica__=a up=1 %d\nnode,__replica__=b up=2 %d\n", r.minutesAgo(minutes), r.minutesAgo(minutes)+3)
	}
	r.importLines(lines.String())
	const group = `{name: g, interval: 2s, rules: [
		{alert: HalfIsGone, expr: 'absent(node_up{__replica__="b"})'},
		{alert: ReadsA, expr: 'node_up{__replica__="a"} == 1'},
		{alert: ReadsB, expr: 'node_up{__replica__="b"} == 2'}]}`
	check := func(t require.TestingT, alerts string) {
		require.Contains(t, alerts, "ReadsA")
		require.Contains(t, alerts, "ReadsB")
		require.NotContains(t, alerts, "HalfIsGone")
	}
	output, _ := r.replay(group, "--json")
	check(t, output)
	r.must("POST", "/prometheus/config/v1/rules/n", group)
	var live string
	eventually(t, func(t *assert.CollectT) {
		live = r.call("GET", "/api/v1/alerts", "").body
		require.Regexp(t, "HalfIsGone|ReadsA.*ReadsB|ReadsB.*ReadsA", live)
	})
	check(t, live)
}
