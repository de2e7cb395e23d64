package catalog

import (
	"context"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
)

// Some work cannot be undone, and is too frequent to Confirm each time, as dropping a tenant's series is. A node may
// do it for one lease from the start of its last Sync. In return, whoever changes what it goes by waits out all leases.
const lease = 500 * time.Millisecond

// HasLease reports whether this copy has every change for which OutlastLeases has returned nil, at any node.
func (c *Catalog) HasLease() bool {
	until := c.leaseUntil.Load()
	return until != 0 && int64(c.cfg.Clock.Mono()) < until
}

// OutlastLeases returns nil once no node has a lease from before the call. It leaves slack for clocks that run apart.
func (c *Catalog) OutlastLeases(ctx context.Context) error {
	if !clock.Sleep(ctx, 2*lease) {
		return ErrNotBinding
	}
	return nil
}
