//go:build slow

package alerts

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/test/sim"
)

// Each of these stories has default settings and ordinary senders. The world's own checks end it with
// "early watermark", "early window" or "false page" as soon as a rule may see a gap that is only late data.

var (
	likePrometheus = style{batchSize: 100, parallel: 1, minBackoff: 30 * ms, maxBackoff: 5 * sec}
	likeVMAgent    = style{batchSize: 1, parallel: 8, minBackoff: sec, maxBackoff: time.Minute}
)

// playOutage tells a story of a healthy cluster with so many tenants of five hosts each.
func playOutage(t *testing.T, nodes, tenants int, watchedBy sign, pinned bool, s style, story func(*world)) {
	sim.RunFewer(t, 3, nil, playing(outageStory(nodes, tenants, watchedBy, pinned, s, story)))
}

func outageStory(nodes, tenants int, watchedBy sign, pinned bool, s style, story func(*world)) func(*world) {
	return func(w *world) {
		w.sign = watchedBy
		w.found(nodes)
		w.pinned = pinned
		w.Pass(8 * sec)
		settings := tenant.Defaults()
		settings.Partitions = 1
		for i := range tenants {
			fleet := w.newFleet(fmt.Sprintf("%c", 'a'+i), settings, 1)
			for _, a := range fleet.agents {
				a.style, a.every, a.jitter, a.home = s, scrapeEvery, 0, w.nodes[0]
			}
			w.teams = append(w.teams, fleet)
		}
		w.Pass(92 * sec) // The fault begins at 1m40s.
		story(w)
		w.Pass(3 * time.Minute)
	}
}

// cutOffSenders has the senders reach nothing for a while. They go on measuring, and deliver it all afterwards.
func cutOffSenders(w *world, d time.Duration) {
	for _, t := range w.teams {
		for _, a := range t.agents {
			a.restUntil = w.Now + d
			w.After(d, a.send)
		}
	}
}

// One power cut takes the nodes and their load balancer. The nodes are back after 30 s, and the balancer after 4 minutes.
func TestABalancerThatIsBackLaterThanTheNodesPagesNobody(t *testing.T) {
	t.Parallel()
	playOutage(t, 3, 1, byProbe, false, likePrometheus, func(w *world) {
		w.balancerDownUntil = w.Now + 4*time.Minute
		for _, n := range w.nodes {
			n.kill(true)
			w.After(30*sec, n.start)
		}
		w.Pass(4 * time.Minute)
	})
}

// The same without --external-url. The nodes miss the health checks that they had before.
func TestABalancerWhoseChecksAreBackLaterThanTheNodesPagesNobody(t *testing.T) {
	t.Parallel()
	playOutage(t, 3, 1, byChecks, false, likePrometheus, func(w *world) {
		w.balancerDownUntil = w.Now + 4*time.Minute
		for _, n := range w.nodes {
			n.kill(true)
			w.After(30*sec, n.start)
		}
		w.Pass(4 * time.Minute)
	})
}

// The second tenant writes straight to a node, and must not be held for long. The first is behind the load balancer.
func TestADirectWriterDoesNotHideAnOutageOfTheBalancer(t *testing.T) {
	t.Parallel()
	const outage = 14 * time.Minute
	for name, c := range map[string]struct {
		watchedBy sign
		powerCut  bool
	}{"it is back later than the nodes": {byProbe, true}, "only its health checks tell": {byChecks, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playOutage(t, 3, 2, c.watchedBy, false, likePrometheus, func(w *world) {
				direct := w.teams[1]
				for _, a := range direct.agents {
					a.direct = true
				}
				w.Pass(time.Minute)
				w.balancerDownUntil = w.Now + outage
				for _, n := range w.nodes {
					if c.powerCut {
						n.kill(true)
						w.After(30*sec, n.start)
					}
				}
				w.Pass(outage)
				w.Require(direct.late(direct.fleet) < onTime, "alerts stalled: the direct writer is %v late", direct.late(direct.fleet))
			})
		})
	}
}

// The senders' way to the load balancer is cut for a minute, while the nodes still reach it. Six tenants fall silent at once.
func TestACutUplinkPagesNobody(t *testing.T) {
	t.Parallel()
	for name, watchedBy := range map[string]sign{"without --external-url": bySilence, "with --external-url": byProbe} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playOutage(t, 3, 6, watchedBy, false, likePrometheus, func(w *world) {
				cutOffSenders(w, time.Minute)
				w.Pass(time.Minute)
			})
		})
	}
}

