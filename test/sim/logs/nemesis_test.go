package logs

import (
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/multiraft/core"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
	"github.com/harborlight/tidemark/test/sim"
)

const (
	// healingTime is how long a calm may take to put everything right.
	healingTime = 90 * time.Second
	// orphanTime is added for a dropped replica whose fellow voters have all left, and can't confirm that it is out.
	orphanTime = 10 * time.Minute
)

// reached counts something that has just happened, and cuts the power if the nemesis was waiting for it.
func (w *world) reached(name string) {
	w.Reached[name]++
	if w.cutPowerAt != name {
		return
	}
	w.cutPowerAt = ""
	w.After(w.UpTo(sim.Pick(w, 0, 2*ms, 30*ms)), func() {
		all := w.OneIn(2)
		for _, n := range w.nodes {
			if n.process != nil && (all || w.OneIn(2)) {
				n.kill(true)
			}
		}
	})
}

// storm overlaps faults of a few kinds. None of them destroys synced data.
func (w *world) storm(length time.Duration) {
	w.Tell("a storm begins")
	w.stormy = true
	var faults []func(*world)
	for range 2 + w.Rand.IntN(5) {
		faults = append(faults, sim.Pick(w, crash, crash, dieInMidJob, crashAtEvent, crashAtEvent, stopCleanly, pause, stutter, stallDisk, fillDisk,
			failSync, partition, partition, cutOneWay, garble, lag, move, move, move, suspend, staleDropNotice))
	}
	if w.cacheOutlivesSyncs {
		faults = append(faults, failSync, failSync, crash)
	}
	if w.tellsOfDeaths {
		faults = append(faults, crash, crash, rumourOfDeath)
	}
	gap := sim.Pick(w, 400*ms, 1500*ms, 4*time.Second)
	for end := w.Now + length; w.Now < end; w.Pass(w.UpTo(2 * gap)) {
		sim.Pick(w, faults...)(w)
	}
	w.stormy, w.cutPowerAt = false, ""
}

func (w *world) aWhile() time.Duration {
	return w.UpTo(sim.Pick(w, time.Second, 4*time.Second, 10*time.Second))
}

// victim calls strike with a running node, often a leader.
func (w *world) victim(fault string, strike func(*process)) {
	if l := sim.Pick(w, sim.Pick(w, w.nodes...).process, w.someLeader(sim.Pick(w, w.groups...))); l != nil {
		w.Tell("node %d: fault: %s", l.id, fault)
		strike(l)
	}
}

func crash(w *world) { w.victim("crash", func(l *process) { l.kill(!w.OneIn(3)) }) }
func dieInMidJob(w *world) {
	w.victim("fuse", func(l *process) { l.crashFS.left = 1 + w.Rand.IntN(30) })
}
func failSync(w *world) { w.victim("failed sync", func(l *process) { l.crashFS.failsSync = true }) }
func pause(w *world) {
	w.victim("pause", func(l *process) { l.pausedUntil = max(l.pausedUntil, w.Now+w.aWhile()) })
}
func stallDisk(w *world) { w.victim("stall", func(l *process) { l.stalledUntil = w.Now + w.aWhile() }) }

func stutter(w *world) {
	w.victim("stutter", func(l *process) {
		for at := w.aWhile(); at > 0; at -= 70 * ms {
			w.After(at, func() { l.pausedUntil = max(l.pausedUntil, w.Now+65*ms) })
		}
	})
}

func crashAtEvent(w *world) {
	w.cutPowerAt = string(sim.Pick(w, "acknowledged", "acknowledged", core.Elected, core.LearnerPromoted, core.VoterDemoted, core.LearnerRemoved,
		core.SnapshotInstalled, core.SnapshotTaken, core.WALTrimmed, core.ReplicaDeleted, core.TailRewritten))
}

func stopCleanly(w *world) {
	w.victim("clean stop", func(l *process) {
		l.input(l.core.Resign)
		w.After(w.UpTo(time.Second), func() { l.input(l.core.Stop) })
	})
}

func fillDisk(w *world) {
	w.victim("full disk", func(l *process) {
		l.disk.SetFree(sim.Pick[int64](w, 0, 500, 8<<10, 32<<10))
		w.After(w.aWhile(), func() { l.disk.SetFree(1 << 40) })
	})
}

func suspend(w *world) {
	g := sim.Pick(w, w.groups...)
	w.victim("suspend", func(l *process) {
		l.input(func() { l.core.Suspend(g.id, true) })
		w.After(w.aWhile(), func() { l.input(func() { l.core.Suspend(g.id, false) }) })
	})
}

