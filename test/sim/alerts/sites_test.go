//go:build slow

package alerts

import (
	"fmt"
	"testing"
	"time"
)

// playUnnamedSites tells a story of two sites of five hosts each, which write to one load balancer and set no header.
func playUnnamedSites(t *testing.T, story func(w *world, eu, us []*agent)) {
	playOutage(t, 3, 0, byProbe, false, likePrometheus, func(w *world) {
		w.forwardedFor = true
		team := w.newTenant("a", onAllPartitions())
		w.announceTenant(team)
		w.teams = append(w.teams, team)
		for i := range 10 {
			a := settleAt(team.newAgent(fmt.Sprint("a", i)), nil)
			a.slow, a.router, team.agents = false, fmt.Sprint("192.0.2.", i/5), append(team.agents, a)
		}
		w.Pass(2 * time.Minute)
		story(w, team.agents[:5], team.agents[5:])
	})
}

func requireCutAwaited(w *world, site []*agent) {
	const lasts = 3 * time.Minute
	fault := w.Now
	for _, a := range site {
		a.restUntil = w.Now + lasts
		w.After(lasts, a.send)
	}
	w.Pass(lasts + inTime)
	requireNoticeSince(w, fault)
	w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
}

func TestOneOfTwoSitesBehindALoadBalancerIsAwaited(t *testing.T) {
	t.Parallel()
	playUnnamedSites(t, func(w *world, eu, _ []*agent) {
		requireDeathPaged(t, eu[0], "alone", asInHealth)
		requireCutAwaited(w, eu[1:])
	})
}

func TestASiteThatGetsANewAddressIsNotAwaitedAtTheOld(t *testing.T) {
	t.Parallel()
	playUnnamedSites(t, func(w *world, eu, us []*agent) {
		for _, a := range eu {
			a.router = "192.0.2.9"
		}
		w.Pass(20 * sec)
		requireDeathPaged(t, us[0], "afterwards", asInHealth)
		requireNoNotice(w)
	})
}

func TestASiteThatIsCutOffJustAfterItGetsANewAddressIsAwaited(t *testing.T) {
	t.Parallel()
	playUnnamedSites(t, func(w *world, eu, _ []*agent) {
		for _, a := range eu {
			a.router = "192.0.2.9"
		}
		w.Pass(17 * sec)
		requireCutAwaited(w, eu)
	})
}