func TestAnOutageOfOverTenMinutesPagesNobody(t *testing.T) {
	t.Parallel()
	const outage = 13 * time.Minute
	t.Run("senders know only a node that is down", func(t *testing.T) {
		t.Parallel()
		playOutage(t, 3, 1, byProbe, true, likePrometheus, func(w *world) {
			w.nodes[0].kill(false)
			w.Pass(outage)
			w.nodes[0].start()
		})
	})
	t.Run("the load balancer is down, and its health checks with it", func(t *testing.T) {
		t.Parallel()
		playOutage(t, 3, 1, byChecks, false, likePrometheus, func(w *world) {
			w.balancerDownUntil = w.Now + outage
			w.Pass(outage)
		})
	})
}

// An outage of the load balancer fails every retry, so an earlier wait must not run out during it.
func TestAnOutageOfTheBalancerProlongsEarlierWaits(t *testing.T) {
	t.Parallel()
	t.Run("after its own earlier outage", func(t *testing.T) {
		t.Parallel()
		playOutage(t, 3, 1, byProbe, false, likeVMAgent, func(w *world) {
			w.balancerDownUntil = w.Now + 150*sec
			w.Pass(170 * sec)
			w.balancerDownUntil = w.Now + 6*time.Minute
			w.Pass(6 * time.Minute)
		})
	})
	t.Run("after an outage of the whole cluster", func(t *testing.T) {
		t.Parallel()
		playOutage(t, 3, 1, byProbe, false, likeVMAgent, func(w *world) {
			for _, n := range w.nodes {
				n.kill(false)
				w.After(150*sec, n.start)
			}
			w.Pass(170 * sec)
			w.balancerDownUntil = w.Now + 6*time.Minute
			w.Pass(6 * time.Minute)
		})
	})
}

// The load balancer is in a crash loop: down for 2.7 s, and up for 1.2 s. Two of every three probes fail.
func TestABalancerThatKeepsCrashingPagesNobody(t *testing.T) {
	t.Parallel()
	playOutage(t, 3, 1, byProbe, false, likeVMAgent, func(w *world) {
		for range 30 {
			w.balancerDownUntil = w.Now + 2700*ms
			w.Pass(3900 * ms)
		}
	})
}

// A relay forwards each host's points in a request of their own, in order. One host's request is refused
// for max_series, and the others wait behind it. No X-Forwarded-For is set.
func TestTheOtherHostsOfAStuckRelayAreAwaited(t *testing.T) {
	t.Parallel()
	const stuck = 4 * time.Minute
	playOutage(t, 3, 1, byProbe, false, likePrometheus, func(w *world) {
		fleet := w.teams[0]
		first := fleet.agents[1]
		first.refused, fleet.fullUntil = true, w.Now+stuck
		w.Pass(10 * sec) // By now its request has been refused, and what was ahead of it has been sent.
		cutOffSenders(w, stuck-10*sec)
		w.Pass(stuck)
	})
}

// The senders have been taking the nodes in turn. Then one node is cut off from the others, and they keep trying only that one.
func TestSendersThatKeepToANodeWhichIsCutOffAreAwaited(t *testing.T) {
	t.Parallel()
	playOutage(t, 3, 1, byProbe, false, likePrometheus, func(w *world) {
		w.pinned = true
		for _, other := range w.nodes[1:] {
			w.cutLink(w.nodes[0], other, w.Now+3*time.Minute)
		}
		w.Pass(3 * time.Minute)
	})
}

// keepToANodeBehindAFirewall is the same with a firewall that rejects, so that calls to that node fail at once.
func keepToANodeBehindAFirewall(t *testing.T, rejection error) {
	playOutage(t, 3, 1, byProbe, false, likePrometheus, func(w *world) {
		w.pinned, w.rejection, w.rejectedSince = true, rejection, w.Now
		for _, other := range w.nodes[1:] {
			w.cutLink(w.nodes[0], other, w.Now+5*time.Minute)
		}
		w.Pass(5 * time.Minute)
	})
}

