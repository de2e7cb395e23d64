package adminapi

import (
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/cluster/statuspoll"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
)

func TestOnlyVotersThatCanStandInForTheLeaderAreListed(t *testing.T) {
	c, err := catalog.New(catalog.Config{}, catalog.InitialSnapshot(catalog.InitialCluster{
		Cluster: catalog.Cluster{ID: 7, Partitions: 1}, Members: []catalog.Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}},
		Voters: map[multiraft.Group][]rpc.NodeID{0: {1, 2, 3}, catalog.Group: {1, 2, 3}},
	}))
	require.NoError(t, err)
	listed := func(want catalog.Placement, is statuspoll.Replica) []rpc.NodeID {
		return server{catalog: c}.voters(want, statuspoll.Group{Replica: is})
	}
	voters := []rpc.NodeID{1, 2, 4}
	moving := catalog.Placement{Voters: voters, Leaving: []rpc.NodeID{3}, Moving: true}

	require.Equal(t, voters, listed(moving, statuspoll.Replica{Voters: voters}))
	require.Equal(t, []rpc.NodeID{1, 2}, listed(moving, statuspoll.Replica{Voters: voters, Unannounced: []rpc.NodeID{4}}))
	require.Equal(t, voters, listed(catalog.Placement{Voters: voters}, statuspoll.Replica{}), "no replica answered")
	require.Equal(t, []rpc.NodeID{}, listed(moving, statuspoll.Replica{}), "no replica answered, and node 4 may have nothing yet")
}

// The only copy is on the node that is left, so that is the one to bring back.
func TestASilentPartitionNamesTheNodeThatItIsLeaving(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := catalog.InitialSnapshot(catalog.InitialCluster{
			Cluster: catalog.Cluster{ID: 7, Partitions: 1}, Members: []catalog.Member{{ID: 1}, {ID: 2}, {ID: 3}},
			Voters: map[multiraft.Group][]rpc.NodeID{0: {2}, catalog.Group: {1}},
		})
		s.Placements[0] = catalog.Placement{Voters: []rpc.NodeID{3}, Leaving: []rpc.NodeID{2}, Moving: true}
		c, err := catalog.New(catalog.Config{}, s)
		require.NoError(t, err)
		var wires rpctest.Network
		answer := httptest.NewRecorder()
		server{catalog: c, network: wires.Start(t, rpc.Config{Self: 1})}.partitions(answer, httptest.NewRequest("GET", "/admin/partitions", nil), "")
		require.JSONEq(t, `[{"id": 0, "leader": "", "replicas": [], "watermark": 0, "bytes": 0,
			"moving_to": ["0000000000000003"], "moving_from": ["0000000000000002"]}]`, answer.Body.String())
	})
}
