package cluster

import (
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The label takes a new value in each window, so each window starts 100 alerts and 200 series.
func TestAValueInALabelLeavesRoomForSendersAndOtherAlerts(t *testing.T) {
	t.Parallel()
	base := start(t, 1).Nodes[0].URL
	const maxSeries = 1000
	call("PUT", base+"/admin/tenants/default", `{"lateness_seconds": 1, "max_series": 1000, "max_alert_state_bytes": 1000000}`)
	(&feed{}).write(t, base)
	put := func(group string) {
		require.Equal(t, http.StatusAccepted, call("POST", base+"/prometheus/config/v1/rules/n", group).status)
	}
	rules := func() string { return call("GET", base+"/api/v1/rules?exclude_alerts=true", "").body }
	value := func(t require.TestingT, expr string) int {
		type result struct{ Value [2]any }
		found := decode[struct{ Data struct{ Result []result } }](t, call("GET", base+"/api/v1/query?query="+url.QueryEscape(expr), "")).Data.Result
		require.Len(t, found, 1, expr)
		n, err := strconv.Atoi(found[0].Value[1].(string))
		require.NoError(t, err)
		return n
	}

	put(`{name: g, interval: 100ms, rules: [{alert: Restless, expr: cpu.load * 0 + time(), keep_firing_for: 1h, labels: {v: "{{ $value }}"}}]}`)
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, rules(), "max_alert_state_bytes")
		require.Contains(t, rules(), `its label \"v\"`)
	})
	require.LessOrEqual(t, value(t, `count(count_over_time(ALERTS[1h])) + count(count_over_time(ALERTS_FOR_STATE[1h]))`), maxSeries/2)

	require.Equal(t, 2, call("POST", base+"/api/v2/write", "newcomer up=0").status/100)
	put(`{name: g, interval: 100ms, rules: [
  {alert: Restless, expr: cpu.load * 0 + time(), keep_firing_for: 1h, labels: {v: "{{ $value }}"}},
  {alert: Down, expr: newcomer_up == 0}]}`)
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, 1, value(t, `ALERTS{alertname="Down", alertstate="firing"}`))
	})
}

// 900 recording rules each start a series in every window, until none is stored. Their group is deleted, so the catalog must merge some of their gaps.
func TestTheGapsOfALargeDeletedGroupOutlastARestartOfEveryNode(t *testing.T) {
	t.Parallel()
	const recorders = 900
	c := start(t, 3)
	base := c.Nodes[0].URL
	groups := base + "/prometheus/config/v1/rules/n"
	put := func(name, rules string) {
		eventually(t, func(t *assert.CollectT) {
			require.Equal(t, http.StatusAccepted, call("POST", groups, fmt.Sprintf(`{name: %s, interval: 2s, rules: [%s]}`, name, rules)).status)
		})
	}
	awaitErrors := func(group, text string, count int) {
		eventually(t, func(t *assert.CollectT) {
			listed := call("GET", base+"/api/v1/rules?rule_group[]="+group, "").body
			require.GreaterOrEqual(t, strings.Count(listed, text), count, "%.2000s", listed)
		})
	}
	awaitHeldReader := func(group string) {
		put(group, fmt.Sprintf(`{alert: Few, expr: 'count(count_over_time(m%039d[1h])) < 1000'}`, 0))
		awaitErrors(group, "a recording rule that has left its group", 1)
	}
	require.Equal(t, http.StatusOK, call("PUT", base+"/admin/tenants/default", `{"lateness_seconds": 1, "retry_horizon_seconds": 5, "max_series": 10}`).status)
	var rules strings.Builder
	for i := range recorders {
		fmt.Fprintf(&rules, `{record: m%039d, expr: 'count_values("at", vector(time()))'}, `, i)
	}
	put("g", rules.String()+`{alert: Any, expr: 'count({__name__=~"m0.*"}) < 0'}`)
	awaitErrors("g", `"lastError":"max_series`, recorders+1)
	require.Equal(t, http.StatusAccepted, call("DELETE", groups+"/g", "").status)
	awaitHeldReader("before")

	c.Stop()
	for _, n := range c.Nodes {
		require.NoError(t, n.Start())
	}
	awaitHeldReader("after")
}
