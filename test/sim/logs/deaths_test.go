package logs

import (
	"testing"
	"time"

	"github.com/harborlight/tidemark/test/sim"
)

// In TestSimulation a node that dies only falls silent. Here the others are told, though late, unevenly and sometimes wrongly.
func TestSimulationWithNewsOfDeaths(t *testing.T) {
	sim.RunFewer(t, 4, []string{"told_of_a_death", "told_wrongly_of_a_death"}, func(_ *testing.T, seeded *sim.World) {
		w := &world{World: seeded, tellsOfDeaths: true}
		w.Play(w.script, w.describe)
	})
}

func rumourOfDeath(w *world) { w.victim("rumour", func(l *process) { w.tellOfDeath(l.node) }) }

func (w *world) tellOfDeath(dead *node) {
	for _, n := range w.nodes {
		l := n.process
		if l == nil || n == dead || w.OneIn(8) {
			continue
		}
		w.After(w.UpTo(sim.Pick(w, ms, 30*ms, time.Second)), func() {
			w.reached(map[bool]string{true: "told_of_a_death", false: "told_wrongly_of_a_death"}[dead.process == nil])
			l.input(func() { l.core.PeerEnded(dead.id) })
		})
	}
}
