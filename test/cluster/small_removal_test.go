package cluster

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func TestARemovalThatLeavesTwoNodesEndsOrIsRefused(t *testing.T) {
	t.Parallel()
	// The removal does end if the node has not yet been given its replica of the catalog.
	if knownbug.OpenByChance(t, "T409", "the removal was accepted, and has not ended") {
		return
	}
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 2, Args: func(int) []string { return []string{"--replicas", "2"} }})
	id := c.Nodes[2].ID()
	a := team{t, c.Nodes[0].URL, "a"}.settled("DELETE", "/admin/nodes/"+id, "")
	if a.status == http.StatusConflict {
		return
	}
	require.Equal(t, http.StatusOK, a.status, a.body)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.Contains(t, []string{"", "removed"}, stateOf(t, c.Nodes[0], id))
	}, 15*time.Second, 250*time.Millisecond, "the removal was accepted, and has not ended")
}
