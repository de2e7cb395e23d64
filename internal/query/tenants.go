package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A read of several tenants has none of its own. Whenever it fetches, it makes an ordinary read of each tenant, within
// that tenant's limits, and labels the series. An expression may combine any of them, so no part of it is left to the nodes.

const (
	// tenantLabel says whose a series is. If the series has that label itself, it is shown with originalPrefix.
	tenantLabel, originalPrefix = "__tenant_id__", "original_"
)

// shownName returns the name by which a read of several tenants shows a stored label. No two get the same.
func shownName(stored string) string {
	for name, more := stored, true; more; name, more = strings.CutPrefix(name, originalPrefix) {
		if name == tenantLabel {
			return originalPrefix + stored
		}
	}
	return stored
}

// storedName is the inverse of shownName.
func storedName(shown string) string {
	if stored := strings.TrimPrefix(shown, originalPrefix); shownName(stored) == shown {
		return stored
	}
	return shown
}

func isOnTenant(m *labels.Matcher) bool { return m.Name == tenantLabel }

// storedMatchers returns those of a selector that are on stored labels, with their stored names.
func storedMatchers(shown []*labels.Matcher) (stored []*labels.Matcher) {
	for _, m := range shown {
		if renamed := *m; !isOnTenant(m) {
			renamed.Name = storedName(m.Name)
			stored = append(stored, &renamed)
		}
	}
	return stored
}

// TenantWarnings are one tenant's own in a read of several. Each is as in the Answer of that tenant alone.
type TenantWarnings struct {
	Late, Notice string
	Rejection    *tenant.Rejection
}

// fetchAcrossTenants is fetch for a read of several tenants. Its coverage is the worst of theirs.
func (r *read) fetchAcrossTenants(ctx context.Context, tasks []scan.Task) ([][][]byte, error) {
	if slices.ContainsFunc(tasks, func(t scan.Task) bool { return t.Kind == scan.Pipeline }) {
		return nil, kernel.ErrNeedsEngine
	}
	r.leaveAdmission() // The tenants' reads wait in the same queue.
	if !r.fetched {
		r.coverage = Coverage{Complete: true, Watermark: math.MaxInt64}
	}
	r.fetched, r.hold = true, scan.Hold{} // Each tenant's read is refined by itself.
	results := make([][][]byte, len(tasks))
	for _, id := range tenant.Split(r.id) {
		var own [][][]byte
		var hold scan.Hold
		exists := false
		view, err := r.viewAcross(ctx, id)
		if err != nil {
			return nil, err
		}
		o := Options{Filter: r.options.Filter, Raw: true, View: view}
		coverage, stats, err := r.run(ctx, id, o, func(ctx context.Context, part *read) (err error) {
			exists = part.tenant != nil
			part.refines, part.hold, part.named = r.refines, scan.NoHold(), r.named
			own, err = part.fetchLabelled(ctx, tasks, r.lease.Grow)
			if len(part.selectors) > 0 {
				hold = part.finalHold()
			}
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("tenant %s: %w", id, err)
		}
		r.waits.noteCoverage(&coverage)
		if exists || !coverage.Complete {
			alone := Answer{Coverage: coverage}
			alone.refine(hold)
			r.coverage.include(id, &alone)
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

// include makes c say all that one tenant's answer warns of.
func (c *Coverage) include(id string, other *Answer) {
	union := func(a, b []model.Partition) []model.Partition {
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
	}
	c.Complete, c.Lost, c.Watermark = c.Complete && other.Complete, c.Lost || other.Lost, min(c.Watermark, other.Watermark)
	c.Missing, c.Unreadable = union(c.Missing, other.Missing), union(c.Unreadable, other.Unreadable)
	c.Recovered, c.RecoveredAt = union(c.Recovered, other.Recovered), max(c.RecoveredAt, other.RecoveredAt)
	c.MayOverlap = c.MayOverlap || other.MayOverlap
	c.ExpiredUntil, c.DisputedLabel = max(c.ExpiredUntil, other.ExpiredUntil), cmp.Or(c.DisputedLabel, other.DisputedLabel)
	c.Uncopied, c.SecondWriters = cmp.Or(c.Uncopied, other.Uncopied), cmp.Or(c.SecondWriters, other.SecondWriters)
	if c.ByTenant == nil {
		c.ByTenant = map[string]TenantWarnings{}
	}
	earlier := c.ByTenant[id]
	c.ByTenant[id] = TenantWarnings{
		Late: cmp.Or(earlier.Late, other.Late), Notice: cmp.Or(earlier.Notice, other.Notice), Rejection: cmp.Or(earlier.Rejection, other.Rejection),
	}
}

// fetchLabelled is fetch as if the tenant's series had tenantLabel. It tells grow of the memory of the results.
func (r *read) fetchLabelled(ctx context.Context, tasks []scan.Task, grow func(int64) error) ([][][]byte, error) {
	if slices.ContainsFunc(slices.Concat(r.options.Filter.parts...), isOnTenant) {
		return nil, failure{ErrBadQuery, fmt.Errorf("a filter cannot name %s; name the tenants in X-Scope-OrgID", tenantLabel)}
	}
	r.options.Filter.parts = slices.Clone(r.options.Filter.parts)
	for i, part := range r.options.Filter.parts {
		r.options.Filter.parts[i] = storedMatchers(part)
	}
	var own []scan.Task
	var places []int
	for i, t := range tasks {
		if slices.ContainsFunc(t.Matchers, func(m *labels.Matcher) bool { return isOnTenant(m) && !m.Matches(r.id) }) {
			continue
		}
		t.Matchers, t.Label = storedMatchers(t.Matchers), storedName(t.Label)
		if tasks[i].Label == tenantLabel {
			t.Label, t.Limit = model.MetricName, 1 // Any series shows that the tenant is among the values.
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
		pairs := []string{tenantLabel, id}
		series.Prometheus().Range(func(l labels.Label) { pairs = append(pairs, shownName(l.Name), l.Value) })
		shown := model.FromStrings(pairs...)
		return shown, cmp.Or(grow(int64(len(shown)-len(series))), ctx.Err())
	}
	switch t.Kind {
	case scan.Points, scan.Instants, scan.Windows, scan.Series:
		return relabelResult(t.Kind, result, label)
	case scan.LabelNames:
		err := scan.DecodeLists([][]byte{result}, func(name []byte) error {
			list = codec.AppendString(list, shownName(string(name)))
			return nil
		})
		return codec.AppendString(list, tenantLabel), err
	case scan.LabelValues:
		if t.Label == tenantLabel {
			return codec.AppendString(nil, id), nil
		}
		return slices.Clone(result), nil
	}
	return nil, failure{ErrBadQuery, errors.New("this cannot be read of several tenants at once")}
}
