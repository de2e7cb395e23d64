package cluster

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/historyapi"
	replayed "github.com/harborlight/tidemark/internal/cli/replay"
)

// The oracle is the live ruler. The points are written beforehand, for the near future, so that none can be late.
func TestAReplayGivesWhatReallyFired(t *testing.T) {
	t.Parallel()
	c := start(t, 1)
	m, sh := team{t, c.Nodes[0].URL, "a"}, shell{node: c.Nodes[0], dir: t.TempDir(), env: []string{"TIDEMARK_TENANT=a"}}
	m.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 1}`)
	require.NoError(t, os.WriteFile(filepath.Join(sh.dir, "r.yml"), []byte(`
groups:
- name: g
  interval: 200ms
  rules:
  - {alert: Busy, expr: load_value > 0, for: 500ms, keep_firing_for: 300ms, labels: {on: "{{ $labels.host }}"}}
  - {alert: Idle, expr: "load_value @ end() == 0"}
`), 0o600))
	random, from := rand.New(rand.NewPCG(1, 2)), time.Now().Truncate(time.Second)
	var lines strings.Builder
	for step := range 1600 {
		at := from.Add(time.Duration(step) * 300 * time.Millisecond)
		for host := range 5 {
			// All are idle once in three seconds, so that no alert's state depends on a time before that.
			value := min(1, random.IntN(4))
			if step%10 < 3 {
				value = 0
			}
			fmt.Fprintf(&lines, "load,host=%d value=%d %d\n", host, value, at.UnixNano())
		}
	}
	eventually(t, func(t *assert.CollectT) {
		a := call("POST", m.url+"/api/v2/write", lines.String(), "X-Scope-OrgID", "a", "X-Tidemark-Backfill", "true")
		require.Equal(t, http.StatusNoContent, a.status, a.body)
	})
	sh.run(t, "rules apply r.yml", 0)
	// What fires in the live rule's first moments depends on when it began.
	from = time.Now().Add(4 * time.Second)
	to := from.Add(6 * time.Second)
	var live []string
	eventually(t, func(t *assert.CollectT) {
		events := decode[historyapi.Answer](t, m.call("GET", "/api/v1/alerts/history", "")).Data.Events
		require.True(t, slices.ContainsFunc(events, func(e historyapi.Event) bool { return e.Type == "firing" && e.Time.After(to.Add(time.Second)) }))
		live = nil
		for _, e := range events {
			if (e.Type == "firing" || e.Type == "resolved") && e.Time.Unix() > from.Unix() && e.Time.Unix() < to.Unix() {
				live = append(live, fmt.Sprint(e.Type, e.Time, e.Alerts[0]))
			}
		}
	})

	var spells []replayed.Spell
	out := sh.run(t, fmt.Sprintf("rules replay r.yml --json --from %d --to %d", from.Unix()-3, to.Unix()), 0)
	require.NoError(t, json.Unmarshal([]byte(out), &spells))
	var got []string
	for _, s := range spells {
		for kind, at := range map[string]time.Time{"firing": s.FiredAt, "resolved": s.ResolvedAt} {
			if at.Unix() > from.Unix() && at.Unix() < to.Unix() {
				got = append(got, fmt.Sprint(kind, at, s.Labels))
			}
		}
	}
	require.Greater(t, len(live), 20)
	require.ElementsMatch(t, live, got)
}

func TestAReplayFillsInChainedRulesUpToTheLiveOnes(t *testing.T) {
	t.Parallel()
	c := start(t, 1)
	m, sh := team{t, c.Nodes[0].URL, "a"}, shell{node: c.Nodes[0], dir: t.TempDir(), env: []string{"TIDEMARK_TENANT=a"}}
	m.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 1}`)
	// The readers come before the rules that they read.
	const readers = `{name: a, interval: 1s, rules: [{alert: Burning, expr: "slo:burn > 10", for: 1m}, {record: "slo:burn", expr: "slo:ratio / 0.01"}]}`
	require.NoError(t, os.WriteFile(filepath.Join(sh.dir, "slo.yml"), []byte(`
groups:
- `+readers+`
- {name: b, interval: 1s, rules: [{record: "slo:ratio", expr: "sum(http_errors) / sum(http_total)"}]}
`), 0o600))
	began := time.Now().Add(-time.Hour).Truncate(time.Minute)
	var lines strings.Builder
	for minute := range 69 {
		errors := 0
		if minute/10 == 2 {
			errors = 50
		}
		fmt.Fprintf(&lines, "http errors=%d,total=100 %d\n", errors, began.Add(time.Duration(minute)*time.Minute).UnixNano())
	}
	eventually(t, func(t *assert.CollectT) {
		a := call("POST", m.url+"/api/v2/write", lines.String(), "X-Scope-OrgID", "a", "X-Tidemark-Backfill", "true")
		require.Equal(t, http.StatusNoContent, a.status, a.body)
	})
	// The order of creation sets the groups' phases, and with them the second in which the alert fires.
	m.must("POST", "/prometheus/config/v1/rules/slo", readers)
	sh.run(t, "rules apply slo.yml", 0)
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, m.instant("count_over_time(slo:burn[1h]) > 2"), `"value"`)
	})

	command := fmt.Sprintf("rules replay slo.yml --from %d", began.Unix())
	sh.run(t, command, 3, "No alert would have fired", "--record")
	sh.run(t, command+" --record", 0, "slo:burn")
	require.JSONEq(t, `{"slo:burn": 0, "slo:ratio": 0}`, sh.run(t, command+" --record --json", 0))
	sh.run(t, command, 0, "Burning{}", began.Add(21*time.Minute).UTC().Format(time.RFC3339), began.Add(30*time.Minute).UTC().Format(time.RFC3339))

	// One point for each second, with neither a gap nor a double where the live rule takes over.
	now := time.Now().Unix()
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, m.instant(fmt.Sprintf("count_over_time(slo:burn[50m] @ %d)", now)), `"3000"]`)
	})
	require.Contains(t, m.instant("sum_over_time(slo:burn[2h])"), `"30000"]`)
	require.NotContains(t, m.instant("count_over_time(ALERTS[2h])"), "Burning")
}

