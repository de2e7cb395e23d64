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
	expect := func(fault string, status int) {
		require.Equal(t, http.StatusOK, call("POST", querier.URL+"/admin/faults", fault).status)
		eventually(t, func(t *assert.CollectT) { require.Equal(t, status, call("GET", querier.URL+"/-/ready", "").status) })
	}
	expect(`{"isolate_seconds": 3600}`, http.StatusServiceUnavailable)
	expect(`{"isolate_seconds": 0}`, http.StatusOK)
}
