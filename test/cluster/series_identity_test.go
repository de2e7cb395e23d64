package cluster

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// exportJSON sends OTLP to the default tenant, and reports whether every point was accepted.
func exportJSON(t *testing.T, n *localcluster.Node, body string) bool {
	a := postUntilFinal(t, n.URL+"/v1/metrics", body, "Content-Type", "application/json")
	return a.status == http.StatusOK && !strings.Contains(a.body, "rejectedDataPoints")
}

// A gauge cannot show that it is one thing, so a return alone parts it (A7).
func TestTwoSpellingsInSeparateRequestsShareNoSeries(t *testing.T) {
	t.Parallel()
	n, began := start(t, 1).Nodes[0], time.Now().Unix()-200
	team{t, n.URL, "default"}.must("PUT", "/admin/tenants/default", `{"otlp_translation_strategy": "UnderscoreEscapingWithSuffixes"}`)
	const gauge = `{"name": %q, "gauge": {"dataPoints": [{"timeUnixNano": "%d", "asInt": %d}]}}`
	for i := range int64(12) {
		require.True(t, exportJSON(t, n, exportOf(fmt.Sprintf(gauge, "a.b", (began+15*i)*1e9, 1))))
		require.True(t, exportJSON(t, n, exportOf(fmt.Sprintf(gauge, "a_b", (began+15*i+1)*1e9, 2))))
	}
	require.Equal(t, 1.0, instantValue(t, n.URL, `sum(changes(a_b{__replica__=""}[1h]))`), "only the first switch is mixed")
	require.Equal(t, 11, pointsIn(t, n, "default", `a_b{__replica__!=""}[1h]`))
	require.Contains(t, warningsOf(t, n, "a_b"), "conflicting_senders")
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
	shell{node: to}.run(t, "restore --no-gap "+folder, 0)
	requireTaggedLoad(t, to)
}
