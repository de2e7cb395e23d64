package sim

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/peer"
	"github.com/harborlight/tidemark/internal/replog/core"
	"github.com/harborlight/tidemark/internal/replog/quorum"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	epoch  = 1_800_000_000_000
	window = 500
)

// group is all that the checks know of one log.
type group struct {
	id                        core.Group
	founders, wanted, holders []peer.ID

	history      map[uint64]state  // after each entry
	indexOf      map[uint64]uint64 // of each applied proposal
	refused      map[uint64]bool
	windows      map[int64]uint64 // the entry that made each the next
	leaders      map[uint64]peer.ID
	proposals    uint64
	acknowledged uint64 // the highest such index

	unsent    []uint64 // the times of the points that are not yet acknowledged
	lastPoint uint64
}

func newGroup(id core.Group, voters []peer.ID) *group {
	return &group{
		id: id, founders: voters, wanted: voters, holders: voters,
		history: map[uint64]state{}, indexOf: map[uint64]uint64{}, refused: map[uint64]bool{},
		windows: map[int64]uint64{}, leaders: map[uint64]peer.ID{},
	}
}

func agrees[K, V comparable](record map[K]V, key K, value V) bool {
	if _, known := record[key]; !known {
		record[key] = value
	}
	return record[key] == value
}

func (g *group) applied(w *world, m *machine, proposal uint64) {
	w.require(agrees(g.history, m.index, m.state()), "divergence: node %d has another history of group %d at %d", m.life.id, g.id, m.index)
	w.require(agrees(g.indexOf, proposal, m.index), "duplicate: a proposal to group %d is applied at %d and %d", g.id, g.indexOf[proposal], m.index)
	w.require(!g.refused[proposal], "refusal: a refused proposal to group %d is applied at %d", g.id, m.index)
}

func (g *group) evaluated(w *world, next int64, index uint64) {
	_, follows := g.windows[next-window]
	w.require((follows || next == epoch) && agrees(g.windows, next, index), "rules: group %d skips or repeats window %d", g.id, next)
	w.reached["window_evaluated"]++
}

func (w *world) clock() int64 { return epoch + w.now.Milliseconds() }

func (w *world) startClients() {
	pace := pick(w, 20*ms, 100*ms, 400*ms)
	// The tightest limits carry less than the fastest pace, so nobody could catch up under it.
	roomy := w.limits.LogBytes >= 1<<20 && w.limits.MessageBytes >= 16<<10
	for _, g := range w.groups {
		w.every(pace, func() {
			if w.stormy || roomy || w.upTo(400*ms) <= pace {
				w.sendPoint(g)
			}
		})
		w.every(500*ms, func() { w.sendTick(g) })
		w.every(300*ms, func() { w.evaluate(g) })
		w.every(150*ms, func() { w.read(g) })
		w.every(500*ms, func() { w.barrier(g) })
		w.every(50*ms, func() { w.checkEveryQuorum(g) })
	}
}

// someLeader returns a node that thinks it leads, or else any that is up.
func (w *world) someLeader(g *group) *life {
	var leaders, others []*life
	for _, n := range w.nodes {
		if s, _ := n.status(g); s.Leader == n.id {
			w.require(agrees(g.leaders, s.Term, n.id), "two leaders: nodes %d and %d in term %d of group %d", n.id, g.leaders[s.Term], s.Term, g.id)
			leaders = append(leaders, n.life)
		} else if n.life != nil {
			others = append(others, n.life)
		}
	}
	if len(leaders) > 1 {
		w.reached["deposed_leader_in_use"]++
	}
	if len(leaders) == 0 {
		leaders = others
	}
	if len(leaders) == 0 {
		return nil
	}
	return pick(w, leaders...)
}

func (w *world) propose(l *life, g *group, kind byte, body []byte, acknowledged func()) {
	if l == nil {
		return
	}
	g.proposals++
	number, answered := g.proposals, false
	entry := append(binary.LittleEndian.AppendUint64([]byte{kind}, number), body...)
	l.input(func() {
		l.core.Propose(g.id, entry, func(result any, err error) {
			w.require(!answered, "answer: a proposal is answered twice")
			switch answered = true; {
			case err == nil:
				index := g.indexOf[number]
				w.require(result == index && index != 0, "answer: a proposal that is entry %d gets the result %v", index, result)
				g.acknowledged = max(g.acknowledged, index)
				acknowledged()
				w.checkEveryQuorum(g)
				w.moment("acknowledged")
			case errors.Is(err, core.ErrUnknownOutcome):
				w.reached["outcome_unknown"]++
			default:
				g.refused[number] = true
				w.require(g.indexOf[number] == 0, "refusal: an applied proposal is refused: %v", err)
				w.reached[map[error]string{core.ErrBusy: "refused_busy", core.ErrDiskFull: "refused_disk_full"}[err]]++
			}
		})
	})
}

