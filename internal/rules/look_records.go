package rules

import (
	"context"
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/tenant"
)

// Records are never replaced, since failovers, retries and caches rely on the first value. So a look compares them with what
// their rule gives now, and has the catalog mark those that differ. Answers that read them are then incomplete.

// atRecords marks a rule's records in its late windows that are short, and those that other rules make from them.
func (l *Look) atRecords(ctx context.Context, r *Rule, mayCompare bool) error {
	graph, rules := l.Dependences.Graph, l.Group.RecordersOf(r.Name)
	readsLate := func(r *Rule) bool {
		return slices.ContainsFunc(r.reads, func(s selector) bool { return s.name == "" || !graph.seesRecorded(s) })
	}
	if r != rules[0] || l.reached.To == 0 || !slices.ContainsFunc(rules, readsLate) {
		return nil
	}
	uncompared := tenant.ShortRecord{Metric: r.Name, From: max(l.reached.From-l.Group.Ahead.Milliseconds(), l.State.Rule(r.Key).Since), To: min(l.reached.To, l.settled, l.State.Last)}
	s := l.lateWindows(r)
	for _, other := range rules {
		s.first, s.last = max(s.first, l.firstWindow(other, 0)), max(s.last, l.lateWindows(other).last)
	}
	var short tenant.ShortRecords
	if mayCompare && s.first <= s.last {
		differ, err := l.shortWindows(ctx, rules, s)
		if err != nil && !isFault(err) {
			return err
		}
		if len(differ) > 0 {
			short = append(short, tenant.ShortRecord{Metric: r.Name, From: slices.Min(differ), To: slices.Max(differ)})
		}
		if err == nil {
			uncompared.To = s.first - l.interval()
		}
	}
	// A last look leaves these to the lane's next, unless it has failed: the rule may not be there by then.
	if l.mayBeShort && uncompared.From <= uncompared.To && !(l.isLast && mayCompare) {
		short = append(short, uncompared)
	}
	if len(short) == 0 {
		return nil
	}
	return l.store.NoteShort(ctx, l.Dependences.withDerived(short, l.interval()))
}

// shortWindows returns those of a span in which a metric's records differ from what its rules give now. Where there may be
// another reason for that, they count only if a write was later than recorders wait.
func (l *Look) shortWindows(ctx context.Context, rules []*Rule, s span) ([]int64, error) {
	g := recorderGroup{Group: l.Group, id: l.State.GroupID()}
	c := l.confirmer(l.store, &Batch{}, l.Group, g.id, rules[0], s.last)
	var doubtedThrough int64
	for _, r := range rules {
		view := l.viewOf(r)
		g.rules = append(g.rules, view.Rule)
		// The first window after a change may follow a seam.
		doubtedThrough = max(doubtedThrough, l.firstWindow(r, 0), c.deletedThrough(r, nil))
		if !r.readsOnlySenders(l.Dependences.Graph) { // The lane may have passed over the windows before its inputs began.
			doubtedThrough = max(doubtedThrough, l.EditedAt+l.interval())
		}
		if view.isRough || view.isFalse {
			doubtedThrough = s.last
		}
	}
	mayBeShort := l.mayBeShort && !l.isLast
	if doubtedThrough >= s.last && !mayBeShort {
		return nil, nil
	}
	a, err := c.audit(ctx, g, s.first, s.last, 0)
	if l.Dependences.MaySkip {
		a.missing = nil
	}
	return slices.DeleteFunc(slices.Concat(a.wrong, a.missing, a.surplus), func(window int64) bool { return window <= doubtedThrough && !mayBeShort }), err
}

// withDerived adds the records that are made from some short ones, which are an interval apart, directly or not.
func (d *Dependences) withDerived(short tenant.ShortRecords, interval int64) tenant.ShortRecords {
	intervals := slices.Repeat([]int64{interval}, len(short))
	groups := map[uint64]*Group{}
	for i := 0; i < len(short) && len(short) < maxSelectors; i++ {
		from := short[i]
		seesIt := func(s selector) bool { return s.sees(from.Metric, true) }
		for _, id := range slices.Sorted(maps.Keys(d.Graph.flows)) {
			if f := d.Graph.flows[id]; len(f.records) == 0 || !slices.ContainsFunc(f.reads, seesIt) {
				continue
			}
			if groups[id] == nil {
				groups[id] = d.Group(id)
			}
			for _, r := range groups[id].recordersSeeing(seesIt) {
				derived := r.reading(from, intervals[i])
				isKnown := func(known tenant.ShortRecord) bool { return known.Metric == r.Name && known.From <= derived.From }
				if !slices.ContainsFunc(short[:i+1], isKnown) {
					short, intervals = append(short, derived), append(intervals, groups[id].Interval.Milliseconds())
				}
			}
		}
	}
	return short
}

// recordersSeeing is empty for a nil group.
func (g *Group) recordersSeeing(sees func(selector) bool) []*Rule {
	if g == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(g.Rules), func(r *Rule) bool { return !r.Recording || !slices.ContainsFunc(r.reads, sees) })
}

// reading returns the times at which a recorder reads some short records. The last of those is seen until the next.
func (r *Rule) reading(short tenant.ShortRecord, interval int64) tenant.ShortRecord {
	derived := tenant.ShortRecord{Metric: r.Name, From: short.To + longestReach.Milliseconds()}
	for _, s := range r.reads {
		if s.sees(short.Metric, true) {
			derived.From = min(derived.From, short.From-s.ahead.Milliseconds())
			derived.To = max(derived.To, short.To+interval-1+s.reach.Milliseconds())
		}
	}
	return derived
}
