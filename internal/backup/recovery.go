package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"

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

// noteLacking is for tenants of which some points have been left out.
func (r *restore) noteLacking(tenants ...*tenant.Tenant) {
	r.note(func() {
		for _, t := range tenants {
			r.lacksPoints[t.ID] = true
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
	var ownLoss int64 // The source cannot have accepted it.
	// A cluster remembers its own losses.
	if !r.isSameCluster() {
		r.note(func() {
			if ownLoss = r.unsealedUntil; r.lacksPoints[t.ID] {
				ownLoss = max(ownLoss, r.Began.UnixMilli())
			}
			at = max(at, r.recoveredAt[t.ID], t.LatestLoss(), t.Region.LostAt, ownLoss)
		})
		if t.HasGap() || t.IsHalfRestored() {
			at = max(at, r.Began.UnixMilli())
		}
		if gap, ok := t.GapSinceBackup(); ok && !t.Settings.AcceptsLoss(gap.At) {
			at = max(at, min(gap.To, r.Began.UnixMilli()))
		}
	}
	accepted := r.acceptedUntil(t.Settings.LossAcceptedUntil)
	if isAccepted := at/1000 <= accepted && ownLoss == 0; isAccepted || at == 0 {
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
	if !r.mayBeLostEdit(g) || r.here.RevisionBefore(g) < 0 {
		return nil
	}
	return r.sendGroup(ctx, g, client.EditedAtHeader, fmt.Sprint(g.UpdatedAt), client.SupersededHeader, "true")
}

// leaveToRestoredRecords tells a tenant's groups which of their owed windows may have had a text that is gone. A backup keeps a text only
// until its windows have been evaluated, so it has their records instead. Another text would record other series beside those.
func (r *restore) leaveToRestoredRecords(ctx context.Context, id string) error {
	here, saved := revisionsByName(r.here.Snapshot, id), revisionsByName(r.Catalog, id)
	for _, item := range slices.Sorted(maps.Keys(here)) {
		g, until := here[item][0], textIsGoneUntil(here[item], saved[item], r.Began.UnixMilli())
		if until == 0 || !r.mayBeLostEdit(&catalog.RuleGroup{Tenant: id, UpdatedAt: until}) {
			continue
		}
		path := "/api/v1/rules/skip?" + url.Values{"namespace": {g.Namespace}, "group": {g.Name}}.Encode()
		if err := sendVerbatim(ctx, r.to.As(id), http.MethodPost, path, nil, client.RestoredUntilHeader, fmt.Sprint(until)); err != nil && client.StatusOf(err) != http.StatusNotFound {
			return err
		}
	}
	return nil
}

// revisionsByName returns those of each of a tenant's groups, oldest first.
func revisionsByName(s catalog.Snapshot, id string) map[catalog.Item][]*catalog.RuleGroup {
	byName := map[catalog.Item][]*catalog.RuleGroup{}
	for _, g := range slices.Concat(s.Superseded[id], s.RuleGroups[id]) {
		byName[catalog.GroupItem(g)] = append(byName[catalog.GroupItem(g)], g)
	}
	return byName
}

// textIsGoneUntil returns the time of the last change of a group that a backup has and the cluster has lost. It is 0 if there is
// none, or if the backup shows that no other was lost before it.
func textIsGoneUntil(here, saved []*catalog.RuleGroup, began int64) int64 {
	isKnown := func(g *catalog.RuleGroup) bool {
		return slices.ContainsFunc(here, func(h *catalog.RuleGroup) bool { return h.Revision == g.Revision && h.UpdatedAt == g.UpdatedAt })
	}
	if len(saved) == 0 { // It had been deleted, unless it is newer than the backup.
		if here[0].UpdatedAt < began {
			return began
		}
		return 0
	}
	last := saved[len(saved)-1]
	if last.UpdatedAt < here[0].UpdatedAt || isKnown(last) || (len(saved) > 1 && isKnown(saved[len(saved)-2])) {
		return 0
	}
	return last.UpdatedAt
}
