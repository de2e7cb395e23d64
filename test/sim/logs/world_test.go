package logs

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/multiraft/core"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/test/sim"
)

const ms = time.Millisecond

// world is one run.
type world struct {
	*sim.World

	limits core.Limits
	nodes  []*node
	groups []*group
	lastID rpc.NodeID
	net    network
	stormy bool
	// pace is the mean time between two points of a group.
	pace time.Duration
	// held says that the limits have kept the clients below it in this calm.
	held bool
	// underReplicated says that some data has fewer good copies than it should, so groups must keep their size.
	underReplicated bool
	// cutPowerAt is the moment, if any, at which the nemesis waits to strike.
	cutPowerAt string
	// cacheOutlivesSyncs says that the machine stays up after a failed sync, with bytes in its cache that will never be written.
	cacheOutlivesSyncs bool
	// tellsOfDeaths says that nodes learn when another's process has ended.
	tellsOfDeaths bool
}

func TestSimulation(t *testing.T) {
	paths := []string{
		"killed_in_mid_job", "stopped_by_failed_sync", "stale_disk_refused", "damaged_log_refused", "deposed_leader_in_use",
		"outcome_unknown", "refused_busy", "refused_disk_full", "read", "read_across_memberships", "window_evaluated",
		"calm_at_full_pace", "calm_held_to_the_limits",
	}
	for _, e := range core.Events() {
		paths = append(paths, string(e))
	}
	sim.Run(t, paths, func(_ *testing.T, seeded *sim.World) {
		w := &world{World: seeded}
		w.Play(w.script, w.describe)
	})
}

// In TestSimulation a failed sync comes with a power cut. Here the process is only started again, and the power is cut later.
func TestSimulationWithBytesLeftInTheCache(t *testing.T) {
	sim.Run(t, []string{"stopped_by_failed_sync", "read"}, func(_ *testing.T, seeded *sim.World) {
		w := &world{World: seeded, cacheOutlivesSyncs: true}
		w.Play(func() {
			w.bootstrap()
			w.startClients()
			w.storm(10*time.Second + w.UpTo(15*time.Second))
			w.calm()
		}, w.describe)
	})
}

func (w *world) script() {
	w.bootstrap()
	w.stormsAndCalms()
}

func (w *world) stormsAndCalms() {
	w.startClients()
	for range 3 {
		w.storm(5*time.Second + w.UpTo(15*time.Second))
		w.calm()
		w.loseData()
	}
	w.storm(w.UpTo(5 * time.Second))
	w.calm()
}

func (w *world) bootstrap() {
	w.limits = core.Limits{
		SnapshotInterval: sim.Pick[time.Duration](w, 1, 3, 10, 60) * time.Second, Retention: w.UpTo(sim.Pick(w, 4*time.Second, 4*time.Second, 2*time.Minute)),
		WALBytes: sim.Pick[int64](w, 48, 128, 1024) << 10, SegmentBytes: sim.Pick[int64](w, 2, 8) << 10,
		Headroom: 4 << 10, UnsavedBytes: sim.Pick[int64](w, 1, 1024) << 10, PendingBytes: sim.Pick[int64](w, 32, 1024) << 10,
		MessageBytes: sim.Pick[int64](w, 128, 1024, 16384), SnapshotBytesPerSecond: sim.Pick[int64](w, 64, 1024) << 10,
	}
	w.net = network{latency: sim.Pick(w, ms/5, 2*ms, 20*ms), cut: map[link]time.Duration{}, last: map[link]time.Duration{}, lagUntil: map[rpc.NodeID]time.Duration{}}
	for range sim.Pick(w, 1, 3, 3, 4, 5, 5, 6) {
		w.nodes = append(w.nodes, w.newNode())
	}
	for id := range core.Group(1 + w.Rand.IntN(4)) {
		w.groups = append(w.groups, newGroup(id, w.someVoters()))
	}
	w.Tell("%d nodes, %+v, %+v", len(w.nodes), w.limits, w.net.latency)
	for _, n := range w.nodes {
		w.After(w.UpTo(time.Second), n.start)
	}
}

