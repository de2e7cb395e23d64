package core

import (
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/multiraft/wal"
)

// This file keeps a node's return from hurting the writes that the others carry. Its leaders send it what it has missed
// at a bounded rate, and it gets no group back until all its machines have caught up. Config.Pace bounds the applying.
//
// Invariant: a follower always gains on its leaders, since each may send it twice all that the leader's node logs meanwhile.
// A follower without which its group has no majority is not paced. See journal/death-and-return.md.

const (
	// Beyond that, a node sends so many bytes of old entries a second: the first if it has time to spare, and else the second.
	spareCatchUpRate, busyCatchUpRate = 64 << 20, 4 << 20
	// busySnapshotSlowdown divides Limits.SnapshotBytesPerSecond while a snapshot's source is busy.
	busySnapshotSlowdown = 4
)

// rereadBudget is a token bucket for the entries that a node reads back for its followers.
type rereadBudget struct {
	bytes int64
	// logged is where the WAL ended at the last tick.
	logged wal.Offset
}

func (n *Node) tickRereadBudget() {
	b := &n.rereadBudget
	rate := int64(spareCatchUpRate)
	if n.health&cpuBusy != 0 {
		rate = busyCatchUpRate
	}
	allowance := rate/int64(ticksIn(time.Second)) + 2*int64(n.wal.end()-b.logged)
	b.bytes, b.logged = min(b.bytes, 0)+allowance, n.wal.end()
	n.resumeRereads()
}

// mayReread reports whether a read of old entries may begin now.
func (l *leaderState) mayReread() bool {
	n := l.r.n
	return n.rereads < maxCatchUpReads && (n.rereadBudget.bytes > 0 || l.critical || l.awaitsStraggler())
}

// awaitsStraggler reports whether the followers that keep up are too few for a majority.
func (l *leaderState) awaitsStraggler() bool {
	keepingUp := 1
	for _, f := range l.followers {
		alive := l.isActive(f) && l.r.n.isActive(f.peer)
		if f.votes && alive && f.stored+1 >= l.r.log.tailStart() {
			keepingUp++
		}
	}
	return keepingUp < l.r.members.Majority()
}

func (n *Node) awaitReread(l *leaderState) {
	if !l.r.awaitsReread {
		l.r.awaitsReread = true
		n.rereadQueue = append(n.rereadQueue, l.r)
	}
}

// resumeRereads begins those of the waiting reads that may, in order.
func (n *Node) resumeRereads() {
	n.rereadQueue = slices.DeleteFunc(n.rereadQueue, func(r *replica) bool {
		wanted := r.leading != nil && r.log.missed != 0 && !n.stopped
		r.awaitsReread = wanted && !r.leading.mayReread()
		if r.awaitsReread {
			r.keepLog() // Or the wait could cost the follower a snapshot.
		} else if wanted {
			r.leading.reread()
		}
		return !r.awaitsReread
	})
}

// chargeChunk takes a part of a snapshot from the node's budget for those.
func (rx *snapshotReceiver) chargeChunk(bytes int64) {
	if rx.from.health&cpuBusy != 0 {
		bytes *= busySnapshotSlowdown
	}
	rx.r.n.receiveBudget -= bytes
}

// isCatchingUp reports whether the replica has been away, and is still getting or applying what it has missed.
func (r *replica) isCatchingUp() bool {
	m := &r.machine
	if !r.active() || !r.hasLiveLeader() || !m.usable() {
		return false
	}
	return r.n.now < min(m.backAt, m.pacedUntil) && (!m.replayed || !m.current)
}

// isRestarting reports whether the replica's group may be going on without it, and it is too early to have heard so.
func (r *replica) isRestarting() bool {
	return r.n.startSyncSeq > 0 && r.n.now < diskCheckTicks && len(r.members.Voters) > 1
}
