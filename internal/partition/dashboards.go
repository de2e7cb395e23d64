package partition

import (
	"context"

	"github.com/harborlight/tidemark/internal/partition/dashboard"
	"github.com/harborlight/tidemark/internal/partition/dashboard/dashboardpb"
)

// Dashboards returns the dashboards of the tenants whose first partition this is. Callers must only read it.
func (r *Replica) Dashboards() *dashboard.Store { return &r.dashboards }

// ProposeDashboard proposes an entry for dashboard.Store.Apply, and waits until it is applied.
func (r *Replica) ProposeDashboard(ctx context.Context, tenant string, entry []byte) (dashboardpb.Outcome, error) {
	result, err := r.proposeInOrder(ctx, r.order(tenant, kindDashboard).Change, append(newEntry(kindDashboard, len(entry)), entry...))
	outcome, _ := result.(dashboardpb.Outcome)
	return outcome, err
}
