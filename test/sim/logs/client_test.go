package logs

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/multiraft/core"
	"github.com/harborlight/tidemark/internal/multiraft/quorum"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/watermark"
	"github.com/harborlight/tidemark/test/sim"
)

const (
	epoch  = 1_800_000_000_000
	window = 500
)

// group is all that the checks know of one log.
type group struct {
	id                             core.Group
	initialVoters, wanted, holders []rpc.NodeID

	history      map[uint64]state  // after each entry
	indexOf      map[uint64]uint64 // of each applied proposal
	refused      map[uint64]bool
	windows      map[int64]uint64 // the entry that made each the next
	leaders      map[uint64]rpc.NodeID
	proposals    uint64
	acknowledged uint64 // the highest such index

	unsent    []uint64 // the times of the points that are not yet acknowledged
	lastPoint uint64
}

func newGroup(id core.Group, voters []rpc.NodeID) *group {
	return &group{
		id: id, initialVoters: voters, wanted: voters, holders: voters,
		history: map[uint64]state{}, indexOf: map[uint64]uint64{}, refused: map[uint64]bool{},
		windows: map[int64]uint64{}, leaders: map[uint64]rpc.NodeID{},
	}
}

func agrees[K, V comparable](record map[K]V, key K, value V) bool {
	if _, known := record[key]; !known {
		record[key] = value
	}
	return record[key] == value
}

func (g *group) applied(w *world, m *machine, proposal uint64) {
	w.Require(agrees(g.history, m.index, m.state()), "divergence: node %d has another history of group %d at %d", m.process.id, g.id, m.index)
	w.Require(agrees(g.indexOf, proposal, m.index), "duplicate: a proposal to group %d is applied at %d and %d", g.id, g.indexOf[proposal], m.index)
	w.Require(!g.refused[proposal], "refusal: a refused proposal to group %d is applied at %d", g.id, m.index)
}

func (g *group) evaluated(w *world, next int64, index uint64) {
	_, follows := g.windows[next-window]
	w.Require((follows || next == epoch) && agrees(g.windows, next, index), "rules: group %d skips or repeats window %d", g.id, next)
	w.Reached["window_evaluated"]++
}

func (w *world) clock() int64 { return epoch + w.Now.Milliseconds() }

func (w *world) startClients() {
	w.pace = sim.Pick(w, 20*ms, 100*ms, 400*ms)
	w.Tell("a point every %v", w.pace)
	// Whatever the estimate says, roomy limits must carry the fastest pace, and all but the very smallest the slowest.
	var least float64
	if l := w.limits; l.WALBytes >= 1<<20 && l.MessageBytes >= 16<<10 {
		least = 1 / w.pace.Seconds()
	} else if l.WALBytes >= 128<<10 || l.MessageBytes > 128 {
		least = 1 / (400 * ms).Seconds()
	}
	for _, g := range w.groups {
		w.Every(w.pace, func() {
			if w.stormy || w.Rand.Float64()/w.pace.Seconds() < min(max(w.capacity(g), least), w.pendingCapacity()) {
				w.sendPoint(g)
			} else {
				w.held = true
			}
		})
		w.Every(500*ms, func() { w.sendTick(g) })
		w.Every(300*ms, func() { w.evaluate(g) })
		w.Every(150*ms, func() { w.read(g) })
		w.Every(500*ms, func() { w.barrier(g) })
		w.Every(50*ms, func() { w.checkEveryQuorum(g) })
	}
}

// pointBytes is the average size of a point in the log.
const pointBytes = 220

func (w *world) roundTrip() time.Duration { return 2*w.net.latency + 3*ms }

func (w *world) slowestSync() (sync time.Duration) {
	for _, n := range w.nodes {
		sync = max(sync, n.syncTime)
	}
	return sync
}

// pendingCapacity is the most points a second that fit a group's bound on proposals under way, with a third to spare for
// their uneven sizes and times. Beyond that, some point has always just been refused as busy, as it should be.
func (w *world) pendingCapacity() float64 {
	const overhead = 256 // of each proposal
	// A proposal waits for the sync under way and for its own, and takes a round trip to be stored and one to be known.
	underWay := 2*w.slowestSync() + 2*w.roundTrip()
	return float64(w.limits.PendingBytes/8) * 2 / 3 / (pointBytes + overhead) / underWay.Seconds()
}