// staleDropNotice tells a group's learners, wrongly, that they are no longer wanted.
func staleDropNotice(w *world) {
	g := sim.Pick(w, w.groups...)
	for i := range time.Duration(20) {
		w.After(i*50*ms, func() {
			leader := w.someLeader(g)
			if leader == nil {
				return
			}
			if s, _ := leader.status(g); len(s.Voters) >= 3 && len(s.Learners) > 0 && !w.underReplicated {
				if n := w.node(s.Learners[0]); n.process != nil && w.OneIn(4) {
					l := n.process
					l.input(func() { l.core.Drop(g.id) })
					l.place(g)
				}
			}
		})
	}
	move(w)
}

func partition(w *world) {
	w.victim("partition", func(l *process) {
		side, until := []*node{l.node, sim.Pick(w, w.nodes...)}, w.Now+w.aWhile()
		for _, a := range side {
			for _, b := range w.nodes {
				if !slices.Contains(side, b) {
					w.net.cut[link{a.id, b.id}], w.net.cut[link{b.id, a.id}] = until, until
				}
			}
		}
	})
}

func cutOneWay(w *world) {
	w.victim("one-way cut", func(l *process) {
		deaf, until := w.OneIn(2), w.Now+w.aWhile()
		for _, n := range w.nodes {
			if cut := (link{l.id, n.id}); !w.OneIn(4) {
				if deaf {
					cut = link{n.id, l.id}
				}
				w.net.cut[cut] = until
			}
		}
	})
}

func garble(w *world) {
	w.Tell("fault: garble")
	w.net.garbleUntil, w.net.lossPercent = w.Now+w.aWhile(), sim.Pick(w, 0, 5, 30)
}

func lag(w *world) {
	w.victim("lag", func(l *process) { w.net.lagUntil[l.id] = w.Now + w.aWhile() })
}

func move(w *world) {
	// Until an untrusted disk is found out, the nodes that remember it must stay around it.
	if !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.untrustedDisk }) {
		w.want(sim.Pick(w, w.groups...), w.someVoters())
	}
}

// want acts as the catalog.
func (w *world) want(g *group, voters []rpc.NodeID) {
	w.Tell("group %d is to be on %d", g.id, voters)
	g.wanted, g.holders = voters, slices.Concat(g.holders, voters)
	w.announce(g)
}

func (w *world) announce(g *group) {
	for _, n := range w.nodes {
		if n.process != nil {
			n.process.place(g)
		}
	}
}

// replace gives a node an empty disk, and with it a new ID.
func (w *world) replace(old *node) {
	n := w.newNode()
	w.Tell("node %d is replaced by node %d", old.id, n.id)
	old.process, w.nodes[slices.Index(w.nodes, old)] = nil, n
	for _, g := range w.groups {
		if i := slices.Index(g.wanted, old.id); i >= 0 {
			w.want(g, slices.Replace(slices.Clone(g.wanted), i, i+1, n.id))
		}
	}
	w.After(w.aWhile(), n.start)
}

// calm ends all faults. Every group must then get to where it is wanted, and take all that waits.
func (w *world) calm() {
	w.Tell("a calm begins")
	w.held = false
	for _, n := range w.nodes {
		if l := n.process; l != nil {
			l.crashFS.left, l.crashFS.failsSync = 0, false
		}
	}
	w.Pass(12 * time.Second)
	began := w.Now
	w.heal()
	w.Reached[map[bool]string{false: "calm_at_full_pace", true: "calm_held_to_the_limits"}[w.held]]++
	for slices.ContainsFunc(w.groups, w.hasOrphan) {
		w.Require(w.Now-began < healingTime+orphanTime, "no healing: a dropped replica is still there")
		w.Pass(time.Second)
		w.heal()
	}
	for _, n := range w.nodes {
		n.untrustedDisk, n.copied = false, false
	}
}

// heal waits for all but orphans.
func (w *world) heal() {
	for began := w.Now; ; w.Pass(time.Second) {
		var amiss string
		for _, g := range w.groups {
			if amiss == "" {
				amiss = w.whyUnhealthy(g)
			}
		}
		if amiss == "" {
			return
		}
		w.Require(w.Now-began < healingTime, "no healing: %s", amiss)
	}
}

func (w *world) hasOrphan(g *group) bool {
	return slices.ContainsFunc(w.nodes, func(n *node) bool {
		_, has := n.status(g)
		return has && !slices.Contains(g.wanted, n.id)
	})
}

