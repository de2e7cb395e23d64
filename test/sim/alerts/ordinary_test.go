//go:build slow

package alerts

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/lab/verify/delay"
	"github.com/harborlight/tidemark/test/sim"
)

// These are the ordinary outages of docs/watermark.md. The world's own checks end a story at any false page.

const (
	// asInHealth is how long after its window a page may come that is at most 10 s later than in good health.
	asInHealth = 27 * sec
	inTime     = 150 * sec
)

// playZones tells a story of six nodes in three zones, and a fleet whose hosts are all one source.
func playZones(t *testing.T, story func(*world, *team)) {
	sim.RunFewer(t, 6, nil, playing(func(w *world) {
		fleet := w.foundZones(6)
		fleet.namesSites = false
		for _, a := range fleet.agents {
			settleAt(a, nil)
		}
		w.Pass(2 * time.Minute)
		story(w, fleet)
	}))
}

func eachOf[T any](t *testing.T, cases map[string]T, test func(*testing.T, T)) {
	t.Parallel()
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, c)
		})
	}
}

// requirePaged checks that every spell of each alert has been paged within so long, and that each has had one.
func requirePaged(w *world, within time.Duration, alerts ...alertOn) {
	for _, on := range alerts {
		spells := w.pager.truths[on].spells(w.clock())
		w.Require(len(spells) > 0, "story: %v is never due", on)
		for _, s := range spells {
			within := max(within, w.pager.truths[on].awaitConfirmed(w, s))
			at := w.pager.paged[page{on, s.start}]
			w.Require(at != 0, "no page: %v from %v", on, w.when(s.start))
			w.Require(at-w.when(s.start) <= within, "late page: %v took %v", on, at-w.when(s.start))
		}
	}
}

func requireNoNotice(w *world) {
	w.Require(w.pager.noticed == 0, "needless notice: at %v", w.pager.noticed)
}

func requireNoticeSince(w *world, fault time.Duration) {
	w.Require(w.pager.noticed > fault && w.pager.noticed <= fault+inTime, "late notice: at %v", w.pager.noticed)
}

// breach has a host of the service that runs only in the last zone get hot, and returns its own alert and its
// service's.
func breach(fleet *team) (own, aggregate alertOn) {
	a := fleet.agents[1]
	a.busyUntil = fleet.w.Now + 20*sec
	return alertOn{"Hot", a.host}, alertOn{"HotService", a.service}
}

func TestOneLostNodeDelaysNoPageForLong(t *testing.T) {
	eachOf(t, map[string]bool{"killed": false, "dark": true}, func(t *testing.T, power bool) {
		playZones(t, func(w *world, fleet *team) {
			pod := fleet.agents[7]
			pod.ended = true
			w.nodes[0].kill(power)
			w.Pass(20 * sec)
			own, aggregate := breach(fleet)
			w.Pass(inTime)
			requirePaged(w, asInHealth, own)
			requirePaged(w, inTime, aggregate, alertOn{"Silent", pod.host}, alertOn{"ThinService", pod.service})
			requireNoNotice(w)
		})
	})
}

// A dark node cannot be told from a zone that is split off. But the machine of a killed one answers.
func TestTheOnlyNodeOfAZoneStandsForItUnlessItsProcessHasEnded(t *testing.T) {
	eachOf(t, map[string]bool{"killed": false, "dark": true}, func(t *testing.T, dark bool) {
		sim.RunFewer(t, 6, nil, playing(func(w *world) {
			fleet := w.foundZones(3)
			fleet.namesSites = false
			for _, a := range fleet.agents {
				settleAt(a, nil)
			}
			w.Pass(2 * time.Minute)
			fault, pod := w.Now, fleet.agents[7]
			pod.ended = true
			w.nodes[0].kill(dark)
			w.Pass(inTime)
			if dark {
				requireNoticeSince(w, fault)
				declareDead(w, w.nodes[0])
				w.Pass(30 * sec)
			} else {
				requireNoNotice(w)
			}
			requirePaged(w, w.Now-fault, alertOn{"Silent", pod.host}, alertOn{"ThinService", pod.service})
		}))
	})
}

