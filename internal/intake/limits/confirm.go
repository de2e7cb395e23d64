package limits

import (
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/tenant"
)

// Series are let in against estimates, which include those that were granted and may never be stored. A sender drops what
// is refused for good, so an estimate alone may only ask it to try again.

// An Estimate names the limits that some series were found to be over. Its zero value names none.
type Estimate struct {
	total bool // max_series
	pools map[Pool]bool
	// endedBefore is EndedBefore for those series.
	endedBefore int64
}

// Add takes in the limits of another.
func (e *Estimate) Add(other Estimate) {
	e.total, e.endedBefore = e.total || other.total, max(e.endedBefore, other.endedBefore)
	e.addPools(maps.Keys(other.pools))
}

func (e *Estimate) addPools(pools iter.Seq[Pool]) {
	for p := range pools {
		if e.pools == nil {
			e.pools = map[Pool]bool{}
		}
		e.pools[p] = true
	}
}

// Confirm must precede a final refusal, and follow the storing of the series that the same request was allowed. Unless
// counts of the stored series bear the estimate out, it returns a refusal that asks for a retry.
func (l *Limiter) Confirm(ctx context.Context, t *tenant.Tenant, e Estimate) *Refusal {
	const doubt = "the room that tenant %s has left under this limit is kept for series that are on their way, and may be free again shortly. " +
		"Points of its existing series are stored"
	if e.total && !l.isAtMaxSeries(ctx, t, e.endedBefore) {
		return Refuse(MaxSeries, 2*time.Second, doubt, t.ID)
	}
	pools := slices.Collect(maps.Keys(e.pools))
	if len(pools) == 0 || l.owner.containment.AreFull(ctx, t, l.clock.Now(), l.owners(t), pools, e.endedBefore) {
		return nil
	}
	if slices.ContainsFunc(pools, Pool.isBudget) {
		return Refuse(SeriesBudgets, 2*time.Second, doubt, t.ID)
	}
	return Refuse(MaxSeriesPerMetric, 2*time.Second, doubt, t.ID)
}

// isAtMaxSeries counts at most once in recountAfter while the answer is yes, as it is throughout a burst.
func (l *Limiter) isAtMaxSeries(ctx context.Context, t *tenant.Tenant, endedBefore int64) bool {
	state, now := l.stateOf(t), l.clock.Mono()
	state.mu.Lock()
	isKnown := state.fullUnder == t && state.fullFor >= endedBefore && now-state.fullAt < recountAfter
	state.mu.Unlock()
	if isKnown {
		return true
	}
	c, total := l.seriesRequest(t), 0
	for _, n := range l.owner.gatherCounts(ctx, &c, endedBefore) {
		total += n.active - n.ended
	}
	if total < c.maxSeries {
		return false
	}
	state.mu.Lock()
	defer state.mu.Unlock()
	state.fullAt, state.fullUnder, state.fullFor = now, t, endedBefore
	return true
}
