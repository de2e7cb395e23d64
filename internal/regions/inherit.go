package regions

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/partition/dashboard"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// This file has how a promoted tenant gets what the old cluster had acknowledged, and had not been copied, apart from points and pages.
// See catalog.Bequest.

// inheritTokens needs cluster version 12 for those that were made.
func (o *takeover) inheritTokens(ctx context.Context) error {
	isShared := func(id string) bool { return id == "" || o.hasYielded(id) }
	var grants []catalog.Change
	for _, token := range o.answer.Tokens {
		if _, isLive := o.cfg.Catalog.Token(token.ID); o.run != nil && !isLive && isShared(token.Tenant) {
			grants = append(grants, catalog.Change{Inherited: true, Grant: &token})
		}
	}
	if err := o.cfg.applyAll(ctx, grants); err != nil {
		return err
	}
	if err := o.cfg.applyAll(ctx, o.cfg.Catalog.LackedRevocations(o.answer.Revoked, o.sharesAll, isShared)); err != nil {
		return err
	}
	// Each turn frees the tokens whose makers the last one has freed.
	for range len(o.answer.Makers) {
		adoptions := o.cfg.Catalog.LackedAdoptions(o.answer.Makers, isShared)
		if err := o.cfg.applyAll(ctx, adoptions); err != nil || len(adoptions) == 0 {
			return err
		}
	}
	return nil
}

// inheritEdits passes over a tenant whose loss has been accepted, which has given up what the old cluster has.
func (o *takeover) inheritEdits(ctx context.Context, yielded []*tenant.Tenant) {
	for _, t := range yielded {
		if !t.HasGap() || o.run == nil {
			continue
		}
		if err := errors.Join(o.inheritItems(ctx, t), o.inheritDashboards(ctx, t)); err != nil {
			o.failed[t.ID] = fmt.Errorf("the edits of tenant %s: %w", t.ID, err)
		}
	}
}

func (o *takeover) inheritItems(ctx context.Context, t *tenant.Tenant) error {
	changes := o.answer.Bequests[t.ID].Changes(t.ID, o.cfg.Catalog.DefaultsOf(t.ID), o.cfg.Clock.Now().UnixMilli())
	for _, c := range changes {
		var err error
		if g := c.PutGroup; g != nil {
			err = o.cfg.Records.BeforeEdit(ctx, t.ID, g.Namespace, g.Name, g)
		} else if g := c.DeleteGroups; g != nil {
			err = o.cfg.Records.BeforeEdit(ctx, t.ID, g.Namespace, g.Name, nil)
		}
		if err != nil {
			return err
		}
	}
	return o.cfg.applyAll(tenant.WithCaller(ctx, &tenant.Caller{Tenant: t.ID, Generation: t.Generation}), changes)
}

// inheritDashboards takes the saves since the copy, and the deletions between that and the promotion, unless the same dashboard has been
// saved or deleted here since. A later save is taken too, since no dashboard pages anybody.
func (o *takeover) inheritDashboards(ctx context.Context, t *tenant.Tenant) error {
	// They are copied in every third round, and a round after they are found to differ.
	const uncopiedFor = 10 * time.Second
	home, hasAnswered := o.states.homes[t.ID]
	edited := o.answer.Bequests[t.ID].Edited
	if !hasAnswered || (home.DashboardSum == 0 && len(edited) == 0) {
		return nil // A partition that has not answered keeps the gap open by itself.
	}
	here, err := o.readDashboards(ctx, t.ID)
	if err != nil || sumOfDashboards(here) == home.DashboardSum {
		return err
	}
	states, err := o.readStates(ctx, []*tenant.Tenant{t}, []string{t.ID})
	if home, hasAnswered = states.homes[t.ID]; err != nil || !hasAnswered {
		return cmp.Or(err, errors.New("the old cluster has not given its dashboards"))
	}
	// A deletion is noted before it is made, so this has all that readDashboards has shown.
	if now, exists := o.cfg.Catalog.Tenant(t.ID); exists {
		t = now
	}
	isCopied := func(own *dashboard.Dashboard) bool { return own.GetSavedAt() < t.Region.PromotedAt }
	for _, d := range home.Dashboards {
		own := findDashboard(here, d.Id)
		isUncopied := max(t.Region.Copied.AsOf-uncopiedFor.Milliseconds(), own.GetSavedAt()) < d.SavedAt
		if isUncopied && isCopied(own) && (own != nil || !t.Region.Edits.MayHave(tenant.DashboardItem(d.Id))) {
			err = errors.Join(err, o.cfg.Dashboards.Save(ctx, t.ID, d, new(own.GetEtag()), true))
		}
	}
	for _, own := range here {
		if isCopied(own) && findDashboard(home.Dashboards, own.Id) == nil && slices.Contains(edited, tenant.DashboardItem(own.Id)) {
			err = errors.Join(err, o.cfg.Dashboards.Delete(ctx, t.ID, own.Id, &own.Etag))
		}
	}
	return err
}

