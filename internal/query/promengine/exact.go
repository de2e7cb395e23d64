package promengine

import (
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/plan"
)

// A graph may need the engine where a rule with the same expression does not, for example because of
// a native histogram at one of its steps. The engine's sums, means and deviations across series depend on
// the order of the series, and the kernels' do not. So that the two still agree to the bit, the kernels do that
// arithmetic here too: sum by (a) (x) becomes sum by (a) (reduce_floats(x, "sum", "by", "a")). The function
// leaves one float in each group, and the engine still makes the labels and deals with histograms.

var reduceFloatsFunction = &parser.Function{Name: "reduce_floats", ReturnType: parser.ValueTypeVector}

// The engine has one table of functions for the whole process. The parser does not know this one, so no query can call it.
func init() { promql.FunctionCalls[reduceFloatsFunction.Name] = reduceFloats }

// makeExact rewrites the aggregations whose result could depend on the path or on the order of the series.
func makeExact(expr parser.Expr, planner *plan.Planner) {
	var found []*parser.AggregateExpr
	parser.Inspect(expr, func(n parser.Node, _ []parser.Node) error {
		if a, ok := n.(*parser.AggregateExpr); ok && needsExactness(a, planner) {
			found = append(found, a)
		}
		return nil
	})
	for _, a := range found {
		clause := "by"
		if a.Without {
			clause = "without"
		}
		args := parser.Expressions{a.Expr}
		for _, text := range append([]string{a.Op.String(), clause}, a.Grouping...) {
			args = append(args, &parser.StringLiteral{Val: text})
		}
		a.Expr = &parser.Call{Func: reduceFloatsFunction, Args: args, PosRange: a.Expr.PositionRange()}
		if isDeviation(a.Op.String()) {
			a.Op = parser.MAX // The deviation of the one value that is left would be zero.
		}
	}
}

// needsExactness spares the sums that only the engine ever evaluates, since it compensates for their rounding.
func needsExactness(a *parser.AggregateExpr, planner *plan.Planner) bool {
	return a.Op == parser.AVG || isDeviation(a.Op.String()) || (a.Op == parser.SUM && planner.Plan(a) != nil)
}

func isDeviation(op string) bool { return op == "stddev" || op == "stdvar" }

func aggregationOf(args parser.Expressions) kernel.Aggregation {
	text := func(e parser.Expr) string { return e.(*parser.StringLiteral).Val }
	f := kernel.Aggregation{Op: text(args[1]), Grouping: kernel.Grouping{Without: text(args[2]) == "without"}}
	for _, arg := range args[3:] {
		f.Labels = append(f.Labels, text(arg))
	}
	return f
}

// reduceFloats replaces the floats of each group with their aggregate, under the labels of the first.
func reduceFloats(in []promql.Vector, _ promql.Matrix, args parser.Expressions, helper *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
	f := aggregationOf(args)
	out := helper.Out
	var notes annotations.Annotations
	var key model.Labels
	positions := map[string]int{}
	floats := map[int][]float64{}
	for _, s := range in[0] {
		if s.H != nil {
			if isDeviation(f.Op) {
				notes.Add(annotations.NewHistogramIgnoredInAggregationInfo(f.Op, args[0].PositionRange()))
			} else {
				out = append(out, s)
			}
			continue
		}
		if f.Without || len(f.Labels) > 0 {
			key = f.Append(key[:0], model.FromPrometheus(s.Metric))
		}
		at, known := positions[string(key)]
		if !known {
			at = len(out)
			positions[string(key)] = at
			out = append(out, s)
		}
		floats[at] = append(floats[at], s.F)
	}
	for at, values := range floats {
		out[at].F = kernel.Reduce(f.Op, values)
	}
	return out, notes
}
