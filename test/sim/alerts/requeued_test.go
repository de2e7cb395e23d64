//go:build slow

package alerts

import (
	"testing"
	"time"
)

// A request that fails at the head of a queue joins its tail, and the queue is longer than the retry horizon.
func TestARetryThatPassesALongQueueAgainIsAwaited(t *testing.T) {
	t.Parallel()
	playGateway(t, 30, 15*sec, func(w *world, g *gateway) {
		g.detour = 650 * ms
		w.Pass(10 * time.Minute)
		g.detour = 480 * ms
		w.nodes[0].bounce(20 * sec)
		w.After(40*sec, func() { w.nodes[1].bounce(20 * sec) })
		w.Pass(4 * time.Minute)
		g.detour = 0
		w.Pass(2 * time.Minute)
		requireDeathPaged(t, w.teams[1].agents[1], "afterwards", asInHealth)
	})
}
