package rules

import (
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/query"
)

// This file finds the selectors that can start or end an alert by lacking points, also by way of other rules. It goes
// down an expression with the effects on a node's result that would do so. What it does not know has no such effect,
// so the alert goes by the stored points.

// An effect is a set of changes to a result.
type effect uint8

const (
	present effect = 1 << iota
	absent
	// sparse is a range that has some of its points.
	sparse
	low
	high

	presence, values = present | absent, low | high
)

func (e effect) has(any effect) bool { return e&any != 0 }

// gives returns the second effect if e has any of the first.
func (e effect) gives(any, then effect) effect {
	if e.has(any) {
		return then
	}
	return 0
}

func (e effect) mirrored() effect { return e&^values | e.gives(low, high) | e.gives(high, low) }
func (e effect) negated() effect  { return e.gives(present, absent) | e.gives(absent, present) }

// A dependence is a selector whose missing points can have an effect on an alert.
type dependence struct {
	// selector has no range or offset. metric is the one that it names, if any.
	selector, metric string
	// kept is as in an influence.
	kept labelFilter
	// The points are read from offset to offset + length before the window. A hole has no effect until it has lasted
	// for tolerated. The selector shows a series for so long after its last point.
	offset, length, tolerated, shown time.Duration
	recorded                         bool
	// throughRecords and throughAlerts say that the alert reads the selector by way of a recording rule, or of ALERTS.
	throughRecords, throughAlerts bool
	// against has the other side of a ratio. If it is set, a hole has an effect only if that side has none.
	against []dependence
}

// longestReach is beyond any retention. It keeps the sum of nested ranges from overflowing.
const longestReach = 100 * 365 * 24 * time.Hour

// maxSelectors bounds the selectors that are looked at for one alert, since rules may read each other in a circle.
const maxSelectors = 500

// A lackFinder collects the dependences of one rule.
type lackFinder struct {
	graph *Graph
	group func(id uint64) *Group
	found []dependence
	seen  int
	// path has the rules that are being walked, and kept the labels of the last one's selectors, by their position.
	path []*Rule
	kept map[int]labelFilter
}

func (f *lackFinder) walkRule(r *Rule, e effect, d dependence) {
	expr, err := query.Parse(r.Expr.String())
	if err != nil || slices.ContainsFunc(f.path, func(p *Rule) bool { return p.Key == r.Key }) {
		return
	}
	resolveDurations(expr)
	outer := f.kept
	f.path, f.kept = append(f.path, r), map[int]labelFilter{}
	for _, in := range r.analysis.influences {
		f.kept[in.position] = in.kept
	}
	f.walk(expr, e, d)
	f.path, f.kept = f.path[:len(f.path)-1], outer
}

func (f *lackFinder) walk(node parser.Node, e effect, d dependence) {
	switch n := node.(type) {
	case *parser.VectorSelector:
		d.shown = lookback
		f.walkSelector(n, e, d, lookback)
	case *parser.MatrixSelector:
		d.shown = min(n.Range, longestReach)
		d.length += d.shown
		// A rate needs two points, so it can be absent before its range is empty.
		f.walkSelector(n.VectorSelector.(*parser.VectorSelector), e, d, n.Range/2)
	case *parser.SubqueryExpr:
		d.offset, d.length = d.offset+n.OriginalOffset, d.length+min(n.Range, longestReach)
		f.walk(n.Expr, e&^sparse|e.gives(sparse, absent), d)
	case *parser.AggregateExpr:
		f.walk(n.Expr, e.ofAggregated(n.Op), d)
	case *parser.BinaryExpr:
		left, right, unbalanced := e.ofOperands(n)
		f.walk(n.LHS, left, d)
		f.walk(n.RHS, right, d)
		f.walkAgainst(n.LHS, n.RHS, unbalanced, d)
		f.walkAgainst(n.RHS, n.LHS, unbalanced.mirrored(), d)
	case *parser.Call:
		if subject := subjectOf(n); subject != nil {
			e, _ = e.ofSubject(n.Func.Name)
			f.walk(subject, e, d)
		}
	case *parser.UnaryExpr:
		if n.Op == parser.SUB {
			e = e.mirrored()
		}
		f.walk(n.Expr, e, d)
	default:
		for child := range parser.ChildrenIter(node) {
			f.walk(child, e, d)
		}
	}
}

// walkAgainst walks one side of a ratio, for the holes that the other does not share.
func (f *lackFinder) walkAgainst(side, other parser.Expr, e effect, d dependence) {
	if e == 0 || f.seen > maxSelectors {
		return
	}
	found := f.found
	f.found = nil
	f.walk(other, absent, d)
	d.against, f.found = slices.DeleteFunc(f.found, func(o dependence) bool { return o.recorded }), found
	if len(d.against) > 0 {
		f.walk(side, e, d)
	}
}