// capacity is the most points a second that a group may get if its replicas are to catch up in time.
// Beyond that the seed's limits and disks carry less than is written, and it could never heal.
func (w *world) capacity(g *group) float64 {
	const otherBytes = 250 // each second, of ticks and windows
	sync := w.slowestSync()
	points := 0
	for _, g := range w.groups {
		points = max(points, g.history[g.acknowledged].points)
	}
	// Reading or writing a file takes three syncs' time.
	message, trip := float64(w.limits.MessageBytes), w.roundTrip()
	// Replicas that are behind take turns, and get one message for each read of the log, sync and round trip.
	owed, behind := 0.0, 0.0
	for _, id := range g.wanted {
		if s, _ := w.node(id).status(g); s.Commit > 0 && s.Commit+100 < g.acknowledged {
			owed, behind = owed+pointBytes*float64(g.acknowledged-s.Commit), behind+1
		}
	}
	resent := max(max(message, pointBytes)/(3*sync+sync+trip).Seconds()-owed/healingTime.Seconds(), 1) / max(behind, 1)
	// The log must not turn over while a snapshot is fetched, two messages' worth at a time.
	step := (3*sync + 3*sync + trip).Seconds()
	// Nor does it come faster than a node's limit allows. Groups that are too late must take turns, each with the whole limit.
	// A turn also has its first and last steps, for which at most as long again is allowed.
	limited := float64(8*points) / float64(w.limits.SnapshotBytesPerSecond)
	if len(w.groups) > 1 {
		limited += min(4*step, limited)
	}
	fetch := max((4+float64(8*points)/(2*message))*step, limited)
	kept := float64(w.limits.WALBytes*3/4-w.limits.SegmentBytes) / fetch / float64(len(w.groups))
	return (1/(1/resent+1/kept) - otherBytes) / pointBytes
}

// someLeader returns a node that thinks it leads, or else any that is up.
func (w *world) someLeader(g *group) *process {
	var leaders, others []*process
	for _, n := range w.nodes {
		if s, _ := n.status(g); s.Leader == n.id {
			w.Require(agrees(g.leaders, s.Term, n.id), "two leaders: nodes %d and %d in term %d of group %d", n.id, g.leaders[s.Term], s.Term, g.id)
			leaders = append(leaders, n.process)
		} else if n.process != nil {
			others = append(others, n.process)
		}
	}
	if len(leaders) > 1 {
		w.Reached["deposed_leader_in_use"]++
	}
	if len(leaders) == 0 {
		leaders = others
	}
	if len(leaders) == 0 {
		return nil
	}
	return sim.Pick(w, leaders...)
}

