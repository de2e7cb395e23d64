package alerts

import (
	"testing"
	"time"

	"github.com/harborlight/tidemark/test/sim"
)

// TestWrongClocks has one node start with a wrong clock, and keep it while others fail.
func TestWrongClocks(t *testing.T) {
	sim.RunFewer(t, 10, []string{"paged", "resolved"}, playing(func(w *world) {
		w.found(3, 3, 4)
		w.Pass(8 * sec)
		w.teams = append(w.teams, w.newTeam("a"))
		w.Pass(20 * sec)

		wrong := sim.Pick(w, w.nodes...)
		right := wrong.skew
		wrong.kill(w.OneIn(2))
		wrong.skew = sim.Pick(w, -2*time.Hour, -11*time.Minute, -40*sec, 40*sec, 11*time.Minute, 2*time.Hour)
		w.Tell("node %d has a clock that is %v ahead", wrong.id, wrong.skew)
		w.After(w.UpTo(5*sec), wrong.start)
		for range 1 + w.Rand.IntN(4) {
			incident(w)
			sim.Pick(w, crash, blackout, pause, isolate, failOver)(w)
			w.watch(w.UpTo(40 * sec))
		}
		wrong.kill(w.OneIn(2))
		wrong.skew = right
		w.After(w.aWhile(), wrong.start)
		w.calm(20 * time.Minute)
	}))
}

// TestAllClocksAhead starts the whole cluster with a date that its senders do not share. Rules must go on paging and
// recording, and by the senders' time.
func TestAllClocksAhead(t *testing.T) {
	sim.RunFewer(t, 20, []string{"paged", "held_by_date_leapt"}, playing(allClocksAhead))
}

// With these seeds the date is two hours ahead. In the second, one of the tenant's partitions has none of its series.
func TestPointsUnderADateThatIsAheadAreNoBacklogOfTheRestart(t *testing.T) {
	for _, seed := range []uint64{3, 14} {
		sim.RunSeed(t, seed, playing(allClocksAhead))
	}
}

func allClocksAhead(w *world) {
	w.found(3, 3, 4)
	w.Pass(8 * sec)
	team := w.newTeam("a")
	w.teams = append(w.teams, team)
	w.Pass(40 * sec)
	ahead := sim.Pick(w, 4*time.Minute, 2*time.Hour)
	w.Tell("all nodes restart with clocks that are %v ahead", ahead)
	for _, n := range w.nodes {
		n.kill(false)
		n.skew += ahead
		w.After(w.UpTo(5*sec), n.start)
	}
	for range 5 {
		w.watch(50 * sec)
		incident(w)
	}
	w.watch(3 * time.Minute)
	for _, g := range team.groups {
		w.Require(team.late(g) < 30*sec, "alerts stalled: group %d is %v late", g.id, team.late(g))
	}
	team.audit()
}
