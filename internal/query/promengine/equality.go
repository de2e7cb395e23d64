package promengine

import (
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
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
			if slices.Contains(p.H.PositiveBuckets, 0) || slices.Contains(p.H.NegativeBuckets, 0) {
				own.Histograms[i].H = p.H.Copy().Compact(0)
			}
		}
		return usual(vectors, promql.Matrix{own}, args, helper)
	}
}
