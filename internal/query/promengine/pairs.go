package promengine

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/shard/pair"
)

// The engine treats some functions specially by name, so they are replaced in its table, and the expression stays
// as it is. A pair's points must be chosen before its deltas are added up.
func init() {
	addUpDeltas()
	for name, f := range parser.Functions {
		if arg := slices.Index(f.ArgTypes, parser.ValueTypeMatrix); arg >= 0 {
			promql.FunctionCalls[name] = choosingHalves(promql.FunctionCalls[name], arg, pair.FunctionNamed(name))
		}
	}
}

// choosingHalves gives a range function, for a pair, the points that package pair chooses for its window.
func choosingHalves(usual promql.FunctionCall, arg int, named pair.Function) promql.FunctionCall {
	return func(
		vectors []promql.Vector, in promql.Matrix, args parser.Expressions, helper *promql.EvalNodeHelper,
	) (promql.Vector, annotations.Annotations) {
		matrix := args[arg].(*parser.MatrixSelector)
		selector := matrix.VectorSelector.(*parser.VectorSelector)
		set, isStored := selector.UnexpandedSeriesSet.(*seriesSet) // A subquery has none, nor has a kernel's call.
		if !isStored || !set.hasPairs || set.windowsOf(in[0].Metric) == nil {
			return usual(vectors, in, args, helper)
		}
		end := helper.Ts - selector.Offset.Milliseconds()
		if selector.Timestamp != nil {
			end = *selector.Timestamp - selector.OriginalOffset.Milliseconds()
		}
		start := end - matrix.Range.Milliseconds() + 1
		function := named
		if isDelta(in[0]) {
			function = pair.Function{} // The points are added up.
		}
		chosen, err := set.windows.Between(set.source.ctx, start, end, function)
		if err != nil {
			panic(err) // This is how a function fails the engine's query.
		}
		if len(chosen.Floats)+len(chosen.Histograms) == 0 {
			return helper.Out, nil
		}
		chosen.Metric = in[0].Metric
		return usual(vectors, promql.Matrix{chosen}, args, helper)
	}
}

// windowsOf returns nil unless the series with some labels is a pair.
func (set *seriesSet) windowsOf(l labels.Labels) *raw.Windows {
	if !labels.Equal(l, set.current) {
		windows, err := raw.FindWindows(set.series, l)
		if err != nil {
			panic(err)
		}
		set.current, set.windows = l, windows
	}
	return set.windows
}
