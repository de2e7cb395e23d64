//go:build slow

package alerts

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/test/sim"
)

// playGateway tells a story of tenants that each have one host behind a common gateway, and two that write by
// themselves. So no source ever falls silent.
func playGateway(t *testing.T, tenants int, every time.Duration, story func(*world, *gateway)) {
	sim.RunFewer(t, 6, nil, playing(func(w *world) {
		w.sign = byProbe
		w.found(3)
		w.pinned, w.slowQuery, w.latency = false, 30*ms, 2*ms
		w.Pass(8 * sec)
		g, settings := &gateway{free: 1}, tenant.Defaults()
		settings.Partitions = 1
		for i := range tenants {
			team := w.newTenant(fmt.Sprint("t", i, "-"), settings)
			w.announceTenant(team)
			w.teams = append(w.teams, team)
			for host := range 3 {
				a := settleAt(team.newAgent(fmt.Sprint(team.id, host)), nil)
				a.slow, team.agents = false, append(team.agents, a)
			}
			queued := team.agents[0]
			queued.gateway, queued.every, queued.batchSize, queued.parallel = g, every, 1, 1000
			w.Pass(every / time.Duration(tenants))
		}
		w.Pass(max(4*every, time.Minute))
		story(w, g)
	}))
}

// pageOfDeath ends a host, and returns how long after its window the page came.
func pageOfDeath(a *agent) time.Duration {
	w, on := a.w, alertOn{"Silent", a.host}
	a.ended = true
	w.Pass(20 * sec)
	due := page{on, w.pager.truths[on].spells(w.clock())[0].start}
	for w.pager.paged[due] == 0 {
		w.Require(w.Now < w.when(due.start)+10*time.Minute, "no page: %v", on)
		w.Pass(sec)
	}
	return w.pager.paged[due] - w.when(due.start)
}

func requireDeathPaged(t *testing.T, a *agent, when string, within time.Duration) {
	took := pageOfDeath(a)
	t.Logf("a host that died %s paged after %v", when, took.Round(sec))
	truth := a.w.pager.truths[alertOn{"Silent", a.host}]
	within = max(within, truth.awaitConfirmed(a.w, truth.spells(a.w.clock())[0]))
	a.w.Require(took <= within, "late page: that of a host which died %s took %v", when, took)
}

func TestWritesThatQueueInFrontOfTheNodesPageNobody(t *testing.T) {
	type fault struct {
		tenants                  int
		every, slowWrite, detour time.Duration
		lasts                    time.Duration
		timesOut                 bool
	}
	eachOf(t, map[string]fault{
		"slow disks":            {tenants: 30, every: 30 * sec, slowWrite: 1900 * ms, lasts: 3 * time.Minute},
		"very slow disks":       {tenants: 20, every: 30 * sec, slowWrite: 6 * sec, lasts: 3 * time.Minute},
		"a long mild overload":  {tenants: 30, every: 45 * sec, slowWrite: 1700 * ms, lasts: 8 * time.Minute},
		"a gateway's slow link": {tenants: 30, every: 15 * sec, detour: 650 * ms, lasts: 4 * time.Minute},
		"timeouts in the queue": {tenants: 20, every: 30 * sec, slowWrite: 1700 * ms, lasts: 4 * time.Minute, timesOut: true},
	}, func(t *testing.T, f fault) {
		playGateway(t, f.tenants, f.every, func(w *world, g *gateway) {
			w.slowWrite, g.detour, g.timesOut = f.slowWrite, f.detour, f.timesOut
			w.After(f.lasts, func() { w.slowWrite, g.detour = 0, 0 })
			end := w.Now + f.lasts
			w.Pass(time.Minute)
			requireDeathPaged(t, w.teams[0].agents[1], "meanwhile", 270*sec)
			w.Pass(max(end+time.Minute-w.Now, 0))
			requireDeathPaged(t, w.teams[1].agents[1], "afterwards", asInHealth)
		})
	})
}

func TestSlowWritesThatQueueNowhereDelayAPageLittle(t *testing.T) {
	eachOf(t, map[string][2]time.Duration{"0.4 s": {400 * ms, 20 * sec}, "1.5 s": {1500 * ms, 50 * sec}}, func(t *testing.T, c [2]time.Duration) {
		playGateway(t, 6, 30*sec, func(w *world, _ *gateway) {
			w.slowWrite = c[0]
			w.Pass(2 * time.Minute)
			requireDeathPaged(t, w.teams[0].agents[1], "meanwhile", c[1])
		})
	})
}

func TestSendersThatFallBehindByThemselvesHoldNoOtherTenant(t *testing.T) {
	type fault struct {
		lagging, tenants int
		slowWrite        time.Duration
	}
	eachOf(t, map[string]fault{
		"two of three": {2, 3, 0}, "three of sixteen": {3, 16, 0}, "one, at slow nodes": {1, 3, 400 * ms},
	}, func(t *testing.T, f fault) {
		playGateway(t, f.tenants, 30*sec, func(w *world, _ *gateway) {
			w.slowWrite = f.slowWrite
			for _, team := range w.teams[1:][:f.lagging] {
				team.agents[1].lagUntil(w.Now + 10*time.Minute)
			}
			w.Pass(2 * time.Minute)
			requireDeathPaged(t, w.teams[0].agents[1], "meanwhile", 20*sec)
		})
	})
}
