package core

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
)

const (
	readRetryTicks ticks = 3
	// barrierTicks is how long a barrier waits for a leader.
	barrierTicks ticks = 20
)

// reads asks the leader for read indexes. Requests are numbered, and an answer
// serves whoever began to wait before its request was sent.
type reads struct {
	born     uint64 // the first request of this replica
	countsAt uint64 // the first answer; 0 until then
	barriers []barrier

	asked   uint64 // the request in flight, if any
	askedAt ticks
}

type barrier struct {
	request uint64
	since   ticks
	done    func(index uint64, err error)
}

// counts reports whether the replica knows at least all that it may have told a
// leader it knew, before a crash or before it was deleted.
func (r *replica) counts() bool { return r.countsAt != 0 && r.commit >= r.countsAt }

// answersReads holds back a new leader, whose commit index may be too low. Raft
// does that too, but not when there is just one voter.
func (r *replica) answersReads() bool { return r.lead != nil && r.commit >= r.lead.from }

// Barrier calls done with an index at or past all that was committed before.
func (n *Node) Barrier(g Group, done func(index uint64, err error)) {
	r := n.replicas[g]
	if r == nil || !r.active() {
		done(0, ErrNoReplica)
		return
	}
	r.barriers = append(r.barriers, barrier{n.readRequests + 1, n.now, done})
	r.touch()
}

func (r *replica) wantsRead() bool { return r.countsAt == 0 || len(r.barriers) > 0 }

func (r *replica) requestRead() {
	if !r.wantsRead() || r.asked != 0 || !r.active() {
		return
	}
	r.advance()
	if r.leader == 0 || (r.lead != nil && !r.answersReads()) {
		return
	}
	n := r.n
	n.readRequests++
	r.asked = n.readRequests
	r.askedAt = n.now
	r.raft.ReadIndex(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, n.life), r.asked))
}

func (r *replica) readAnswered(answer raft.ReadState) {
	ctx := answer.RequestCtx
	if len(ctx) != 16 || binary.LittleEndian.Uint64(ctx) != r.n.life {
		return
	}
	request := binary.LittleEndian.Uint64(ctx[8:])
	if r.countsAt == 0 && request >= r.born {
		r.countsAt = answer.Index
	}
	r.finishBarriers(answer.Index, nil, func(b barrier) bool { return b.request <= request })
	if request == r.asked {
		r.asked = 0
		r.touch()
	}
}

func (r *replica) tickReads() {
	if !r.wantsRead() {
		r.asked = 0
		return
	}
	now := r.n.now
	r.finishBarriers(0, ErrNoLeader, func(b barrier) bool { return now-b.since >= barrierTicks })
	if now-r.askedAt >= readRetryTicks {
		r.asked = 0
		r.touch()
	}
}

func (r *replica) failReads(err error) { r.finishBarriers(0, err, func(barrier) bool { return true }) }

func (r *replica) finishBarriers(index uint64, err error, over func(barrier) bool) {
	r.barriers = slices.DeleteFunc(r.barriers, func(b barrier) bool {
		if !over(b) {
			return false
		}
		b.done(index, err)
		return true
	})
}
