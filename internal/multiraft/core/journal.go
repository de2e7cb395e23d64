package core

import (
	"errors"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harborlight/tidemark/internal/multiraft/wal"
)

const (
	// stallTicks is how long a write may take before the disk counts as stalled.
	stallTicks ticks = 15
	// segmentsPerAge cuts a quiet log into pieces, so that it can be trimmed too.
	segmentsPerAge = 5
	// keptBuffer is the largest batch whose memory is used again.
	keptBuffer = 16 << 20
)

// journal is the node's end of the write-ahead log. One round is filled while
// the one before is written, so a round is as large as the disk is slow.
type journal struct {
	log      *wal.Log
	filling  *round
	writing  *round
	spare    *round
	synced   wal.Offset
	segments []segment // oldest first; the last takes the records
	entries  bool      // the last segment holds some

	writeBegan ticks
	outOfRoom  bool // the write failed, and is tried again
	retrying   bool // at the next tick
	free       int64

	trimTo, trimmed wal.Offset
	trimming        bool
}

// begun reports whether this disk's first records are durable.
func (j *journal) begun() bool { return j.synced > 0 }

type segment struct {
	start  wal.Offset
	opened ticks
}

// round is a batch of records, and what waits for it to be durable.
type round struct {
	batch    *wal.Batch
	promises bool // holds something that peers will rely on
	urgent   bool // is written even if it is empty
	trim     wal.Offset
	held     []held
	readable []readable
}

// held is a message that vouches for records of its replica.
type held struct {
	r    *replica
	raft *raft.RawNode
	msg  *pb.Message
}

// readable is a mark that may be followed once its round is durable.
type readable struct {
	r    *replica
	mark mark
}

func (n *Node) openJournal(log *wal.Log, end wal.Offset) {
	n.startProgress = n.progress
	n.syncedProgress = n.progress
	n.journal = journal{log: log, synced: end, filling: &round{batch: wal.NewBatch(end, nil)}, free: -1}
	for _, start := range log.Segments() {
		if start < end {
			n.journal.segments = append(n.journal.segments, segment{start: start})
		}
	}
	n.openSegment()
}

// openSegment begins a segment with all the state that is not entries, so that
// older segments matter only for those. The filling round must be empty.
func (n *Node) openSegment() {
	j := &n.journal
	j.filling.batch.OpenSegment()
	j.segments = append(j.segments, segment{j.filling.batch.Start(), n.now})
	j.entries = false
	for _, r := range n.order {
		if r.existed {
			r.saveState()
		}
	}
	j.filling.batch.Add(progressRecord{node: n.cfg.Self, progress: n.progress}.append)
	for _, nb := range n.neighbours {
		n.saveProgress(nb)
	}
}

func (n *Node) segmentIsDone() bool {
	j := &n.journal
	limits := n.cfg.Limits
	current := j.segments[len(j.segments)-1]
	size := int64(j.end() - current.start)
	return size >= limits.SegmentBytes ||
		(j.entries && n.now-current.opened >= ticksIn(limits.SnapshotInterval)/segmentsPerAge) ||
		(j.entries && n.condition&full != 0 && size >= limits.Headroom/4)
}

func (j *journal) end() wal.Offset { return j.filling.batch.End() }
func (j *journal) bytes() int64    { return int64(j.end() - j.segments[0].start) }
func (j *journal) unsynced() int64 { return int64(j.end() - j.synced) }

func (n *Node) saveProgress(nb *neighbour) {
	n.journal.filling.batch.Add(progressRecord{nb.id, nb.life, nb.progress}.append)
	nb.savedProgress = nb.progress
}

// saveState logs all of the replica but its entries.
func (r *replica) saveState() {
	record := stateRecord{r.group, r.term, r.vote, r.commit, r.log.last, r.log.termAt(r.log.last), r.members}
	r.n.journal.filling.batch.Add(record.append)
	r.existed = true
	r.savedCommit = r.commit
}

// saveEntries logs the entries from first on, which are in memory.
func (r *replica) saveEntries(first uint64) {
	j, l := &r.n.journal, &r.log
	record := entriesRecord{r.group, r.commit, l.newest, first, l.termAt(first - 1)}
	ref := j.filling.batch.Add(func(b []byte) []byte { return record.append(b, l.from(first)) })
	l.filed(first, ref, j.segments[len(j.segments)-1].start)
	j.filling.readable = append(j.filling.readable, readable{r, mark{r.commit + 1, ref}})
	j.entries = true
	r.savedCommit = r.commit
}

