package regions

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/tenant"
)

// This file has how a standby follows the other cluster's catalog.

const (
	changesAtOnce = 32
	// longestDeletion is how long one that has begun can take. It has then failed, and its client repeats it.
	longestDeletion = 25 * time.Second
	// confirmAfter leaves other standbys the time to see a deletion too.
	confirmAfter = time.Minute
	// longestReplay bounds the windows that a group evaluates if it is promoted before its state has been copied.
	longestReplay = 10 * time.Minute
)

// followed is what a share remembers of a tenant's latest document, once the catalog has all of that.
type followed struct {
	document
	// generation is the tenant's in this cluster, and isCopy says that it has one which follows. term and mended are the tenant's here.
	generation, term uint64
	mended           int64
	isCopy           bool
	mapping          rulestate.Mapping
	// deletingSince and deletedSince are when Deleting and Deleted were first seen as they are.
	deletingSince, deletedSince time.Duration

	// backlog is passed on from document to document.
	backlog *backlog
	// adopted has the sum of the state that each of its partitions here has been given.
	adopted map[model.Partition]uint64

	// dashboardSum is nil until the tenant's dashboards here are known.
	dashboardSum    *uint64
	lacksDashboards bool
}

// isOf reports whether the tenant here is still the one that it was made for.
func (f *followed) isOf(t *tenant.Tenant, exists bool) bool {
	return exists && t.Generation == f.generation && t.Region.Term == f.term && t.Region.Standby == f.isCopy && t.Region.Mended == f.mended
}

// isDue reports whether the tenant waits for a round that has all that was committed: to go on the taps, or to repeat a deletion.
func (f *followed) isDue(t *tenant.Tenant, now time.Duration) bool {
	b := f.backlog
	return f.isCopy && ((!b.isOnTaps && b.taps.isDue(now)) || (t.Region.Repeated != f.Deleted.End && b.deletions.isDue(now) && !b.isDeleting))
}

// awaitsDeletion reports whether one is under way. Points that are written again meanwhile are gone for a moment when it is repeated.
func (f *followed) awaitsDeletion(now time.Duration) bool {
	return f.Deleting != 0 && now-f.deletingSince < longestDeletion
}

func (f *followed) confirmed(t *tenant.Tenant, now time.Duration) tenant.DeletionMark {
	if t == nil || now-f.deletedSince < confirmAfter {
		return tenant.DeletionMark{}
	}
	return t.Region.Repeated
}

// mirror brings the catalog up to a round's answer. A tenant for which that fails is forgotten, and so asked for again.
func (s *share) mirror(ctx context.Context, r *round) {
	if err := s.mirrorRevocations(ctx, r); err != nil {
		r.note(err)
	} else {
		s.revokedSum = r.answer.RevokedSum
	}
	if r.answer.Common != nil {
		err := s.mirrorCommon(ctx, r.answer.Common)
		if r.note(err); err == nil {
			s.commonSum = r.answer.CommonSum
		}
	}
	made := make([]*followed, len(r.answer.Documents))
	var all errgroup.Group
	all.SetLimit(changesAtOnce)
	for i := range r.answer.Documents {
		all.Go(func() (err error) {
			d := &r.answer.Documents[i]
			if made[i], err = s.mirrorTenant(ctx, d); err != nil {
				r.note(fmt.Errorf("tenant %s: %w", d.Tenant, err))
			}
			return nil
		})
	}
	_ = all.Wait() // None fails.
	for i, d := range r.answer.Documents {
		s.remember(d.Tenant, made[i])
	}
	for _, id := range r.answer.Absent {
		if s.remember(id, nil); r.tenants[id] != nil {
			r.note(fmt.Errorf("tenant %s is not copied, since the other cluster has forgotten it or is a standby for it; promote or delete it here", id))
		}
	}
	for _, id := range r.answer.Deleted {
		if s.remember(id, nil); r.tenants[id] != nil {
			r.note(s.deleteTenant(ctx, r.tenants[id]))
		}
	}
}

