package alerts

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/test/sim"
)

// Every tenant has these two groups, of which the first feeds the second.
const (
	interval = 10_000

	hostRules = `
name: hosts
interval: 10s
rules:
- {record: peak, expr: 'max by (host) (max_over_time(load[10s]))'}
- {alert: Silent, expr: 'present_over_time(load{core="0"}[90s]) unless present_over_time(load[7s])'}`
	peakRules = `
name: peaks
interval: 10s
rules:
- {alert: Busy, expr: peak > 0, for: 10s}`
)

// A team is a tenant, and all that the checks know of it.
type team struct {
	w            *world
	id           string
	seed         uint64
	widest       *tenant.Tenant // that any node knows of
	agents       []*agent
	hosts, peaks *group
	groups       []*group
	truths       []*truth
	engine       *promql.Engine

	// These are set only in a fleet.
	fleet    *group
	services map[string][]*agent
	// spread says that its hosts run in the nodes' zones, and namesSites that those of each zone name themselves as a
	// source.
	spread, namesSites bool
	// Until these times, the requests of all its hosts, or of those in the first zone, are lost on their way.
	cutUntil, firstZoneCutUntil time.Duration
	// inDoubtUntil is the end of the wait for its hosts, if they have all been dead.
	inDoubtUntil time.Duration
	// abandonNext has the next request of any agent abandoned. Until fullUntil, new pods are over the series limit.
	abandonNext bool
	fullUntil   time.Duration
	// endedWithOneAddress is when a pod last ended before its cluster had had a second node for a minute, or 0.
	endedWithOneAddress time.Duration
	lastSeenHeld        time.Duration

	limitedUntil time.Duration
	retriedAt    time.Duration // when a request that had failed last got through
	marks        [partitions]int64
	queried      map[string]bool
	shortReads   []shortRead
}

type group struct {
	id    uint64
	owner model.Partition
	state rulestate.Group // of its main lane, as committed
	lanes []*rulestate.Group

	lateSinceRemoval bool // of a node
}

func (w *world) newTeam(id string) *team {
	settings := tenant.Defaults()
	settings.Partitions, settings.LatenessSeconds = sim.Pick(w, 1, 2), sim.Pick(w, 5.0, 15)
	settings.RetryHorizonSeconds = sim.Pick(w, 20.0, 20, 30, 45, 90)
	t := w.newTenant(id, settings)
	w.announceTenant(t)
	for i := range 1 + w.Rand.IntN(4) {
		t.agents = append(t.agents, t.newAgent(fmt.Sprint(id, i)))
	}
	return t
}

// newTenant returns a team with the basic rules and no agents.
func (w *world) newTenant(id string, settings tenant.Settings) *team {
	if w.believesGapsAtOnce {
		settings.ConfirmSeconds = new(0.0)
	}
	seed := w.Rand.Uint64()
	created := tenant.New(id, settings, seed, partitions)
	w.amend(func(v *view) { v.tenants[id] = created })
	t := &team{w: w, id: id, seed: seed, widest: created, queried: map[string]bool{}, services: map[string][]*agent{}}
	t.engine = promql.NewEngine(promql.EngineOpts{MaxSamples: 1e6, Timeout: time.Minute, Parser: query.Parser(), EnableNegativeOffset: true})
	t.hosts, t.peaks = t.newGroup(hostRules), t.newGroup(peakRules)
	return t
}

func (w *world) announceTenant(t *team) {
	for _, n := range w.nodes {
		n.life.sync()
	}
	settings := t.widest.Settings
	w.Tell("tenant %s: partitions %v, lateness %v, horizon %v", t.id, t.widest.Layout.Partitions(), settings.Lateness(), settings.RetryHorizon())
}

func (t *team) newGroup(text string) *group {
	w := t.w
	g := &group{id: w.catalog.rules + 1, owner: sim.Pick(w, t.widest.Layout.Partitions()...)}
	w.amend(func(v *view) {
		v.rules++
		v.groups = append(v.groups, &catalog.RuleGroup{
			Tenant: t.id, YAML: catalog.TextOf([]byte(text)), Owner: g.owner, Created: g.id, Revision: g.id, CreatedAt: w.clock(), UpdatedAt: w.clock(),
		})
	})
	t.groups = append(t.groups, g)
	return g
}