func TestAZoneThatDiesWithItsHostsIsNoticedUntilItIsDeclaredDead(t *testing.T) {
	eachOf(t, map[string]bool{"killed": false, "dark": true}, func(t *testing.T, power bool) {
		playZones(t, func(w *world, fleet *team) {
			fault, lost := w.Now, []*node{w.nodes[0], w.nodes[3]}
			for _, n := range lost {
				n.kill(power)
			}
			for _, a := range fleet.agents {
				a.ended = a.zone() == zones[0]
			}
			w.Pass(30 * sec)
			own, aggregate := breach(fleet)
			w.Pass(30 * sec)
			diesLater := fleet.agents[7]
			diesLater.ended = true
			w.Pass(5 * time.Minute)
			requirePaged(w, asInHealth, own)
			requirePaged(w, inTime, aggregate, alertOn{"Silent", diesLater.host})
			if power {
				requireNoticeSince(w, fault)
				w.Require(w.behind() != "", "not held: the zone's hosts may be alive")
				declareDead(w, lost...)
				w.Pass(30 * sec)
				requirePaged(w, time.Hour, alertOn{"Silent", fleet.agents[6].host})
			} else { // The machines of killed nodes answer, so the zone is not cut off.
				requireNoNotice(w)
				requirePaged(w, inTime, alertOn{"Silent", fleet.agents[6].host})
			}
			w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
		})
	})
}

func declareDead(w *world, nodes ...*node) {
	var ids []rpc.NodeID
	for _, n := range nodes {
		ids = append(ids, n.id)
	}
	l := w.nodes[slices.IndexFunc(w.nodes, (*node).running)].life
	l.block("dead", 12*sec, func(ctx context.Context) { _ = l.marks.DeclareDead(ctx, partitions, ids) }, func() {})
}

func TestACutIsNoticedAndItsBreachPagesAfterwards(t *testing.T) {
	type cut struct {
		begin func(*team, time.Duration)
		lasts time.Duration
	}
	cuts := map[string]cut{}
	for _, lasts := range []time.Duration{3 * time.Minute, 30 * time.Minute} {
		cuts[fmt.Sprint("a zone for ", lasts)], cuts[fmt.Sprint("an uplink for ", lasts)] = cut{
			splitZone,
			lasts,
		}, cut{
			cutUplink,
			lasts,
		}
	}
	eachOf(t, cuts, func(t *testing.T, c cut) {
		playZones(t, func(w *world, fleet *team) {
			fault, cutOff := w.Now, fleet.agents[6]
			c.begin(fleet, w.Now+c.lasts)
			w.trouble(c.lasts + 20*sec)
			w.Pass(time.Minute)
			cutOff.busyUntil = w.Now + 20*sec
			w.Pass(c.lasts - time.Minute)
			requireNoticeSince(w, fault)
			w.calm(w.Now + 10*time.Minute)
			requirePaged(w, c.lasts+inTime, alertOn{"Hot", cutOff.host}, alertOn{"HotService", cutOff.service})
		})
	})
}

// A host of the first zone is still backing off from one cut when another kind begins.
func TestASecondCutTakesOverTheRetriesOfTheFirst(t *testing.T) {
	eachOf(t, map[string][2]func(*team, time.Duration){
		"a zone, then the uplink": {splitZone, cutUplink},
		"the uplink, then a zone": {cutUplink, splitZone},
	}, func(t *testing.T, cuts [2]func(*team, time.Duration)) {
		playZones(t, func(w *world, fleet *team) {
			const first, between, second = 5 * time.Minute, 30 * sec, 6 * time.Minute
			slow := fleet.agents[6]
			slow.restUntil = w.Now + first + time.Minute
			w.After(first+time.Minute, slow.send)
			cuts[0](fleet, w.Now+first)
			w.Pass(first + between)
			cuts[1](fleet, w.Now+second)
			w.trouble(second + 20*sec)
			w.calm(w.Now + 20*time.Minute)
		})
	})
}

