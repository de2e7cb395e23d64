package catalog

import (
	"cmp"
	"context"
	"errors"
	"maps"

	"github.com/harborlight/tidemark/internal/tenant"
)

// LearnLabels adds to a tenant's learned labels, or replaces some, unless that tenant has been deleted since.
// An entry with a RenamedAt leaves the tags as they are, and if there is no room for it, is noted for any host.
type LearnLabels struct {
	Tenant     string               `json:"tenant"`
	Generation uint64               `json:"generation,omitempty"`
	Labels     tenant.LearnedLabels `json:"labels"`
	// At dates the announcement, and is the time by which entries count as unused.
	At int64 `json:"at"`
}

// learnLabels forgets unused entries only once room is short, since a sender that returns would have its series renamed.
func (s *state) learnLabels(c LearnLabels) error {
	record, ok := s.Tenants[c.Tenant]
	if !ok || record.Generation != c.Generation {
		return nil
	}
	all := tenant.LearnedLabels{}
	maps.Copy(all, record.Learned)
	var renamedAt int64
	for key, announced := range c.Labels {
		if announced.RenamedAt != 0 {
			announced.Tags, renamedAt = all[key].Tags, max(renamedAt, announced.RenamedAt)
		}
		l := all[key].Announce(announced.Tags, c.At)
		l.ApartFrom, l.RenamedAt = cmp.Or(l.ApartFrom, announced.ApartFrom), max(l.RenamedAt, announced.RenamedAt)
		all[key] = l
	}
	if err := s.setLearned(c.Tenant, record, all, c.At); renamedAt == 0 || !errors.Is(err, tenant.ErrLearnedFull) {
		return err
	}
	all = tenant.LearnedLabels{}
	maps.Copy(all, record.Learned)
	all[tenant.AnyHostKey] = tenant.Learned{UsedAt: c.At, RenamedAt: max(renamedAt, all[tenant.AnyHostKey].RenamedAt)}
	record.Learned = all
	return s.setTenant(c.Tenant, record)
}

func (s *state) setLearned(id string, record TenantRecord, all tenant.LearnedLabels, at int64) error {
	// The room is asked for twice over, so that the tenant's rules can still grow.
	isTooLarge := func() bool {
		size, before := all.Bytes(), record.Learned.Bytes()
		return size > before && (size > tenant.MaxLearnedBytes || s.overShare(id, 2*size-before, s.room()))
	}
	if isTooLarge() {
		maps.DeleteFunc(all, func(_ string, l tenant.Learned) bool { return l.IsUnused(at) })
	}
	if isTooLarge() {
		return tenant.ErrLearnedFull
	}
	record.Learned = all
	return s.setTenant(id, record)
}

// Learn makes a LearnLabels. The error is tenant.ErrLearnedFull if there is no room.
func (c *Catalog) Learn(ctx context.Context, t *tenant.Tenant, labels tenant.LearnedLabels, at int64) error {
	return c.Apply(ctx, Change{LearnLabels: &LearnLabels{Tenant: t.ID, Generation: t.Generation, Labels: labels, At: at}})
}
