//go:build slow

package alerts

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/test/sim"
)

// playLongHold tells a story of one tenant with default settings. Each sender knows one node, and only host a1 knows node 1.
// Idle series are forgotten, as the intake service has them be.
func playLongHold(t *testing.T, services int, story func(*world, *team)) {
	sim.RunFewer(t, 6, nil, playing(func(w *world) {
		w.sign = byProbe
		w.found(3)
		w.pinned, w.slowQuery = true, 30*ms
		w.Pass(8 * sec)
		settings := tenant.Defaults()
		settings.Partitions = 1
		fleet := w.newFleet("a", settings, services)
		w.teams = append(w.teams, fleet)
		for i, a := range fleet.agents {
			settleAt(a, w.nodes[1+i%2])
		}
		fleet.agents[1].home = w.nodes[0]
		w.Every(time.Minute, func() {
			for _, g := range w.logs {
				if g.serves() {
					g.leader.machine.ProposeForget(w.clock()-limits.SeriesIdle.Milliseconds(), func(any, error) {})
				}
			}
		})
		w.Pass(112 * sec)
		story(w, fleet)
	}))
}

// unpagedOf lists the alerts, of those given, whose latest spell has begun and has not been heard of.
func unpagedOf(w *world, alerts map[string]alertOn) (unpaged []string) {
	for _, name := range slices.Sorted(maps.Keys(alerts)) {
		spells := w.pager.truths[alerts[name]].spells(w.clock())
		w.Require(len(spells) > 0, "story: %s is never due", name)
		w.pager.truths[alerts[name]].awaitConfirmed(w, spells[len(spells)-1])
		if w.pager.paged[page{alerts[name], spells[len(spells)-1].start}] == 0 {
			unpaged = append(unpaged, name)
		}
	}
	return unpaged
}

// strikeOtherHosts strikes hosts that have nothing to do with node 1, and returns the pages that have not come three minutes later.
func strikeOtherHosts(w *world, fleet *team) []string {
	steady, missedScrape, dead := fleet.agents[2], fleet.agents[3], fleet.agents[4]
	missedScrape.deadUntil = w.Now + scrapeEvery
	pod := settleAt(fleet.addPod(steady.service), w.nodes[1])
	pod.refused = false
	w.Pass(2 * time.Minute)
	for _, a := range []*agent{steady, missedScrape, pod} {
		a.busyUntil = w.Now + time.Minute
	}
	dead.deadUntil = w.Now + time.Hour
	w.Pass(3 * time.Minute)
	return unpagedOf(w, map[string]alertOn{
		"a steady host is hot":                 {"Hot", steady.host},
		"a host that missed one scrape is hot": {"Hot", missedScrape.host},
		"a new pod is hot":                     {"Hot", pod.host},
		"a host has died":                      {"Silent", dead.host},
	})
}

// A sender that is stuck on max_series delays no other host's pages. This is what a long hold should be like.
func TestAStuckSenderDelaysNoOtherHost(t *testing.T) {
	t.Parallel()
	playLongHold(t, 2, func(w *world, fleet *team) {
		fleet.agents[1].refused, fleet.fullUntil = true, w.Now+time.Hour
		w.Pass(25 * time.Minute)
		unpaged := strikeOtherHosts(w, fleet)
		w.Require(len(unpaged) == 0, "no page: %q", unpaged)
	})
}

// Node 1 stays away, and its one sender waits for it. That sender must not page, and the other hosts must.
func TestASenderOfALostNodeDelaysNoOtherHost(t *testing.T) {
	t.Parallel()
	for _, minutes := range []time.Duration{12, 25} {
		t.Run(fmt.Sprintf("after %d minutes", minutes), func(t *testing.T) {
			t.Parallel()
			playLongHold(t, 2, func(w *world, fleet *team) {
				w.nodes[0].kill(true)
				w.Pass(minutes * time.Minute)
				unpaged := strikeOtherHosts(w, fleet)
				w.Require(len(unpaged) == 0, "no page: %q", unpaged)
				w.nodes[0].start()
				w.Pass(5 * time.Minute)
				w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
			})
		})
	}
}

