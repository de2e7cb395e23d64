package query

import (
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/plan"
	"github.com/harborlight/tidemark/internal/query/resultcache"
	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/shard"
)

const (
	// maxCachedStep leaves out the queries that may read downsampled points, which are cheap already.
	maxCachedStep = 15 * time.Minute
	// firstLookBack is the time over which a query without an entry asks how late the tenant has been writing.
	firstLookBack = 15 * time.Second
	// expiryMargin keeps the cache away from points that are about to expire on any node's clock.
	expiryMargin = time.Hour
)

// worthCaching judges an answer by the points that it took and the values that it has. If the points are few, or hardly
// more than the values, then most of its cost is in calls or in writing it out, which reuse does not save.
func worthCaching(points, values int64) bool { return points >= max(50_000, 4*values) }

// cacheKey is false if the query may neither use the cache nor add to it.
func (r *read) cacheKey(p *Prepared, s span) (resultcache.Key, bool) {
	t := r.tenant
	if s.step == 0 || s.step > maxCachedStep {
		return resultcache.Key{}, false
	}
	if minT, _ := p.plan.Span(s.grid(), s.lookback); !r.mayKeep(minT) {
		return resultcache.Key{}, false
	}
	return resultcache.Key{
		Tenant: t.ID, Generation: t.Generation, ShardSize: t.Layout.ShardSize(), Revision: t.Revision,
		Expr: p.text, Filter: r.options.Filter.String(), Step: s.step, Lookback: s.lookback,
	}, true
}

// mayKeep reports whether what is made of the points from minT on may be kept for a refresh, or taken from an earlier one.
func (r *read) mayKeep(minT int64) bool {
	if o := r.options; r.tenant == nil || o.NoCache || o.Background || o.Outlook != nil {
		return false
	}
	expiring := r.cfg.Clock.Now().Add(expiryMargin - r.tenant.Settings.Retention())
	return minT > expiring.UnixMilli() && !r.mayHaveOldRetention()
}

// standingRevision returns the Revision of a request for some tasks.
func (r *read) standingRevision(tasks []scan.Task) *uint64 {
	if len(tasks) == 0 || slices.ContainsFunc(tasks, func(t scan.Task) bool { return !r.mayKeep(t.MinT) }) {
		return nil
	}
	return &r.tenant.Revision
}

// evaluateCached is evaluatePlan for a range query that takes what steps it can from an earlier answer. If those
// prove to have changed, it evaluates them all after all.
func (r *read) evaluateCached(ctx context.Context, key resultcache.Key, p *plan.Plan, s span, a *Answer) error {
	r.changes = shard.NoChanges()
	r.changesSince = r.cfg.Clock.Now().Add(-firstLookBack).UnixMilli()
	old := r.cache.Get(key)
	if old != nil {
		r.changesSince = old.Time
		done, err := r.evaluateNewest(ctx, key, old, p, s, a)
		if done || err != nil {
			return err
		}
	}
	return r.runPlan(ctx, p, s, func(ctx context.Context, out plan.Output) (err error) {
		out.Rows, err = kernel.Sorted(ctx, out.Rows)
		if err != nil {
			return err
		}
		if r.worthCaching(r.stats.Points, int64(len(out.Rows))*int64(s.grid().Count)) {
			err = r.keep(ctx, key, s.grid(), out)
		} else if old != nil {
			r.cache.Put(key, nil)
		}
		if err != nil {
			return err
		}
		return r.setAnswer(ctx, s, out, a)
	})
}

// evaluateNewest evaluates only the steps that an entry lacks, or that may have changed. It is not done if the entry
// was of no use.
func (r *read) evaluateNewest(ctx context.Context, key resultcache.Key, old *resultcache.Entry, p *plan.Plan, s span, a *Answer) (done bool, _ error) {
	g := s.grid()
	reused := kernel.Grid{Start: g.Start, Step: g.Step, Count: old.Reusable(g)}
	newest := s
	newest.start = time.UnixMilli(g.At(reused.Count))
	if !p.Fits(reused) || !p.Fits(newest.grid()) {
		return false, nil
	}
	_, reusedMaxT := p.Span(reused, s.lookback)
	if reusedMaxT >= old.Settled {
		return false, nil // The expression looks ahead of its steps.
	}
	err := r.runPlan(ctx, p, newest, func(ctx context.Context, out plan.Output) (err error) {
		done = r.coverage.Complete && reusedMaxT < r.changes.From && old.AnnotationsAreAmong(out.Annotations)
		r.metrics.observeReuse(done)
		if !done {
			// The same series and points must not count against the tenant's limits twice.
			r.stats.Series = 0
			r.stats.Points = 0
			return nil
		}
		r.stats.ReusedSteps = reused.Count
		for _, t := range tasksOf(p, reused, s.lookback) {
			r.noteRange(ctx, &t)
		}
		out.Rows, err = r.splice(ctx, old, g, reused.Count, out.Rows)
		if err != nil {
			return err
		}
		if err := r.keep(ctx, key, g, out); err != nil {
			return err
		}
		return r.setAnswer(ctx, s, out, a)
	})
	return done, err
}

func (r *read) splice(ctx context.Context, old *resultcache.Entry, g kernel.Grid, reused int, newest []kernel.Row) ([]kernel.Row, error) {
	if err := r.lease.Grow(8 * int64(old.Rows()+len(newest)) * int64(g.Count)); err != nil {
		return nil, err
	}
	newest, err := kernel.Sorted(ctx, newest)
	if err != nil {
		return nil, err
	}
	return old.Splice(ctx, g, reused, newest)
}

// keep makes an answer the key's entry if it is complete, exact and undisputed, and otherwise leaves the key with none.
// One that a recovery may have left short is not kept, since the next would read only its newest steps, and not learn of that.
// A subquery can be estimated whatever the query's own step.
func (r *read) keep(ctx context.Context, key resultcache.Key, g kernel.Grid, out plan.Output) error {
	if !r.coverage.Complete || len(r.recoveries) > 0 || r.coverage.Downsampled || r.coverage.DisputedLabel != "" || r.coverage.MayOverlap || r.changes.Until <= 0 {
		r.cache.Put(key, nil)
		return nil
	}
	e, err := resultcache.NewEntry(ctx, g, out.Rows, out.Annotations)
	if err != nil {
		return err
	}
	// The tenant is expected to go on writing as late as it has been.
	e.Time = r.changes.Until
	e.Settled = math.MinInt64
	if r.changes.From > math.MinInt64 {
		e.Settled = e.Time - (r.changesSince - r.changes.From)
	}
	key.Expr = strings.Clone(key.Expr) // It may be a small part of a large request.
	r.cache.Put(key, e)
	return nil
}
