package core

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/rpc"
)

// orphanTicks is how long a dropped voter is kept if nobody confirms that it is out.
const orphanTicks ticks = 6000

// steering is where a group's membership is meant to go. It is not kept on disk.
type steering struct {
	wanted    []rpc.NodeID
	dropped   bool
	removedAt uint64 // the index of a membership without this node, on a peer's word
}

// SetTargetVoters names the wanted voters, the preferred leader first. The node keeps the slice.
func (n *Node) SetTargetVoters(g Group, voters []rpc.NodeID) {
	named := slices.Contains(voters, n.cfg.Self)
	if len(voters) > 0 && (named || n.replicas[g] != nil) {
		r := n.replica(g)
		r.wanted = voters
		r.dropped = r.dropped && !named
		n.relate(r)
	}
}

// Drop says that the group has moved on without this node. As that may be
// outdated news, a voter goes only once the group itself confirms it.
func (n *Node) Drop(g Group) {
	if r := n.replicas[g]; r != nil {
		r.dropped = true
		if slices.Contains(r.wanted, n.cfg.Self) {
			r.wanted = nil
		}
	}
}

// tellMembership helps a candidate that has missed the last change of members.
func (r *replica) tellMembership(to *neighbour) {
	if r.existed && !r.members.Has(to.id) {
		to.out = appendNote(to.out, r.group, kindRemoved, r.members.Index, false)
	} else if index := max(r.members.Index, r.log.base); r.raft != nil && r.leader == 0 {
		to.out = codec.AppendUvarints(appendNote(to.out, r.group, kindCommitted, index, false), r.log.termAt(index))
	}
}

// learnCommit commits on the word of a replica that is not leading. Without it,
// a voter could wait for ever for the vote of one that has a longer log, and
// that knows it has been demoted and so will not stand.
func (r *replica) learnCommit(from *neighbour, index, term uint64) {
	r.advance()
	if r.raft != nil && r.leader == 0 && index > r.commit && r.log.has(index, term) {
		r.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: &from.raftID, Term: new(r.term), Commit: &index})
		_ = r.raft.ForgetLeader()
		r.n.note(CommitLearned)
	}
}

// retire deletes the replica if it is neither wanted nor needed.
func (r *replica) retire() {
	self := r.n.cfg.Self
	if (r.wanted == nil && !r.dropped) || slices.Contains(r.wanted, self) {
		return
	}
	if r.raft == nil {
		r.machine.erase = r.machine.erase || r.fetch != nil
		r.abandonFetch()
		return
	}
	out := !r.members.Has(self) || r.removedAt > r.members.Index
	// A learner that still hears a leader may be about to be promoted.
	patience := electionTicks
	if r.members.Votes(self) {
		patience = orphanTicks
	}
	if out || (r.dropped && r.lead == nil && r.quiet >= patience) {
		r.delete()
	}
}

// delete makes the replica hollow. Its term and vote stay, as it may come back.
func (r *replica) delete() {
	r.n.note(ReplicaDeleted)
	r.advance()
	r.endLeadership()
	r.failReads(ErrNoReplica)
	r.abandonFetch()
	r.raft = nil
	r.leader = 0
	r.commit = 0
	r.behind = false
	r.removedAt = 0
	r.log.reset(0, 0)
	r.saveState()
	r.machine.state = machineAbsent
	r.machine.erase = true
	r.touch()
}

// steer takes one step towards the wanted membership: a new node is a learner
// until it keeps up, and an old voter is a learner before it goes.
func (l *leadership) steer() {
	r := l.r
	if r.wanted == nil || l.arrived() {
		return
	}
	// Reads rely on a majority knowing of each change before the next.
	if r.commit < max(l.from, l.changing) || l.known() < r.members.Index {
		return
	}
	for _, f := range l.followers {
		if !f.votes && !slices.Contains(r.wanted, f.node.id) {
			l.change(pb.ConfChangeRemoveNode, f.node.id, LearnerRemoved)
			return
		}
	}
	if len(r.members.Voters) > len(r.wanted) && l.shrink() {
		return
	}
	for _, id := range r.wanted {
		switch f := l.follower(id); {
		case r.members.Votes(id):
		case f == nil:
			l.change(pb.ConfChangeAddLearnerNode, id, LearnerAdded)
			return
		case l.keepsUp(f) && f.knows >= r.members.Index:
			l.change(pb.ConfChangeAddNode, id, LearnerPromoted)
			return
		}
	}
}

func (l *leadership) arrived() bool {
	r := l.r
	return len(r.members.Learners) == 0 && len(r.members.Voters) == len(r.wanted) &&
		!slices.ContainsFunc(r.wanted, func(id rpc.NodeID) bool { return !r.members.Votes(id) })
}

// shrink demotes an unwanted voter, a silent one first, if a live majority
// remains. The leader itself goes last, by handing over.
func (l *leadership) shrink() bool {
	r := l.r
	var leaving *follower
	live := 1
	for _, f := range l.followers {
		if f.votes && l.keepsUp(f) {
			live++
		}
		if f.votes && !slices.Contains(r.wanted, f.node.id) && (leaving == nil || !l.keepsUp(f)) {
			leaving = f
		}
	}
	if leaving == nil {
		return r.n.now >= l.stayUntil && l.abdicate(anyone)
	}
	if l.keepsUp(leaving) {
		live--
	}
	if live < (len(r.members.Voters)-1)/2+1 {
		return false
	}
	l.change(pb.ConfChangeAddLearnerNode, leaving.node.id, VoterDemoted)
	return true
}

func (l *leadership) change(kind pb.ConfChangeType, id rpc.NodeID, event Event) {
	r := l.r
	r.advance()
	if r.lead == l && r.raft.ProposeConfChange(&pb.ConfChange{Type: kind.Enum(), NodeId: new(uint64(id))}) == nil {
		r.n.note(event)
		l.changing = r.log.last + 1
		r.touch()
	}
}
