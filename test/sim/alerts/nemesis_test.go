package alerts

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/watermark"
	"github.com/harborlight/tidemark/test/sim"
)

const (
	// catchUpTime is how long after the last fault and refusal all groups must be on time again.
	catchUpTime = 120 * sec
	onTime      = 5 * sec
	// pagingTime follows, in which a resolution is repeated once. A late page is first left firing for as long as it fired.
	pagingTime = 70 * sec
)

// trouble says that something will be amiss for so long.
func (w *world) trouble(d time.Duration) { w.troubledUntil = max(w.troubledUntil, w.Now+d) }

// aWhile returns the length of a fault that begins now.
func (w *world) aWhile() time.Duration {
	d := w.UpTo(sim.Pick(w, 5*sec, 5*sec, 15*sec, 15*sec, 50*sec, 50*sec, 120*sec))
	w.trouble(d)
	return d
}

// storm overlaps faults of a few kinds, while hosts really die and breach.
func (w *world) storm(length time.Duration) {
	faults := []func(*world){incident, incident}
	for range 2 + w.Rand.IntN(4) {
		faults = append(faults, sim.Pick(w, crash, relapse, relapse, blackout, restart, restart, pause, starve, stepClock, isolate, cutOneWay, lossy, stall, lag, failOver,
			uninform, limit, pagerDown, pagerSlow, join, drain, drain, lose, wipe, reshard, reshard, redefine))
	}
	gap := sim.Pick(w, 2*sec, 4*sec, 8*sec)
	for end := w.Now + length; w.Now < end; w.watch(w.UpTo(2 * gap)) {
		sim.Pick(w, faults...)(w)
	}
}

// watch lets time pass, and counts the reasons for which watermarks wait.
func (w *world) watch(d time.Duration) {
	w.Pass(d)
	for _, t := range w.teams {
		if r := w.logs[t.hosts.owner].furthest(); r != nil {
			for _, cause := range r.machine.Watermark().Explain(t.widest) {
				w.Reached["held_by_"+string(cause.Reason)]++
			}
		}
	}
}

// calm waits for the faults to end. Every group must then catch up, and the pager hear all that was due.
func (w *world) calm(latest time.Duration) {
	w.Tell("a calm begins")
	for w.watch(sec); w.Now < w.troubledUntil+20*sec || w.behind() != ""; w.watch(2 * sec) {
		w.Require(w.Now < w.troubledUntil+catchUpTime || w.awaitsRollCall(), "alerts stalled: %s", w.behind())
		w.Require(w.Now < latest, "writes stalled: they are still being refused")
	}
	w.awaitConfirmations()
	w.outlastAlerts()
	w.awaitConfirmations() // The alerts that were outlasted may have ended for lack of points.
	for began := w.Now; !w.allHeard(began); {
		w.Pass(2 * sec)
	}
	for _, t := range w.teams {
		t.audit()
	}
}

func (w *world) behind() string {
	for _, t := range w.teams {
		for _, g := range t.groups {
			if late := t.late(g); late > onTime {
				return fmt.Sprintf("group %d of %s is %v late", g.id, t.id, late)
			}
		}
	}
	return ""
}

func (t *team) late(g *group) time.Duration {
	return time.Duration(t.w.clock()-g.state.Next)*ms - t.widest.Settings.Lateness()
}

// awaitsRollCall reports whether some groups are late, but all ever since a node was removed, and not for too long. No return ends
// that node's roll call, which holds for a horizon after its series have turned up. So the time runs from the last retry that got through.
func (w *world) awaitsRollCall() (excused bool) {
	for _, t := range w.teams {
		for _, g := range t.groups {
			if t.late(g) <= onTime {
				continue
			}
			excused = (g.lateSinceRemoval && w.Now < t.retriedAt+catchUpTime) || t.awaitsPodWithOneAddress()
			if !excused {
				return false
			}
		}
	}
	return excused
}

// awaitsPodWithOneAddress is for a cluster that began as one node, and has removed a node soon after it grew. A pod that ended
// about then has left the same record as a sender that knows only the removed node, and such a sender is promised ten minutes.
// The wait must be a roll call's, and the groups have their usual time to catch up from its end.
func (t *team) awaitsPodWithOneAddress() bool {
	const promised = 10 * time.Minute
	w := t.w
	if time.Duration(w.clock()-t.watermark())*ms > t.widest.Settings.Lateness()+onTime && t.isHeldByRollCall() {
		t.lastSeenHeld = w.Now
	}
	return w.removedNode && t.endedWithOneAddress != 0 && w.Now < t.lastSeenHeld+catchUpTime &&
		w.Now < t.endedWithOneAddress+watermark.Recent*ms+promised+catchUpTime
}

