package core

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/harborlight/tidemark/internal/multiraft/wal"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	// quorumTicks is how long a leader goes on without hearing from a majority.
	quorumTicks ticks = 15
	// maxRereads bounds the node's reads of old entries for followers that are catching up.
	maxRereads = 8
)

// leadership is what a replica keeps for one term as leader.
type leadership struct {
	r         *replica
	from      uint64 // the index of its first entry
	vital     bool
	followers []*follower
	beat      ticks // when it last sent heartbeats

	queue, waiting []proposal // before and after Flush
	pendingBytes   int64

	changing  uint64 // the index of its last change of members
	handover  *handover
	stayUntil ticks
	rereading bool
}

type follower struct {
	node  *neighbour
	votes bool
	knows uint64 // the commit index that it has published
	ready bool
	heard ticks
}

func (r *replica) beginLeadership() {
	r.n.note(Elected)
	r.lead = &leadership{r: r, from: r.log.last, vital: r.n.cfg.Critical(r.group), beat: r.n.now}
	r.lead.enrol()
}

func (r *replica) endLeadership() {
	l := r.lead
	if l == nil {
		return
	}
	r.lead = nil
	r.quiet = 0
	r.failures = 0
	r.log.reread = nil
	l.finish(l.waiting, ErrUnknownOutcome)
	next := &NotLeader{Leader: r.leader}
	if next.Leader == 0 && l.handover != nil {
		next.Leader = l.handover.to
	} else if next.Leader == r.n.cfg.Self {
		next.Leader = 0
	}
	l.finish(l.queue, next)
}

// enrol brings the followers in line with the membership.
func (l *leadership) enrol() {
	n, members := l.r.n, l.r.members
	var followers []*follower
	for _, id := range slices.Concat(members.Voters, members.Learners) {
		if id == n.cfg.Self {
			continue
		}
		f := l.follower(id)
		if f == nil {
			f = &follower{node: n.neighbour(id), heard: n.now}
		}
		f.votes = members.Votes(id)
		followers = append(followers, f)
	}
	l.followers = followers
}

func (l *leadership) follower(id rpc.NodeID) *follower {
	for _, f := range l.followers {
		if f.node.id == id {
			return f
		}
	}
	return nil
}

func (l *leadership) hear(from *neighbour, knows uint64, ready bool) {
	if f := l.follower(from.id); f != nil {
		f.knows, f.ready, f.heard = max(f.knows, knows), ready && knows >= f.knows, l.r.n.now
		l.r.touch()
	}
}

func (l *leadership) hears(f *follower) bool { return l.r.n.now-f.heard < quorumTicks }

// known returns the highest commit index that a majority of the voters have published.
func (l *leadership) known() uint64 {
	indexes := append(make([]uint64, 0, 8), l.r.commit)
	for _, f := range l.followers {
		if f.votes {
			indexes = append(indexes, f.knows)
		}
	}
	slices.Sort(indexes)
	return min(l.r.commit, indexes[len(indexes)-l.r.members.Majority()])
}

// slowest returns how far every follower that is keeping up has got.
func (l *leadership) slowest() uint64 {
	index := l.r.commit
	for _, f := range l.followers {
		if l.r.n.now-f.heard <= heartbeatTicks && f.knows+1 >= l.r.log.tailStart() {
			index = min(index, f.knows)
		}
	}
	return index
}

func (l *leadership) settle() {
	l.acknowledge()
	l.continueHandover()
	if l.r.log.missed != 0 {
		l.reread()
	}
}

func (l *leadership) tick() {
	r, now := l.r, l.r.n.now
	heard, quiet := 1, false
	for _, f := range l.followers {
		if f.votes && l.hears(f) {
			heard++
		}
		quiet = quiet || now-f.heard >= heartbeatTicks-1
	}
	if heard < r.members.Majority() {
		r.n.note(LostQuorum)
		r.stepDown()
		return
	}
	if quiet && now-l.beat >= heartbeatTicks {
		l.beat = now
		r.stepLocal(pb.MsgBeat)
		l.tellStragglers()
	}
	l.finishWhile(ErrUnknownOutcome, func(p *proposal) bool { return now-p.since > proposalTicks })
	if now%pulseTicks == 0 {
		r.log.reread = nil
	}
	l.tickHandover()
	if l.handover == nil {
		l.steer()
	}
}

// eachAwaiting visits the followers that could take entries, with the index they need next.
func (l *leadership) eachAwaiting(visit func(f *follower, next uint64)) {
	l.r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if f := l.follower(rpc.NodeID(id)); f != nil && l.hears(f) && !l.spares(f.node.id) {
			visit(f, p.Next)
		}
	})
}

// tellStragglers names the start of the log to the followers that need something earlier.
func (l *leadership) tellStragglers() {
	r := l.r
	l.eachAwaiting(func(f *follower, next uint64) {
		if base := r.log.base; next <= base {
			r.deliver(&pb.Message{
				Type: pb.MsgSnap.Enum(), To: &f.node.raftID, Term: &r.term, Index: &base,
				LogTerm: new(r.log.termAt(base)), Commit: &base,
			})
		}
	})
}

// reread brings back from disk the entries that raft has missed.
func (l *leadership) reread() {
	r, n, from := l.r, l.r.n, l.r.log.missed
	if l.rereading {
		return
	}
	if n.rereads >= maxRereads {
		n.awaitReread(l)
		return
	}
	r.log.missed = 0
	if from <= r.log.base || len(l.awaiting(from)) == 0 {
		return
	}
	var (
		log, route, bytes = n.journal.log, r.log.route(from), n.cfg.Limits.MessageBytes
		entries           []*pb.Entry
		err               error
	)
	n.note(EntriesReread)
	r.keepLog()
	n.rereads++
	l.rereading = true
	n.do(QueueReplay, func() { entries, err = readBack(log, route, from, bytes) }, func() {
		n.rereads--
		l.rereading = false
		n.resumeRereads()
		if err != nil && !errors.Is(err, wal.ErrTrimmed) {
			n.fail(err)
		}
		r.advance()
		if r.lead == l && len(entries) > 0 {
			l.offer(entries)
		}
	})
}

func (l *leadership) awaiting(index uint64) (followers []*follower) {
	l.eachAwaiting(func(f *follower, next uint64) {
		if next == index {
			followers = append(followers, f)
		}
	})
	return followers
}

// offer has raft send entries that were read back, by a response that it takes
// as a follower's wish for more.
func (l *leadership) offer(entries []*pb.Entry) {
	r := l.r
	for _, f := range l.awaiting(entries[0].GetIndex()) {
		r.log.reread = append(r.log.reread, entries)
		r.step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: &f.node.raftID, Term: new(r.term)})
	}
	if excess := len(r.log.reread) - len(l.followers); excess > 0 {
		r.log.reread = slices.Delete(r.log.reread, 0, excess)
	}
}

func (n *Node) awaitReread(l *leadership) {
	if !slices.Contains(n.rereadQueue, l.r) {
		n.rereadQueue = append(n.rereadQueue, l.r)
	}
}

func (n *Node) resumeRereads() {
	for len(n.rereadQueue) > 0 && n.rereads < maxRereads {
		r := n.rereadQueue[0]
		n.rereadQueue = n.rereadQueue[1:]
		if r.lead != nil && r.log.missed != 0 && !n.stopped {
			r.lead.reread()
		}
	}
}