// The same outage. The world's own checks end it if the watermark passes that sender's points.
func TestAwaitedSeriesAreNotForgotten(t *testing.T) {
	t.Parallel()
	playLongHold(t, 1, func(w *world, _ *team) {
		w.nodes[0].kill(true)
		w.Pass(26 * time.Minute)
	})
}

// In the fourth hour of a hold, a second sender is refused for five minutes, and then delivers everything. Its host breaches two minutes later.
func TestASeriesThatHasCaughtUpPagesOnTimeInALongHold(t *testing.T) {
	t.Parallel()
	playLongHold(t, 1, func(w *world, fleet *team) {
		fleet.agents[1].refused, fleet.fullUntil = true, w.Now+24*time.Hour
		w.Pass(3 * time.Hour)
		var delays []time.Duration
		for _, a := range fleet.agents[2:] {
			a.refused = true
			w.Pass(5 * time.Minute)
			a.refused = false
			w.Pass(2 * time.Minute)
			a.busyUntil = w.Now + time.Minute
			began := w.Now
			for w.Pass(20 * sec); len(unpagedOf(w, map[string]alertOn{"hot": {"Hot", a.host}})) > 0 && w.Now < began+time.Hour; {
				w.Pass(5 * sec)
			}
			delays = append(delays, w.Now-began)
		}
		w.Require(slices.Max(delays) < 2*time.Minute, "late page: they took %v", delays)
	})
}

// After a long absence, node 1 is back for a few seconds, and fails again. Its sender is a vmagent that was in its backoff meanwhile.
func TestARelapseDoesNotEndALongWait(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ first, second time.Duration }{{30, 5}, {3, 70}} {
		t.Run(fmt.Sprintf("%d minutes, and then %d", c.first, c.second), func(t *testing.T) {
			t.Parallel()
			playLongHold(t, 1, func(w *world, fleet *team) {
				a := fleet.agents[1]
				a.style = style{batchSize: 1000, parallel: 1, minBackoff: sec, maxBackoff: time.Minute}
				w.nodes[0].kill(false)
				w.Pass(c.first * time.Minute)
				a.home = &node{} // No try falls into those seconds.
				w.nodes[0].start()
				w.Pass(15 * sec)
				w.nodes[0].kill(false)
				a.home = w.nodes[0]
				w.Pass(c.second * time.Minute)
				w.nodes[0].start()
				w.Pass(7 * time.Minute)
				w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
			})
		})
	}
}

// A pod of the second service is replaced by one whose points wait in the sender of host a1, so the service is never thin.
// This is what a wait for known series alone gets wrong.
func TestNewSeriesBehindAWaitingSenderAreAwaited(t *testing.T) {
	t.Parallel()
	replace := func(w *world, fleet *team, home *node) *agent {
		old := fleet.agents[6]
		pod := settleAt(fleet.addPod(old.service), home)
		w.After(20*sec, func() { old.ended, old.marksStale = true, true })
		return pod
	}
	t.Run("it knows only a lost node", func(t *testing.T) {
		t.Parallel()
		playLongHold(t, 2, func(w *world, fleet *team) {
			w.nodes[0].kill(true)
			w.Pass(13 * time.Minute)
			replace(w, fleet, w.nodes[0])
			w.Pass(3 * time.Minute)
			w.nodes[0].start()
			w.Pass(5 * time.Minute)
			w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
		})
	})
	t.Run("it retries a request that max_series refuses", func(t *testing.T) {
		t.Parallel()
		playLongHold(t, 2, func(w *world, fleet *team) {
			fleet.agents[1].refused, fleet.fullUntil = true, w.Now+10*time.Minute
			w.Pass(6 * time.Minute)
			pod := replace(w, fleet, w.nodes[1])
			pod.restUntil = fleet.fullUntil // Its points are queued behind that request.
			w.After(pod.restUntil-w.Now, pod.send)
			w.Pass(9 * time.Minute)
			w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
		})
	})
}

