package alerts

import (
	"flag"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/lab/verify/delay"
	"github.com/harborlight/tidemark/test/sim"
)

var scenarioNames = flag.String("scenarios", "churn", `the scenarios of TestFleets, with commas between them, or "all"`)

// A scenario is one kind of fault under which pages must come on time. Package delay has its target.
type scenario struct {
	name  string
	lasts time.Duration
	// begin starts the fault. If it is confined to some senders, those belong to the large tenant.
	begin    func(w *world, large *team, end time.Duration)
	confined bool
	// repeated says that nodes fail again and again, so that a pod's first request may always have met a failure.
	repeated bool
	// killsNode says that one does, so that the same goes for a pod that begins within a retry horizon.
	killsNode bool
	sign      sign
	// forwardedFor says that the load balancer gives each agent's address.
	forwardedFor bool
}

func scenarios() []scenario {
	const minute = time.Minute
	return append([]scenario{
		{name: "churn", lasts: minute, begin: func(*world, *team, time.Duration) {}},
		// A tenant of 20,000 agents that abandons one upload in 10,000 abandons one every 7.5 s.
		{name: "abandoned-uploads", lasts: 10 * minute, confined: true, begin: func(w *world, t *team, end time.Duration) {
			w.until(end, 7500*ms, func() { t.abandonNext = true })
		}},
		{name: "abandoned-opaque-uploads", lasts: 10 * minute, confined: true, begin: func(w *world, t *team, end time.Duration) {
			w.bodiesOpaque = true
			w.until(end, 7500*ms, func() { t.abandonNext = true })
		}},
		{name: "abandoning-sender", lasts: 20 * minute, confined: true, begin: func(_ *world, t *team, end time.Duration) { t.agents[1].abandonsUntil = end }},
		{name: "bodiless-sender", lasts: 20 * minute, confined: true, forwardedFor: true, begin: abandonBodies},
		// Nothing tells this sender's series from those of a host that died at the same moment, so it is known to miss its target.
		{name: "unknown-sender", lasts: 20 * minute, confined: true, begin: abandonBodies},
		{name: "lagging-sender", lasts: 20 * minute, confined: true, begin: func(_ *world, t *team, end time.Duration) {
			t.agents[slices.IndexFunc(t.agents, func(a *agent) bool { return a.every == 2*sec })].lagUntil(end)
		}},
		{name: "series-limit", lasts: 20 * minute, confined: true, begin: func(_ *world, t *team, end time.Duration) {
			t.fullUntil = end
			t.addPod(t.agents[1].service)
		}},
		{name: "quick-restart", lasts: 5 * sec, killsNode: true, begin: func(w *world, _ *team, _ time.Duration) { w.nodes[0].bounce(5 * sec) }},
		{name: "short-pause", lasts: 6 * sec, begin: func(w *world, _ *team, _ time.Duration) { w.nodes[0].freeze(6 * sec) }},
		{name: "crash-loop", lasts: 10 * minute, repeated: true, begin: func(w *world, _ *team, _ time.Duration) {
			for i := range time.Duration(10) {
				w.After(i*minute, func() { w.nodes[0].bounce(5 * sec) })
			}
		}},
		{name: "node-and-hosts-lost", lasts: 12 * minute, begin: func(w *world, _ *team, end time.Duration) { loseNodeAndHosts(w, end, false) }},
		{name: "rack-lost", lasts: 12 * minute, begin: func(w *world, _ *team, end time.Duration) { loseNodeAndHosts(w, end, true) }},
		{name: "link-cut", lasts: 10 * minute, begin: func(w *world, _ *team, end time.Duration) { w.cutLink(w.nodes[0], w.nodes[1], end) }},
		{name: "alertmanager-unreachable", lasts: 10 * minute, begin: func(w *world, t *team, end time.Duration) {
			w.logs[t.fleet.owner].leader.pagerLostUntil = end
		}},
		{name: "fault-storm", lasts: 20 * minute, repeated: true, begin: func(w *world, _ *team, _ time.Duration) {
			for i := range time.Duration(40) {
				w.After(i*30*sec, w.briefFault)
			}
		}},
	}, balancerScenarios()...)
}

