package core

import (
	"errors"
	"slices"
	"syscall"

	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/multiraft/snapshot"
	"github.com/harborlight/tidemark/internal/multiraft/wal"
)

const (
	// At most maxSnapshots are written at a time. One that is due only because of its age starts only while
	// fewer than maxPeriodicSnapshots are running.
	maxPeriodicSnapshots = 2
	maxSnapshots         = 4

	snapshotRetryTicks ticks = 20
	// longestSnapshotGap bounds periodicGap on a node with few replicas.
	longestSnapshotGap ticks = 30
)

// snapshotSchedule says when a replica's next snapshot is due: at a time, or when the WAL has grown to an
// offset, whichever comes first. Replicas start at random points of both intervals, so their snapshots
// stay spread out at any load.
type snapshotSchedule struct {
	time      ticks
	offset    wal.Offset
	notBefore ticks
}

func (n *Node) scheduleIn(fraction float64) snapshotSchedule {
	limits := n.cfg.Limits
	return snapshotSchedule{
		time:   n.now + ticks(fraction*float64(ticksIn(limits.SnapshotInterval))),
		offset: n.wal.end() + wal.Offset(fraction*float64(n.walLimit()/2)),
	}
}

// walLimit is the size of the WAL at which proposals are refused. If it were the same for every node, one with twice
// the data would take snapshots of twice the cost twice as often.
func (n *Node) walLimit() int64 { return max(n.cfg.Limits.WALBytes, 2*n.wal.wanted) }

// shortOfSpace reports whether the oldest WAL segment should be deleted as soon as possible.
func (n *Node) shortOfSpace() bool {
	return n.health&diskFull != 0 || n.wal.bytes() > n.walLimit()*3/4
}

// planSnapshots picks the replicas that take a snapshot next: first those that keep the WAL from being
// trimmed, then the longest overdue, and then those whose snapshot would free the most memory.
func (n *Node) planSnapshots() {
	w := &n.wal
	running := 0
	unsaved := int64(0)
	w.wanted = 0
	for _, r := range n.replicaList {
		m := &r.machine
		w.wanted += m.logPerSnapshot
		if m.writingSnapshot || (m.snapshotDue && m.applied >= r.members.Index) {
			running++
		}
		if m.state == machineOpen && !m.snapshotDue {
			unsaved += m.unsaved
		}
	}
	urgent := n.shortOfSpace() && len(w.segments) > 1
	for ; running < maxSnapshots; running++ {
		var next, largest *replica
		for _, r := range n.replicaList {
			m := &r.machine
			if m.state != machineOpen || m.snapshotDue || m.writingSnapshot || m.applied <= m.snapshotIndex || n.now < m.schedule.notBefore {
				continue
			}
			if urgent && r.snapshotWouldFree(w.segments[1].start) {
				next = r
				break
			}
			if m.unsaved > 0 && (largest == nil || m.unsaved > largest.machine.unsaved) {
				largest = r
			}
			due := w.end() >= m.schedule.offset || (n.now >= max(m.schedule.time, n.periodicFrom) && running < maxPeriodicSnapshots)
			if due && (next == nil || m.schedule.offset < next.machine.schedule.offset) {
				next = r
			}
		}
		if limit := n.unsavedLimit(); next == nil && largest != nil && limit > 0 && unsaved > limit {
			next = largest
			largest.machine.forMemory = true
		}
		if next == nil {
			return
		}
		if n.now >= next.machine.schedule.time {
			n.periodicFrom = n.now + n.periodicGap()
		}
		unsaved -= next.machine.unsaved
		next.machine.snapshotDue = true
		next.markDirty()
	}
}

// periodicGap is the least time between two snapshots that are due only because of their age. A bulk load has all replicas
// take theirs together, and they would then fall due together for good. This spreads them over half of the interval.
func (n *Node) periodicGap() ticks {
	return min(ticksIn(n.cfg.Limits.SnapshotInterval)/ticks(2*len(n.replicaList)), longestSnapshotGap)
}

// snapshotWouldFree reports whether, after a snapshot now, the replica would no longer need the WAL before
// a segment.
func (r *replica) snapshotWouldFree(segment wal.Offset) bool {
	m := &r.machine
	last := r.log.lastBefore(segment)
	return last > m.snapshotIndex && m.applied >= min(r.commit, last)
}