// inheritDeletions repeats each for the points that are dated before both it and the promotion, since later ones may have been sent only
// here. It also stops short of the oldest that this cluster has acknowledged, as a backfill's, and reports whether that has cut one short.
func (o *takeover) inheritDeletions(ctx context.Context, t *tenant.Tenant) (isPartial bool, _ error) {
	log := o.answer.Bequests[t.ID].Deleted
	if isPartial = t.Region.Repeated.Partial; log == nil || o.run == nil || needsFreshStart(t, *log) {
		return isPartial || (log != nil && o.run != nil), nil
	}
	for lacking, _ := log.After(t.Region.Repeated); len(lacking) > 0; lacking = lacking[1:] {
		d, err := shard.DecodeDeletion(lacking[0].Series)
		if err != nil {
			return false, err
		}
		d.MaxT = min(d.MaxT, cmp.Or(lacking[0].At, t.Region.Copied.AsOf), t.Region.PromotedAt)
		isWhole, err := o.deleteCopied(ctx, t, *d)
		if err != nil {
			return false, err
		}
		next := log.Next(lacking)
		isPartial = isPartial || !isWhole
		if next.Partial = isPartial; !isWhole {
			o.cfg.Logger.Warn("a deletion of the old cluster's is not repeated whole, since points of its time have been written here since the promotion",
				"tenant", t.ID, "from", d.MinT, "to", d.MaxT)
		}
		if err := o.setRepeated(ctx, t.ID, next); err != nil {
			return false, err
		}
	}
	return isPartial, nil
}

// deleteCopied fails if a backfill begins meanwhile, since the logs then refuse it. The next try stops short of that too.
func (o *takeover) deleteCopied(ctx context.Context, t *tenant.Tenant, d shard.Deletion) (isWhole bool, _ error) {
	if d.MinT > d.MaxT {
		return true, nil
	}
	oldest, err := o.cfg.oldestWrittenInGap(ctx, t)
	if err != nil || oldest <= d.MinT {
		return false, err
	}
	isWhole, d.MaxT = oldest > d.MaxT, min(d.MaxT, oldest-1)
	return isWhole, o.delete(ctx, t, d)
}

// checkInherited keeps the gap, and so its mark, if something that the old cluster had acknowledged has been left out.
func (o *takeover) checkInherited(t *tenant.Tenant, lacksDeletions bool) error {
	b := o.answer.Bequests[t.ID]
	switch {
	case lacksDeletions:
		return errors.New("the old cluster's last deletions of series could not all be repeated, since they were too many or would take points " +
			"that were written here; set loss_accepted_until, and then delete here what is to go")
	case o.run != nil && (b.LacksEdits || (len(b.Edited) > 0 && t.Region.Edits.HaveOverflowed())):
		return errors.New("the clusters have had too many edits to be compared; apply the tenant's settings and rules again, and set loss_accepted_until")
	}
	return nil
}

// inheritLoss notes the old cluster's latest, if the tenant is not marked for that. Before cluster version 12 the gap stays instead.
func (o *takeover) inheritLoss(t *tenant.Tenant, lostAt map[string]int64) error {
	at := o.answer.Bequests[t.ID].LostAt
	for _, from := range o.answer.Partitions[t.ID] {
		at = max(at, o.states.recoveredAt[from])
	}
	// What was lost before the copy's time has been weighed with the copy.
	if at <= max(t.Region.LostAt, t.Region.Copied.AsOf) {
		return nil
	} else if o.run == nil {
		return errors.New("the old cluster has been recovered, and may have lost points of the gap; set loss_accepted_until here")
	}
	lostAt[t.ID] = at
	return nil
}
