package plan

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"
)

func TestMarginsAreTheEngines(t *testing.T) {
	const lookback = 7 * time.Minute
	at := time.Unix(1e6, 0)
	for _, text := range []string{"x", "x anchored", "x smoothed", "x[1m]", "x[1m] anchored", "x[1m] smoothed"} {
		expr, err := parser.NewParser(parser.Options{}).ParseExpr(text)
		require.NoError(t, err)
		minT, maxT := promql.FindMinMaxTime(&parser.EvalStmt{Expr: expr, Start: at, End: at, LookbackDelta: lookback})
		var length time.Duration
		if matrix, ok := expr.(*parser.MatrixSelector); ok {
			expr, length = matrix.VectorSelector, matrix.Range
		}
		before, after := Margins(expr.(*parser.VectorSelector), length > 0, lookback)
		require.Equal(t, minT, at.Add(-length-before).UnixMilli()+1, text)
		require.Equal(t, maxT, at.Add(after).UnixMilli(), text)
	}
}
