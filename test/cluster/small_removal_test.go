package cluster

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func TestARemovalThatLeavesTwoNodesEndsOrIsRefused(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 2, Args: func(int) []string { return []string{"--replicas", "2"} }})
	id := c.Nodes[2].ID()
	a := team{t, c.Nodes[0].URL, "a"}.settled("DELETE", "/admin/nodes/"+id, "")
	require.Equal(t, http.StatusOK, a.status, a.body)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.Contains(t, []string{"", "removed"}, stateOf(t, c.Nodes[0], id))
	}, waitLimit, 250*time.Millisecond, "the removal was accepted, and has not ended")
	c.Nodes[2].Kill()
	team{t, c.Nodes[0].URL, "a"}.must("PUT", "/admin/tenants/a", `{"max_series": 5}`)
}
