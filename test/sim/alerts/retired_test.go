//go:build slow

package alerts

import (
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/test/sim"
)

// These are stories of sources that end in ordinary use.

// playTwoServices tells a story of three nodes, and of ten hosts that write through the load balancer.
func playTwoServices(t *testing.T, story func(*world, *team)) {
	t.Parallel()
	sim.RunFewer(t, 6, nil, playing(outageStory(3, 0, byProbe, false, likePrometheus, func(w *world) {
		settings := tenant.Defaults()
		settings.Partitions, w.slowQuery = 2, 30*ms
		fleet := w.newFleet("a", settings, 2)
		w.teams = append(w.teams, fleet)
		for _, a := range fleet.agents {
			settleAt(a, nil)
		}
		w.Pass(time.Minute)
		story(w, fleet)
	})))
}

// The old name keeps the series of a pod that had ended without stale markers.
func TestAnOutageDoesNotBringBackTheWaitForARenamedSource(t *testing.T) {
	playTwoServices(t, func(w *world, fleet *team) {
		fleet.agents[1].ended = true
		for _, a := range fleet.agents {
			a.source = "new"
			w.Pass(40 * sec)
		}
		w.Require(w.behind() == "", "alerts stalled: by the new name, %s", w.behind())
		stopBalancer(fleet, w.Now+time.Minute)
		w.Pass(time.Minute + inTime)
		w.Require(w.behind() == "", "alerts stalled: after the outage, %s", w.behind())
	})
}

func TestATenantThatScalesToNothingWithStaleMarkersIsNotAwaited(t *testing.T) {
	playTwoServices(t, func(w *world, fleet *team) {
		for _, a := range fleet.agents {
			a.ended, a.marksStale = true, true
		}
		w.Pass(time.Minute)
		requirePaged(w, asInHealth, alertOn{"Absent", "a0"})
		w.Pass(inTime)
		requireNoNotice(w)
	})
}

func TestARetiredSourceWithholdsNoPageOfAnother(t *testing.T) {
	playTwoServices(t, func(w *world, fleet *team) {
		for _, a := range fleet.services["a-1"] {
			a.source = "retired"
			w.After(2*time.Minute, func() { a.ended = true })
		}
		w.Pass(2 * time.Minute)
		retired, hot, down := w.Now, fleet.agents[1], fleet.agents[2]
		w.Pass(3 * time.Minute)
		requireNoticeSince(w, retired)
		hot.busyUntil, down.ended = w.Now+time.Minute, true
		w.Pass(inTime + 20*sec)
		requirePaged(w, asInHealth, alertOn{"Hot", hot.host})
		requirePaged(w, inTime, alertOn{"HotService", hot.service}, alertOn{"Busy", hot.host})
		requirePaged(w, inTime, alertOn{"Silent", down.host})
	})
}
