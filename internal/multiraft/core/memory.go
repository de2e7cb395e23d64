package core

import "github.com/harborlight/tidemark/internal/budget"

// tightUnsavedDivisor is by how much Limits.UnsavedBytes shrinks on a node whose memory is tight. What is left must be less
// than budget.Budget.MayAppend refuses a tenant for, so that a snapshot always ends such a refusal.
const tightUnsavedDivisor = 16

// percent is a budget.Fullness in hundredths.
type percent uint16

func (p percent) fullness() budget.Fullness { return budget.Fullness(p) / 100 }

func (n *Node) tickMemory() {
	if n.cfg.Fullness != nil {
		n.memory = percent(100 * n.cfg.Fullness())
	}
	for _, peer := range n.peers {
		if peer.foreseen = 0; peer.sharesGroup && n.cfg.Foresee != nil {
			// A node that has just started has heard from nobody for one time-out.
			peer.foreseen = percent(100 * min(100, n.cfg.Foresee(peer.id, n.now-peer.lastHeard >= 2*peerTimeoutTicks)))
		}
	}
}

// unsavedLimit is what the machines may hold between them before the largest take snapshots.
func (n *Node) unsavedLimit() int64 {
	if n.memory.fullness() >= budget.Tight {
		return n.cfg.Limits.UnsavedBytes / tightUnsavedDivisor
	}
	return n.cfg.Limits.UnsavedBytes
}

// tickFullestFollower keeps Status.FullestFollower up to date. A follower must apply whatever is committed, so only its
// leader can refuse for it. One that is silent or behind counts as Config.Foresee says.
func (l *leaderState) tickFullestFollower() {
	var fullest percent
	for _, f := range l.followers {
		fullest = max(fullest, f.peer.foreseen)
		if l.r.n.isActive(f.peer) {
			fullest = max(fullest, f.peer.memory)
		}
	}
	if fullest != l.fullestFollower {
		l.fullestFollower = fullest
		l.r.markDirty()
	}
}
