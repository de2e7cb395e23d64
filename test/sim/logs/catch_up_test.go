//go:build slow

package logs

import (
	"testing"
	"time"

	"github.com/harborlight/tidemark/test/sim"
)

// This is TestSimulation with the tightest limits, the slowest disks and the longest links that one of its seeds can draw
// for which it still demands a pace of its own. It is always played for the same seeds.
func TestReplicasCatchUpThroughTheSmallestMessages(t *testing.T) {
	t.Parallel()
	for seed := range uint64(120) {
		sim.RunSeed(t, seed+1, func(_ *testing.T, seeded *sim.World) {
			w := &world{World: seeded}
			w.Play(func() {
				w.bootstrap()
				w.limits.MessageBytes, w.limits.WALBytes, w.limits.SnapshotInterval = 128, 128<<10, time.Second
				w.net.latency = 20 * ms
				for _, n := range w.nodes {
					n.syncTime = 40 * ms
				}
				w.stormsAndCalms()
			}, w.describe)
		})
	}
}
