package core

import (
	"fmt"
	"io"
	"log"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harborlight/tidemark/internal/multiraft/quorum"
	"github.com/harborlight/tidemark/internal/multiraft/snapshot"
	"github.com/harborlight/tidemark/internal/multiraft/wal"
	"github.com/harborlight/tidemark/internal/rpc"
)

// saveCommitTicks is how often a commit index that no entry has carried to disk is saved.
const saveCommitTicks ticks = 10

// replica is this node's part in one group. A hollow replica has no raft and no
// log: it is yet to be fetched, or has been deleted.
type replica struct {
	n       *Node
	group   Group
	view    *view
	folder  snapshot.Folder
	touched bool // is in line to be settled

	existed bool // the write-ahead log knows of it
	term    uint64
	vote    rpc.NodeID
	commit  uint64
	members quorum.Members // as of commit
	log     entryLog
	// handed is how far raft has handed over committed entries. It may trail commit: see takeCommit.
	handed uint64
	// confirmed is the last entry acknowledged to the leader since its last heartbeat.
	confirmed uint64

	savedCommit uint64     // the commit index in its last record
	promised    wal.Offset // its answers wait until the write-ahead log is durable this far
	rooted      wal.Offset // where it last logged who its members are

	raft      *raft.RawNode
	role      raft.StateType
	leader    rpc.NodeID
	lead      *leadership // if this node is the leader
	vouched   bool        // enough peers have found this disk no older than they remember
	suspended bool
	report    bool // the leader is owed a kindKnows
	election
	reads
	steering

	machine    machine
	fetch      *fetch
	behind     bool // the leader no longer has the entries that come next
	fetchAfter ticks
	keepUntil  ticks // another replica is catching up from this one

	responses []*pb.Message
}

func (r *replica) active() bool { return r.raft != nil && !r.suspended && !r.n.stopped }

// touch has the replica settled.
func (r *replica) touch() {
	if !r.touched {
		r.touched, r.n.touched = true, append(r.n.touched, r)
	}
}

// quietLogger drops raft's narration, and keeps its panics.
type quietLogger struct{ *raft.DefaultLogger }

func (quietLogger) Infof(string, ...any) {}

// start makes the replica a follower with its present state.
func (r *replica) start() {
	r.endLeadership()
	message := uint64(r.n.cfg.Limits.MessageBytes)
	node, err := raft.NewRawNode(&raft.Config{
		ID: r.n.raftID, Storage: storage{r}, Applied: r.commit,
		ElectionTick: 2, HeartbeatTick: 1, // unused, but checked
		AsyncStorageWrites: true, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: message, MaxInflightMsgs: 256, MaxInflightBytes: 4 * message,
		MaxCommittedSizePerReady: math.MaxUint64,
		Logger:                   quietLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}},
	})
	if err != nil {
		r.n.fail(fmt.Errorf("starting group %d: %w", r.group, err))
		return
	}
	if r.raft == nil {
		r.reads = reads{born: r.n.readRequests + 1}
	}
	r.raft = node
	r.role = raft.StateFollower
	r.leader = 0
	r.election = election{}
	r.handed = r.commit
	r.confirmed = 0
	r.n.relate(r)
	r.touch()
}

// step gives raft a message. Its errors are about messages that don't matter.
func (r *replica) step(m *pb.Message) {
	_ = r.raft.Step(m)
	r.touch()
}

// stepLocal gives raft one of the messages that its own timers would.
func (r *replica) stepLocal(t pb.MessageType) {
	r.step(&pb.Message{Type: t.Enum(), From: new(raft.LocalAppendThread)})
}

func (r *replica) receive(from *neighbour, n note, m *pb.Message) {
	switch {
	case r.suspended:
	case n.kind == kindKnows:
		if r.lead != nil {
			r.lead.hear(from, n.index, n.flag)
		}
	case n.kind == kindRemoved:
		r.removedAt = max(r.removedAt, n.index)
	case n.kind == kindCommitted:
		r.learnCommit(from, n.index, n.term)
	default:
		if m.GetType() == pb.MsgPreVote {
			r.tellMembership(from)
		}
		if r.admit(from, m) {
			r.step(m)
		}
	}
}

