package rules

import (
	"cmp"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/query"
)

// The bounds of an expression say what is known of its true result, though some of its selectors read a gap.
type bounds struct {
	// least gives only series that the true result has. It is nil if none is certain.
	least parser.Expr
	// most gives all that the true result has. It is nil if any is possible.
	most parser.Expr
}

// selectorFlaws are those of an expression's selectors.
type selectorFlaws map[*parser.VectorSelector]flaw

// boundsOf takes a flaw for each selector, in the order of inspect.
func boundsOf(text string, flaws []flaw) (bounds, error) {
	expr, err := query.Parse(text)
	if err != nil {
		return bounds{}, err
	}
	f := selectorFlaws{}
	for i, v := range selectorsIn(expr) {
		f[v] = flaws[i]
	}
	return f.bounds(expr), nil
}

func selectorsIn(expr parser.Expr) (found []*parser.VectorSelector) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if v, ok := node.(*parser.VectorSelector); ok {
			found = append(found, v)
		}
		return nil
	})
	return found
}

func (f selectorFlaws) worstIn(expr parser.Expr) (worst flaw) {
	for _, v := range selectorsIn(expr) {
		worst = max(worst, f[v])
	}
	return worst
}

func (f selectorFlaws) bounds(expr parser.Expr) bounds {
	if f.worstIn(expr) == flawless {
		return bounds{expr, expr}
	}
	switch n := expr.(type) {
	case *parser.ParenExpr:
		return f.bounds(n.Expr)
	case *parser.Call:
		if n.Func.Name == "absent_over_time" && f.onlyLacksPoints(n.Args[0]) {
			return bounds{most: n}
		}
	case *parser.BinaryExpr:
		if n.Op.IsSetOperator() {
			return f.ofSets(n)
		}
		return f.ofComparison(n)
	}
	return bounds{}
}

func (f selectorFlaws) ofSets(n *parser.BinaryExpr) (b bounds) {
	left, right := f.bounds(n.LHS), f.bounds(n.RHS)
	matching := n.VectorMatching
	// join is nil if either side is.
	join := func(l, r parser.Expr) parser.Expr {
		if l == nil || r == nil {
			return nil
		}
		return &parser.BinaryExpr{Op: n.Op, LHS: &parser.ParenExpr{Expr: l}, RHS: &parser.ParenExpr{Expr: r}, VectorMatching: matching}
	}
	switch n.Op {
	case parser.LAND:
		return bounds{join(left.least, right.least), cmp.Or(join(left.most, right.most), left.most)}
	case parser.LUNLESS:
		return bounds{join(left.least, right.most), cmp.Or(join(left.most, right.least), left.most)}
	}
	// A series on the left of an "or" hides those on the right that match it. That changes no alert only if they match in all labels.
	b.least = left.least
	if (!matching.On && len(matching.MatchingLabels) == 0) || f.worstIn(n.LHS) == flawless {
		b.least = cmp.Or(join(left.least, right.least), left.least, right.least)
	}
	matching = &parser.VectorMatching{Card: parser.CardManyToMany}
	b.most = join(left.most, right.most)
	return b
}

// ofComparison knows only of a threshold on a value that the missing points could move in one direction.
func (f selectorFlaws) ofComparison(n *parser.BinaryExpr) bounds {
	var towards int
	switch n.Op {
	case parser.GTR, parser.GTE:
		towards = 1
	case parser.LSS, parser.LTE:
		towards = -1
	}
	value, threshold := n.LHS, n.RHS
	if value.Type() == parser.ValueTypeScalar {
		value, threshold, towards = threshold, value, -towards
	}
	if n.ReturnBool || threshold.Type() != parser.ValueTypeScalar || f.worstIn(threshold) != flawless {
		return bounds{}
	}
	switch towards * f.drift(value) {
	case 1:
		return bounds{least: n}
	case -1:
		return bounds{most: n}
	}
	return bounds{}
}

// drift returns 1 if the missing points could only raise an expression's values, -1 if they could only lower them, and otherwise 0.
func (f selectorFlaws) drift(expr parser.Expr) int {
	switch n := expr.(type) {
	case *parser.ParenExpr:
		return f.drift(n.Expr)
	case *parser.AggregateExpr:
		if d := f.drift(n.Expr); (n.Op == parser.MAX && d > 0) || (n.Op == parser.MIN && d < 0) {
			return d
		}
	case *parser.Call:
		if len(n.Args) == 1 && f.onlyLacksPoints(n.Args[0]) {
			return map[string]int{"max_over_time": 1, "count_over_time": 1, "min_over_time": -1}[n.Func.Name]
		}
	}
	return 0
}

// onlyLacksPoints is false for a subquery, whose steps in a gap repeat the point before it.
func (f selectorFlaws) onlyLacksPoints(expr parser.Expr) bool {
	_, isRange := expr.(*parser.MatrixSelector)
	return isRange && f.worstIn(expr) == lacksPoints
}
