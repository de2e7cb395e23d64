package cluster

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAPagerTakesAFullBatchOfPrometheus(t *testing.T) {
	t.Parallel()
	const alerts = "/alertmanager/api/v2/alerts"
	m := team{t, start(t, 1).Nodes[0].URL, "acme"}
	m.must("POST", "/api/v1/alerts", "alertmanager_config: '{route: {receiver: none}, receivers: [{name: none}]}'")
	const flawed = `alertmanager_config: '{route: {receiver: none}, receivers: [{name: none, webhook_configs: [{url: "http://a/{{ template \"lost\" }}"}]}]}'`
	refused := m.call("POST", "/api/v1/alerts", flawed)
	require.Equal(t, http.StatusBadRequest, refused.status)
	require.Contains(t, refused.body, "not defined")
	team{t, m.url, "restored"}.must("POST", "/alertmanager/config?restored=true", flawed)
	batch := func(count, bytes int) string {
		var list []string
		for i := range count {
			list = append(list,
				fmt.Sprintf(`{"labels": {"disk": "%d"}, "annotations": {"a": %q}}`, i, strings.Repeat("x", bytes)))
		}
		return "[" + strings.Join(list, ", ") + "]"
	}
	m.must("POST", alerts, batch(256, 6<<10))
	require.Len(t, decode[[]any](t, m.must("GET", alerts, "")), 256)

	require.Equal(t, http.StatusRequestEntityTooLarge, m.call("POST", alerts, batch(1, 1<<20)).status)
	for _, malformed := range []string{"", "{}", `[{"labels": {"a": "b"}}`, `[{"labels": 1}]`} {
		require.Equal(t, http.StatusBadRequest, m.call("POST", alerts, malformed).status, malformed)
	}
}

func TestAPageKeepsItsOwnTenantLabelAndWaitsForABusyReceiver(t *testing.T) {
	t.Parallel()
	type attempt struct {
		at   time.Time
		body string
	}
	attempts := make(chan attempt, 1000)
	hook := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		attempts <- attempt{time.Now(), string(body)}
		w.Header().Set("Retry-After", "4")
		w.WriteHeader(http.StatusTooManyRequests)
	}))
	t.Cleanup(hook.Close)
	m := team{t, start(t, 1).Nodes[0].URL, "acme"}
	m.configure(hook.URL, true)
	m.must("POST", "/prometheus/config/v1/rules/n",
		"{name: g, interval: 1s, rules: [{alert: Full, expr: vector(1), labels: {tenant: gold}}]}")

	eventually(t, func(t *assert.CollectT) { require.GreaterOrEqual(t, len(attempts), 2) })
	first, second := <-attempts, <-attempts
	require.Contains(t, first.body, `"commonLabels":{"alertname":"Full","tenant":"gold"}`)
	require.Greater(t, second.at.Sub(first.at), 3500*time.Millisecond)
}