// retireFirstNode stops node 1 for good. All hosts used it, and move on at once, as behind a balancer of connections. One pod had ended 30 s before.
func retireFirstNode(w *world, fleet *team, marksStale bool) {
	for _, a := range fleet.agents {
		a.home = w.nodes[0]
	}
	w.Pass(3 * time.Minute)
	fleet.agents[1].ended, fleet.agents[1].marksStale = true, marksStale
	w.Pass(30 * sec)
	w.nodes[0].life.leave(func() {})
	for _, a := range fleet.agents {
		a.home = w.nodes[1]
	}
}

// A series that has had its stale marker is not on its way.
func TestAPodThatHasEndedHoldsNothing(t *testing.T) {
	t.Parallel()
	playLongHold(t, 4, func(w *world, fleet *team) {
		retireFirstNode(w, fleet, true)
		w.Pass(3 * time.Minute)
		w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
	})
}

// Without a marker, the pod looks like a sender that is kept out. Each remedy must end the wait, also after more than an hour.
func TestEachRemedyEndsTheWaitForALostNode(t *testing.T) {
	t.Parallel()
	for name, remedy := range map[string]func(*world, *team){
		"release": releaseTenant,
		"return":  func(w *world, _ *team) { w.nodes[0].start() },
		"removal": func(w *world, _ *team) {
			w.amend(func(v *view) { v.members = v.members[1:] })
			w.Pass(10 * time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playLongHold(t, 2, func(w *world, fleet *team) {
				retireFirstNode(w, fleet, false)
				w.Pass(70 * time.Minute)
				remedy(w, fleet)
				w.Pass(4 * time.Minute)
				w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
			})
		})
	}
}

func releaseTenant(w *world, t *team) {
	l := w.nodes[1].life
	l.block("release", 12*sec, func(ctx context.Context) { _ = l.marks.Release(ctx, t.widest) }, func() {})
}

// A rack dies with node 1 and with the host that knows only that node. The true page comes after a release at the latest.
func TestAReleaseBringsTheDeadRacksPage(t *testing.T) {
	t.Parallel()
	playLongHold(t, 2, func(w *world, fleet *team) {
		dead := fleet.agents[1]
		dead.deadUntil = w.Now + 24*time.Hour
		w.Pass(5 * sec)
		w.nodes[0].kill(true)
		w.Pass(30 * time.Minute)
		releaseTenant(w, fleet)
		w.Pass(time.Minute)
		w.Require(len(unpagedOf(w, map[string]alertOn{"down": {"Silent", dead.host}})) == 0, "no page: the host is down")
	})
}

// Five tenants of six leave the cluster at one moment, which looks like a cut uplink. The sixth writes as ever, and must not be held for good.
func TestATenantThatWritesIsNotHeldForThoseThatLeft(t *testing.T) {
	t.Parallel()
	sim.RunFewer(t, 6, nil, playing(func(w *world) {
		w.sign = bySilence
		w.found(3)
		w.pinned, w.slowQuery = false, 30*ms
		w.Pass(8 * sec)
		settings := tenant.Defaults()
		settings.Partitions = 1
		w.addSmallTenants(settings)
		w.Pass(2 * time.Minute)
		for _, t := range w.teams[1:] {
			for _, a := range t.agents {
				a.ended = true
			}
		}
		w.Pass(14 * time.Minute)
		late := w.teams[0].late(w.teams[0].fleet)
		w.Require(late < onTime, "alerts stalled: the tenant that writes is %v late", late)
	}))
}

// The load balancer is down for longer than probes, checks or series are remembered.
func TestABalancerThatIsDownForOverAnHourPagesNobody(t *testing.T) {
	t.Parallel()
	for name, watchedBy := range map[string]sign{"probes": byProbe, "health checks": byChecks} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playLongHold(t, 1, func(w *world, _ *team) {
				w.pinned, w.sign = false, watchedBy
				if watchedBy == byChecks {
					for _, n := range w.nodes { // Monitors learn of the sign when they start.
						n.bounce(5 * sec)
					}
				}
				w.Pass(5 * time.Minute)
				w.balancerDownUntil = w.Now + 70*time.Minute
				w.Pass(77 * time.Minute)
				w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
			})
		})
	}
}

