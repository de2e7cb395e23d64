package balancer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/cluster/statuspoll"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A forecast goes through all of a tenant's series, so a resharding that waits for room asks only every forecastInterval.
const forecastInterval = 10 * time.Second

// A wait is a resharding for which there was no room.
type wait struct {
	statuspoll.Wait
	askedAt time.Duration
	// added are the partitions that it would add. They are moved off the nodes in crowded, which has every node that has
	// lacked room during the wait, so that no such move is undone.
	added   []model.Partition
	crowded []rpc.NodeID
}

// Waits lists the reshardings that wait for room. Only the balancer that acts has any.
func (b *Balancer) Waits() []statuspoll.Wait {
	if waits := b.published.Load(); waits != nil {
		return *waits
	}
	return nil
}

// widthOf returns the shard size that a tenant is due to get, by its setting or by the policy's wish, or else 0.
func (j *policy) widthOf(t *tenant.Tenant) int {
	if t.Settings.Partitions > t.Layout.ShardSize() {
		return t.Settings.Partitions
	}
	if w := j.wishes[t.ID]; w.generation == t.Generation && w.shardSize > t.Layout.ShardSize() {
		return w.shardSize
	}
	return 0
}

// widths returns the reshardings for which the next poll should bring a forecast. It forgets the waits that are over.
func (j *policy) widths(tenants []*tenant.Tenant, now time.Duration) map[string]int {
	widths, waits := map[string]int{}, map[string]*wait{}
	for _, t := range tenants {
		size := j.widthOf(t)
		if size == 0 {
			continue
		}
		w := j.waits[t.ID]
		if w != nil && w.Partitions == size {
			waits[t.ID] = w
		}
		if waits[t.ID] == nil || now-w.askedAt >= forecastInterval {
			widths[t.ID] = size
		}
	}
	j.waits = waits
	return widths
}

// mayBegin reports whether a resharding may begin now, and what it will move. A fenced partition rejects writes until all
// the others are fenced too, so every one must have a leader, and a resharding that has a fence is finished in any case.
func (j *policy) mayBegin(r room, t *tenant.Tenant, shardSize int, now time.Duration) (_ []statuspoll.Arrival, ok bool) {
	if slices.ContainsFunc(t.Layout.Partitions(), func(p model.Partition) bool { return r.groups[multiraft.Group(p)].Leader == 0 }) {
		return nil, false
	}
	arrivals, isFenced := r.arrivals(t, shardSize)
	if isFenced {
		delete(j.waits, t.ID)
		return nil, true
	}
	wider := tenant.NewLayout(t.ID, r.cluster.Seed, r.cluster.Partitions, tenant.FirstSpan(shardSize)).Partitions()
	peaks := r.shortBesideV11(t, wider)
	if len(peaks) == 0 {
		peaks = r.take(arrivals)
	}
	if len(peaks) == 0 {
		delete(j.waits, t.ID)
		return arrivals, true
	}
	j.noteWait(r.view, t, wider, peaks, now)
	j.waits[t.ID].Partitions = shardSize
	return nil, false
}

func (j *policy) noteWait(v view, t *tenant.Tenant, wider []model.Partition, peaks map[rpc.NodeID]budget.Fullness, now time.Duration) {
	w := cmp.Or(j.waits[t.ID], new(wait))
	w.Wait, w.askedAt, w.added = statuspoll.Wait{Tenant: t.ID}, now, wider[t.Layout.ShardSize():]
	for _, m := range v.members {
		peak, lacks := peaks[m.ID]
		if lacks && !slices.Contains(w.crowded, m.ID) {
			w.crowded = append(w.crowded, m.ID)
		}
		if peak > w.Peak {
			w.Node, w.Peak = m.URL, peak
		}
	}
	j.waits[t.ID] = w
}

// avoided returns the nodes that each partition should leave, so that a resharding finds room. It asks for no move
// where too few nodes would be left.
func (j *policy) avoided(v view) map[multiraft.Group][]rpc.NodeID {
	avoided := map[multiraft.Group][]rpc.NodeID{}
	for _, w := range j.waits {
		if v.storageNodes()-len(w.crowded) < v.cluster.Replicas {
			continue
		}
		for _, p := range w.added {
			avoided[multiraft.Group(p)] = append(avoided[multiraft.Group(p)], w.crowded...)
		}
	}
	return avoided
}

