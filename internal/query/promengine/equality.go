package promengine

import (
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"
)

// The engine takes two native histograms for unequal if only one lists some empty bucket. Prometheus's storage hides that, by
// giving neighbouring points one layout. Ours keeps what was sent, so empty buckets are dropped wherever histograms are compared.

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

// equatesSeries reports whether an expression has == or != between two vectors.
func equatesSeries(expr parser.Expr) (found bool) {
	parser.Inspect(expr, func(n parser.Node, _ []parser.Node) error {
		e, ok := n.(*parser.BinaryExpr)
		found = found || (ok && e.VectorMatching != nil && (e.Op == parser.EQLC || e.Op == parser.NEQ))
		return nil
	})
	return found
}

// A compactSeries has no empty buckets in its histograms.
type compactSeries struct{ storage.Series }

func (s compactSeries) Iterator(reused chunkenc.Iterator) chunkenc.Iterator {
	earlier, _ := reused.(compactIterator)
	return compactIterator{s.Series.Iterator(earlier.Iterator)}
}

type compactIterator struct{ chunkenc.Iterator }

func (it compactIterator) AtFloatHistogram(into *histogram.FloatHistogram) (int64, *histogram.FloatHistogram) {
	t, h := it.Iterator.AtFloatHistogram(into)
	return t, h.Compact(0)
}
