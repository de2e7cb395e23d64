package core

import (
	"errors"
	"syscall"

	"github.com/harborlight/tidemark/internal/multiraft/snapshot"
	"github.com/harborlight/tidemark/internal/multiraft/wal"
)

const (
	// Checkpoints at a time: those that are merely old, and those that free space.
	idleCheckpoints    = 2
	pressedCheckpoints = 4

	checkpointRetryTicks ticks = 20
)

// schedule says when a machine's next checkpoint is due, on two clocks: time,
// and the growth of the write-ahead log. Replicas start at random points of
// both, and so their checkpoints stay spread out at any load.
type schedule struct {
	time      ticks
	offset    wal.Offset
	notBefore ticks
}

func (n *Node) scheduleIn(fraction float64) schedule {
	limits := n.cfg.Limits
	return schedule{
		time:   n.now + ticks(fraction*float64(ticksIn(limits.SnapshotInterval))),
		offset: n.journal.end() + wal.Offset(fraction*float64(limits.WALBytes/2)),
	}
}

// shortOfSpace says that the oldest segment must go as soon as it can.
func (n *Node) shortOfSpace() bool {
	return n.condition&full != 0 || n.journal.bytes() > n.cfg.Limits.WALBytes*3/4
}

// planCheckpoints picks the machines that take a checkpoint next: first those
// that keep the log from being trimmed, then the longest overdue, then those that
// hoard the most memory.
func (n *Node) planCheckpoints() {
	j := &n.journal
	running := 0
	unsaved := int64(0)
	for _, r := range n.order {
		m := &r.machine
		if m.writing || (m.capture && m.applied >= r.members.Index) {
			running++
		}
		if m.state == machineOpen && !m.capture {
			unsaved += m.unsaved
		}
	}
	urgent := n.shortOfSpace() && len(j.segments) > 1
	for ; running < pressedCheckpoints; running++ {
		var next, largest *replica
		for _, r := range n.order {
			m := &r.machine
			if m.state != machineOpen || m.capture || m.writing || m.applied <= m.checkpointed || n.now < m.due.notBefore {
				continue
			}
			if urgent && r.checkpointWouldFree(j.segments[1].start) {
				next = r
				break
			}
			if m.unsaved > 0 && (largest == nil || m.unsaved > largest.machine.unsaved) {
				largest = r
			}
			due := j.end() >= m.due.offset || (n.now >= m.due.time && running < idleCheckpoints)
			if due && (next == nil || m.due.offset < next.machine.due.offset) {
				next = r
			}
		}
		if limit := n.cfg.Limits.UnsavedBytes; next == nil && largest != nil && limit > 0 && unsaved > limit {
			next = largest
			largest.machine.early = true
		}
		if next == nil {
			return
		}
		unsaved -= next.machine.unsaved
		next.machine.capture = true
		next.touch()
	}
}

// checkpointWouldFree reports whether a checkpoint now would end the replica's need of the log before a segment.
func (r *replica) checkpointWouldFree(segment wal.Offset) bool {
	m := &r.machine
	last := r.log.lastBefore(segment)
	return last > m.checkpointed && m.applied >= min(r.commit, last)
}

// takeCheckpoint captures the machine as it is, and writes it out in the background.
func (r *replica) takeCheckpoint() {
	m := &r.machine
	manifest := snapshot.Manifest{Index: m.applied, Term: r.log.termAt(m.applied), Members: r.members, Generation: m.generation}
	open := m.open
	known := m.files
	folder := r.folder
	waiting := m.awaitingCheckpoint
	// A loan made later waits for a later checkpoint, so it needs no file that this one sweeps.
	sweep := m.loans == 0
	m.capture = false
	m.writing = true
	m.awaitingCheckpoint = nil
	m.unsaved = 0
	var (
		write func() (Snapshot, error)
		err   error
	)
	r.work(QueueApply, func() { write = open.Capture() }, func() {
		r.n.do(QueueSnapshot, func() {
			err = writeCheckpoint(folder, &manifest, write, known)
			if err == nil && sweep {
				err = folder.Sweep(manifest)
			}
		}, func() {
			r.checkpointWritten(manifest, err)
			for _, done := range waiting {
				done(manifest, err)
			}
		})
	})
}

