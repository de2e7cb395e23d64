package alerts

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/test/sim"
)

// A breaker retries as the forwarder of Datadog's Agent does. One failure stops all requests. After each backoff it lets
// only the newest through, until successes have made up for the failures.
type breaker struct {
	w       *world
	errors  int
	until   time.Duration
	probe   *batch
	waiting []*batch
}

// admits reports whether a batch may be sent now. Otherwise it is tried later.
func (k *breaker) admits(b *batch) bool {
	const bucket, flush = 10_000, 15_000
	due := (b.points[0].T + bucket + flush - 1) / flush * flush
	switch {
	case k.w.clock() < due:
		k.w.After(time.Duration(due-k.w.clock())*ms, b.try)
		return false
	case k.errors == 0:
		return true
	case k.probe == nil && k.w.Now >= k.until:
		k.probe = b
		return true
	}
	k.waiting = append(k.waiting, b)
	return false
}

func (k *breaker) note(b *batch, failed bool) {
	const mostErrors = 6
	change := -2
	if failed {
		change, k.waiting = 1, append(k.waiting, b)
	}
	if b == k.probe || k.errors == 0 {
		k.probe, k.errors = nil, min(max(k.errors+change, 0), mostErrors)
		half := sec << k.errors
		k.until = k.w.Now + min(half+k.w.UpTo(half), 64*sec)
	}
}

func (k *breaker) retry() {
	k.w.After(5*sec, k.retry)
	waiting := slices.SortedFunc(slices.Values(k.waiting), func(a, b *batch) int { return b.first - a.first })
	k.waiting = nil
	for _, b := range waiting {
		b.try()
	}
}

func (w *world) addDatadogAgents(settings tenant.Settings, services int) *team {
	fleet := w.newFleet("a", settings, services)
	for _, a := range fleet.agents {
		a.style, a.every, a.jitter, a.breaker = style{batchSize: 1, parallel: 1000}, scrapeEvery, 0, &breaker{w: w}
		w.After(w.UpTo(5*sec), a.breaker.retry)
	}
	w.teams = append(w.teams, fleet)
	return fleet
}

func TestDatadogsAgentPagesNobodyThoughItSendsItsNewestPointsFirst(t *testing.T) {
	t.Parallel()
	const outage = 3 * time.Minute
	for name, fault := range map[string]func(*world){
		"a node is killed":          func(w *world) { w.nodes[0].kill(false) },
		"the load balancer is down": func(w *world) { w.balancerDownUntil = w.Now + outage },
		"the senders' link is cut": func(w *world) {
			until := w.Now + w.UpTo(outage)
			for _, a := range w.teams[0].agents {
				a.cutUntil = until
			}
		},
		"one is over the series limit": func(w *world) { w.teams[0].agents[1].refused, w.teams[0].fullUntil = true, w.Now+w.UpTo(outage) },
		"one's uploads break off":      func(w *world) { w.teams[0].agents[1].abandonsUntil = w.Now + w.UpTo(outage) },
		"two at one address are over the series limit": func(w *world) {
			team := w.teams[0]
			team.agents[1].refused, team.fullUntil = true, w.Now+outage+w.UpTo(time.Minute)
			w.After(w.UpTo(time.Minute), func() { team.agents[2].refused = true })
		},
		"the uploads of two at one address break off": func(w *world) {
			agents, until := w.teams[0].agents, w.Now+outage+w.UpTo(time.Minute)
			agents[1].abandonsUntil = until
			w.After(w.UpTo(time.Minute), func() { agents[2].abandonsUntil = until })
		},
		"many are over the series limit": func(w *world) {
			team := w.teams[0]
			team.fullUntil = w.Now + outage + w.UpTo(time.Minute)
			for _, a := range team.agents[1:] {
				w.After(w.UpTo(time.Minute), func() { a.refused = true })
			}
		},
		"many have their uploads break off": func(w *world) {
			until := w.Now + outage + w.UpTo(time.Minute)
			for _, a := range w.teams[0].agents[1:] {
				w.After(w.UpTo(time.Minute), func() { a.abandonsUntil = until })
			}
		},
		"all nodes are down": func(w *world) {
			for _, n := range w.nodes {
				n.kill(false)
				w.After(outage, n.start)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.RunFewer(t, 100, nil, playing(func(w *world) {
				w.sign = byProbe
				w.found(3)
				w.pinned = false
				w.Pass(8 * sec)
				defaults := tenant.Tenant{Settings: tenant.Defaults()}
				defaults.Settings.Partitions = 1
				settings, err := defaults.Settings.With(defaults.Needs(tenant.DatadogPace()))
				w.Require(err == nil, "%v", err)
				services := 1
				if strings.HasPrefix(name, "many") { // Their troubles are too many to be kept apart.
					services = 4
				}
				fleet := w.addDatadogAgents(settings, services)
				w.Pass(92*sec + w.UpTo(15*sec))
				fault(w)
				w.Pass(outage + 6*time.Minute)
				late := fleet.late(fleet.fleet)
				w.Require(late < onTime+settings.Lateness(), "alerts stalled: they are still %v late", late)
			}))
		})
	}
}
