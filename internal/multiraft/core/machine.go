package core

import (
	"errors"
	"fmt"
	"io/fs"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/multiraft/snapshot"
	"github.com/harborlight/tidemark/internal/multiraft/wal"
	"github.com/harborlight/tidemark/internal/vfs"
)

const (
	// emptyIndex is where a new group's log begins, with an empty machine.
	emptyIndex = 1
	// applyMessages sizes one job of applying, in units of Limits.MessageBytes.
	applyMessages = 4
)

type machineState int

const (
	machineAbsent   machineState = iota
	machineUnopened              // is on disk
	machineOpen
	machineDamaged // must be fetched; the replica still logs and votes
)

// machine runs a replica's StateMachine, one job at a time. Only the write of a
// checkpoint overlaps with the others.
type machine struct {
	state   machineState
	open    StateMachine // lingers in other states until it has been closed
	busy    bool
	applied uint64
	// haltedAt is the committed entry that could not be applied, or 0. A halted machine is
	// in the state machineDamaged, but its checkpoint and its log are sound and must be kept.
	haltedAt uint64

	replayed bool // has caught up since it was opened
	current  bool // is no more than two ticks behind
	// The commit index at the last tick, and at the one before.
	tickCommit, earlierCommit uint64

	checkpointed, generation uint64
	files                    []snapshot.File
	bytes, unsaved           int64
	early                    bool // the checkpoint under way is to free memory
	due                      schedule
	capture, writing         bool
	awaitingCheckpoint       []func(snapshot.Manifest, error)
	loans                    int  // while there are any, no file is deleted
	erase                    bool // the folder is to be deleted
}

func (m *machine) usable() bool { return m.state == machineUnopened || m.state == machineOpen }

// work runs a job that has the machine to itself.
func (r *replica) work(q Queue, work, then func()) {
	r.machine.busy = true
	r.n.do(q, work, func() {
		r.machine.busy = false
		then()
		r.touch()
	})
}

// drive starts the machine's next job.
func (r *replica) drive() {
	m := &r.machine
	if len(m.awaitingCheckpoint) > 0 && (!m.usable() || r.n.stopped) {
		waiting := m.awaitingCheckpoint
		m.awaitingCheckpoint = nil
		for _, done := range waiting {
			done(snapshot.Manifest{}, ErrNoReplica)
		}
	}
	switch {
	case m.busy:
	case m.open != nil && (m.state != machineOpen || r.n.stopped):
		if open := m.open; !m.writing {
			m.open, m.capture = nil, false
			r.work(QueueReplay, open.Close, func() {})
		}
	case r.n.stopped:
	case m.erase:
		if folder := r.folder; r.fetch == nil {
			r.work(QueueSnapshot, func() { _ = folder.Erase() }, func() { r.machine = machine{loans: m.loans} })
		}
	case r.fetch != nil && r.fetch.complete:
		if !m.writing {
			r.install()
		}
	case m.state == machineUnopened && r.n.now >= m.due.notBefore && r.n.journal.begun():
		r.openMachine()
	case m.state != machineOpen:
	case r.checkpointIsNext():
		r.takeCheckpoint()
	case m.applied < r.commit && !r.suspended:
		r.apply()
	}
}

// checkpointIsNext waits for the last change of members to be applied, as the
// membership at earlier entries is no longer known.
func (r *replica) checkpointIsNext() bool {
	m := &r.machine
	return (m.capture || len(m.awaitingCheckpoint) > 0) && !m.writing && m.applied >= r.members.Index
}

// apply feeds the machine the next committed entries, from memory if it can.
func (r *replica) apply() {
	var (
		m       = &r.machine
		job     = applyJob{machine: m.open, view: r.view, from: m.applied + 1, collect: r.lead != nil}
		bytes   = applyMessages * r.n.cfg.Limits.MessageBytes
		applied = func() { r.applied(&job) }
	)
	if job.from >= r.log.tailStart() {
		job.entries = limit(r.log.from(job.from)[:r.commit-m.applied], uint64(bytes))
		r.work(QueueApply, job.run, applied)
		return
	}
	log, route := r.n.journal.log, r.log.route(job.from)
	r.work(QueueReplay, func() {
		job.entries, job.err = readBack(log, route, job.from, bytes)
		if job.err == nil {
			job.run()
		}
	}, applied)
}

type applyJob struct {
	machine StateMachine
	view    *view
	from    uint64
	entries []*pb.Entry
	collect bool
	results []any
	unsaved int64
	err     error // from reading the log
	// applyErr is why the entry after the last in entries could not be applied.
	applyErr error
}

func (j *applyJob) run() {
	if j.collect {
		j.results = make([]any, len(j.entries))
	}
	for i, e := range j.entries {
		if e.GetType() != pb.EntryNormal || len(e.Data) == 0 {
			continue
		}
		result, err := j.machine.Apply(e.GetIndex(), e.Data)
		if err != nil {
			j.applyErr = err
			j.entries = j.entries[:i]
			break
		}
		if j.collect {
			j.results[i] = result
		}
	}
	j.view.setApplied(j.from + uint64(len(j.entries)) - 1)
	if h, ok := j.machine.(UnsavedSizer); ok {
		j.unsaved = h.Unsaved()
	}
}

