package promengine

import (
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/model"
)

// The engine takes two native histograms for unequal if only one lists some empty bucket. Prometheus's storage hides that, by
// giving neighbouring points one layout. Ours keeps what was sent, so `changes`, which compares neighbours, drops empty buckets.

// withoutEmptyBuckets gives a range function copies of its histograms that have no empty buckets.
func withoutEmptyBuckets(usual promql.FunctionCall) promql.FunctionCall {
	return func(
		vectors []promql.Vector, in promql.Matrix, args parser.Expressions, helper *promql.EvalNodeHelper,
	) (promql.Vector, annotations.Annotations) {
		if len(in) == 0 || len(in[0].Histograms) == 0 {
			return usual(vectors, in, args, helper)
		}
		own := in[0]
		own.Histograms = slices.Clone(own.Histograms)
		for i, p := range own.Histograms {
			if hasEmptyBuckets(p.H) {
				own.Histograms[i].H = p.H.Copy().Compact(0)
			}
		}
		return usual(vectors, promql.Matrix{own}, args, helper)
	}
}

// `==` and `!=` must ignore empty buckets too, and still return their left side as it was. So l == r becomes
// restore_sides(compact(l) == compact(r)). An empty bucket shows in only one kind of result: the bounds of the zero bucket
// depend on which sides of zero list any bucket. compact notes that in spare bits of the hint, which no comparison reads.
const listedPositive, listedNegative histogram.CounterResetHint = 1 << 6, 1 << 7

var (
	compactFunction      = &parser.Function{Name: "compact", ReturnType: parser.ValueTypeVector}
	restoreSidesFunction = &parser.Function{Name: "restore_sides", ReturnType: parser.ValueTypeVector}
)

func init() {
	promql.FunctionCalls[compactFunction.Name] = onHistograms(compact)
	promql.FunctionCalls[restoreSidesFunction.Name] = onHistograms(restoreSides)
}

// ignoreEmptyBuckets rewrites each comparison of two vectors for equality.
func ignoreEmptyBuckets(expr *parser.Expr) {
	call := func(f *parser.Function, arg parser.Expr) parser.Expr {
		return &parser.Call{Func: f, Args: parser.Expressions{arg}, PosRange: arg.PositionRange()}
	}
	switch e := (*expr).(type) {
	case *parser.ParenExpr:
		ignoreEmptyBuckets(&e.Expr)
	case *parser.StepInvariantExpr:
		ignoreEmptyBuckets(&e.Expr)
	case *parser.UnaryExpr:
		ignoreEmptyBuckets(&e.Expr)
	case *parser.SubqueryExpr:
		ignoreEmptyBuckets(&e.Expr)
	case *parser.AggregateExpr:
		ignoreEmptyBuckets(&e.Expr)
		ignoreEmptyBuckets(&e.Param)
	case *parser.Call:
		for i := range e.Args {
			ignoreEmptyBuckets(&e.Args[i])
		}
	case *parser.BinaryExpr:
		ignoreEmptyBuckets(&e.LHS)
		ignoreEmptyBuckets(&e.RHS)
		if e.VectorMatching != nil && (e.Op == parser.EQLC || e.Op == parser.NEQ) {
			e.LHS, e.RHS = call(compactFunction, e.LHS), call(compactFunction, e.RHS)
			*expr = call(restoreSidesFunction, e)
		}
	}
}

// onHistograms returns a function that passes a vector on, with each histogram as change returns it.
func onHistograms(change func(*histogram.FloatHistogram) *histogram.FloatHistogram) promql.FunctionCall {
	return func(in []promql.Vector, _ promql.Matrix, _ parser.Expressions, helper *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		out := helper.Out
		for _, s := range in[0] {
			if s.H != nil {
				s.H = change(s.H)
			}
			out = append(out, s)
		}
		return out, nil
	}
}

func hasEmptyBuckets(h *histogram.FloatHistogram) bool {
	return slices.Contains(h.PositiveBuckets, 0) || slices.Contains(h.NegativeBuckets, 0)
}

func compact(h *histogram.FloatHistogram) *histogram.FloatHistogram {
	if !hasEmptyBuckets(h) {
		return h
	}
	compacted := model.CompactHistogram(h.Copy(), 0)
	if len(h.PositiveBuckets) > 0 && len(compacted.PositiveBuckets) == 0 {
		compacted.CounterResetHint |= listedPositive
	}
	if len(h.NegativeBuckets) > 0 && len(compacted.NegativeBuckets) == 0 {
		compacted.CounterResetHint |= listedNegative
	}
	return compacted
}

func restoreSides(h *histogram.FloatHistogram) *histogram.FloatHistogram {
	listed := h.CounterResetHint & (listedPositive | listedNegative)
	if listed == 0 {
		return h
	}
	h = h.Copy()
	h.CounterResetHint &^= listed
	if listed&listedPositive != 0 {
		h.PositiveSpans, h.PositiveBuckets = []histogram.Span{{Length: 1}}, []float64{0}
	}
	if listed&listedNegative != 0 {
		h.NegativeSpans, h.NegativeBuckets = []histogram.Span{{Length: 1}}, []float64{0}
	}
	return h
}
