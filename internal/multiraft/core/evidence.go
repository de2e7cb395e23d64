package core

import (
	"slices"

	"github.com/harborlight/tidemark/internal/rpc"
)

// Evidence is what a node knows of its disk from outside it. A machine that is rolled back whole has all the bytes
// that it had after a power cut, so only its memory, its peers or the bucket can tell the two apart.
type Evidence int

const (
	// Newest says that the disk has all that the node last synced.
	Newest Evidence = iota
	// Unproven says that nothing tells, as after a reboot. A group's only voter then waits for a witness, since no other
	// replica could make up for what it lacks.
	Unproven
	// Suspect says that the disk is old, or that a record which may show it cannot be read yet. It counts as Config.Copied.
	Suspect
)

func (n *Node) weighEvidence() {
	evidence := Newest
	if n.cfg.Evidence != nil {
		evidence = n.cfg.Evidence(n.startSyncSeq)
	}
	n.copied = n.copied || n.RolledBack()
	n.unproven, n.suspect = evidence != Newest, evidence == Suspect && !n.copied
	n.copied = n.copied || n.suspect
}

func (n *Node) reweighEvidence() {
	if n.suspect && (!n.copied || n.cfg.Evidence(n.startSyncSeq) != Suspect) {
		n.suspect, n.copied = false, false
	}
	if n.unproven && n.witnessed {
		n.unproven = !slices.ContainsFunc(n.peers, func(peer *peerState) bool { return peer.verifiedUs })
	}
}

// awaitedWitnesses returns the silent nodes for which an only voter on an unproven disk waits. One that has heard it as
// far as any did is enough.
func (r *replica) awaitedWitnesses() []rpc.NodeID {
	if !r.n.unproven || r.refilled {
		return nil
	}
	return r.n.silentOf(r.witnesses())
}

func (n *Node) anyAwaitsWitness() bool {
	return slices.ContainsFunc(n.replicaList, func(r *replica) bool { return r.raft != nil && len(r.awaitedWitnesses()) > 0 })
}

func (n *Node) leftBehind() (peers int) {
	for _, peer := range n.peers {
		if peer.sharesGroup && peer.reportedStep+uint64(lapseTicks) < n.heardStep {
			peers++
		}
	}
	return peers
}