// A pod moves to a site that has long been cut off, and none of whose series belongs to its service. The service is
// never thin.
func TestAPodThatMovesToACutSiteIsAwaited(t *testing.T) {
	eachOf(t, map[string]bool{"with stale markers": true, "without": false}, func(t *testing.T, marksStale bool) {
		playZones(t, func(w *world, fleet *team) {
			fleet.namesSites = true
			w.Pass(3 * time.Minute)
			cutSite(fleet, w.Now+8*time.Minute)
			w.Pass(3 * time.Minute)
			old := fleet.agents[2]
			settleAt(fleet.addPod(old.service), nil).movedToFirstZone = true
			w.After(20*sec, func() { old.ended, old.marksStale = true, marksStale })
			w.trouble(5*time.Minute + 20*sec)
			w.calm(w.Now + 15*time.Minute)
		})
	})
}

func TestMaintenanceInWhichNoRequestFailsDelaysNoPage(t *testing.T) {
	eachOf(t, map[string]func(*node){
		"a rolling restart": func(n *node) { n.life.leave(func() { n.w.After(5*sec, n.start) }) },
		"pauses of 5 s":     func(n *node) { n.freeze(5 * sec) },
	}, func(t *testing.T, maintain func(*node)) {
		playZones(t, func(w *world, fleet *team) {
			var due []alertOn
			for i, n := range w.nodes {
				pod := fleet.agents[5+2*i]
				pod.ended = true
				own, aggregate := breach(fleet)
				due = append(due, own, aggregate, alertOn{"Silent", pod.host})
				maintain(n)
				w.Pass(time.Minute + w.UpTo(sec))
			}
			requirePaged(w, asInHealth, due...)
			requireNoNotice(w)
		})
	})
}

func TestAPartitionThatIsBehindBringsNoNotice(t *testing.T) {
	t.Parallel()
	playZones(t, func(w *world, fleet *team) {
		for _, a := range fleet.agents {
			a.style = likeVMAgent
		}
		w.logs[fleet.widest.Layout.Partitions()[1]].stalledUntil = w.Now + 90*sec
		w.trouble(90 * sec)
		breach(fleet)
		w.calm(w.Now + 10*time.Minute)
		requireNoNotice(w)
	})
}

func TestATenantThatKeepsItsMajorityGoesOnWhenTwoOfFiveNodesLosePower(t *testing.T) {
	t.Parallel()
	playOutage(t, 5, 1, byProbe, false, likePrometheus, func(w *world) {
		fleet := w.teams[0]
		own := w.logs[fleet.fleet.owner].voters
		lost := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return slices.Contains(own, n) })
		other := w.logs[(fleet.fleet.owner+1)%partitions]
		for _, n := range lost {
			other.move(
				other.voters[slices.IndexFunc(other.voters, func(v *node) bool { return !slices.Contains(lost, v) })],
				n,
			)
			w.Pass(20 * sec)
		}
		fault := w.Now
		fleet.agents[3].ended = true
		for _, n := range lost {
			n.kill(true)
		}
		w.Pass(time.Minute)
		hot, _ := breach(fleet)
		fleet.agents[4].ended = true
		w.Pass(3 * time.Minute)
		requirePaged(w, asInHealth, hot)
		requirePaged(w, inTime, alertOn{"Silent", fleet.agents[4].host})
		requireNoticeSince(w, fault)
		declareDead(w, lost...)
		w.Pass(30 * sec)
		w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
	})
}

