package query

import (
	"context"
	"errors"
	"maps"
	"math"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/plan"
	"github.com/harborlight/tidemark/internal/query/scan"
)

// evaluatePlan answers a query without Prometheus's engine.
func (r *read) evaluatePlan(ctx context.Context, p *Prepared, s span, a *Answer) (err error) {
	if !r.evaluateGuard(ctx, p, s, a) {
		err = r.evaluateWholePlan(ctx, p, s, a)
		p.shortcut.noteWhole(s.end, err)
	}
	if err != nil {
		p.points.Store(math.MaxInt64)
		return err
	}
	p.points.Store(r.stats.Points)
	r.stats.Path = a.Stats.Path
	return nil
}

func (r *read) evaluateWholePlan(ctx context.Context, p *Prepared, s span, a *Answer) (err error) {
	evaluate := func(variant *plan.Plan) error {
		if key, ok := r.cacheKey(p, s); ok {
			return r.evaluateCached(ctx, key, variant, s, a)
		}
		return r.runPlan(ctx, variant, s, func(ctx context.Context, out plan.Output) error { return r.setAnswer(ctx, s, out, a) })
	}
	// Whoever gives an outlook must hear of every lagging series that the expression's own selectors match.
	if narrowed := p.plan.Narrowed(r.replicaLabel()); narrowed == nil || r.options.Outlook != nil || r.joinsTags {
		err = evaluate(p.plan.PushedDown())
	} else if err = evaluate(narrowed); errors.Is(err, plan.ErrKeysRepeat) || isOverCount(err) {
		r.forgetCounts()
		err = evaluate(p.plan.PushedDown())
	}
	return err
}

// forgetCounts is for a read that starts over. The limits are for one reading of the series.
func (r *read) forgetCounts() {
	r.stats.Series, r.stats.Points, r.stats.KeptPoints, r.moved = 0, 0, 0, 0
}

// isOverCount reports whether a narrowed plan may have met a limit only because it has some series or matchers twice.
func isOverCount(err error) bool {
	excess, ok := errors.AsType[*budget.Excess](err)
	return ok && (excess.Limit == "max_query_series" || excess.Limit == "regex_size")
}

// runPlan has the nodes do their part of a plan. It then does the rest on a core, where it also calls use.
func (r *read) runPlan(ctx context.Context, p *plan.Plan, s span, use func(context.Context, plan.Output) error) error {
	results, err := r.fetch(ctx, tasksOf(p, s.grid(), s.lookback))
	if err != nil {
		return err
	}
	return r.onCore(ctx, expectedTurns(p), func(ctx context.Context) error {
		out, err := r.finishPlan(ctx, p, s.grid(), s.lookback, results)
		if err != nil {
			return err
		}
		return use(ctx, out)
	})
}

// setAnswer sets an answer's value, warnings and path. It runs on a core.
func (r *read) setAnswer(ctx context.Context, s span, out plan.Output, a *Answer) (err error) {
	g := s.grid()
	if err := r.reserveLabels(out.Rows); err != nil {
		return err
	}
	a.Warnings = out.Annotations
	a.Stats.Path = Fused
	if out.Gathered || r.split {
		a.Stats.Path = Gathered
	}
	if out.SortedAt != nil && !s.start.Equal(s.end) {
		a.Warnings = maps.Clone(a.Warnings) // The cache may have them too.
		a.Warnings.Add(annotations.NewSortInRangeQueryWarning(*out.SortedAt))
	}
	switch {
	case s.step != 0:
		a.Value, err = r.matrix(ctx, out.Rows, g)
	case out.IsScalar:
		a.Value = promql.Scalar{T: g.Start, V: out.Rows[0].Values[0]}
	default:
		a.Value, err = vector(ctx, out.Rows, g)
	}
	return err
}

// onCore runs this node's own part of the query in turns with other tenants' work.
func (r *read) onCore(ctx context.Context, turns int, f func(context.Context) error) error {
	q := scan.Request{Tenant: r.id, Background: r.options.Background, MaxWork: r.maxWork, Outlook: r.options.Outlook}
	return r.server.OnCore(ctx, q, turns, f)
}