// remember replaces what is known of a tenant, or with nil forgets it.
func (s *share) remember(id string, f *followed) {
	now, old := s.cfg.Clock.Mono(), s.tenants[id]
	if f == nil {
		delete(s.tenants, id)
		return
	}
	s.tenants[id], s.statesAt, f.deletingSince, f.deletedSince = f, 0, now, now
	if old == nil {
		f.backlog = &backlog{tappedTo: s.cfg.Catalog.Copied(id).AsOf, owed: map[model.Partition]int64{}}
		return
	}
	if f.dashboardSum, f.backlog = old.dashboardSum, old.backlog; f.Deleting == old.Deleting {
		f.deletingSince = old.deletingSince
	}
	if f.Deleted.End == old.Deleted.End {
		f.deletedSince = old.deletedSince
	}
}

// mirrorRevocations must precede the documents. Those only take a token away, and leave no record of it.
func (s *share) mirrorRevocations(ctx context.Context, r *round) error {
	isCopy := func(id string) bool { return r.tenants[id] != nil }
	return s.cfg.applyAll(ctx, s.cfg.Catalog.LackedRevocations(catalog.Revocations{Tokens: r.answer.Revoked}, false, isCopy))
}

func (s *share) deleteTenant(ctx context.Context, t *tenant.Tenant) error {
	if err := s.dropPagesV11(ctx, t); err != nil {
		return err
	}
	return s.change(ctx, catalog.RegionChange{Mirror: &catalog.Mirror{Delete: t.ID, Generation: t.Generation}})
}

// mirrorCommon leaves the template alone if tenants of this cluster's own go by it.
func (s *share) mirrorCommon(ctx context.Context, common *catalog.Common) error {
	c := s.cfg.Catalog
	changes := tenant.Overrides{}
	for name := range c.Overrides(tenant.Template) {
		changes[name] = json.RawMessage("null")
	}
	maps.Copy(changes, common.Template)
	isSame := maps.EqualFunc(c.Overrides(tenant.Template), common.Template, func(a, b json.RawMessage) bool { return bytes.Equal(a, b) })
	if !isSame && len(c.TenantsWhere(func(t *tenant.Tenant) bool { return !t.Region.Standby })) == 0 {
		if err := c.Apply(ctx, catalog.Change{Configure: &catalog.Configure{Tenant: tenant.Template, Overrides: changes, Restored: true}}); err != nil {
			return fmt.Errorf("the default settings: %w", err)
		}
	}
	common.Template = nil
	return s.change(ctx, catalog.RegionChange{Mirror: &catalog.Mirror{Common: common}})
}

