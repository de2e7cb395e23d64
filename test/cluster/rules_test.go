package cluster

import (
	"net/http"
	"net/url"
	"strconv"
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
