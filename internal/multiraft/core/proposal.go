package core

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harborlight/tidemark/internal/rpc"
)

// proposalTicks is how long a proposal may wait for a majority.
const proposalTicks ticks = 100

type proposal struct {
	entry  []byte
	done   func(result any, err error)
	bytes  int64
	since  ticks
	index  uint64
	result any
}

// Propose queues an entry until the next Flush. done is called exactly once.
func (n *Node) Propose(g Group, entry []byte, done func(result any, err error)) {
	const overhead = 256
	r := n.replicas[g]
	bytes := int64(len(entry)) + overhead
	limit := n.cfg.Limits.PendingBytes
	switch {
	case len(entry) == 0 || len(entry) > MaxEntry:
		done(nil, ErrEntrySize)
	case r == nil || !r.active():
		done(nil, &NotLeader{})
	case r.lead == nil:
		done(nil, &NotLeader{Leader: r.leader})
	case r.lead.pendingBytes > limit/8 || (n.pendingBytes > limit && r.lead.pendingBytes > 0):
		done(nil, ErrBusy)
	default:
		l := r.lead
		if len(l.queue) == 0 {
			n.proposing = append(n.proposing, r)
		}
		if l.pendingBytes > 0 {
			n.overlaps++
		}
		l.queue = append(l.queue, proposal{entry: entry, done: done, bytes: bytes, since: n.now})
		l.pendingBytes += bytes
		n.pendingBytes += bytes
		n.queued++
	}
}

// Queued returns how many proposals have come since the last Flush.
func (n *Node) Queued() int { return n.queued }

// Overlaps returns how many of those came while their group had another under way.
func (n *Node) Overlaps() int { return n.overlaps }

// Flush appends the queued proposals of all groups, so that they share one
// write, one sync and one envelope to each peer.
func (n *Node) Flush() {
	for _, r := range n.proposing {
		r.advance()
		if r.lead != nil {
			r.lead.flush()
		}
	}
	n.proposing = n.proposing[:0]
	n.queued = 0
	n.overlaps = 0
}

func (l *leadership) flush() {
	if len(l.queue) == 0 || l.handover != nil {
		return
	}
	if err := l.refusal(); err != nil {
		l.finish(l.queue, err)
	} else {
		l.append(l.queue)
	}
	clear(l.queue)
	l.queue = l.queue[:0]
}

// refusal says why no entry should be added now: this node, or too many of the
// others, couldn't store it.
func (l *leadership) refusal() error {
	r, n := l.r, l.r.n
	trouble := n.condition & l.burdens()
	if trouble == 0 && l.unburdened(0) < r.members.Majority() {
		for _, f := range l.followers {
			trouble |= f.node.condition & l.burdens()
		}
	}
	switch {
	case trouble&full != 0 || n.journal.outOfRoom:
		return ErrDiskFull
	case trouble != 0 || r.machine.state == machineDamaged:
		return ErrBusy
	}
	return nil
}

func (l *leadership) burdens() condition {
	if l.vital {
		return flooded
	}
	return burdened
}

// unburdened counts the voters, other than one, that are heard from and can take entries.
func (l *leadership) unburdened(except rpc.NodeID) int {
	count := 1
	for _, f := range l.followers {
		if f.votes && f.node.id != except && l.hears(f) && f.node.condition&l.burdens() == 0 {
			count++
		}
	}
	return count
}

// spares reports whether a follower is left without entries, because it has no
// room for them and a majority can do without it.
func (l *leadership) spares(id rpc.NodeID) bool {
	f := l.follower(id)
	return f != nil && f.node.condition&l.burdens() != 0 && l.unburdened(id) >= l.r.members.Majority()
}

// append gives proposals to raft, whose output so far must have been taken.
func (l *leadership) append(proposals []proposal) {
	r := l.r
	slab, entries := make([]pb.Entry, len(proposals)), make([]*pb.Entry, len(proposals))
	for i := range proposals {
		p := &proposals[i]
		slab[i].Data, entries[i] = p.entry, &slab[i]
		p.entry = nil
		p.index = r.log.last + 1 + uint64(i)
	}
	if r.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: &r.n.raftID, Entries: entries}) != nil {
		l.finish(proposals, &NotLeader{})
		return
	}
	l.waiting = append(l.waiting, proposals...)
	r.touch()
}

// record keeps the results of the entries from an index on for their proposers.
func (l *leadership) record(from uint64, results []any) {
	for i := range l.waiting {
		p := &l.waiting[i]
		if p.index >= from+uint64(len(results)) {
			return
		} else if p.index >= from {
			p.result = results[p.index-from]
		}
	}
}

// acknowledge completes the proposals that every later read will see.
func (l *leadership) acknowledge() {
	if len(l.waiting) == 0 {
		return
	}
	through := min(l.known(), l.r.machine.applied)
	l.finishWhile(nil, func(p *proposal) bool { return p.index <= through })
}

func (l *leadership) finishWhile(err error, over func(*proposal) bool) {
	count := 0
	for count < len(l.waiting) && over(&l.waiting[count]) {
		count++
	}
	if count > 0 {
		l.finish(l.waiting[:count], err)
		l.waiting = slices.Delete(l.waiting, 0, count)
	}
}

func (l *leadership) finish(proposals []proposal, err error) {
	for _, p := range proposals {
		l.pendingBytes -= p.bytes
		l.r.n.pendingBytes -= p.bytes
		if err != nil {
			p.result = nil
		}
		p.done(p.result, err)
	}
}
