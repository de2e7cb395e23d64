package rules

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
)

// A Succession is what later revisions change in a group.
type Succession struct {
	// OnlyAddsAlerts says that the next revision may take over at once. It has every rule as it was, and its new alerts judge no earlier time.
	OnlyAddsAlerts bool
	// WaitsLess says that a later revision reads less far ahead, as a deletion does, or has a shorter query_offset.
	WaitsLess bool
	// PinsEarlier says that a later revision, or a deletion, no longer reads as late a time by an @.
	PinsEarlier bool
	// Only is the next revision, if there is no other and it is not a deletion.
	Only *Group
	// Unrecorded are the metrics that the next revision no longer records.
	Unrecorded []string
	// Lasting are the rules that every later revision evaluates in the same way.
	Lasting map[rulestate.RuleKey]bool
	// DeletedAlerts are the alerting rules whose name the newest revision lacks.
	DeletedAlerts []rulestate.RuleKey
	// Replaced has the rules whose expression the newest revision lacks. It gives the new one, if there is one that can
	// be evaluated as soon as the old.
	Replaced map[rulestate.RuleKey]*query.Prepared
	// Corrections are the new expressions of recorders that read no other metric than before. See corrections.go.
	Corrections map[rulestate.RuleKey]*query.Prepared
}

// SucceededBy compares a group with its later revisions, oldest first. One that is nil has no rules.
func (g *Group) SucceededBy(later iter.Seq[*Group]) (s Succession) {
	newest := g
	for next := range later {
		if s.Only = nil; newest == g {
			s.Only = next
		}
		if next == nil {
			next = &Group{QueryOffset: g.QueryOffset}
		}
		s.WaitsLess = s.WaitsLess || next.Ahead < g.Ahead || next.QueryOffset < g.QueryOffset
		s.PinsEarlier = s.PinsEarlier || next.Pinned < g.Pinned
		same := g.sameIn(next)
		if newest == g {
			s.Lasting = same
			s.OnlyAddsAlerts = len(same) == len(g.Rules) && g.recordsLike(next)
			still := next.recorders()
			s.Unrecorded = slices.DeleteFunc(slices.Sorted(maps.Keys(g.recorders())), func(metric string) bool { return still[metric] != nil })
		}
		maps.DeleteFunc(s.Lasting, func(key rulestate.RuleKey, _ bool) bool { return !same[key] })
		newest = next
	}
	alerts := map[string]bool{}
	for _, r := range newest.Rules {
		alerts[r.Name] = alerts[r.Name] || !r.Recording
	}
	for _, r := range g.Rules {
		if !r.Recording && !alerts[r.Name] {
			s.DeletedAlerts = append(s.DeletedAlerts, r.Key)
		}
	}
	s.Replaced = g.replacedIn(newest)
	s.Corrections = map[rulestate.RuleKey]*query.Prepared{}
	before := g.recorders()
	for _, r := range newest.Rules {
		corrects := func(old *Rule) bool { return old.Key == r.Key && r.readsNoMoreThan(old) }
		if s.Replaced[r.Key] != nil && slices.ContainsFunc(before[r.Name], corrects) {
			s.Corrections[r.Key] = r.Expr
		}
	}
	return s
}

func (g *Group) replacedIn(newest *Group) map[rulestate.RuleKey]*query.Prepared {
	exprs := make(map[rulestate.RuleKey]*query.Prepared, len(newest.Rules))
	for _, r := range newest.Rules {
		exprs[r.Key] = r.Expr
	}
	replaced := map[rulestate.RuleKey]*query.Prepared{}
	for _, r := range g.Rules {
		switch expr := exprs[r.Key]; {
		case expr != nil && expr.String() == r.Expr.String():
		case newest.Ahead <= g.Ahead && newest.Pinned <= g.Pinned:
			replaced[r.Key] = expr
		default:
			replaced[r.Key] = nil
		}
	}
	return replaced
}