// takeSnapshot captures the machine as it is, and writes it out in the background.
func (r *replica) takeSnapshot() {
	m := &r.machine
	manifest := snapshot.Manifest{Index: m.applied, Term: r.log.termAt(m.applied), Members: r.members, Generation: m.generation}
	manifest.Terms = r.termsThrough(m.applied)
	open := m.open
	known := m.files
	folder := r.folder
	waiting := m.snapshotWaiters
	// Old files may be deleted unless a transfer is reading them. A transfer that begins later waits for a
	// later snapshot, so it needs none of them.
	sweep := m.pins == 0
	m.snapshotDue = false
	m.writingSnapshot = true
	m.snapshotWaiters = nil
	m.unsaved = 0
	var (
		write func() (Snapshot, error)
		err   error
	)
	r.startMachineJob(QueueApply, func() { write, err = capture(open) }, func() {
		if err != nil {
			r.halt(manifest.Index, err)
		}
		r.n.startJob(QueueSnapshot, func() {
			if err == nil {
				err = crashguard.Catch(func() error { return writeSnapshot(folder, &manifest, write, known) })
			}
			if err == nil && sweep {
				err = folder.Sweep(manifest)
			}
		}, func() {
			r.snapshotWritten(manifest, err)
			// A write that has panicked may have been swapping the machine's memory for its new files.
			if m.state == machineOpen && isPanic(err) {
				r.halt(m.applied, err)
			}
			for _, done := range waiting {
				done(manifest, err)
			}
		})
	})
}

func writeSnapshot(
	folder snapshot.Folder, manifest *snapshot.Manifest, write func() (Snapshot, error), known []snapshot.File,
) error {
	written, err := write()
	if err != nil {
		return err
	}
	manifest.State = written.State
	manifest.Files, err = folder.Describe(manifest.Generation, written.Files, slices.Concat(written.Sums, known))
	if err != nil {
		return err
	}
	return folder.Commit(*manifest)
}

func (r *replica) snapshotWritten(manifest snapshot.Manifest, err error) {
	n, m := r.n, &r.machine
	m.writingSnapshot = false
	r.markDirty()
	if err != nil {
		n.observe(SnapshotFailed)
		n.failOnIOError(err)
		if m.schedule.notBefore == 0 {
			n.cfg.Logger.Warn("could not write a snapshot; will try again", "group", r.group, "error", err)
		}
		m.schedule.notBefore = n.now + snapshotRetryTicks
		return
	}
	n.observe(SnapshotTaken)
	m.snapshotIndex = manifest.Index
	m.terms = manifest.Terms
	m.files = manifest.Files
	m.bytes = manifest.Bytes()
	m.schedule = n.scheduleIn(1)
	if m.forMemory {
		// During a bulk load every replica takes a snapshot at about the same time, so spread them out again.
		m.forMemory = false
		m.schedule = n.scheduleIn(n.cfg.Rand.Float64())
	}
	n.planSnapshots()
}

// failOnIOError stops the node if the device has reported an error. After a failed sync, nothing that was
// written before it can be trusted to be on disk.
func (n *Node) failOnIOError(err error) {
	if errors.Is(err, syscall.EIO) {
		n.fail(err)
	}
}

// trim releases the oldest WAL segments once no replica here would have to replay them. Unless space is
// short, it keeps them for Limits.Retention, so that a briefly absent follower needs no snapshot.
func (n *Node) trim() {
	w := &n.wal
	limits := n.cfg.Limits
	for len(w.segments) > 1 {
		next := w.segments[1]
		urgent := n.shortOfSpace()
		if n.now-next.opened < ticksIn(limits.Retention) && w.bytes() <= n.walLimit()/2 && !urgent {
			return
		}
		needed := false
		for _, r := range n.replicaList {
			needed = r.needsLogBefore(next.start, urgent) || needed
		}
		if needed {
			return
		}
		for _, r := range n.replicaList {
			if r.raft != nil {
				r.log.compact(r.log.lastBefore(next.start))
			}
		}
		// The files are deleted after this group commit, which holds the records that replace them.
		w.segments = w.segments[1:]
		w.filling.trim = next.start
		w.filling.writeIfEmpty = true
		n.observe(WALTrimmed)
	}
}

// needsLogBefore reports whether the replica still needs the WAL before a segment. If uncommitted entries
// lie there, it copies them to the newest segment, since they may stay uncommitted for a long time.
func (r *replica) needsLogBefore(segment wal.Offset, urgent bool) bool {
	if r.raft == nil {
		return false
	}
	if r.log.lastBefore(segment) > r.commit {
		r.n.observe(TailRewritten)
		r.saveEntries(r.commit + 1)
	}
	m := &r.machine
	last := r.log.lastBefore(segment)
	if last > r.raftCommit && r.leading == nil {
		// These entries are committed, but no leader has been there to tell raft so. Restarting it does.
		r.startRaft()
	}
	switch {
	case last == r.log.base:
		return false
	case last > r.raftCommit:
		return true
	case m.haltedAt != 0 && last > m.snapshotIndex:
		// Every replica may have halted at the same entry, and then the log is the only copy of
		// what was acknowledged since the snapshot.
		r.carryLog()
	case urgent:
		// Only a machine that cannot be opened gives up its log.
		return last > m.snapshotIndex && (m.state != machineDamaged || m.busy || m.isPaused())
	}
	return last > m.snapshotIndex || r.n.now < r.keepUntil
}

// keepLog delays trimming, while there is space, because another replica is catching up from this one.
// Otherwise it could finish a slow transfer only to need another.
func (r *replica) keepLog() { r.keepUntil = r.n.now + 2*receiveRetryTicks }
