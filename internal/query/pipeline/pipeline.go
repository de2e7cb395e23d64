// Package pipeline takes series, one at a time, through the stages of an expression and into an aggregation.
//
// The simple way to evaluate PromQL is to compute all the rows of each part of an expression before the next part.
// That holds every series in memory at once, on one node and one core. A pipeline holds only the series that it is
// working on, and its workers share almost nothing. So it can run on every core of every node that has some of the
// series, and only the aggregation's groups travel.
//
// The same pipeline runs in two places. A node feeds it points from its shards. The coordinator feeds it rows that
// nodes have sent, for the stages that the nodes could not do.
//
// Invariants:
//   - Results can be merged in any order, and the answer does not depend on how the series were divided between them.
//   - A series may reach a pipeline in several parts that have values at different steps. Only a Subquery needs
//     each series whole.
package pipeline

import (
	"slices"

	"github.com/harborlight/tidemark/internal/query/kernel"
)

// Pipeline is what is done with each series. It is not changed once it runs.
type Pipeline struct {
	// Grid is the steps of the result.
	Grid kernel.Grid
	// Window turns a series' points into a row. A pipeline that is fed rows has none.
	Window      kernel.Window
	Stages      []Stage
	Aggregation kernel.Aggregation
	// Histograms lets native histograms in, as the rows of package buckets. The aggregation must keep that package's labels.
	Histograms bool
}

// A Stage changes a row. It is a Subquery, a Join or a Relabel if that field is set, and otherwise an Op.
// No Subquery follows a stage that Regroups.
type Stage struct {
	Op       kernel.Op
	Subquery *Subquery
	Join     *Join
	Relabel  *Relabel
}

// Regroups reports whether the stage can split a series, or make one out of several.
func (s Stage) Regroups() bool { return s.Join != nil || s.Relabel != nil }

// KeepsName reports whether rows still have their metric's name after the stage.
func (s Stage) KeepsName() bool {
	switch {
	case s.Subquery != nil:
		return s.Subquery.Window.KeepsName()
	case s.Join != nil:
		return s.Join.keepsName()
	case s.Relabel != nil:
		return true
	}
	return s.Op.KeepsName()
}

// Keeps reports whether rows still have a label as they had it, unless that describes the metric.
func (s Stage) Keeps(name string) bool {
	if s.Join != nil {
		return s.Join.filters() || s.Join.keepsOwn([]byte(name))
	}
	return s.Relabel == nil || s.Relabel.Label != name
}

// Subquery applies a window to a row, as if the row's values were points.
type Subquery struct {
	Window kernel.Window
	// Step is the time between the values of that row, in milliseconds. Their times are multiples of it.
	Step int64
}

// InnerGrid returns the steps at which the subquery needs its row, for a result on a valid grid. They are not
// Valid if there are none, or so many that the subquery is better left to Prometheus's engine.
func (s *Subquery) InnerGrid(g kernel.Grid) kernel.Grid {
	minT, maxT := s.Window.Span(g)
	first := minT + (s.Step-minT%s.Step)%s.Step
	if first > maxT || !s.Window.Affordable(s.Window.Range/s.Step+1, int64(g.Count)) {
		return kernel.Grid{Start: first, Step: s.Step}
	}
	return kernel.Grid{Start: first, Step: s.Step, Count: int(min((maxT-first)/s.Step, kernel.MaxSteps)) + 1}
}

// InputGrid returns the steps of the rows that enter the first stage. It is false if they, or those of a
// later stage, would be too many or none.
func (p *Pipeline) InputGrid() (kernel.Grid, bool) {
	g := p.Grid
	for _, s := range slices.Backward(p.Stages) {
		if s.Subquery != nil && g.Valid() {
			g = s.Subquery.InnerGrid(g)
		}
	}
	return g, g.Valid()
}

// Span returns a range of times, both included, that holds all the points needed for some steps of the result.
func (p *Pipeline) Span(g kernel.Grid) (minT, maxT int64) {
	minT, maxT = p.Window.Span(g)
	for _, s := range p.Stages {
		if s.Subquery != nil {
			minT -= s.Subquery.Window.Offset + s.Subquery.Window.Range
			maxT -= s.Subquery.Window.Offset
		}
	}
	return minT, maxT
}

// NeedsOnlyLatest reports whether the newest point in the Span is all that the pipeline reads of a series.
func (p *Pipeline) NeedsOnlyLatest() bool {
	return p.Grid.Count == 1 && p.Window.LooksBack() && p.afterSubqueries() == 0
}

// afterSubqueries returns the index of the stage after the last subquery. From there on, rows are on the result's grid.
func (p *Pipeline) afterSubqueries() int {
	for i, s := range slices.Backward(p.Stages) {
		if s.Subquery != nil {
			return i + 1
		}
	}
	return 0
}
