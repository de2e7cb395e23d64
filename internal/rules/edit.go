package rules

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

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
		added[key] = f.windowFrom(group, at)
	}
	for _, key := range before.keys {
		delete(added, key)
	}
	return added
}

// Recorders returns the groups that record a metric.
func (g *Graph) Recorders(metric string) []uint64 {
	return slices.Compact(slices.Clone(g.records[metric]))
}

// RecordersOf returns the group's rules that record a metric.
func (g *Group) RecordersOf(metric string) []*Rule { return g.recorders()[metric] }
