//go:build slow

package alerts

import (
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/test/sim"
)

// One node is killed or pauses each minute, while a host of the tenant breaches.
func TestALossEachMinuteAmong24NodesDelaysNoPageAboutAHostsOwnValues(t *testing.T) {
	const faults, mostDelay = 3, 10 * sec
	sim.RunFewer(t, 100, []string{"window_read_ahead", "paged_early"}, playing(func(w *world) {
		w.sign = byProbe
		w.found(24)
		w.pinned, w.slowQuery = false, 30*ms
		w.Pass(8 * sec)
		settings := tenant.Defaults()
		settings.Partitions = 2
		fleet := w.newFleet("a", settings, 2)
		w.teams = append(w.teams, fleet)
		for _, a := range fleet.agents {
			settleAt(a, nil)
		}
		w.Pass(time.Minute)
		for range faults {
			if n := sim.Pick(w, w.nodes...); w.OneIn(2) {
				n.bounce(5 * sec)
			} else {
				n.freeze(sim.Pick(w, 6*sec, 20*sec))
			}
			w.trouble(time.Minute)
			w.After(w.UpTo(50*sec), func() { sim.Pick(w, fleet.agents...).busyUntil = w.Now + 15*sec })
			w.Pass(time.Minute)
		}
		w.calm(w.Now + 20*time.Minute)
		w.Require(w.Reached["window_read_ahead"] > 0, "needless early passes: no window was read ahead")
		for _, a := range fleet.truths {
			for _, spell := range a.spells(w.clock()) {
				took := w.pager.paged[page{a.alertOn, spell.start}] - w.when(spell.start) - settings.Lateness()
				w.Require(!a.single || !a.reads()[0].delivered(spell.start) || took <= mostDelay, "late page: %v took %v more", a.alertOn, took)
			}
		}
	}))
}
