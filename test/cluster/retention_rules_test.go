package cluster

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// importLines writes Influx lines, whose times are in seconds, as history.
func (m team) importLines(lines string) {
	m.t.Helper()
	eventually(m.t, func(t *assert.CollectT) {
		a := call("POST", m.url+"/api/v2/write?precision=s", lines, "X-Scope-OrgID", m.id, "X-Tidemark-Backfill", "true")
		require.Equal(t, http.StatusNoContent, a.status, a.body)
	})
}

// keepForAnHour sets a retention rule, and waits until it has had its turn. A tenant's rules are carried out in order,
// so the deletion of a marker by a second rule shows that. On a stalled node the turn may have failed, and deleted nothing.
func (m team) keepForAnHour(selector string) {
	m.t.Helper()
	m.importLines(fmt.Sprint("marker old=1 ", time.Now().Add(-3*time.Hour).Unix()))
	require.Contains(m.t, m.instant("marker_old[4h]"), `"values"`)
	const rules = `{"retention_rules": [{"match": %q, "hours": 1}, {"match": "marker_old", "hours": 1}]}`
	m.must("PUT", "/admin/tenants/"+m.id, fmt.Sprintf(rules, selector))
	eventually(m.t, func(t *assert.CollectT) { require.NotContains(t, m.instant("marker_old[4h]"), `"values"`) })
}

func TestARetentionRuleKeepsWhatARuleReadsByInfo(t *testing.T) {
	t.Parallel()
	m := team{t, start(t, 1).Nodes[0].URL, "a"}
	for _, age := range []time.Duration{2 * time.Hour, time.Minute} {
		m.importLines(fmt.Sprintf("target,job=j,instance=i,env=prod info=1 %d\nnode,job=j,instance=i up=1 %[1]d", time.Now().Add(-age).Unix()))
	}
	m.must("POST", "/prometheus/config/v1/rules/n",
		`{name: g, interval: 5s, rules: [{record: minutes_up, expr: "sum by (env) (count_over_time(info(node_up)[3h:1m]))"}]}`)
	const points = "count_over_time(target_info[3h])"
	require.Contains(t, m.instant(points), `"2"]`)
	m.keepForAnHour("target_info")
	require.Contains(t, m.instant(points), `"2"]`, "a point that the rule reads was deleted")
}

func TestTheHistoryWarnsOfAlertsThatARetentionRuleHasDeleted(t *testing.T) {
	t.Parallel()
	m, fired := team{t, start(t, 1).Nodes[0].URL, "a"}, time.Now().Add(-3*time.Hour).Unix()
	m.importFiring("Full", fired)
	history := fmt.Sprint("/api/v1/alerts/history?start=", fired-3600)
	require.Contains(t, m.must("GET", history, "").body, "firing")
	m.keepForAnHour(`{alertname="Full"}`)
	require.Regexp(t, "firing|expired", m.must("GET", history, "").body, "the history has neither the alert nor a warning")
}

func TestARetentionRuleDeletesMoreSeriesThanAQueryMayRead(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	m := team{t, n.URL, "a"}
	m.must("PUT", "/admin/tenants/a", `{"max_query_series": 100}`)
	writeHosts(t, n, m.id, "debug", 2000, time.Now().Add(-3*time.Hour))
	const one = `debug{host="1"}[4h]`
	require.Equal(t, 1, pointsIn(t, n, m.id, one))
	m.keepForAnHour("debug")
	require.Zero(t, pointsIn(t, n, m.id, one), "the rule has left an old point")
}
