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
// be one that has since been raised, so the catalog is asked. Without the catalog the read hides nothing: it may then
// show points that have expired and are yet to be dropped, but it lacks none.
func (r *read) confirmRetention(ctx context.Context, minT int64) {
	own := r.tenant.Settings.Retention()
	if r.retention != 0 || minT > r.cfg.Clock.Now().Add(expiryMargin-own).UnixMilli() {
		return
	}
	r.retention = keepAll
	if !r.cfg.Catalog.Confirm(ctx) {
		return
	}
	if t, ok := r.cfg.Catalog.Tenant(r.id); ok {
		r.retention = t.Settings.Retention()
	}
}

// retentionInForce is the retention by which every node hides points from this read.
func (r *read) retentionInForce() time.Duration {
	return cmp.Or(r.retention, r.tenant.Settings.Retention())
}
