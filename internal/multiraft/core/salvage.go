package core

import (
	"errors"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/multiraft/snapshot"
	"github.com/harborlight/tidemark/internal/multiraft/wal"
)

// A halted replica's log may be too large to carry. But if an entry has halted it, all before that one could be applied.
// So it is salvaged: a fresh machine, which serves nobody, replays those and is saved. Only the rest need be carried.

// salvageRetry is long, since a failure may well be the bug again.
const salvageRetry = 10 * time.Minute

// maySalvage needs the members of that time, as snapshotIsNext does.
func (r *replica) maySalvage() bool {
	m := &r.machine
	return m.haltedInApply && m.applied > m.snapshotIndex && m.applied >= r.members.Index && r.log.base <= m.snapshotIndex &&
		r.n.now >= m.schedule.notBefore && m.pins == 0 && !m.writingSnapshot && !r.n.carrying && r.raft != nil
}

type salvageJob struct {
	open   opener
	group  Group
	folder snapshot.Folder
	log    *wal.Log
	marks  []walMark
	// from is the snapshot to begin with, and next the one to write.
	from, next snapshot.Manifest
}

func (r *replica) salvage() {
	n, m := r.n, &r.machine
	m.salvageDue = false
	if !r.maySalvage() {
		return
	}
	job := salvageJob{
		open: n.cfg.Open, group: r.group, folder: r.folder, log: n.wal.log, marks: r.log.marksUpTo(m.snapshotIndex+1, len(r.log.marks)+1),
		from: snapshot.Manifest{Index: m.snapshotIndex, Generation: m.generation},
		next: snapshot.Manifest{
			Index: m.applied, Term: r.log.termAt(m.applied), Terms: r.termsThrough(m.applied), Members: r.members, Generation: m.generation,
		},
	}
	var err error
	n.carrying = true
	r.startMachineJob(QueueReplay, func() { err = crashguard.Catch(job.run) }, func() {
		n.carrying = false
		if r.snapshotWritten(job.next, err); err != nil {
			m.schedule.notBefore = n.now + ticksIn(salvageRetry)
		} else {
			m.haltedBytes = 0
		}
	})
}

func (j *salvageJob) run() (err error) {
	if j.from.Index != emptyIndex {
		index := j.from.Index
		if j.from, err = j.folder.Read(); err != nil || j.from.Index != index {
			return errors.Join(err, errors.New("the snapshot is not the one that the log continues"))
		}
	}
	// Folder.Prepare would also delete another replica's snapshot that is on its way.
	if err := j.folder.Sweep(j.from); err != nil {
		return err
	}
	machine, err := j.open(j.group, j.folder.Dir(j.from.Generation), Snapshot{State: j.from.State, Files: j.from.Names()})
	if err != nil {
		return err
	}
	defer func() {
		// A snapshot that has been committed stands, whatever closing does.
		_ = crashguard.Catch(func() error {
			machine.Close()
			return nil
		})
	}()
	if err := j.replay(machine); err != nil {
		return err
	}
	return writeSnapshot(j.folder, &j.next, machine.Capture(), j.from.Files)
}

func (j *salvageJob) replay(machine StateMachine) error {
	next := j.from.Index + 1
	for _, mark := range j.marks {
		entries, err := readSpan(j.log, mark, next)
		if err != nil {
			return err
		}
		for _, e := range entries {
			if e.GetType() == pb.EntryNormal && len(e.Data) > 0 {
				if _, err := machine.Apply(next, e.Data); err != nil {
					return err
				}
			}
			if next++; next > j.next.Index {
				return nil
			}
		}
	}
	return errors.New("the entries that were applied are not yet on the disk")
}
