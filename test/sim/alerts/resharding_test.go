package alerts

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/test/sim"
)

// TestAReshardingBetweenTwoLosses is a story too long for a storm. A sender knows one node, and its tenant
// is resharded while that is away. The node is lost again before the sender has worked off its backlog.
func TestAReshardingBetweenTwoLosses(t *testing.T) {
	sim.RunFewer(t, 50, []string{"series_handed_over", "series_signed_off"}, playing(func(w *world) {
		w.found(3)
		w.Pass(8 * sec)
		team := w.newTeam("a")
		w.teams, w.pinned = append(w.teams, team), true
		for _, a := range team.agents {
			a.home = w.nodes[1]
		}
		slow, home := team.agents[0], w.nodes[0]
		slow.home = home
		slow.slow = true
		slow.batchSize = 1
		slow.parallel = 1
		w.Pass(20 * sec)

		away := sim.Pick(w, 2*time.Minute, 9*time.Minute, 9*time.Minute)
		w.After(w.UpTo(20*sec), func() { team.reshard(partitions) })
		home.kill(w.OneIn(2))
		w.Pass(away)
		home.start()
		// The replay takes as long as the node was away.
		w.Pass(away - sim.Pick(w, 20*sec+w.UpTo(40*sec), w.UpTo(away)))
		home.kill(w.OneIn(2))
		w.Pass(2 * time.Minute)
		home.start()
		w.trouble(0)
		w.calm(w.Now + 20*time.Minute)
	}))
}

// TestSpreadReshardings has a tenant's targets move one by one, while anything else goes wrong.
func TestSpreadReshardings(t *testing.T) {
	sim.RunFewer(t, 10, []string{"series_handed_over"}, playing(func(w *world) {
		w.spread = sim.Pick(w, 20*sec, 2*time.Minute)
		w.After(70*sec+w.UpTo(20*sec), func() { reshard(w) })
		w.script()
	}))
}

// reshard acts as the balancer. It tries until the catalog has the shard size that the tenant is to have. It may die before it tells the catalog.
func (t *team) reshard(shardSize int) {
	w := t.w
	listed := w.catalog.tenants[t.id]
	if listed.Layout.ShardSize() >= shardSize {
		return
	}
	w.trouble(0)
	w.After(w.UpTo(20*sec), func() { t.reshard(shardSize) })
	if n := sim.Pick(w, w.nodes...); n.running() {
		n.life.findNextLayout(t, listed, shardSize, func(wider *tenant.Tenant) {
			if w.catalog.tenants[t.id] == listed && w.OneIn(2) {
				w.Reached["resharded"]++
				w.amend(func(v *view) { v.tenants[t.id] = wider })
				t.settle(len(listed.Layout.Spans))
			}
		})
	}
}

// followFence is for a node that has met a fence, and asks the partitions what follows it.
func (l *life) followFence(t *team, narrow *tenant.Tenant) {
	l.findNextLayout(t, narrow, narrow.Settings.Partitions, func(wider *tenant.Tenant) {
		if known, _ := l.Tenant(t.id); known.Layout.ShardSize() < wider.Layout.ShardSize() {
			l.w.Reached["resharded_without_catalog"]++
			v := *l.view.Load()
			v.tenants = maps.Clone(v.tenants)
			v.tenants[t.id] = wider
			l.view.Store(&v)
		}
	})
}

// findNextLayout calls then if it finds the next layout, which must be the one that all others find.
func (l *life) findNextLayout(t *team, narrow *tenant.Tenant, shardSize int, then func(*tenant.Tenant)) {
	var (
		w, wider = l.w, *narrow
		span     tenant.Span
		err      error
	)
	wider.Settings.Partitions = shardSize
	l.block("wider "+t.id, 5*sec, func(ctx context.Context) { span, err = catalog.NextSpan(ctx, &wider, l.Now(), w.spread, l.fence) }, func() {
		if err != nil {
			return
		}
		spans := append(slices.Clone(narrow.Layout.Spans), span)
		wider.Layout = tenant.NewLayout(t.id, t.seed, partitions, spans...)
		if len(spans) > len(t.widest.Layout.Spans) {
			w.Tell("tenant %s is resharded to %d from %v", t.id, span.ShardSize, w.when(span.From))
			t.widest = &wider
		}
		routesAlike := func(a, b tenant.Span) bool {
			return a.From == b.From && a.ShardSize == b.ShardSize && a.Spread == b.Spread
		}
		w.Require(slices.EqualFunc(spans, t.widest.Layout.Spans[:len(spans)], routesAlike), "two layouts: %v and %v", spans, t.widest.Layout.Spans)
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
					span, err = r.machine.Fence(ctx, f.Tenant, f.OldShardSize, f.Proposal())
				}, func() {
					if err == nil {
						r.send(l, func() { answer(span, nil) })
					}
				})
			})
		}
	})
}

// settle asks, as the balancer does, until the tenant has caught up with one of its spans.
func (t *team) settle(span int) {
	w := t.w
	listed := w.catalog.tenants[t.id]
	if listed.Layout.Spans[span].Settled != 0 {
		return
	}
	w.After(2*sec+w.UpTo(2*sec), func() { t.settle(span) })
	n := sim.Pick(w, w.nodes...)
	if !n.running() {
		return
	}
	var at int64
	l := n.life
	l.block(fmt.Sprint("settle ", t.id, span), sec, func(ctx context.Context) { at = l.marks.CaughtUp(ctx, listed, listed.Layout.Spans[span].End()) }, func() {
		if at != 0 && w.catalog.tenants[t.id] == listed {
			w.Tell("tenant %s has caught up with its span %d", t.id, span)
			settled := *listed
			settled.Layout.Spans = slices.Clone(listed.Layout.Spans)
			settled.Layout.Spans[span].Settled = at
			w.amend(func(v *view) { v.tenants[t.id] = &settled })
		}
	})
}

// tellFormerPartitions tells them of the series that resharding has lately taken from them.
func (l *life) tellFormerPartitions(t *tenant.Tenant, source uint32, stored seriesByPartition, deadline time.Duration, done func(error)) {
	var kept, signedOff seriesByPartition
	for _, s := range slices.Concat(stored[:]...) {
		for old, signOff := range t.Layout.FormerPartitions(&s, l.sender.Now().UnixMilli()) {
			to, path := &kept, "series_handed_over"
			if signOff {
				to, path = &signedOff, "series_signed_off"
			}
			if !slices.ContainsFunc(to[old], func(named model.Series) bool { return named.ID == s.ID }) {
				to[old] = append(to[old], model.Series{ID: s.ID})
				l.w.Reached[path]++
			}
		}
	}
	l.forward(t, uint32(l.id), source, 0, kept, deadline, func(err error) {
		if err != nil {
			done(err)
		} else {
			l.forward(t, 0, 0, 0, signedOff, deadline, done)
		}
	})
}
