package alerts

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
	"github.com/harborlight/tidemark/test/sim"
)

// A log stands in for one group of multiraft. Followers lag, leaders are deposed without
// knowing it, and what they had proposed may be committed or not.
type log struct {
	w      *world
	id     model.Partition
	voters []*node
	// files are those of all replicas' snapshots, whose names are random.
	files vfs.FS

	entries [][]byte
	states  []uint64 // a hash of the machine after each entry
	latest  savedSnapshot

	leader                 *replica
	term                   uint64
	servedAt, stalledUntil time.Duration
}

type savedSnapshot struct {
	multiraft.Snapshot
	index int
}

type replica struct {
	*life
	log     *log
	machine *partition.Replica
	applied int
	pending []*proposal
	// behindUntil keeps a follower from applying.
	behindUntil time.Duration
}

type proposal struct {
	entry []byte
	done  func(any, error) // nil once it has been called
}

func (w *world) newLog(p model.Partition) *log {
	g := &log{w: w, id: p, files: vfstest.NewMemory()}
	for _, i := range w.Rand.Perm(len(w.nodes))[:min(3, len(w.nodes))] {
		g.voters = append(g.voters, w.nodes[i])
	}
	g.announce()
	return g
}

func (g *log) announce() {
	var ids []rpc.NodeID
	for _, n := range g.voters {
		ids = append(ids, n.id)
	}
	g.w.amend(func(v *view) { v.placement[g.id] = ids })
}

func (l *life) Status(g multiraft.Group) (multiraft.Status, bool) {
	term := l.terms[g].Load()
	return multiraft.Status{Leading: term != 0, Term: term}, true
}

// Linger has nothing to do, as this log has no flush interval to wait for.
func (l *life) Linger(time.Duration) {}

func (l *life) Propose(g multiraft.Group, entry []byte, done func(any, error)) {
	// The second byte is the entry's kind, and each kind has one proposer.
	l.post(fmt.Sprint("propose ", g, entry[1]), func() {
		w, r := l.w, l.replicas[g]
		if !r.leading() {
			l.after(w.UpTo(ms), func() { done(nil, &multiraft.NotLeader{}) })
			return
		}
		if r != r.log.leader {
			w.Reached["deposed_leader_in_use"]++
		}
		r.pending = append(r.pending, &proposal{entry, done})
		w.After(w.latency+w.UpTo(5*ms), r.log.commit)
	})
}

func (l *life) ProposeInTerm(g multiraft.Group, _ uint64, entry []byte, done func(any, error)) {
	l.Propose(g, entry, done)
}

func (r *replica) leading() bool { return r != nil && r.alive() && r.terms[r.log.id].Load() != 0 }

func (r *replica) answer(p *proposal, result any, err error) {
	if done := p.done; done != nil {
		p.done = nil
		r.after(r.w.UpTo(ms), func() { done(result, err) })
	}
}

func (r *replica) stepDown() {
	r.terms[r.log.id].Store(0)
	r.giveUp()
}

// giveUp answers the pending proposals, which may still be committed.
func (r *replica) giveUp() {
	for _, p := range r.pending {
		r.answer(p, nil, multiraft.ErrUnknownOutcome)
	}
}

// open returns the replicas of the processes that are running.
func (g *log) open() (replicas []*replica) {
	for _, n := range g.voters {
		if n.running() && n.life.replicas[g.id] != nil {
			replicas = append(replicas, n.life.replicas[g.id])
		}
	}
	return replicas
}

func (g *log) furthest() (best *replica) {
	for _, r := range g.open() {
		if best == nil || r.applied > best.applied {
			best = r
		}
	}
	return best
}

func (g *log) hasMajority(n *node) bool {
	votes := 0
	for _, voter := range g.voters {
		if n.reaches(voter) {
			votes++
		}
	}
	return 2*votes > len(g.voters) && g.w.Now >= g.stalledUntil
}

func (g *log) serves() bool { return g.leader.leading() && g.hasMajority(g.leader.node) }

func (g *log) commit() {
	if !g.serves() {
		return
	}
	r := g.leader
	for _, p := range r.pending {
		g.entries = append(g.entries, p.entry)
		r.answer(p, r.catchUp(), nil)
	}
	r.pending, g.servedAt = nil, g.w.Now
}