func TestNodesThatCannotReachTheirExternalURLHoldNobodyForLong(t *testing.T) {
	eachOf(t, map[string]int{"one": 1, "all": 6}, func(t *testing.T, blind int) {
		playZones(t, func(w *world, fleet *team) {
			for _, n := range w.nodes[:blind] {
				n.blind = true
			}
			fleet.agents[7].ended = true
			w.Pass(inTime + 10*sec)
			requirePaged(w, inTime, alertOn{"Silent", fleet.agents[7].host})
			w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
			requireNoNotice(w)
		})
	})
}

func TestOneOfAFewHostsThatDiesPagesAsInHealth(t *testing.T) {
	eachOf(t, map[string]int{"the only one": 1, "one of two": 2, "one of three": 3}, func(t *testing.T, hosts int) {
		playOutage(t, 3, 0, byProbe, false, likePrometheus, func(w *world) {
			small := w.newTenant("a", onAllPartitions())
			w.announceTenant(small)
			w.teams = append(w.teams, small)
			for i := range hosts {
				small.agents = append(small.agents, small.newAgent(fmt.Sprint("a", i)))
			}
			w.Pass(3 * time.Minute)
			small.agents[0].ended = true
			w.Pass(time.Minute)
			requirePaged(w, asInHealth, alertOn{"Silent", "a0"})
		})
	})
}

func TestATenantThatHasDiedIsNoticedAndPagesAfterItsPatience(t *testing.T) {
	t.Parallel()
	playOutage(t, 3, 0, byProbe, false, likePrometheus, func(w *world) {
		settings := tenant.Defaults()
		settings.Partitions, settings.PatienceSeconds = 2, 600
		fleet := w.newFleet("a", settings, 1)
		w.teams = append(w.teams, fleet)
		w.Pass(2 * time.Minute)
		fault := w.Now
		for _, a := range fleet.agents {
			a.ended = true
		}
		w.Pass(settings.Patience())
		requireNoticeSince(w, fault)
		w.Require(
			len(unpagedOf(w, map[string]alertOn{"down": {"Silent", "a1"}})) == 1,
			"early page: the host may be alive",
		)
		w.Pass(30 * sec)
		requirePaged(w, settings.Patience()+30*sec, alertOn{"Silent", "a1"}, alertOn{"Absent", "a0"})
	})
}

// A host dies as failures begin that go on and on, less than a retry horizon apart.
func TestFailuresWithoutEndDelayAPageByThreeHorizons(t *testing.T) {
	eachOf(t, map[string]func(w *world, round int){
		"a node hangs and crashes": func(w *world, _ int) {
			w.nodes[0].freeze(12 * sec)
			w.After(11*sec, func() { w.nodes[0].bounce(2 * sec) })
		},
		"the load balancer blinks while nodes restart": func(w *world, round int) {
			if w.balancerDownUntil = w.Now + 4*sec; round%4 == 0 {
				w.nodes[round/4].bounce(2 * sec)
			}
		},
	}, func(t *testing.T, fail func(*world, int)) {
		playOutage(t, 5, 1, byProbe, false, likePrometheus, func(w *world) {
			const rounds, shutInEach = 9, 15 * sec
			w.teams[0].agents[1].ended = true
			for round := range rounds {
				fail(w, round)
				w.Pass(time.Minute)
			}
			requirePaged(w, 270*sec+rounds*shutInEach+asInHealth, alertOn{"Silent", "a1"})
		})
	})
}

// awaitConfirmed lets time pass until a spell has paged, or its gap has been confirmed and paged for. It returns how
// long after its window that may be, or 0 if there is nothing to confirm.
func (a *truth) awaitConfirmed(w *world, s spell) time.Duration {
	after := a.confirmedAfter(s.start)
	w.limitsMissingData = w.limitsMissingData || a.aboutMissingData || after > 0
	if after == 0 {
		return 0
	}
	for after += delay.InHealth; w.pager.paged[page{a.alertOn, s.start}] == 0 && w.Now < w.when(s.start)+after; {
		w.Pass(sec)
	}
	return after
}
