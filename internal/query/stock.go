package query

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/query/budget"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/plan"
)

const (
	maxSubquerySteps = 1_000_000

	// What the engine holds, roughly: for a sample with its share of the results
	// made from it, and for a series.
	bytesPerSample = 32
	bytesPerSeries = 512
	// heavyAbove is the number of samples handled above which an evaluation waits for a core of its own.
	heavyAbove     = 500_000
	handledPerTurn = 20_000
)

// stock runs queries on Prometheus's own engine.
type stock struct {
	engine     *promql.Engine
	maxSamples int64
	// heavy is for the large evaluations. The engine's turns may be long, so
	// they have cores of their own, and small evaluations go without.
	heavy *budget.Cores
}

func newStock(cfg Config, memory *budget.Memory) *stock {
	s := &stock{maxSamples: memory.Most() / 2 / bytesPerSample, heavy: budget.NewCores(cfg.Clock, budget.Half{Machine: cfg.Machine})}
	s.engine = promql.NewEngine(promql.EngineOpts{
		Logger: cfg.Logger, Parser: promQL, MaxSamples: int(s.maxSamples),
		Timeout:                  365 * 24 * time.Hour, // The tenant's limit comes with the context.
		NoStepSubqueryIntervalFn: func(int64) int64 { return plan.SubqueryStep.Milliseconds() },
		EnableAtModifier:         true, EnableNegativeOffset: true,
	})
	return s
}

// evaluate runs a query. With carve, the parts of it that have a plan reach the engine ready made.
func (s *stock) evaluate(ctx context.Context, r *read, text string, at span, carve bool) (parser.Value, annotations.Annotations, error) {
	source := &source{stock: s, read: r, ctx: ctx}
	defer source.leave()
	options := promql.NewPrometheusQueryOpts(false, at.lookback, nil)
	var q promql.Query
	var err error
	if at.step == 0 {
		q, err = s.engine.NewInstantQuery(ctx, source, options, text, at.start)
	} else {
		q, err = s.engine.NewRangeQuery(ctx, source, options, text, at.start, at.end, at.step)
	}
	if err != nil {
		return nil, nil, failure{ErrBadQuery, err}
	}
	statement := q.Statement().(*parser.EvalStmt)
	var subqueries float64
	source.steps, subqueries = steps(statement.Expr, at.end.Sub(at.start).Seconds(), at.step)
	if subqueries > maxSubquerySteps {
		return nil, nil, budget.Exceeded("subquery_steps", "its subqueries have %.0f steps, and the most is %d; give them a longer step", subqueries, maxSubquerySteps)
	}
	if err := source.reserve(0, int64(subqueries), subqueries*float64(at.grid().Count)); err != nil {
		return nil, nil, err
	}
	if r.stats.Path = Raw; carve {
		plan.Carve(&statement.Expr, at.grid(), func(part *parser.Expr, p *plan.Plan, g kernel.Grid) {
			r.stats.Path, *part = Mixed, source.standIn(*part, p, g, at.lookback)
		})
	}
	// The query is not closed, which would hand its result to the next one.
	result := q.Exec(ctx)
	switch _, tooLarge := errors.AsType[promql.ErrTooManySamples](result.Err); {
	case source.err != nil:
		return nil, nil, source.err
	case tooLarge:
		return nil, nil, budget.Exceeded(budget.QueryMemory, "it would hold more than %d samples at once; select fewer series, aggregate, or use a longer step", s.maxSamples)
	case result.Err != nil:
		return nil, nil, failure{ErrExecution, result.Err}
	}
	return result.Value, result.Warnings, nil
}

// steps returns the most steps at which any part of n is evaluated, and the sum over its subqueries.
func steps(n parser.Node, seconds float64, step time.Duration) (most, subqueries float64) {
	q, isSubquery := n.(*parser.SubqueryExpr)
	if isSubquery {
		seconds, step = seconds+q.Range.Seconds(), cmp.Or(q.Step, plan.SubqueryStep)
	}
	if most = 1; step > 0 {
		most += seconds / step.Seconds()
	}
	if isSubquery {
		subqueries = most
	}
	for child := range parser.ChildrenIter(n) {
		m, s := steps(child, seconds, step)
		most, subqueries = max(most, m), subqueries+s
	}
	return most, subqueries
}
