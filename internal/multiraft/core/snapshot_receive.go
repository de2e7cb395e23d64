package core

import (
	"errors"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/multiraft/core/corepb"
	"github.com/harborlight/tidemark/internal/multiraft/snapshot"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	maxReceivers = 8
	// A request is repeated after receiveRetryTicks, and a failed transfer begins again after
	// receiveBackoffTicks.
	receiveRetryTicks   ticks = 20
	receiveBackoffTicks ticks = 10
	// A transfer that has got no further for receiveHungTicks makes way for others. It may only be slow, and so goes on
	// unless there is a better source.
	receiveHungTicks ticks = 300
	// maxHangs bounds how often a replica doubles its patience with sources that hang.
	maxHangs = 10
)

// snapshotReceiver downloads another replica's snapshot, for a replica that is uninitialized, damaged or
// too far behind. The replica goes on as it was until the whole snapshot is here.
type snapshotReceiver struct {
	r        *replica
	id       uint64
	from     *peerState
	download *snapshot.Download
	// pending is what the source has said would do instead of a snapshot that it has yet to write, or nil.
	pending *snapshot.Manifest
	// givenUp is the index of the snapshot whose source hung, once another voter has taken its place, or else 0.
	givenUp uint64

	asked     ticks
	advanced  ticks // when it began, last got further, or last waited for the node's limit
	throttled bool
	heldUp    bool // it has been throttled at some time
	busy      bool // a job is using the download
	complete  bool
	aborted   bool
}

func (n *Node) tickReceivers() {
	perTick := n.cfg.Limits.SnapshotBytesPerSecond / int64(time.Second/TickInterval)
	n.receiveBudget = min(n.receiveBudget+perTick, perTick)
	for _, r := range n.replicaList {
		switch rx := r.receiver; {
		case rx == nil:
		case rx.busy || rx.complete:
			if n.now-rx.asked >= receiveRetryTicks {
				rx.asked = n.now
				n.sendTransfer(rx.from.id, &corepb.Transfer{Kind: corepb.Transfer_KEEPALIVE, Group: uint32(r.group), Id: rx.id})
			}
		case !n.isActive(rx.from) && n.now-rx.asked >= receiveRetryTicks:
			r.abortReceive()
		case rx.hung() && rx.givenUp == 0 && r.leader != 0 && r.leader != rx.from.id:
			r.abortReceive()
		case n.now-rx.advanced >= receiveHungTicks<<r.hangs && (rx.download != nil || rx.givenUp != 0 || len(rx.standIns()) > 0):
			rx.leaveSource()
		case rx.throttled || n.now-rx.asked >= receiveRetryTicks:
			rx.request()
		}
	}
	n.findReclaimable()
	n.startReceivers()
}

// findReclaimable asks now and then, while the disk is full, for which groups room can be made.
func (n *Node) findReclaimable() {
	if n.health&diskFull == 0 || n.cfg.Reclaimable == nil || n.findingReclaimable || n.now%receiveRetryTicks != 0 {
		return
	}
	n.findingReclaimable = true
	found := map[Group]bool{}
	n.startJob(QueueTransfer, func() {
		for _, g := range n.cfg.Reclaimable() {
			found[g] = true
		}
	}, func() { n.findingReclaimable, n.reclaimable = false, found })
}

// startReceivers begins at a random replica, so that none that keeps failing can starve the rest.
func (n *Node) startReceivers() {
	full := n.health&diskFull != 0
	if len(n.replicaList) == 0 || n.stopped || (full && len(n.reclaimable) == 0) || !n.wal.initialized() {
		return
	}
	first := n.cfg.Rand.IntN(len(n.replicaList))
	hung := n.hungReceivers()
	for i := 0; i < len(n.replicaList) && n.receivers-hung < maxReceivers; i++ {
		r := n.replicaList[(first+i)%len(n.replicaList)]
		if !r.needsSnapshot() || (r.outrun() && slices.ContainsFunc(n.replicaList, (*replica).receivesAgain)) {
			continue
		}
		// On a full disk only the offer is of use, as the proof that an old copy may be deleted.
		if full && (r.raft != nil || !n.reclaimable[r.group]) {
			continue
		}
		// Transfers that hang take no place from those of other sources. No source is asked for more than the usual number.
		if from := r.snapshotSource(); from != 0 && n.receiversFrom(from) < maxReceivers {
			delete(n.reclaimable, r.group)
			n.receivers++
			r.receiver = &snapshotReceiver{r: r, id: n.cfg.Rand.Uint64(), from: n.peer(from), advanced: n.now}
			r.receiver.request()
		}
	}
}

// hungReceivers counts the transfers that have long been waiting for their source.
func (n *Node) hungReceivers() (count int) {
	for _, r := range n.replicaList {
		if rx := r.receiver; rx != nil && rx.hung() && !rx.busy && !rx.complete {
			count++
		}
	}
	return count
}

func (n *Node) receiversFrom(source rpc.NodeID) (count int) {
	for _, r := range n.replicaList {
		if rx := r.receiver; rx != nil && rx.from.id == source {
			count++
		}
	}
	return count
}

