package rules

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// Records are never replaced, since failovers, retries and caches rely on the first value. So a look compares them with what
// their rule gives now, and has the catalog mark those that differ. Answers that read them are then incomplete.

// atRecords marks a rule's records in its late windows that are short, and those that other rules make from them.
func (l *Look) atRecords(ctx context.Context, r *Rule, mayCompare bool) error {
	graph, id := l.Dependences.Graph, l.State.GroupID()
	rules := l.Group.RecordersOf(r.Name)
	readsSenders := func(r *Rule) bool {
		return slices.ContainsFunc(r.reads, func(s selector) bool { return s.name == "" || (!s.seesAlerts() && !graph.seesRecorded(s)) })
	}
	if r != rules[0] || l.reached.To == 0 || !slices.ContainsFunc(rules, readsSenders) {
		return nil
	}
	// The windows that cannot be compared count as short, if a write was later than recorders wait.
	reached := tenant.ShortRecord{Metric: r.Name, From: max(l.reached.From-l.Group.Ahead.Milliseconds(), l.State.Rule(r.Key).Since), To: min(l.reached.To, l.settled, l.State.Last)}
	s := l.lateWindows(r)
	for _, other := range rules {
		s.first = max(s.first, l.firstWindow(other, 0)+l.interval()) // The first window after a change may follow a seam.
	}
	var short tenant.ShortRecords
	if mayCompare && s.first <= s.last && !slices.ContainsFunc(rules, l.readsWhatItWrites) {
		c := Confirmation{Dependences: l.Dependences}.confirmer(l.store, &Batch{}, l.Group, id, r, s.last)
		a, err := c.audit(ctx, recorderGroup{Group: l.Group, id: id, rules: rules}, s.first, s.last, 0)
		if err != nil && !isFault(err) {
			return err
		}
		if l.Dependences.MaySkip {
			a.missing = nil
		}
		if differ := slices.Concat(a.wrong, a.missing, a.surplus); len(differ) > 0 {
			short = append(short, tenant.ShortRecord{Metric: r.Name, From: slices.Min(differ), To: slices.Max(differ)})
		}
		if err == nil {
			reached.To = s.first - l.interval()
		}
	}
	if l.mayBeShort && reached.From <= reached.To {
		short = append(short, reached)
	}
	if len(short) == 0 {
		return nil
	}
	return l.store.NoteShort(ctx, l.Dependences.withDerived(short, l.interval()))
}

// PlanLastLook is PlanLook for the records of a revision that is about to give way, and so cannot wait for the writes to cease.
func PlanLastLook(o *watermark.Outlook, c Confirmation, state *rulestate.Group, patience time.Duration) *LookPlan {
	p := &LookPlan{reached: watermark.Span{From: math.MaxInt64}, settled: math.MaxInt64}
	for _, w := range o.LateWrites.After(max(state.LookedAt, state.First)) {
		p.reached = watermark.Span{From: min(p.reached.From, max(w.Oldest, w.At-patience.Milliseconds())), To: w.At}
		p.mayBeShort = p.mayBeShort || w.At-w.Oldest > c.Span+c.Lateness
	}
	if state.Last == 0 || p.reached.From > state.Last || !p.mayBeShort {
		return nil
	}
	p.mayBeShort = false // The lane's next look deals with the windows that cannot be compared.
	return p
}

// AtChangedRecords runs such a plan for the recorders that do not last. Those that it cannot compare within a time count as short.
func (l *Look) AtChangedRecords(ctx context.Context, store LookStore, lasting map[rulestate.RuleKey]bool, within time.Duration) (failure error) {
	l.store = store
	comparing, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	for _, r := range l.Group.Rules {
		if !r.Recording || lasting[r.Key] || !r.In(l.State.Members) {
			continue
		}
		l.mayBeShort = false
		if store.Guard(comparing, r, func(ctx context.Context) error { return l.atRecords(ctx, r, true) }) != nil {
			l.mayBeShort = true
			failure = cmp.Or(failure, l.atRecords(ctx, r, false))
		}
	}
	return failure
}

// readsWhatItWrites reports whether a recorder's result may now differ from its records only because those, or later ones, have been written.
func (l *Look) readsWhatItWrites(r *Rule) bool {
	if r.analysis.opaque || slices.ContainsFunc(r.reads, selector.seesAlerts) {
		return true
	}
	graph, id := l.Dependences.Graph, l.State.GroupID()
	later := l.Group.Rules[slices.Index(l.Group.Rules, r):]
	return slices.ContainsFunc(r.reads, func(s selector) bool {
		isLater := func(other *Rule) bool { return s.sees(other.Name, other.Recording) }
		inCycle := func(other uint64) bool { return other != id && graph.InSameCycle(id, other) }
		return slices.ContainsFunc(later, isLater) || slices.ContainsFunc(graph.records[s.name], inCycle)
	})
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
