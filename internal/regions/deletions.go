package regions

import (
	"context"
	"errors"
	"math"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// This file has how a cluster repeats the deletions of series that the other has listed.

// needsFreshStart reports whether a tenant's deletions are not all known, so that only an empty copy is sure to lack their points.
func needsFreshStart(t *tenant.Tenant, log tenant.DeletionLog) bool {
	_, isInLog := log.After(t.Region.Repeated)
	return !isInLog && t.Region.Repeated.Predates(log) && !t.Region.Repeated.Forked
}

// repeatDeletions brings a standby's tenant up to a log, given its partitions in the other cluster.
func (p *peer) repeatDeletions(ctx context.Context, t *tenant.Tenant, log tenant.DeletionLog, partitions []model.Partition) error {
	if needsFreshStart(t, log) {
		return p.startAgain(ctx, t, log)
	} else if _, isInLog := log.After(t.Region.Repeated); !isInLog {
		return p.stopAtFork(ctx, t)
	}
	return p.repeat(ctx, t, log, partitions)
}

// repeat makes the deletions that a tenant lacks. One deletes in every partition at once, and so also what has been written again since.
// That is then copied anew. It records each, since a shard takes only so many at a time.
func (p *peer) repeat(ctx context.Context, t *tenant.Tenant, log tenant.DeletionLog, partitions []model.Partition) error {
	for lacking, _ := log.After(t.Region.Repeated); len(lacking) > 0; lacking = lacking[1:] {
		d, err := shard.DecodeDeletion(lacking[0].Series)
		if err != nil {
			return err
		} else if err := p.delete(ctx, t, *d); err != nil {
			return err
		}
		wants := map[model.Partition][]wanted{}
		for _, from := range partitions {
			wants[from] = []wanted{{Tenant: t.ID, Generation: t.Region.Generation, Deletion: lacking[0].Series}}
		}
		to := &target{peer: p, tenants: map[string]*tenant.Tenant{t.ID: t}}
		if to.copyAll(ctx, wants); to.failed[t.ID] != nil {
			return to.failed[t.ID]
		}
		if err := p.setRepeated(ctx, t.ID, log.Next(lacking)); err != nil {
			return err
		}
	}
	return nil
}

func (p *peer) setRepeated(ctx context.Context, id string, mark tenant.DeletionMark) error {
	return p.change(ctx, catalog.RegionChange{Repeated: map[string]tenant.DeletionMark{id: mark}})
}

// stopAtFork has the catalog remember the fork, or the tenant would be emptied once the other's log no longer shows it.
func (p *peer) stopAtFork(ctx context.Context, t *tenant.Tenant) error {
	if mark := t.Region.Repeated; !mark.Forked {
		mark.Forked = true
		if err := p.setRepeated(ctx, t.ID, mark); err != nil {
			return err
		}
	}
	return errors.New("the other cluster has gone back to before it, and may lack points that are only here; " +
		"promote the tenant here, or delete it here to have it copied again")
}

// startAgain has a tenant's answers marked before it loses any point.
func (p *peer) startAgain(ctx context.Context, t *tenant.Tenant, log tenant.DeletionLog) error {
	if at := t.Region.PeerGapAt; at != 0 && !t.Settings.AcceptsLoss(at) {
		return errors.New("it is copied once the other cluster has filled in its gap, whose points may be only here")
	} else if at := t.Region.LostAt; t.Region.Repeated.Count >= 0 && at > p.cfg.Catalog.Copied(t.ID).AsOf && !t.Settings.AcceptsLoss(at) {
		return errors.New("it is copied again once the other cluster's loss is accepted, since some points may be only here")
	}
	p.cfg.Logger.Warn("a tenant is copied again from the beginning, since its deletions here and in the other cluster cannot be compared", "tenant", t.ID)
	if err := p.change(ctx, catalog.RegionChange{Restart: t.ID}); err != nil {
		return err
	}
	if err := p.cfg.Catalog.OutlastLeases(ctx); err != nil {
		return err
	}
	everything := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchNotEqual, model.MetricName, "")}}
	if err := p.delete(ctx, t, shard.Deletion{Selectors: everything, MinT: math.MinInt64, MaxT: math.MaxInt64}); err != nil {
		return err
	}
	return p.setRepeated(ctx, t.ID, log.End)
}

func (p *peer) delete(ctx context.Context, t *tenant.Tenant, d shard.Deletion) error {
	if p.cfg.Catalog.IsStandby(t.ID) != t.Region.Standby {
		return errGone
	}
	// The caller keeps a deletion from reaching a later tenant of the name.
	ctx = tenant.WithCaller(ctx, &tenant.Caller{Tenant: t.ID, Generation: t.Generation, Catalog: p.cfg.Catalog})
	d.Tenant = t.ID
	return p.cfg.Delete(ctx, d, p.run, t.Region.Standby)
}
