package rules

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// Finishing returns the group that is to evaluate the windows for which an older revision has recorded series ahead. Each metric
// that the two record differently is recorded as the older one did, and all else is as in g. If there is no such metric, it returns g.
func (g *Group) Finishing(old *Group, graph *Graph) *Group {
	before, after := old.recorders(), g.recorders()
	for name, rules := range before {
		if slices.EqualFunc(rules, after[name], recordsTheSame) || !graph.outlastEdits(rules) {
			delete(before, name)
		}
	}
	if len(before) == 0 {
		return g
	}
	finishing := *g
	finishing.Rules = nil
	for _, r := range old.Rules {
		if r.Recording && before[r.Name] != nil && after[r.Name] == nil {
			finishing.Rules = append(finishing.Rules, r)
		}
	}
	for _, r := range g.Rules {
		if !r.Recording || before[r.Name] == nil {
			finishing.Rules = append(finishing.Rules, r)
		} else if r == after[r.Name][0] {
			finishing.Rules = append(finishing.Rules, before[r.Name]...)
		}
	}
	return &finishing
}

// recorders returns the group's recording rules by their metric.
func (g *Group) recorders() map[string][]*Rule {
	byName := map[string][]*Rule{}
	for _, r := range g.Rules {
		if r.Recording {
			byName[r.Name] = append(byName[r.Name], r)
		}
	}
	return byName
}

func recordsTheSame(a, b *Rule) bool {
	return a.Expr.String() == b.Expr.String() && labels.Equal(a.Labels, b.Labels)
}

// outlastEdits reports whether rules can still be evaluated once they have left the catalog. Their group then waits neither
// for the groups that they read nor for their negative offsets, so they must have none.
func (g *Graph) outlastEdits(rules []*Rule) bool {
	return !slices.ContainsFunc(rules, func(r *Rule) bool {
		return g.readsRules(r.reads) || slices.ContainsFunc(r.reads, func(s selector) bool { return s.ahead > 0 })
	})
}

// Names returns a rulestate.Rule's Name for each of the group's rules.
func (g *Group) Names() []uint64 {
	names := make([]uint64, len(g.Rules))
	for i, r := range g.Rules {
		if !r.Recording {
			names[i] = xxh3.HashString(r.Name)
		}
	}
	return names
}

// Records reports whether the group has a recording rule.
func (f Flow) Records() bool { return len(f.records) > 0 }

// Feeds returns a function that reports whether a group names a metric that one of the recorders records.
func Feeds(recorders []Flow) func(Flow) bool {
	recorded := metricNames{}
	for _, f := range recorders {
		for _, name := range f.records {
			recorded[name] = struct{}{}
		}
	}
	return func(reader Flow) bool {
		return slices.ContainsFunc(reader.reads, func(s selector) bool { return s.name != "" && recorded.visibleTo(s) })
	}
}

// AddedTo returns the first window of each recording rule that an edit of a group has added at a time.
func (f Flow) AddedTo(before Flow, group uint64, at int64) map[rulestate.RuleKey]int64 {
	added := map[rulestate.RuleKey]int64{}
	for _, key := range f.keys[:len(f.records)] {
		added[key] = (&Group{Interval: f.Interval}).WindowFrom(group, at)
	}
	for _, key := range before.keys {
		delete(added, key)
	}
	return added
}

// A Handover says which rules record a metric after one has been taken out of its group, and from which window on.
type Handover struct {
	Rules []*Rule
	At    int64
}

// HandoverAfter combines what several groups do with a metric after a window. Those that record it by then already go on. Of the others
// only the first takes over, since a later one takes over from that. If nobody records it, it ends at the given time.
func HandoverAfter(last, end int64, groups []Handover) Handover {
	groups = slices.DeleteFunc(groups, func(h Handover) bool { return len(h.Rules) == 0 })
	if len(groups) == 0 {
		return Handover{At: max(last+1, end)}
	}
	slices.SortFunc(groups, func(a, b Handover) int { return cmp.Compare(a.At, b.At) })
	all := Handover{At: last + 1}
	for _, h := range groups {
		all.Rules = append(all.Rules, h.Rules...)
		if h.At > last {
			all.At = h.At
			break
		}
	}
	return all
}

// EndMoved deals with the series of the rules that a group no longer has, if other groups record their metric too. Those that the
// successors would not have given in the group's last window are marked stale at the handover. They would otherwise be
// counted beside the new series for five minutes. If no other group records the metric, the group ends them as usual.
// If a successor would owe that window, the error is an *OwedHandover.
func EndMoved(
	ctx context.Context, store Store, policy Policy, gone []rulestate.Rule, last int64,
	handover func(metric string) (_ Handover, moved bool),
) error {
	byMetric := map[string][]model.Labels{}
	for _, r := range gone {
		for key := range r.Outputs {
			ls := model.Labels(key)
			metric := string(ls.Get(model.MetricName))
			byMetric[metric] = append(byMetric[metric], ls)
		}
	}
	for metric, series := range byMetric {
		h, moved := handover(metric)
		if !moved {
			continue
		}
		continued, err := seriesOf(ctx, store, h.Rules, last)
		if policy.owes(err, true) {
			return &OwedHandover{metric: metric, cause: owedBy(metric, err)}
		}
		if err = policy.giveUp(err); err != nil && !isFault(err) {
			return err
		}
		out := output{at: h.At}
		for _, ls := range series {
			if continued != nil && !continued[string(ls)] {
				out.stale(ls)
			}
		}
		if err := out.flush(ctx, store); err != nil {
			return err
		}
	}
	return nil
}

// seriesOf returns the series that recording rules would give in a window. It is nil if one fails or gives
// nothing, since its own input may not have been recorded that early.
func seriesOf(ctx context.Context, store Store, rules []*Rule, window int64) (map[string]bool, error) {
	series := map[string]bool{}
	for _, r := range rules {
		vector, err := instant(ctx, store, r.Expr, window)
		if err != nil || len(vector) == 0 {
			return nil, err
		}
		change, err := r.record(vector, rulestate.Rule{}, &output{at: window})
		if err != nil {
			return nil, err
		}
		for _, ls := range change.Appeared {
			series[string(ls)] = true
		}
	}
	return series, nil
}

// Recorders returns the groups that record a metric.
func (g *Graph) Recorders(metric string) []uint64 {
	return slices.Compact(slices.Clone(g.records[metric]))
}

// RecordersOf returns the group's rules that record a metric.
func (g *Group) RecordersOf(metric string) []*Rule { return g.recorders()[metric] }
