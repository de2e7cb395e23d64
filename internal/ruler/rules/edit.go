package rules

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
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

// A Past is what was known of a group at some time, and when it began to record that.
type Past struct {
	Flow Flow
	// First is the group's first window or 0, and Added has those of the rules that were added to it later.
	First int64
	Added map[rulestate.RuleKey]int64
}

// Unrecorded returns the metrics that other groups record for a reader, but that none of them had begun to by one of
// its windows, or all had ceased to but those. pastOf describes a group as of that window.
func (g *Graph) Unrecorded(reader uint64, window int64, pastOf func(group uint64) Past) (metrics []string) {
	var active [][]string
	for _, d := range g.Dependencies(reader) {
		past := pastOf(d.ID)
		f, running := past.Flow, past.First != 0 && past.First <= window
		settled := running && len(past.Added)+len(f.until) == 0
		// The series of a slow group are absent most of the time, and its readers must not stand still for so long.
		if exempt := !d.Named || f.Interval > lookback; settled || exempt || g.inSameCycle(reader, d.ID) {
			active = append(active, f.records)
			continue
		}
		for i, name := range f.records {
			switch until, ends := f.until[f.keys[i]]; {
			case ends && window > until-f.Interval.Milliseconds(): // The rule has ceased.
			case running && past.Added[f.keys[i]] <= window:
				active = append(active, []string{name})
			default:
				metrics = append(metrics, name)
			}
		}
	}
	if len(metrics) == 0 {
		return nil
	}
	recorded := append(slices.Concat(active...), pastOf(reader).Flow.records...)
	return slices.DeleteFunc(metrics, func(name string) bool { return slices.Contains(recorded, name) })
}

// SetUnrecorded tells the window of the metrics that Graph.Unrecorded has found.
func (w *Window) SetUnrecorded(metrics []string) { w.unrecorded = metrics }

// precedesInput reports whether a rule reads a metric that is absent only because its recording rule is newer than the
// window. That happens when an alert is changed to read a new rule, and its group is behind the other.
func (w *Window) precedesInput(ctx context.Context, store Store, r *Rule) (bool, error) {
	for _, s := range r.reads {
		if !slices.Contains(w.unrecorded, s.name) {
			continue
		}
		// A sender may be writing the metric, or a rule that has since been replaced may have.
		text := fmt.Sprintf("count({__name__=%q})", s.name)
		expr, err := query.Parse(text)
		if err != nil {
			return false, fault{err}
		}
		if found, err := instant(ctx, store, query.PrepareParsed(text, expr), w.state.Next); err != nil || len(found) == 0 {
			return err == nil, err
		}
	}
	return false, nil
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
