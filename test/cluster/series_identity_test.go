package cluster

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/localcluster"
)

// exportJSON sends OTLP to the default tenant, and reports whether every point was accepted.
func exportJSON(t *testing.T, n *localcluster.Node, body string) bool {
	a := postUntilFinal(t, n.URL+"/v1/metrics", body, "Content-Type", "application/json")
	return a.status == http.StatusOK && !strings.Contains(a.body, "rejectedDataPoints")
}

// Each of two workers counts one request a second. They differ only in an attribute that is not promoted.
func TestTheWorkersOfOneInstanceShareNoSeries(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "T627", "requests a second of both workers") {
		return
	}
	n, began := start(t, 1).Nodes[0], time.Now().Unix()-400
	team{t, n.URL, "default"}.must("PUT", "/admin/tenants/default", `{"otlp_promote_resource_attributes": ["k8s.pod.name"]}`)
	const export = `{"resourceMetrics": [{"resource": {"attributes": [
		{"key": "service.name", "value": {"stringValue": "web"}}, {"key": "service.instance.id", "value": {"stringValue": "web-0.app"}},
		{"key": "k8s.pod.name", "value": {"stringValue": "web-0"}}, {"key": "process.pid", "value": {"intValue": "%d"}}]},
		"scopeMetrics": [{"metrics": [{"name": "requests", "sum": {"aggregationTemporality": 2, "isMonotonic": true,
		"dataPoints": [{"startTimeUnixNano": "%d", "timeUnixNano": "%d", "asInt": %d}]}}]}]}]}`
	for second := int64(0); second < 300; second += 15 {
		for _, pid := range []int64{1, 2} {
			require.True(t, exportJSON(t, n, fmt.Sprintf(export, pid, (began-pid*1000)*1e9, (began+second+pid)*1e9, pid*1000+second)))
		}
	}
	rate := instantValue(t, n.URL, "sum(rate(requests[2m]))", fmt.Sprint("time=", began+200))
	require.InDelta(t, 2, rate, 0.01, "requests a second of both workers")
}

// The second spelling may be refused, or get a series of its own.
func TestTwoSpellingsInSeparateRequestsShareNoSeries(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "A7", "one series has the points of both spellings") {
		return
	}
	n, began := start(t, 1).Nodes[0], time.Now().Unix()-60
	team{t, n.URL, "default"}.must("PUT", "/admin/tenants/default", `{"otlp_translation_strategy": "UnderscoreEscapingWithSuffixes"}`)
	const gauge = `{"name": %q, "gauge": {"dataPoints": [{"timeUnixNano": "%d", "asInt": %d}]}}`
	require.True(t, exportJSON(t, n, exportOf(fmt.Sprintf(gauge, "a.b", began*1e9, 1))))
	exportJSON(t, n, exportOf(fmt.Sprintf(gauge, "a_b", (began+1)*1e9, 2)))
	require.Zero(t, instantValue(t, n.URL, "sum(changes(a_b[1h]))"), "one series has the points of both spellings")
}

func sendAsAgent(t *testing.T, n *localcluster.Node, path, body string) {
	a := postUntilFinal(t, n.URL+"/datadog"+path, body, "Content-Type", "application/json", "User-Agent", "datadog-agent/7.60.0")
	require.Equal(t, http.StatusAccepted, a.status, a.body)
}

const tagsOfHost = `{"internalHostname": "a", "host-tags": {"system": ["region:eu"]}}`

func requireTaggedLoad(t *testing.T, n *localcluster.Node) {
	sendAsAgent(t, n, "/api/v1/series",
		fmt.Sprintf(`{"series": [{"metric": "load", "host": "a", "type": "gauge", "points": [[%d, 9]]}]}`, time.Now().Unix()))
	require.Equal(t, 1, pointsIn(t, n, "default", `load{host="a"}[1h]`))
	require.Equal(t, 1, pointsIn(t, n, "default", `load{region="eu"}[1h]`), "the host's tag selects nothing")
}

func TestTheHostTagsOfADatadogAgentBecomeLabels(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	sendAsAgent(t, n, "/intake/", tagsOfHost)
	n.Stop()
	require.NoError(t, n.Restart(patiently(t)))
	requireTaggedLoad(t, n)
}

func TestARestoredTenantKnowsItsHostsTags(t *testing.T) {
	t.Parallel()
	from, to, folder := start(t, 1).Nodes[0], start(t, 1).Nodes[0], filepath.Join(t.TempDir(), "backup")
	sendAsAgent(t, from, "/intake/", tagsOfHost)
	shell{node: from}.run(t, "backup "+folder, 0)
	shell{node: to}.run(t, "restore "+folder, 0)
	requireTaggedLoad(t, to)
}
