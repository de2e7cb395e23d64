package rules

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
)

// hasDefault reports whether an expression may give some series because one of its selectors finds none.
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
			if fills || (n.Op == parser.LUNLESS && n.RHS == inner) || (n.Op == parser.LOR && n.LHS == inner) {
				return true
			}
		}
		inner = outer
	}
	return false
}
