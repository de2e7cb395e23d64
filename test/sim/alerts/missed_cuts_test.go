//go:build slow

package alerts

import (
	"testing"
	"time"
)

// These cuts come when a source's silence says too little.

// One host's first try after the outage meets the cut, and its next comes a minute after that has timed out.
func TestAShortCutSoonAfterAnOutageIsAwaitedForAHorizon(t *testing.T) {
	t.Parallel()
	playZones(t, func(w *world, fleet *team) {
		const outage, between, cut = 30 * sec, 25 * sec, 20 * sec
		slow := fleet.agents[1]
		slow.restUntil = w.Now + outage + between + cut + sendTimeout + time.Minute
		w.After(slow.restUntil-w.Now, slow.send)
		stopBalancer(fleet, w.Now+outage)
		w.Pass(outage + between)
		cutUplink(fleet, w.Now+cut)
		w.Pass(3 * time.Minute)
	})
}
