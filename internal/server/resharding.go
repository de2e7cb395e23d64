package server

import (
	"slices"

	"github.com/harborlight/tidemark/internal/cluster/statuspoll"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A forecast is what one status poll needs to know of a tenant that may be resharded.
type forecast struct {
	tenant    string
	layout    tenant.Layout
	bytesEach int64
}

func (n *node) forecasts(q statuspoll.Request) (all []forecast) {
	if len(q.Widths) == 0 {
		return nil
	}
	cluster, holdings := n.catalog.Cluster(), n.store.Holdings()
	for id, size := range q.Widths {
		series := 0
		for _, r := range n.replicas.All() {
			series += r.Shard().Active(id)
		}
		all = append(all, forecast{
			tenant: id, layout: tenant.NewLayout(id, cluster.Seed, cluster.Partitions, tenant.FirstSpan(max(1, size))),
			bytesEach: (holdings[id].Bytes - holdings[id].Surplus) / int64(max(1, series)),
		})
	}
	return all
}

// forecastsIn returns statuspoll.Replica.Forecasts.
func forecastsIn(r *partition.Replica, all []forecast) map[string]statuspoll.Forecast {
	byTenant := map[string]statuspoll.Forecast{}
	for _, f := range all {
		if !slices.Contains(f.layout.Partitions(), r.ID()) {
			continue
		}
		to := map[model.Partition]int{}
		r.Shard().EachActive(f.tenant, func(id model.SeriesID) { to[f.layout.Route(id, 0)]++ })
		delete(to, r.ID())
		byTenant[f.tenant] = statuspoll.Forecast{To: to, BytesEach: f.bytesEach, Fenced: r.FencedShardSize(f.tenant)}
	}
	return byTenant
}

func (n *node) activeSeries(p model.Partition, id string) (int, bool) {
	r, ok := n.replicas.Get(p)
	if !ok {
		return 0, false
	}
	return r.Shard().Active(id), true
}

// chargeOwed tells the budget what the node's series will yet take, and those that are moving here.
func (n *node) chargeOwed() {
	spansOf := func(id string) []tenant.Span {
		if t, ok := n.catalog.Tenant(id); ok {
			return t.Layout.Spans
		}
		return nil
	}
	n.budget.SetOwed(n.store.Owed() + n.awaited.Bytes(n.activeSeries, spansOf, n.env.clock.Mono()))
}

// seriesBySpan returns statuspoll.Replica's field of that name, for some tenants.
func (n *node) seriesBySpan(p model.Partition, r *partition.Replica, tenants map[string]statuspoll.Usage) map[string][]int {
	bySpan := map[string][]int{}
	for id := range tenants {
		t, ok := n.catalog.Tenant(id)
		if !ok || t.Layout.Fixed() || !t.Layout.Spans[len(t.Layout.Spans)-1].Overlaps(n.time.Now()) {
			continue
		}
		counts := make([]int, len(t.Layout.Spans))
		r.Shard().EachActive(id, func(series model.SeriesID) {
			for i, span := range t.Layout.Spans {
				if t.Layout.Route(series, span.End()) == p {
					counts[i]++
				}
			}
		})
		bySpan[id] = counts
	}
	return bySpan
}
