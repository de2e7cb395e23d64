package catalog

import (
	"maps"

	"github.com/harborlight/tidemark/internal/tenant"
)

// This file has how a standby's tenant takes over, and how the one that it was a copy of yields.

// Promote has a standby's tenant take over, or with an empty name all of them.
type Promote struct {
	Tenant string `json:"tenant,omitempty"`
	At     int64  `json:"at"`
}

// Yield makes a tenant a standby of the cluster in which its copy has been promoted.
type Yield struct {
	Tenant string `json:"tenant"`
	// Generation is the tenant's in the cluster that yields, and Successor that in the other. The rest are as in the promoted tenant's Region.
	Generation uint64              `json:"generation,omitempty"`
	Successor  uint64              `json:"successor,omitempty"`
	Term       uint64              `json:"term"`
	Copied     tenant.Copied       `json:"copied,omitzero"`
	Repeated   tenant.DeletionMark `json:"repeated,omitzero"`
	// Born and PromotedAt are in a change from cluster version 12.
	Born       int64 `json:"born,omitempty"`
	PromotedAt int64 `json:"promoted_at,omitempty"`
}

// YieldTo returns what a promoted tenant asks of the other cluster.
func YieldTo(id string, generation uint64, r tenant.Region) Yield {
	return Yield{
		Tenant: id, Generation: r.Generation, Successor: generation, Term: r.Term, Copied: r.Copied, Repeated: r.Repeated,
		Born: r.Born, PromotedAt: r.PromotedAt,
	}
}

// awaitYieldOfDeleted sees to it that the old cluster does not go on running a tenant that was promoted and then deleted. It yields it
// like any other, and deletes it once it follows this cluster.
func (s *state) awaitYieldOfDeleted(id string, record TenantRecord) {
	if r := record.Region; r.PromotedAt != 0 && s.Link != nil && r.Peer == s.Link.Cluster {
		link := *s.Link
		r.Copied, link.Deleted = tenant.Copied{}, map[string]Yield{}
		maps.Copy(link.Deleted, s.Link.Deleted)
		link.Deleted[id], s.Link = YieldTo(id, record.Generation, r), &link
	}
}

func (s *state) forgetYielded(ids []string) {
	link := *s.Link
	link.Deleted = maps.Clone(link.Deleted)
	for _, id := range ids {
		delete(link.Deleted, id)
	}
	s.Link = &link
	s.dropIdleLink()
}

func (s *state) promote(c Promote) error {
	if _, exists := s.Tenants[c.Tenant]; c.Tenant != "" && !exists {
		return invalid("there is no tenant %s here", c.Tenant)
	}
	epoch := s.nextEpoch()
	for _, id := range s.named(c.Tenant) {
		record := s.Tenants[id]
		if !record.Region.Standby {
			continue
		}
		s.freeze(id)
		record = s.Tenants[id]
		r := &record.Region
		r.Standby, r.Term, r.PromotedAt, r.Sum = false, r.Term+1, c.At, 0
		r.Epoch, r.MayBeFilled, r.Kept, r.Edits = epoch, epoch != 0, tenant.Kept{}, nil
		// The old cluster may come to follow this one, from now on. The log goes on from what both have deleted.
		r.Followed, r.LastEnded = true, record.Deletions.Last
		r.Deleted = tenant.DeletionLog{End: tenant.DeletionMark{Count: r.Repeated.Count, ID: r.Repeated.ID}}
		if r.Repeated.Count < 0 {
			r.Deleted.End = tenant.DeletionMark{ID: uint64(c.At)}
		}
		record.Awaiting = tenant.Awaiting{MissingFrom: min(r.Copied.Through, c.At), Since: c.At, Promoted: true}
		record.Samplings = record.Samplings.Ended(c.At, func(uint64) bool { return true })
		t := *s.tenants[id]
		if !t.MarksRecords() {
			r.Handover = tenant.Handover{From: c.At}
		}
		r.Handover.From, r.Handover.At = min(r.Handover.From, record.Awaiting.MissingFrom), c.At
		t.Region, t.Awaiting, t.Samplings = record.Region, record.Awaiting, record.Samplings
		s.Tenants[id], s.tenants[id] = record, &t
		s.measure(id)
	}
	s.RulesVersion = s.Version
	if c.Tenant == "" && s.Link != nil && s.Link.All {
		link := *s.Link
		link.UnseenUntil, s.Link = c.At, &link
	}
	s.uncover(c.Tenant)
	s.dropIdleLink()
	return nil
}

func (s *state) endGaps(c RegionChange) {
	for id, term := range c.Filled {
		s.editRegion(id, func(r *tenant.Region) {
			if r.Term == term {
				r.PromotedAt, r.Handover.To, r.LostAt = 0, max(r.Handover.To, c.FilledAt), max(r.LostAt, c.LostAt[id])
			}
		})
	}
	s.dropIdleLink()
}

func (s *state) yield(peer uint64, all []Yield) {
	epoch := s.nextEpoch()
	for _, y := range all {
		record, exists := s.Tenants[y.Tenant]
		if r := record.Region; r.Standby && r.Epoch == 0 {
			s.editRegion(y.Tenant, func(r *tenant.Region) { r.Epoch = epoch }) // It has yielded before the upgrade.
		}
		if !exists || record.Generation != y.Generation || y.Term <= record.Region.Term {
			continue
		}
		yielded := tenant.Region{Standby: true, Term: y.Term, Peer: peer, Generation: y.Successor, Copied: y.Copied, LostAt: record.Region.LostAt}
		yielded.Seed, yielded.Began, yielded.Handover = record.Region.Seed, y.Copied.AsOf, record.Region.Handover
		yielded.Retired = record.Region.Retired
		// A deletion that has not ended may have been made in some partitions.
		own := record.followedRegion()
		if yielded.Repeated = y.Repeated; y.Repeated != own.Deleted.End || own.LastEnded != record.Deletions.Last {
			yielded.Repeated, yielded.Copied = tenant.DeletionMark{Count: -1}, tenant.Copied{}
		}
		if epoch != 0 {
			// The log and the edits stay for the Bequest.
			yielded.Epoch, yielded.Born, yielded.Mended, yielded.Deleted, yielded.Edits = epoch, y.Born, own.Mended, own.Deleted, own.Edits
		}
		s.editRegion(y.Tenant, func(r *tenant.Region) { *r = yielded })
		s.setSuperseded(y.Tenant, nil)
		s.measure(y.Tenant)
	}
	s.RulesVersion = s.Version
}