func (w *world) propose(l *process, g *group, kind byte, body []byte, acknowledged func()) {
	if l == nil {
		return
	}
	g.proposals++
	number, answered := g.proposals, false
	entry := append(binary.LittleEndian.AppendUint64([]byte{kind}, number), body...)
	l.input(func() {
		l.core.Propose(g.id, entry, func(result any, err error) {
			w.Require(!answered, "answer: a proposal is answered twice")
			answered = true
			switch {
			case err == nil:
				index := g.indexOf[number]
				w.Require(result == index && index != 0, "answer: a proposal that is entry %d gets the result %v", index, result)
				g.acknowledged = max(g.acknowledged, index)
				acknowledged()
				w.checkEveryQuorum(g)
				w.reached("acknowledged")
			case errors.Is(err, core.ErrUnknownOutcome):
				w.Reached["outcome_unknown"]++
			default:
				g.refused[number] = true
				w.Require(g.indexOf[number] == 0, "refusal: an applied proposal is refused: %v", err)
				w.Reached[map[error]string{core.ErrBusy: "refused_busy", core.ErrDiskFull: "refused_disk_full"}[err]]++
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
	body := append(binary.LittleEndian.AppendUint64(nil, at), make([]byte, sim.Pick(w, 0, 10, 100, 600))...)
	var try func()
	try = func() {
		if slices.Contains(g.unsent, at) {
			w.propose(w.someLeader(g), g, kindPoint, body, func() {
				g.unsent = slices.DeleteFunc(g.unsent, func(u uint64) bool { return u == at })
			})
			w.After(500*ms+w.UpTo(time.Second), try)
		}
	}
	try()
}

// sendTick acts as an intake, which vouches for all that has been acknowledged.
func (w *world) sendTick(g *group) {
	heartbeat := watermark.Heartbeat{Intake: 1, Epoch: epoch, At: w.clock()}
	if len(g.unsent) > 0 {
		heartbeat.At = min(heartbeat.At, int64(g.unsent[0])-1)
	}
	tick := watermark.Tick{Now: w.clock(), Heartbeats: []watermark.Heartbeat{heartbeat}}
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
		if m.marks.MarkFor(terms) < rules.Next {
			return
		}
		op = rulestate.Advance{Group: 1, Revision: 1, Window: rules.Next, Next: rules.Next + window}
	}
	w.propose(l, g, kindRules, rulestate.Entry(op), func() {})
}

func (n *node) positions(g *group) []quorum.Position {
	if n.process == nil {
		return nil
	}
	return n.process.core.Views().Positions([]core.Group{g.id})
}

// checkEveryQuorum is the luckless reader: whichever nodes it hears from, it
// must be sent at least as far as the last acknowledged entry.
func (w *world) checkEveryQuorum(g *group) {
	var (
		ids     []rpc.NodeID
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
	tracker := quorum.NewTracker([]uint32{uint32(g.id)})
	for _, i := range w.Rand.Perm(len(answers)) {
		if answers[i].Commit < g.acknowledged {
			tracker.Add(ids[i], answers[i])
		}
	}
	need, decided := tracker.ReadIndex(uint32(g.id))
	w.Require(!decided, "short quorum: a read of group %d could stop at %d, but %d is acknowledged", g.id, need.Index, g.acknowledged)
}

// read probes the nodes, some of which answer late, and reads from one.
func (w *world) read(g *group) {
	tracker := quorum.NewTracker([]uint32{uint32(g.id)})
	owed := g.acknowledged
	served := false
	configs := map[uint64]bool{}
	for _, n := range w.nodes {
		w.After(w.UpTo(sim.Pick(w, ms, ms, 100*ms, 3*time.Second)), func() {
			positions, err := quorum.DecodePositions(quorum.AppendPositions(nil, n.positions(g)))
			w.Require(err == nil, "probe: %v", err)
			for _, p := range positions {
				configs[p.Config] = true
			}
			tracker.Add(n.id, positions...)
			if !tracker.Done() || served {
				return
			}
			served = true
			if len(configs) > 1 {
				w.Reached["read_across_memberships"]++
			}
			need, _ := tracker.ReadIndex(uint32(g.id))
			servers, _ := tracker.Servers(nil, uint32(g.id))
			if server := w.node(sim.Pick(w, servers...)); server != nil && server.process != nil {
				w.readFrom(server.process, g, need.Index, owed, w.Now+2*time.Second)
			}
		})
	}
}

func (w *world) readFrom(l *process, g *group, need, owed uint64, deadline time.Duration) {
	pending, err := l.core.Views().Applied(g.id, need)
	switch {
	case err != nil || !l.alive() || w.Now > deadline:
	case pending != nil:
		w.After(20*ms, func() { w.readFrom(l, g, need, owed, deadline) })
	default:
		// The machine may be replaced between the wait and the read.
		w.After(w.UpTo(sim.Pick(w, 0, time.Second)), func() {
			if m := l.machines[g.id]; m != nil {
				w.Require(m.index >= owed, "short read: node %d serves group %d as of %d, but %d was acknowledged", l.id, g.id, m.index, owed)
				w.Reached["read"]++
			}
		})
	}
}

func (w *world) barrier(g *group) {
	if l, owed := sim.Pick(w, w.nodes...).process, g.acknowledged; l != nil {
		l.input(func() {
			l.core.Barrier(g.id, func(index uint64, err error) {
				w.Require(err != nil || index >= owed, "short barrier: node %d gets %d for group %d, but %d was acknowledged", l.id, index, g.id, owed)
			})
		})
	}
}