// outrun reports whether a replica that needs a snapshot has got no further than its last one, which the node's limit held up.
// The log had turned over by then. Such replicas take turns, since each would be too late again if they shared the limit.
func (r *replica) outrun() bool { return r.slowSnapshot != 0 && r.slowSnapshot == r.machine.applied }

func (r *replica) receivesAgain() bool { return r.receiver != nil && r.outrun() && !r.receiver.hung() }

func (rx *snapshotReceiver) hung() bool { return rx.r.n.now-rx.advanced >= receiveHungTicks }

// expected returns the manifest that the source has offered or announced, or nil if it has done neither.
func (rx *snapshotReceiver) expected() *snapshot.Manifest {
	if rx.download != nil {
		return &rx.download.Manifest
	}
	return rx.pending
}

// standIns returns the voters that could take the place of the first source.
func (rx *snapshotReceiver) standIns() []rpc.NodeID {
	n, expected := rx.r.n, rx.expected()
	if rx.givenUp != 0 || expected == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(expected.Members.Voters), func(id rpc.NodeID) bool {
		return id == n.cfg.Self || id == rx.from.id || !n.isActive(n.peer(id))
	})
}

// leaveSource gives up a source whose write or read hangs, and asks another voter. If there is none, or that one hangs too, the
// transfer ends, and the next begins at the leader. Each time the replica waits twice as long, so that a source which is
// only slow gets done.
func (rx *snapshotReceiver) leaveSource() {
	r, n := rx.r, rx.r.n
	r.hangs = min(r.hangs+1, maxHangs)
	others := rx.standIns()
	if len(others) == 0 {
		r.abortReceive()
		return
	}
	rx.release()
	next := n.peer(others[n.cfg.Rand.IntN(len(others))])
	r.receiver = &snapshotReceiver{r: r, id: n.cfg.Rand.Uint64(), from: next, givenUp: rx.expected().Index, advanced: n.now}
	r.receiver.request()
	r.markDirty()
}

func (r *replica) needsSnapshot() bool {
	m := &r.machine
	switch {
	case r.receiver != nil || r.suspended || m.erase || m.state == machineUnopened || r.n.now < r.receiveAfter:
		return false
	case r.raft == nil:
		return !m.busy && slices.Contains(r.targetVoters, r.n.cfg.Self)
	}
	return r.behind || m.state == machineDamaged
}

// snapshotSource picks the node to ask: the leader, or for a repair any other voter. It returns 0 if there
// is none.
func (r *replica) snapshotSource() rpc.NodeID {
	n := r.n
	if r.machine.state == machineDamaged {
		if id := r.members.Voters[n.cfg.Rand.IntN(len(r.members.Voters))]; id != n.cfg.Self && n.isActive(n.peer(id)) {
			return id
		}
	}
	if r.leader != n.cfg.Self && r.electionElapsed < electionTicks {
		return r.leader
	}
	return 0
}

// minSnapshotIndex is the lowest index that a received snapshot may have. The log must continue from it,
// readers must not see the state machine go back, and it must cover the entry at which the machine has
// halted.
func (r *replica) minSnapshotIndex() uint64 {
	return max(r.machine.applied, r.machine.haltedAt, r.log.base)
}

func (rx *snapshotReceiver) request() {
	r, n := rx.r, rx.r.n
	msg := &corepb.Transfer{Kind: corepb.Transfer_REQUEST, Group: uint32(r.group), Id: rx.id, MinIndex: max(r.minSnapshotIndex(), rx.givenUp)}
	// Only the leader knows what a replica without a log may once have acknowledged. Any snapshot that is as new as its offer covers that too.
	if r.raft == nil && rx.givenUp == 0 {
		msg.Kind = corepb.Transfer_REQUEST_INITIAL
	}
	if rx.download != nil {
		rx.throttled = n.receiveBudget <= 0
		if rx.throttled {
			rx.heldUp, rx.advanced = true, n.now
			return
		}
		file, offset, _ := rx.download.Next()
		msg.Kind = corepb.Transfer_READ
		msg.File = uint64(file)
		msg.Offset = uint64(offset)
	}
	rx.asked = n.now
	n.sendTransfer(rx.from.id, msg)
}

