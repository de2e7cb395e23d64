package rules

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
)

// hasDefault reports whether an expression gives some series because one of its selectors finds none.
func hasDefault(v *parser.VectorSelector, path []parser.Node) bool {
	var inner parser.Node = v
	for _, outer := range slices.Backward(path) {
		switch n := outer.(type) {
		case *parser.Call:
			if slices.Contains([]string{"absent", "absent_over_time", "scalar"}, n.Func.Name) {
				return true
			}
		case *parser.BinaryExpr:
			fills := n.VectorMatching != nil && (n.VectorMatching.FillValues.LHS != nil || n.VectorMatching.FillValues.RHS != nil)
			if fills || (n.Op == parser.LUNLESS && n.RHS == inner) || (n.Op == parser.LOR && n.LHS == inner && isConstant(n.RHS)) {
				return true
			}
		}
		inner = outer
	}
	return false
}

// isConstant reports whether no series decides the values of a result, as in vector(0) and up * 0.
func isConstant(node parser.Node) bool {
	isZero := func(factor parser.Expr) bool {
		v, ok := finiteNumber(factor)
		return ok && v == 0
	}
	switch n := node.(type) {
	case *parser.VectorSelector:
		return false
	case *parser.BinaryExpr:
		if n.Op == parser.MUL && (isZero(n.LHS) || isZero(n.RHS)) {
			return true
		}
	}
	return !slices.ContainsFunc(parser.Children(node), func(child parser.Node) bool { return !isConstant(child) })
}
