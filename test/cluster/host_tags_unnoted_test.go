package cluster

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

func datadogAgentAt(t *testing.T, url string, headers ...string) datadogTeam {
	return datadogTeam{t, url, append(headers, "User-Agent", "datadog-agent/7.60.0")}
}

// flushUnannounced has an Agent that has added release:1 send its own series with release:2, and then the rest of that flush.
func flushUnannounced(first, second datadogTeam, at int64) {
	first.send("/api/v1/series", fmt.Sprintf(
		`{"series": [{"metric": "datadog.agent.running", "host": "a", "tags": ["release:2", "version:7.60.0"], "points": [[%d, 1]]}]}`, at))
	second.flush("a", at, "release:2")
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
	flushUnannounced(cut, cut, at)
	require.Equal(t, "50", healthy.sum("queue", at), "both series count")

	cut.flush("a", at+1, "release:2", "program:other")
	require.Equal(t, "100", healthy.sum("queue", at+1), "a program's own tag has ended a series")
}

func TestALatePartOfAnUnannouncedFlushDoublesNoSumThoughOnlyItsNodeHasTheCatalog(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "W2102", "both series count") {
		return
	}
	nodes := start(t, 3).Nodes
	healthy, cut := datadogAgentAt(t, nodes[0].URL), datadogAgentAt(t, nodes[1].URL)
	at := beginAgentAndCutCatalog(healthy, cut)
	flushUnannounced(cut, healthy, at)
	require.Equal(t, "50", healthy.sum("queue", at), "both series count")
}
