package plan

import (
	"cmp"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/pipeline"
)

// SubqueryStep is the step of a subquery that gives none.
const SubqueryStep = time.Minute

// FindSubplans calls replace for each of the largest parts of an expression for which planOf has a plan, with the grid on
// which Prometheus's engine will evaluate that part. The expression must have been through the engine's
// preprocessing.
//
// A lone selector is left alone, because functions such as timestamp read its points and not just its value.
func FindSubplans(expr *parser.Expr, g kernel.Grid, planOf func(parser.Expr) *Plan, replace func(part *parser.Expr, p *Plan, g kernel.Grid)) {
	if _, lone := unwrapParens(*expr).(*parser.VectorSelector); lone || !g.Valid() {
		return
	}
	if p := planOf(*expr); p != nil && p.Fits(g) {
		replace(expr, p, g)
		return
	}
	switch e := (*expr).(type) {
	case *parser.ParenExpr:
		FindSubplans(&e.Expr, g, planOf, replace)
	case *parser.StepInvariantExpr:
		FindSubplans(&e.Expr, kernel.Grid{Start: g.Start, Step: g.Step, Count: 1}, planOf, replace)
	case *parser.UnaryExpr:
		FindSubplans(&e.Expr, g, planOf, replace)
	case *parser.AggregateExpr:
		FindSubplans(&e.Expr, g, planOf, replace)
	case *parser.BinaryExpr:
		FindSubplans(&e.LHS, g, planOf, replace)
		FindSubplans(&e.RHS, g, planOf, replace)
	case *parser.Call:
		// info takes the times of its own selection from the selectors in its arguments.
		for i := 0; i < len(e.Args) && e.Func.Name != "info"; i++ {
			FindSubplans(&e.Args[i], g, planOf, replace)
		}
	case *parser.SubqueryExpr:
		if step := cmp.Or(e.Step, SubqueryStep).Milliseconds(); e.Timestamp == nil && step > 0 {
			s := pipeline.Subquery{Window: kernel.Window{Range: e.Range.Milliseconds(), Offset: e.OriginalOffset.Milliseconds()}, Step: step}
			FindSubplans(&e.Expr, s.InnerGrid(g), planOf, replace)
		}
	}
}
