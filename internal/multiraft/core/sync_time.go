package core

import "slices"

// This file judges disks by comparing them. A change of leader takes about nine syncs in a row, during which the group
// stores nothing. So where all disks are slow it cures nothing, and costs the most. Every message batch tells how long
// its sender's syncs take, and whatever moves a leader, or waits for a move, goes by the group's majority.

const (
	// recentSyncs is how many finished syncs a disk is judged by, so that one lucky sync does not make it quick.
	recentSyncs = 4
	// lagFactor is how many times longer than others a disk must take to count as slower.
	lagFactor = 3
	// slowSyncTicks is the time of a sync from which a successor may not store its vote within transferTimeoutTicks.
	slowSyncTicks = transferTimeoutTicks / voteSyncs
	// maxAwaitedSyncTicks is the most that a timeout allows for one sync. With slower ones no proposal succeeds.
	maxAwaitedSyncTicks = proposalTicks / 2
)

// syncTicks is how long this node's syncs take at present: the longest of the recent ones and the one under way.
func (n *Node) syncTicks() ticks {
	took := slices.Max(n.wal.writesTook[:])
	if n.wal.writing != nil {
		took = max(took, n.now-n.wal.writeBegan)
	}
	return took
}

// majoritySyncTicks is how long the quickest majority of the active voters takes for a sync, or 0 if there is none.
func (r *replica) majoritySyncTicks() ticks {
	n := r.n
	times := make([]ticks, 0, 8)
	for _, id := range r.members.Voters {
		if id == n.cfg.Self {
			times = append(times, n.syncTicks())
		} else if peer := n.peersByID[id]; peer != nil && n.isActive(peer) {
			times = append(times, peer.syncTicks)
		}
	}
	if len(times) < r.members.Majority() {
		return 0
	}
	slices.Sort(times)
	return times[r.members.Majority()-1]
}

// awaitedSyncTicks is what a timeout allows for each sync of a majority.
func (r *replica) awaitedSyncTicks() ticks { return min(r.majoritySyncTicks(), maxAwaitedSyncTicks) }

// ownSyncTicks is what a timeout allows for each sync of this node, where others might do without it.
func (n *Node) ownSyncTicks() ticks { return min(n.syncTicks(), stallTicks) }

// lags reports whether a voter whose syncs take so long is stalled beside a majority that is not.
func (r *replica) lags(sync ticks) bool {
	return sync >= stallTicks && sync > lagFactor*r.majoritySyncTicks()
}

// shouldNotLead reports whether the group is better off with another leader, whatever the change costs.
func (r *replica) shouldNotLead() bool {
	n := r.n
	return n.health&cannotLead != 0 || (n.health&diskStalled != 0 && r.lags(n.syncTicks()))
}

// isCheapSuccessor reports whether the disks are quick enough for a transfer that the group could do without.
func (r *replica) isCheapSuccessor(peer *peerState) bool {
	return max(peer.syncTicks, r.majoritySyncTicks()) < slowSyncTicks
}
