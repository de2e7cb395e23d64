package cluster

import (
	"fmt"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Two of five nodes fall silent. The catalog keeps its majority, and so do the partitions of most tenants.
func TestATenantsDeletionIsNotDoneWhileAnyPartitionMayTakeItsTokens(t *testing.T) {
	t.Parallel()
	c := startGuarded(t, 5)
	base := c.Nodes[0].URL
	var paths []string
	for i := range 8 {
		paths = append(paths, fmt.Sprint(base, "/admin/tenants/t", i))
		eventually(t, func(t *assert.CollectT) {
			require.Equal(t, http.StatusOK, call("PUT", paths[i], `{"partitions": 1}`, bearer(adminToken)...).status)
		})
		issue(t, base, fmt.Sprint("t", i), "read")
	}
	c.Nodes[3].Pause()
	c.Nodes[4].Pause()
	var deletions sync.WaitGroup
	for _, path := range paths {
		deletions.Go(func() {
			assert.Equal(t, http.StatusServiceUnavailable, call("DELETE", path, "", bearer(adminToken)...).status)
		})
	}
	deletions.Wait()
	c.Nodes[3].Resume()
	c.Nodes[4].Resume()
	for _, path := range paths {
		eventually(t, func(t *assert.CollectT) {
			require.Equal(t, http.StatusNoContent, call("DELETE", path, "", bearer(adminToken)...).status)
		})
	}
}
