package query

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/probe"
	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/tenant"
)

// maxPrefetchPoints bounds what a View reads, and so what is wasted if that fails.
const maxPrefetchPoints = 1_000_000

// View is a tenant's data as of one moment, or later. Any number of queries may share it.
type View struct {
	tenant      *tenant.Tenant
	readIndexes *probe.Result

	at time.Time
	mu sync.Mutex
	// prefetched holds each answer until it is asked for, since its caller will own it.
	prefetched map[*Prepared]*Answer
}

// View is for a series of background queries, such as the rules of a group. It probes once for them all. It also
// evaluates the small ones among the upcoming queries, at the given time, as if they were one query. A typical rule
// reads a few series, which costs far less than the calls, timers and turns that a query of its own would need.
func (e *Engine) View(ctx context.Context, id string, at time.Time, upcoming []*Prepared) (*View, error) {
	v := &View{at: time.UnixMilli(at.UnixMilli())}
	t, ok := e.cfg.Catalog.Tenant(id)
	if !ok {
		return v, nil
	}
	readIndexes, err := e.prober.Probe(ctx, t.Layout.Partitions())
	if err != nil {
		return nil, err
	}
	v.tenant, v.readIndexes = t, readIndexes

	s := span{start: v.at, end: v.at, lookback: defaultLookback}
	grid := s.grid()
	var chosen []*Prepared
	var tasks []scan.Task
	var points int64
	for _, p := range upcoming {
		if last := p.points.Load(); p.isSmall(grid) && last < maxPrefetchPoints/2-points {
			chosen = append(chosen, p)
			points += last
			tasks = append(tasks, tasksOf(p.plan, grid, defaultLookback)...)
		}
	}
	if len(chosen) < 2 {
		return v, nil
	}
	var answers map[*Prepared]*Answer
	coverage, _, err := e.run(ctx, id, Options{Background: true, View: v}, func(ctx context.Context, r *read) error {
		r.maxPoints = min(maxPrefetchPoints, cmp.Or(r.maxPoints, maxPrefetchPoints))
		results, err := r.fetch(ctx, tasks)
		if err != nil {
			return err
		}
		answers, err = r.finishPlans(ctx, chosen, s, results)
		return err
	})
	// Whatever went wrong, each query will find out for itself whether it is to blame.
	if err == nil && coverage.Complete {
		v.prefetched = answers
		for _, a := range answers {
			a.Coverage = coverage
		}
	}
	return v, nil
}

// isSmall reports whether the coordinator's part of the query can share a turn with others.
func (p *Prepared) isSmall(g kernel.Grid) bool {
	return p.plan != nil && p.plan.Fits(g) && p.plan.RegexSize() <= regex.Small
}

// finishPlans evaluates some plans, given the results of all their scans in order. One that fails gets no answer.
func (r *read) finishPlans(ctx context.Context, queries []*Prepared, s span, results [][][]byte) (map[*Prepared]*Answer, error) {
	answers := make(map[*Prepared]*Answer, len(queries))
	err := r.onCore(ctx, 0, func(ctx context.Context) error {
		for _, p := range queries {
			a := &Answer{}
			out, err := r.finishPlan(ctx, p.plan, s.grid(), s.lookback, results[:p.plan.Leaves()])
			if err == nil {
				err = r.setAnswer(ctx, s, out, a)
			}
			if err != nil {
				p.points.Store(math.MaxInt64)
			} else {
				answers[p] = a
			}
			results = results[p.plan.Leaves():]
			if err := ctx.Err(); err != nil {
				return err
			}
		}
		return nil
	})
	return answers, err
}

// take returns the answer that the view has for a query, or nil. The view may be nil too.
func (v *View) take(tenant string, p *Prepared, s span) *Answer {
	if v == nil || v.tenant == nil || v.tenant.ID != tenant || s != (span{start: v.at, end: v.at, lookback: defaultLookback}) {
		return nil
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	a := v.prefetched[p]
	delete(v.prefetched, p)
	return a
}
