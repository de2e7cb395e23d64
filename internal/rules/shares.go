package rules

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// Shares say which series of each metric a group writes and reads. The zero value is empty.
//
// By the metrics' names alone, the generated groups of a thousand SLOs would all feed each other, and run one at a time.
type Shares struct {
	written map[string][]fixedLabels
	read    map[string][]lookup
}

// Add takes in a revision of the group.
func (s *Shares) Add(g *Group) {
	if s.written == nil {
		s.written, s.read = map[string][]fixedLabels{}, map[string][]lookup{}
	}
	for _, r := range g.Rules {
		if r.Recording {
			s.written[r.Name] = append(s.written[r.Name], r.fixedLabels())
		}
		for _, l := range r.lookups() {
			s.read[l.name] = append(s.read[l.name], l)
		}
	}
}

// TellApart has the graph go by labels too, for the metrics that several groups record. Call it before the graph is used.
// sharesOf may return nil, for a group that could read and write any series of its metrics.
func (g *Graph) TellApart(sharesOf func(group uint64) *Shares) {
	g.shares = map[uint64]*Shares{}
	for id, f := range g.flows {
		if slices.ContainsFunc(f.records, g.IsShared) || slices.ContainsFunc(f.reads, func(s selector) bool { return g.IsShared(s.name) }) {
			g.shares[id] = sharesOf(id)
		}
	}
	g.byFixedLabel = map[metricLabel]map[string][]uint64{}
	for metric := range g.records {
		if g.IsShared(metric) {
			g.indexRecorders(metric)
		}
	}
}

// anyValue files a group that may give a label any value. No label has it.
const anyValue = "\xff"

// indexRecorders files the groups of a metric by each label that most of them fix, so that a reader need not try them all.
func (g *Graph) indexRecorders(metric string) {
	ids, fixedBy := g.Recorders(metric), map[string]int{}
	written := func(id uint64) []fixedLabels {
		if g.shares[id] == nil {
			return []fixedLabels{nil}
		}
		return g.shares[id].written[metric]
	}
	for _, id := range ids {
		for _, fixed := range written(id) {
			for _, l := range fixed {
				fixedBy[l.Name]++
			}
		}
	}
	for name, n := range fixedBy {
		if 2*n <= len(ids) {
			continue
		}
		byValue := map[string][]uint64{}
		for _, id := range ids {
			for _, fixed := range written(id) {
				value := anyValue
				if i := slices.IndexFunc(fixed, func(l labels.Label) bool { return l.Name == name }); i >= 0 {
					value = fixed[i].Value
				}
				byValue[value] = append(byValue[value], id)
			}
		}
		g.byFixedLabel[metricLabel{metric, name}] = byValue
	}
}

// candidates returns at least the groups that may record what a lookup finds.
func (g *Graph) candidates(l lookup) []uint64 {
	fewest := g.records[l.name]
	for _, m := range l.equal {
		if byValue, ok := g.byFixedLabel[metricLabel{l.name, m.Name}]; ok && len(byValue[m.Value])+len(byValue[anyValue]) < len(fewest) {
			fewest = slices.Concat(byValue[m.Value], byValue[anyValue])
		}
	}
	return fewest
}

// IsShared reports whether several groups record a metric.
func (g *Graph) IsShared(metric string) bool {
	ids := g.records[metric] // A group's entries lie together.
	return len(ids) > 1 && ids[0] != ids[len(ids)-1]
}

// suppliers returns the groups that may record a series of a metric which a reader asks for by name.
func (g *Graph) suppliers(reader uint64, metric string) (groups []uint64) {
	if g.shares[reader] == nil {
		return g.Recorders(metric)
	}
	for _, l := range g.shares[reader].read[metric] {
		isRead := func(f fixedLabels) bool { return f.mayMatch(l) }
		for _, id := range g.candidates(l) {
			if theirs := g.shares[id]; theirs == nil || slices.ContainsFunc(theirs.written[metric], isRead) {
				groups = append(groups, id)
			}
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}