// step is all that happens to a log unasked.
func (g *log) step() {
	w := g.w
	for _, n := range w.nodes {
		if n.running() {
			g.place(n.life)
		}
	}
	g.commit()
	replicas := g.open()
	candidates := slices.DeleteFunc(slices.Clone(replicas), func(r *replica) bool { return r.stopping || !g.hasMajority(r.node) })
	overdue := w.Now-g.servedAt > sec+w.UpTo(2*sec)
	switch {
	case len(candidates) > 0 && (overdue || (g.serves() && g.leader.stopping)):
		g.elect(sim.Pick(w, candidates...))
	case overdue && g.leader.leading() && g.leader.running():
		g.leader.stepDown()
	case !g.serves() && g.leader.leading() && w.OneIn(3):
		g.leader.giveUp()
	}
	for _, r := range replicas {
		if r.leading() && r != g.leader && w.OneIn(5) {
			r.stepDown()
		}
		r.follow()
	}
}

func (g *log) elect(r *replica) {
	w := g.w
	w.Tell("partition %d: node %d leads", g.id, r.id)
	w.Reached["leader_elected"]++
	if old := g.leader; old != nil {
		for _, p := range old.pending[:w.Rand.IntN(len(old.pending)+1)] {
			g.entries = append(g.entries, p.entry)
			w.Reached["unknown_outcome_committed"]++
		}
	}
	r.stepDown()
	r.catchUp()
	g.term++
	g.leader = r
	g.servedAt = w.Now
	r.pending = nil
	r.terms[g.id].Store(g.term)
}

// place opens or closes a process's replica.
func (g *log) place(l *life) {
	w, r := g.w, l.replicas[g.id]
	switch wanted := slices.Contains(g.voters, l.node); {
	case r != nil && !wanted:
		r.stepDown()
		r.machine.Close()
		l.replicas[g.id], l.saved[g.id] = nil, savedSnapshot{}
		if r == g.leader {
			g.leader = nil
		}
	case r == nil && wanted:
		if l.saved[g.id].index == 0 {
			l.saved[g.id] = g.latest
		}
		from := l.saved[g.id]
		machine, err := l.set.Open(multiraft.Group(g.id), g.files, from.Snapshot)
		w.Require(err == nil, "snapshot: %v", err)
		r = &replica{life: l, log: g, machine: machine.(*partition.Replica), applied: from.index}
		l.replicas[g.id] = r
		if from.index > 0 {
			w.Require(r.state() == g.states[from.index-1], "snapshot: node %d restores partition %d to a state that it never had", l.id, g.id)
			w.Reached["snapshot_restored"]++
		}
	}
}

// takeSnapshot has some replica take a snapshot. Entries are applied while it is written.
func (g *log) takeSnapshot() {
	if replicas := g.open(); len(replicas) > 0 {
		r := sim.Pick(g.w, replicas...)
		index, write := r.applied, r.machine.Capture()
		r.follow()
		written, err := write()
		g.w.Require(err == nil, "snapshot: %v", err)
		g.latest = savedSnapshot{written, index}
		r.saved[g.id] = g.latest
	}
}

// follow reports whether the replica has all that is committed, after applying what it can.
func (r *replica) follow() bool {
	if g := r.log; r.applied < len(g.entries) && !r.leading() && g.serves() && r.reaches(g.leader.node) && r.w.Now >= r.behindUntil {
		r.catchUp()
	}
	return r.applied == len(r.log.entries)
}

// catchUp applies all that is committed, and returns the last result.
func (r *replica) catchUp() (result any) {
	w, g := r.w, r.log
	for ; r.applied < len(g.entries); r.applied++ {
		var groups []*rulestate.Group
		if r.applied == len(g.states) {
			groups = r.machine.Rules().Groups()
		}
		var err error
		result, err = r.machine.Apply(uint64(r.applied+1), g.entries[r.applied])
		w.Require(err == nil, "entry: %v", err)
		state := r.state()
		if r.applied == len(g.states) {
			g.states = append(g.states, state)
			for _, t := range w.teams {
				t.judgeWatermark(r.machine)
				t.judgeWindows(r.machine, groups)
			}
			w.Trace(binary.AppendVarint(nil, r.machine.Watermark().Clock()))
		}
		w.Require(state == g.states[r.applied], "divergence: node %d has another state of partition %d at %d", r.id, g.id, r.applied+1)
	}
	return result
}

func (r *replica) state() uint64 {
	return xxh3.HashSeed(r.machine.Watermark().Snapshot(), xxh3.Hash(r.machine.Rules().Snapshot()))
}