// isHeldByRollCall reports whether a roll call is what keeps the tenant's watermark where it is.
func (t *team) isHeldByRollCall() bool {
	explains := func(c watermark.Cause) bool {
		return c.Reason == watermark.ReasonRollCall && c.Ceiling <= t.watermark()
	}
	return slices.ContainsFunc(t.widest.Layout.Partitions(), func(p model.Partition) bool {
		r := t.w.logs[p].furthest()
		return r != nil && slices.ContainsFunc(r.machine.Watermark().Explain(t.widest), explains)
	})
}

func incident(w *world) {
	a, until := sim.Pick(w, sim.Pick(w, w.teams...).agents...), w.Now+w.aWhile()
	if w.OneIn(2) {
		a.busyUntil = until
	} else if w.Now > a.deadUntil+scrapeEvery {
		// A sender with one address is waited for only if it sends every minute.
		a.deadUntil = until
		if w.pinned {
			a.deadUntil = min(until, w.Now+50*sec)
		}
		w.Tell("host %s is dead until %v", a.host, a.deadUntil)
	}
}

// victim calls strike with a running process, often a leader.
func (w *world) victim(fault string, strike func(*life)) {
	l := sim.Pick(w, w.nodes...).life
	if r := sim.Pick(w, w.logs[:]...).leader; r.leading() && w.OneIn(2) {
		l = r.life
	}
	if l != nil && !l.paused && !l.retired {
		w.Tell("node %d: fault: %s", l.id, fault)
		strike(l)
	}
}

func crash(w *world) {
	w.victim("crash", func(l *life) {
		l.kill(w.OneIn(2))
		w.After(w.aWhile(), l.start)
	})
}

// relapse strikes a node again just after it has come back.
func relapse(w *world) {
	w.victim("relapse", func(l *life) {
		l.kill(w.OneIn(2))
		w.After(w.aWhile(), func() {
			l.start()
			w.trouble(8 * sec)
			w.After(w.UpTo(8*sec), func() {
				if w.OneIn(3) {
					w.sever(l.node, true, true)
				} else {
					l.kill(w.OneIn(2))
					w.After(w.aWhile(), l.start)
				}
			})
		})
	})
}

func blackout(w *world) {
	power, down := w.OneIn(2), w.aWhile()
	w.trouble(down + 3*sec)
	for _, n := range w.nodes {
		n.kill(power)
		w.After(down+w.UpTo(3*sec), n.start)
	}
}

func restart(w *world) {
	w.victim("clean stop", func(l *life) {
		w.trouble(20 * sec)
		l.leave(func() { w.After(w.aWhile(), l.start) })
	})
}

func wipe(w *world) {
	w.victim("wipe", func(l *life) {
		if len(w.logs[0].voters) < 3 {
			return
		}
		w.Reached["wiped"]++
		l.kill(true)
		l.format()
		for _, g := range w.logs {
			g.announce()
		}
		w.After(w.aWhile(), l.start)
	})
}

func pause(w *world) {
	w.victim("pause", func(l *life) {
		d := w.aWhile()
		w.pager.stragglersUntil = max(w.pager.stragglersUntil, w.Now+d+sec)
		l.pause(d)
	})
}

func starve(w *world) {
	w.victim("starvation", func(l *life) {
		if !l.starved.Load() {
			l.starveFor(w.aWhile())
		}
	})
}

func stepClock(w *world) {
	w.victim("clock step", func(l *life) {
		l.step.Store(int64(sim.Pick(w, -10*time.Minute, -40*sec, 40*sec, 10*time.Minute)))
		w.After(w.aWhile(), func() { l.step.Store(0) })
	})
}

func isolate(w *world) { w.victim("isolation", func(l *life) { w.sever(l.node, true, true) }) }
func cutOneWay(w *world) {
	w.victim("one-way cut", func(l *life) { w.sever(l.node, w.OneIn(2), false) })
}

