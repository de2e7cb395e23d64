package catalog

import (
	"slices"

	"github.com/harborlight/tidemark/internal/tenant"
)

// NoteSamplings adds to a tenant's Samplings, unless that tenant has been deleted since.
type NoteSamplings struct {
	Tenant     string           `json:"tenant"`
	Generation uint64           `json:"generation,omitempty"`
	Samplings  tenant.Samplings `json:"samplings"`
	// Revision is that of the group which the entries name. If it has been superseded meanwhile, they end with it.
	Revision uint64 `json:"revision,omitempty"`
}

func (s *state) noteSamplings(c NoteSamplings) error {
	record, ok := s.Tenants[c.Tenant]
	if !ok || record.Generation != c.Generation {
		return nil
	}
	revisions := followedBy(s.Superseded[c.Tenant], s.RuleGroups[c.Tenant])
	i := slices.IndexFunc(revisions, func(g *RuleGroup) bool { return g.Revision == c.Revision })
	switch {
	case c.Revision == 0:
	case i < 0:
		return nil
	case revisions[i].Superseded():
		c.Samplings = c.Samplings.Ended(revisions[i].EndedAt, func(uint64) bool { return true })
	}
	for _, sampling := range c.Samplings {
		record.Samplings = record.Samplings.With(sampling)
	}
	return s.setTenant(c.Tenant, record)
}

// endSamplings follows the edit or the deletion of a group. A new revision that samples deltas too says so again.
func (s *state) endSamplings(ended *RuleGroup) {
	record := s.Tenants[ended.Tenant]
	if slices.ContainsFunc(record.Samplings, func(s tenant.Sampling) bool { return s.Group == ended.Created }) {
		record.Samplings = record.Samplings.Ended(ended.EndedAt, func(group uint64) bool { return group == ended.Created })
		_ = s.setTenant(ended.Tenant, record) // Only settings can be refused, and those are as they were.
	}
}
