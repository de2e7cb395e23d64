//go:build slow

package cluster

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// One request of the export goes to a frozen node. Every later one would go to a healthy node.
func TestAnExportOutlivesAFrozenNode(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	writeHourly(t, c.Nodes[0], 10)
	// An export waits for half a minute more than this.
	require.Equal(t, http.StatusOK, call("PUT", c.Nodes[0].URL+"/admin/tenants/default", `{"max_query_seconds": 10}`).status)
	c.Nodes[2].Pause()
	defer c.Nodes[2].Resume()
	balancer := readBalancer(t, c.Nodes[0], func(nth int64) *localcluster.Node {
		if nth == 3 {
			return c.Nodes[2]
		}
		return c.Nodes[0]
	})
	since := time.Now().Add(-12 * time.Hour).Unix()
	code := runWithCache(t, c.Nodes[0], t.TempDir(), fmt.Sprintf("export --url %s --start %d %s", balancer, since, t.TempDir()))
	require.Zero(t, code)
}
