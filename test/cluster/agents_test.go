package cluster

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// postUntilFinal sends a write again for as long as it is asked to.
func postUntilFinal(t *testing.T, url, body string, headers ...string) (a answer) {
	eventually(t, func(t *assert.CollectT) {
		a = call("POST", url, body, headers...)
		require.NotContains(t, []int{0, http.StatusServiceUnavailable}, a.status, a.body)
	})
	return a
}

func TestATenantSeesWhichStringsWereSkipped(t *testing.T) {
	t.Parallel()
	base := start(t, 1).Nodes[0].URL
	lines := `system,host=a load=1,uptime_format="5 s"` + "\n" + `system,host=b uptime_format="6 s"`
	require.Equal(t, http.StatusNoContent, postUntilFinal(t, base+"/api/v2/write", lines).status)
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, call("GET", base+"/admin/usage?format=prometheus", "").body, `skipped_strings_total{tenant="default"} 2`)
		require.Equal(t, 2, decode[map[string]int](t, call("GET", base+"/api/v1/status/usage", ""))["skipped_strings"])
		require.Contains(t, call("GET", base+"/api/v1/metadata?metric=system_uptime_format", "").body, "this field is a string")
		require.Zero(t, decode[map[string]int](t, call("GET", base+"/api/v1/status/usage", "", "X-Scope-OrgID", "other"))["skipped_strings"])
	})
}

func TestATenantChoosesWhatOTLPsNamesBecome(t *testing.T) {
	t.Parallel()
	base := start(t, 1).Nodes[0].URL
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, call("PUT", base+"/admin/tenants/default", `{"otlp_translation_strategy": "x"}`).body, "must be one of")
		decode[any](t, call("PUT", base+"/admin/tenants/default",
			`{"otlp_translation_strategy": "UnderscoreEscapingWithSuffixes", "otlp_promote_resource_attributes": ["host.name"]}`))
	})
	export := fmt.Sprintf(`{"resourceMetrics": [{"resource": {"attributes": [
		{"key": "host.name", "value": {"stringValue": "a"}}, {"key": "os.type", "value": {"stringValue": "linux"}}]},
		"scopeMetrics": [{"metrics": [{"name": "orders.placed",
		"sum": {"aggregationTemporality": 2, "isMonotonic": true, "dataPoints": [{"timeUnixNano": "%d", "asInt": 7}]}}]}]}]}`,
		time.Now().Add(-time.Second).UnixNano())
	require.Equal(t, http.StatusOK, postUntilFinal(t, base+"/v1/metrics", export, "Content-Type", "application/json").status)
	awaitValue(t, base, `orders_placed_total{host_name="a", os_type=""} * on(job, instance) target_info{os_type="linux"}`, 7)
	require.JSONEq(t, "{}", postUntilFinal(t, base+"/v1/metrics", export, "Content-Type", "application/json").body)
}

// awaitValue waits for a complete answer, which must have the one value.
func awaitValue(t *testing.T, base, expr string, want float64) {
	var a answer
	eventually(t, func(t *assert.CollectT) {
		a = call("GET", base+"/api/v1/query?partial_response=false&query="+url.QueryEscape(expr), "")
		require.Equal(t, http.StatusOK, a.status, a.body)
	})
	result := decode[struct {
		Data struct{ Result []struct{ Value [2]any } }
	}](t, a).Data.Result
	require.Len(t, result, 1, expr)
	require.Equal(t, fmt.Sprint(want), result[0].Value[1], expr)
}

func TestDatadogsAgentWritesWithItsKeyAndGetsTheSettingsThatItNeeds(t *testing.T) {
	t.Parallel()
	base := startGuarded(t, 1).Nodes[0].URL
	admin := bearer(adminToken)
	key := issue(t, base, "a", "write", "read").Token
	pace := func(tenant string) [2]any {
		s := decode[map[string]any](t, call("GET", base+"/admin/tenants/"+tenant, "", admin...))
		return [2]any{s["lateness_seconds"], s["retry_horizon_seconds"]}
	}
	now := time.Now().Unix()
	counts := fmt.Sprintf(`{"series": [{"metric": "orders", "type": "count", "points": [[%d, 5], [%d, 5]]}]}`, now-2, now-1)
	send := func(body string, headers ...string) int {
		return postUntilFinal(t, base+"/datadog/api/v1/series", body, headers...).status
	}
	require.Equal(t, http.StatusUnauthorized, send(counts, "DD-API-KEY", "wrong"))
	require.Equal(t, http.StatusBadRequest, send("{", "DD-API-KEY", key))
	require.Equal(t, http.StatusBadRequest, send(counts, "DD-API-KEY", key, "Content-Encoding", "br"))
	require.Equal(t, http.StatusAccepted, send(counts, "DD-API-KEY", key))
	require.Equal(t, [2]any{15.0, 90.0}, pace("a"), "a library needs nothing")
	require.Equal(t, http.StatusAccepted, send(counts, "DD-API-KEY", key, "User-Agent", "datadog-agent/7.87.0"))
	require.Equal(t, [2]any{45.0, 180.0}, pace("a"))
	awaitValue(t, strings.Replace(base, "//", "//anyone:"+key+"@", 1), "increase(orders[1h])", 10)
	require.Equal(t, http.StatusOK, call("GET", base+"/datadog/api/v1/validate?api_key="+key, "").status)
	require.Equal(t, http.StatusAccepted, call("POST", base+"/datadog/intake/", "{}", "DD-API-KEY", key).status)

	decode[any](t, call("PUT", base+"/admin/tenants/b", `{"retry_horizon_seconds": 60}`, admin...))
	require.Equal(t, http.StatusAccepted, send(counts, "DD-API-KEY", adminToken, "X-Scope-OrgID", "b", "DD-Agent-Version", "7.87.0"))
	require.Equal(t, [2]any{45.0, 60.0}, pace("b"), "a setting of the tenant's own stays")
}
