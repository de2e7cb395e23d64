package alerts

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/test/sim"
)

// TestCutSources cuts off sites, whole tenants and zones at random, while hosts die and breach and pods move between
// sites. The world's checks end a run at an early watermark or a false page, and the calm ends it if any wait
// outlasts its cause.
func TestCutSources(t *testing.T) {
	paths := []string{"held_by_source_silent", "held_by_lost_with_nodes", "pod_replaced", "noticed", "paged"}
	sim.RunFewer(t, 10, paths, playing(func(w *world) {
		w.forwardedFor = w.OneIn(2)
		fleet := w.foundZones(sim.Pick(w, 3, 6))
		if w.OneIn(3) {
			fleet.namesSites = false
		}
		w.teams = append(w.teams, w.newFleet("b", fleet.widest.Settings, 1))
		w.Pass(2 * time.Minute)
		for range 1 + w.Rand.IntN(2) {
			end := w.Now + 20*sec + w.UpTo(sim.Pick(w, time.Minute, 5*time.Minute))
			w.until(end, 10*sec, func() { fleet.strikeAHost() })
			w.until(end, 30*sec, fleet.replacePod)
			w.Pass(w.UpTo(4 * sec))
			sim.Pick(w, cutSite, cutUplink, splitZone, stopBalancer)(fleet, end)
			pause := w.UpTo(2 * time.Minute)
			w.watch(end - w.Now)
			w.Pass(pause)
		}
		w.trouble(time.Minute) // The longest backoff.
		w.calm(w.Now + 20*time.Minute)
	}))
}

var zones = []string{"east", "north", "west"}

// foundZones starts nodes in three zones behind a load balancer, and a fleet with default settings.
// Its first service runs only in the last zone. Each zone's hosts are a site that names itself.
func (w *world) foundZones(nodes int) *team {
	w.sign = byProbe
	w.found(nodes)
	w.pinned, w.slowQuery = false, 30*ms
	for i, n := range w.nodes {
		n.zone = zones[i%len(zones)]
	}
	for p, g := range w.logs {
		g.voters = slices.Clone(w.nodes[p%(nodes/3)*3:][:3])
		g.announce()
	}
	w.Pass(8 * sec)
	settings := tenant.Defaults()
	settings.Partitions = 2
	fleet := w.newFleet("a", settings, 4)
	fleet.spread, fleet.namesSites = true, true
	w.teams = append(w.teams, fleet)
	return fleet
}

// zone is where the agent runs, if its team is spread over the zones.
func (a *agent) zone() string {
	switch {
	case !a.spread:
		return ""
	case a.movedToFirstZone:
		return zones[0]
	case a.service == a.agents[0].service:
		return zones[len(zones)-1]
	}
	return zones[slices.Index(a.agents, a)%len(zones)]
}

func (a *agent) isCutOff() bool {
	return a.w.Now < a.cutUntil || (a.w.Now < a.firstZoneCutUntil && a.zone() == zones[0])
}

// addressingOf returns the headers of a request that goes to a process.
func (a *agent) addressingOf(l *life) heartbeat.Addressing {
	headers := heartbeat.Addressing{Host: balancerAddress, Proxied: a.w.forwardedFor}
	if a.w.pinned || (a.direct && !a.steered) {
		headers = heartbeat.Addressing{Host: strings.TrimPrefix(l.name, "http://")}
	}
	if headers.Proxied {
		headers.Client = cmp.Or(a.router, a.host)
	}
	if a.channel != nil {
		headers.GRPCPort = "4317"
	}
	if headers.Name = a.source; a.namesSites {
		headers.Name = a.zone()
	}
	return headers
}

func (t *team) strikeAHost() {
	if a := sim.Pick(t.w, t.agents...); t.w.OneIn(2) {
		a.busyUntil = t.w.Now + 15*sec
	} else if t.w.Now > a.deadUntil+time.Minute {
		a.deadUntil = t.w.Now + 25*sec
	}
}

// cutSite cuts the first zone's hosts off from all nodes. If sites do not name themselves, only a whole tenant can be
// missed.
func cutSite(t *team, end time.Duration) {
	if !t.namesSites {
		cutUplink(t, end)
		return
	}
	t.w.Tell("fault: site %s is cut off until %v", zones[0], end)
	t.firstZoneCutUntil = end
}

func cutUplink(t *team, end time.Duration) {
	t.w.Tell("fault: the uplink of %s is cut until %v", t.id, end)
	t.cutUntil = end
}

// splitZone cuts the first zone off from the others and from the load balancer, with its nodes and hosts.
func splitZone(t *team, end time.Duration) {
	w := t.w
	w.Tell("fault: zone %s is split off until %v", zones[0], end)
	t.firstZoneCutUntil = end
	for _, n := range w.nodes {
		for _, other := range w.nodes {
			if n.zone == zones[0] && other.zone != n.zone {
				w.cutLink(n, other, end)
				n.unreachedUntil = end
			}
		}
	}
}

func stopBalancer(t *team, end time.Duration) {
	t.w.Tell("fault: the load balancer is down until %v", end)
	t.w.balancerDownUntil = end
}
