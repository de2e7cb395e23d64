package rules

import "slices"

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
	lookups := g.shares[reader].read[metric]
	isRead := func(f fixedLabels) bool { return slices.ContainsFunc(lookups, f.mayMatch) }
	for _, id := range g.records[metric] {
		if theirs := g.shares[id]; theirs == nil || slices.ContainsFunc(theirs.written[metric], isRead) {
			groups = append(groups, id)
		}
	}
	return slices.Compact(groups)
}
