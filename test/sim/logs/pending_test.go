package logs

import (
	"testing"

	"github.com/harborlight/tidemark/test/sim"
)

// This seed has the fastest pace, the slowest disks and links, and the smallest bound on proposals under way.
func TestAGroupAtItsBoundOnProposalsHeals(t *testing.T) {
	t.Parallel()
	sim.RunSeed(t, 7100202, func(_ *testing.T, seeded *sim.World) {
		w := &world{World: seeded}
		w.Play(w.script, w.describe)
	})
}

// Nothing but that bound may keep the same seed from its full pace.
func TestTwiceThatBoundCarriesTheFullPace(t *testing.T) {
	t.Parallel()
	sim.RunSeed(t, 7100202, func(_ *testing.T, seeded *sim.World) {
		w := &world{World: seeded}
		w.Play(func() {
			w.bootstrap()
			w.limits.PendingBytes *= 2
			w.Require(w.pendingCapacity() >= 1/(20*ms).Seconds(), "this story needs a bound that holds no point back")
			w.stormsAndCalms()
		}, w.describe)
	})
}
