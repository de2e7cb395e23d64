package regions

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Records knows which metrics rules may have recorded from a promotion's gap, and how far back their points lie. The present rules tell
// that for themselves. Before an edit takes one away, the catalog notes its reach in the tenant.Handover. A cluster that is followed
// cannot know whether its standby has been promoted, so it notes each such edit among the tenant.RetiredRules, for the answer to a yield.
type Records struct {
	catalog *catalog.Catalog
	clock   clock.Clock
	// known has a *knownRules for each tenant that has been asked for.
	known sync.Map
}

// knownRules lets each revision of a tenant's groups be parsed once.
type knownRules struct {
	mu      sync.Mutex
	sources map[uint64]rules.Sources
	former  map[string]time.Duration
	reaches map[string]time.Duration
}

// NewRecords returns those of a catalog's tenants.
func NewRecords(c *catalog.Catalog, now clock.Clock) *Records {
	return &Records{catalog: c, clock: now}
}

// Reaches is rules.Reaches for a tenant. The caller must not change the result.
func (r *Records) Reaches(id string) map[string]time.Duration {
	// The groups are read first, since a rule's reach is noted before it goes.
	return r.reachesOf(id, r.catalog.RuleGroups(id))
}

func (r *Records) reachesOf(id string, groups []*catalog.RuleGroup) map[string]time.Duration {
	t, exists := r.catalog.Tenant(id)
	if !exists {
		return nil
	}
	found, _ := r.known.LoadOrStore(id, new(knownRules))
	k := found.(*knownRules)
	k.mu.Lock()
	defer k.mu.Unlock()
	isNew := func(g *catalog.RuleGroup) bool { return k.sources[g.Revision] == nil }
	if len(groups) == len(k.sources) && !slices.ContainsFunc(groups, isNew) && maps.Equal(k.former, t.Region.Handover.Former) {
		return k.reaches
	}
	sources := make(map[uint64]rules.Sources, len(groups))
	for _, g := range groups {
		if sources[g.Revision] = k.sources[g.Revision]; isNew(g) {
			sources[g.Revision] = parsed(g).Sources()
		}
	}
	k.sources, k.former = sources, t.Region.Handover.Former
	k.reaches = rules.Reaches(slices.Collect(maps.Values(sources)), k.former)
	return k.reaches
}

// parsed takes a group that is not valid, or is nil, for one without rules.
func parsed(source *catalog.RuleGroup) *rules.Group {
	if source != nil {
		if g, err := rules.Parse(source.YAML.Bytes()); err == nil {
			return g
		}
	}
	return new(rules.Group)
}

// reachesOfChanged returns those of the metrics whose rules some of a tenant's groups would lose to another, which may be nil.
func (r *Records) reachesOfChanged(id string, groups []*catalog.RuleGroup, isReplaced func(*catalog.RuleGroup) bool, next *catalog.RuleGroup) map[string]time.Duration {
	changed := map[string]time.Duration{}
	var reaches map[string]time.Duration
	for _, g := range groups {
		if !isReplaced(g) || (next != nil && g.YAML.Equal(next.YAML)) {
			continue
		}
		if reaches == nil {
			reaches = r.reachesOf(id, groups)
		}
		for _, metric := range parsed(g).ChangedBy(parsed(next)) {
			if reach, ok := reaches[metric]; ok {
				changed[metric] = reach
			}
		}
	}
	return changed
}

// BeforeEdit must succeed before the groups that it names are replaced by next, or with nil deleted. An empty namespace or name matches all.
func (r *Records) BeforeEdit(ctx context.Context, id, namespace, name string, next *catalog.RuleGroup) error {
	t, exists := r.catalog.Tenant(id)
	if !exists || !(t.MarksRecords() || t.Region.Followed) {
		return nil
	} else if err := r.catalog.Sync(ctx); err != nil {
		return err
	}
	isNamed := func(g *catalog.RuleGroup) bool {
		return (namespace == "" || g.Namespace == namespace) && (name == "" || g.Name == name)
	}
	changed := r.reachesOfChanged(id, r.catalog.RuleGroups(id), isNamed, next)
	if len(changed) == 0 {
		return nil
	}
	return r.catalog.ChangeRegions(ctx, catalog.RegionChange{Retire: &catalog.Retire{Tenant: id, At: r.clock.Now().UnixMilli(), Reaches: changed}})
}

