//go:build slow

package cluster

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// Each acknowledged point is on both replicas, so the one that is left has them all.
func TestOneOfTwoReplicasRefillsTheOtherWithoutAnOperator(t *testing.T) {
	if knownbug.Open(t, "A48", "writes wait for an operator") {
		return
	}
	c := clustertest.Start(t, localcluster.Config{Nodes: 2, Partitions: 1, Replicas: 2})
	m := team{t, c.Nodes[0].URL, "a"}
	m.must("POST", "/api/v2/write", "before value=1")
	settle(t, 2, c.Nodes...)
	c.Nodes[1].Kill()
	require.NoError(t, c.Nodes[1].Wipe())
	require.NoError(t, c.Nodes[1].Start())
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusNoContent, m.call("POST", "/api/v2/write", "after value=1").status, "writes wait for an operator")
	})
	require.Positive(t, pointsIn(t, c.Nodes[1], m.id, `{__name__=~"before.*"}[1h]`))
}
