package limits

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Series decides which of a tenant's new series may be created. If not all, it returns why, and allowed is nonzero at
// the positions of those that may. The series of rejected metrics take none of the tenant's quota.
// A series that is new only to its partition, because the tenant has been resharded, is always allowed.
func (l *Limiter) Series(ctx context.Context, t *tenant.Tenant, fresh []model.Series) (allowed []byte, _ *Refusal) {
	allowed, refusal := l.newSeries(ctx, t, fresh)
	if refusal == nil {
		return nil, nil
	}
	sure := l.allowMoved(ctx, t, fresh, allowed)
	switch {
	case !slices.Contains(allowed, 0):
		return nil, nil
	case !sure && refusal.Final:
		return allowed, Refuse(Unavailable, time.Second,
			"tenant %s has been resharded, and a partition cannot say just now whether some series are new; send them again", t.ID)
	}
	return allowed, refusal
}

// newSeries is Series as if no partition had any of them.
func (l *Limiter) newSeries(ctx context.Context, t *tenant.Tenant, fresh []model.Series) (allowed []byte, _ *Refusal) {
	isRejected := func(s model.Series) bool { return t.Settings.Rejects(s.Labels.Get(model.MetricName)) }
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
	if refusal != nil {
		return allowed, refusal
	}
	detail := fmt.Sprintf("tenant %s has chosen to reject new series of %s, such as %s; tidemark tenant allow undoes that. The rest of the request is stored",
		t.ID, fresh[first].Labels.Get(model.MetricName), fresh[first].Labels.WithoutHalf())
	return allowed, &Refusal{Reason: Rejected, Detail: detail, Final: true}
}
