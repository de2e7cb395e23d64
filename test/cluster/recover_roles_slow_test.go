//go:build slow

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

func TestAClusterOfSeparateRolesIsReadyAfterARecoveryAndIsRestoredAtAnyNode(t *testing.T) {
	t.Parallel()
	c, place := clustertest.Start(t, localcluster.Config{Nodes: 5, Partitions: 8, Args: func(i int) []string {
		return []string{"--roles", []string{"storage", "storage", "storage", "intake", "query"}[i]}
	}}), t.TempDir()
	lost, left := c.Nodes[:2], c.Nodes[2:]
	storage, intake, querier := left[0], left[1], left[2]
	team{t, storage.URL, "a"}.must("POST", "/prometheus/config/v1/rules/n", "{name: g, rules: [{alert: Down, expr: up == 0}]}")
	storage.Stop()
	writeHosts(t, intake, "a", "up", 3, time.Now())
	shell{node: intake}.run(t, "backup "+place, 0)
	c.Kill()
	recoverAndStart(t, lost, left)
	awaitReadiness := func(n *localcluster.Node, status int) {
		eventually(t, func(t *assert.CollectT) {
			a := call("GET", n.URL+"/-/ready", "")
			require.Equal(t, status, a.status, a.body)
		})
	}
	for _, n := range left {
		awaitReadiness(n, http.StatusOK)
	}
	for _, n := range left {
		shell{node: n}.run(t, "restore "+place, 0)
	}
	acceptLoss(t, []*localcluster.Node{querier})
	require.Equal(t, 3, pointsIn(t, querier, "a", "up[1h]"))

	storage.Kill()
	awaitReadiness(querier, http.StatusServiceUnavailable)
}