func TestSendersThatKeepToANodeBehindAFirewallAreAwaited(t *testing.T) {
	t.Parallel()
	keepToANodeBehindAFirewall(t, errors.Join(rpc.ErrConnectionRefused, rpc.ErrMayBeRunning))
}

// The other nodes restart in turn, so that none is left whose lifeline shows the firewall.
func TestSendersThatKeepToANodeBehindAFirewallAreAwaitedByLeadersThatRestart(t *testing.T) {
	t.Parallel()
	playOutage(t, 3, 1, byProbe, false, likePrometheus, func(w *world) {
		w.pinned, w.rejection, w.rejectedSince = true, errors.Join(rpc.ErrConnectionRefused, rpc.ErrMayBeRunning), w.Now
		for _, other := range w.nodes[1:] {
			w.cutLink(w.nodes[0], other, w.Now+8*time.Minute)
		}
		for _, other := range w.nodes[1:] {
			w.Pass(30 * sec)
			other.kill(false)
			w.After(sec, other.start)
		}
		w.Pass(7 * time.Minute)
	})
}

// One of the other nodes is down as the firewall comes up, and may lead as soon as it is back. Only the third has a lifeline.
func TestSendersThatKeepToANodeBehindAFirewallAreAwaitedByALeaderThatNeverReachedIt(t *testing.T) {
	t.Parallel()
	playOutage(t, 3, 4, byProbe, false, likePrometheus, func(w *world) {
		w.nodes[1].kill(false)
		w.After(2*sec, w.nodes[1].start)
		w.pinned, w.rejection, w.rejectedSince = true, errors.Join(rpc.ErrConnectionRefused, rpc.ErrMayBeRunning), w.Now
		for _, other := range w.nodes[1:] {
			w.cutLink(w.nodes[0], other, w.Now+4*time.Minute)
		}
		w.Pass(time.Minute)
		w.nodes[2].bounce(sec)
		w.Pass(3 * time.Minute)
	})
}

// The only node with a lifeline is paused while the others, which have just started, find the first node lost.
func startAllButAPausedWitness(w *world) {
	for _, n := range w.nodes[1:4] {
		n.bounce(2 * sec)
	}
	w.nodes[4].freeze(40 * sec)
}

func TestSendersThatKeepToANodeBehindAFirewallAreAwaitedOnALateWitnessesWord(t *testing.T) {
	t.Parallel()
	playOutage(t, 5, 4, byProbe, false, likePrometheus, func(w *world) {
		startAllButAPausedWitness(w)
		w.pinned, w.rejection, w.rejectedSince = true, errors.Join(rpc.ErrConnectionRefused, rpc.ErrMayBeRunning), w.Now
		for _, other := range w.nodes[1:] {
			w.cutLink(w.nodes[0], other, w.Now+6*time.Minute)
		}
		w.Pass(6 * time.Minute)
	})
}

func TestAHostThatDiesWithANodeWhoseOnlyWitnessIsLatePages(t *testing.T) {
	t.Parallel()
	playOutage(t, 5, 1, byProbe, false, likePrometheus, func(w *world) {
		w.teams[0].agents[1].deadUntil = w.Now + time.Hour
		w.nodes[0].kill(false)
		startAllButAPausedWitness(w)
		w.Pass(5 * time.Minute)
		w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
	})
}

// As for a leader that never reached it, but the node's process has ended, and a host has died with it.
func TestAHostThatDiesWithANodeThatItsLeaderNeverReachedPages(t *testing.T) {
	t.Parallel()
	playOutage(t, 3, 4, byProbe, false, likePrometheus, func(w *world) {
		for _, team := range w.teams {
			team.agents[1].deadUntil = w.Now + time.Hour
		}
		w.nodes[0].kill(false)
		w.nodes[1].kill(false)
		w.After(2*sec, w.nodes[1].start)
		w.Pass(3 * time.Minute)
		w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
	})
}

// The tenant's senders may wait for five minutes. Nodes restart four minutes apart, and one host gets nothing through until the last has.
func TestASenderWithALongHorizonIsAwaitedThroughRestartsAsFarApart(t *testing.T) {
	t.Parallel()
	playOutage(t, 3, 0, byProbe, false, likePrometheus, func(w *world) {
		settings := tenant.Defaults()
		settings.Partitions, settings.RetryHorizonSeconds = 1, 300
		team := w.newFleet("patient", settings, 1)
		w.teams = append(w.teams, team)
		w.Pass(2 * time.Minute)
		unlucky := team.agents[1]
		unlucky.restUntil = w.Now + 12*time.Minute
		w.After(12*time.Minute, unlucky.send)
		for _, n := range w.nodes {
			n.bounce(2 * sec)
			w.Pass(4 * time.Minute)
		}
		w.Pass(3 * time.Minute)
	})
}

