package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A query must hide expired points, and none that a longer retention keeps, also while the catalog does not answer. So most
// voters of a tenant's first partition have a retention before a client can rely on it: before its change is reported as
// done, and before a point is acknowledged that only it admits. Any majority of them then includes one that knows it.
// The mark of a loss is bound in the same way, since a query that missed it would call a short answer complete.
// So are a tenant's Rejections, of which an answer must warn.

const (
	methodRetention rpc.Method = "catalog.retention"

	// retentionTimeout is as long as a query's probe waits for a node that has stalled.
	retentionTimeout = 4 * time.Second
)

var errNotServing = errors.New("this node does not serve the tenant's first partition, so its copy of the catalog may be old; ask another")

// A knownRetention is a tenant's retention at one version of the catalog. It is 0 if there is no such tenant.
type knownRetention struct {
	Version   uint64        `json:"version"`
	Retention time.Duration `json:"retention"`
	// RestoredLossAt is the tenant's setting.
	RestoredLossAt int64 `json:"restored_loss_at,omitempty"`
	// LatestLoss and Rejections are the tenant's.
	LatestLoss int64             `json:"latest_loss,omitempty"`
	Rejections tenant.Rejections `json:"rejections,omitempty"`
}

// BindsLikeRetention reports whether a change of settings needs BindRetentions.
func BindsLikeRetention(changed tenant.Overrides) bool {
	return changed["retention_days"] != nil || changed["restored_loss_at"] != nil
}

func (c *Catalog) retentionOf(id string) knownRetention {
	return read(c, func(s *state) knownRetention {
		known := knownRetention{Version: s.Version}
		if t := s.tenants[id]; t != nil {
			known.Retention, known.RestoredLossAt = t.Settings.Retention(), t.Settings.RestoredLossAt
			known.LatestLoss, known.Rejections = t.LatestLoss(), t.Rejections
		}
		return known
	})
}

// RetentionsVersion is a Version since which no retention has changed. A node whose copy is older may have missed such a change.
func (c *Catalog) RetentionsVersion() uint64 {
	return read(c, func(s *state) uint64 { return s.retentionsVersion })
}

// UnconfirmedRetentions reports whether a recovery may have forgotten a longer retention. No point may be dropped meanwhile.
func (c *Catalog) UnconfirmedRetentions() bool {
	return read(c, func(s *state) bool { return s.UnconfirmedRetentions })
}

// BindRetentions returns nil once BoundRetention finds the retentions that this copy has for some tenants, or later ones.
// It needs no catalog, and makes no call if this node has bound them before.
func (c *Catalog) BindRetentions(ctx context.Context, tenants ...*tenant.Tenant) error {
	return c.bindFirstPartitions(ctx, 0, tenants)
}

// BindRejections is BindRetentions for the Rejections that this copy has for a tenant.
func (c *Catalog) BindRejections(ctx context.Context, t *tenant.Tenant) error {
	return c.bindFirstPartitions(ctx, c.RetentionsVersion(), []*tenant.Tenant{t})
}

// bindFirstPartitions binds each tenant's Revision, and at least the given version.
func (c *Catalog) bindFirstPartitions(ctx context.Context, version uint64, tenants []*tenant.Tenant) error {
	req, placements := bindRequest{Version: c.Version(), Fetch: true}, map[model.Partition]Placement{}
	for _, t := range tenants {
		p := t.Layout.First()
		if _, listed := placements[p]; !listed && c.retentionsBound[p].Load() < max(version, t.Revision) {
			placements[p] = read(c, func(s *state) Placement { return s.retentionKeepers(p) })
			req.Partitions = append(req.Partitions, p)
		}
	}
	if err := c.bind(ctx, req, placements); err != nil {
		return err
	}
	for _, p := range req.Partitions {
		c.retentionsBound[p].Store(req.Version)
	}
	return nil
}

