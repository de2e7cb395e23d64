package regions

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// stillAfter outlasts every write that the old cluster had begun to serve when it yielded.
const stillAfter = 12 * time.Second

// takeOver has the old cluster yield a share's promoted tenants, ends its pages and fills in the gaps, whenever it can be reached, until ctx ends.
func (p *peer) takeOver(ctx context.Context, share int) {
	// inherited has the term in which each tenant's orphans were ended.
	inherited := map[string]uint64{}
	for clock.Sleep(ctx, roundEvery) {
		if share == 0 {
			p.lookForUnseen(ctx)
		}
		promoted := p.cfg.Catalog.TenantsWhere(func(t *tenant.Tenant) bool {
			return wasPromotedFrom(t, p.id) && catalog.ShareOf(t.ID) == share
		})
		if len(promoted) == 0 {
			continue
		}
		partitions, err := p.askToYield(ctx, promoted)
		if err != nil {
			continue
		}
		// This comes first, since the old cluster loses its pages once it follows.
		orphansErr := p.endNewOrphans(ctx, promoted, partitions, inherited)
		if !clock.Sleep(ctx, stillAfter) {
			return
		}
		isWhole := func(t *tenant.Tenant) bool { return partitions[t.ID] == nil || inherited[t.ID] == t.Region.Term }
		if err := errors.Join(orphansErr, p.fill(ctx, promoted, partitions, isWhole)); err != nil && ctx.Err() == nil {
			p.cfg.Logger.Warn("the old cluster is back, but what it has cannot be filled in yet", "error", err)
		}
	}
}

// wasPromotedFrom holds from a tenant's promotion until the old cluster has yielded it, and its gap is filled.
func wasPromotedFrom(t *tenant.Tenant, cluster uint64) bool {
	return t.Region.PromotedAt != 0 && t.Region.Peer == cluster
}

func (p *peer) endNewOrphans(ctx context.Context, promoted []*tenant.Tenant, partitions map[string][]model.Partition, inherited map[string]uint64) error {
	due := slices.DeleteFunc(slices.Clone(promoted), func(t *tenant.Tenant) bool {
		return partitions[t.ID] == nil || inherited[t.ID] == t.Region.Term
	})
	if len(due) == 0 {
		return nil
	}
	ended, err := p.endOrphans(ctx, due, partitions)
	for _, t := range ended {
		inherited[t.ID] = t.Region.Term
	}
	return err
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
	}
	_ = p.change(ctx, catalog.RegionChange{Seen: link.UnseenUntil}) // The next round tries again.
}

func (p *peer) askToYield(ctx context.Context, promoted []*tenant.Tenant) (map[string][]model.Partition, error) {
	request := yieldRequest{Cluster: p.id, From: uint64(p.cfg.Catalog.Cluster().ID)}
	for _, t := range promoted {
		r := t.Region
		request.Tenants = append(request.Tenants, catalog.Yield{
			Tenant: t.ID, Generation: r.Generation, Successor: t.Generation, Term: r.Term, Copied: r.Copied, Repeated: r.Repeated,
		})
	}
	var answer yieldAnswer
	_, err := p.ask(ctx, YieldPath, answerPatience, request, &answer)
	if err == nil && len(answer.Recorded) > 0 {
		err = p.change(ctx, catalog.RegionChange{Recorded: answer.Recorded})
	}
	return answer.Partitions, err
}

// fill passes over a tenant whose loss has been accepted, since that may have deleted series. One that has not yielded keeps its
// mark until then, and so does one that may not end yet.
func (p *peer) fill(ctx context.Context, promoted []*tenant.Tenant, partitions map[string][]model.Partition, mayEnd func(*tenant.Tenant) bool) (err error) {
	wants, tenants, terms := map[model.Partition][]wanted{}, map[string]*tenant.Tenant{}, map[string]uint64{}
	for _, was := range promoted {
		t, ok := p.cfg.Catalog.Tenant(was.ID)
		if !ok || (t.HasGap() && partitions[t.ID] == nil) {
			continue
		}
		if mayEnd(was) {
			terms[t.ID] = was.Region.Term
		}
		if t.HasGap() {
			tenants[t.ID] = t
			for _, from := range partitions[t.ID] {
				wants[from] = append(wants[from], wanted{Tenant: t.ID, Generation: t.Region.Generation, Since: t.Region.Copied.AsOf})
			}
		}
	}
	failed := p.copyAll(ctx, wants, tenants)
	maps.DeleteFunc(terms, func(id string, _ uint64) bool {
		return slices.ContainsFunc(partitions[id], func(from model.Partition) bool { return failed[from] != nil })
	})
	for _, err = range failed {
		break
	}
	if len(terms) == 0 {
		return err
	}
	return errors.Join(err, p.change(ctx, catalog.RegionChange{Filled: terms, FilledAt: p.cfg.Clock.Now().UnixMilli()}))
}