func (w *world) whyUnhealthy(g *group) string {
	leader, _ := w.node(g.wanted[0]).status(g)
	if !leader.Leading || len(leader.Learners) > 0 || !slices.Equal(leader.Voters, slices.Sorted(slices.Values(g.wanted))) {
		return fmt.Sprintf("group %d is not where it is wanted", g.id)
	}
	if len(g.holders) > len(g.wanted) {
		g.holders = g.wanted
		w.announce(g)
		return "a move has only just ended"
	}
	for _, n := range w.nodes {
		switch s, has := n.status(g); {
		case n.process == nil:
			return fmt.Sprintf("node %d is down", n.id)
		case n.process.core.Stats().WALBytes > w.limits.WALBytes:
			return fmt.Sprintf("node %d has too much log", n.id)
		case !slices.Contains(g.wanted, n.id) && has:
			if s.ConfigIndex < leader.ConfigIndex && !slices.ContainsFunc(s.Voters, func(id rpc.NodeID) bool { return slices.Contains(g.wanted, id) }) {
				continue // An orphan has nobody to ask.
			}
			return fmt.Sprintf("node %d still has group %d", n.id, g.id)
		case has && (!s.Serving || s.ConfigIndex != leader.ConfigIndex || s.Applied+100 < leader.Commit):
			return fmt.Sprintf("node %d does not keep up with group %d", n.id, g.id)
		}
	}
	if len(g.unsent) > 0 && int64(g.unsent[0]) < w.clock()-2000 {
		return fmt.Sprintf("group %d takes no writes", g.id)
	}
	return ""
}

// loseData harms one node's disk, if its groups can all spare a replica.
func (w *world) loseData() {
	n := sim.Pick(w, w.nodes...)
	groups := slices.DeleteFunc(slices.Clone(w.groups), func(g *group) bool { return !slices.Contains(g.wanted, n.id) })
	if len(groups) == 0 || slices.ContainsFunc(groups, func(g *group) bool { return len(g.wanted) < 3 }) {
		return
	}
	w.underReplicated = true
	switch w.Rand.IntN(5) {
	case 0:
		w.replace(n)
	case 1:
		// A node that founded a group alone would have nobody to ask.
		if !slices.ContainsFunc(w.groups, func(g *group) bool { return slices.Equal(g.initialVoters, []rpc.NodeID{n.id}) }) {
			w.restoreOldDisk(n, sim.Pick(w, groups...), vfstest.NewMemory())
		}
	case 2:
		w.restoreOldDisk(n, sim.Pick(w, groups...), n.disk.Crash(nil))
	case 3:
		// Even the last batch is covered, once the peers have saved how far the node had got.
		n.kill(true)
		n.untrustedDisk = true
		w.corrupt(n, "wal")
	case 4:
		damaged := sim.Pick(w, groups...)
		w.damageSnapshot(n, damaged)
		if last := groups[len(groups)-1]; last != damaged {
			w.failNextEntry(n, last)
		}
	}
}

// failNextEntry makes a machine unable to apply its next entry.
func (w *world) failNextEntry(n *node, g *group) {
	if n.process != nil && n.process.machines[g.id] != nil {
		w.Tell("node %d cannot apply the next entry of group %d", n.id, g.id)
		n.process.machines[g.id].failing = true
	}
}

// restoreOldDisk restarts a node from an old disk, at the worst time: it has just helped
// to commit entries that only the leader shares, and the leader is cut off.
func (w *world) restoreOldDisk(n *node, g *group, old *vfstest.Memory) {
	for _, g := range w.groups {
		for deadline, before := w.Now+10*time.Second, g.acknowledged; g.acknowledged < before+2; w.Pass(100 * ms) {
			w.Require(w.Now < deadline, "no healing: group %d takes no writes", g.id)
		}
	}
	w.Pass(2 * time.Second)
	leader := w.someLeader(g)
	for _, id := range g.wanted[len(g.wanted)/2+1:] {
		if id != n.id {
			w.net.cut[link{leader.id, id}] = w.Now + 700*ms
		}
	}
	w.Pass(700 * ms)
	w.Tell("node %d gets an old disk", n.id)
	n.process = nil
	n.disk = old
	n.untrustedDisk = true
	for _, other := range w.nodes {
		w.net.cut[link{leader.id, other.id}] = w.Now + 5*time.Second
	}
	n.start()
}

func (w *world) corrupt(n *node, dir string) {
	names, _ := n.disk.List(dir)
	if len(names) == 0 {
		return
	}
	name := path.Join(dir, sim.Pick(w, names...))
	size, err := vfs.Size(n.disk, name)
	if err != nil {
		w.corrupt(n, name)
	} else if size > 0 {
		w.Tell("node %d: %s is corrupted", n.id, name)
		w.Require(n.disk.Corrupt(name, w.Rand.Int64N(size)) == nil, "nemesis: %s is no file", name)
	}
}

// damageSnapshot flips a byte, which is found by a restart or a borrower, or
// else by the machine before the next calm is over.
func (w *world) damageSnapshot(n *node, g *group) {
	w.corrupt(n, fmt.Sprint("groups/", g.id))
	// One of those who could send a good copy falls behind.
	w.net.cut[link{g.wanted[0], g.wanted[len(g.wanted)-1]}] = w.Now + 8*time.Second
	if w.OneIn(2) {
		n.kill(false)
		return
	}
	l := n.process
	w.After(w.UpTo(15*time.Second), func() { l.input(func() { l.core.Repair(g.id) }) })
}
