package promengine

import (
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/model"
)

// The engine takes two native histograms for unequal if only one lists some empty bucket. Prometheus's storage hides that, by
// giving neighbouring points one layout. Ours keeps what was sent, so `changes`, which compares neighbours, drops empty buckets.
//
// `==` and `!=` must do the same for two points of one series, and still return the left one as it is. So l == r becomes
// note_left(l, c) == like_left(r, c), where c selects a comparison. The engine evaluates all of l first.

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
			if slices.Contains(p.H.PositiveBuckets, 0) || slices.Contains(p.H.NegativeBuckets, 0) {
				own.Histograms[i].H = p.H.Copy().Compact(0)
			}
		}
		return usual(vectors, promql.Matrix{own}, args, helper)
	}
}

var (
	noteLeftFunction = &parser.Function{Name: "note_left", ReturnType: parser.ValueTypeVector}
	likeLeftFunction = &parser.Function{Name: "like_left", ReturnType: parser.ValueTypeVector}
)

func init() {
	promql.FunctionCalls[noteLeftFunction.Name] = onOperand((*comparison).noteLeft)
	promql.FunctionCalls[likeLeftFunction.Name] = onOperand((*comparison).likeLeft)
}

// A comparison is what a selector without matchers selects, which no query can have. It has no series, and keeps the left
// side's histograms for the right side.
type comparison struct {
	storage.SeriesSet
	lefts map[operand]*histogram.FloatHistogram
}

func newComparison() *comparison {
	return &comparison{storage.EmptySeriesSet(), map[operand]*histogram.FloatHistogram{}}
}

// An operand names a series at one step.
type operand struct {
	series uint64
	t      int64
}

// alignComparisons rewrites those that have stored points on both sides, and not only the results of plans.
func alignComparisons(expr parser.Expr, plans map[*parser.VectorSelector]Selection) {
	var align func(parser.Node) (readsPoints bool)
	align = func(n parser.Node) bool {
		if selector, ok := n.(*parser.VectorSelector); ok {
			return plans[selector].Plan == nil
		}
		readers := 0
		for child := range parser.ChildrenIter(n) {
			if align(child) {
				readers++
			}
		}
		if b, ok := n.(*parser.BinaryExpr); ok && readers == 2 && b.VectorMatching != nil && (b.Op == parser.EQLC || b.Op == parser.NEQ) {
			shared := &parser.VectorSelector{}
			b.LHS = &parser.Call{Func: noteLeftFunction, Args: parser.Expressions{b.LHS, shared}, PosRange: b.LHS.PositionRange()}
			b.RHS = &parser.Call{Func: likeLeftFunction, Args: parser.Expressions{b.RHS, shared}, PosRange: b.RHS.PositionRange()}
		}
		return readers > 0
	}
	align(expr)
}

// onOperand returns a function that passes a vector on, with each histogram as visit returns it.
func onOperand(visit func(*comparison, operand, *histogram.FloatHistogram) *histogram.FloatHistogram) promql.FunctionCall {
	return func(in []promql.Vector, _ promql.Matrix, args parser.Expressions, helper *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		c := args[1].(*parser.VectorSelector).UnexpandedSeriesSet.(*comparison)
		out := helper.Out
		for _, s := range in[0] {
			if s.H != nil {
				s.H = visit(c, operand{s.Metric.Hash(), helper.Ts}, s.H)
			}
			out = append(out, s)
		}
		return out, nil
	}
}

func (c *comparison) noteLeft(o operand, h *histogram.FloatHistogram) *histogram.FloatHistogram {
	c.lefts[o] = h
	return h
}

// likeLeft returns the left point of the same series, if the two differ in empty buckets at most.
func (c *comparison) likeLeft(o operand, h *histogram.FloatHistogram) *histogram.FloatHistogram {
	left := c.lefts[o]
	delete(c.lefts, o)
	if left != nil && left.Count == h.Count && model.CompactHistogram(left.Copy(), 0).Equals(model.CompactHistogram(h.Copy(), 0)) {
		return left
	}
	return h
}
