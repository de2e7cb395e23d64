package query

import (
	"cmp"
	"context"
	"math"
	"time"
)

// keepAll is a retention that hides nothing.
const keepAll = time.Duration(math.MaxInt64)

// confirmRetention must precede a read of the points from minT on. If this node's retention would cut that short, it may
// be one that has since been raised, so others are asked. So they are if it may have been lowered.
// If nobody can say, the read hides nothing.
func (r *read) confirmRetention(ctx context.Context, minT int64) {
	if !r.mustConfirmRetention(minT) {
		return
	}
	r.retention = cmp.Or(r.currentRetention(ctx), keepAll)
	if r.cfg.SureTime != nil {
		r.sureTime = r.cfg.SureTime(ctx, r.retention)
	}
}

func (r *read) mustConfirmRetention(minT int64) bool {
	own := r.tenant.Settings.Retention()
	return r.retention == 0 && (minT <= r.cfg.Clock.Now().Add(expiryMargin-own).UnixMilli() || r.mayHaveOldRetention())
}

// mayHaveOldRetention reports whether the nodes that answered the probe know of a change of retention that the read's tenant lacks.
// The mark of a restored loss counts as one.
func (r *read) mayHaveOldRetention() bool {
	if r.readIndexes != nil && r.readIndexes.RetentionsVersion() > r.cfg.Catalog.Version() {
		return true
	}
	t, ok := r.cfg.Catalog.Tenant(r.id)
	return ok && (t.Settings.RetentionDays != r.tenant.Settings.RetentionDays || t.Settings.RestoredLossAt != r.tenant.Settings.RestoredLossAt)
}

// currentRetention asks the catalog, or else the tenant's first partition, which a complete answer needs anyway. It returns 0
// if neither can say.
func (r *read) currentRetention(ctx context.Context) time.Duration {
	if r.waits.confirm(ctx, r.cfg.Catalog.Confirm) {
		if t, ok := r.cfg.Catalog.Tenant(r.id); ok {
			return t.Settings.Retention()
		}
		return 0
	}
	if r.probe(ctx) != nil {
		return 0
	}
	first := r.tenant.Layout.First()
	retention, ok := r.cfg.Catalog.BoundRetention(ctx, r.id, r.readIndexes.Voters(first))
	if !ok {
		r.markMissing(first)
	}
	return retention
}

// retentionInForce is the retention by which every node hides points from this read.
func (r *read) retentionInForce() time.Duration {
	return cmp.Or(r.retention, r.tenant.Settings.Retention())
}

// cutoff is the time before which the read's points have expired.
func (r *read) cutoff() int64 {
	if r.cfg.Ago == nil {
		return r.cfg.Clock.Now().Add(-r.retentionInForce()).UnixMilli()
	}
	return r.cfg.Ago(r.retentionInForce())
}

// noteExpiry marks a read from minT on, if its retention cuts that short. A read without a start wants what there is.
func (r *read) noteExpiry(minT int64) {
	if retention := r.retentionInForce(); retention != keepAll && minT != math.MinInt64 {
		if oldest := r.cfg.Clock.Now().Add(-retention).UnixMilli(); minT < oldest {
			r.coverage.ExpiredUntil = oldest
		}
	}
}
