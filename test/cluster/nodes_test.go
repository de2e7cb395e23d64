//go:build slow

package cluster

import (
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/localcluster"
)

// awaitSettled waits until each of the nodes has saved a catalog in which nothing moves, and all replicas are on these nodes.
func awaitSettled(t *testing.T, nodes ...*localcluster.Node) {
	t.Helper()
	settle(t, 3, nodes...)
	eventually(t, func(t *assert.CollectT) {
		for _, n := range nodes {
			for _, p := range savedCatalog(t, n).Placements {
				require.False(t, p.Moving)
				for _, voter := range p.Voters {
					require.True(t, slices.ContainsFunc(nodes, func(n *localcluster.Node) bool { return n.ID() == voter.String() }))
				}
			}
		}
	})
}

func holdsCatalog(t *testing.T, n *localcluster.Node) bool {
	for _, id := range savedCatalog(t, n).Placements[catalog.Group].Voters {
		if id.String() == n.ID() {
			return true
		}
	}
	return false
}

// countAllOnce asks once. It returns the number of points of a selector, and whether the answer was complete.
func countAllOnce(n *localcluster.Node, selector string, headers ...string) (points int, complete bool) {
	query := url.Values{"query": {selector + "[1d]"}, "time": {fmt.Sprint(time.Now().Add(15 * time.Minute).Unix())}}
	a := call("GET", n.URL+"/api/v1/query?"+query.Encode(), "", headers...)
	var r reading
	if a.status != 200 || json.Unmarshal([]byte(a.body), &r) != nil {
		return 0, false
	}
	for _, series := range r.Data.Result {
		points += len(series.Values)
	}
	return points, r.Tidemark.Complete
}

// logLines returns the lines of a node's log that have one of some texts.
func logLines(n *localcluster.Node, texts ...string) (lines []string) {
	log, _ := os.ReadFile(n.Log())
	for line := range strings.Lines(string(log)) {
		if slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(line, text) }) {
			lines = append(lines, strings.TrimSpace(line))
		}
	}
	return lines
}

func without(nodes []*localcluster.Node, out ...*localcluster.Node) []*localcluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *localcluster.Node) bool { return slices.Contains(out, n) })
}
