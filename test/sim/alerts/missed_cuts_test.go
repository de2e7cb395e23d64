//go:build slow

package alerts

import (
	"fmt"
	"testing"
	"time"
)

// These cuts come when a source's silence says too little.

func TestALoadBalancerThatStopsAsTheUpgradeIsFinalizedPagesNobody(t *testing.T) {
	t.Parallel()
	playOutageAtV8(t, 3, 1, byProbe, false, likePrometheus, func(w *world) {
		w.writesV8.Store(false)
		stopBalancer(w.teams[0], w.Now+3*time.Minute)
		w.Pass(3 * time.Minute)
	})
}

// Whichever sign version 8 goes by, and whenever the outage begins. It outlasts the handover, one host writes straight
// to a node, and one dies, so that the wait must also end.
func TestAnOutageAroundFinalizingIsAwaitedAsAtVersion8(t *testing.T) {
	type outage struct {
		sign    sign
		tenants int
		after   time.Duration
	}
	cases := map[string]outage{}
	for _, after := range []time.Duration{-3 * sec, 12 * sec} {
		cases[fmt.Sprint("probes ", after)] = outage{byProbe, 1, after}
		cases[fmt.Sprint("silence ", after)] = outage{bySilence, 6, after}
	}
	eachOf(t, cases, func(t *testing.T, c outage) {
		playOutageAtV8(t, 3, c.tenants, c.sign, false, likePrometheus, func(w *world) {
			const lasts = 8 * time.Minute
			fleet := w.teams[0]
			fleet.agents[1].direct = true
			w.After(time.Minute, func() { w.writesV8.Store(false) })
			w.Pass(time.Minute + c.after)
			stopBalancer(fleet, w.Now+lasts)
			fleet.agents[2].ended = true
			w.Pass(lasts + inTime)
			requirePaged(w, lasts+inTime, alertOn{"Silent", fleet.agents[2].host})
			w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
		})
	})
}

// Most tenants end for good, so version 8's sign stays.
func TestTheHandoverHoldsNoTenantThatWrites(t *testing.T) {
	t.Parallel()
	playOutageAtV8(t, 3, 6, bySilence, false, likePrometheus, func(w *world) {
		w.writesV8.Store(false)
		w.Pass(10 * sec)
		for _, gone := range w.teams[1:] {
			for _, a := range gone.agents {
				a.ended = true
			}
		}
		w.Pass(2 * time.Minute)
		dies := w.teams[0].agents[1]
		dies.ended = true
		w.Pass(time.Minute)
		requirePaged(w, asInHealth, alertOn{"Silent", dies.host})
	})
}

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
