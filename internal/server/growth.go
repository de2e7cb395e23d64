package server

import (
	"fmt"
	"slices"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/server/datadir"
)

// A disk from before its cluster grew says that it is the whole cluster, and so does an empty one on loopback. Only the
// node's flags can say otherwise. So a member must have such flags, and a single node's disk that meets them is not believed
// without evidence from outside it.

// checkMembersFlags refuses the flags with which a member would become a second database, after the loss or the rollback
// of its disk.
func (n *node) checkMembersFlags(s catalog.Snapshot) error {
	hasPeers := false
	for id, m := range s.Members {
		hasPeers = hasPeers || (id != n.self.ID && !m.State.Gone() && !slices.Contains(n.lost, id))
	}
	self, isMember := s.Members[n.self.ID]
	first := s.InitialCluster.Members
	beganAlone := len(first) == 1 && first[0].ID == n.self.ID
	isExposed := (beganAlone && !n.cfg.namesCluster(n.self.Peer)) || n.cfg.foundsItself(n.self.Peer)
	if isMember && !self.State.Gone() && hasPeers && isExposed {
		return fmt.Errorf("this node has peers, and without --join or --cluster-id it would become a second database if its disk "+
			"were lost or rolled back; start it with --cluster-id %016x", s.InitialCluster.Cluster.ID)
	}
	return nil
}

// mayHaveGrown is for bootstrap.Config.
func (n *node) mayHaveGrown(s *catalog.Snapshot) bool {
	if s == nil || len(s.Members) > 1 || !n.cfg.namesCluster(n.self.Peer) || n.cfg.Expect == 1 {
		return false
	}
	// Before version 11 a node left no note, and a folder that is no copy must survive its upgrade.
	if s.Versions.Current < release.V11 && !n.copied {
		return false
	}
	state, err := datadir.StateOf(n.cfg.Data, n.self.Peer)
	return err != nil || !state.RanAlone(n.self.ID)
}

// noteGrowth follows each save of the catalog, none of which comes before the disk has been verified. It needs n.saved.mu.
func (n *node) noteGrowth(hasGrown bool) {
	if n.saved.grown.Load() || (n.saved.notedAlone && !hasGrown) {
		return
	}
	n.saved.notedAlone = !hasGrown
	n.saved.grown.Store(hasGrown)
	// Many nodes have nowhere to write but their data folder. They then need tidemark init --grow.
	if state, err := datadir.StateOf(n.cfg.Data, n.self.Peer); err == nil && hasGrown {
		_ = state.NoteGrown(n.self.ID)
	} else if err == nil {
		_ = state.NoteAlone(n.self.ID)
	}
}
