package datadir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs"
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
		require.NoError(t, s.SavePeers(catalog.Cluster{ID: 7}, 1, map[rpc.NodeID]string{1: own.address}))
	}
	require.True(t, own.Emptied(neighbour.address, 7))
	require.False(t, own.Emptied(remote.address, 7))
	container := at("10.0.0.5:9500")
	container.data = own.data
	require.NoError(t, container.SavePeers(catalog.Cluster{ID: 7}, 1, map[rpc.NodeID]string{1: own.address}))
	require.False(t, own.Emptied(container.address, 7), "another container has its own folder at that path")
	require.False(t, own.Emptied("10.0.0.4:9500", 7), "it has never been served from here")
}

func TestANeighboursNewerFileNamesTheMembersThatJoinedLater(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	save := func(address string, cluster, version uint64, members map[rpc.NodeID]string) (State, Peers) {
		s, err := StateOf("/data/"+address, address)
		require.NoError(t, err)
		require.NoError(t, s.SavePeers(catalog.Cluster{ID: cluster}, version, members))
		p, err := s.Peers()
		require.NoError(t, err)
		return s, p
	}
	own, was := save("a", 7, 5, map[rpc.NodeID]string{2: "b"})
	save("b", 7, 4, map[rpc.NodeID]string{1: "a", 3: "c"})
	save("x", 8, 9, map[rpc.NodeID]string{1: "a", 3: "y"})
	require.Empty(t, own.LaterMembers(was), "one file is older, and one is of another cluster")

	save("b", 7, 6, map[rpc.NodeID]string{1: "a", 4: "d"})
	save("e", 7, 1, map[rpc.NodeID]string{1: "a"})
	save("e", 7, 7, nil)
	require.ElementsMatch(t, []string{"b", "d"}, own.LaterMembers(was))
	was.Members = nil
	require.Empty(t, own.LaterMembers(was), "it knows that it was removed")

	_, was = save("a", 7, 5, map[rpc.NodeID]string{2: "b"})
	save("b", 7, 8, map[rpc.NodeID]string{4: "d"})
	require.Empty(t, own.LaterMembers(was), "it was removed in its absence")
}

func TestAPeerThatRanOutOfSightDoesNotCountAsEmptied(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	own, err := StateOf(t.TempDir(), "10.0.0.1:9500")
	require.NoError(t, err)
	peer, err := StateOf(filepath.Join(t.TempDir(), "data"), "10.0.0.2:9500")
	require.NoError(t, err)
	cluster := catalog.Cluster{ID: 7}
	look := func() [2]bool {
		neighbour, inSight := own.LookFor(peer.address, cluster.ID)
		return [2]bool{neighbour, inSight}
	}
	require.NoError(t, own.SavePeers(cluster, 1, map[rpc.NodeID]string{2: peer.address}))
	require.Equal(t, [2]bool{false, false}, look(), "it has no file yet")
	require.NoError(t, peer.SavePeers(cluster, 1, map[rpc.NodeID]string{1: own.address}))
	require.Equal(t, [2]bool{true, false}, look())

	require.NoError(t, own.NoteSight(peer.address, false))
	require.NoError(t, own.SavePeers(cluster, 2, map[rpc.NodeID]string{2: peer.address}))
	require.False(t, own.Emptied(peer.address, cluster.ID), "the note outlives a restart")

	require.NoError(t, os.MkdirAll(peer.data, 0o755))
	require.NoError(t, Dir{FS: vfs.OS(peer.data)}.SaveCatalog(catalog.Snapshot{InitialCluster: catalog.InitialCluster{Cluster: cluster}}))
	require.Equal(t, [2]bool{true, true}, look())
	require.NoError(t, own.NoteSight(peer.address, true))
	require.NoError(t, os.RemoveAll(peer.data))
	require.True(t, own.Emptied(peer.address, cluster.ID), "it had come into sight")
}

// A folder that is no mount point stands in for a volume that is mounted only in the peer's container.
func TestAPeerWhoseVolumeIsNotMountedHereDoesNotCountAsEmptied(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	own, err := StateOf(t.TempDir(), "10.0.0.1:9500")
	require.NoError(t, err)
	volume := t.TempDir()
	peer, err := StateOf(filepath.Join(volume, "data"), "10.0.0.2:9500")
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(peer.data, 0o755))
	cluster := catalog.Cluster{ID: 7}
	require.NoError(t, peer.SavePeers(cluster, 1, map[rpc.NodeID]string{1: own.address}))
	require.NoError(t, os.Remove(peer.data))
	require.True(t, own.Emptied(peer.address, cluster.ID), "its folder has been deleted from a volume that is in sight")

	saved, err := peer.Peers()
	require.NoError(t, err)
	require.NotEmpty(t, saved.Volume)
	for _, saved.Volume = range []string{volume, filepath.Join(volume, "missing")} {
		require.NoError(t, peer.dir().save(peer.name(peersKind), saved))
		require.False(t, own.Emptied(peer.address, cluster.ID), saved.Volume)
	}
}

// Another cluster once ran at the peer's address, on a volume that has been taken away since.
func TestAFormerClustersVolumeDoesNotKeepAPeerFromCountingAsEmptied(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	own, err := StateOf(t.TempDir(), "10.0.0.1:9500")
	require.NoError(t, err)
	peer, err := StateOf(t.TempDir(), "10.0.0.2:9500")
	require.NoError(t, err)
	former, err := StateOf(filepath.Join(t.TempDir(), "missing"), peer.address)
	require.NoError(t, err)
	require.NoError(t, own.dir().FS.MkdirAll("."))
	file := Peers{Host: former.host, Data: former.data, Volume: former.data, Address: former.address, Cluster: catalog.Cluster{ID: 6}}
	require.NoError(t, former.dir().save(former.name(peersKind), file))
	require.False(t, own.Emptied(peer.address, 7), "that file alone proves nothing")

	require.NoError(t, peer.SavePeers(catalog.Cluster{ID: 7}, 1, map[rpc.NodeID]string{1: own.address}))
	require.True(t, own.Emptied(peer.address, 7))
}

// Two containers share a host name and a folder for state, and neither sees the other's data, which is on no mount of its own.
// The node has not seen its peer run.
func TestAPeerWhoseVolumeIsOutOfSightDoesNotCountAsEmptied(t *testing.T) {
	if knownbug.Open(t, "L45", "the peer still has its data") {
		return
	}
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	own, err := StateOf(t.TempDir(), "10.0.0.1:9500")
	require.NoError(t, err)
	volume := filepath.Join(t.TempDir(), "volume")
	peer, err := StateOf(filepath.Join(volume, "data"), "10.0.0.2:9500")
	require.NoError(t, err)
	cluster := catalog.Cluster{ID: 7}
	require.NoError(t, os.MkdirAll(peer.data, 0o755))
	require.NoError(t, Dir{FS: vfs.OS(peer.data)}.SaveCatalog(catalog.Snapshot{InitialCluster: catalog.InitialCluster{Cluster: cluster}}))
	require.NoError(t, peer.SavePeers(cluster, 1, map[rpc.NodeID]string{1: own.address}))
	require.False(t, own.Emptied(peer.address, cluster.ID), "its volume is in sight")

	require.NoError(t, os.Rename(volume, volume+" in another container"))
	require.False(t, own.Emptied(peer.address, cluster.ID), "the peer still has its data")
}