// reshardAll begins the reshardings that the poll has forecast, and that have room. It reports whether any other is due,
// and does not wait for room.
func (b *Balancer) reshardAll(ctx context.Context, v view, widths map[string]int, now time.Duration) (busy bool, _ error) {
	var errs []error
	r := room{v, map[rpc.NodeID]int64{}}
	for _, t := range b.cfg.Catalog.Tenants() {
		size := b.policy.widthOf(t)
		if size == 0 {
			continue
		}
		waited := b.policy.waits[t.ID] != nil
		if widths[t.ID] == size {
			if arrivals, ok := b.policy.mayBegin(r, t, size, now); ok {
				errs = append(errs, b.reshard(ctx, v, t, size, arrivals))
			}
		}
		w := b.policy.waits[t.ID]
		if w != nil && !waited {
			b.cfg.Logger.Warn("a resharding waits until the nodes have memory for it", "tenant", t.ID, "partitions", size, "node", w.Node, "peak", w.Peak)
		}
		busy = busy || w == nil
	}
	var waits []statuspoll.Wait
	for _, id := range slices.Sorted(maps.Keys(b.policy.waits)) {
		waits = append(waits, b.policy.waits[id].Wait)
	}
	b.published.Store(&waits)
	return busy, errors.Join(errs...)
}

// reshard has the nodes keep room for a tenant's series, fences its partitions, and records the resulting span in the catalog.
func (b *Balancer) reshard(ctx context.Context, v view, t *tenant.Tenant, shardSize int, arrivals []statuspoll.Arrival) error {
	c := b.cfg.Catalog
	if shardSize > t.Settings.Partitions {
		// Changing the settings of a tenant that has just been deleted would make it again.
		bound := tenant.WithCaller(ctx, &tenant.Caller{Tenant: t.ID, Generation: t.Generation})
		if err := c.Apply(bound, catalog.Change{Configure: &catalog.Configure{Tenant: t.ID, Overrides: catalog.ShardSizeOverride(shardSize)}}); err != nil {
			return err
		}
		t = new(*t)
		t.Settings.Partitions = shardSize
	}
	if len(arrivals) > 0 {
		answered := slices.DeleteFunc(slices.Clone(v.members), func(m catalog.Member) bool { return v.reports[m.ID].MemoryBytes == 0 })
		statuspoll.Poll(ctx, b.cfg.Network, answered, statuspoll.Request{Arrivals: arrivals})
	}
	var spread time.Duration
	if !c.Versions().Current.WritesV11() {
		spread = v.spreadFor(arrivals, cmp.Or(b.cfg.MovesPerSecond, movesPerSecond))
	}
	resharded, err := c.BeginResharding(ctx, t, spread)
	if err != nil {
		return fmt.Errorf("resharding tenant %s: %w", t.ID, err)
	}
	span := resharded.Layout.Spans[len(t.Layout.Spans)]
	b.cfg.Logger.Info("resharding a tenant", "tenant", t.ID, "partitions", span.ShardSize, "from", time.UnixMilli(span.From), "until", time.UnixMilli(span.End()))
	return c.Apply(ctx, catalog.Change{Reshard: &catalog.Reshard{Tenant: t.ID, Span: span}})
}

// finishedReshardings returns a change for each span whose start the tenant's watermark has caught up with. The
// change marks the span as settled, after which intakes stop telling the old partitions about the moved series.
func (b *Balancer) finishedReshardings(ctx context.Context) (changes []catalog.Change) {
	ctx, cancel := context.WithTimeout(ctx, caughtUpTimeout)
	defer cancel()
	for _, t := range b.cfg.Catalog.Tenants() {
		for _, span := range t.Layout.Spans[1:] {
			if span.Settled != 0 || ctx.Err() != nil {
				continue
			}
			span.Settled = b.cfg.CaughtUp(ctx, t, span.End())
			if span.Settled != 0 {
				b.cfg.Logger.Info("a tenant has caught up with its resharding", "tenant", t.ID, "partitions", span.ShardSize)
				changes = append(changes, catalog.Change{Reshard: &catalog.Reshard{Tenant: t.ID, Span: span}})
			}
		}
	}
	return changes
}