// judgeWatermark sees each state of a partition once, in order.
func (t *team) judgeWatermark(m *partition.Replica) {
	w, p := t.w, m.ID()
	mark := m.Mark(t.widest)
	w.Require(mark >= t.marks[p], "watermark goes back: that of %s in partition %d, by %d ms", t.id, p, t.marks[p]-mark)
	if mark == t.marks[p] {
		return
	}
	t.marks[p] = mark
	mark = t.watermark()
	w.Require(mark <= w.clock(), "early watermark: that of %s is in the future", t.id)
	for _, a := range t.agents {
		if unsent := a.unsent(); len(unsent) > 0 && !a.failsUnseen {
			w.Require(unsent[0].T > mark, "early watermark: that of %s is %v, but %s is still to deliver %v", t.id, w.when(mark), a.host, w.when(unsent[0].T))
		}
	}
}

// watermark is the highest that any node could find, by its own copy of the catalog.
func (t *team) watermark() int64 {
	used := t.widest.Layout.Partitions()
	for _, n := range t.w.nodes {
		if n.life != nil {
			known, _ := n.life.Tenant(t.id)
			used = used[:min(len(used), known.Layout.ShardSize())]
		}
	}
	mark := int64(math.MaxInt64)
	for _, p := range used {
		mark = min(mark, t.marks[p])
	}
	return mark
}

// judgeWindows sees them too, with the groups as they were before. A change replaces a group.
func (t *team) judgeWindows(m *partition.Replica, previous []*rulestate.Group) {
	w := t.w
	for _, g := range t.groups {
		now := m.Rules().Group(g.id)
		if g.owner != m.ID() || now == nil {
			continue
		}
		hadSideLanes := len(g.lanes) > 1
		if g.judgeSideLanes(w, m.Rules().Lanes(g.id)); slices.Contains(previous, now) {
			continue
		}
		switch before := g.state; {
		case before.Next == 0:
		case hadSideLanes && now.Next == before.Next && now.Members.Sum() != before.Members.Sum():
			w.Reached["lane_rejoined"]++
		case now.Revision == before.Revision && now.Next == before.Next && !slices.EqualFunc(now.Rules, before.Rules, sameEarlyTransitions):
			w.Reached["paged_early"]++
		case now.Next == before.Next && now.Last == before.Last && now.LookedAt > before.LookedAt:
			w.Reached["looked_again"]++
		case now.Revision != before.Revision && now.Next == before.Next:
			w.Reached["group_redefined"]++
		default:
			w.Require(now.Next == before.Next+interval && (now.Last == before.Next || now.First == 0),
				"window order: group %d goes from window %d to %d", g.id, before.Next, now.Next)
			w.Reached["window_evaluated"]++
		}
		g.state = *now
		g.lateSinceRemoval = g.lateSinceRemoval && t.late(g) > onTime
	}
	t.requireNoShortReadCounts()
}

func (t *team) judgeQuery(key string, window int64) {
	w := t.w
	for _, a := range t.agents {
		if unsent := a.unsent(); len(unsent) > 0 && !a.failsUnseen {
			w.Require(unsent[0].T > window, "early window: %v is evaluated, but %s is still to deliver %v", w.when(window), a.host, w.when(unsent[0].T))
		}
	}
	w.Require(window <= w.clock(), "early window: %d is in the future", window)
	if t.queried[key] {
		w.Reached["window_computed_again"]++
	}
	t.queried[key] = true
}

// audit reads everything back.
func (t *team) audit() {
	w := t.w
	var sources []*replica
	for _, g := range w.logs {
		sources = append(sources, g.furthest())
	}
	found := t.read(sources, nil, 0, math.MaxInt64)
	for _, a := range t.agents {
		for _, labels := range a.cores {
			stored, sent := found[string(labels)], a.scraped[:len(a.scraped)-len(a.unsent())]
			same := slices.EqualFunc(stored[:min(len(stored), len(sent))], sent, func(p promql.FPoint, q model.Point) bool {
				return p.T == q.T && math.Float64bits(p.F) == math.Float64bits(q.V)
			})
			w.Require(same, "lost point: %v has %v, but sent %v", labels, stored, sent)
		}
	}
}
