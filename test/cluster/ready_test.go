package cluster

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func TestAQueryNodeThatReachesNoMajorityIsNotReady(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Intakes: 2, Partitions: 16})
	querier := c.Nodes[2]
	expectReadiness(t, querier, `{"isolate_seconds": 3600}`, http.StatusServiceUnavailable)
	expectReadiness(t, querier, `{"isolate_seconds": 0}`, http.StatusOK)
}

func TestAStorageNodeThatReachesNoMajorityIsNotReady(t *testing.T) {
	t.Parallel()
	roles := func(i int) []string { return [][]string{nil, nil, {"--roles", "storage"}}[i] }
	n := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 16, Args: roles}).Nodes[2]
	expectReadiness(t, n, `{"isolate_seconds": 3600}`, http.StatusServiceUnavailable)
	expectReadiness(t, n, `{"isolate_seconds": 0}`, http.StatusOK)
}

func expectReadiness(t *testing.T, n *localcluster.Node, fault string, status int) {
	require.Equal(t, http.StatusOK, call("POST", n.URL+"/admin/faults", fault).status)
	eventually(t, func(t *assert.CollectT) { require.Equal(t, status, call("GET", n.URL+"/-/ready", "").status) })
}