// sever cuts a node off from its peers, or most of them. Agents still reach it.
func (w *world) sever(n *node, deaf, whole bool) {
	until := w.Now + w.aWhile()
	w.Tell("node %d is cut off until %v (deaf: %v, wholly: %v)", n.id, until, deaf, whole)
	for _, other := range w.nodes {
		if !whole && w.OneIn(3) {
			continue
		}
		if deaf {
			w.cut[[2]*node{other, n}] = until
		}
		if whole || !deaf {
			w.cut[[2]*node{n, other}] = until
		}
	}
}

func lossy(w *world) {
	w.Tell("fault: lossy")
	w.lossyUntil = w.Now + w.aWhile()
}

func stall(w *world) {
	g := sim.Pick(w, w.logs[:]...)
	w.Tell("partition %d: fault: stall", g.id)
	g.stalledUntil = w.Now + w.aWhile()
}

func lag(w *world) {
	if replicas := sim.Pick(w, w.logs[:]...).open(); len(replicas) > 0 {
		sim.Pick(w, replicas...).behindUntil = w.Now + w.aWhile()
	}
}

func failOver(w *world) {
	for _, g := range w.logs {
		if replicas := g.open(); len(replicas) > 0 {
			if r := sim.Pick(w, replicas...); g.hasMajority(r.node) {
				g.elect(r)
			}
		}
	}
	w.trouble(0)
}

func uninform(w *world) {
	w.victim("old catalog", func(l *life) { l.uninformedUntil = w.Now + w.aWhile() })
}

func limit(w *world)     { sim.Pick(w, w.teams...).limitedUntil = w.Now + w.aWhile() }
func pagerDown(w *world) { w.pager.downUntil = w.Now + w.aWhile() }

func pagerSlow(w *world) {
	w.pager.slowUntil = w.Now + w.aWhile()
	w.pager.stragglersUntil = max(w.pager.stragglersUntil, w.pager.slowUntil+straggling)
	w.trouble(w.pager.stragglersUntil - w.Now)
}

func reshard(w *world) {
	t := sim.Pick(w, w.teams...)
	t.reshard(min(t.widest.Layout.ShardSize()+1+w.Rand.IntN(2), partitions))
}

// redefine sends a group again as it was, which must change nothing.
func redefine(w *world) {
	w.amend(func(v *view) {
		i := w.Rand.IntN(len(v.groups))
		g := *v.groups[i]
		v.rules++
		g.Revision, g.UpdatedAt, v.groups[i] = v.rules, w.clock(), &g
	})
}

func join(w *world) {
	if len(w.nodes) >= 6 {
		return
	}
	if len(w.nodes) == 1 {
		w.aloneUntil = w.Now
	}
	n := w.addNode()
	n.start()
	w.Reached["joined"]++
	for _, g := range w.logs {
		w.After(w.aWhile(), func() { g.move(sim.Pick(w, g.voters...), n) })
	}
}

func drain(w *world) { w.retire("drained", func(l *life) { l.leave(func() {}) }) }
func lose(w *world)  { w.retire("lost_for_good", func(l *life) { l.kill(true) }) }

// retire moves a node's replicas and agents elsewhere, and ends it for good.
func (w *world) retire(how string, end func(*life)) {
	w.victim(how, func(l *life) {
		others := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == l.node || n.retired })
		if len(others) < 3 || l.stopping || !others[0].healthy {
			return
		}
		w.Reached[how]++
		l.retired = true
		w.removedNode = true
		for _, g := range w.logs {
			for _, n := range others {
				g.move(l.node, n)
			}
		}
		for _, t := range w.teams {
			for _, g := range t.groups {
				g.lateSinceRemoval = t.late(g) > onTime
			}
			for _, a := range t.agents {
				if a.home == l.node {
					a.home = others[0]
				}
			}
		}
		w.trouble(20 * sec)
		w.amend(func(v *view) {
			v.members = slices.DeleteFunc(v.members, func(id rpc.NodeID) bool { return id == l.id })
		})
		end(l)
	})
}

func (g *log) move(from, to *node) {
	if i := slices.Index(g.voters, from); i >= 0 && !slices.Contains(g.voters, to) && !to.retired {
		g.w.Tell("partition %d moves from node %d to %d", g.id, from.id, to.id)
		g.w.Reached["replica_moved"]++
		if g.leader != nil && g.leader.node == from {
			g.leader.stepDown()
		}
		g.voters[i] = to
		g.announce()
	}
}
