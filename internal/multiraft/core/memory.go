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
}

// unsavedLimit is what the machines may hold between them before the largest take snapshots.
func (n *Node) unsavedLimit() int64 {
	if n.memory.fullness() >= budget.Tight {
		return n.cfg.Limits.UnsavedBytes / tightUnsavedDivisor
	}
	return n.cfg.Limits.UnsavedBytes
}

// tickFullestFollower keeps Status.FullestFollower up to date. A follower must apply whatever is committed, so only its
// leader can refuse for it. One that is silent has no say.
func (l *leaderState) tickFullestFollower() {
	var fullest percent
	for _, f := range l.followers {
		if l.r.n.isActive(f.peer) {
			fullest = max(fullest, f.peer.memory)
		}
	}
	if fullest != l.fullestFollower {
		l.fullestFollower = fullest
		l.r.markDirty()
	}
}
