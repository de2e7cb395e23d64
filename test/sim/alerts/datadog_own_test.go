package alerts

import (
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/test/sim"
)

func TestADatadogAgentsFirstPointsAreAwaitedInATenantWithItsOwnLateness(t *testing.T) {
	if knownbug.Open(t, "A24", "early watermark") {
		return
	}
	sim.RunFewer(t, 3, nil, playing(func(w *world) {
		w.sign = byProbe
		w.found(3)
		w.pinned = false
		w.Pass(8 * sec)
		settings := tenant.Defaults()
		settings.Partitions = 1
		fleet := w.newFleet("a", settings, 1)
		for _, a := range fleet.agents {
			a.style, a.every, a.jitter, a.breaker = style{batchSize: 1, parallel: 1000}, scrapeEvery, 0, &breaker{w: w}
			w.After(w.UpTo(5*sec), a.breaker.retry)
		}
		w.teams = append(w.teams, fleet)
		w.Pass(5 * time.Minute)
	}))
}
