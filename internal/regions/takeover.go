package regions

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A promoted tenant's gap ends only on proof. The old cluster's partitions have been fenced, so they take no more points. What it had
// has been inherited and filled in. And if it has lost any itself, the tenant keeps the mark of that loss.

// A takeover is one attempt to end the gaps of a share's promoted tenants.
type takeover struct {
	*peer
	promoted []*tenant.Tenant
	// sharesAll is the request's All.
	sharesAll bool
	answer    yieldAnswer
	states    oldStates
	// failed has why the gaps of some tenants cannot end yet.
	failed map[string]error
	// filled outlasts the attempt. It has the term of each tenant that has all points, and whose gap stays for another reason.
	filled map[string]uint64
}

// takeOver has the old cluster yield a share's promoted tenants, ends its pages and fills in the gaps, whenever it can be reached, until ctx ends.
func (p *peer) takeOver(ctx context.Context, share int) {
	// fenced and inherited have the term in which each tenant's partitions here were fenced, and in which its orphans were ended.
	fenced, inherited, filled := map[string]uint64{}, map[string]uint64{}, map[string]uint64{}
	for clock.Sleep(ctx, roundEvery) {
		if share == 0 {
			p.lookForUnseen(ctx)
		}
		o := &takeover{peer: p, failed: map[string]error{}, filled: filled}
		o.promoted = p.cfg.Catalog.TenantsWhere(func(t *tenant.Tenant) bool { return wasPromotedFrom(t, p.id) && catalog.ShareOf(t.ID) == share })
		o.fenceOwn(ctx, fenced)
		hasAnswer, err := o.askToYield(ctx, share)
		if hasAnswer {
			err = o.inheritAndFill(ctx, inherited)
		}
		for _, id := range slices.Sorted(maps.Keys(o.failed)) {
			err = cmp.Or(err, o.failed[id])
		}
		if p.noteHindrance(ctx, share, err); err != nil {
			clock.Sleep(ctx, 2*roundEvery)
		}
	}
}

// noteHindrance has the status say why a takeover does not end, or with nil no longer.
func (p *peer) noteHindrance(ctx context.Context, share int, err error) {
	text, link := "", p.cfg.Catalog.Link()
	if err != nil {
		text = fmt.Sprintf("the old cluster is back, but the takeover cannot end yet: %.*s", maxProblemBytes, err)
	}
	if link == nil || ctx.Err() != nil || link.Hindrances[share] == text {
		return
	}
	if err != nil {
		p.cfg.Logger.Warn("the old cluster is back, but what it has cannot be filled in yet", "error", err)
	}
	if p.run != nil {
		_ = p.change(ctx, catalog.RegionChange{Hindrance: &text}) // The next round tries again.
	}
}

// wasPromotedFrom holds from a tenant's promotion until the old cluster has yielded it, and its gap is filled.
func wasPromotedFrom(t *tenant.Tenant, cluster uint64) bool {
	return t.Region.PromotedAt != 0 && t.Region.Peer == cluster
}

// fenceOwn shuts out a deletion that was begun for the copy.
func (o *takeover) fenceOwn(ctx context.Context, fenced map[string]uint64) {
	due := slices.DeleteFunc(slices.Clone(o.promoted), func(t *tenant.Tenant) bool { return fenced[t.ID] == t.Region.Term })
	unfenced := o.cfg.fence(ctx, due)
	for _, t := range due {
		if !unfenced[t.ID] {
			fenced[t.ID] = t.Region.Term
		}
	}
}

// lookForUnseen ends the mark on unknown names once the old cluster runs no tenant any more, or the loss has been accepted.
func (p *peer) lookForUnseen(ctx context.Context) {
	link := p.cfg.Catalog.Link()
	if link == nil || link.UnseenUntil == 0 {
		return
	}
	if p.cfg.Catalog.UnseenUntil() != 0 {
		if hello, err := p.greet(ctx, *link); err != nil || hello.Cluster != p.id || len(hello.Tenants) > 0 {
			return
		}
	} else if p.awaitsYield(link) {
		return // The mark has ended, but the yield must know that all tenants were followed.
	}
	_ = p.change(ctx, catalog.RegionChange{Seen: link.UnseenUntil}) // The next round tries again.
}

func (p *peer) awaitsYield(link *catalog.Link) bool {
	return len(link.Deleted)+len(p.cfg.Catalog.TenantsWhere(func(t *tenant.Tenant) bool { return wasPromotedFrom(t, p.id) })) > 0
}