func (rx *snapshotReceiver) receive(msg *corepb.Transfer) {
	r := rx.r
	switch {
	case rx.busy || rx.complete:
	case msg.Kind == corepb.Transfer_REFUSE:
		r.abortReceive()
	case msg.Kind == corepb.Transfer_PENDING:
		if pending, err := snapshot.Decode(msg.Data); err == nil {
			rx.pending = &pending
		}
	case msg.Kind == corepb.Transfer_OFFER && rx.download == nil && r.raft == nil && r.n.health&diskFull != 0:
		r.makeRoom() // There may be none even to begin the download.
		r.abortReceive()
	case msg.Kind == corepb.Transfer_OFFER && rx.download == nil:
		folder := r.folder
		generation := r.machine.generation
		// Hashing every block would take as long as reading all history. It is needed only to find a damaged file.
		var trusted []snapshot.File
		if r.machine.state == machineOpen && r.machine.flaw.cause == nil {
			trusted = r.machine.files
		}
		var download *snapshot.Download
		var free int64
		var freeErr error
		rx.startJob(func() error {
			free, freeErr = folder.FS.Free()
			manifest, err := snapshot.Decode(msg.Data)
			if err == nil {
				download, err = folder.Download(manifest, generation, trusted...)
			}
			return err
		}, func() {
			rx.download = download
			if download != nil && freeErr == nil && !rx.aborted {
				rx.checkRoom(free)
			}
			if download != nil && download.Reused > 0 {
				r.n.observe(FilesReused)
			}
		})
	case msg.Kind == corepb.Transfer_CHUNK && rx.download != nil:
		if file, offset, _ := rx.download.Next(); msg.File == uint64(file) && msg.Offset == uint64(offset) {
			rx.chargeChunk(int64(len(msg.Data)))
			rx.startJob(func() error { return rx.download.Write(msg.Data) }, func() {})
		}
	}
}

// checkRoom aborts the transfer unless the snapshot fits into some free space beside the others on their way. On a full disk no new replica
// can catch up, and so no old copy is ever deleted. A replica that may reuse its own files has room if it is the only one.
func (rx *snapshotReceiver) checkRoom(free int64) {
	n := rx.r.n
	var others int64
	for _, r := range n.replicaList {
		if other := r.receiver; other != nil && other != rx && other.download != nil && !other.aborted {
			others += other.download.Manifest.Bytes()
		}
	}
	rx.aborted = (others > 0 || rx.r.raft == nil) && others+rx.download.Manifest.Bytes() > free-n.headroom()
	if rx.aborted && others == 0 {
		rx.r.makeRoom()
	}
}

func (r *replica) makeRoom() {
	if n, group := r.n, r.group; n.cfg.MakeRoom != nil {
		n.startJob(QueueTransfer, func() { n.cfg.MakeRoom(group) }, func() {})
	}
}

// startJob runs a job on the download, and then requests what is still missing.
func (rx *snapshotReceiver) startJob(work func() error, then func()) {
	r := rx.r
	var err error
	rx.busy = true
	r.n.startJob(QueueTransfer, func() { err = work() }, func() {
		rx.busy = false
		then()
		if err != nil {
			r.n.failOnIOError(err)
			r.n.cfg.Logger.Warn("could not receive a snapshot; will try again", "group", r.group, "from", rx.from.id, "error", err)
		}
		if errors.Is(err, snapshot.ErrDamaged) {
			r.n.sendTransfer(rx.from.id, &corepb.Transfer{Kind: corepb.Transfer_BAD_CHECKSUM, Group: uint32(r.group), Id: rx.id})
		}
		if err != nil || rx.aborted {
			r.abortReceive()
		} else if _, _, more := rx.download.Next(); more {
			rx.advanced = r.n.now
			rx.request()
		} else {
			rx.complete = true
			r.markDirty()
		}
	})
}

// abortReceive ends the incoming transfer, if there is one, as soon as no job is using it.
func (r *replica) abortReceive() {
	rx := r.receiver
	if rx == nil {
		return
	}
	rx.aborted = true
	if !rx.busy {
		r.n.observe(SnapshotTransferAborted)
		r.receiveAfter = r.n.now + receiveBackoffTicks
		r.endReceive()
	}
}

func (rx *snapshotReceiver) release() {
	if rx.download != nil {
		_ = rx.download.Close()
	}
	rx.r.n.sendTransfer(rx.from.id, &corepb.Transfer{Kind: corepb.Transfer_RELEASE, Group: uint32(rx.r.group), Id: rx.id})
}

func (r *replica) endReceive() {
	n := r.n
	r.receiver.release()
	r.receiver = nil
	r.behind = false
	n.receivers--
	r.markDirty()
	n.startReceivers()
}

// installSnapshot replaces the state machine with one opened from the received snapshot.
func (r *replica) installSnapshot() {
	rx, m := r.receiver, &r.machine
	manifest := rx.download.Manifest
	if r.suspended || r.forkedFromSnapshot(rx.from.id, manifest) || manifest.Index < max(r.minSnapshotIndex(), rx.givenUp) {
		r.abortReceive()
		return
	}
	var (
		open      = r.n.cfg.Open
		group     = r.group
		folder    = r.folder
		old       = m.open
		opened    StateMachine
		committed bool
		err       error
	)
	rx.busy = true
	r.startMachineJob(QueueReplay, func() {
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
		rx.busy = false
		r.n.failOnIOError(err)
		if !committed {
			r.abortReceive()
			return
		}
		m.open, m.flaw = opened, flaw{}
		m.generation = manifest.Generation
		if rx.aborted {
			// The replica has been deleted, or the node is stopping.
			m.erase = r.raft == nil
			r.abortReceive()
			return
		}
		r.useMachine(opened, manifest, err)
		if err != nil {
			r.abortReceive()
			return
		}
		r.slowSnapshot, r.hangs = 0, 0
		if rx.heldUp {
			r.slowSnapshot = manifest.Index
		}
		r.n.observe(SnapshotInstalled)
		r.endReceive()
	})
}
