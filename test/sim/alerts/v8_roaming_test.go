//go:build slow

package alerts

import (
	"testing"
	"time"

	"github.com/harborlight/tidemark/test/sim"
)

// At version 8 a load balancer takes every series from node to node. That says nothing of its source (F400).
func TestASiteThatIsCutSoonAfterFinalizingIsAwaited(t *testing.T) {
	t.Parallel()
	sim.RunFewer(t, 6, nil, playing(func(w *world) {
		const cut = 3 * time.Minute
		w.writesV8.Store(true)
		fleet := w.foundZones(6)
		for _, a := range fleet.agents {
			settleAt(a, nil)
		}
		w.Pass(3 * time.Minute)
		w.writesV8.Store(false)
		w.Pass(30 * sec)
		fault := w.Now
		cutSite(fleet, w.Now+cut)
		w.trouble(cut + 20*sec)
		w.Pass(cut)
		requireNoticeSince(w, fault)
		w.calm(w.Now + 10*time.Minute)
	}))
}
