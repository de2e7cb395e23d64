package query

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/plan"
	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/tenant"
)

// maxBatchPoints bounds what a batch reads, and so what is wasted if it fails.
const maxBatchPoints = 1_000_000

// A Request is one query of a batch. Without a Step it is an instant query, whose Start and End are the same.
type Request struct {
	Expr       *Prepared
	Start, End time.Time
	Step       time.Duration
}

// batched is a request that a batch has taken on.
type batched struct {
	expr *Prepared
	// plan is that of the expression, or of a guard.
	plan *plan.Plan
	span span
	// place is that of the request, and of its answer.
	place int
	// searches counts the tasks that follow those of its plan, and look for deltas that it would record.
	searches int
}

// EvaluateBatch evaluates the small ones among some queries as if they were one. A typical rule reads a few series,
// which costs far less than the calls, timers and turns that a query of its own would need.
//
// It returns a complete answer or nil for each request. Whatever went wrong, a query that is then evaluated
// by itself will find out whether it is to blame.
func (e *Engine) EvaluateBatch(ctx context.Context, id string, requests []Request, o Options) []*Answer {
	none := make([]*Answer, len(requests))
	var keys tenant.TagKeys
	if t, ok := e.cfg.Catalog.Tenant(id); ok {
		keys = t.TagKeys
	}
	queries, tasks := chooseBatch(requests, keys, &o)
	if len(queries) == 0 {
		return none
	}
	var answers []*Answer
	coverage, _, err := e.run(ctx, id, o, func(ctx context.Context, r *read) error {
		if r.tagKeys(ctx).Len() > keys.Len() {
			return errors.New("the tenant has new keys of tags")
		}
		r.maxPoints = min(maxBatchPoints, cmp.Or(r.maxPoints, maxBatchPoints))
		r.laggingByTask = o.Outlook != nil
		results, lagging, err := r.fetchWithLagging(ctx, tasks)
		if err != nil {
			return err
		}
		answers = make([]*Answer, len(requests))
		return r.onCore(ctx, 0, func(ctx context.Context) error { return r.finishBatch(ctx, queries, results, lagging, answers) })
	})
	if err != nil || !coverage.Complete {
		return none
	}
	for _, a := range answers {
		if a != nil {
			coverage.Lagging = a.Lagging
			a.Coverage = coverage
		}
	}
	return answers
}

// chooseBatch returns the requests that are expected to fit in a batch, and all their scans in order.
func chooseBatch(requests []Request, keys tenant.TagKeys, o *Options) (queries []batched, tasks []scan.Task) {
	room := int64(maxBatchPoints / 2)
	queries, tasks = make([]batched, 0, len(requests)), make([]scan.Task, 0, 2*len(requests))
	for i, q := range requests {
		s := span{start: time.UnixMilli(q.Start.UnixMilli()), end: time.UnixMilli(q.End.UnixMilli()), step: q.Step, lookback: defaultLookback}
		grid := s.grid()
		steps := int64(grid.Count)
		guard, isDue := q.Expr.shortcut.next(o, s.end)
		if points := q.Expr.points.Load(); !isDue && q.Expr.isSmall(grid) && !q.Expr.mayBeRewritten() && !q.Expr.namesAny(keys) && points < room/steps {
			room -= points * steps
			searches := q.Expr.recording.searches(s)
			p := cmp.Or(guard, q.Expr.plan)
			queries = append(queries, batched{expr: q.Expr, plan: p, span: s, place: i, searches: len(searches)})
			tasks = append(tasks, tasksOf(p, grid, s.lookback)...)
			tasks = append(tasks, searches...)
		}
	}
	return queries, tasks
}

// mayBeRewritten reports whether the expression is likely to need another plan because of deltas.
func (p *Prepared) mayBeRewritten() bool { return p.hasCounterSubquery || p.metDeltas.Load() }

// isSmall reports whether the coordinator's part of the query can share a turn with others.
func (p *Prepared) isSmall(g kernel.Grid) bool {
	return p.plan != nil && p.plan.Fits(g) && p.plan.RegexSize() <= regex.Small
}

// finishBatch evaluates the queries' plans, given what the nodes said of all their scans. One that fails gets no answer.
func (r *read) finishBatch(ctx context.Context, queries []batched, results, lagging [][][]byte, answers []*Answer) error {
	from := 0
	for _, q := range queries {
		to := from + q.plan.Leaves()
		if slices.ContainsFunc(results[to:to+q.searches], isFound) || len(r.samplingsOf(q.expr.ratedMetrics)) > 0 {
			from = to + q.searches
			continue
		}
		// A join may call the nodes again, which adds to the lagging series.
		r.coverage.Lagging = nil
		if r.laggingByTask {
			if err := r.noteLagging(lagging[from:to]); err != nil {
				return err
			}
		}
		a := &Answer{}
		out, err := r.finishPlan(ctx, q.plan, q.span.grid(), q.span.lookback, results[from:to])
		if err == nil {
			err = r.setAnswer(ctx, q.span, out, a)
		}
		switch {
		case q.plan != q.expr.plan && (err != nil || len(out.Rows) > 0):
			q.expr.shortcut.noteMiss(q.plan, q.span.end)
		case err != nil:
			q.expr.points.Store(math.MaxInt64)
		default:
			a.Lagging = r.coverage.Lagging
			answers[q.place] = a
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		from = to + q.searches
	}
	return nil
}