// askToYield also asks for the tenants that have been deleted here since their promotion. That the old cluster is gone is no error.
func (o *takeover) askToYield(ctx context.Context, share int) (hasAnswer bool, _ error) {
	c, link := o.cfg.Catalog, o.cfg.Catalog.Link()
	if link == nil {
		return false, nil
	}
	request := yieldRequest{Cluster: o.id, From: uint64(c.Cluster().ID), All: link.UnseenUntil != 0}
	o.sharesAll = request.All
	var deleted []string
	for id, y := range link.Deleted {
		if catalog.ShareOf(id) == share {
			request.Tenants, deleted = append(request.Tenants, y), append(deleted, id)
		}
	}
	for _, t := range o.promoted {
		request.Tenants = append(request.Tenants, catalog.YieldTo(t.ID, t.Generation, t.Region))
	}
	if request.Revoked = revocationsFor(c, request.All); len(request.Tenants) == 0 {
		return false, nil
	}
	if _, err := o.ask(ctx, YieldPath, answerPatience, request, &o.answer); client.StatusOf(err) != 0 && strings.Contains(err.Error(), "token") {
		return false, fmt.Errorf("it refuses this cluster's token, so run `tidemark follow` again: %w", err)
	} else if err != nil {
		return false, nil
	}
	for _, id := range deleted {
		// What is said of them must not reach a later tenant of the name.
		delete(o.answer.Partitions, id)
		delete(o.answer.Recorded, id)
	}
	var err error
	if len(deleted) > 0 {
		err = o.change(ctx, catalog.RegionChange{Yielded: deleted})
	}
	if err == nil && len(o.answer.Recorded) > 0 {
		err = o.change(ctx, catalog.RegionChange{Recorded: o.answer.Recorded})
	}
	return err == nil, err
}

func (o *takeover) hasYielded(id string) bool { return o.answer.Partitions[id] != nil }

func (o *takeover) inheritAndFill(ctx context.Context, inherited map[string]uint64) (err error) {
	if yielded := slices.DeleteFunc(slices.Clone(o.promoted), func(t *tenant.Tenant) bool { return !o.hasYielded(t.ID) }); len(yielded) > 0 {
		if o.states, err = o.readStates(ctx, yielded, nil); err != nil {
			return err
		}
		// The edits come first, since they may bring the pager to which the pages and silences belong.
		o.inheritEdits(ctx, yielded)
		o.endNewOrphans(ctx, yielded, inherited)
		if err := o.inheritTokens(ctx); err != nil {
			return err
		}
		if !o.answer.Fenced && !clock.Sleep(ctx, stillAfterV11) {
			return ctx.Err()
		}
	}
	return o.fill(ctx)
}

func (o *takeover) endNewOrphans(ctx context.Context, yielded []*tenant.Tenant, inherited map[string]uint64) {
	due := slices.DeleteFunc(slices.Clone(yielded), func(t *tenant.Tenant) bool { return inherited[t.ID] == t.Region.Term })
	ended, err := o.endOrphans(ctx, due, o.answer.Partitions, o.states)
	for _, t := range ended {
		inherited[t.ID] = t.Region.Term
	}
	for _, t := range yielded {
		if inherited[t.ID] != t.Region.Term {
			o.failed[t.ID] = err
		}
		for _, from := range o.answer.Partitions[t.ID] {
			if err := o.states.failed[from]; err != nil {
				o.failed[t.ID] = err
			}
		}
	}
}

// fill passes over a tenant whose loss has been accepted, since that may have deleted series. One that has not yielded keeps its mark until then.
func (o *takeover) fill(ctx context.Context) error {
	wants := map[model.Partition][]wanted{}
	to := &target{peer: o.peer, tenants: map[string]*tenant.Tenant{}, keeps: o.cfg.Records.withoutOwnWindows()}
	ending := catalog.RegionChange{Filled: map[string]uint64{}, LostAt: map[string]int64{}}
	for _, was := range o.promoted {
		t, ok := o.cfg.Catalog.Tenant(was.ID)
		if !ok || t.Region.Term != was.Region.Term {
			continue
		} else if t.HasGap() && !o.hasYielded(t.ID) {
			o.failed[t.ID] = fmt.Errorf("it has not yielded tenant %s; a partition may be down there, or else it has deleted, forgotten "+
				"or promoted that tenant, so delete it here or set its loss_accepted_until", t.ID)
			continue
		}
		if ending.Filled[t.ID] = t.Region.Term; !t.HasGap() {
			continue
		}
		// The fill must follow all deletions. It brings back what the old cluster took after them.
		isPartial, err := o.inheritDeletions(ctx, t)
		if failure := cmp.Or(err, o.inheritLoss(t, ending.LostAt), o.checkInherited(t, isPartial)); failure != nil {
			o.failed[t.ID] = fmt.Errorf("tenant %s: %w", t.ID, failure)
		}
		if err != nil || o.filled[t.ID] == t.Region.Term {
			continue
		}
		to.tenants[t.ID] = t
		for _, from := range o.answer.Partitions[t.ID] {
			wants[from] = append(wants[from], wanted{Tenant: t.ID, Generation: t.Region.Generation, Since: t.Region.Copied.AsOf})
		}
	}
	to.copyAll(ctx, wants)
	maps.Copy(o.failed, to.failed)
	for id, t := range to.tenants {
		if to.failed[id] == nil && o.answer.Fenced && o.failed[id] != nil {
			o.filled[id] = t.Region.Term
		}
	}
	if maps.DeleteFunc(ending.Filled, func(id string, _ uint64) bool { return o.failed[id] != nil }); len(ending.Filled) == 0 {
		return nil
	}
	ending.FilledAt = o.cfg.Clock.Now().UnixMilli()
	return o.change(ctx, ending)
}
