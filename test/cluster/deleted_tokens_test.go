package cluster

import (
	"fmt"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// Two of five nodes fall silent. The catalog keeps its majority, and so do the partitions of most tenants.
func TestATenantsDeletionIsNotDoneWhileAnyPartitionMayTakeItsTokens(t *testing.T) {
	t.Parallel()
	c := startGuarded(t, 5)
	voters := savedCatalog(t, c.Nodes[0]).Placements[0].Voters
	var silent []*localcluster.Node
	var base string
	for _, node := range c.Nodes {
		if id := node.ID(); id == voters[0].String() || id == voters[1].String() {
			silent = append(silent, node)
		} else {
			base = node.URL
		}
	}
	var paths []string
	for i := range 8 {
		paths = append(paths, fmt.Sprint(base, "/admin/tenants/t", i))
		eventually(t, func(t *assert.CollectT) {
			require.Equal(t, http.StatusOK, call("PUT", paths[i], `{"partitions": 1}`, bearer(adminToken)...).status)
		})
		issue(t, base, fmt.Sprint("t", i), "read")
	}
	silent[0].Pause()
	silent[1].Pause()
	var deletions sync.WaitGroup
	for _, path := range paths {
		deletions.Go(func() {
			assert.Equal(t, http.StatusServiceUnavailable, call("DELETE", path, "", bearer(adminToken)...).status)
		})
	}
	deletions.Wait()
	silent[0].Resume()
	silent[1].Resume()
	for _, path := range paths {
		eventually(t, func(t *assert.CollectT) {
			require.Equal(t, http.StatusNoContent, call("DELETE", path, "", bearer(adminToken)...).status)
		})
	}
}
