package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A read of several tenants has none of its own. Whenever it fetches, it makes an ordinary read of each tenant, within
// that tenant's limits, and labels the series. An expression may combine any of them, so no part of it is left to the nodes.

const (
	// tenantLabel says whose a series is. If the series has that label itself, it is kept as originalTenantLabel.
	tenantLabel, originalTenantLabel = "__tenant_id__", "original___tenant_id__"
)

// fetchAcrossTenants is fetch for a read of several tenants. Its coverage is the worst of theirs.
func (r *read) fetchAcrossTenants(ctx context.Context, tasks []scan.Task) ([][][]byte, error) {
	if slices.ContainsFunc(tasks, func(t scan.Task) bool { return t.Kind == scan.Pipeline }) {
		return nil, kernel.ErrNeedsEngine
	}
	r.leaveAdmission() // The tenants' reads wait in the same queue.
	if !r.fetched {
		r.coverage = Coverage{Complete: true, Watermark: math.MaxInt64}
	}
	r.fetched, r.refines = true, false
	results := make([][][]byte, len(tasks))
	for _, id := range tenant.Split(r.id) {
		var own [][][]byte
		exists := false
		o := Options{Filter: r.options.Filter, Raw: true}
		coverage, stats, err := r.run(ctx, id, o, func(ctx context.Context, part *read) (err error) {
			exists = part.tenant != nil
			own, err = part.fetchLabelled(ctx, tasks, r.lease.Grow)
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("tenant %s: %w", id, err)
		}
		if exists || !coverage.Complete {
			r.coverage.include(coverage)
		}
		r.stats.Series, r.stats.Points = r.stats.Series+stats.Series, r.stats.Points+stats.Points
		for i := range own {
			results[i] = append(results[i], own[i]...)
		}
	}
	if r.coverage.Watermark == math.MaxInt64 {
		r.coverage.Watermark = 0
	}
	return results, nil
}

// include makes c say all that another coverage warns of.
func (c *Coverage) include(other Coverage) {
	union := func(a, b []model.Partition) []model.Partition {
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
	}
	c.Complete, c.Lost, c.Watermark = c.Complete && other.Complete, c.Lost || other.Lost, min(c.Watermark, other.Watermark)
	c.Missing, c.Unreadable = union(c.Missing, other.Missing), union(c.Unreadable, other.Unreadable)
	c.Recovered, c.RecoveredAt = union(c.Recovered, other.Recovered), max(c.RecoveredAt, other.RecoveredAt)
	c.ExpiredUntil, c.DisputedLabel = max(c.ExpiredUntil, other.ExpiredUntil), cmp.Or(c.DisputedLabel, other.DisputedLabel)
	c.Rejection, c.Notice = cmp.Or(c.Rejection, other.Rejection), cmp.Or(c.Notice, other.Notice)
}

// fetchLabelled is fetch as if the tenant's series had tenantLabel. It tells grow of the memory of the results.
func (r *read) fetchLabelled(ctx context.Context, tasks []scan.Task, grow func(int64) error) ([][][]byte, error) {
	isOnTenant := func(m *labels.Matcher) bool { return m.Name == tenantLabel }
	if slices.ContainsFunc(slices.Concat(r.options.Filter.parts...), isOnTenant) {
		return nil, failure{ErrBadQuery, fmt.Errorf("a filter cannot name %s; name the tenants in X-Scope-OrgID", tenantLabel)}
	}
	var own []scan.Task
	var places []int
	for i, t := range tasks {
		if slices.ContainsFunc(t.Matchers, func(m *labels.Matcher) bool { return isOnTenant(m) && !m.Matches(r.id) }) {
			continue
		}
		t.Matchers = slices.DeleteFunc(slices.Clone(t.Matchers), isOnTenant)
		switch t.Label {
		case tenantLabel:
			t.Label, t.Limit = model.MetricName, 1 // Any series shows that the tenant is among the values.
		case originalTenantLabel:
			t.Label = tenantLabel
		}
		own, places = append(own, t), append(places, i)
	}
	fetched, err := r.fetch(ctx, own)
	if err != nil {
		return nil, err
	}
	results := make([][][]byte, len(tasks))
	return results, r.onCore(ctx, 0, func(ctx context.Context) error {
		for n, i := range places {
			for _, result := range fetched[n] {
				labelled, err := labelResult(ctx, &tasks[i], result, r.id, grow)
				if err != nil {
					return err
				}
				results[i] = append(results[i], labelled)
			}
		}
		return nil
	})
}

// labelResult returns a copy of one node's result, as if its series had tenantLabel.
func labelResult(ctx context.Context, t *scan.Task, result []byte, id string, grow func(int64) error) (list []byte, _ error) {
	if err := grow(int64(len(result))); err != nil || len(result) == 0 {
		return nil, err
	}
	label := func(series model.Labels) (model.Labels, error) {
		ls := series.Prometheus()
		ls = labels.NewBuilder(ls).Set(originalTenantLabel, ls.Get(tenantLabel)).Set(tenantLabel, id).Labels()
		return model.FromPrometheus(ls), cmp.Or(grow(int64(len(originalTenantLabel)+len(id))), ctx.Err())
	}
	switch t.Kind {
	case scan.Points, scan.Instants, scan.Windows:
		return raw.Relabel(result, label)
	case scan.Series:
		err := scan.DecodeLists([][]byte{result}, func(series []byte) error {
			ls, err := label(series)
			list = codec.AppendBytes(list, ls)
			return err
		})
		return list, err
	case scan.LabelNames:
		return codec.AppendString(slices.Clone(result), tenantLabel), nil
	case scan.LabelValues:
		if t.Label == tenantLabel {
			return codec.AppendString(nil, id), nil
		}
		return slices.Clone(result), nil
	}
	return nil, failure{ErrBadQuery, errors.New("this cannot be read of several tenants at once")}
}