// admit says whether raft should see a message, and notes what it tells of the leader.
func (r *replica) admit(from *neighbour, m *pb.Message) bool {
	t := m.GetType()
	if (t == pb.MsgApp || t == pb.MsgHeartbeat || t == pb.MsgSnap) && (m.GetTerm() >= r.term || r.raft == nil) {
		if r.raft == nil {
			r.leader = from.id
		}
		r.failures = 0
		if r.raft != nil && r.wouldDepose(from) {
			r.quiet = max(r.quiet, leaseTicks)
		} else {
			r.quiet = 0
		}
		// A leader speaks for its majority, which an outdated membership may not name.
		r.vouched = r.vouched || (from.vouches && r.n.now >= vouchTicks)
	}
	if r.raft == nil || !r.vouchedFor() {
		return false
	}
	switch t {
	case pb.MsgApp:
		if len(m.Entries) == 0 {
			return !r.takeCommit(m)
		}
		return r.n.journal.unsynced() < r.n.cfg.Limits.PendingBytes
	case pb.MsgHeartbeat:
		r.report, r.confirmed = true, 0
		return r.canCommit(m)
	case pb.MsgSnap:
		// It names the entry before the leader's first, and carries nothing.
		m.Type = pb.MsgApp.Enum()
		r.behind = m.GetIndex() > r.commit && !r.log.has(m.GetIndex(), m.GetLogTerm())
		return !r.behind
	case pb.MsgPreVote:
		return !r.hasLiveLeader()
	case pb.MsgTimeoutNow:
		return r.n.condition&unfit == 0
	case pb.MsgReadIndex:
		return r.answersReads()
	}
	return true
}

// takeCommit handles an append that only moves the commit index, which is half
// of all appends. Raft would answer it with what the leader has been told
// already, and will learn the index from the next.
func (r *replica) takeCommit(m *pb.Message) bool {
	if m.GetTerm() != r.term || m.GetIndex() > r.confirmed || !r.log.has(m.GetIndex(), m.GetLogTerm()) {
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
	r.report = true
	r.touch()
	return true
}

// canCommit catches a replica that has lost entries which its leader knows it had.
func (r *replica) canCommit(heartbeat *pb.Message) bool {
	if heartbeat.GetCommit() <= r.log.last || heartbeat.GetTerm() < r.term {
		return true
	}
	r.n.fail(fmt.Errorf("%w: group %d ends at entry %d, but once had entry %d",
		ErrStaleDisk, r.group, r.log.last, heartbeat.GetCommit()))
	return false
}

// settle acts on all that has happened to the replica.
func (r *replica) settle() {
	if r.n.stopped {
		r.wrapUp()
	} else {
		r.requestRead()
		r.advance()
	}
	m := &r.machine
	m.replayed = m.replayed || (m.state == machineOpen && m.applied >= r.commit && r.counts())
	r.publish()
	if r.lead != nil {
		r.lead.settle()
	} else if r.report && r.leader != 0 && r.active() {
		nb := r.n.neighbour(r.leader)
		nb.out = appendNote(nb.out, r.group, kindKnows, r.commit, r.ready())
	}
	r.report = false
	r.evict()
	r.drive()
}

// ready says that the replica could lead without a pause, and would outlive a crash.
func (r *replica) ready() bool {
	return r.machine.current && r.machine.replayed && r.rooted <= r.n.journal.synced
}

// wrapUp ends what is under way, because the node is stopping.
func (r *replica) wrapUp() {
	r.endLeadership()
	r.failReads(ErrNoReplica)
	r.abandonFetch()
	if r.raft != nil && r.savedCommit != r.commit {
		r.saveState()
	}
}

// evict frees the entries that nobody is about to need, and all that it can if
// they are many.
func (r *replica) evict() {
	l := &r.log
	if len(l.tail) == 0 {
		return
	}
	if r.kept() && l.newest.At < r.n.journal.synced {
		l.durable = mark{r.commit + 1, l.newest}
	}
	through := min(r.machine.applied, r.handed)
	if r.lead != nil {
		through = min(through, r.lead.slowest())
	}
	l.evict(through)
	if l.tailBytes > 4*applyMessages*r.n.cfg.Limits.MessageBytes {
		l.evict(r.handed)
	}
}

func (r *replica) tick() {
	r.quiet++
	r.retire()
	if !r.active() {
		return
	}
	r.tickMachine()
	r.tickReads()
	if r.lead != nil {
		r.lead.tick()
	} else {
		r.tickElection()
	}
	if r.n.now%saveCommitTicks == 0 && r.savedCommit != r.commit {
		r.saveState()
	}
	r.evict()
}