// retentionKeepers returns the placement by which a retention is bound to a partition. After a recovery it names the lost
// nodes until others take their place, so most of its voters may be gone for good. The rest then stand for it. They count
// as Moving, so that the log's own voters must confirm too, which are those that BoundRetention is given.
func (s *state) retentionKeepers(p model.Partition) Placement {
	placed := s.Placements[multiraft.Group(p)]
	left := slices.DeleteFunc(slices.Clone(placed.Voters), func(id rpc.NodeID) bool { return s.Members[id].State == Removed })
	if 2*len(left) <= len(placed.Voters) {
		placed.Voters, placed.Moving = left, true
	}
	return placed
}

// BoundRetention asks the voters of a tenant's first partition for its retention, and returns the newest that most of them, or
// this node, know. That is 0 if the tenant has been deleted. It is false if too few answer, or if they know of a
// loss or a rejection that this copy lacks.
func (c *Catalog) BoundRetention(ctx context.Context, id string, voters []rpc.NodeID) (time.Duration, bool) {
	ctx, cancel := context.WithTimeout(ctx, retentionTimeout)
	defer cancel()
	type answer struct {
		knownRetention
		err error
	}
	answers := make(chan answer, len(voters))
	for _, voter := range voters {
		go func() {
			known, err := rpc.CallJSON[knownRetention](ctx, c.cfg.Network, voter, rpc.Control, methodRetention, id)
			answers <- answer{known, err}
		}()
	}
	newest, heard := c.retentionOf(id), 0
	for range voters {
		a := <-answers
		if a.err != nil {
			continue
		}
		if a.Version > newest.Version {
			newest = a.knownRetention
		}
		if heard++; 2*heard > len(voters) {
			own := c.retentionOf(id)
			knowsLosses := newest.RestoredLossAt <= own.RestoredLossAt && newest.LatestLoss <= own.LatestLoss
			return newest.Retention, knowsLosses && own.Rejections.Cover(newest.Rejections...)
		}
	}
	return 0, false
}

// retentionDays returns the retentions that a change of settings may alter, by tenant.
func (s *state) retentionDays(c *Configure) map[string]float64 {
	days := map[string]float64{}
	if t := s.tenants[c.Tenant]; t != nil {
		days[t.ID] = t.Settings.RetentionDays
	} else if c.Tenant == tenant.Template && c.Overrides["retention_days"] != nil {
		for id, t := range s.tenants {
			days[id] = t.Settings.RetentionDays
		}
	}
	return days
}

// noteRaises records the retentions from before a change, of those tenants whose retention it has raised.
func (s *state) noteRaises(before map[string]float64) {
	for id, days := range before {
		if record := s.Tenants[id]; s.tenants[id].Settings.RetentionDays > days {
			record.RaisedFromDays = min(days, cmp.Or(record.RaisedFromDays, days))
			raised := *s.tenants[id]
			raised.RaisedFromDays = record.RaisedFromDays
			s.Tenants[id], s.tenants[id] = record, &raised
		}
	}
}

// noteFormerRules records the retentions that a change has removed or lengthened, so that answers go on warning of them.
func (s *state) noteFormerRules(before *tenant.Tenant, c Configure) {
	if before == nil || c.At == 0 || (len(before.Settings.RetentionRules) == 0 && !before.Expiring) {
		return
	}
	t, record := *s.tenants[before.ID], s.Tenants[before.ID]
	record.FormerRules = record.FormerRules.After(c.At, before.Settings.RetentionRules, t.Settings.RetentionRules)
	if before.Expiring && t.Settings.RetentionDays > before.Settings.RetentionDays {
		record.FormerRules = record.FormerRules.With(tenant.FormerRule{DeletedBefore: c.At - before.Settings.Retention().Milliseconds()})
		record.Expiring = false
	}
	if !slices.Equal(record.FormerRules, t.FormerRules) && !s.Versions.Current.WritesV11() {
		record.Deletions.Asked++
	}
	t.FormerRules, t.Expiring, t.Deletions = record.FormerRules, record.Expiring, record.Deletions
	s.Tenants[t.ID], s.tenants[t.ID] = record, &t
}