func (s *share) mirrorTenant(ctx context.Context, d *document) (*followed, error) {
	c := s.cfg.Catalog
	t, exists := c.Tenant(d.Tenant)
	switch {
	case exists && !t.Region.Standby && t.Region.Peer == s.id:
		// It has been promoted, and the other cluster has yet to yield.
		return &followed{document: withoutTexts(*d), generation: t.Generation, term: t.Region.Term, mended: t.Region.Mended}, nil
	case exists && !s.isCopy(t):
		return nil, fmt.Errorf("it is not copied, since this cluster has a tenant of that name too; delete it at one of them")
	case exists && d.GapAt != 0 && d.Term == t.Region.Term && catalog.HasBequest(t) && !d.Settings.AcceptsLoss(d.GapAt):
		return nil, errors.New("it is copied once the other cluster has filled in its gap, and taken over the edits that are only here")
	}
	// A recovered catalog may have an older text than the copy. Only an edit from after the recovery replaces that.
	recoveredAt := d.RecoveredAt
	now := s.cfg.Clock.Now()
	m := catalog.Mirror{Profile: s.profileFor(d.Profile), HasPager: d.Pager != nil, Sum: d.Sum ^ s.template, Repeated: d.Deleted.End, At: now.UnixMilli()}
	for _, g := range d.Groups {
		m.Groups = append(m.Groups, [2]string{g.Namespace, g.Name})
	}
	if !exists || t.Region.Sum != m.Sum {
		if err := s.change(ctx, catalog.RegionChange{Mirror: &m}); err != nil {
			return nil, err
		}
	}
	if here := c.Pager(d.Tenant); d.Pager != nil && (here == nil || (!bytes.Equal(here.Config, d.Pager.Config) && d.Pager.UpdatedAt >= recoveredAt)) {
		if err := s.change(ctx, catalog.RegionChange{Mirror: &catalog.Mirror{Pager: d.Pager}}); err != nil {
			return nil, fmt.Errorf("its pager: %w", err)
		}
	}
	here := groupsByName(c.RuleGroups(d.Tenant))
	for _, g := range d.Groups {
		if own := here[[2]string{g.Namespace, g.Name}]; own != nil && (own.YAML.Equal(g.YAML) || g.UpdatedAt < recoveredAt) {
			continue
		}
		if err := s.change(ctx, catalog.RegionChange{Mirror: &catalog.Mirror{Group: copyOf(*g, now)}}); err != nil {
			return nil, fmt.Errorf("its rule group %s/%s: %w", g.Namespace, g.Name, err)
		}
	}
	return s.followedOf(d)
}

// copyOf returns a group that has the same windows under any ID.
func copyOf(g catalog.RuleGroup, now time.Time) *catalog.RuleGroup {
	if flow, err := rules.DecodeFlow(g.Flow.Bytes()); err == nil && g.Anchor == 0 && flow.Interval >= time.Millisecond {
		g.Anchor = (&rules.Group{Interval: flow.Interval}).WindowFrom(g.Created, 1)
	}
	g.Exempt, g.UpdatedAt = true, max(g.UpdatedAt, now.Add(-longestReplay).UnixMilli())
	return &g
}

func groupsByName(groups []*catalog.RuleGroup) map[[2]string]*catalog.RuleGroup {
	byName := make(map[[2]string]*catalog.RuleGroup, len(groups))
	for _, g := range groups {
		byName[[2]string{g.Namespace, g.Name}] = g
	}
	return byName
}

func withoutTexts(d document) document {
	d.Groups, d.Pager, d.Profile = nil, nil, catalog.Profile{Tenant: d.Tenant, Record: catalog.TenantRecord{Generation: d.Record.Generation}, Born: d.Born}
	return d
}

func (s *share) followedOf(d *document) (*followed, error) {
	c := s.cfg.Catalog
	t, exists := c.Tenant(d.Tenant)
	if !exists || !s.isCopy(t) {
		return nil, errGone
	}
	f := &followed{document: withoutTexts(*d), generation: t.Generation, term: t.Region.Term, mended: t.Region.Mended, isCopy: true}
	f.adopted = map[model.Partition]uint64{}
	f.mapping = rulestate.Mapping{Groups: map[uint64]rulestate.Place{}, First: t.Layout.First()}
	f.mapping.IsDoubted = func(d rulestate.Delivery) bool { return notify.MayBeLostWithCluster(d, s.cfg.Clock.Now().UnixMilli()) }
	here := groupsByName(c.RuleGroups(t.ID))
	for _, g := range d.Groups {
		if own := here[[2]string{g.Namespace, g.Name}]; own != nil {
			f.mapping.Groups[g.Created] = rulestate.Place{Owner: own.Owner, ID: own.Created, Revision: own.Revision, Copies: g.Revision}
		}
	}
	if own := c.Pager(t.ID); own != nil && d.Pager != nil {
		f.mapping.Destinations = map[uint64]uint64{notify.PagerID(d.Pager.Created): notify.PagerID(own.Created)}
	}
	return f, nil
}
