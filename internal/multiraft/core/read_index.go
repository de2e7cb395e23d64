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

// readIndexState requests read indexes from the leader, one at a time: once after a start (see
// positionValid), and for barriers. Requests are numbered, and a response serves every barrier that began
// before its request was sent.
type readIndexState struct {
	// firstRequest is the number of this replica's first request. Earlier ones were for a replica that has
	// been deleted.
	firstRequest uint64
	// startReadIndex is the first read index received, or 0 until then.
	startReadIndex uint64
	barriers       []barrier

	// inflightRequest is the number of the request in flight, or 0.
	inflightRequest uint64
	requestedAt     ticks
}

type barrier struct {
	request uint64
	since   ticks
	done    func(index uint64, err error)
}

// positionValid reports whether readers may rely on the replica's commit index. That index is acknowledged
// to the leader without being synced, so a crash or a deletion can lower it. Once it has reached a fresh
// read index, it is at least as high as any that was acknowledged before.
func (r *replica) positionValid() bool { return r.startReadIndex != 0 && r.commit >= r.startReadIndex }

// answersReads reports whether the replica leads and has committed an entry of its own term. Until then
// its commit index may be too low. Raft checks that too, but not when there is only one voter.
func (r *replica) answersReads() bool { return r.leading != nil && r.commit >= r.leading.termStart }

// Barrier calls done with an index at or past all that was committed before.
func (n *Node) Barrier(g Group, done func(index uint64, err error)) {
	r := n.replicas[g]
	if r == nil || !r.active() {
		done(0, ErrNoReplica)
		return
	}
	r.barriers = append(r.barriers, barrier{n.readRequests + 1, n.now, done})
	r.markDirty()
}

func (r *replica) wantsRead() bool { return r.startReadIndex == 0 || len(r.barriers) > 0 }

func (r *replica) requestRead() {
	if !r.wantsRead() || r.inflightRequest != 0 || !r.active() {
		return
	}
	r.drainReady()
	if r.leader == 0 || (r.leading != nil && !r.answersReads()) {
		return
	}
	n := r.n
	n.readRequests++
	r.inflightRequest = n.readRequests
	r.requestedAt = n.now
	r.input().ReadIndex(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, n.bootID), r.inflightRequest))
}

func (r *replica) readAnswered(answer raft.ReadState) {
	ctx := answer.RequestCtx
	if len(ctx) != 16 || binary.LittleEndian.Uint64(ctx) != r.n.bootID {
		return
	}
	request := binary.LittleEndian.Uint64(ctx[8:])
	if r.startReadIndex == 0 && request >= r.firstRequest {
		r.startReadIndex = answer.Index
	}
	r.finishBarriers(answer.Index, nil, func(b barrier) bool { return b.request <= request })
	if request == r.inflightRequest {
		r.inflightRequest = 0
		r.markDirty()
	}
}

func (r *replica) tickReads() {
	if !r.wantsRead() {
		r.inflightRequest = 0
		return
	}
	now := r.n.now
	r.finishBarriers(0, ErrNoLeader, func(b barrier) bool { return now-b.since >= barrierTicks })
	if now-r.requestedAt >= readRetryTicks {
		r.inflightRequest = 0
		r.markDirty()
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
