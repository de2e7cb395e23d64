package cluster

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A burst has filled the tenant, which rejects the metric. That also loses the first errors of a healthy pod.
func TestWhatRejectedSeriesCouldHaveChangedSaysSo(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	m, hook := team{t, c.Nodes[0].URL, "a"}, startWebhook(t)
	m.configure(hook.URL, true)
	m.must("PUT", "/admin/tenants/a", `{"max_series": 50, "lateness_seconds": 1}`)
	lines := "disk used=1\n"
	for user := range 49 {
		lines += fmt.Sprintf("checkout,user=%d total=1\n", user)
	}
	m.must("POST", "/api/v2/write", lines)
	for name, rule := range map[string]string{
		"disk":   `{alert: Full, expr: disk_used > 0.9}`,
		"errors": `{alert: Failing, expr: 'checkout_total{code="500"}'}`,
		"sum":    `{record: "checkout:sum", expr: sum(checkout_total)}`,
		"busy":   `{alert: Busy, expr: "checkout:sum > 100"}`,
	} {
		m.must("POST", "/prometheus/config/v1/rules/n",
			fmt.Sprintf("{name: %s, interval: 1s, rules: [%s]}", name, rule))
	}
	m.must("POST", "/api/v1/new_series/reject?metric=checkout_total", "")
	reader := team{t, c.Nodes[1].URL, "a"}
	isMarked := func(t require.TestingT, expr string) bool {
		a := reader.call("GET", "/api/v1/query?query="+url.QueryEscape(expr), "")
		require.Equal(t, http.StatusOK, a.status, a.body)
		return strings.Contains(a.body, `"rejected: new series of checkout_total may be missing`)
	}
	require.False(t, isMarked(t, "checkout_total"), "nothing has been lost yet")

	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusBadRequest, m.call("POST", "/api/v2/write", "checkout,code=500 total=1").status)
	})
	requireMarks := func(t *assert.CollectT) {
		for expr, want := range map[string]bool{
			"sum(checkout_total)": true, "checkout:sum": true, `{code="500"}`: true,
			"disk_used": false, "checkout_total offset 1h": false,
		} {
			require.Equal(t, want, isMarked(t, expr), expr)
		}
		for rule, want := range map[string]bool{"Failing": true, "checkout:sum": true, "Busy": true, "Full": false} {
			a := reader.call("GET", "/api/v1/rules?rule_name[]="+rule, "")
			require.Contains(t, a.body, `"health":"ok"`, rule)
			require.Equal(t, want, strings.Contains(a.body, `"warning":"rejected: `), rule)
		}
	}
	eventually(t, requireMarks)
	shell{node: c.Nodes[2]}.run(t, "rules list --tenant a", 0, "rejected: new series of checkout_total")
	shell{node: c.Nodes[2]}.run(t, "tenant show a", 0, "checkout_total")
	hook.await(t, "firing TidemarkSeriesRejected")
	hook.await(t, "firing Full")
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, reader.call("GET", "/api/v1/query?query=ALERTS", "").body, `"alertname":"Full"`)
	})

	m.must("POST", "/api/v1/new_series/allow?metric=checkout_total", "")
	hook.await(t, "resolved TidemarkSeriesRejected")
	c.Nodes[1].Kill()
	require.NoError(t, c.Nodes[1].Restart(patiently(t)))
	eventually(t, requireMarks)
}

func TestARuleWhoseRangeIsBeyondTheRetentionSaysSo(t *testing.T) {
	t.Parallel()
	m := team{t, start(t, 1).Nodes[0].URL, "a"}
	m.must("POST", "/prometheus/config/v1/rules/n", `{name: g, rules: [
		{record: month, expr: "increase(x[30d])"}, {record: week, expr: "increase(x[7d])"}]}`)
	require.Contains(t, m.must("GET", "/api/v1/rules?rule_name[]=month", "").body, `"warning":"expired: `)
	require.NotContains(t, m.must("GET", "/api/v1/rules?rule_name[]=week", "").body, `"warning":`)
}