// TestFleets plays the scenarios that -scenarios names, and "mixed" faults:
//
//	go test ./test/sim/alerts -v -run TestFleets -scenarios all -seeds 2000
func TestFleets(t *testing.T) {
	tests := map[string]func(*testing.T){"mixed": testMixedFaults}
	for _, s := range scenarios() {
		tests[s.name] = s.test
	}
	names := strings.Split(*scenarioNames, ",")
	if *scenarioNames == "all" {
		names = slices.Sorted(maps.Keys(tests))
	}
	for _, name := range names {
		if tests[name] == nil {
			t.Fatalf("there is no scenario called %q", name)
		}
		t.Run(name, tests[name])
	}
}

// test plays the scenario on a large and a small fleet behind a load balancer, with default settings.
// Each seed must keep every promise, and the pages of all seeds together must meet the target.
func (s scenario) test(t *testing.T) {
	t.Parallel()
	t.Run("default", func(t *testing.T) { s.measure(t, playing) })
	t.Run("confirm_seconds=0", func(t *testing.T) { s.measure(t, playingWithoutConfirmation) })
}

func (s scenario) measure(t *testing.T, playing func(func(*world)) func(*testing.T, *sim.World)) {
	var mu sync.Mutex
	runs := map[uint64]map[delay.Class][]time.Duration{} // A seed that is played twice counts once.
	sim.RunFewer(t, 250, nil, playing(func(w *world) {
		id := w.Rand.Uint64()
		delays := s.play(w)
		mu.Lock()
		defer mu.Unlock()
		runs[id] = delays
	}))
	measured := map[delay.Class]delay.Summary{}
	for _, class := range delay.Classes() {
		var all []time.Duration
		for run := range maps.Values(runs) {
			all = append(all, run[class]...)
		}
		measured[class] = delay.Summarize(all)
		t.Logf("%s, %s: p50/p99/max %v", s.name, class, measured[class])
	}
	for _, miss := range delay.TargetOf(s.name).Misses(measured) {
		t.Error("late page:", miss)
	}
}

func (s scenario) play(w *world) map[delay.Class][]time.Duration {
	w.sign = s.sign
	w.forwardedFor = s.forwardedFor
	w.found(3)
	w.pinned = false
	w.slowQuery = 30 * ms // Slow queries are a fault of their own, which the mixed runs have.
	w.Pass(8 * sec)
	settings := tenant.Defaults()
	settings.Partitions = 2
	large := w.newFleet("a", settings, 40)
	w.teams = append(w.teams, large, w.newFleet("b", settings, 4))
	w.addSmallTenants(settings)
	w.Pass(time.Minute)

	begin := w.Now + time.Minute + w.UpTo(10*sec)
	end := begin + s.lasts
	for _, t := range w.teams {
		t.live(end + delay.After)
	}
	w.Pass(begin - w.Now)
	w.Tell("fault: %s, until %v", s.name, end)
	w.trouble(s.lasts)
	s.begin(w, large, end)
	w.Pass(s.lasts + delay.After)
	w.calm(end + 20*time.Minute)

	delays := map[delay.Class][]time.Duration{}
	for _, t := range w.teams {
		for _, a := range t.truths {
			for _, spell := range a.spells(w.clock()) {
				window := w.when(spell.start)
				if window < begin-delay.Before || window > end+delay.After {
					continue
				}
				class := a.class(spell.start)
				mayHaveFailed := s.repeated || (s.killsNode && begin <= window && window <= end+settings.RetryHorizon())
				if mayHaveFailed && class == delay.Arrived && a.reads()[0].isNew(spell.start) {
					class = delay.Doubtful
				}
				if s.confined && t != large {
					class = delay.Arrived
				}
				took := w.pager.paged[page{a.alertOn, spell.start}] - window
				if confirmed := a.confirmedAfter(spell.start); confirmed > 0 && took <= confirmed+delay.InHealth {
					took = min(took, settings.Lateness()+delay.InHealth) // It has waited for its gap, and for nothing else.
				}
				if class == delay.Doubtful {
					took -= a.awaitsStrangers(spell.start)
				}
				w.Tell("%s page %v from %v took %v", class, a.alertOn, window, took)
				delays[class] = append(delays[class], took)
			}
		}
	}
	return delays
}

// live has each host in turn breach or die for a moment, about every five minutes, and replaces 5% of the pods every ten.
func (t *team) live(end time.Duration) {
	w, hosts := t.w, len(t.agents)
	turns := w.Rand.Perm(hosts)
	w.until(end, 5*time.Minute/time.Duration(hosts), func() {
		a := t.agents[turns[0]]
		turns = append(turns[1:], turns[0])
		if w.OneIn(4) && !a.faulty() {
			a.deadUntil = max(a.deadUntil, w.Now+25*sec)
		} else {
			a.busyUntil = w.Now + 15*sec
		}
	})
	w.until(end, 10*time.Minute*20/time.Duration(hosts), t.replacePod)
}

