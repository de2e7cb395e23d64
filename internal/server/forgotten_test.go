package server

import (
	"context"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/backup"
	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/bootstrap"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
	"github.com/harborlight/tidemark/internal/server/datadir"
	"github.com/harborlight/tidemark/internal/vfs"
)

func addressesOf(ids ...rpc.NodeID) map[rpc.NodeID]string {
	addresses := map[rpc.NodeID]string{}
	for _, id := range ids {
		addresses[id] = id.String()
	}
	return addresses
}

// leavePeersFile writes the peers file of a node of cluster 7 on this machine.
func leavePeersFile(t *testing.T, data string, id rpc.NodeID, version uint64, others ...rpc.NodeID) datadir.State {
	state, err := datadir.StateOf(data, id.String())
	require.NoError(t, err)
	require.NoError(t, state.SavePeers(catalog.Cluster{ID: 7}, version, addressesOf(others...)))
	return state
}

// emptiedFounder returns node 1, with an empty folder, an empty bucket and a folder for state of the test's own.
func emptiedFounder(t *testing.T) *node {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	n := nodeAmong(t, nil)
	n.cfg.Data, n.bucket = t.TempDir(), bucket.InFolder(vfs.OS(t.TempDir()))
	return n
}

// leaveCatalog puts the catalog of a cluster that node 1 founded into the bucket.
func leaveCatalog(t *testing.T, in bucket.Bucket, cluster, version uint64, members ...rpc.NodeID) {
	s := nodeAmong(t, nil).catalog.Snapshot()
	s.InitialCluster.Cluster.ID, s.Version = cluster, version
	for _, id := range members {
		s.Members[id] = catalog.Member{ID: id, Peer: id.String(), State: catalog.Active}
	}
	data, err := json.Marshal(backup.Manifest{Format: 2, Catalog: s})
	require.NoError(t, err)
	require.NoError(t, bucket.WriteRecord(t.Context(), in, "catalogs/"+blockstore.ClusterFolder(cluster), data))
}

// foundingAlone returns what a node would tell its Bootstrapper if it had no flags.
func foundingAlone(t *testing.T, n *node) bootstrap.Config {
	cfg := bootstrap.Config{Self: n.self, Expect: 1}
	n.offerRoster(&cfg)
	n.awaitForgottenPeers(t.Context(), &cfg)
	require.NotNil(t, cfg.Forgotten, "it waits for nobody")
	return cfg
}

func requireAwaited(t *testing.T, cfg bootstrap.Config, ids ...rpc.NodeID) {
	t.Helper()
	require.ElementsMatch(t, slices.Collect(maps.Values(addressesOf(ids...))), slices.Collect(maps.Keys(cfg.Forgotten())))
}

func TestAFounderKnowsEachClusterOfItsBucketThatHadAnAddress(t *testing.T) {
	n := emptiedFounder(t)
	leaveCatalog(t, n.bucket, 7, 5, 2)
	leaveCatalog(t, n.bucket, 8, 5, 2)
	require.ElementsMatch(t, []uint64{7, 8}, foundingAlone(t, n).Forgotten()[rpc.NodeID(2).String()])
}

func TestAFounderWaitsForTheLaterMembersThatAnEmptiedNeighboursFileNames(t *testing.T) {
	n := emptiedFounder(t)
	leavePeersFile(t, n.cfg.Data, 1, 5, 2)
	leavePeersFile(t, t.TempDir(), 2, 6, 1, 4)
	cfg := foundingAlone(t, n)
	requireAwaited(t, cfg, 4)
	require.Equal(t, bootstrap.Roster{Cluster: 7, Version: 5, Addresses: []string{rpc.NodeID(2).String()}}, cfg.Roster)
}

func TestAFounderKnowsItsPeersFileByWhatItsSeedsAdvertise(t *testing.T) {
	n := emptiedFounder(t)
	leavePeersFile(t, n.cfg.Data, 1, 5, 2, 4)
	cfg := bootstrap.Config{Self: n.self, Expect: 2, Seeds: []string{"by-name"}}
	require.Nil(t, n.forgottenWith(t.Context(), cfg)([]string{rpc.NodeID(9).String()}), "that seed is a stranger")
	cfg.Forgotten = n.forgottenWith(t.Context(), cfg)([]string{rpc.NodeID(2).String()})
	requireAwaited(t, cfg, 4)
}

// Node 2 may return on a new machine, and then names nobody.
func TestAFounderWithAPeersFileWaitsForTheLaterMembersThatItsBucketNames(t *testing.T) {
	for name, c := range map[string]struct {
		cluster, version uint64
		awaited          []rpc.NodeID
	}{
		"a newer catalog":   {7, 6, []rpc.NodeID{2, 4}},
		"an older catalog":  {7, 4, []rpc.NodeID{2}},
		"another cluster's": {8, 6, []rpc.NodeID{2}},
	} {
		t.Run(name, func(t *testing.T) {
			n := emptiedFounder(t)
			leavePeersFile(t, n.cfg.Data, 1, 5, 2, 3)
			leavePeersFile(t, t.TempDir(), 3, 5, 1, 2) // Its folder is seen to be empty.
			leaveCatalog(t, n.bucket, c.cluster, c.version, 2, 3, 4)
			requireAwaited(t, foundingAlone(t, n), c.awaited...)
		})
	}
}

func TestANodeNotesOnlyTheNeighboursThatRunOutOfSight(t *testing.T) {
	const hidden, seen, stopped rpc.NodeID = 2, 3, 4
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	root := t.TempDir()
	folder := func(id rpc.NodeID) string { return filepath.Join(root, id.String()) }
	bubble.Test(t, func(t *testing.T) {
		n := nodeAmong(t, map[rpc.NodeID]catalog.State{hidden: catalog.Active, seen: catalog.Active, stopped: catalog.Active})
		var wires rpctest.Network
		n.cfg.Data, n.dir, n.network = folder(1), datadir.Dir{FS: vfs.OS(folder(1))}, wires.Start(t, rpc.Config{Self: 1})
		state := leavePeersFile(t, folder(1), 1, 1, hidden, seen, stopped)
		for _, id := range []rpc.NodeID{hidden, seen, stopped} {
			leavePeersFile(t, folder(id), id, 1, 1)
		}
		for _, id := range []rpc.NodeID{1, seen} {
			dir := datadir.Dir{FS: vfs.OS(folder(id))}
			require.NoError(t, dir.FS.MkdirAll("node"))
			require.NoError(t, dir.SaveCatalog(n.catalog.Snapshot()))
		}
		for _, id := range []rpc.NodeID{hidden, seen} {
			self := catalog.Member{ID: id, Peer: id.String()}
			bootstrap.New(bootstrap.Config{Network: wires.Start(t, rpc.Config{Self: id}), Self: self, Logger: n.cfg.Logger}).Serve(n.catalog)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		time.AfterFunc(30*time.Second, func() { _ = os.RemoveAll(folder(seen)) })
		require.NoError(t, n.lookForNeighbours(ctx))

		require.False(t, state.Emptied(hidden.String(), 7), "it ran while its folder could not be seen")
		require.True(t, state.Emptied(seen.String(), 7), "its folder was deleted under it")
		require.True(t, state.Emptied(stopped.String(), 7), "it never answered")
	})
}
