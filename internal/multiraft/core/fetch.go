package core

import (
	"errors"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/multiraft/snapshot"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	maxFetches = 8
	// A request is repeated after fetchRepeatTicks, and a fetch that has failed
	// begins again after fetchPauseTicks.
	fetchRepeatTicks ticks = 20
	fetchPauseTicks  ticks = 10
)

// fetch gets another replica's checkpoint, for a replica that is hollow, damaged
// or too far behind. The replica goes on as it was until all of it is here.
type fetch struct {
	r        *replica
	id       uint64
	from     *neighbour
	download *snapshot.Download

	asked     ticks
	throttled bool
	busy      bool // a job is using the download
	complete  bool
	abandoned bool
}

func (n *Node) tickFetches() {
	perTick := n.cfg.Limits.SnapshotBytesPerSecond / int64(time.Second/TickInterval)
	n.fetchBudget = min(n.fetchBudget+perTick, perTick)
	for _, r := range n.order {
		switch f := r.fetch; {
		case f == nil || f.busy || f.complete:
		case !n.hears(f.from) && n.now-f.asked >= fetchRepeatTicks:
			r.abandonFetch()
		case f.throttled || n.now-f.asked >= fetchRepeatTicks:
			f.request()
		}
	}
	n.startFetches()
}

// startFetches begins at a random replica, so that none that keeps failing can starve the rest.
func (n *Node) startFetches() {
	if len(n.order) == 0 || n.stopped || n.condition&full != 0 || !n.journal.begun() {
		return
	}
	first := n.cfg.Rand.IntN(len(n.order))
	for i := 0; i < len(n.order) && n.fetches < maxFetches; i++ {
		r := n.order[(first+i)%len(n.order)]
		if !r.needsCheckpoint() {
			continue
		}
		if from := r.lender(); from != 0 {
			n.fetches++
			r.fetch = &fetch{r: r, id: n.cfg.Rand.Uint64(), from: n.neighbour(from)}
			r.fetch.request()
		}
	}
}

func (r *replica) needsCheckpoint() bool {
	m := &r.machine
	switch {
	case r.fetch != nil || r.suspended || m.erase || m.state == machineUnopened || r.n.now < r.fetchAfter:
		return false
	case r.raft == nil:
		return !m.busy && slices.Contains(r.wanted, r.n.cfg.Self)
	}
	return r.behind || m.state == machineDamaged
}

// lender picks the node to ask: the leader, or for a repair any other voter.
func (r *replica) lender() rpc.NodeID {
	n := r.n
	if r.machine.state == machineDamaged {
		if id := r.members.Voters[n.cfg.Rand.IntN(len(r.members.Voters))]; id != n.cfg.Self && n.hears(n.neighbour(id)) {
			return id
		}
	}
	if r.leader != n.cfg.Self && r.quiet < electionTicks {
		return r.leader
	}
	return 0
}

// oldestUseful is the least index that a fetched checkpoint may have: the log
// must join on to it, readers must not see the machine go back, and it must
// cover the entry at which the machine has halted.
func (r *replica) oldestUseful() uint64 {
	return max(r.machine.applied, r.machine.haltedAt, r.log.base)
}

func (f *fetch) request() {
	r, n := f.r, f.r.n
	s := shipment{kind: shipAsk, group: r.group, fetch: f.id, offset: r.oldestUseful()}
	if r.raft == nil {
		s.kind = shipAskNew
	}
	if f.download != nil {
		f.throttled = n.fetchBudget <= 0
		if f.throttled {
			return
		}
		file, offset, _ := f.download.Next()
		s.kind = shipRead
		s.file = uint64(file)
		s.offset = uint64(offset)
	}
	f.asked = n.now
	n.ship(f.from.id, s)
}

func (f *fetch) receive(s shipment) {
	r := f.r
	switch {
	case f.busy || f.complete:
	case s.kind == shipRefuse:
		r.abandonFetch()
	case s.kind == shipOffer && f.download == nil:
		folder := r.folder
		generation := r.machine.generation
		var download *snapshot.Download
		f.work(func() error {
			manifest, err := snapshot.Decode(s.data)
			if err == nil {
				download, err = folder.Download(manifest, generation)
			}
			return err
		}, func() {
			f.download = download
			if download != nil && download.Reused > 0 {
				r.n.note(FilesReused)
			}
		})
	case s.kind == shipChunk && f.download != nil:
		if file, offset, _ := f.download.Next(); s.file == uint64(file) && s.offset == uint64(offset) {
			r.n.fetchBudget -= int64(len(s.data))
			f.work(func() error { return f.download.Write(s.data) }, func() {})
		}
	}
}

// work runs a job on the download, and then asks for what is still missing.
func (f *fetch) work(work func() error, then func()) {
	r := f.r
	var err error
	f.busy = true
	r.n.do(QueueTransfer, func() { err = work() }, func() {
		f.busy = false
		then()
		if err != nil {
			r.n.failIfBroken(err)
			r.n.cfg.Logger.Warn("could not fetch a checkpoint; will try again", "group", r.group, "from", f.from.id, "error", err)
		}
		if errors.Is(err, snapshot.ErrDamaged) {
			r.n.ship(f.from.id, shipment{kind: shipSuspect, group: r.group, fetch: f.id})
		}
		if err != nil || f.abandoned {
			r.abandonFetch()
		} else if _, _, more := f.download.Next(); more {
			f.request()
		} else {
			f.complete = true
			r.touch()
		}
	})
}

// abandonFetch ends the fetch, if there is one, as soon as no job is using it.
func (r *replica) abandonFetch() {
	f := r.fetch
	if f == nil {
		return
	}
	f.abandoned = true
	if !f.busy {
		r.n.note(SnapshotTransferAborted)
		r.fetchAfter = r.n.now + fetchPauseTicks
		r.endFetch()
	}
}

func (r *replica) endFetch() {
	f, n := r.fetch, r.n
	if f.download != nil {
		_ = f.download.Close()
	}
	n.ship(f.from.id, shipment{kind: shipRelease, group: r.group, fetch: f.id})
	r.fetch, r.behind = nil, false
	n.fetches--
	r.touch()
	n.startFetches()
}

// install replaces the machine with the fetched one.
func (r *replica) install() {
	f, m := r.fetch, &r.machine
	manifest := f.download.Manifest
	if manifest.Index < r.oldestUseful() {
		r.abandonFetch()
		return
	}
	var (
		open, group, folder, old = r.n.cfg.Open, r.group, r.folder, m.open
		opened                   StateMachine
		committed                bool
		err                      error
	)
	f.busy = true
	r.work(QueueReplay, func() {
		err = folder.Commit(manifest)
		if err != nil {
			return
		}
		committed = true
		if old != nil {
			old.Close()
		}
		opened, err = openFrom(open, group, folder, manifest)
	}, func() {
		f.busy = false
		r.n.failIfBroken(err)
		if !committed {
			r.abandonFetch()
			return
		}
		m.open = opened
		m.generation = manifest.Generation
		if f.abandoned {
			// The replica has been deleted, or the node is stopping.
			m.erase = r.raft == nil
			r.abandonFetch()
			return
		}
		r.adopt(opened, manifest, err)
		if err != nil {
			r.abandonFetch()
			return
		}
		r.n.note(SnapshotInstalled)
		r.endFetch()
	})
}