// Every process ends, and one never returns. Those that do have no lifeline to it, and must go by its machine's refusal.
func TestAHostThatDiesWithANodeThatNobodySawEndPages(t *testing.T) {
	t.Parallel()
	playOutage(t, 3, 1, byProbe, false, likePrometheus, func(w *world) {
		w.teams[0].agents[1].deadUntil = w.Now + time.Hour
		for _, n := range w.nodes {
			n.kill(false)
		}
		for _, n := range w.nodes[1:] {
			w.After(5*sec, n.start)
		}
		w.Pass(4 * time.Minute)
		w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
	})
}

// No lifeline tells that the node has not ended, as when a proxy has closed it.
func TestSendersThatKeepToANodeWhichSeemsToHaveEndedAreAwaited(t *testing.T) {
	t.Parallel()
	keepToANodeBehindAFirewall(t, rpc.ErrConnectionRefused)
}

// A host dies for good just as a node's process ends, and the node never returns.
func TestAHostThatDiesWithANodesProcessPages(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*node){
		"killed":  func(n *node) { n.kill(false) },
		"stopped": func(n *node) { n.life.leave(func() {}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playOutage(t, 3, 1, byProbe, false, likePrometheus, func(w *world) {
				w.teams[0].agents[1].deadUntil = w.Now + time.Hour
				end(w.nodes[0])
				w.Pass(150 * sec)
				w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
			})
		})
	}
}

// sendFirstScrapesThroughOneNode starts a pod, and lets six of its scrapes go through the first node.
func sendFirstScrapesThroughOneNode(w *world, byChance bool) *agent {
	pod := w.teams[0].addPod("a-0")
	pod.style, pod.every, pod.jitter = likePrometheus, scrapeEvery, 0
	pod.direct, pod.steered, pod.home = true, byChance, w.nodes[0]
	for len(pod.scraped) < 6 || len(pod.unsent()) > 0 {
		w.Pass(100 * ms)
	}
	return pod
}

// The load balancer has chosen one node for all of a pod's few requests. The pod ends without stale markers, and the node stops for good.
func TestAShortLivedPodThatMetOnlyOneNodeDelaysNoAlert(t *testing.T) {
	t.Parallel()
	playOutage(t, 3, 1, byProbe, false, likePrometheus, func(w *world) {
		pod := sendFirstScrapesThroughOneNode(w, true)
		pod.ended = true
		w.nodes[0].life.leave(func() {})
		w.Pass(150 * sec)
		w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
	})
}

// This pod is alive, and was given the address of that node.
func TestAYoungPodThatKnowsOnlyOneNodeIsAwaited(t *testing.T) {
	t.Parallel()
	playOutage(t, 3, 1, byProbe, false, likePrometheus, func(w *world) {
		sendFirstScrapesThroughOneNode(w, false)
		w.nodes[0].life.leave(func() {})
		w.Pass(5 * time.Minute)
		w.nodes[0].start()
	})
}

// A node is cut off, and the senders get round it for 45 s before they keep to it.
func TestSendersThatKeepToALostNodeOnlyLaterAreAwaited(t *testing.T) {
	t.Parallel()
	playOutage(t, 3, 1, byProbe, false, likePrometheus, func(w *world) {
		for _, other := range w.nodes[1:] {
			w.cutLink(w.nodes[0], other, w.Now+5*time.Minute)
		}
		w.Pass(45 * sec)
		w.pinned = true
		w.Pass(255 * sec)
	})
}

// The senders' way to the load balancer is cut for a minute, while its health checks go on. There is only one tenant.
func TestALoneTenantWhoseSendersReachNothingPagesNobody(t *testing.T) {
	t.Parallel()
	playOutage(t, 3, 1, byChecks, false, likePrometheus, func(w *world) {
		cutOffSenders(w, time.Minute)
		w.Pass(time.Minute)
	})
}
