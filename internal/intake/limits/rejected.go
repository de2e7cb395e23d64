package limits

import (
	"context"
	"fmt"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Series decides which of a tenant's new series may be created. If not all, it returns why, and allowed is nonzero at
// the positions of those that may. The series of rejected metrics take none of the tenant's quota.
func (l *Limiter) Series(ctx context.Context, t *tenant.Tenant, fresh []model.Series) (allowed []byte, _ *Refusal) {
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
