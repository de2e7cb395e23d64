// Package plan decides whom a tenant's pager notifies, and when. It routes and groups alerts, applies silences,
// inhibition and time intervals, and compares the outcome with the notification log.
//
// It is pure: a plan follows from the configuration, the replicated state and the time. So a new leader comes to the same
// plan as the old one would have, and no timer or queue has to survive a failover.
//
// The rules are Alertmanager's, with two additions. A group that is flushed late, because the cluster or the receiver was
// down, is flushed as of the time when it was due. An alert that has resolved in the meantime still pages.
// And a rule's alert is judged by the time of its data, however late that came: see late.go.
//
// Every function that takes a context calls its Err method often, and returns that error if there is one.
package plan

import (
	"cmp"
	"context"
	"math"
	"slices"

	prommodel "github.com/prometheus/common/model"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	"github.com/harborlight/tidemark/internal/notify/pager/match"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

// MaxGroups bounds a tenant's groups. Beyond it, or beyond the room for their records, the alerts of a route share one
// group, so that they still page.
const MaxGroups = 2000

// sourcesPerAlert and spareSources bound how often, over all inhibition rules, a tenant's alerts count as a source. The alerts that
// come after that inhibit nothing, which errs on the side of paging.
const sourcesPerAlert, spareSources = 4, 4096

// reachPerAlert and spareReach bound how many integrations a tenant's alerts reach together, since the record of each lists the
// alert. So those lists take no more memory than the alerts do. An alert's first two routes always fit.
const reachPerAlert, spareReach = 32, 4096

// A Planner plans for one revision of one tenant's configuration. It only remembers what it could work out again: how each alert is
// routed, and each silence's compiled matchers. It is not safe for concurrent use.
type Planner struct {
	// Revision is that of the configuration in the catalog.
	Revision uint64
	// TookOverAt is when this node began to notify. An attempt of the node before it may have left no record.
	TookOverAt int64
	// AlertBytes, unless it is 0, is the room that the tenant's alerts have.
	AlertBytes int64
	// Unproven is how far ahead the time may be. Silences are kept that much longer.
	Unproven int64
	// WritesV11 keeps the records to what that cluster version has.
	WritesV11 bool

	config *amconfig.Config
	// configuredAt is when the revision was made.
	configuredAt int64
	routings     map[uint64]*routing
	silences     map[*pagerstate.Silence]match.List
	// postponed has, by its key, when each notification may be tried again whose receiver has asked for a pause.
	postponed map[uint64]int64
	// answers are set only within Checked.
	answers map[*pagerstate.Spell]int64
}

// A routing is what the configuration makes of one alert's labels.
type routing struct {
	routes             []*amconfig.Route
	sourceOf, targetOf ruleSet
}

// within leaves out the last routes if they would reach over so many integrations, and returns how many are left over.
func (r *routing) within(reach int) (*routing, int) {
	for i, route := range r.routes {
		if route.Reach() > reach {
			return &routing{routes: slices.Clone(r.routes[:i]), sourceOf: r.sourceOf, targetOf: r.targetOf}, reach
		}
		reach -= route.Reach()
	}
	return r, reach
}

// A ruleSet is a set of indexes of inhibition rules.
type ruleSet [amconfig.MaxInhibits / 64]uint64

func (s *ruleSet) add(rule int)      { s[rule/64] |= 1 << (rule % 64) }
func (s *ruleSet) has(rule int) bool { return s[rule/64]&(1<<(rule%64)) != 0 }

// New returns a Planner for a configuration that was made at a time.
func New(c *amconfig.Config, configuredAt int64) *Planner {
	return &Planner{config: c, configuredAt: configuredAt, postponed: map[uint64]int64{}}
}

// An Alert is a stored alert, and what the configuration makes of it.
type Alert struct {
	*pagerstate.Alert
	*routing
	id    uint64
	until int64
}

// Routes returns the routes that take the alert.
func (a *Alert) Routes() []*amconfig.Route { return a.routes }

// FiresAt reports whether the alert has yet to end at a time.
func (a *Alert) FiresAt(t int64) bool { return t < a.until }

// wouldFireAt is FiresAt for a rule's late alert as well, which is resolved after a few minutes however long it really fired.
// It goes by that length, so the alert cannot fall between two flushes that it would not have fallen between on time.
func (a *Alert) wouldFireAt(t int64) bool {
	return a.FiresAt(t) || (a.Final && a.until != 0 && t < a.ReceivedAt+max(a.EndsAt, a.OverAt)-a.StartsAt)
}

// firesUntil is pagerstate.Until, except for an alert that was resolved at a date which has since been set back.
// That one fires at no time.
func firesUntil(a *pagerstate.Alert, now int64) int64 {
	if a.EndsAt <= a.UpdatedAt && a.UpdatedAt > now+leadersApart.Milliseconds() {
		return 0
	}
	return pagerstate.Until(a)
}

// A Group is the alerts of one route that are notified together.
type Group struct {
	Route  *amconfig.Route
	Alerts []*Alert

	// guests are the alerts that share the group only because their own has no room.
	guests []uint64
	// sample is the labels of one of its alerts, or nil for the group that a route's alerts share.
	sample model.Labels
	// hash begins the keys of its records.
	hash uint64
}

// Labels returns those by which the group is known. They are not kept, because hundreds of groups can have the same long ones.
func (g *Group) Labels() model.Labels { return appendGroupLabels(nil, g.Route, g.sample) }

// recordKeys yields the group's integrations, each with the key of its record in the notification log.
func (g *Group) recordKeys(yield func(*amconfig.Integration, uint64) bool) {
	for _, in := range g.Route.Receiver.Integrations {
		if !yield(in, xxh3.HashStringSeed(in.Name, g.hash)) {
			return
		}
	}
}

// LabelSet converts labels for Alertmanager's packages.
func LabelSet(ls model.Labels) prommodel.LabelSet {
	set := prommodel.LabelSet{}
	for name, value := range ls.All() {
		set[prommodel.LabelName(name)] = prommodel.LabelValue(value)
	}
	return set
}

// A View is a tenant's state at one moment, as its configuration arranges it.
type View struct {
	// Alerts are in the order of their arrival, and include those that have lately ended.
	Alerts []*Alert
	Groups []*Group

	planner *Planner
	state   *pagerstate.Tenant
	now     int64
	records map[uint64]*pagerstate.Record
	// sources has the alerts that can inhibit others.
	sources map[sourceKey][]*Alert
	// inhibitions has the histories of those, as far as they have been asked for.
	inhibitions map[inhibitionKey]*inhibition
	// byArrival has a late alert inhibit for as long as it is left firing, as it does at an outside Alertmanager.
	byArrival bool
}

// A sourceKey is an inhibition rule, and the values of the labels that must be equal.
type sourceKey struct {
	rule  int
	equal uint64
}

// View routes and groups a tenant's alerts, as if the notification log had room for all the groups.
func (p *Planner) View(ctx context.Context, state *pagerstate.Tenant, now int64) (*View, error) {
	return p.view(ctx, state, now, func(*Group) bool { return true })
}

// view makes only the groups that admit allows. It does not ask about the group that a route's alerts share.
func (p *Planner) view(ctx context.Context, state *pagerstate.Tenant, now int64, admit func(*Group) bool) (*View, error) {
	v := &View{planner: p, state: state, now: now, sources: map[sourceKey][]*Alert{}, records: map[uint64]*pagerstate.Record{}}
	v.inhibitions = map[inhibitionKey]*inhibition{}
	for _, r := range state.Records {
		v.records[r.Key] = r
	}
	for _, stored := range state.Alerts {
		v.Alerts = append(v.Alerts, &Alert{Alert: stored, id: pagerstate.ID(stored), until: firesUntil(stored, now)})
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(v.Alerts, func(a, b *Alert) int { return cmp.Or(cmp.Compare(a.ReceivedAt, b.ReceivedAt), cmp.Compare(a.id, b.id)) })
	routings := make(map[uint64]*routing, len(state.Alerts))
	reach := spareReach
	for _, a := range v.Alerts {
		whole := p.routings[a.id]
		if whole == nil {
			whole = p.route(ctx, a.Labels)
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		a.routing, reach = whole.within(reach + reachPerAlert)
		if a.routing == whole {
			routings[a.id] = whole
		}
	}
	p.routings = routings
	p.forgetSilences(state.Silences, now)
	return v, v.arrange(ctx, admit)
}

func (p *Planner) route(ctx context.Context, ls model.Labels) *routing {
	r := &routing{routes: p.config.Root.Match(ctx, ls)}
	// A report also goes wherever the alert that it stands for would have gone.
	if listed := standsFor(ls); listed != nil {
		for _, route := range p.config.Root.Match(ctx, listed) {
			if !slices.Contains(r.routes, route) {
				r.routes = append(r.routes, route)
			}
		}
	}
	for i, rule := range p.config.Inhibits {
		if rule.Source.Accepts(ctx, ls) {
			r.sourceOf.add(i)
		}
		if rule.Target.Accepts(ctx, ls) {
			r.targetOf.add(i)
		}
	}
	return r
}

// arrange puts each alert in its groups, and among the sources of its inhibition rules.
func (v *View) arrange(ctx context.Context, admit func(*Group) bool) error {
	type groupID struct {
		route  *amconfig.Route
		labels uint64
	}
	groups := map[groupID]*Group{}
	var labels model.Labels
	// groupOf returns nil if the group is new and has no room. There always is for the one without labels.
	groupOf := func(route *amconfig.Route, sample model.Labels) *Group {
		labels = appendGroupLabels(labels[:0], route, sample)
		id := groupID{route, xxh3.Hash(labels)}
		if groups[id] == nil {
			g := newGroup(route, sample, labels)
			if len(labels) > 0 && ((len(groups) >= MaxGroups && !v.hasRecord(g)) || !admit(g)) {
				return nil
			}
			groups[id] = g
			v.Groups = append(v.Groups, g)
		}
		return groups[id]
	}
	guests := map[*amconfig.Route]guestList{}
	roomForSources := spareSources + sourcesPerAlert*len(v.Alerts)
	for _, a := range v.Alerts {
		for _, route := range a.routes {
			if _, known := guests[route]; !known {
				guests[route] = v.guestsOf(route)
			}
			var g *Group
			if !guests[route].has(a) {
				g = groupOf(route, a.Labels)
			}
			if g == nil {
				g = groupOf(route, nil)
				g.guests = append(g.guests, a.id)
			}
			g.Alerts = append(g.Alerts, a)
		}
		for rule := range v.planner.config.Inhibits {
			if roomForSources > 0 && a.sourceOf.has(rule) {
				key := v.sourceKey(ctx, rule, a)
				v.sources[key] = append(v.sources[key], a)
				roomForSources--
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}

func newGroup(route *amconfig.Route, sample, labels model.Labels) *Group {
	return &Group{Route: route, sample: sample, hash: xxh3.HashSeed(labels, xxh3.HashString(route.ID))}
}

func (v *View) hasRecord(g *Group) bool {
	for _, key := range g.recordKeys {
		if v.records[key] != nil {
			return true
		}
	}
	return false
}

// A guestList has the alerts that a route's shared group has been flushed with, each with the latest such flush. They stay there when
// their own groups find room, since those would know nothing of what the receivers have been told.
type guestList map[uint64]int64

func (v *View) guestsOf(route *amconfig.Route) (list guestList) {
	for _, key := range newGroup(route, nil, nil).recordKeys {
		r := v.records[key]
		if len(r.GetGuests()) == 0 {
			continue
		}
		if list == nil {
			list = guestList{}
		}
		told := toldOf(r)
		for _, id := range r.Guests {
			list[id] = max(list[id], r.FlushedAt)
			if told[id] {
				list[id] = math.MaxInt64 // Even a later spell must be resolved where it was told.
			}
		}
	}
	return list
}

func (l guestList) has(a *Alert) bool {
	flushedAt, listed := l[a.id]
	return listed && a.ReceivedAt <= flushedAt
}

func appendGroupLabels(kept model.Labels, route *amconfig.Route, ls model.Labels) model.Labels {
	for name, value := range ls.All() {
		if _, ok := route.GroupBy[prommodel.LabelName(name)]; ok || route.GroupByAll {
			kept = model.AppendLabel(kept, name, value)
		}
	}
	return kept
}
