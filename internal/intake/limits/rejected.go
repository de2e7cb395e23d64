package limits

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Containment knows what a team's own rules do to its room. See package containment.
type Containment interface {
	// OverCap returns which of some new series have no room, by ID.Lo, each with the pool that is full.
	OverCap(ctx context.Context, t *tenant.Tenant, now time.Time, owners []rpc.NodeID, fresh []model.Series) map[uint64]Pool
	// AreFull reports whether a count shows each of some pools to have all that it may.
	AreFull(ctx context.Context, t *tenant.Tenant, now time.Time, owners []rpc.NodeID, pools []Pool, endedBefore int64) bool
	// Dropped counts the active series that a tenant's metric_relabel_configs drop.
	Dropped(ctx context.Context, tenant string) int
	// MayRelease reports false only if the leaders of all partitions have no such series.
	MayRelease(ctx context.Context, t *tenant.Tenant) bool
	// Release has as many of those forgotten as are needed, and returns how many of the active ones no longer count.
	Release(ctx context.Context, tenant string, active map[model.Partition]int, needed int) (released int, ok bool)
}

// freeDroppedRoom takes the series that a tenant drops off its estimate, and returns how many of the active ones they
// are. They are looked for only if the request does not fit beside them, since one that is forgotten must ask for room again.
func (owner *QuotaOwner) freeDroppedRoom(ctx context.Context, c *quotaRequest, a *account, active int) int {
	before := a.dropped
	a.dropped = 0
	needed := a.corrected(active) + len(c.fresh) - c.maxSeries
	a.hadRoom = owner.containment != nil && needed <= 0
	if owner.containment == nil || a.hadRoom {
		return 0
	}
	if released, ok := owner.containment.Release(ctx, c.tenant, a.counts, needed); ok {
		a.hadRoom = released >= needed // There may be more, so the next request that does not fit looks again.
		if released > 0 {
			a.estimate -= released
			a.releases++
		}
		return released
	}
	// At cluster version 9 they stay active until they are idle, so no more than max_series are let off.
	a.dropped = min(owner.containment.Dropped(ctx, c.tenant), active, c.maxSeries)
	a.estimate -= max(0, a.dropped-before)
	return a.dropped
}

// A Pool is the series that have one value of a label. That of a metric has the label __name__.
type Pool struct {
	Label string `json:"label"`
	Value string `json:"value"`
}

func (p Pool) isBudget() bool { return p.Label != model.MetricName }

// overCap applies max_series_per_metric and series_budgets.
func (l *Limiter) overCap(ctx context.Context, t *tenant.Tenant, fresh []model.Series) map[uint64]Pool {
	if !t.Settings.CapsSeries() {
		return nil
	}
	if len(t.Settings.RejectedMetrics) > 0 { // Their series must take no room in a budget.
		fresh = slices.DeleteFunc(slices.Clone(fresh), func(s model.Series) bool { return t.Settings.Rejects(s.Labels.Get(model.MetricName)) })
	}
	return l.owner.containment.OverCap(ctx, t, l.clock.Now(), l.owners(t), fresh)
}

// noRoom is the refusal of a series whose pool is full.
func noRoom(t *tenant.Tenant, full Pool, series model.Labels) *Refusal {
	const rest = "has no room for more, such as %s. The rest of the request is stored"
	for _, b := range t.Settings.SeriesBudgets {
		if b.Label == full.Label {
			detail := fmt.Sprintf("tenant %s gives %s=%q a budget of %d active series, which "+rest,
				t.ID, full.Label, full.Value, b.Limit([]byte(full.Value)), series.WithoutHalf())
			return &Refusal{Reason: SeriesBudgets, Detail: detail, Final: true}
		}
	}
	detail := fmt.Sprintf("tenant %s lets a metric have %d active series, and %s "+rest,
		t.ID, t.Settings.MaxSeriesPerMetric, full.Value, series.WithoutHalf())
	return &Refusal{Reason: MaxSeriesPerMetric, Detail: detail, Final: true}
}

// Series decides which of a tenant's new series may be created. If not all, it returns why, and allowed is nonzero at
// the positions of those that may. The series of rejected metrics take none of the tenant's quota.
// A series that is new only to its partition, because the tenant has been resharded, is always allowed.
func (l *Limiter) Series(ctx context.Context, t *tenant.Tenant, fresh []model.Series) (allowed []byte, _ *Refusal) {
	return Renamed{Limiter: l}.Series(ctx, t, fresh)
}

// Series is Limiter.Series, but also allows a series whose former self is active.
func (r Renamed) Series(ctx context.Context, t *tenant.Tenant, fresh []model.Series) (allowed []byte, _ *Refusal) {
	l := r.Limiter
	allowed, refusal := l.newSeries(ctx, t, fresh)
	if refusal == nil {
		return nil, nil
	}
	if refusal.Final {
		refusal.Estimate.endedBefore = EndedBefore(fresh, l.clock.Now())
	}
	sure := l.allowMoved(ctx, t, fresh, allowed)
	sure = l.allowRenamed(ctx, t, fresh, r.Former, allowed) && sure
	switch {
	case !slices.Contains(allowed, 0):
		return nil, nil
	case !sure && refusal.Final:
		return allowed, Refuse(Unavailable, time.Second,
			"tenant %s has been resharded or has renamed its series, and a partition cannot say just now whether some series are new; send them again", t.ID)
	}
	return allowed, refusal
}

// newSeries is Series as if no partition had any of them.
func (l *Limiter) newSeries(ctx context.Context, t *tenant.Tenant, fresh []model.Series) (allowed []byte, _ *Refusal) {
	over := l.overCap(ctx, t, fresh)
	isRejected := func(s model.Series) bool {
		_, isOver := over[s.ID.Lo]
		return isOver || t.Settings.Rejects(s.Labels.Get(model.MetricName))
	}
	first := slices.IndexFunc(fresh, isRejected)
	if first < 0 {
		return l.seriesWithinLimits(ctx, t, fresh)
	}
	var granted []byte
	var refusal *Refusal
	if others := slices.DeleteFunc(slices.Clone(fresh), isRejected); len(others) > 0 {
		granted, refusal = l.seriesWithinLimits(ctx, t, others)
	}
	allowed = make([]byte, len(fresh))
	next := 0
	for i := range fresh {
		if isRejected(fresh[i]) {
			continue
		}
		if refusal == nil || granted[next] != 0 {
			allowed[i] = 1
		}
		next++
	}
	if full, isOver := over[fresh[first].ID.Lo]; refusal == nil && isOver {
		refusal = noRoom(t, full, fresh[first].Labels)
	} else if refusal == nil {
		refusal = chosenRejection(t, fresh[first].Labels)
	}
	if refusal.Final {
		refusal.Estimate.addPools(maps.Values(over))
	}
	return allowed, refusal
}

func chosenRejection(t *tenant.Tenant, series model.Labels) *Refusal {
	detail := fmt.Sprintf("tenant %s has chosen to reject new series of %s, such as %s; tidemark tenant allow undoes that. The rest of the request is stored",
		t.ID, series.Get(model.MetricName), series.WithoutHalf())
	return &Refusal{Reason: Rejected, Detail: detail, Final: true}
}
