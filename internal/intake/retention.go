package intake

import (
	"context"
	"time"

	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/forward"
	"github.com/harborlight/tidemark/internal/intake/limits"
)

// bindRetention must precede storing points from oldest on. If only a raised retention admits them, the change that raised
// it may not be done yet, and a query that lacks the catalog would then hide them although they were acknowledged.
func (in *Intake) bindRetention(ctx context.Context, r *request, oldest int64) error {
	if days := r.tenant.RaisedFromDays; days == 0 || in.now().Sub(time.UnixMilli(oldest)).Hours() < 24*days {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, min(forward.Timeout, r.deadline-in.clock.Mono()))
	defer cancel()
	if in.writer.catalog.BindRetentions(ctx, r.tenant) != nil {
		return limits.Refuse(limits.Unavailable, 2*time.Second,
			"some points need the longer retention of tenant %s, which most replicas of partition %d have yet to confirm", r.Tenant, r.tenant.Layout.First())
	}
	return nil
}

// deferExpired refuses for now a request with points that look expired, if the node has yet to learn how long the cluster
// has run. Acknowledged, they might never be read. Rejected, they might be lost to a clock that is ahead.
func (in *Intake) deferExpired(b *decode.Builder, r *request) error {
	if !r.lacksCutoff || len(b.Series) == 0 || b.Oldest >= in.now().Add(-r.tenant.Settings.Retention()).UnixMilli() {
		return nil
	}
	return limits.Refuse(limits.Unavailable, time.Second,
		"some points may be older than retention_days, and this node has yet to learn the cluster's time")
}
