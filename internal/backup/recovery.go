package backup

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A source that has been recovered marks its answers until the operator accepts the loss. What is restored from it lacks
// the same points, so the tenant's setting restored_loss_at carries that mark on. A restore never lowers it.
// A bucket always lacks the points that had not been sealed.

// noteRecovery takes the time of a partition's latest recovery in the source, which is 0 if there was none.
func (r *restore) noteRecovery(users []*tenant.Tenant, at int64) {
	r.note(func() {
		for _, t := range users {
			r.recoveredAt[t.ID] = max(r.recoveredAt[t.ID], at)
		}
	})
}

func (r *restore) isSameCluster() bool {
	return r.here.InitialCluster.Cluster.ID == r.Catalog.InitialCluster.Cluster.ID
}

// restoreMark has a tenant's answers marked if the source's were, or would have been. For a backup it must follow the replay of
// all partitions.
func (r *restore) restoreMark(ctx context.Context, t *tenant.Tenant) error {
	at := t.Settings.RestoredLossAt * 1000
	// A cluster remembers its own losses.
	if !r.isSameCluster() {
		r.note(func() { at = max(at, r.recoveredAt[t.ID], t.LatestLoss(), r.unsealedUntil) })
	}
	accepted := r.acceptedUntil(t.Settings.LossAcceptedUntil)
	if isAccepted := at/1000 <= accepted && at != r.unsealedUntil; isAccepted || at == 0 {
		return nil
	}
	var here settingsHere
	if err := get(ctx, r.to, tenantPath(t.ID), &here); err != nil {
		return err
	}
	o := tenant.Overrides{"restored_loss_at": json.RawMessage(fmt.Sprint(max(at/1000, here.RestoredLossAt)))}
	if !r.isSameCluster() && here.AcceptsLoss(at) {
		// What the other cluster's defaults accept are its own losses.
		o["loss_accepted_until"] = json.RawMessage(fmt.Sprint(min(accepted, at/1000-1)))
	}
	_, err := r.configure(ctx, t.ID, o)
	return err
}

// acceptedUntil returns what a loss_accepted_until of the source can have meant. An earlier release took dates in the future.
func (r *restore) acceptedUntil(seconds int64) int64 { return min(seconds, r.Began.Unix()) }

// limitAcceptance keeps some changes of settings from accepting a loss that the source did not know of. Only the operator
// ends a recovery of the cluster that is restored into.
func (r *restore) limitAcceptance(changes tenant.Overrides) {
	const name = "loss_accepted_until"
	var seconds int64
	if max(r.here.recoveredAt, r.here.RecoveredAt, r.here.BlockGivenUpAt) != 0 {
		delete(changes, name)
	} else if json.Unmarshal(changes[name], &seconds) == nil && r.acceptedUntil(seconds) < seconds {
		changes[name] = json.RawMessage(fmt.Sprint(r.acceptedUntil(seconds)))
	}
}

// The windows that a group owes from the time of a lost edit must be evaluated by the edited text, as the records that are restored were.

// mayBeLostEdit reports whether a group was saved before a recovery that is open.
func (r *restore) mayBeLostEdit(g *catalog.RuleGroup) bool {
	settings, _ := r.here.SettingsOf(g.Tenant)
	at := max(r.here.recoveredAt, r.here.RecoveredAt)
	return r.lineages[g.Tenant].isSame && !settings.AcceptsLoss(at) && g.UpdatedAt <= at
}

// dateLostEdit returns the headers for a lost edit that is the group's latest.
func (r *restore) dateLostEdit(g *catalog.RuleGroup, presentAt int64) []string {
	if !r.mayBeLostEdit(g) || presentAt == 0 || g.UpdatedAt <= presentAt {
		return nil
	}
	return []string{client.EditedAtHeader, fmt.Sprint(g.UpdatedAt)}
}

// insertLostEdit is for one after which the group has been changed again, if only by applying the same file.
func (r *restore) insertLostEdit(ctx context.Context, g *catalog.RuleGroup) error {
	if !r.mayBeLostEdit(g) || r.here.RevisionBefore(g) < 0 || r.here.Versions.Current.WritesV10() {
		return nil
	}
	return r.sendGroup(ctx, g, client.EditedAtHeader, fmt.Sprint(g.UpdatedAt), client.SupersededHeader, "true")
}