// The load balancer is down, without --external-url, and the nodes are restarted one by one meanwhile.
func TestRestartsDoNotEndAnOutageOfTheBalancer(t *testing.T) {
	t.Parallel()
	playOutage(t, 3, 1, byChecks, false, likePrometheus, func(w *world) {
		w.balancerDownUntil = w.Now + 8*time.Minute
		for _, n := range w.nodes {
			w.Pass(time.Minute)
			n.bounce(5 * sec)
		}
		w.Pass(5 * time.Minute)
	})
}

// The probes fail while the tenant writes as usual, so an operator releases it. Two minutes later its senders really are cut off.
func TestAReleaseDoesNotCoverTheNextOutage(t *testing.T) {
	t.Parallel()
	playOutage(t, 3, 1, byProbe, true, likePrometheus, func(w *world) {
		w.balancerDownUntil = w.Now + 6*time.Minute
		w.Pass(2 * time.Minute)
		releaseTenant(w, w.teams[0])
		w.Pass(2 * time.Minute)
		w.pinned = false
		w.Pass(2 * time.Minute)
	})
}

// playAfterMostTenantsLeft tells a story that begins 14 minutes after five tenants of six have left, which is a sign for good.
func playAfterMostTenantsLeft(t *testing.T, story func(w *world, last *team)) {
	sim.RunFewer(t, 6, nil, playing(func(w *world) {
		w.sign = byProbe
		w.found(3)
		w.pinned, w.slowQuery = false, 30*ms
		w.Pass(8 * sec)
		settings := tenant.Defaults()
		settings.Partitions = 1
		for _, id := range []string{"a", "b", "c", "d", "e", "f"} {
			w.teams = append(w.teams, w.newFleet(id, settings, 1))
		}
		w.amend(func(v *view) { v.groups = v.groups[:len(w.teams[0].groups)] })
		w.Pass(2 * time.Minute)
		for _, t := range w.teams[1:] {
			for _, a := range t.agents {
				a.ended = true
			}
		}
		w.Pass(14 * time.Minute)
		story(w, w.teams[0])
	}))
}

func TestAnOutageLongAfterMostTenantsLeftPagesNobody(t *testing.T) {
	t.Parallel()
	playAfterMostTenantsLeft(t, func(w *world, last *team) {
		w.balancerDownUntil = w.Now + 14*time.Minute
		w.Pass(19 * time.Minute)
		late := last.late(last.fleet)
		w.Require(late < onTime, "alerts stalled: the tenant that writes is %v late", late)
	})
}

// The observers follow the 32 tenants with the lowest hashes. Just those leave, and the load balancer goes down 14 minutes later.
func TestAnOutageAfterAllSampledTenantsLeftPagesNobody(t *testing.T) {
	t.Parallel()
	var highestFirst []string
	for i := range 33 {
		highestFirst = append(highestFirst, fmt.Sprint("t", i))
	}
	slices.SortFunc(highestFirst, func(a, b string) int { return cmp.Compare(xxh3.HashStringSeed(b, 0), xxh3.HashStringSeed(a, 0)) })
	sim.RunFewer(t, 6, nil, playing(func(w *world) {
		w.sign = byProbe
		w.found(3)
		w.pinned, w.slowQuery = false, 30*ms
		w.Pass(8 * sec)
		settings := tenant.Defaults()
		settings.Partitions = 1
		var leaving []*agent
		for i, id := range highestFirst {
			w.teams = append(w.teams, w.newFleet(id, settings, 1))
			if i > 0 {
				leaving = append(leaving, w.teams[i].agents...)
			}
		}
		w.amend(func(v *view) { v.groups = v.groups[:len(w.teams[0].groups)] })
		w.Pass(2 * time.Minute)
		for _, a := range leaving {
			a.ended = true
		}
		w.Pass(14 * time.Minute)
		w.balancerDownUntil = w.Now + 3*time.Minute
		w.Pass(6 * time.Minute)
	}))
}
