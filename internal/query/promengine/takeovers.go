package promengine

import (
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/raw"
)

// acrossTakeovers has rate, increase or delta give what package kernel gives where one half of a pair takes over from
// the other. The engine hands a function only points, so the rest is found through the selector's series.
func acrossTakeovers(name string) promql.FunctionCall {
	usual := promql.FunctionCalls[name]
	return func(vectors []promql.Vector, in promql.Matrix, args parser.Expressions, helper *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		matrix := args[0].(*parser.MatrixSelector)
		selector := matrix.VectorSelector.(*parser.VectorSelector)
		set, isStored := selector.UnexpandedSeriesSet.(*seriesSet) // A subquery has none.
		if !isStored || selector.Anchored || selector.Smoothed || (len(in[0].Floats) > 0) == (len(in[0].Histograms) > 0) {
			return usual(vectors, in, args, helper)
		}
		pair, err := raw.JoinedPair(set.series, in[0].Metric)
		if err != nil {
			panic(err) // This is how a function fails the engine's query.
		}
		if pair == nil {
			return usual(vectors, in, args, helper)
		}
		window, end := kernel.Window{Func: name, Range: matrix.Range.Milliseconds()}, helper.Ts-selector.Offset.Milliseconds()
		if len(in[0].Floats) > 0 {
			if v, ok := pair.Floats(window, end, in[0].Floats); ok {
				return append(helper.Out, promql.Sample{F: v}), nil
			}
			return usual(vectors, in, args, helper)
		}
		histograms := pair.Histograms(window, end, in[0].Histograms)
		helper.Ts += histograms.End - end
		out, notes := usual(vectors, promql.Matrix{{Metric: in[0].Metric, Histograms: histograms.Points}}, args, helper)
		helper.Ts -= histograms.End - end
		if len(out) > 0 {
			histograms.Correct(out[0].H)
		}
		return out, notes
	}
}

func takesARate(expr parser.Expr) (found bool) {
	parser.Inspect(expr, func(n parser.Node, _ []parser.Node) error {
		if call, ok := n.(*parser.Call); ok {
			found = found || call.Func.Name == "rate" || call.Func.Name == "increase" || call.Func.Name == "delta"
		}
		return nil
	})
	return found
}
