package core

import (
	"errors"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/multiraft/quorum"
	"github.com/harborlight/tidemark/internal/rpc"
)

// Node is all of one node's replicas. Only one goroutine at a time may use it,
// and must call Settle after every input or run of inputs. Callbacks run on
// that goroutine, and must not call the Node.
type Node struct {
	cfg      Config
	raftID   uint64
	views    *Views
	now      ticks
	lateness time.Duration
	began    time.Duration
	distance distance

	replicas map[Group]*replica
	order    []*replica // maps would make the order of events random
	touched  []*replica

	byID       map[rpc.NodeID]*neighbour
	neighbours []*neighbour

	life                                    uint64
	startProgress, progress, syncedProgress uint64
	condition                               condition
	journal                                 journal

	proposing    []*replica
	queued       int
	overlaps     int
	pendingBytes int64
	handBacks    int // that may still begin in this tick
	rereads      int
	rereadQueue  []*replica
	readRequests uint64

	fetches     int
	fetchBudget int64
	loans       []*loan

	jobs    int
	stopped bool
	err     error
}

func newNode(cfg Config) *Node {
	return &Node{
		cfg: cfg, raftID: uint64(cfg.Self), life: cfg.Rand.Uint64() | 1,
		views: &Views{byGroup: map[Group]*view{}}, replicas: map[Group]*replica{}, byID: map[rpc.NodeID]*neighbour{},
	}
}

// Views returns the part of the node that other goroutines may use.
func (n *Node) Views() *Views { return n.views }

func (n *Node) note(e Event) { n.cfg.Observe(e) }

func (n *Node) do(q Queue, work, then func()) {
	n.jobs++
	n.cfg.Env.Go(q, work, func() {
		n.jobs--
		then()
	})
}

// replica returns a group's replica, which is hollow if it is new.
func (n *Node) replica(g Group) *replica {
	r := n.replicas[g]
	if r == nil {
		r = &replica{n: n, group: g, view: n.views.add(g), folder: folderOf(n.cfg.FS, g)}
		r.log.reset(0, 0)
		n.replicas[g] = r
		n.order = append(n.order, r)
	}
	return r
}

// Process acts on the inputs so far.
func (n *Node) Process() {
	n.settleReplicas()
	n.sendEnvelopes()
	n.writeRound()
}

func (n *Node) settleReplicas() {
	for i := 0; i < len(n.touched); i++ {
		r := n.touched[i]
		r.touched = false
		r.settle()
	}
	n.touched = n.touched[:0]
}

// Tick lets one TickInterval pass. late is how long ago it was due.
func (n *Node) Tick(late time.Duration) {
	if n.stopped {
		return
	}
	n.settleReplicas()
	n.now++
	n.lateness += (min(late, TickInterval) - n.lateness) / latenessTicks
	n.handBacks = handBacksPerTick
	n.assess()
	n.tickJournal()
	n.tickNeighbours()
	n.tickDistance()
	n.trim()
	for _, r := range n.order {
		r.tick()
	}
	n.planCheckpoints()
	n.tickFetches()
	n.tickLoans()
}

func founders(voters []rpc.NodeID) quorum.Members {
	return quorum.Members{Index: emptyIndex, Voters: slices.Sorted(slices.Values(voters))}
}

// Bootstrap makes a founding member's replica, unless the group has ever been here.
func (n *Node) Bootstrap(g Group, voters []rpc.NodeID) {
	r := n.replica(g)
	if r.existed || r.fetch != nil || n.stopped {
		return
	}
	if r.wanted == nil {
		r.wanted = voters
	}
	r.found(voters)
}

func (r *replica) found(voters []rpc.NodeID) {
	r.term, r.vote, r.commit, r.members, r.machine.state = max(r.term, 1), 0, emptyIndex, founders(voters), machineUnopened
	r.log.reset(emptyIndex, 1)
	r.saveState()
	r.promise()
	r.start()
}

// Repair stops serving from a group's machine, and fetches another.
func (n *Node) Repair(g Group) {
	if r := n.replicas[g]; r != nil {
		r.damaged(errors.New("its machine found damage"))
	}
}

// Suspend makes a replica do nothing and answer nothing, or lets it go on.
func (n *Node) Suspend(g Group, suspended bool) {
	if r := n.replicas[g]; r != nil && r.suspended != suspended {
		r.stepDown()
		r.failReads(ErrNoReplica)
		r.suspended = suspended
		r.quiet = 0
		r.touch()
	}
}

// Resign makes the node hand over its leaderships and seek no more.
func (n *Node) Resign() { n.condition |= resigned }

// Stop fails what is in progress and closes the machines. The caller goes on
// completing jobs until the node is Done.
func (n *Node) Stop() {
	if n.stopped {
		return
	}
	n.stopped = true
	// A batch behind the last real one shows that damage to that is no torn write.
	n.journal.filling.urgent = true
	for _, r := range n.order {
		r.touch()
	}
}

func (n *Node) fail(err error) {
	if n.err == nil {
		n.err = err
	}
	n.Stop()
}

// Done reports whether the node has stopped, by request or by failure, and has no job left.
func (n *Node) Done() bool { return n.stopped && n.jobs == 0 && len(n.touched) == 0 }

// Err returns why the node stopped by itself.
func (n *Node) Err() error { return n.err }

// Close releases the files of a node that is Done.
func (n *Node) Close() error { return n.journal.log.Close() }

// Stats are a node's gauges.
type Stats struct {
	Replicas, Leading, Leaderless, Damaged, Halted, ReceivingSnapshots int
	WALBytes, MemoryBytes, PendingBytes                                int64
	Unapplied                                                          uint64
	DiskFull, DiskStalled                                              bool
	// Unwritten says that records wait for room on the disk.
	Unwritten bool
}

// Stats measures the node.
func (n *Node) Stats() Stats {
	s := Stats{
		ReceivingSnapshots: n.fetches, WALBytes: n.journal.bytes(), PendingBytes: n.pendingBytes,
		DiskFull: n.condition&full != 0, DiskStalled: n.condition&stalled != 0, Unwritten: n.journal.outOfRoom,
	}
	for _, r := range n.order {
		if r.raft == nil {
			continue
		}
		s.Replicas++
		s.MemoryBytes += r.log.tailBytes
		if r.lead != nil {
			s.Leading++
		} else if r.leader == 0 {
			s.Leaderless++
		}
		switch m := &r.machine; {
		case m.haltedAt != 0:
			s.Halted++
		case m.state == machineDamaged:
			s.Damaged++
		case m.state == machineOpen:
			s.Unapplied += r.commit - m.applied
		}
	}
	return s
}
