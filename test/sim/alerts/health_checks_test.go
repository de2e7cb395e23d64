//go:build slow

package alerts

import (
	"testing"
	"time"
)

// feignOutages has the second tenant stop its writes for 12 s of each minute.
func feignOutages(w *world) {
	honest, feigning := w.teams[0], w.teams[1]
	for range 4 {
		w.Pass(48 * sec)
		for _, a := range feigning.agents {
			a.restUntil = w.Now + 12*sec
			w.After(12*sec, a.send)
		}
		w.Pass(12 * sec)
	}
	w.Require(honest.late(honest.fleet) < onTime, "alerts stalled: the other tenant is %v late", honest.late(honest.fleet))
}

func TestATenantThatKeepsStoppingHoldsNoOther(t *testing.T) {
	t.Parallel()
	playOutage(t, 3, 2, byChecks, false, likePrometheus, func(w *world) {
		w.teams[0].agents[1].every = sec / 2
		feignOutages(w)
	})
}

// The tenant that has stopped is held as it would be by any outage: until it is released.
// Neither a restart of the observers nor the hour for which other things are remembered takes the release back.
func TestAReleaseEndsTheWaitForATenantThatStopped(t *testing.T) {
	t.Parallel()
	playOutage(t, 3, 2, byChecks, false, likePrometheus, func(w *world) {
		w.teams[0].agents[1].every = sec / 2
		gone, end := w.teams[1], w.Now+time.Minute
		w.Pass(end - w.Now)
		for _, a := range gone.agents {
			a.deadUntil, a.restUntil = end+2*time.Hour, end+2*time.Hour
			a.scraped = a.scraped[:a.batched]
		}
		w.Pass(3 * time.Minute)
		w.Require(gone.late(gone.fleet) > 2*time.Minute, "not held: the tenant is only %v late", gone.late(gone.fleet))
		releaseTenant(w, gone)
		w.Pass(time.Minute)
		w.Require(gone.late(gone.fleet) < onTime, "alerts stalled: the tenant is %v late", gone.late(gone.fleet))
		w.nodes[0].bounce(5 * sec)
		w.Pass(65 * time.Minute)
		w.Require(gone.late(gone.fleet) < onTime, "held again: the tenant is %v late", gone.late(gone.fleet))
	})
}

// A flood keeps one node's accept queue full, which the node reports with each heartbeat. Meanwhile a host dies.
func TestAFloodOfConnectionsHoldsNoDeadHostsPage(t *testing.T) {
	t.Parallel()
	playOutage(t, 3, 1, byProbe, false, likePrometheus, func(w *world) {
		w.Every(sec/2, func() { w.nodes[0].life.sender.Missed("its accept queue stays full") })
		w.Pass(30 * sec)
		dead := w.teams[0].agents[1]
		dead.deadUntil = w.Now + time.Hour
		w.Pass(5 * time.Minute)
		w.Require(len(unpagedOf(w, map[string]alertOn{"down": {"Silent", dead.host}})) == 0, "no page: the host is down")
	})
}

// The first tenant is behind the load balancer, and the second writes straight to a node. The observers forget who used to write.
func TestRestartsDoNotEndAnOutageThatADirectWriterHides(t *testing.T) {
	t.Parallel()
	const outage = 9 * time.Minute
	for name, apart := range map[string]time.Duration{"one by one": 30 * sec, "all at once": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playOutage(t, 3, 2, byChecks, false, likePrometheus, func(w *world) {
				direct := w.teams[1]
				for _, a := range direct.agents {
					a.direct = true
				}
				w.amend(func(v *view) { v.groups = v.groups[len(w.teams[0].groups):] })
				w.Pass(time.Minute)
				w.balancerDownUntil = w.Now + outage
				for i, n := range w.nodes {
					w.After(time.Minute+time.Duration(i)*apart, func() { n.bounce(5 * sec) })
				}
				w.Pass(outage)
				w.Require(direct.late(direct.fleet) < onTime, "alerts stalled: the direct writer is %v late", direct.late(direct.fleet))
			})
		})
	}
}

// The load balancer's packets to one node are lost for 40 s. Four tenants are behind it, and the fifth writes straight to that node.
func TestADirectWriterDoesNotHideThatRequestsHangOnTheirWayToANode(t *testing.T) {
	t.Parallel()
	playOutage(t, 3, 5, byChecks, false, likePrometheus, func(w *world) {
		for _, a := range w.teams[4].agents {
			a.direct, a.every = true, sec
		}
		w.Pass(time.Minute)
		w.nodes[0].unreachedUntil = w.Now + 40*sec
		w.Pass(40 * sec)
	})
}