// promise makes the replica's coming answers wait for what it has just logged.
func (r *replica) promise() {
	j := &r.n.journal
	r.promised = j.end()
	j.filling.promises = j.filling.promises || r.vouched
}

// kept reports whether all that the replica has promised is durable.
func (r *replica) kept() bool { return r.promised <= r.n.journal.synced }

// hold delivers a message once all that the replica has promised is durable.
func (r *replica) hold(m *pb.Message) {
	switch j := &r.n.journal; {
	case r.kept():
		r.deliver(m)
	case r.promised > j.filling.batch.Start():
		j.filling.held = append(j.filling.held, held{r, r.raft, m})
	default:
		j.writing.held = append(j.writing.held, held{r, r.raft, m})
	}
}

// writeRound hands the filling round to the disk, if that is free.
func (n *Node) writeRound() {
	j := &n.journal
	if j.writing != nil || n.err != nil || (j.filling.batch.Empty() && !j.filling.urgent) {
		return
	}
	if j.filling.promises {
		n.progress++
		j.filling.batch.Add(progressRecord{node: n.cfg.Self, progress: n.progress}.append)
	}
	for _, nb := range n.neighbours {
		if nb.progress != nb.savedProgress {
			n.saveProgress(nb)
		}
	}
	j.writing = j.filling
	j.filling = j.spare
	j.spare = nil
	j.writeBegan = n.now
	if j.filling == nil {
		j.filling = &round{batch: wal.NewBatch(j.writing.batch.End(), nil)}
	} else {
		j.filling.batch = wal.NewBatch(j.writing.batch.End(), j.filling.batch.Release())
	}
	n.write()
	if n.segmentIsDone() && !n.stopped {
		n.openSegment()
	}
}

func (n *Node) write() {
	log := n.journal.log
	fsys := n.cfg.FS
	batch := n.journal.writing.batch
	var (
		free int64
		err  error
	)
	n.do(QueueWAL, func() {
		err = log.Write(batch)
		if err == nil {
			free, err = fsys.Free()
		}
	}, func() { n.written(free, err) })
}

func (n *Node) written(free int64, err error) {
	j := &n.journal
	j.free, j.outOfRoom = free, errors.Is(err, wal.ErrNoRoom)
	switch {
	case j.outOfRoom:
		n.note(WALOutOfSpace)
		j.retrying = true
	case err != nil:
		n.fail(err)
	default:
		n.finishRound()
	}
	n.assess()
}

func (n *Node) finishRound() {
	j := &n.journal
	done := j.writing
	j.writing, j.synced, n.syncedProgress = nil, done.batch.End(), n.progress
	j.trimTo = max(j.trimTo, done.trim)
	n.deleteSegments()
	for _, m := range done.readable {
		if l := &m.r.log; m.mark.before > l.durable.before && m.mark.before <= l.last+1 {
			l.durable = m.mark
		}
	}
	for _, h := range done.held {
		if h.r.raft == h.raft {
			h.r.deliver(h.msg)
		}
	}
	if len(done.batch.Release()) <= keptBuffer {
		clear(done.held)
		*done = round{batch: done.batch, held: done.held[:0], readable: done.readable[:0]}
		j.spare = done
	}
}

// deleteSegments is a job apart, as deleting a large file takes longer than a round.
func (n *Node) deleteSegments() {
	j := &n.journal
	if j.trimming || j.trimmed == j.trimTo {
		return
	}
	log, to := j.log, j.trimTo
	var err error
	j.trimming = true
	n.do(QueueTransfer, func() { err = log.Trim(to) }, func() {
		j.trimming = false
		j.trimmed = to
		if err != nil {
			n.fail(err)
			return
		}
		n.deleteSegments()
	})
}

func (n *Node) tickJournal() {
	j := &n.journal
	if j.retrying {
		j.retrying = false
		n.write()
	}
	if j.filling.batch.Empty() && n.segmentIsDone() {
		n.openSegment()
	}
	for _, nb := range n.neighbours {
		j.filling.urgent = j.filling.urgent || (nb.progress != nb.savedProgress && n.now-j.writeBegan >= pulseTicks)
	}
	if j.writing == nil && n.now-j.writeBegan >= pulseTicks && n.now%pulseTicks == 0 {
		n.measureFree()
	}
}

// measureFree notices a disk that fills or empties while nothing is written.
func (n *Node) measureFree() {
	fsys := n.cfg.FS
	free := n.journal.free
	n.do(QueueTransfer, func() {
		if measured, err := fsys.Free(); err == nil {
			free = measured
		}
	}, func() { n.journal.free = free })
}
