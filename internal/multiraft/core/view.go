package core

import (
	"slices"
	"sync"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/multiraft/quorum"
	"github.com/harborlight/tidemark/internal/multiraft/snapshot"
	"github.com/harborlight/tidemark/internal/rpc"
)

// Status is one replica's view of its group.
type Status struct {
	Leader rpc.NodeID // 0 if none is known
	// Leading says that this node leads, and has applied an entry of its own
	// term and so everything that earlier leaders committed.
	Leading bool
	// TermStart is the index of the first entry of this node's term as leader, or 0.
	TermStart uint64
	// Terms says where the latest terms began in the log, if this node leads. It is shared, like Voters.
	Terms []snapshot.TermStart
	// HandedBy is the leader that transferred this term to this node, or 0 if there was none.
	HandedBy rpc.NodeID
	// Serving says that the replica's position counts, and that its machine is
	// open and has replayed its log.
	Serving               bool
	Term, Commit, Applied uint64
	Voters, Learners      []rpc.NodeID // shared; not to be modified
	ConfigIndex           uint64       // where the membership last changed
	Bytes                 int64        // of the latest snapshot
	// Unannounced are the newest Voters while they may be of no help if the leader fails: during a joint membership, and
	// on the leader until enough voters have heard that their promotion is committed. It is shared, like Voters.
	Unannounced []rpc.NodeID
	// FullestFollower is how full the memory of the fullest other replica is, if this node leads.
	FullestFollower budget.Fullness
	// HaltedAt is the committed entry that the machine could not apply, or 0.
	HaltedAt uint64
}

// Views is what a Node publishes of its replicas. Unlike the Node it may be
// used from any goroutine, and never waits for it.
type Views struct {
	mu      sync.RWMutex
	byGroup map[Group]*view
}

type view struct {
	mu            sync.Mutex
	status        Status
	present       bool // has a log
	positionValid bool // its position may be given out
	readable      bool // its machine is open, or being opened
	hasSource     bool // see Views.HasSource
	changed       chan struct{}
}

func (vs *Views) get(g Group) *view {
	vs.mu.RLock()
	defer vs.mu.RUnlock()
	return vs.byGroup[g]
}

func (vs *Views) add(g Group) *view {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	v := &view{}
	vs.byGroup[g] = v
	return v
}

func (v *view) leader() rpc.NodeID {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.status.Leader
}

// Status describes this node's replica of a group, if it has one.
func (vs *Views) Status(g Group) (Status, bool) {
	v := vs.get(g)
	if v == nil {
		return Status{}, false
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.present {
		return Status{}, false
	}
	s := v.status
	s.Leading = v.readable && s.TermStart != 0 && s.Applied >= s.TermStart
	return s, true
}

// HasSource reports whether this node's replica of a group, which may still wait for its first snapshot, can get what it
// lacks: it has a leader, and if it is damaged, another replica is sending it a sound snapshot.
func (vs *Views) HasSource(g Group) bool {
	v := vs.get(g)
	if v == nil {
		return false
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.hasSource
}

// Groups lists the groups of which this node has a replica, in order.
func (vs *Views) Groups() []Group {
	vs.mu.RLock()
	defer vs.mu.RUnlock()
	var groups []Group
	for g, v := range vs.byGroup {
		v.mu.Lock()
		if v.present {
			groups = append(groups, g)
		}
		v.mu.Unlock()
	}
	slices.Sort(groups)
	return groups
}

// Positions returns the commit and applied indexes of this node's replicas of the groups, for a reader's
// quorum.Tracker. It leaves out the replicas that have not caught up since they started.
func (vs *Views) Positions(groups []Group) []quorum.Position {
	vs.mu.RLock()
	defer vs.mu.RUnlock()
	positions := make([]quorum.Position, 0, min(len(groups), len(vs.byGroup)))
	for _, g := range groups {
		v := vs.byGroup[g]
		if v == nil {
			continue
		}
		v.mu.Lock()
		if s := &v.status; v.positionValid {
			p := quorum.Position{Group: uint32(g), Commit: s.Commit, Config: s.ConfigIndex, Voters: s.Voters}
			if v.readable {
				p.Applied = s.Applied
			}
			positions = append(positions, p)
		}
		v.mu.Unlock()
	}
	return positions
}

// Applied returns a nil channel if the group's machine has applied index, and
// otherwise one that is closed when it is worth asking again.
func (vs *Views) Applied(g Group, index uint64) (<-chan struct{}, error) {
	v := vs.get(g)
	if v == nil {
		return nil, ErrNoReplica
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	switch {
	case !v.readable:
		return nil, ErrNoReplica
	case v.status.Applied >= index:
		return nil, nil
	case v.changed == nil:
		v.changed = make(chan struct{})
	}
	return v.changed, nil
}

// setApplied is called by the job that applied, so readers need not wait for the Node.
func (v *view) setApplied(index uint64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.status.Applied = index
	v.wake()
}

func (v *view) wake() {
	if v.changed != nil {
		close(v.changed)
		v.changed = nil
	}
}

// publish copies the replica's state to its view. It must be called before the commit index is
// acknowledged to the leader, who then relies on readers seeing it.
func (r *replica) publish() {
	v, active := r.view, r.active()
	v.mu.Lock()
	defer v.mu.Unlock()
	v.present = r.raft != nil
	v.positionValid = active && r.positionValid()
	v.readable = active && r.machine.usable()
	v.status = Status{
		Serving: v.positionValid && v.readable && r.machine.replayed,
		Term:    r.term, Commit: r.commit, Applied: v.status.Applied,
		Voters: r.members.Voters, Learners: r.members.Learners, ConfigIndex: r.members.Index,
		Bytes: r.machine.bytes, HaltedAt: r.machine.haltedAt,
	}
	repairing := r.receiver != nil && r.receiver.download != nil
	v.hasSource = r.leader != 0 && !r.suspended && (r.machine.state != machineDamaged || repairing)
	if active {
		v.status.Leader = r.leader
	}
	if r.leading != nil {
		v.status.TermStart, v.status.Terms = r.leading.termStart, r.leading.terms
		v.status.Unannounced = r.leading.unannounced()
		v.status.FullestFollower = r.leading.fullestFollower.fullness()
	}
	if founder := r.members.Founder(); founder != 0 {
		v.status.Unannounced = slices.DeleteFunc(slices.Clone(r.members.Voters), func(id rpc.NodeID) bool { return id == founder })
	}
	if r.leading != nil && r.term == r.handedTerm {
		v.status.HandedBy = r.handedBy
	}
	if !v.readable {
		v.wake()
	}
}