// reserveLabels accounts for the answer's copy of the rows' labels, and for writing them out: several
// series are turned into JSON at once, in which a byte may take six, and that text is copied once.
func (r *read) reserveLabels(rows []kernel.Row) error {
	const bytesPerSeries, seriesAtOnce, jsonGrowth = 64, 12, 12
	total, longest := 0, 0
	for _, row := range rows {
		total += len(row.Labels)
		longest = max(longest, len(row.Labels))
	}
	return r.lease.Grow(int64(bytesPerSeries*len(rows) + total + jsonGrowth*min(total, seriesAtOnce*longest)))
}

func vector(ctx context.Context, rows []kernel.Row, g kernel.Grid) (promql.Vector, error) {
	vector := make(promql.Vector, len(rows))
	for i, row := range rows {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		vector[i] = promql.Sample{Metric: row.Labels.Prometheus(), T: g.Start, F: row.Values[0]}
	}
	return vector, nil
}

func (r *read) matrix(ctx context.Context, rows []kernel.Row, g kernel.Grid) (promql.Matrix, error) {
	const bytesPerPoint = 16
	rows, err := kernel.Sorted(ctx, rows)
	if err != nil {
		return nil, err
	}
	total := 0
	for _, row := range rows {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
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
		if err := ctx.Err(); err != nil {
			return nil, err
		}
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
		tasks[i] = taskOf(&scans[i])
	}
	return tasks
}

func taskOf(s *plan.Scan) scan.Task {
	t := scan.Task{Kind: scan.Pipeline, Matchers: s.Matchers, Pipeline: &s.Pipeline, DeferAbove: s.DeferAbove}
	if len(s.KeysOn) > 0 {
		t = scan.Task{Kind: scan.Keys, Matchers: s.Matchers, KeysOn: s.KeysOn}
	}
	t.MinT, t.MaxT = s.Pipeline.Span(s.Pipeline.Grid)
	return t
}

// coordinator implements plan.Coordinator.
type coordinator struct{ *read }

func (c coordinator) Grow(bytes int64) error        { return c.lease.Grow(bytes) }
func (c coordinator) ReserveResult(bytes int) error { return c.lease.Grow(int64(bytes)) }

func (c coordinator) Rescan(ctx context.Context, s plan.Scan, selected int) ([][]byte, error) {
	// The same series must not count against the tenant's limit twice.
	c.stats.Series = max(0, c.stats.Series-int64(selected))
	var results [][][]byte
	err := scan.OffCore(ctx, func(ctx context.Context) (err error) {
		results, err = c.fetch(ctx, []scan.Task{taskOf(&s)})
		return err
	})
	if err != nil {
		return nil, err
	}
	return results[0], nil
}

func (coordinator) Workers(ctx context.Context, milliseconds int) int {
	return scan.Workers(ctx, milliseconds)
}

func (coordinator) Parallel(ctx context.Context, workers, milliseconds int, f func(context.Context, int) error) error {
	return scan.Parallel(ctx, workers, milliseconds, f)
}

// expectedTurns is what to tell onCore of a plan. Compiling a large pattern cannot pause.
func expectedTurns(p *plan.Plan) int {
	if p.RegexSize() > regex.Small {
		return scan.UninterruptedTurns
	}
	return 0
}

// finishPlan evaluates a plan, given the results of its scans. It runs on a core.
func (r *read) finishPlan(ctx context.Context, p *plan.Plan, g kernel.Grid, lookback time.Duration, results [][][]byte) (plan.Output, error) {
	out, err := p.Evaluate(ctx, plan.Input{Grid: g, Lookback: lookback, Results: results, Coordinator: coordinator{r}})
	switch {
	case errors.Is(err, plan.ErrSameLabels):
		err = failure{ErrExecution, err}
	case errors.Is(err, codec.ErrMalformed):
		err = failure{ErrUnavailable, err}
	}
	return out, err
}
