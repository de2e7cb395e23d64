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
	case r.leading == nil:
		done(nil, &NotLeader{Leader: r.leader})
	case r.leading.pendingBytes > limit/8 || (n.pendingBytes > limit && r.leading.pendingBytes > 0):
		done(nil, ErrBusy)
	default:
		l := r.leading
		if len(l.queue) == 0 {
			n.proposing = append(n.proposing, r)
		}
		l.queue = append(l.queue, proposal{entry: entry, done: done, bytes: bytes, since: n.now})
		l.pendingBytes += bytes
		n.pendingBytes += bytes
		n.queued++
	}
}

// ProposeInTerm is Propose, unless the group is in another term. A leader's queue ends with its term.
func (n *Node) ProposeInTerm(g Group, term uint64, entry []byte, done func(result any, err error)) {
	if r := n.replicas[g]; r != nil && r.term != term {
		done(nil, &NotLeader{})
		return
	}
	n.Propose(g, entry, done)
}

// Queued returns how many proposals have come since the last Flush.
func (n *Node) Queued() int { return n.queued }

// Flush appends the queued proposals of all groups, so that they share one
// write, one sync and one message batch to each peer.
func (n *Node) Flush() {
	for _, r := range n.proposing {
		r.drainReady()
		if r.leading != nil {
			r.leading.flush()
		}
	}
	n.proposing = n.proposing[:0]
	n.queued = 0
}

func (l *leaderState) flush() {
	if len(l.queue) == 0 || l.transfer != nil {
		return
	}
	if err := l.checkCapacity(); err != nil {
		l.finish(l.queue, err)
	} else {
		l.append(l.queue)
	}
	clear(l.queue)
	l.queue = l.queue[:0]
}

// checkCapacity returns an error if this node, or too many of the other voters, could not store more
// entries.
func (l *leaderState) checkCapacity() error {
	r, n := l.r, l.r.n
	problems := n.health & l.blockingHealth()
	if problems == 0 && l.writableVoters(0) < r.members.Majority() {
		for _, f := range l.followers {
			problems |= f.peer.health & l.blockingHealth()
		}
	}
	switch {
	case problems&diskFull != 0 || n.wal.outOfSpace:
		return ErrDiskFull
	case problems != 0 || r.machine.state == machineDamaged:
		return ErrBusy
	}
	return nil
}

// blockingHealth returns the problems that keep a node from taking this group's entries.
func (l *leaderState) blockingHealth() health {
	if l.critical {
		return walBacklogged
	}
	return cannotAppend
}

// writableVoters counts the leader and the other voters that are active and can take entries, except for
// one.
func (l *leaderState) writableVoters(except rpc.NodeID) int {
	count := 1
	for _, f := range l.followers {
		if f.votes && f.peer.id != except && l.isActive(f) && f.peer.health&l.blockingHealth() == 0 {
			count++
		}
	}
	return count
}

// withholdsFrom reports whether a follower is sent no entries, because it has no room for them and a
// majority can do without it.
func (l *leaderState) withholdsFrom(id rpc.NodeID) bool {
	f := l.follower(id)
	return f != nil && f.peer.health&l.blockingHealth() != 0 && l.writableVoters(id) >= l.r.members.Majority()
}

// append gives proposals to raft. It predicts their indexes, so drainReady must have been called before.
func (l *leaderState) append(proposals []proposal) {
	r := l.r
	slab, entries := make([]pb.Entry, len(proposals)), make([]*pb.Entry, len(proposals))
	for i := range proposals {
		p := &proposals[i]
		slab[i].Data = p.entry
		entries[i] = &slab[i]
		p.entry = nil
		p.index = r.log.last + 1 + uint64(i)
	}
	if r.input().Step(&pb.Message{Type: pb.MsgProp.Enum(), From: &r.n.raftID, Entries: entries}) != nil {
		l.finish(proposals, &NotLeader{})
		return
	}
	l.inflight = append(l.inflight, proposals...)
	r.markDirty()
}

// storeResults keeps the results of applying the entries from an index on, until their proposals are
// acknowledged.
func (l *leaderState) storeResults(from uint64, results []any) {
	for i := range l.inflight {
		p := &l.inflight[i]
		if p.index >= from+uint64(len(results)) {
			return
		} else if p.index >= from {
			p.result = results[p.index-from]
		}
	}
}

// acknowledge completes the proposals that every later read will see.
func (l *leaderState) acknowledge() {
	if len(l.inflight) == 0 {
		return
	}
	through := min(l.quorumCommit(), l.r.machine.applied)
	l.finishWhile(nil, func(p *proposal) bool { return p.index <= through })
}

func (l *leaderState) finishWhile(err error, over func(*proposal) bool) {
	count := 0
	for count < len(l.inflight) && over(&l.inflight[count]) {
		count++
	}
	if count > 0 {
		l.finish(l.inflight[:count], err)
		l.inflight = slices.Delete(l.inflight, 0, count)
	}
}

func (l *leaderState) finish(proposals []proposal, err error) {
	for _, p := range proposals {
		l.pendingBytes -= p.bytes
		l.r.n.pendingBytes -= p.bytes
		if err != nil {
			p.result = nil
		}
		p.done(p.result, err)
	}
}
