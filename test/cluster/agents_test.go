package cluster

import (
	"fmt"
	"net/http"
	"net/url"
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
