package catalog

import (
	"context"

	"github.com/harborlight/tidemark/internal/tenant"
)

// A recovery is open for a tenant from a loss until the tenant's loss_accepted_until has passed it. A partition logs its own
// losses. The catalog has the others, from cluster version 11: its own going back, which may have taken whole tenants, their
// layouts and their rejections, and the blocks that an operator has given up.

// OpenRecovery records a loss. Without Tenants it is the catalog's own, which concerns every name, known or not.
type OpenRecovery struct {
	tenant.Loss
	Tenants []string `json:"tenants,omitempty"`
}

// NoteRestored says that a restore has loaded all that was set aside for some tenants by the recoveries up to a time.
type NoteRestored struct {
	Through int64    `json:"through"`
	Tenants []string `json:"tenants"`
}

// WithRecovery returns the catalog with a loss of its own.
func (s Snapshot) WithRecovery(at int64) Snapshot {
	s.RecoveredAt = max(s.RecoveredAt, at)
	return s
}

func (s *state) openRecovery(c OpenRecovery) {
	s.retentionsVersion = s.Version
	if len(c.Tenants) == 0 {
		if c.At > s.RecoveredAt {
			s.doubtTokens()
		}
		s.RecoveredAt = max(s.RecoveredAt, c.At)
		for id, record := range s.Tenants {
			s.setRecovery(id, record)
		}
		return
	}
	s.BlockGivenUpAt = max(s.BlockGivenUpAt, c.At)
	for _, id := range c.Tenants {
		record, exists := s.Tenants[id]
		if !exists {
			continue
		}
		loss, earlier := c.Loss, record.GivenUp
		if earlier.At != 0 && !s.tenants[id].Settings.AcceptsLoss(earlier.At) {
			loss = tenant.Loss{At: max(loss.At, earlier.At), From: min(loss.From, earlier.From), To: max(loss.To, earlier.To)}
		}
		record.GivenUp = loss
		s.setRecovery(id, record)
	}
}

func (s *state) noteRestored(c NoteRestored) {
	for _, id := range c.Tenants {
		if record, exists := s.Tenants[id]; exists {
			record.RestoredThrough = max(record.RestoredThrough, c.Through)
			s.setRecovery(id, record)
		}
	}
}

// setRecovery is setTenant for a change of only these fields. It decodes no settings, since it may be called for every tenant.
func (s *state) setRecovery(id string, record TenantRecord) {
	t := *s.tenants[id]
	t.Losses, t.RecoveryEpoch, t.RestoredThrough = s.lossesOf(record), s.recoveryEpoch(), record.RestoredThrough
	s.Tenants[id], s.tenants[id] = record, &t
}

func (s *state) lossesOf(record TenantRecord) (losses []tenant.Loss) {
	for _, loss := range []tenant.Loss{{At: s.RecoveredAt}, record.GivenUp} {
		if loss.At != 0 {
			losses = append(losses, loss)
		}
	}
	return losses
}

// RecoveredAt returns the time at which the catalog was last found to have gone back, or 0.
func (c *Catalog) RecoveredAt() int64 {
	return read(c, func(s *state) int64 { return s.RecoveredAt })
}

// ForgottenAt is the time of the latest recovery or restore that is open for the names that the catalog does not know, or 0.
func (c *Catalog) ForgottenAt() int64 {
	return read(c, func(s *state) int64 { return s.unlessAccepted(max(s.RecoveredAt, s.Unrestored.At)) })
}

// unlessAccepted returns the time of a loss, or 0 if the default settings accept it.
func (s *state) unlessAccepted(at int64) int64 {
	if at != 0 {
		if defaults, _ := s.settings(TenantRecord{}); defaults.AcceptsLoss(at) { // They were checked when they were set.
			return 0
		}
	}
	return at
}

// NoteGivenUp opens a recovery for some tenants, and returns once no node can give them a complete answer without knowing of it.
func (c *Catalog) NoteGivenUp(ctx context.Context, loss tenant.Loss, ids []string) error {
	if len(ids) == 0 {
		return nil
	}
	if err := c.Apply(ctx, Change{OpenRecovery: &OpenRecovery{loss, ids}}); err != nil {
		return err
	}
	var tenants []*tenant.Tenant
	for _, id := range ids {
		if t, exists := c.Tenant(id); exists {
			tenants = append(tenants, t)
		}
	}
	return c.bindFirstPartitions(ctx, c.RetentionsVersion(), tenants)
}
