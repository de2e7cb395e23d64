package server

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/bootstrap"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/server/datadir"
)

const (
	diskCheckEvery = 200 * time.Millisecond
	remindEvery    = time.Minute
)

// gone reports whether a member will never come back, so that the logs need not wait for its word. A folder that is known to be
// a copy takes only the operator's word for that: the member may have acknowledged writes with the original, which are then lost.
func (n *node) gone(id rpc.NodeID) bool {
	m, _ := n.catalog.Member(id)
	_, superseded := n.superseded.Load(id)
	replaced := superseded || m.State == catalog.Replaced
	return m.State == catalog.Removed || slices.Contains(n.lost, id) || (replaced && !n.mayBeOld())
}

func (n *node) mayBeOld() bool { return n.copied || n.evidence.says(multiraft.Suspect) }

// followDiskCheck says what the node waits for, until the peers have confirmed that this disk is not an old one.
// Afterwards it marks a copied folder as the original, and keeps the evidence for the next start.
func (n *node) followDiskCheck(ctx context.Context) error {
	if !n.copied {
		n.markOriginal()
	}
	for warned := (time.Time{}); clock.Poll(ctx, diskCheckEvery); {
		check := n.host.DiskCheck()
		if check.Passed {
			if n.copied {
				n.markOriginal()
			}
			break
		}
		if len(check.Awaited) > 0 && time.Since(warned) > remindEvery {
			warned = time.Now()
			n.cfg.Logger.Warn("this disk may be an old one, and only nodes that are silent can tell, so its replicas wait; "+
				"start those nodes, or see TidemarkDiskUnconfirmed in the runbook", "silent", check.Awaited, "copied", n.mayBeOld())
		}
		n.findSuperseded(ctx, check.Awaited)
	}
	// From here on the catalog decides. Such a member may only have lacked its volume for a while, and come back.
	n.superseded.Clear()
	n.noteProgress(ctx)
	return nil
}

// witnesses returns the nodes that can find this disk old in a cluster of one replica, where it may share no log with anybody.
func (n *node) witnesses() []rpc.NodeID {
	if n.catalog.Cluster().Replicas > 1 {
		return nil
	}
	return n.catalog.Holders(catalog.Group)
}

// refuseRollback returns an error if the progress file shows that this disk has lost something of which there is no other replica.
// The witnesses may have been down at the time, and would then find nothing wrong.
func (n *node) refuseRollback() error {
	if !n.host.RolledBack() || n.catalog.Cluster().Replicas > 1 || n.alone() {
		return nil
	}
	for g, p := range n.catalog.Placements() {
		if g != catalog.Group && slices.Contains(p.Holders(), n.self.ID) {
			state, _ := datadir.StateOf(n.cfg.Data, n.self.Peer) // It has just been read.
			// From here on only that file stands in the way, so that deleting it is the operator's word for this disk.
			n.remember(n.host.SyncSeq())
			return fmt.Errorf("%s is older than when this node last ran, and no other node has its data; put back the newer disk, or restore a backup; "+
				"if all nodes' disks were put back on purpose, delete %s", n.cfg.Data, state.ProgressFile())
		}
	}
	return nil
}

// progress returns how far this node's log had got in its last run, if that was noted outside the data folder.
func (n *node) progress() uint64 {
	state, err := datadir.StateOf(n.cfg.Data, n.self.Peer)
	if err != nil {
		return 0
	}
	return state.Progress(n.self.ID)
}

// proofOfGrowth returns the progress file's path if it shows that the cluster has grown since s was saved, or "".
// A catalog never drops a member, and the file is written only once the saved catalog has a second.
func (n *node) proofOfGrowth(s *catalog.Snapshot) string {
	if s == nil || len(s.Members) > 1 || n.progress() == 0 {
		return ""
	}
	state, _ := datadir.StateOf(n.cfg.Data, n.self.Peer) // It has just been read.
	return state.ProgressFile()
}

// noteProgress keeps that file until ctx ends. Without it, a rolled-back volume can look like one that lost power.
// Only a peer can have what such a volume lacks, so a node that is alone keeps none.
func (n *node) noteProgress(ctx context.Context) {
	state, err := datadir.StateOf(n.cfg.Data, n.self.Peer)
	for noted := uint64(0); err == nil && ctx.Err() == nil; clock.Poll(ctx, diskCheckEvery) {
		if syncSeq := n.host.SyncSeq(); syncSeq != noted && !n.alone() && n.saved.grown.Load() {
			_ = state.SaveProgress(n.self.ID, syncSeq) // Many nodes have nowhere to write but their data folder.
			noted = syncSeq
		}
	}
}

// noteMembers keeps the other members' addresses outside the data folder, until ctx ends.
func (n *node) noteMembers(ctx context.Context) error {
	state, err := datadir.StateOf(n.cfg.Data, n.self.Peer)
	if err != nil {
		return nil
	}
	noted := state.Members()
	for seen := uint64(0); ctx.Err() == nil; clock.Poll(ctx, diskCheckEvery) {
		version := n.catalog.TopologyVersion()
		if version == seen && seen != 0 {
			continue
		}
		members := datadir.Members{Cluster: n.catalog.Cluster().ID}
		for _, m := range n.catalog.Members() {
			if m.ID != n.self.ID && !m.State.Gone() {
				members.Peers = append(members.Peers, m.Peer)
			}
		}
		if seen = version; !slices.Equal(members.Peers, noted.Peers) || (len(members.Peers) > 0 && members.Cluster != noted.Cluster) {
			_ = state.SaveMembers(members) // Many nodes have nowhere to write but their data folder.
			noted = members
		}
	}
	return nil
}

// former returns bootstrap.Config.Former.
func (n *node) former() bootstrap.Former {
	state, err := datadir.StateOf(n.cfg.Data, n.self.Peer)
	if err != nil {
		return bootstrap.Former{}
	}
	return bootstrap.Former(state.Members())
}

// findSuperseded notes the members whose address an empty node has taken. The catalog can record that only with
// a majority, which may be waiting for this very node. It forgets those that have returned, whose volume was only late.
func (n *node) findSuperseded(ctx context.Context, ids []rpc.NodeID) {
	for id := range n.superseded.Range {
		if m, _ := n.catalog.Member(id.(rpc.NodeID)); !m.State.Gone() && bootstrap.RunsAt(ctx, n.network, m.ID, m.Peer) {
			n.superseded.Delete(id)
		}
	}
	for _, id := range ids {
		m, _ := n.catalog.Member(id)
		there, err := bootstrap.WhoIsAt(ctx, n.network, m.Peer)
		if err == nil && !there.InCluster && there.Member.ID != id && there.Member.Peer == m.Peer {
			n.superseded.Store(id, true)
		}
	}
}

// stopIfDuplicate ends the node once a peer says that it runs elsewhere too. A start cannot see that if the other process starts later,
// or has taken over at an address that this disk does not know.
func (n *node) stopIfDuplicate(ctx context.Context) error {
	for {
		select {
		case refusal := <-n.network.Duplicate():
			if n.bootstrapper.IsCopy(ctx, refusal.By) {
				return fmt.Errorf("%w; start this node with an empty --data, or to run a copy of a cluster, "+
					"give all its nodes another --cluster-secret", refusal.Err)
			}
		case <-ctx.Done():
			return nil
		}
	}
}

func (n *node) markOriginal() {
	if err := datadir.MarkOriginal(n.cfg.Data); err != nil {
		n.cfg.Logger.Warn("cannot mark the data folder, so a copy of it may not be noticed", "error", err)
	}
}
