package cluster

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func datadogAgentAt(t *testing.T, url string, headers ...string) datadogTeam {
	return datadogTeam{t, url, append(headers, "User-Agent", "datadog-agent/7.60.0")}
}

// signWithNewTag is the first request of a flush, of an Agent that has added release:1 until then.
func signWithNewTag(at int64) string {
	return fmt.Sprintf(`{"series": [{"metric": "datadog.agent.running", "host": "a", "tags": ["release:2", "version:7.60.0"], "points": [[%d, 1]]}]}`, at)
}

// putOff sends a request until it has been stored, and is refused only because the other nodes cannot be told.
func (d datadogTeam) putOff(body string) {
	eventually(d.t, func(t *assert.CollectT) {
		a := call("POST", d.url+"/datadog/api/v1/series", body, d.headers...)
		require.Equal(t, http.StatusServiceUnavailable, a.status)
		require.Contains(t, a.body, "to tell the others")
	})
}

// beginAgentAndCutCatalog returns the time of the next flush. The node that is cut off refuses its renaming until its lease has run out.
func beginAgentAndCutCatalog(healthy, cut datadogTeam) (next int64) {
	// The first series with two values for a key needs the catalog, and the renamed ones will have two.
	healthy.send("/api/v1/series", fmt.Sprintf(`{"series": [{"metric": "m", "tags": ["release:0", "release:1"], "points": [[%d, 1]]}]}`, time.Now().Unix()))
	healthy.announce("a", "release:1")
	healthy.agentFlush(time.Now().Unix(), []string{"release:1"})
	require.Equal(cut.t, 2, call("POST", cut.url+"/admin/faults", `{"cut_catalog": true, "seconds": 600}`).status/100)
	return time.Now().Unix() + 5
}

// W2102: the second request waited for a note that the first could not make.
func TestALatePartOfAnUnannouncedFlushDoublesNoSumWithoutTheCatalog(t *testing.T) {
	t.Parallel()
	nodes := start(t, 3).Nodes
	healthy, cut := datadogAgentAt(t, nodes[0].URL), datadogAgentAt(t, nodes[1].URL)
	at := beginAgentAndCutCatalog(healthy, cut)
	cut.putOff(signWithNewTag(at))
	cut.putOff(fmt.Sprintf(`{"series": [{"metric": "queue", "host": "a", "tags": ["release:2"], "points": [[%d, 50]]}]}`, at))
	require.Equal(t, "50", healthy.sum("queue", at), "both series count")

	cut.flush("a", at+1, "release:2", "program:other")
	require.Equal(t, "100", healthy.sum("queue", at+1), "a program's own tag has ended a series")
}

func TestALatePartOfAnUnannouncedFlushDoublesNoSumThoughOnlyItsNodeHasTheCatalog(t *testing.T) {
	t.Parallel()
	nodes := start(t, 3).Nodes
	healthy, cut := datadogAgentAt(t, nodes[0].URL), datadogAgentAt(t, nodes[1].URL)
	at := beginAgentAndCutCatalog(healthy, cut)
	cut.putOff(signWithNewTag(at))
	healthy.flush("a", at, "release:2")
	healthy.send("/api/v1/series", signWithNewTag(at)) // The Agent's retry.
	require.Equal(t, "50", healthy.sum("queue", at), "both series count")
}
