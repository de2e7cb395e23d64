package server

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/cluster/bootstrap"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
	"github.com/harborlight/tidemark/internal/server/datadir"
	"github.com/harborlight/tidemark/internal/vfs"
)

// nodeAmong returns node 1, with a catalog that also lists some others.
func nodeAmong(t *testing.T, others map[rpc.NodeID]catalog.State) *node {
	n := &node{process: &process{}, self: catalog.Member{ID: 1, Peer: rpc.NodeID(1).String()}}
	n.cfg.Logger = slog.New(slog.DiscardHandler)
	s := catalog.InitialSnapshot(catalog.InitialCluster{
		Cluster: catalog.Cluster{ID: 7, Partitions: 1}, Members: []catalog.Member{n.self},
		Voters: map[multiraft.Group][]rpc.NodeID{0: {1}, catalog.Group: {1}},
	})
	for id, state := range others {
		s.Members[id] = catalog.Member{ID: id, Peer: id.String(), State: state}
	}
	var err error
	n.catalog, err = catalog.New(catalog.Config{}, s)
	require.NoError(t, err)
	return n
}

func TestMakingRoomDeletesOneGroupOfIdentitiesThatAreGoneAndNothingElse(t *testing.T) {
	root := t.TempDir()
	dir := datadir.Dir{FS: vfs.OS(root)}
	// fill gives the folder a new identity, and a file that is named for it in each of two groups.
	fill := func(name string) rpc.NodeID {
		id, err := dir.Identity()
		require.NoError(t, err)
		logs, err := dir.Logs()
		require.NoError(t, err)
		for _, group := range []string{"groups/1", "groups/11"} {
			require.NoError(t, logs.MkdirAll(group))
			require.NoError(t, vfs.WriteFile(logs, group+"/"+name, []byte("points")))
		}
		return id
	}
	ids := map[string]rpc.NodeID{}
	for _, name := range []string{"replaced", "removed", "member", "stranger"} {
		ids[name] = fill(name)
		require.NoError(t, dir.Discard())
	}
	fill("present")
	n := nodeAmong(t, map[rpc.NodeID]catalog.State{ids["replaced"]: catalog.Replaced, ids["removed"]: catalog.Removed, ids["member"]: catalog.Active})
	n.dir = dir
	kept := func(group int) (names []string) {
		for _, folder := range []string{"node", "discarded/*"} {
			paths, err := filepath.Glob(fmt.Sprintf("%s/%s/log/groups/%d/*", root, folder, group))
			require.NoError(t, err)
			for _, path := range paths {
				names = append(names, filepath.Base(path))
			}
		}
		return names
	}

	require.ElementsMatch(t, []multiraft.Group{1, 1, 11, 11}, n.reclaimable())
	n.makeRoom(1)
	require.NotContains(t, n.reclaimable(), multiraft.Group(1))
	require.ElementsMatch(t, []string{"present", "member", "stranger"}, kept(1))
	require.ElementsMatch(t, []string{"present", "member", "stranger", "replaced", "removed"}, kept(11))
}

func TestAMemberThatAnswersAsItselfAgainNoLongerCountsAsGone(t *testing.T) {
	const returned, silent rpc.NodeID = 2, 3
	n := nodeAmong(t, map[rpc.NodeID]catalog.State{returned: catalog.Active, silent: catalog.Active})
	var wires rpctest.Network
	n.network = wires.Start(t, rpc.Config{Self: n.self.ID})
	bootstrap.New(bootstrap.Config{
		Network: wires.Start(t, rpc.Config{Self: returned}), Self: catalog.Member{ID: returned, Peer: returned.String()}, Logger: n.cfg.Logger,
	})
	n.superseded.Store(returned, true)
	n.superseded.Store(silent, true)

	require.Eventually(t, func() bool {
		n.findSuperseded(t.Context(), nil)
		return !n.gone(returned)
	}, time.Minute, time.Millisecond)
	require.True(t, n.gone(silent))
}
