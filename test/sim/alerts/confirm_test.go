package alerts

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/test/sim"
)

// Every story is played with the default confirm_seconds. One that limits the delay of a page about missing data is also
// played with 0, where its limit holds as it stands. Under the default, such a page may instead take until its gap is
// confirmed, and delay.InHealth more.

// playingWithoutConfirmation is playing for tenants whose confirm_seconds is 0.
func playingWithoutConfirmation(script func(*world)) func(*testing.T, *sim.World) {
	return func(t *testing.T, seeded *sim.World) {
		play(t, seeded, func(w *world) {
			w.believesGapsAtOnce = true
			script(w)
		})
	}
}

// TestSimulationWithoutConfirmation holds a tenth of the seeds to the time that groups have to catch up if none waits for a gap.
func TestSimulationWithoutConfirmation(t *testing.T) {
	sim.RunFewer(t, 10, nil, playingWithoutConfirmation((*world).script))
}

// confirmation returns how much later than the watermark a rule of the tenant may be.
func (t *team) confirmation() time.Duration {
	return max(t.widest.Settings.Confirm()-t.widest.Settings.Lateness(), 0)
}

// confirmedAfter returns how long after a window a page must wait for confirmation, or 0. That is so if its alert is
// about missing data or is a sum, or if the end of its spell before is. It goes by what the hosts really measured.
func (a *truth) confirmedAfter(window int64) time.Duration {
	readBy, spells := window, a.spells(window+1)
	i := slices.IndexFunc(spells, func(s spell) bool { return s.start == window })
	var after time.Duration
	switch {
	case a.isSum && i > 0:
		// A spell that has waited is shown for its whole length before the next begins.
		if waited := a.confirmedAfter(spells[i-1].start); waited > 0 {
			after = max(waited-time.Duration(window-spells[i-1].end)*ms, 0)
		}
	case a.isSum, a.aboutMissingData:
	case i < 1:
		return 0
	default:
		readBy = spells[i-1].end
	}
	for _, host := range a.reads() {
		for i, p := range host.scraped[:host.upTo(readBy)] {
			isMissed := !value.IsStaleNaN(p.V) && (i+1 == len(host.scraped) || host.scraped[i+1].T > host.planned[i])
			if due := min(p.T+(host.every+host.jitter).Milliseconds(), readBy); isMissed && host.planned[i] <= readBy && host.confirmation() > 0 {
				after = max(after, time.Duration(due-window)*ms+host.widest.Settings.Confirm())
			}
		}
	}
	return after
}

// judgeSideLanes checks the order of the windows of the rules that wait for confirmation, and notes the slowest.
func (g *group) judgeSideLanes(w *world, lanes []*rulestate.Group) {
	for _, lane := range lanes[1:] {
		i := slices.IndexFunc(g.lanes, func(old *rulestate.Group) bool { return old.ID == lane.ID })
		if i < 0 {
			w.Reached["rule_waited_for_confirmation"]++
			w.Require(!w.believesGapsAtOnce, "needless lane: a rule of group %d waits", g.id)
			w.Require(slices.ContainsFunc(g.lanes, func(old *rulestate.Group) bool { return old.Next == lane.Next }),
				"window order: a new lane of group %d begins at %d", g.id, lane.Next)
		} else if old := g.lanes[i]; lane.Next != old.Next {
			w.Require(lane.Next == old.Next+interval && lane.Last == old.Next,
				"window order: a lane of group %d goes from window %d to %d", g.id, old.Next, lane.Next)
		}
	}
	g.lanes = lanes
}

// awaitConfirmations follows the time in which groups must catch up. A rule may then be behind for its confirmation, and no more.
func (w *world) awaitConfirmations() {
	for began := w.Now; ; w.Pass(sec) {
		waiting := ""
		for _, t := range w.teams {
			for _, g := range t.groups {
				if len(g.lanes) > 1 {
					late := time.Duration(w.clock()-rulestate.Whole(g.lanes).Next)*ms - t.widest.Settings.Lateness()
					waiting = fmt.Sprintf("a rule of group %d of %s is %v late", g.id, t.id, late)
					w.Require(late <= t.confirmation()+onTime || w.Now < began+onTime, "confirmation stalled: %s", waiting)
				}
			}
		}
		if waiting == "" {
			return
		}
	}
}

// TestASenderThatFailsUnseenPagesNobodyWithinItsConfirmation has single hosts lose their own links, which nothing shows,
// for up to a retry horizon. Meanwhile others die and breach. The oracle is what the hosts measured.
func TestASenderThatFailsUnseenPagesNobodyWithinItsConfirmation(t *testing.T) {
	sim.RunFewer(t, 25, []string{"rule_waited_for_confirmation", "paged"}, playing(func(w *world) {
		fleet := w.foundZones(3)
		fleet.namesSites = false
		for _, a := range fleet.agents {
			settleAt(a, nil)
		}
		w.Pass(2 * time.Minute)
		// A host that is cut off is idle, since a breach in points that are late unseen is found by no window.
		cut, struck := fleet.agents[:hostsPerService+2], fleet.agents[hostsPerService+2:]
		end := w.Now + 3*time.Minute
		for _, a := range cut {
			w.After(w.UpTo(2*time.Minute), func() {
				length := 20*sec + w.UpTo(70*sec)
				w.Tell("fault: %s is cut off unseen for %v", a.host, length)
				a.failsUnseen, a.restUntil = true, w.Now+length
				w.After(length, a.send)
			})
		}
		w.until(end, 10*sec, func() {
			if a := sim.Pick(w, struck...); w.OneIn(2) {
				a.busyUntil = w.Now + 15*sec
			} else if w.Now > a.deadUntil+time.Minute {
				a.deadUntil = w.Now + 25*sec
			}
		})
		w.trouble(end - w.Now + time.Minute)
		w.calm(w.Now + 20*time.Minute)
	}))
}
