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
	// most gives all that the true result has. It is nil if any is possible. Only its labels count, and so it is with never.
	most parser.Expr
	// never gives only series that the true result lacks. It is nil if none is known. It takes the place of most for a threshold,
	// since a series whose points are all in the gap could be on either side of that.
	never parser.Expr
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
		return bounds{least: expr, most: expr}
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

// setOf is nil if either side is. Without a matching, the sides match in all their labels.
func setOf(l parser.Expr, op parser.ItemType, matching *parser.VectorMatching, r parser.Expr) parser.Expr {
	if l == nil || r == nil {
		return nil
	}
	matching = cmp.Or(matching, &parser.VectorMatching{Card: parser.CardManyToMany})
	return &parser.BinaryExpr{Op: op, LHS: &parser.ParenExpr{Expr: l}, RHS: &parser.ParenExpr{Expr: r}, VectorMatching: matching}
}

// union is nil only if both sides are.
func union(l, r parser.Expr) parser.Expr { return cmp.Or(setOf(l, parser.LOR, nil, r), l, r) }

func (f selectorFlaws) ofSets(n *parser.BinaryExpr) (b bounds) {
	left, right := f.bounds(n.LHS), f.bounds(n.RHS)
	as := func(l, r parser.Expr) parser.Expr { return setOf(l, n.Op, n.VectorMatching, r) }
	inAllLabels := !n.VectorMatching.On && len(n.VectorMatching.MatchingLabels) == 0
	// same is what the right side says of the series on the left that have the very same labels.
	var same bounds
	if inAllLabels {
		same = right
	}
	switch n.Op {
	case parser.LAND:
		return bounds{as(left.least, right.least), cmp.Or(as(left.most, right.most), left.most, same.most), union(left.never, same.never)}
	case parser.LUNLESS:
		least := union(as(left.least, right.most), setOf(left.least, parser.LAND, nil, same.never))
		return bounds{least, cmp.Or(as(left.most, right.least), left.most), union(left.never, same.least)}
	}
	// A series on the left of an "or" hides those on the right that match it. That changes no alert only if they match in all labels.
	b.least = left.least
	if inAllLabels || f.worstIn(n.LHS) == flawless {
		b.least = cmp.Or(as(left.least, right.least), left.least, right.least)
	}
	b.most = setOf(left.most, parser.LOR, nil, right.most)
	b.never = cmp.Or(setOf(left.never, parser.LAND, nil, right.never), setOf(left.never, parser.LUNLESS, nil, right.most), setOf(right.never, parser.LUNLESS, nil, left.most))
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
		opposite := *n
		opposite.Op = map[parser.ItemType]parser.ItemType{parser.GTR: parser.LTE, parser.GTE: parser.LSS, parser.LSS: parser.GTE, parser.LTE: parser.GTR}[n.Op]
		return bounds{never: &opposite}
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
