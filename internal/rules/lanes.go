package rules

import (
	"cmp"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// This file relates rules to the lanes of their group, which package rulestate keeps.

// ErrOtherLane is the cause of a wait for rules of the same group.
var ErrOtherLane = errors.New("other rules of this group have yet to finish this window")

// laneName returns what stands for a rule in rulestate.Members. Logs have it, so it must not change.
func laneName(name string, recording bool) uint64 {
	if recording {
		return xxh3.HashStringSeed(name, 1)
	}
	return xxh3.HashString(name)
}

// In reports whether a lane with the given members evaluates the rule.
func (r *Rule) In(m rulestate.Members) bool { return m.Has(laneName(r.Name, r.Recording)) }

// Lane returns the group with only the rules of one lane.
func (g *Group) Lane(m rulestate.Members) *Group {
	lane := *g
	lane.Rules = slices.DeleteFunc(slices.Clone(g.Rules), func(r *Rule) bool { return !r.In(m) })
	return &lane
}

// Outputs are what some rules write, by the names of those rules. The zero value is empty.
type Outputs struct {
	records, alerts metricNames
	// labels has, for the metrics of which that is known, the names of the labels that their series may have.
	labels map[string][]string
}

func (o *Outputs) addLabels(metric string, names []string) {
	if o.labels == nil {
		o.labels = map[string][]string{}
	}
	o.labels[metric] = append(o.labels[metric], names...)
}

// lacksLabelOf reports whether a selector asks for a label that no series of a metric can have.
func (o Outputs) lacksLabelOf(metric string, s selector) bool {
	names, known := o.labels[metric]
	return known && !slices.Contains(names, anyLabel) && slices.ContainsFunc(s.matchers, func(m *labels.Matcher) bool {
		return m.Name != model.MetricName && !slices.Contains(names, m.Name) && !m.Matches("")
	})
}

func (o *Outputs) add(name string, recording bool) {
	if recording {
		o.records.add(name)
	} else {
		o.alerts.add(name)
	}
}

func (o Outputs) isEmpty() bool { return len(o.records)+len(o.alerts) == 0 }

func (o Outputs) has(r *Rule) bool {
	if r.Recording {
		return o.records.has(r.Name)
	}
	return o.alerts.has(r.Name)
}

// all yields each name, and whether it is a recording rule's.
func (o Outputs) all(yield func(name string, recording bool) bool) {
	for i, names := range []metricNames{o.records, o.alerts} {
		for name := range names {
			if !yield(name, i == 0) {
				return
			}
		}
	}
}

// ReadBy reports whether a rule may read one of the outputs.
func (o Outputs) ReadBy(r *Rule) bool {
	return !o.isEmpty() && slices.ContainsFunc(r.reads, o.seenBy)
}

func (o Outputs) seenBy(s selector) bool {
	if s.name != "" && !s.seesAlerts() {
		return o.records.has(s.name)
	}
	for name, recording := range o.all {
		if s.sees(name, recording) && !(recording && o.lacksLabelOf(name, s)) {
			return true
		}
	}
	return false
}

// OutputsOf returns what some lanes of a group write, by any of its revisions.
func (g *Graph) OutputsOf(id uint64, lanes []rulestate.Members) (o Outputs) {
	f := g.flows[id]
	for i, name := range slices.Concat(f.records, f.alerts) {
		recording := i < len(f.records)
		hash := laneName(name, recording)
		if !slices.ContainsFunc(lanes, func(m rulestate.Members) bool { return m.Has(hash) }) {
			continue
		}
		if o.add(name, recording); recording {
			o.addLabels(name, f.labels[i])
		}
	}
	return o
}

// A Lag is what some lanes of one group have yet to write for a window.
type Lag struct {
	Outputs Outputs
	// Cause is what a reader of those is said to wait for.
	Cause error
}

// MetricsIn returns those of some metrics that a lane with the given members records.
func MetricsIn(m rulestate.Members, metrics []string) []string {
	return slices.DeleteFunc(slices.Clone(metrics), func(metric string) bool { return !m.Has(laneName(metric, true)) })
}

// LeaveMetricsBehind returns the operation that moves a lane's recorders of some metrics to a new lane.
func (g *Group) LeaveMetricsBehind(state *rulestate.Group, metrics []string) rulestate.Owe {
	var o Outputs
	for _, metric := range MetricsIn(state.Members, metrics) {
		o.add(metric, true)
	}
	return g.leaveBehind(state, o, nil)
}

// leaveBehind returns the operation that moves the rules which write some outputs to a new lane. The retired rules of
// those metrics go too, since a live one may take over their series. A rule without a text keeps its error.
func (g *Group) leaveBehind(state *rulestate.Group, o Outputs, texts map[rulestate.RuleKey]string) rulestate.Owe {
	op := rulestate.Owe{Group: state.ID, Revision: state.Revision, Expect: state.Next, Members: state.Members.Sum()}
	for name, recording := range o.all {
		op.Leaving = append(op.Leaving, laneName(name, recording))
	}
	slices.Sort(op.Leaving)
	leaves := map[rulestate.RuleKey]bool{}
	for _, r := range g.Rules {
		leaves[r.Key] = o.has(r)
	}
	for _, r := range state.Rules {
		if leaves[r.Key] || o.records.has(metricOf(r)) {
			op.Debts = append(op.Debts, rulestate.Debt{Rule: r.Key, Error: cmp.Or(texts[r.Key], r.Error)})
		}
	}
	return op
}

// metricOf returns the metric of the series that a rule wrote last, or "" if it has none.
func metricOf(r rulestate.Rule) string {
	for ls := range r.Outputs {
		return string(model.Labels(ls).Get(model.MetricName))
	}
	return ""
}