// sendPoint acts as an agent, which retries until it is acknowledged.
func (w *world) sendPoint(g *group) {
	if len(g.unsent) >= 20 {
		return
	}
	at := max(uint64(w.clock()), g.lastPoint) + 1
	g.unsent, g.lastPoint = append(g.unsent, at), at
	body := append(binary.LittleEndian.AppendUint64(nil, at), make([]byte, pick(w, 0, 10, 100, 600))...)
	var try func()
	try = func() {
		if slices.Contains(g.unsent, at) {
			w.propose(w.someLeader(g), g, kindPoint, body, func() {
				g.unsent = slices.DeleteFunc(g.unsent, func(u uint64) bool { return u == at })
			})
			w.after(500*ms+w.upTo(time.Second), try)
		}
	}
	try()
}

// sendTick acts as an intake, which vouches for all that has been acknowledged.
func (w *world) sendTick(g *group) {
	beat := watermark.Beat{Intake: 1, Run: epoch, At: w.clock()}
	if len(g.unsent) > 0 {
		beat.At = min(beat.At, int64(g.unsent[0])-1)
	}
	tick := watermark.Tick{Now: w.clock(), Beats: []watermark.Beat{beat}}
	w.propose(w.someLeader(g), g, kindTick, tick.Encode(), func() {})
}

// evaluate acts as the scheduler of a node that thinks it leads.
func (w *world) evaluate(g *group) {
	l := w.someLeader(g)
	if l == nil || l.machines[g.id] == nil {
		return
	}
	m := l.machines[g.id]
	var op rulestate.Op = rulestate.Define{Group: 1, Tenant: terms.Tenant, Catalog: 1, Revision: 1, At: 1, Next: epoch}
	if rules := m.rules.Group(1); rules != nil {
		if m.marks.MarkOn(terms) < rules.Next {
			return
		}
		op = rulestate.Advance{Group: 1, Revision: 1, Window: rules.Next, Next: rules.Next + window}
	}
	w.propose(l, g, kindRules, rulestate.Entry(op), func() {})
}

func (n *node) positions(g *group) []quorum.Position {
	if n.life == nil {
		return nil
	}
	return n.life.core.Views().Positions([]core.Group{g.id})
}

// checkEveryQuorum is the luckless reader: whichever nodes it hears from, it
// must be sent at least as far as the last acknowledged entry.
func (w *world) checkEveryQuorum(g *group) {
	var (
		ids     []peer.ID
		answers []quorum.Position
	)
	for _, n := range w.nodes {
		for _, p := range n.positions(g) {
			ids, answers = append(ids, n.id), append(answers, p)
		}
	}
	if !slices.ContainsFunc(answers, func(p quorum.Position) bool { return p.Commit < g.acknowledged }) {
		return
	}
	// Only the answers of those that are behind can mislead.
	tally := quorum.NewTally([]uint32{uint32(g.id)})
	for _, i := range w.rng.Perm(len(answers)) {
		if answers[i].Commit < g.acknowledged {
			tally.Add(ids[i], answers[i])
		}
	}
	need, decided := tally.Need(uint32(g.id))
	w.require(!decided, "short quorum: a read of group %d could stop at %d, but %d is acknowledged", g.id, need.Index, g.acknowledged)
}

// read probes the nodes, some of which answer late, and reads from one.
func (w *world) read(g *group) {
	tally, owed, served := quorum.NewTally([]uint32{uint32(g.id)}), g.acknowledged, false
	configs := map[uint64]bool{}
	for _, n := range w.nodes {
		w.after(w.upTo(pick(w, ms, ms, 100*ms, 3*time.Second)), func() {
			positions, err := quorum.DecodePositions(quorum.AppendPositions(nil, n.positions(g)))
			w.require(err == nil, "probe: %v", err)
			for _, p := range positions {
				configs[p.Config] = true
			}
			if tally.Add(n.id, positions...); !tally.Done() || served {
				return
			}
			if served = true; len(configs) > 1 {
				w.reached["read_across_memberships"]++
			}
			need, _ := tally.Need(uint32(g.id))
			servers, _ := tally.Servers(nil, uint32(g.id))
			if server := w.node(pick(w, servers...)); server != nil && server.life != nil {
				w.readFrom(server.life, g, need.Index, owed, w.now+2*time.Second)
			}
		})
	}
}

func (w *world) readFrom(l *life, g *group, need, owed uint64, deadline time.Duration) {
	pending, err := l.core.Views().Applied(g.id, need)
	switch {
	case err != nil || !l.alive() || w.now > deadline:
	case pending != nil:
		w.after(20*ms, func() { w.readFrom(l, g, need, owed, deadline) })
	default:
		// The machine may be replaced between the wait and the read.
		w.after(w.upTo(pick(w, 0, time.Second)), func() {
			if m := l.machines[g.id]; m != nil {
				w.require(m.index >= owed, "short read: node %d serves group %d as of %d, but %d was acknowledged", l.id, g.id, m.index, owed)
				w.reached["read"]++
			}
		})
	}
}

func (w *world) barrier(g *group) {
	if l, owed := pick(w, w.nodes...).life, g.acknowledged; l != nil {
		l.input(func() {
			l.core.Barrier(g.id, func(index uint64, err error) {
				w.require(err != nil || index >= owed, "short barrier: node %d gets %d for group %d, but %d was acknowledged", l.id, index, g.id, owed)
			})
		})
	}
}
