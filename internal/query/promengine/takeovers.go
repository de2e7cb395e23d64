package promengine

import (
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/raw"
)

// acrossTakeovers has rate, increase or delta give what package kernel gives where one half of a pair takes over from
// the other. The engine hands a function only points, so the takeovers are found through the selector's series.
func acrossTakeovers(name string) promql.FunctionCall {
	usual := promql.FunctionCalls[name]
	return func(vectors []promql.Vector, in promql.Matrix, args parser.Expressions, helper *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		out, notes := usual(vectors, in, args, helper)
		if len(out) != 1 {
			return out, notes
		}
		matrix := args[0].(*parser.MatrixSelector)
		selector := matrix.VectorSelector.(*parser.VectorSelector)
		set, isStored := selector.UnexpandedSeriesSet.(*seriesSet) // A subquery has none.
		if !isStored || selector.Anchored || selector.Smoothed {
			return out, notes
		}
		takeovers := raw.Takeovers(set.series, in[0].Metric)
		if len(takeovers) == 0 {
			return out, notes
		}
		window, end := kernel.Window{Func: name, Range: matrix.Range.Milliseconds()}, helper.Ts-selector.Offset.Milliseconds()
		if out[0].H != nil {
			kernel.StretchAcrossTakeover(out[0].H, window, end, in[0].Histograms, takeovers)
		} else if v, ok := kernel.AcrossTakeover(window, end, in[0].Floats, takeovers); ok {
			out[0].F = v
		}
		return out, notes
	}
}