func (f *lackFinder) walkSelector(n *parser.VectorSelector, e effect, d dependence, tolerated time.Duration) {
	if f.seen++; e == 0 || f.seen > maxSelectors {
		return
	}
	d.offset += n.OriginalOffset
	if kept := f.kept[int(n.PosRange.Start)]; kept.only {
		d.kept = d.kept.within(kept.names...)
	} else {
		d.kept = d.kept.without(kept.names...)
	}
	reads, _ := inspect(n)
	writers := f.writersOf(reads[0])
	d.recorded = len(writers) > 0
	for _, g := range writers {
		written := d
		written.length += g.Interval
		for _, r := range g.Rules {
			if !reads[0].sees(r.Name, r.Recording) {
				continue
			}
			written.throughRecords, written.throughAlerts = d.throughRecords || r.Recording, d.throughAlerts || !r.Recording
			if r.Recording {
				f.walkRule(r, e&^sparse|e.gives(sparse, absent), written)
			} else {
				f.walkRule(r, e&present, written)
			}
		}
	}
	if e.has(absent | sparse) {
		d.selector, d.metric = selectorAgo(n, 0).String(), reads[0].name
		if !e.has(sparse) {
			d.tolerated = tolerated
		}
		f.found = append(f.found, d)
	}
}

// writersOf returns the groups that write the metric which a selector names.
func (f *lackFinder) writersOf(s selector) (groups []*Group) {
	ids := slices.Clone(f.graph.records[s.name])
	if s.name == alertsMetric {
		for name := range f.graph.alerts {
			if s.admits(labels.AlertName, name) {
				ids = append(ids, f.graph.alerts[name]...)
			}
		}
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if g := f.group(id); g != nil {
			groups = append(groups, g)
		}
	}
	return groups
}

func (e effect) ofAggregated(operator parser.ItemType) effect {
	switch operator {
	case parser.COUNT:
		return e&presence | e.gives(low, absent) | e.gives(high, present)
	case parser.SUM:
		return e | e.gives(low, absent) | e.gives(high, present)
	case parser.MAX:
		return e | e.gives(low, absent)
	case parser.MIN:
		return e | e.gives(high, absent)
	case parser.AVG, parser.TOPK, parser.BOTTOMK, parser.QUANTILE:
		return e
	}
	return e & presence
}

// ofOperands also returns the moves of the left side that have the effect only if the right side does not share them.
func (e effect) ofOperands(n *parser.BinaryExpr) (left, right, unbalanced effect) {
	switch n.Op {
	case parser.LAND:
		return e, e & presence, 0
	case parser.LUNLESS:
		return e, e.negated(), 0
	case parser.LOR:
		if hasFixedDefault(n) {
			return e&^absent | e.gives(low, absent), e, 0
		}
		return e | e.gives(low, absent), e, 0
	case parser.ADD, parser.MUL:
		return e, e, 0
	}
	left, right = e&presence, e&presence
	// moves are those of the left side that have the effect, as would their mirror image on the right.
	var moves effect
	switch towards := towardsTrue(n); {
	case n.Op == parser.SUB, n.Op == parser.DIV:
		moves = e & values
	case n.ReturnBool:
		moves = e.gives(high, towards) | e.gives(low, towards.mirrored())
	case n.Op.IsComparisonOperator():
		moves = e.gives(present, towards) | e.gives(absent, towards.mirrored())
		left |= e & values
	}
	// What is missing on both sides of a ratio leaves it as it was.
	if times := timesRead(n.LHS); n.VectorMatching != nil && maps.Equal(times, timesRead(n.RHS)) {
		if n.Op == parser.DIV || !times[[2]time.Duration{}] {
			return left, right, moves
		}
	}
	return left | moves, right | moves.mirrored(), 0
}

// hasFixedDefault reports whether an "or" is like sum(x) or vector(0), whose one series is never absent.
func hasFixedDefault(n *parser.BinaryExpr) bool {
	left, isAggregate := n.LHS.(*parser.AggregateExpr)
	right, isCall := n.RHS.(*parser.Call)
	return isAggregate && isCall && right.Func.Name == "vector" && left.Param == nil && !left.Without && len(left.Grouping) == 0
}

// towardsTrue returns the moves of a comparison's left side that missing points could make it true by.
func towardsTrue(n *parser.BinaryExpr) effect {
	switch n.Op {
	case parser.LSS, parser.LTE:
		return low
	case parser.GTR, parser.GTE:
		return high
	case parser.NEQ:
		return values
	}
	if number, ok := n.RHS.(*parser.NumberLiteral); ok && number.Val == 0 {
		return low
	}
	return values
}

// timesRead returns the set of the offsets and reaches of an expression's selectors.
func timesRead(expr parser.Expr) map[[2]time.Duration]bool {
	times := map[[2]time.Duration]bool{}
	reads, _ := inspect(expr)
	for _, s := range reads {
		times[[2]time.Duration{s.ahead, s.reach}] = true
	}
	return times
}
