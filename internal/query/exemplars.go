package query

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/ctxsort"
	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/tenant"
)

// ExemplarStore keeps the tenants' exemplars. *exemplars.Service is one.
type ExemplarStore interface {
	Lookup(ctx context.Context, t *tenant.Tenant, metrics []string, minT, maxT int64) (found []model.Exemplar, complete bool)
}

// Exemplars lists the exemplars of the series that a search selects, by series and then by time. The list has no
// watermark.
func (e *Engine) Exemplars(ctx context.Context, tenant string, s Search, o Options) (*List[model.Exemplar], error) {
	l := &List[model.Exemplar]{}
	var err error
	if s.Selectors, err = o.Filter.Narrow(s.Selectors); err != nil {
		return nil, err
	}
	l.Coverage, _, err = e.run(ctx, tenant, o, func(ctx context.Context, r *read) error {
		r.fetched = true
		if e.cfg.Copies != nil && e.cfg.Copies.IsStandby(tenant) {
			r.uncopied = "incomplete: this cluster is a standby, and copies no exemplars"
		}
		if r.tenant == nil || len(s.Selectors) == 0 {
			return nil
		}
		// A lookup may copy all the tenant's exemplars several times before the lease hears of them.
		r.leaveAdmission()
		leave, err := r.wait(ctx, r.queues.perTenant, scheduler.Claim{
			Flow: scheduler.Flow{Group: exemplarGroup}, Limit: 1, MaxWait: scheduler.MaxQueryWait, Interactive: true,
		})
		if err != nil {
			return err
		}
		defer leave()
		r.confirmRetention(ctx, s.MinT)
		r.noteExpiry(s.MinT)
		oldest := r.cutoff()
		found, complete := e.cfg.Exemplars.Lookup(ctx, r.tenant, metricsOf(s.Selectors), max(s.MinT, oldest), s.MaxT)
		if !complete {
			r.markMissing(r.tenant.Layout.First())
		}
		return r.onCore(ctx, 0, func(ctx context.Context) (err error) {
			l.Items, err = r.selectExemplars(ctx, found, regex.NewSelectors(s.Selectors))
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	return l, nil
}

// metricsOf returns the metrics that some selectors name, or nil if any of them may select others.
func metricsOf(selectors [][]*labels.Matcher) (metrics []string) {
	for _, matchers := range selectors {
		i := slices.IndexFunc(matchers, func(m *labels.Matcher) bool { return m.Name == model.MetricName && m.Type == labels.MatchEqual })
		if i < 0 {
			return nil
		}
		metrics = append(metrics, matchers[i].Value)
	}
	return metrics
}

func (r *read) selectExemplars(ctx context.Context, found []model.Exemplar, selectors regex.Selectors) ([]model.Exemplar, error) {
	const bytesPerExemplar = 128
	selected := found[:0]
	for _, e := range found {
		matched, err := selectors.Match(ctx, e.Series.Get)
		if err := cmp.Or(err, ctx.Err(), r.lease.Grow(int64(bytesPerExemplar+len(e.Series)+len(e.Labels)))); err != nil {
			return nil, err
		}
		if matched {
			selected = append(selected, e)
		}
	}
	return selected, ctxsort.Func(ctx, selected, func(a, b model.Exemplar) int {
		return cmp.Or(a.Series.Compare(b.Series), cmp.Compare(a.T, b.T), a.Labels.Compare(b.Labels))
	})
}
