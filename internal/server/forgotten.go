package server

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/backup"
	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/bootstrap"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/server/datadir"
)

// awaitForgottenPeers has a node wait for the members that its disk may have forgotten, if it would otherwise create a
// cluster or serve alone. Two things outlive the disk and can name those: the peers file on this machine, and the bucket.
func (n *node) awaitForgottenPeers(ctx context.Context, cfg *bootstrap.Config) {
	if (cfg.Saved == nil && cfg.Expect == 0) || (cfg.Saved != nil && !cfg.Saved.Alone(n.self.ID)) {
		return
	}
	find, file := n.peersOnMachine(*cfg)
	if len(find()) > 0 && cfg.Saved == nil {
		find = n.withLaterMembersInBucket(ctx, *cfg, find)
	}
	peers := find()
	n.lone.sameMachine = len(peers) > 0 && cfg.Saved != nil && n.wroteInSightOfState(*cfg)
	message := "this folder has belonged to a cluster with other members, so this node waits for them; " +
		"if they are gone for good, delete " + file + " and restart it"
	if len(peers) == 0 {
		peers = n.peersInBucket(ctx, *cfg, bootstrap.Roster{})
		find = func() map[string][]uint64 { return peers }
		message = "the bucket says that this address belongs to a cluster with other members, so this node waits for them; " +
			"if they are gone for good, start it with --expect 1"
	}
	if len(peers) == 0 {
		return
	}
	addresses := slices.Sorted(maps.Keys(peers))
	n.cfg.Logger.Warn(message, "members", addresses)
	if cfg.Saved == nil {
		cfg.Forgotten = find
		return
	}
	// A disk that is alone waits for its seeds, unless it was told to expect no others.
	cfg.Seeds = slices.Concat(cfg.Seeds, addresses)
	cfg.Expect = 0
}

// forgottenWith returns a founder's bootstrap.Config.ForgottenWith.
func (n *node) forgottenWith(ctx context.Context, cfg bootstrap.Config) func([]string) func() map[string][]uint64 {
	return func(seeds []string) func() map[string][]uint64 {
		cfg.Seeds = seeds
		n.awaitForgottenPeers(ctx, &cfg)
		return cfg.Forgotten
	}
}

// forgotten returns the addresses of those members of a cluster that the node's disk and its seeds do not tell it to wait for,
// each with the cluster's ID.
func forgotten(cfg bootstrap.Config, cluster catalog.Cluster, members map[rpc.NodeID]string) map[string][]uint64 {
	var known map[rpc.NodeID]catalog.Member
	founding := cfg.Saved == nil && cfg.Expect > 1
	switch {
	case founding && !cfg.MayHaveFounded(cluster, slices.Collect(maps.Values(members)), nil):
		return nil
	case cfg.Saved == nil:
	case cfg.Saved.InitialCluster.Cluster.ID != cluster.ID:
		return nil
	default:
		known = cfg.Saved.Members
	}
	peers := map[string][]uint64{}
	for id, address := range members {
		if _, listed := known[id]; !listed && !(founding && slices.Contains(cfg.Seeds, address)) {
			peers[address] = []uint64{cluster.ID}
		}
	}
	return peers
}

// otherMembers returns the peer addresses of a catalog's members, but for this node's.
func (n *node) otherMembers(s catalog.Snapshot) map[rpc.NodeID]string {
	others := map[rpc.NodeID]string{}
	for id, m := range s.Members {
		if !m.State.Gone() && m.Peer != n.self.Peer {
			others[id] = m.Peer
		}
	}
	return others
}

// peersOnMachine returns a function that lists the forgotten members which the peers file names, and that file's path. It leaves
// out those on this machine whose folders have been emptied by then, so that deleting all the folders of a local cluster is enough
// to start afresh.
func (n *node) peersOnMachine(cfg bootstrap.Config) (find func() map[string][]uint64, path string) {
	none := func() map[string][]uint64 { return nil }
	state, err := datadir.StateOf(n.cfg.Data, n.self.Peer)
	if err != nil {
		return none, "" // Then none can have been written.
	}
	was, err := state.Peers()
	if err != nil {
		n.cfg.Logger.Warn("cannot read whether this node has had peers, and takes it to have had none", "file", state.PeersFile(), "error", err)
		return none, ""
	}
	return func() map[string][]uint64 {
		peers := forgotten(cfg, was.Cluster, was.Members)
		if cfg.Saved == nil && cfg.Expect == 1 {
			for _, address := range state.LaterMembers(was) {
				peers[address] = []uint64{was.Cluster.ID}
			}
		}
		maps.DeleteFunc(peers, func(address string, _ []uint64) bool { return state.Emptied(address, was.Cluster.ID) })
		return peers
	}, state.PeersFile()
}

// offerRoster lets a node without a catalog tell a founder whom its peers file names, and compare that with what others tell it.
func (n *node) offerRoster(cfg *bootstrap.Config) {
	state, err := datadir.StateOf(n.cfg.Data, n.self.Peer)
	if err != nil || cfg.Saved != nil {
		return
	}
	was, err := state.Peers()
	if err != nil || len(was.Members) == 0 {
		return
	}
	cfg.Roster = bootstrap.Roster{Cluster: was.Cluster.ID, Version: was.Version, Addresses: slices.Sorted(maps.Values(was.Members))}
	cfg.Emptied = func(address string) bool { return state.Emptied(address, was.Cluster.ID) }
}

