package rules

import (
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
)

// This file finds the selectors that make an alert fire by lacking points, whatever the values of those that they have.
// Each function takes what makes the alert fire in a node's result, and returns the same for an operand.

// A trigger is the property of a result by which an alert fires.
type trigger uint8

const (
	// byValue is every other case: the values that are stored may prove the alert.
	byValue trigger = iota
	byPresence
	byLowValue
	byHighValue
	byLack
)

func (t trigger) ofOperands(n *parser.BinaryExpr) (left, right trigger) {
	filtersByScalar := t == byPresence && n.VectorMatching == nil && n.Op.IsComparisonOperator() && !n.ReturnBool
	call, isCall := n.LHS.(*parser.Call)
	isAbsent := isCall && strings.HasPrefix(call.Func.Name, "absent")
	switch {
	case t == byPresence && n.Op == parser.LUNLESS:
		return byPresence, byLack
	case t == byPresence && n.Op.IsSetOperator():
		return byPresence, byPresence
	case filtersByScalar && isAbsent: // Its value is always 1.
		return byPresence, byValue
	case filtersByScalar && (n.Op == parser.LSS || n.Op == parser.LTE):
		return byLowValue, byHighValue
	case filtersByScalar && (n.Op == parser.GTR || n.Op == parser.GTE):
		return byHighValue, byLowValue
	case t == byLowValue && n.Op == parser.LOR:
		return byLowValue, byValue
	case t == byHighValue && n.Op == parser.SUB:
		return byValue, byLowValue
	}
	return byValue, byValue
}

func (t trigger) ofAggregated(operator parser.ItemType) trigger {
	if t != byLack && t != byLowValue {
		return byValue
	}
	switch operator {
	case parser.COUNT:
		return byLack
	case parser.SUM, parser.AVG, parser.MIN, parser.MAX, parser.GROUP:
		return t
	}
	return byValue
}

func (t trigger) ofArgument(function string) trigger {
	switch function {
	case "absent", "absent_over_time":
		if t == byPresence {
			return byLack
		}
	case "count_over_time", "timestamp":
		if t == byLack || t == byLowValue {
			return byLack
		}
	case "present_over_time", "last_over_time", "max_over_time", "min_over_time", "avg_over_time", "sum_over_time",
		"rate", "irate", "increase", "label_replace", "label_join":
		if t == byLack {
			return byLack
		}
	}
	return byValue
}