func writeCheckpoint(
	folder snapshot.Folder, manifest *snapshot.Manifest, write func() (Snapshot, error), known []snapshot.File,
) error {
	written, err := write()
	if err != nil {
		return err
	}
	manifest.State = written.State
	manifest.Files, err = folder.Describe(manifest.Generation, written.Files, known)
	if err != nil {
		return err
	}
	return folder.Commit(*manifest)
}

func (r *replica) checkpointWritten(manifest snapshot.Manifest, err error) {
	n, m := r.n, &r.machine
	m.writing = false
	r.touch()
	if err != nil {
		n.note(SnapshotFailed)
		n.failIfBroken(err)
		if m.due.notBefore == 0 {
			n.cfg.Logger.Warn("could not write a checkpoint; will try again", "group", r.group, "error", err)
		}
		m.due.notBefore = n.now + checkpointRetryTicks
		return
	}
	n.note(SnapshotTaken)
	m.checkpointed, m.files, m.bytes, m.due = manifest.Index, manifest.Files, manifest.Bytes(), n.scheduleIn(1)
	if m.early {
		// A bulk load has every machine take one at about the same time.
		m.early, m.due = false, n.scheduleIn(n.cfg.Rand.Float64())
	}
	n.planCheckpoints()
}

// failIfBroken stops the node on an error of the device. After a failed sync,
// nothing that was written before it can be trusted to be there.
func (n *Node) failIfBroken(err error) {
	if errors.Is(err, syscall.EIO) {
		n.fail(err)
	}
}

// trim lets go of the old segments that no machine here would have to replay.
func (n *Node) trim() {
	j := &n.journal
	limits := n.cfg.Limits
	for len(j.segments) > 1 {
		next := j.segments[1]
		urgent := n.shortOfSpace()
		if n.now-next.opened < ticksIn(limits.Retention) && j.bytes() <= limits.WALBytes/2 && !urgent {
			return
		}
		needed := false
		for _, r := range n.order {
			needed = r.needsLogBefore(next.start, urgent) || needed
		}
		if needed {
			return
		}
		for _, r := range n.order {
			if r.raft != nil {
				r.log.forget(r.log.lastBefore(next.start))
			}
		}
		// The files go after this round, which holds the records that make them needless.
		j.segments = j.segments[1:]
		j.filling.trim = next.start
		j.filling.urgent = true
		n.note(WALTrimmed)
	}
}

// needsLogBefore reports whether the replica keeps older segments alive. If
// only entries that can't commit do, it moves them to the newest.
func (r *replica) needsLogBefore(segment wal.Offset, urgent bool) bool {
	if r.raft == nil {
		return false
	}
	if r.log.lastBefore(segment) > r.commit {
		r.n.note(TailRewritten)
		r.saveEntries(r.commit + 1)
	}
	m := &r.machine
	last := r.log.lastBefore(segment)
	if last > r.handed && r.lead == nil {
		// Raft has long had no leader to tell it of these commits.
		r.start()
	}
	switch {
	case last == r.log.base:
		return false
	case last > r.handed:
		return true
	case urgent && m.haltedAt == 0:
		// Every replica may have halted at the same entry, and then the log is the only copy of
		// what was acknowledged since the checkpoint. So only a damaged machine gives it up.
		return last > m.checkpointed && (m.state != machineDamaged || m.busy)
	}
	return last > m.checkpointed || r.n.now < r.keepUntil
}

// keepLog holds on to the log, while there is space, for a replica that is
// catching up. Otherwise one slow transfer would only lead to the next.
func (r *replica) keepLog() { r.keepUntil = r.n.now + 2*fetchRepeatTicks }