func (w *world) someVoters() (voters []rpc.NodeID) {
	size := sim.Pick(w, 1, 2, 3, 3, 3, 3, 3, 5)
	if w.underReplicated {
		size = max(size, 3)
	}
	for _, i := range w.Rand.Perm(len(w.nodes))[:min(size, len(w.nodes))] {
		voters = append(voters, w.nodes[i].id)
	}
	return voters
}

func (w *world) node(id rpc.NodeID) *node {
	for _, n := range w.nodes {
		if n.id == id {
			return n
		}
	}
	return nil
}

func (w *world) describe() (text string) {
	for _, g := range w.groups {
		text += fmt.Sprintf("group %d wants %d, has acknowledged %d\n", g.id, g.wanted, g.acknowledged)
		for _, n := range w.nodes {
			if s, ok := n.status(g); ok {
				text += fmt.Sprintf("  node %d: %d\n", n.id, []any{s.Leader, s.Term, s.Commit, s.Applied, s.Voters, s.Learners, s.ConfigIndex})
			}
		}
	}
	for _, n := range w.nodes {
		if n.process != nil {
			text += fmt.Sprintf("node %d: %+v\n", n.id, n.process.core.Stats())
		}
	}
	return text
}

// network delivers in order, like TCP, unless it is garbling.
type network struct {
	latency     time.Duration
	cut, last   map[link]time.Duration       // until when; of the last arrival
	lagUntil    map[rpc.NodeID]time.Duration // of all that a node sends
	garbleUntil time.Duration
	lossPercent int
}

type link struct{ from, to rpc.NodeID }

func (w *world) send(l link, deliver func()) {
	net := &w.net
	delay := net.latency/2 + w.UpTo(net.latency)
	if w.Now < net.lagUntil[l.from] {
		delay += 200*ms + w.UpTo(400*ms)
	}
	switch {
	case w.Now < net.cut[l]:
	case w.Now >= net.garbleUntil:
		net.last[l] = max(net.last[l], w.Now+delay)
		w.After(net.last[l]-w.Now, deliver)
	case w.Rand.IntN(100) >= net.lossPercent:
		w.After(w.UpTo(sim.Pick(w, delay, 10*delay, 300*ms)), deliver)
		if w.OneIn(10) {
			w.After(w.UpTo(5*time.Second), deliver)
		}
	}
}

// Each of a new node's snapshots can arrive before the log has turned over, but not while they all share the node's limit.
// Such a log and such messages must carry the full pace, whatever the estimate of capacity says.
func TestANewNodeCatchesUpThroughATightLimitOnSnapshots(t *testing.T) {
	t.Parallel()
	sim.RunSeed(t, 2206, func(t *testing.T, seeded *sim.World) {
		w := &world{World: seeded}
		w.Play(func() {
			w.bootstrap()
			w.limits.WALBytes, w.limits.MessageBytes, w.limits.SnapshotBytesPerSecond = 1<<20, 16<<10, 10<<10
			w.startClients()
			w.Require(len(w.nodes) == 3 && len(w.groups) == 4 && w.pace == 20*ms, "this story needs three nodes, four groups and the fastest pace")
			w.Pass(5 * time.Second)
			for _, g := range w.groups {
				w.want(g, []rpc.NodeID{1, 2, 3})
			}
			w.Pass(200 * time.Second)
			w.replace(w.nodes[0])
			w.calm()
		}, w.describe)
	})
}

// In this seed a node's uncommitted entries alone exceed the limit on its WAL, so its leaders send it no more.
func TestANodeWhoseLogIsFullOfUncommittedEntriesHeals(t *testing.T) {
	t.Parallel()
	sim.RunSeed(t, 782, func(_ *testing.T, seeded *sim.World) {
		w := &world{World: seeded}
		w.Play(w.script, w.describe)
	})
}
