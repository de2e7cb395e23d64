package rules

import (
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
)

// This file works out which selectors can lack series without putting an alert in doubt.
//
// Suppose that an expression has been evaluated on its complete series alone. Late data can then only add series to
// each selector's result. That moves the result of the node above it, and so on up to the rule's. An alert survives any
// move of that result but its own removal. Each function here takes the moves of a node's result that the alert
// survives, and returns those of an operand that cause no others. A selector whose series may appear is harmless.
//
// Operands are judged one at a time, which is enough: if each step leaves the alert standing, so do all together.

// moves is a set of ways in which a vector can change. No element ever vanishes by one of them.
type moves uint8

const (
	// appears adds an element, with any value.
	appears moves = 1 << iota
	// rises raises a value. NaN and -Inf may become any float, since max ignores the one, and + can turn the other into
	// it.
	rises
	// falls is the mirror image of rises.
	falls
	// yields puts any element in the place of one with the same labels.
	yields

	anyMove = appears | rises | falls | yields
)

func (m moves) has(all moves) bool { return m&all == all }

// mirrored returns the moves of an operand whose negation may move by m.
func (m moves) mirrored() moves {
	mirror := m & appears
	if m.has(rises) {
		mirror |= falls
	}
	if m.has(falls) {
		mirror |= rises
	}
	return mirror
}

// ofAggregated returns the moves of an operand that is aggregated by the named operator, across series or over time.
func (m moves) ofAggregated(operator string, operand parser.Expr) moves {
	switch {
	case !m.has(appears):
		return 0
	case operator == "group", operator == "present", operator == "count" && m.has(rises):
		return appears | rises | falls
	case operator == "min" && m.has(falls):
		return appears | falls
	case m.has(rises) && (operator == "max" || (operator == "sum" && isTally(operand))):
		return appears | rises
	}
	return 0
}

// isTally reports whether every value of an expression is a count. A late term of any other sum, even
// one of rates, could be negative, NaN or a histogram.
func isTally(expr parser.Expr) bool {
	switch n := expr.(type) {
	case *parser.ParenExpr:
		return isTally(n.Expr)
	case *parser.BinaryExpr:
		return n.ReturnBool
	case *parser.AggregateExpr:
		return n.Op == parser.COUNT || n.Op == parser.GROUP || (n.Op == parser.SUM && isTally(n.Expr))
	case *parser.Call:
		return slices.Contains([]string{"count_over_time", "present_over_time", "changes", "resets"}, n.Func.Name)
	}
	return false
}

// ofOperands returns the moves of the two sides of an operator.
func (m moves) ofOperands(n *parser.BinaryExpr) (left, right moves) {
	matching := n.VectorMatching
	values := m &^ yields
	switch {
	case matching != nil && (matching.FillValues.LHS != nil || matching.FillValues.RHS != nil):
		return 0, 0
	case n.Op == parser.LOR && m.has(yields) && !matching.On && len(matching.MatchingLabels) == 0:
		return m, m
	case n.Op == parser.LOR:
		return 0, values
	case n.Op == parser.LUNLESS:
		return values, 0
	case n.Op == parser.LAND:
		return values, m&appears | rises | falls
	case n.Op.IsComparisonOperator():
		return m.ofCompared(n)
	}
	return values.ofArithmetic(n)
}

// ofCompared lets each side move away from the other.
func (m moves) ofCompared(n *parser.BinaryExpr) (left, right moves) {
	_, leftIsFinite := finiteNumber(n.LHS)
	_, rightIsFinite := finiteNumber(n.RHS)
	// Two infinities are equal, and either may yet become anything.
	equalityLasts := leftIsFinite || rightIsFinite
	switch {
	case !m.has(appears):
		return 0, 0
	case n.Op == parser.GTR, n.Op == parser.GTE && equalityLasts:
		left, right = rises, falls
	case n.Op == parser.LSS, n.Op == parser.LTE && equalityLasts:
		left, right = falls, rises
	}
	switch {
	case !n.ReturnBool: // A filter passes its values on.
		return appears | left&m, appears | right&m
	case m.has(rises):
		return appears | left, appears | right
	}
	return appears, appears
}

func (m moves) ofArithmetic(n *parser.BinaryExpr) (left, right moves) {
	switch n.Op {
	case parser.ADD:
		return m, m
	case parser.SUB:
		return m, m.mirrored()
	case parser.MUL:
		return m.scaledBy(n.RHS), m.scaledBy(n.LHS)
	case parser.DIV:
		return m.scaledBy(n.RHS), m & appears
	}
	return m & appears, m & appears
}

func (m moves) scaledBy(factor parser.Expr) moves {
	switch v, finite := finiteNumber(factor); {
	case finite && v > 0:
		return m
	case finite && v < 0:
		return m.mirrored()
	}
	return m & appears
}

func finiteNumber(expr parser.Expr) (_ float64, ok bool) {
	switch n := expr.(type) {
	case *parser.ParenExpr:
		return finiteNumber(n.Expr)
	case *parser.NumberLiteral:
		return n.Val, !math.IsNaN(n.Val) && !math.IsInf(n.Val, 0)
	}
	return 0, false
}

// ofArgument returns the moves of an argument of a function that maps each series by itself.
func (m moves) ofArgument(function string, argument parser.Expr) moves {
	switch n := argument.(type) {
	case *parser.ParenExpr:
		return m.ofArgument(function, n.Expr)
	case *parser.SubqueryExpr: // An element may appear in only some of its steps.
		return m.ofAggregated(strings.TrimSuffix(function, "_over_time"), n.Expr)
	}
	switch function {
	case "label_replace", "label_join", "sort", "sort_desc", "ceil", "floor":
		return m &^ yields
	}
	return m & appears
}
