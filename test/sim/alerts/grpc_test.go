//go:build slow

package alerts

import (
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/knownbug"
)

var likeCollector = style{batchSize: 1, parallel: 10, minBackoff: 5 * sec, maxBackoff: 45 * sec}

// playCollectors has a fleet's first hosts export over gRPC through the load balancer, each to another node. Its
// others, and a second tenant, write over HTTP.
func playCollectors(t *testing.T, collectors int, story func(w *world, overHTTP, otherTenants *agent)) {
	playOutage(t, 3, 2, byProbe, false, likePrometheus, func(w *world) {
		for i, a := range w.teams[0].agents[:collectors] {
			a.style, a.channel = likeCollector, &channel{to: w.nodes[i].life}
		}
		w.Pass(time.Minute)
		story(w, w.teams[0].agents[4], w.teams[1].agents[4])
	})
}

func TestCollectorsThatKeepTheirConnectionsToALostNodeAreAwaited(t *testing.T) {
	const lasts = 8 * time.Minute
	eachOf(t, map[string]func(*node){
		"dark": func(n *node) {
			n.kill(true)
			n.w.After(lasts, n.start)
		},
		"paused": func(n *node) { n.freeze(lasts) },
		"cut off from the others": func(n *node) {
			for _, other := range n.w.nodes[1:] {
				n.w.cutLink(n, other, n.w.Now+lasts)
			}
		},
	}, func(t *testing.T, lose func(*node)) {
		playCollectors(t, 3, func(w *world, overHTTP, otherTenants *agent) {
			fault := w.Now
			lose(w.nodes[0])
			requireDeathPaged(t, otherTenants, "in another tenant", inTime)
			requireDeathPaged(t, overHTTP, "later", inTime)
			requireNoticeSince(w, fault)
			w.Pass(fault + lasts + 4*time.Minute - w.Now)
			w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
		})
	})
}

func TestCollectorsThatConnectLateAfterAnOutageAreAwaited(t *testing.T) {
	type outage struct {
		begin         func(*world, time.Duration)
		lasts, within time.Duration
	}
	balancer := func(w *world, d time.Duration) { w.balancerDownUntil = w.Now + d }
	twice := func(w *world, d time.Duration) {
		balancer(w, d-50*sec)
		w.After(d-20*sec, func() { balancer(w, 20*sec) })
	}
	nodes := func(w *world, d time.Duration) {
		for _, n := range w.nodes {
			n.bounce(d)
		}
	}
	eachOf(t, map[string]outage{
		"the load balancer for 30 s":        {balancer, 30 * sec, 110 * sec},
		"the load balancer for 100 s":       {balancer, 100 * sec, 165 * sec},
		"the load balancer for ten minutes": {balancer, 10 * time.Minute, 230 * sec},
		"the load balancer twice":           {twice, 6 * time.Minute, 230 * sec},
		"all nodes for five minutes":        {nodes, 5 * time.Minute, 230 * sec},
	}, func(t *testing.T, o outage) {
		playCollectors(t, 3, func(w *world, overHTTP, _ *agent) {
			o.begin(w, o.lasts)
			w.Pass(o.lasts)
			requireDeathPaged(t, overHTTP, "as it ended", o.within)
			w.Pass(o.within / 2)
			w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
		})
	})
}

func TestAChannelThatCannotBeStuckDelaysNoPage(t *testing.T) {
	eachOf(t, map[string]func(*world){
		"its node is killed":   func(w *world) { w.nodes[0].kill(false) },
		"another node is dark": func(w *world) { w.nodes[1].kill(true) },
	}, func(t *testing.T, fail func(*world)) {
		playCollectors(t, 1, func(w *world, _, _ *agent) {
			fail(w)
			requireDeathPaged(t, w.teams[0].agents[0], "with the node", 110*sec)
			requireNoNotice(w)
		})
	})
}

func TestACollectorIsAwaitedIfOnlyTheLoadBalancersWayToItsNodeIsDark(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "T720", "early watermark") {
		return
	}
	playCollectors(t, 1, func(w *world, _, _ *agent) {
		w.nodes[0].unreachedUntil = w.Now + 8*time.Minute
		w.After(checkTimeout, func() { w.nodes[0].droppedUntil = w.nodes[0].unreachedUntil })
		w.Pass(10 * time.Minute)
	})
}

func TestACollectorIsAwaitedIfTheWayToItsNodeGoesDarkAndNoProbeFails(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "T1443", "early watermark") {
		return
	}
	playCollectors(t, 1, func(w *world, _, _ *agent) {
		w.nodes[0].unreachedUntil = w.Now + 8*time.Minute
		w.nodes[0].droppedUntil = w.nodes[0].unreachedUntil
		w.Pass(10 * time.Minute)
	})
}

func TestANodeThatTheLoadBalancerDrainsDelaysNoPage(t *testing.T) {
	t.Parallel()
	playCollectors(t, 1, func(w *world, _, _ *agent) {
		w.nodes[0].droppedUntil = w.Now + time.Hour
		requireDeathPaged(t, w.teams[0].agents[0], "as it is drained", time.Minute)
		requireNoNotice(w)
	})
}

func TestALoadBalancerThatRestartsWithoutANodeHoldsNoPage(t *testing.T) {
	t.Parallel()
	playCollectors(t, 1, func(w *world, _, _ *agent) {
		w.balancerDownUntil, w.nodes[0].droppedUntil = w.Now+3*sec, w.Now+time.Hour
		requireDeathPaged(t, w.teams[0].agents[0], "as it restarted", 110*sec)
		requireNoNotice(w)
	})
}
