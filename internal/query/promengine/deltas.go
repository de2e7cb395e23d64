package promengine

import (
	"sort"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/model"
)

// addUpDeltas has the three functions of counters add up the points of a series with delta temporality. Those are
// changes, which Prometheus would take for running totals.
func addUpDeltas() {
	promql.FunctionCalls["increase"] = orForDeltas(promql.FunctionCalls["increase"], sumOverTime)
	promql.FunctionCalls["rate"] = orForDeltas(promql.FunctionCalls["rate"], deltaRate)
	promql.FunctionCalls["irate"] = orForDeltas(promql.FunctionCalls["irate"], deltaInstantRate)
}

func isDelta(s promql.Series) bool { return s.Metric.Get(model.TemporalityLabel) == model.Delta }

// sumOverTime is Prometheus's own, from before its table is changed.
var sumOverTime = promql.FunctionCalls["sum_over_time"]

func orForDeltas(usual, forDeltas promql.FunctionCall) promql.FunctionCall {
	return func(vectors []promql.Vector, in promql.Matrix, args parser.Expressions, helper *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		if len(in) == 0 || !isDelta(in[0]) || !readsStoredPoints(args[0]) {
			return usual(vectors, in, args, helper)
		}
		// The engine adds the points of the selector's plan.Margins, which are changes of other windows.
		minT, maxT := rangeOf(args[0].(*parser.MatrixSelector), helper)
		own := between(in[0], minT, maxT)
		if len(own.Floats)+len(own.Histograms) == 0 {
			return helper.Out, nil
		}
		return forDeltas(vectors, promql.Matrix{own}, args, helper)
	}
}

// between cuts a series to the points between two times, both included.
func between(s promql.Series, minT, maxT int64) promql.Series {
	floatsBefore := func(t int64) int { return sort.Search(len(s.Floats), func(i int) bool { return s.Floats[i].T >= t }) }
	histogramsBefore := func(t int64) int {
		return sort.Search(len(s.Histograms), func(i int) bool { return s.Histograms[i].T >= t })
	}
	s.Floats = s.Floats[floatsBefore(minT):floatsBefore(maxT+1)]
	s.Histograms = s.Histograms[histogramsBefore(minT):histogramsBefore(maxT+1)]
	return s
}

// readsStoredPoints is false for a subquery, which the engine has by now turned into a selector without matchers.
func readsStoredPoints(arg parser.Expr) bool {
	matrix, ok := arg.(*parser.MatrixSelector)
	return ok && len(matrix.VectorSelector.(*parser.VectorSelector).LabelMatchers) > 0
}

func deltaRate(_ []promql.Vector, in promql.Matrix, args parser.Expressions, helper *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
	return sumPer(args[0].(*parser.MatrixSelector).Range, in, args, helper)
}

// deltaInstantRate divides the newest change by the time since the one before.
func deltaInstantRate(_ []promql.Vector, in promql.Matrix, args parser.Expressions, helper *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
	newest := in[0]
	var millis int64
	if n := len(newest.Floats); n > 1 {
		millis = newest.Floats[n-1].T - newest.Floats[n-2].T
		newest.Floats = newest.Floats[n-1:]
	} else if n := len(newest.Histograms); n > 1 {
		millis = newest.Histograms[n-1].T - newest.Histograms[n-2].T
		newest.Histograms = newest.Histograms[n-1:]
	} else {
		return helper.Out, nil
	}
	return sumPer(time.Duration(millis)*time.Millisecond, promql.Matrix{newest}, args, helper)
}

// sumPer returns the sum of a series' points, divided by the seconds of a duration.
func sumPer(d time.Duration, in promql.Matrix, args parser.Expressions, helper *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
	out, notes := sumOverTime(nil, in, args, helper)
	for i := range out {
		out[i].F /= d.Seconds()
		if out[i].H != nil {
			out[i].H.Div(d.Seconds())
		}
	}
	return out, notes
}
