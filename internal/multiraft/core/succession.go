package core

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harborlight/tidemark/internal/rpc"
)

// This file replaces a leader that is known to be dead. An election timeout is long because silence proves little, but
// when a process ends, its machine says so at once. The followers then act as if the timeout had passed. Only timers
// change, and raft's safety rests on none.

// endedTicks is how long the last batches of a process that has ended may still arrive.
const endedTicks ticks = 3

// PeerEnded says that a peer's process has ended. If that is wrong, it costs at most an election.
func (n *Node) PeerEnded(id rpc.NodeID) {
	peer := n.peersByID[id]
	if peer == nil || n.stopped {
		return
	}
	peer.endedUntil = n.now + endedTicks
	peer.lastHeard = n.now - peerTimeoutTicks
	for _, r := range n.replicaList {
		if r.active() {
			r.drainReady()
			if r.leader == id {
				r.expireLeader()
			}
		}
	}
}

// isFromEnded reports whether a batch was sent by a process that has since ended. It would restart the timers.
func (n *Node) isFromEnded(peer *peerState, h batchHeader) bool {
	return n.now < peer.endedUntil && h.bootID == peer.bootID
}

// expireLeader lets the election timeout pass. The other voters hear of the end at slightly different times, so
// one of them may have asked for a pre-vote already.
func (r *replica) expireLeader() {
	r.electionElapsed = max(r.electionElapsed, electionTicks)
	if m := r.earlyPreVote; m != nil && r.n.now-r.earlyPreVoteAt <= endedTicks {
		r.earlyPreVote = nil
		r.receive(r.n.peer(rpc.NodeID(m.GetFrom())), messageHeader{}, m)
	}
	r.tickElection()
}

// takesPreVote reports whether raft should see a request for a pre-vote.
func (r *replica) takesPreVote(m *pb.Message) bool {
	if r.hasLiveLeader() {
		r.earlyPreVote, r.earlyPreVoteAt = m, r.n.now
		return false
	}
	// A leader that dies in mid-round leaves one follower with more entries than the other. If the other is first in
	// line, it cannot win, and this one need not wait for its turn.
	lacksEntries := m.GetLogTerm() == r.log.termAt(r.log.last) && m.GetIndex() < r.log.last
	if lacksEntries && r.leader != 0 && r.electionElapsed >= electionTicks {
		r.electionElapsed += staggerTicks
		r.tickElection()
	}
	return true
}
