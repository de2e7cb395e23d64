package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/harborlight/tidemark/internal/tenant"
)

// A source that has been recovered marks its answers until the operator accepts the loss. What is restored from it lacks
// the same points, so the tenant's setting restored_loss_at carries that mark on. A restore never lowers it.

// noteRecovery takes the time of a partition's latest recovery in the source, which is 0 if there was none.
func (r *restore) noteRecovery(users []*tenant.Tenant, at int64) {
	r.note(func() {
		for _, t := range users {
			r.recoveredAt[t.ID] = max(r.recoveredAt[t.ID], at)
		}
	})
}

// restoreMark has a tenant's answers marked if the source's were. It must follow the replay of all partitions.
func (r *restore) restoreMark(ctx context.Context, t *tenant.Tenant) error {
	inherited := t.Settings.RestoredLossAt * 1000
	at := max(inherited, r.recoveredAt[t.ID])
	if t.Settings.AcceptsLoss(at) {
		return nil
	}
	var here settingsHere
	if err := get(ctx, r.to, tenantPath(t.ID), &here); err != nil {
		return err
	}
	sameCluster := strings.HasPrefix(here.UID, fmt.Sprintf("%016x-", r.Catalog.InitialCluster.Cluster.ID))
	if sameCluster {
		// Its partitions remember their own recoveries.
		if at = inherited; t.Settings.AcceptsLoss(at) {
			return nil
		}
	}
	o := tenant.Overrides{"restored_loss_at": json.RawMessage(fmt.Sprint(max(at/1000, here.RestoredLossAt)))}
	if !sameCluster && here.AcceptsLoss(at) {
		// What the other cluster's defaults accept are its own losses.
		o["loss_accepted_until"] = json.RawMessage(fmt.Sprint(t.Settings.LossAcceptedUntil))
	}
	_, err := r.configure(ctx, t.ID, o)
	return err
}
