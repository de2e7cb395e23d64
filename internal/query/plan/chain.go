package plan

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser/posrange"

	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/pipeline"
)

// chain is a part of a plan that can be evaluated one series at a time. It is built from the inside of
// the expression outwards, and takes one more operation for as long as it is open.
type chain struct {
	// The series come from one of these two.
	selector *selector
	source   source

	// pipeline lacks its grid, and its joins lack their partners.
	pipeline pipeline.Pipeline
	// partners has the other side of each join, in order.
	partners []node

	// oneMetric says that all the series have the same name, and hasNames that they may still have a name.
	oneMetric, hasNames bool
	// mayCollide says that two rows may have come to have the same labels. They must be merged, to find out, before anything else is done.
	mayCollide bool
	// counterAt is the position of the range of a rate or increase that drops the names, if there is one.
	counterAt *posrange.PositionRange
}

type selector struct {
	matchers  []*labels.Matcher
	number    int    // among the plan's scans
	fixedTime *int64 // the time of its @
	// within lists the subqueries around the chain, innermost first.
	within []*pipeline.Subquery
}

// grid returns the steps of the selector's chain, given those of the whole query. They are not Valid if a subquery's are not.
func (s *selector) grid(g kernel.Grid) kernel.Grid {
	for _, subquery := range slices.Backward(s.within) {
		if g.Valid() {
			g = subquery.InnerGrid(g)
		}
	}
	return g
}

// open reports whether the chain can take another operation.
func (c *chain) open() bool { return c.pipeline.Aggregation.Op == "" && !c.mayCollide }

// fixed reports whether the chain has an @. All its steps are then alike, so the nodes compute only one.
func (c *chain) fixed() bool { return c.selector != nil && c.selector.fixedTime != nil }

// varies reports whether the chain can take an operation that depends on the step.
func (c *chain) varies() bool { return c.open() && !c.fixed() }

func (c *chain) noteDroppedNames() {
	c.mayCollide = c.hasNames && !c.oneMetric
	c.hasNames = false
}

func (c *chain) noteWindow(w kernel.Window, at posrange.PositionRange) {
	if c.hasNames && (w.Func == "rate" || w.Func == "increase") {
		c.counterAt = &at
	}
	if !w.KeepsName() {
		c.noteDroppedNames()
	}
}

// apply returns a node for an Op on n, which may be nil.
func apply(n node, op kernel.Op) node {
	if c, ok := n.(*chain); ok && c.open() && !(op.Time && c.fixed()) {
		c.pipeline.Stages = append(c.pipeline.Stages, pipeline.Stage{Op: op})
		if !op.KeepsName() {
			c.noteDroppedNames()
		}
		return c
	}
	if n == nil {
		return nil
	}
	return &scalarOperation{op, n}
}

// aggregate returns a node for an aggregation of n, which may be nil.
func aggregate(n node, a kernel.Aggregation) node {
	if c, ok := n.(*chain); ok && c.open() {
		c.pipeline.Aggregation = a
		return c
	}
	if n == nil {
		return nil
	}
	return &aggregation{a, n}
}

// join returns a node that takes the series of n through a join.
func join(n node, j pipeline.Join, partners node) node {
	c, ok := n.(*chain)
	if !ok || !c.varies() {
		c = &chain{source: &merged{n}, hasNames: true}
	}
	stage := pipeline.Stage{Join: &j}
	c.pipeline.Stages = append(c.pipeline.Stages, stage)
	c.partners = append(c.partners, partners)
	// A join checks for itself that dropping the names makes no two rows alike.
	c.hasNames = c.hasNames && stage.KeepsName()
	c.mayCollide = j.IncludesName()
	return c
}

// existence returns a node that has values where n does. They are all alike if that lets them travel in fewer bytes.
func existence(n node) node {
	if c, ok := n.(*chain); ok && c.open() {
		return apply(c, kernel.Op{Func: kernel.Exists})
	}
	return n
}

// firstJoin returns the index of the first stage that is a join, or else the number of stages.
func (c *chain) firstJoin() int {
	if i := slices.IndexFunc(c.pipeline.Stages, func(s pipeline.Stage) bool { return s.Join != nil }); i >= 0 {
		return i
	}
	return len(c.pipeline.Stages)
}

// scan returns the whole of a chain that has a selector.
func (c *chain) scan(g kernel.Grid, lookback time.Duration) Scan {
	s := Scan{Matchers: c.selector.matchers, Pipeline: c.pipeline}
	s.Pipeline.Grid = g
	if c.fixed() {
		s.Pipeline.Grid.Start = *c.selector.fixedTime
		s.Pipeline.Grid.Count = 1
	}
	if s.Pipeline.Window.LooksBack() {
		s.Pipeline.Window.Range = lookback.Milliseconds()
	}
	return s
}

// gatherBytes is how much a node sends for a join without being asked twice. Sending
// that many bytes of rows costs about as much as the second call that a broadcast needs.
const gatherBytes = 256 << 10

// rowBytes is about the size of an encoded row.
func rowBytes(g kernel.Grid) int {
	const labelBytes = 128
	return labelBytes + 8*g.Count
}

// firstScan returns the chain as far as its first join. If there is one, a node that has
// many series only counts them, so that the coordinator can choose where to join them.
func (c *chain) firstScan(g kernel.Grid, lookback time.Duration) Scan {
	s := c.scan(g, lookback)
	if len(c.partners) > 0 {
		s.Pipeline.Stages = s.Pipeline.Stages[:c.firstJoin()]
		s.Pipeline.Aggregation = kernel.Aggregation{}
		s.DeferAbove = 1 + gatherBytes/rowBytes(g)
	}
	return s
}