// sameIn returns the rules that another revision evaluates in the same way. Recording rules count only if all of
// them are the same, because the windows that one writes ahead are finished by the old definition of all.
func (g *Group) sameIn(other *Group) map[rulestate.RuleKey]bool {
	same := map[rulestate.RuleKey]bool{}
	if g.Interval != other.Interval || g.Anchor != other.Anchor || g.QueryOffset != other.QueryOffset || g.Limit != other.Limit {
		return same
	}
	theirs := make(map[rulestate.RuleKey]*Rule, len(other.Rules))
	for _, r := range other.Rules {
		theirs[r.Key] = r
	}
	recordsLike := g.recordsLike(other)
	for _, r := range g.Rules {
		if o := theirs[r.Key]; o != nil && (recordsLike || !r.Recording) && recordsTheSame(r, o) && r.For == o.For && r.KeepFiringFor == o.KeepFiringFor {
			same[r.Key] = true
		}
	}
	return same
}

func (g *Group) recordsLike(other *Group) bool {
	return maps.EqualFunc(g.recorders(), other.recorders(), func(a, b []*Rule) bool { return slices.EqualFunc(a, b, recordsTheSame) })
}

// HandedOverBy returns a time by which any group that takes over some metrics, which another stops recording at the given
// end, has had its first window of them. changedAt says when a group was last made or edited, so a neighbour that has long
// been running adds no wait. Nor does a slow group, since its series are absent most of the time anyway.
func (g *Graph) HandedOverBy(from uint64, metrics []string, end int64, changedAt func(group uint64) int64) int64 {
	latest := end
	for _, metric := range metrics {
		for _, id := range g.records[metric] {
			f := g.flows[id]
			if id == from || f.Interval > lookback {
				continue
			}
			first := min(changedAt(id), end) + f.Interval.Milliseconds()
			if f.Anchor >= changedAt(id) { // Its latest change has set that as its first window.
				first = min(first, f.Anchor+1)
			}
			latest = max(latest, first)
		}
	}
	return latest
}

// changesHands reports whether a selector could read a metric that goes from one group to another after a window.
func (g *Graph) changesHands(s selector, window int64) bool {
	moves := func(metric string) bool { return g.ceases[metric] > window && len(g.Recorders(metric)) > 1 }
	if s.name != "" {
		return moves(s.name)
	}
	return slices.ContainsFunc(slices.Collect(maps.Keys(g.ceases)), moves)
}

// With returns a flow that also has what a superseded revision of its group reads and writes, until that ended. Add the newest first.
func (f Flow) With(old Flow, endedAt int64) Flow {
	merged := Flow{
		Interval: max(f.Interval, old.Interval), reads: slices.Concat(f.reads, old.reads), until: map[rulestate.RuleKey]int64{},
		Anchor:  cmp.Or(f.Anchor, old.Anchor),
		records: slices.Clone(f.records), labels: slices.Clone(f.labels), keys: slices.Clone(f.keys[:len(f.records)]), alerts: slices.Clone(f.alerts),
	}
	maps.Copy(merged.until, f.until)
	places := make(map[rulestate.RuleKey]int, len(f.keys))
	for i, key := range f.keys {
		places[key] = i
	}
	alertKeys := slices.Clone(f.keys[len(f.records):])
	for i, key := range old.keys {
		place, known := places[key]
		switch recording := i < len(old.records); {
		case known && recording:
			merged.labels[place] = slices.Concat(merged.labels[place], old.labels[i])
		case recording:
			merged.records = append(merged.records, old.records[i])
			merged.labels = append(merged.labels, old.labels[i])
			merged.keys = append(merged.keys, key)
			merged.until[key] = endedAt
		case !known:
			merged.alerts = append(merged.alerts, old.alerts[i-len(old.records)])
			alertKeys = append(alertKeys, key)
		}
	}
	merged.keys = append(merged.keys, alertKeys...)
	return merged
}
