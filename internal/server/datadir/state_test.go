package datadir

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/rpc"
)

func TestOnlyAPeerOnThisMachineIsSeenToBeEmptied(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	at := func(address string) State {
		s, err := StateOf(t.TempDir(), address)
		require.NoError(t, err)
		return s
	}
	own, neighbour, remote := at("10.0.0.1:9500"), at("10.0.0.2:9500"), at("10.0.0.3:9500")
	remote.host = "another machine with the same home"
	for _, s := range []State{neighbour, remote} {
		require.NoError(t, s.SavePeers(catalog.Cluster{ID: 7}, map[rpc.NodeID]string{1: own.address}))
	}
	require.True(t, own.Emptied(neighbour.address, 7))
	require.False(t, own.Emptied(remote.address, 7))
	container := at("10.0.0.5:9500")
	container.data = own.data
	require.NoError(t, container.SavePeers(catalog.Cluster{ID: 7}, map[rpc.NodeID]string{1: own.address}))
	require.False(t, own.Emptied(container.address, 7), "another container has its own folder at that path")
	require.False(t, own.Emptied("10.0.0.4:9500", 7), "it has never been served from here")
}
