package query

import (
	"cmp"
	"context"
	"time"

	"github.com/harborlight/tidemark/internal/query/probe"
	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/tenant"
)

// maxPrefetchPoints bounds what a View reads ahead, and so what is wasted if that fails.
const maxPrefetchPoints = 1_000_000

// View is a tenant's data as of one moment, or later. Any number of queries may share it.
type View struct {
	tenant      *tenant.Tenant
	readIndexes *probe.Result

	at         time.Time
	prefetched map[*Prepared][][][]byte
	watermark  int64
}

// View is for a series of background queries, such as the rules of a group. It
// probes once for them all. For the small ones among those that are going to be
// evaluated at the given time, it also reads ahead, with one call to each node:
// a call costs several times as much as the reading of a typical rule.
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

	grid := span{start: at, end: at}.grid()
	var chosen []*Prepared
	var tasks []scan.Task
	var points int64
	for _, p := range upcoming {
		if last := p.points.Load(); p.plan != nil && p.plan.Fits(grid) && last < maxPrefetchPoints/2-points {
			chosen = append(chosen, p)
			points += last
			tasks = append(tasks, tasksOf(p.plan, grid, defaultLookback)...)
		}
	}
	if len(chosen) < 2 {
		return v, nil
	}
	var results [][][]byte
	coverage, _, err := e.run(ctx, id, Options{Background: true, View: v}, func(ctx context.Context, r *read) (err error) {
		r.maxPoints = min(maxPrefetchPoints, cmp.Or(r.maxPoints, maxPrefetchPoints))
		results, err = r.fetch(ctx, tasks)
		return err
	})
	// Whatever went wrong, each query will find out for itself whether it is to blame.
	if err == nil && coverage.Complete {
		v.prefetched = make(map[*Prepared][][][]byte, len(chosen))
		v.watermark = coverage.Watermark
		for _, p := range chosen {
			n := p.plan.Leaves()
			v.prefetched[p] = results[:n]
			results = results[n:]
		}
	}
	return v, nil
}

// prefetchedResults returns the results of a plan's scans, if the read's view has them.
func (r *read) prefetchedResults(p *Prepared, s span) ([][][]byte, bool) {
	v := r.options.View
	if v == nil || v.tenant != r.tenant || s != (span{start: v.at, end: v.at, lookback: defaultLookback}) {
		return nil, false
	}
	results, ok := v.prefetched[p]
	if ok {
		r.fetched = true
		r.coverage.Watermark = v.watermark
	}
	return results, ok
}
