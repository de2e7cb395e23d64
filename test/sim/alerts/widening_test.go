package alerts

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/series"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/test/sim"
)

// handOver is the stretch of timestamps after a widening in which intakes keep moved series on their old
// partitions' rolls. A seed is over before they are signed off.
const handOver = 900_000

// steward tries until the catalog has the width that the tenant is to have. It may die before it tells the catalog.
func (t *team) steward(width int) {
	w := t.w
	listed := w.catalog.tenants[t.id]
	if listed.Layout.Width() >= width {
		return
	}
	w.trouble(0)
	w.After(w.UpTo(20*sec), func() { t.steward(width) })
	if n := sim.Pick(w, w.nodes...); n.running() {
		n.life.widen(t, listed, width, func(wider *tenant.Tenant) {
			if w.catalog.tenants[t.id] == listed && w.OneIn(2) {
				w.Reached["widened"]++
				w.amend(func(v *view) { v.tenants[t.id] = wider })
			}
		})
	}
}

// widened is for a node that has met a fence, and asks the partitions what follows it.
func (l *life) widened(t *team, narrow *tenant.Tenant) {
	l.widen(t, narrow, narrow.Settings.Partitions, func(wider *tenant.Tenant) {
		if known, _ := l.Tenant(t.id); known.Layout.Width() < wider.Layout.Width() {
			l.w.Reached["widened_without_catalog"]++
			v := *l.view.Load()
			v.tenants = maps.Clone(v.tenants)
			v.tenants[t.id] = wider
			l.view.Store(&v)
		}
	})
}

// widen calls then if it finds the next layout, which must be the one that all others find.
func (l *life) widen(t *team, narrow *tenant.Tenant, width int, then func(*tenant.Tenant)) {
	var (
		w, wider = l.w, *narrow
		span     tenant.Span
		err      error
	)
	wider.Settings.Partitions = width
	l.block("widen "+t.id, 5*sec, func(ctx context.Context) { span, err = catalog.NextSpan(ctx, &wider, l.Now(), l.fence) }, func() {
		if err != nil {
			return
		}
		spans := append(slices.Clone(narrow.Layout.Spans), span)
		if wider.Layout = tenant.NewLayout(t.id, t.seed, partitions, spans...); len(spans) > len(t.widest.Layout.Spans) {
			w.Tell("tenant %s is widened to %d from %v", t.id, span.Width, w.when(span.From))
			t.widest = &wider
		}
		w.Require(slices.Equal(spans, t.widest.Layout.Spans[:len(spans)]), "two layouts: %v and %v", spans, t.widest.Layout.Spans)
		then(&wider)
	})
}

func (l *life) fence(ctx context.Context, f catalog.Fence) (tenant.Span, error) {
	key := fmt.Sprint("fence ", f)
	return await(ctx, l, key, func(answer func(tenant.Span, error)) {
		w := l.w
		for _, r := range w.logs[f.Partition].open() {
			var (
				span tenant.Span
				err  error
			)
			l.send(r.life, func() {
				r.block(key, 5*sec, func(ctx context.Context) {
					span, err = r.machine.Fence(ctx, f.Tenant, f.Narrow, f.Width, f.NotBefore)
				}, func() {
					if err == nil {
						r.send(l, func() { answer(span, nil) })
					}
				})
			})
		}
	})
}

// mention tells partitions of the series that a widening has just taken from them.
func (w *world) mention(t *tenant.Tenant, batch []series.Series) (s shipment) {
	for _, span := range t.Layout.Spans[1:] {
		for _, moved := range batch {
			id := series.NewHasher(0, t.ID).ID(moved.Labels)
			old := t.Layout.Route(id, span.From-1)
			if old != t.Layout.Route(id, span.From) && moved.HasPointIn(span.From, span.From+handOver-1) {
				s[old] = append(s[old], series.Series{ID: id})
				w.Reached["series_handed_over"]++
			}
		}
	}
	return s
}