// editedSince returns the reaches of what a tenant's rules record or have recorded, if they may have been edited after a time.
func (r *Records) editedSince(t *tenant.Tenant, at int64) map[string]time.Duration {
	const margin = time.Minute // An edit is dated before it is made, and by another node.
	at -= margin.Milliseconds()
	isLate := func(g *catalog.RuleGroup) bool { return g.UpdatedAt > at }
	reaches := r.reachesOfChanged(t.ID, r.catalog.RuleGroups(t.ID), isLate, nil)
	for _, rule := range t.Region.Retired {
		if rule.At > at {
			reaches[rule.Metric] = max(reaches[rule.Metric], rule.Reach)
		}
	}
	return reaches
}

// A recorder is a rule group of a promoted tenant, which evaluates the windows after a time itself.
type recorder struct {
	group *rules.Group
	id    uint64
	after int64
}

func (r recorder) evaluates(t int64) bool { return t > r.after && r.group.WindowFrom(r.id, t) == t }

// recordersOf returns those of a tenant by the metrics that they write.
func (r *Records) recordersOf(t *tenant.Tenant) map[string][]recorder {
	all, region := map[string][]recorder{}, t.Region
	for _, source := range r.catalog.RuleGroups(t.ID) {
		own := recorder{group: parsed(source), id: source.Created}
		own.group.Anchor, own.after = source.Anchor, cmp.Or(region.Copied.Through, region.PromotedAt-longestReplay.Milliseconds())
		if source.CreatedAt > region.PromotedAt {
			own.after = region.PromotedAt
		}
		for _, rule := range own.group.Rules {
			for _, metric := range rule.Writes() {
				all[metric] = append(all[metric], own)
			}
		}
	}
	return all
}

// without takes the group's records out of a series. It keeps those up to a time, if any, and ends the series after them for a
// millisecond. Otherwise one that the promoted tenant's rule does not have would seem to last through the lookback.
func (r recorder) without(s *model.Series, keptUntil int64) {
	s.Points = slices.DeleteFunc(s.Points, func(p model.Point) bool { return p.T > keptUntil && r.evaluates(p.T) })
	s.Histograms = slices.DeleteFunc(s.Histograms, func(h model.Histogram) bool { return h.T > keptUntil && r.evaluates(h.T) })
	if !slices.ContainsFunc(s.Points, func(p model.Point) bool { return r.evaluates(p.T) }) {
		return
	}
	end := model.Point{T: r.group.WindowFrom(r.id, keptUntil+1) - 1, V: math.Float64frombits(value.StaleNaN)}
	const lookback = 5 * time.Minute
	if end.T-keptUntil > lookback.Milliseconds() {
		return // The series has ended by itself then.
	}
	if at, isTaken := slices.BinarySearchFunc(s.Points, end.T, func(p model.Point, t int64) int { return cmp.Compare(p.T, t) }); !isTaken {
		s.Points = slices.Insert(s.Points, at, end)
	}
}

// withoutOwnWindows returns a target's keeps. It leaves out what the old cluster's rules wrote after the promotion, when they took the
// senders that had moved for dead. What they wrote between the copy and the promotion is better than what the promoted tenant's rules
// have made of that time without its points. It is left out only if those are still waiting, and so will have the points.
//
// A point counts as a record only if it has the name and the very time of one, since a sender may use the same name.
func (r *Records) withoutOwnWindows() func(*tenant.Tenant, []model.Series) []model.Series {
	var known sync.Map
	now := r.clock.Now().UnixMilli()
	return func(t *tenant.Tenant, all []model.Series) []model.Series {
		found, ok := known.Load(t.ID)
		if !ok {
			found, _ = known.LoadOrStore(t.ID, r.recordersOf(t))
		}
		keptUntil := t.Region.PromotedAt
		if until, _ := t.AwaitedUntil(); now < until {
			keptUntil = math.MinInt64
		}
		for i := range all {
			for _, by := range found.(map[string][]recorder)[string(all[i].Labels.Get(model.MetricName))] {
				by.without(&all[i], keptUntil)
			}
		}
		return slices.DeleteFunc(all, func(s model.Series) bool { return len(s.Points)+len(s.Histograms) == 0 })
	}
}
