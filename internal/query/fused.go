package query

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/plan"
	"github.com/harborlight/tidemark/internal/query/scan"
)

// evaluatePlan answers a query without Prometheus's engine.
func (r *read) evaluatePlan(ctx context.Context, p *Prepared, s span) (_ parser.Value, _ annotations.Annotations, err error) {
	g := s.grid()
	results, ok := r.readAhead(p, s)
	if !ok {
		results, err = r.fetch(ctx, tasksOf(p.plan, g, s.lookback))
		if err != nil {
			p.points.Store(math.MaxInt64)
			return nil, nil, err
		}
		p.points.Store(r.stats.Points)
	}
	rows, warnings, err := r.finishPlan(ctx, p.plan, g, results)
	if err != nil {
		return nil, nil, err
	}
	if s.step == 0 {
		vector := make(promql.Vector, len(rows))
		for i, row := range rows {
			vector[i] = promql.Sample{Metric: row.Labels.Prometheus(), T: g.Start, F: row.Values[0]}
		}
		return vector, warnings, nil
	}
	matrix, err := r.matrix(kernel.Sorted(rows), g)
	return matrix, warnings, err
}

func (r *read) matrix(rows []kernel.Row, g kernel.Grid) (promql.Matrix, error) {
	const bytesPerPoint = 16
	total := 0
	for _, row := range rows {
		for _, v := range row.Values {
			if kernel.Present(v) {
				total++
			}
		}
	}
	if err := r.lease.Grow(int64(total) * bytesPerPoint); err != nil {
		return nil, err
	}
	matrix := make(promql.Matrix, len(rows))
	free := make([]promql.FPoint, total)
	for i, row := range rows {
		n := 0
		for step, v := range row.Values {
			if kernel.Present(v) {
				free[n] = promql.FPoint{T: g.At(step), F: v}
				n++
			}
		}
		matrix[i] = promql.Series{Metric: row.Labels.Prometheus(), Floats: free[:n:n]}
		free = free[n:]
	}
	return matrix, nil
}

func tasksOf(p *plan.Plan, g kernel.Grid, lookback time.Duration) []scan.Task {
	scans := p.Scans(g, lookback)
	tasks := make([]scan.Task, len(scans))
	for i := range scans {
		s := &scans[i]
		tasks[i] = scan.Task{Kind: scan.Pipeline, Matchers: s.Matchers, Pipeline: &s.Pipeline}
		tasks[i].MinT, tasks[i].MaxT = s.Pipeline.Window.Span(s.Pipeline.Grid)
	}
	return tasks
}

func (r *read) finishPlan(ctx context.Context, p *plan.Plan, g kernel.Grid, results [][][]byte) ([]kernel.Row, annotations.Annotations, error) {
	rows, warnings, err := p.Evaluate(ctx, plan.Input{Grid: g, Results: results, Grow: r.lease.Grow})
	switch {
	case errors.Is(err, plan.ErrSameLabels):
		err = failure{ErrExecution, err}
	case errors.Is(err, codec.ErrMalformed):
		err = failure{ErrUnavailable, err}
	}
	return rows, warnings, err
}