// class says what the page for a window had to wait for.
func (a *truth) class(window int64) delay.Class {
	agents := a.reads()
	if slices.ContainsFunc(agents, func(a *agent) bool { return a.blocks(window) }) {
		return delay.Blocked
	}
	// Such a host looks like a sender that keeps trying the node, and may be holding new series for any aggregate.
	stranded := func(a *agent) bool { return a.w.when(window) < max(a.strandedUntil, a.inDoubtUntil) }
	source := agents[0]
	if stranded(source) || (len(agents) > 1 && slices.ContainsFunc(source.agents, stranded)) {
		return delay.Blocked
	}
	alive := source.measured(0, (source.every + source.jitter).Milliseconds(), window)
	if a.single && source.jitter < source.every && alive && source.delivered(window) {
		return delay.Arrived
	}
	return delay.Doubtful
}

// awaitsStrangers returns how long after a window the failing senders of the tenant had got a lateness past it.
// An aggregate over several hosts may have to wait that long, since they may be holding new series.
func (a *truth) awaitsStrangers(window int64) (wait time.Duration) {
	agents := a.reads()
	for _, sender := range agents[0].agents {
		if past := window + sender.widest.Settings.Lateness().Milliseconds(); len(agents) > 1 && sender.blocks(past) {
			wait = max(wait, slices.Max(sender.acknowledged[:sender.upTo(past)])-sender.w.when(window))
		}
	}
	return wait
}

// isNew reports whether the agent began within a retry horizon before a window.
func (a *agent) isNew(window int64) bool {
	return a.scraped[0].T > window-a.widest.Settings.RetryHorizon().Milliseconds()
}

func (a *agent) blocks(window int64) bool { return a.faulty() && !a.delivered(window) }

// delivered reports whether every point up to a window's end was acknowledged within the lateness.
func (a *agent) delivered(window int64) bool {
	deadline := a.w.when(window) + a.widest.Settings.Lateness()
	return !slices.ContainsFunc(a.acknowledged[:a.upTo(window)], func(at time.Duration) bool { return at == 0 || at > deadline })
}

func (n *node) bounce(down time.Duration) {
	n.kill(false)
	n.w.After(down, n.start)
}

func (n *node) freeze(d time.Duration) {
	n.w.pager.stragglersUntil = max(n.w.pager.stragglersUntil, n.w.Now+d+sec)
	n.life.pause(d)
}

func (w *world) cutLink(a, b *node, until time.Duration) {
	w.cut[[2]*node{a, b}] = until
	w.cut[[2]*node{b, a}] = until
}

func abandonBodies(w *world, t *team, end time.Duration) {
	t.agents[1].abandonsUntil = end
	w.bodiesLost = true
}

// loseNodeAndHosts ends a node, and a third of the hosts with it. A node without power looks like one that is cut off.
func loseNodeAndHosts(w *world, end time.Duration, power bool) {
	w.nodes[0].kill(power)
	w.After(end-w.Now, w.nodes[0].start)
	for _, t := range w.teams {
		for i := 2; i < len(t.agents); i += 3 {
			t.agents[i].deadUntil = end
			if power {
				t.agents[i].strandedUntil = end + t.widest.Settings.RetryHorizon() + 2*scrapeEvery
			}
		}
	}
}

// briefFault harms one node or partition for 5 to 20 s.
func (w *world) briefFault() {
	i, d := w.Rand.IntN(len(w.nodes)), 5*sec+w.UpTo(15*sec)
	n, next := w.nodes[i], w.nodes[(i+1)%len(w.nodes)]
	kind := sim.Pick(w, "kill", "restart", "pause", "isolate", "cut-link", "stall-partition")
	w.Tell("node %d: fault: %s for %v", n.id, kind, d)
	switch kind {
	case "kill":
		n.bounce(d)
	case "restart":
		n.life.leave(func() { w.After(d/2, n.start) })
	case "pause":
		n.freeze(d)
	case "isolate":
		for _, other := range w.nodes {
			w.cutLink(n, other, w.Now+d)
		}
	case "cut-link":
		w.cutLink(n, next, w.Now+d)
	default:
		sim.Pick(w, w.logs[:]...).stalledUntil = w.Now + d
	}
}
