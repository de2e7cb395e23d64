package core

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Most messages tell raft nothing that it has to act on, yet each costs it a Ready and dozens of allocations. This file
// keeps those from it. A shortcut either sends what raft would have sent, or is to raft like a message that was lost.
// Every entry, vote and advance of the leader's commit index is still raft's decision.

// handleCommitOnly handles an append that only advances the commit index, and reports whether it did. Half
// of all appends are such, and raft would answer each with a response that tells the leader nothing new.
// Raft learns the commit index from the next append that it sees.
func (r *replica) handleCommitOnly(m *pb.Message) bool {
	if m.GetTerm() != r.term || m.GetIndex() > r.lastAcked || !r.log.has(m.GetIndex(), m.GetLogTerm()) {
		return false
	}
	commit := min(m.GetCommit(), m.GetIndex())
	if commit <= r.commit {
		return true
	}
	committed := r.log.from(r.commit + 1)[:commit-r.commit]
	if slices.ContainsFunc(committed, func(e *pb.Entry) bool { return e.GetType() == pb.EntryConfChange }) {
		return false
	}
	r.commit = commit
	r.commitAckDue = true
	r.markDirty()
	return true
}

// hideKnownCommit takes a commit index that the replica already has out of an append, except once in a tick. Raft needs it
// only so that the entries can leave memory.
func (r *replica) hideKnownCommit(m *pb.Message) {
	if r.commitShownAt == r.n.now && m.GetCommit() <= r.commit {
		m.Commit = nil
	}
	r.commitShownAt = r.n.now
}

// beat sends heartbeats. Raft has a part in that only if some follower lacks entries.
func (l *leaderState) beat() {
	r := l.r
	if slices.ContainsFunc(l.followers, l.lacksEntries) {
		r.stepLocal(pb.MsgBeat)
		l.notifyCompacted()
		return
	}
	for _, f := range l.followers {
		f.peer.out = appendBeat(f.peer.out, r.group, pb.MsgHeartbeat, r.term, r.commit)
	}
}

func (l *leaderState) lacksEntries(f *follower) bool { return f.stored < l.r.log.last }

// answerIdleBeat answers a heartbeat that changes nothing, and reports whether it did.
func (r *replica) answerIdleBeat(from *peerState, m *pb.Message) bool {
	sameLeader := !r.hadInput && m.GetTerm() == r.term && from.id == r.leader
	if !sameLeader || m.GetCommit() > r.raftCommit || len(m.Context) > 0 {
		return false
	}
	from.out = appendBeat(from.out, r.group, pb.MsgHeartbeatResp, r.term, 0)
	r.markDirty()
	return true
}

// isNews notes a follower's response, and reports whether raft needs to see it.
func (l *leaderState) isNews(from *peerState, m *pb.Message) bool {
	f := l.follower(from.id)
	switch {
	case f == nil || m.GetTerm() != l.r.term || m.GetReject():
	case m.GetType() == pb.MsgAppResp:
		f.stored = max(f.stored, m.GetIndex())
	default:
		return l.lacksEntries(f) || len(m.Context) > 0
	}
	return true
}
