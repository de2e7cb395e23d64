package promengine

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/query/plan"
	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/shard/pair"
)

// The engine treats some functions specially by name, so they are replaced in its table, and the expression stays
// as it is. A pair's points must be chosen before its deltas are added up.
func init() {
	addUpDeltas()
	promql.FunctionCalls["changes"] = withoutEmptyBuckets(promql.FunctionCalls["changes"])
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
		function := named
		if isDelta(in[0]) && named.IsOfSteps() {
			function = pair.FunctionNamed("sum_over_time") // The points are added up.
		}
		chosen, err := set.choose(matrix, helper, function)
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

// rangeOf returns the first and the last millisecond of a selector's range, at the step that is being evaluated.
func rangeOf(matrix *parser.MatrixSelector, helper *promql.EvalNodeHelper) (minT, maxT int64) {
	selector := matrix.VectorSelector.(*parser.VectorSelector)
	maxT = helper.Ts - selector.Offset.Milliseconds()
	if selector.Timestamp != nil {
		maxT = *selector.Timestamp - selector.OriginalOffset.Milliseconds()
	}
	return maxT - matrix.Range.Milliseconds() + 1, maxT
}

// choose returns the points of the current pair that a selector reads at one step.
func (set *seriesSet) choose(matrix *parser.MatrixSelector, helper *promql.EvalNodeHelper, f pair.Function) (promql.Series, error) {
	minT, maxT := rangeOf(matrix, helper)
	before, after := plan.Margins(matrix.VectorSelector.(*parser.VectorSelector), true, helper.LookbackDelta)
	if before == 0 {
		return set.windows.Between(set.source.ctx, minT, maxT, f)
	}
	return set.windows.Anchored(set.source.ctx, minT, maxT, pair.Margins{Before: before.Milliseconds(), After: after.Milliseconds()}, f)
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
