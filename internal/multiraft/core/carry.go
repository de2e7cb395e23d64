package core

import (
	"errors"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harborlight/tidemark/internal/multiraft/wal"
)

// A halted replica takes no snapshot, so its entries would keep the WAL from being trimmed until that refuses the writes
// of all groups. They are therefore carried forward: read back, and written again to the newest segment.
//
// Invariant: all of a replica's entries are carried in one group commit. A record replaces the log from its first entry
// on, so a crash between two commits would cut the log short.

const (
	// A replica's entries pass through memory together, so they may have only this part of the WAL's limit.
	carriedShareOfOne = 32
	// If all that is carried had more than this part, the node would do little but carry it.
	carriedShareOfAll = 4
)

// carryLog begins to carry a halted replica's entries, unless another replica's are on their way. Too many are salvaged first.
func (r *replica) carryLog() {
	n, l, m := r.n, &r.log, &r.machine
	room := n.walLimit() / carriedShareOfAll
	for _, other := range n.replicaList {
		if other != r && other.machine.haltedAt != 0 {
			room -= other.machine.haltedBytes
		}
	}
	room = min(room, n.walLimit()/carriedShareOfOne, n.wal.free/2)
	if m.haltedBytes > room && !m.salvageDue && r.maySalvage() {
		m.salvageDue = true
		r.markDirty()
	}
	if n.carrying || n.stopped || m.haltedBytes > room {
		return
	}
	var (
		log     = n.wal.log
		first   = max(l.base, m.snapshotIndex) + 1
		marks   = l.marksUpTo(first, len(l.marks)+1)
		entries []*pb.Entry
		err     error
	)
	n.carrying = true
	n.startJob(QueueTransfer, func() { entries, err = readBack(log, marks, first, room+1) }, func() {
		n.carrying = false
		if err != nil && !errors.Is(err, wal.ErrTrimmed) {
			n.fail(err)
		}
		if err != nil || r.raft == nil || m.haltedAt == 0 || first <= l.base || n.stopped {
			return
		}
		if m.haltedBytes = sizeOf(entries); m.haltedBytes <= room {
			r.rewriteLog(first, entries)
		}
	})
}

// rewriteLog takes committed entries that were read back, and writes the log again from the first of them on. It does
// nothing if the log has moved on meanwhile.
func (r *replica) rewriteLog(first uint64, read []*pb.Entry) {
	l := &r.log
	evicted := l.tailStart() - min(first, l.tailStart())
	if evicted > uint64(len(read)) || first > l.last || l.newest.At >= r.n.wal.synced {
		return
	}
	// The entries stay in memory until their new records can be read.
	l.tail = slices.Concat(read[:evicted], l.tail)
	l.tailBytes = sizeOf(l.tail)
	l.durable.before = min(l.durable.before, first)
	for first <= l.last {
		part := limitSize(l.from(first), spanBytes)
		r.saveRecord(first, part)
		first += uint64(len(part))
	}
}