// loseTheWayToANode has the load balancer's packets to the first node lost for 40 s.
// The last tenant writes straight to that node. If it is the only one, just one of its agents does.
func loseTheWayToANode(t *testing.T, tenants int, every time.Duration) {
	playOutage(t, 3, tenants, byChecks, false, likePrometheus, func(w *world) {
		for _, team := range w.teams {
			for _, a := range team.agents {
				a.every = every
			}
		}
		direct := w.teams[tenants-1].agents
		if tenants == 1 {
			direct = direct[:1]
		}
		for _, a := range direct {
			a.direct, a.every = true, sec
		}
		w.Pass(4 * time.Minute)
		w.nodes[0].unreachedUntil = w.Now + 40*sec
		w.Pass(40*sec + 2*time.Minute)
		w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
	})
}

func TestADirectWriterDoesNotHideThatTheTenantsOfAnAddressHaveLostANode(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		tenants int
		every   time.Duration
	}{
		"one tenant writes both ways":        {1, scrapeEvery},
		"only two stop":                      {3, scrapeEvery},
		"each is missed only late by itself": {5, 15 * sec},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			loseTheWayToANode(t, c.tenants, c.every)
		})
	}
}

// The lost route delays the tenant, but a host that has died before it still pages.
func TestATenantsOwnHostsDoNotHideThatTheBalancerHasLostANode(t *testing.T) {
	t.Parallel()
	playOutage(t, 3, 1, byChecks, false, likePrometheus, func(w *world) {
		team, lost := w.teams[0], w.nodes[0]
		team.agents[0].direct, team.agents[0].every = true, sec
		lost.bounce(5 * sec)
		end := w.Now + 8*time.Minute
		w.Pass(2 * time.Minute)
		dead := team.agents[1]
		dead.deadUntil = w.Now + time.Hour
		w.Pass(2 * time.Minute)
		lost.unreachedUntil = w.Now + 40*sec
		w.Pass(end - w.Now)
		w.Require(len(unpagedOf(w, map[string]alertOn{"down": {"Silent", dead.host}})) == 0, "no page: the host is down")
		w.Pass(3 * time.Minute)
		w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
	})
}

// The load balancer loses a node for only 5 s. One host's request hangs meanwhile, until
// its timeout of 30 s.
func TestRequestsThatHangInAShortLossOfAQuietRouteAreAwaited(t *testing.T) {
	t.Parallel()
	playOutage(t, 3, 2, byChecks, false, likePrometheus, func(w *world) {
		lost := w.nodes[0]
		for _, a := range w.teams[0].agents {
			a.every = 15 * sec
		}
		w.teams[1].agents[0].direct, w.teams[1].agents[0].every = true, sec/2
		for range 3 {
			w.Pass(2*time.Minute + 3*sec)
			lost.unreachedUntil = w.Now + 5*sec
			hanging := w.teams[0].agents[1]
			hanging.restUntil = w.Now + 30*sec
			w.After(30*sec, hanging.send)
		}
	})
}

// The load balancer loses one node after another, so a request can hang at each try. Each node has a direct writer.
func TestRequestsThatHangOnTheirWayToOneNodeAfterAnotherPageNobody(t *testing.T) {
	t.Parallel()
	playOutage(t, 3, 4, byChecks, false, likePrometheus, func(w *world) {
		for i, n := range w.nodes {
			for _, a := range w.teams[1+i].agents {
				a.direct, a.home, a.every = true, n, sec
			}
		}
		w.Pass(2 * time.Minute)
		for _, n := range w.nodes {
			n.unreachedUntil = w.Now + 50*sec
			w.Pass(45 * sec)
		}
	})
}

// The first tenant seldom writes. The second writes to one node all the time, and checks it, but stops both for 6 s of every 48.
func TestATenantCannotFeignThatAQuietNodeIsDeserted(t *testing.T) {
	t.Parallel()
	playOutage(t, 3, 2, byProbe, false, likePrometheus, func(w *world) {
		honest, feigning := w.teams[0], w.teams[1]
		for _, a := range honest.agents {
			a.every = 30 * sec
		}
		for _, a := range feigning.agents {
			a.direct, a.every = true, sec
		}
		w.Pass(4 * time.Minute) // A source that slows down is in doubt until its new pace has shown twice.
		for range 4 {
			w.Pass(42 * sec)
			for _, a := range feigning.agents {
				a.restUntil = w.Now + 6*sec
				w.After(6*sec, a.send)
			}
			w.Pass(6 * sec)
			w.Require(honest.late(honest.fleet) < onTime, "alerts stalled: the other tenant is %v late", honest.late(honest.fleet))
		}
	})
}