func TestAReplayRecordsNoWindowThatTheRulerWouldStillWaitWith(t *testing.T) {
	t.Parallel()
	c := start(t, 1)
	m, sh := team{t, c.Nodes[0].URL, "a"}, shell{node: c.Nodes[0], dir: t.TempDir(), env: []string{"TIDEMARK_TENANT=a"}}
	m.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 1}`)
	require.NoError(t, os.WriteFile(filepath.Join(sh.dir, "r.yml"), []byte(`
groups:
- {name: a, interval: 1m, query_offset: 1h, rules: [{record: "bills:late", expr: "count(bill) or vector(0)"}]}
- {name: b, interval: 1m, rules: [{record: "bills:next", expr: "count(bill offset -1h) or vector(0)"}]}
`), 0o600))
	eventually(t, func(t *assert.CollectT) {
		require.Positive(t, decode[struct{ Watermark float64 }](t, m.call("GET", "/api/v1/watermark", "")).Watermark)
	})
	sh.run(t, "rules replay r.yml --from 2h --record", 0)
	for _, metric := range []string{"bills:late", "bills:next"} {
		require.Contains(t, m.instant("count_over_time("+metric+"[2h])"), `"value"`)
		require.NotContains(t, m.instant("count_over_time("+metric+"[59m])"), `"value"`)
	}
}

func TestTheHistorySaysWhyAnAlertDidOrDidNotPage(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	m, hook := team{t, c.Nodes[0].URL, "a"}, startWebhook(t)
	m.configure(hook.URL, true)
	m.silence("Quiet")
	m.must("POST", "/api/v2/write", "disk used=1")
	m.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [
		{alert: Loud, expr: disk_used > 0, for: 1s}, {alert: Quiet, expr: disk_used > 0}]}`)
	awaitStory := func(alert string, story ...string) {
		t.Helper()
		eventually(t, func(t *assert.CollectT) {
			out := shell{node: c.Nodes[1]}.run(t, "rules history --tenant a "+alert, 0)
			for _, event := range story {
				require.Regexp(t, event, out)
			}
			require.Equal(t, alert == "Loud", strings.Contains(out, "was notified"))
		})
	}
	awaitStory("Quiet", `alertname="Quiet"`, "firing", "the pager took them as firing", "silenced by")
	hook.await(t, "firing Loud")
	m.must("POST", "/api/v2/write", "disk used=0")
	loud := []string{"pending +Loud", "firing +Loud", "sent +Loud", "receiver hook .* as firing", "resolved +Loud", "receiver hook .* as resolved"}
	awaitStory("Loud", loud...)

	m.must("PUT", "/admin/tenants/a", `{"max_series": 1}`)
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, m.call("POST", "/api/v2/write", checkouts(0, 10)).body, "max_series: ")
	})
	awaitStory("Loud", "waiting .* over your limit max_series")
	m.must("POST", "/api/v1/watermark/release", "")
	awaitStory("Loud", "waiting", "resumed")
	require.NotContains(t, team{t, m.url, "b"}.must("GET", "/api/v1/alerts/history", "").body, "Loud")

	for _, n := range c.Nodes {
		n.Kill()
		require.NoError(t, n.Restart(patiently(t)))
	}
	awaitStory("Loud", append(loud, "waiting", "resumed")...)
}
