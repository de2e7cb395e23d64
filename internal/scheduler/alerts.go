package scheduler

import (
	"context"
	"time"
)

// costPerAlertByte is what a byte of posted alerts costs the whole cluster in processor time, as measured for small
// alerts in journal/third-attack.md.
const costPerAlertByte = 250 * time.Nanosecond

// AdmitAlerts waits until so many bytes of alerts that a client posts to its pager may be read. Most of their cost comes
// later, in the log, where nothing takes turns. So it is charged in advance, and all tenants' posts are paced together, with
// the tenant that has lately posted least going first. It never refuses, so its callers must be bounded elsewhere.
func (s *Scheduler) AdmitAlerts(ctx context.Context, tenant string, bytes int64) error {
	permit, err := s.alerts.Acquire(ctx, Claim{Flow: Flow{Tenant: tenant}, cost: costPerQuery + time.Duration(bytes)*costPerAlertByte})
	if err == nil {
		permit.Release()
	}
	return err
}
