package plan

import (
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
)

// An alert of the form "a and b" is empty in health because one side is, and the other need not be read. A *guard* is an
// expression with one side of each such "and" left out. If it is empty, so is the whole.
//
// PromQL evaluates both sides, and fails if either does. So a side is left out only if its form shows that it cannot fail.

// Guards returns the plans of at most two guards. The first keeps the sides with the shorter ranges, and the second the others.
func Guards(expr parser.Expr) (guards []*Plan) {
	// This bounds the time, since each level looks at all that is below it.
	const depth = 8
	last := expr
	for _, keepsShort := range []bool{true, false} {
		guard := guardOf(expr, keepsShort, depth)
		if guard == expr || guard.String() == last.String() {
			continue
		}
		if p := New(guard); p != nil {
			guards, last = append(guards, p), guard
		}
	}
	return guards
}

// guardOf returns the expression itself if nothing can be left out.
func guardOf(expr parser.Expr, keepsShort bool, depth int) parser.Expr {
	e, ok := unwrapParens(expr).(*parser.BinaryExpr)
	switch {
	case !ok || depth == 0:
	case e.Op == parser.LOR:
		either := *e
		either.LHS, either.RHS = guardOf(e.LHS, keepsShort, depth-1), guardOf(e.RHS, keepsShort, depth-1)
		if either.LHS != e.LHS || either.RHS != e.RHS {
			return &either
		}
	case e.Op == parser.LAND:
		kept, other := e.LHS, e.RHS
		if (longestRange(kept) <= longestRange(other)) != keepsShort {
			kept, other = other, kept
		}
		if cannotFail(other) {
			return guardOf(kept, keepsShort, depth-1)
		}
		if cannotFail(kept) {
			return guardOf(other, keepsShort, depth-1)
		}
	}
	return expr
}

func longestRange(expr parser.Expr) (longest time.Duration) {
	parser.Inspect(expr, func(n parser.Node, _ []parser.Node) error {
		switch n := n.(type) {
		case *parser.MatrixSelector:
			longest = max(longest, n.Range)
		case *parser.SubqueryExpr:
			longest = max(longest, n.Range)
		}
		return nil
	})
	return longest
}

// cannotFail reports whether PromQL has a value for an expression whatever the data. It admits only what keeps series
// distinct without their names, so that neither dropping those nor matching on all other labels can find two alike.
func cannotFail(expr parser.Expr) bool {
	switch e := unwrapParens(expr).(type) {
	case *parser.NumberLiteral:
		return true
	case *parser.VectorSelector:
		return slices.ContainsFunc(e.LabelMatchers, func(m *labels.Matcher) bool { return m.Name == model.MetricName && m.Type == labels.MatchEqual })
	case *parser.MatrixSelector:
		return cannotFail(e.VectorSelector)
	case *parser.UnaryExpr:
		return cannotFail(e.Expr)
	case *parser.AggregateExpr:
		return e.Param == nil && cannotFail(e.Expr)
	case *parser.Call:
		return isHarmless(e.Func.Name) && !slices.ContainsFunc(e.Args, func(arg parser.Expr) bool { return !cannotFail(arg) })
	case *parser.BinaryExpr:
		return matchesDistinctly(e) && cannotFail(e.LHS) && cannotFail(e.RHS)
	}
	return false
}

func isHarmless(function string) bool {
	others := []string{
		"rate", "irate", "increase", "delta", "idelta", "deriv", "predict_linear", "changes", "resets",
		"absent", "histogram_quantile", "time", kernel.Timestamp, "abs", "ceil", "floor", "round", "clamp", "clamp_min", "clamp_max",
	}
	return strings.HasSuffix(function, "_over_time") || slices.Contains(others, function)
}

// matchesDistinctly reports whether an operator finds one match at most for each series, and gives no two the same labels.
func matchesDistinctly(e *parser.BinaryExpr) bool {
	m := e.VectorMatching
	isByKeys := func(side parser.Expr) bool {
		a, ok := unwrapParens(side).(*parser.AggregateExpr)
		return ok && !a.Without && !slices.ContainsFunc(a.Grouping, func(name string) bool { return !slices.Contains(m.MatchingLabels, name) })
	}
	switch {
	case m == nil || e.Op == parser.LAND || e.Op == parser.LUNLESS:
		return true
	case m.Card != parser.CardOneToOne:
		return false
	case m.On:
		return isByKeys(e.LHS) && isByKeys(e.RHS)
	}
	return len(m.MatchingLabels) == 0
}
