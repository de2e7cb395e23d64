package rules

import (
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/query"
)

// A trend says what more points of the same series can do to a value.
type trend uint8

const (
	anyTrend trend = iota
	neverFalls
	neverRises
	// staysPositive is for a value that is never negative, and may fall but not back to 0.
	staysPositive
)

// breachesAreFinal reports whether no late point of a series can end a breach that its earlier points show.
func (r *Rule) breachesAreFinal() bool {
	expr, err := query.Parse(r.Expr.String())
	if err != nil {
		return false
	}
	comparison, ok := withoutParentheses(expr).(*parser.BinaryExpr)
	if !ok || comparison.ReturnBool {
		return false
	}
	value, bound, towards := comparison.LHS, comparison.RHS, towardsTrue(comparison)
	if value.Type() == parser.ValueTypeScalar {
		value, bound, towards = bound, value, towards.mirrored()
	}
	limit, ok := withoutParentheses(bound).(*parser.NumberLiteral)
	if !ok || !comparison.Op.IsComparisonOperator() || comparison.Op == parser.EQLC {
		return false
	}
	switch trendOf(value) {
	case neverFalls:
		return towards == high
	case neverRises:
		return towards == low
	case staysPositive:
		return towards == high && limit.Val == 0
	}
	return false
}

func trendOf(expr parser.Expr) trend {
	switch n := withoutParentheses(expr).(type) {
	case *parser.AggregateExpr:
		inner := trendOf(n.Expr)
		// A series that has no point yet adds a term, which can be negative.
		isSumOfPositives := n.Op == parser.SUM && (inner == staysPositive || isTally(n.Expr))
		if isSumOfPositives || (n.Op == parser.MAX && inner != neverRises) || (n.Op == parser.MIN && inner == neverRises) {
			return inner
		}
	case *parser.Call:
		if _, isRaw := subjectOf(n).(*parser.MatrixSelector); !isRaw {
			break
		}
		switch n.Func.Name {
		case "max_over_time", "count_over_time", "changes", "resets":
			return neverFalls
		case "min_over_time":
			return neverRises
		case "rate", "increase":
			return staysPositive
		}
	}
	return anyTrend
}

func withoutParentheses(expr parser.Expr) parser.Expr {
	if inner, ok := expr.(*parser.ParenExpr); ok {
		return withoutParentheses(inner.Expr)
	}
	return expr
}