func (r *replica) applied(job *applyJob) {
	m := &r.machine
	if job.err != nil && (m.state == machineOpen || !errors.Is(job.err, wal.ErrTrimmed)) {
		r.n.fail(job.err)
	}
	m.applied = m.applied + uint64(len(job.entries))
	m.unsaved = job.unsaved
	if r.lead != nil {
		r.lead.record(job.from, job.results)
	}
	if job.applyErr != nil {
		r.halt(m.applied+1, job.applyErr)
	}
}

// halt stops serving from a machine that cannot apply a committed entry. The replica still logs and
// votes. It serves again if another replica has applied the entry and lends it a checkpoint.
func (r *replica) halt(index uint64, cause error) {
	m := &r.machine
	if r.raft == nil {
		return
	}
	r.n.note(MachineHalted)
	r.n.cfg.Logger.Error("a replica cannot apply a committed log entry, and has stopped serving; "+
		"see TidemarkReplicaHalted in the runbook", "group", r.group, "index", index, "error", cause)
	m.state = machineDamaged
	m.current = false
	m.haltedAt = index
}

// openMachine opens the checkpoint on disk. Failing that, a log that still
// starts at the beginning can rebuild the machine from nothing. A checkpoint in
// another release's format is not damaged: it is kept, and the node stops.
func (r *replica) openMachine() {
	var (
		open, group, folder = r.n.cfg.Open, r.group, r.folder
		base                = r.log.base
		manifest            snapshot.Manifest
		opened              StateMachine
		cause, err          error
	)
	r.work(QueueReplay, func() {
		manifest, err = folder.Read()
		if err == nil && manifest.Index < base {
			err = errors.New("the checkpoint is older than the start of the log")
		} else if err == nil {
			opened, err = openFrom(open, group, folder, manifest)
		}
		if err != nil && base == emptyIndex && !vfs.IsOutOfFiles(err) && !errors.Is(err, codec.ErrVersion) {
			if manifest.Index != 0 || !errors.Is(err, fs.ErrNotExist) {
				cause, _ = err, folder.Erase()
			}
			manifest = snapshot.Manifest{Index: emptyIndex}
			opened, err = openFrom(open, group, folder, manifest)
		}
	}, func() {
		if cause != nil {
			r.n.note(MachineRebuilt)
			r.n.cfg.Logger.Warn("a checkpoint is damaged; replaying the whole log instead", "group", group, "error", cause)
		}
		switch m := &r.machine; {
		case m.state != machineUnopened:
			m.open = opened
			m.generation = manifest.Generation
		case errors.Is(err, codec.ErrVersion):
			r.n.fail(fmt.Errorf("the checkpoint of group %d: %w", group, err))
		case vfs.IsOutOfFiles(err):
			if m.due.notBefore == 0 {
				r.n.cfg.Logger.Error("cannot open a replica, and will keep trying; raise the limit on open files",
					"group", group, "error", err)
			}
			fallthrough
		case vfs.IsFull(err):
			m.due.notBefore = r.n.now + checkpointRetryTicks
		default:
			r.adopt(opened, manifest, err)
		}
	})
}

func openFrom(open opener, g Group, folder snapshot.Folder, manifest snapshot.Manifest) (StateMachine, error) {
	if err := folder.Prepare(manifest); err != nil {
		return nil, err
	}
	opened, err := open(g, folder.Dir(manifest.Generation), Snapshot{State: manifest.State, Files: manifest.Names()})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

type opener = func(Group, vfs.FS, Snapshot) (StateMachine, error)

// adopt takes a newly opened machine into use, and brings the log up to it.
func (r *replica) adopt(opened StateMachine, manifest snapshot.Manifest, err error) {
	n, m := r.n, &r.machine
	m.open = opened
	m.generation = manifest.Generation
	if err != nil {
		n.failIfBroken(err)
		r.damaged(err)
		return
	}
	m.state = machineOpen
	m.applied = manifest.Index
	m.replayed = false
	m.capture = false
	m.haltedAt = 0
	m.checkpointed, m.files, m.bytes = manifest.Index, manifest.Files, manifest.Bytes()
	m.due = n.scheduleIn(n.cfg.Rand.Float64())
	r.view.setApplied(manifest.Index)
	if r.lead != nil {
		// The checkpoint may hold their entries, but not what Apply made of them.
		r.lead.finishWhile(ErrUnknownOutcome, func(*proposal) bool { return true })
	}
	r.advance()
	if manifest.Index <= r.commit {
		return
	}
	if !r.log.has(manifest.Index, manifest.Term) {
		n.note(SnapshotAhead)
		r.log.reset(manifest.Index, manifest.Term)
	}
	if manifest.Term > r.term {
		r.term = manifest.Term
		r.vote = 0
	}
	r.commit = manifest.Index
	r.members = manifest.Members
	r.saveState()
	r.promise()
	r.rooted = r.promised
	r.start()
}

// damaged stops serving from the machine until another has been fetched.
func (r *replica) damaged(cause error) {
	if m := &r.machine; r.raft != nil && m.state != machineDamaged {
		r.n.note(MachineDamaged)
		r.n.cfg.Logger.Error("a replica is damaged, and will be fetched again from another node; "+
			"if there is none, see tidemark recover --reset", "group", r.group, "error", cause)
		m.state = machineDamaged
		m.current = false
		r.touch()
	}
}

func (r *replica) tickMachine() {
	m := &r.machine
	m.current = m.state == machineOpen && m.applied >= m.earlierCommit
	m.earlierCommit = m.tickCommit
	m.tickCommit = r.commit
	if m.state == machineUnopened {
		r.touch()
	}
}
