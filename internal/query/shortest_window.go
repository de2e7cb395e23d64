package query

import (
	"cmp"
	"math"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
)

// ShortestWindow returns the least that any selector of an expression looks back from the time of its evaluation, and
// whether it has a selector that goes by that time. The expression must have parsed before.
func ShortestWindow(text string, o Options) (shortest time.Duration, _ bool) {
	expr, _ := promQL.ParseExpr(text)
	shortest = math.MaxInt64
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		selector, ok := node.(*parser.VectorSelector)
		if !ok || selector.Timestamp != nil {
			return nil
		}
		window, further := cmp.Or(max(0, o.Lookback), defaultLookback), selector.OriginalOffset
		for _, outer := range path {
			switch outer := outer.(type) {
			case *parser.MatrixSelector:
				window = outer.Range
			case *parser.SubqueryExpr:
				if further += outer.Range + outer.OriginalOffset; outer.Timestamp != nil {
					return nil
				}
			}
		}
		shortest = min(shortest, window+further)
		return nil
	})
	return shortest, shortest != math.MaxInt64
}