// savePeers keeps the peers file up to date with a catalog that has just been saved. It needs n.saved.mu. Many nodes have
// nowhere to write but their data folder, so a failure stops nothing, and is logged only if the flags do not make up for it.
func (n *node) savePeers(s catalog.Snapshot) {
	others := n.otherMembers(s)
	if s.Members[n.self.ID].State == catalog.Removed {
		clear(others)
	}
	if n.saved.peers != nil && maps.Equal(others, n.saved.peers) {
		return
	}
	n.saved.peers = others
	state, err := datadir.StateOf(n.cfg.Data, n.self.Peer)
	if err == nil {
		err = state.SavePeers(s.InitialCluster.Cluster, s.Version, others)
	}
	unnamed := func(address string) bool { return !slices.Contains(n.cfg.Join, address) }
	if err != nil && n.cfg.initialMembers() > 0 && slices.ContainsFunc(slices.Collect(maps.Values(others)), unnamed) {
		n.cfg.Logger.Warn("cannot note this node's peers outside its data folder, so after the loss of its disk it could create another cluster; "+
			"set XDG_STATE_HOME to a folder on another disk, or give it a --join and no --expect", "error", err)
	}
}

// sightInterval is how often a node looks for the folders of the members that it has not yet seen running on its machine.
const sightInterval = 5 * time.Second

// lookForNeighbours notes which members seem to share this machine, but run while their folders cannot be seen, as in another
// container. After the loss of its disk, the node must not take those for emptied. Each is judged once, so that a folder which
// is later deleted under a running node still counts as emptied.
func (n *node) lookForNeighbours(ctx context.Context) error {
	state, err := datadir.StateOf(n.cfg.Data, n.self.Peer)
	if err != nil {
		return nil // Then there is no peers file.
	}
	cluster, judged := n.catalog.Cluster().ID, map[rpc.NodeID]bool{}
	for clock.Sleep(ctx, sightInterval) {
		for _, m := range n.catalog.Members() {
			if judged[m.ID] || m.State.Gone() || m.ID == n.self.ID {
				continue
			}
			neighbour, inSight := state.LookFor(m.Peer, cluster)
			if neighbour && !inSight {
				if there, err := bootstrap.WhoIsAt(ctx, n.network, m.Peer); err != nil || !there.InCluster || there.Member.ID != m.ID {
					continue
				}
				if own, _ := n.dir.Catalog(); own == nil {
					continue // The folders of a running cluster are being deleted.
				}
				neighbour, inSight = state.LookFor(m.Peer, cluster) // It may have started meanwhile.
			}
			if neighbour {
				n.saved.mu.Lock()
				judged[m.ID] = state.NoteSight(m.Peer, inSight) == nil
				n.saved.mu.Unlock()
			}
		}
	}
	return nil
}

// withLaterMembersInBucket extends a function that lists the members of the peers file by those that joined in this node's
// absence, if the bucket has a newer catalog of that cluster.
func (n *node) withLaterMembersInBucket(ctx context.Context, cfg bootstrap.Config, find func() map[string][]uint64) func() map[string][]uint64 {
	if cfg.Roster.Cluster == 0 {
		return find
	}
	later := n.peersInBucket(ctx, cfg, cfg.Roster)
	return func() map[string][]uint64 {
		peers := find()
		for address, clusters := range later {
			if !cfg.Emptied(address) {
				peers[address] = clusters
			}
		}
		return peers
	}
}

// peersInBucket returns the forgotten members that the bucket's catalogs name. Given a roster, it reads only a newer catalog of
// the same cluster. It returns none if the bucket does not answer, since a node must start without that, or if the operator has
// asked for a cluster of one.
func (n *node) peersInBucket(ctx context.Context, cfg bootstrap.Config, known bootstrap.Roster) map[string][]uint64 {
	if n.bucket == nil || n.cfg.Expect == 1 {
		return nil
	}
	var cluster string
	if cfg.Saved != nil {
		cluster = blockstore.ClusterFolder(cfg.Saved.InitialCluster.Cluster.ID)
	} else if known.Cluster != 0 {
		cluster = blockstore.ClusterFolder(known.Cluster)
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	peers := map[string][]uint64{}
	err := backup.EachCatalog(ctx, n.bucket, cluster, func(_ string, m backup.Manifest) {
		if known.Cluster != 0 && m.Catalog.Version <= known.Version {
			return
		}
		// The founder may have moved since, and its place may have gone to another disk.
		founders := m.Catalog.InitialCluster.Members
		_, listed := m.Catalog.MemberAt(n.self.Peer)
		if listed || (len(founders) == 1 && founders[0].Peer == n.self.Peer) {
			// Several clusters may have had the same addresses in turn, as after a restore.
			for address, clusters := range forgotten(cfg, m.Catalog.InitialCluster.Cluster, n.otherMembers(m.Catalog)) {
				peers[address] = append(peers[address], clusters...)
			}
		}
	})
	if err != nil {
		n.cfg.Logger.Warn("cannot ask the bucket whether this node has had peers, and takes it to have had none", "error", err)
	}
	return peers
}
