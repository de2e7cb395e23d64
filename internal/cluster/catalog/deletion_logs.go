package catalog

import (
	"cmp"
	"slices"

	"github.com/harborlight/tidemark/internal/tenant"
)

// This file has how a cluster that is followed lists its deletions of series for its standbys.

// followedRegion begins the log of deletions if there is none. Its first mark names the latest deletion, since a catalog that has gone
// back to before it was followed may have made some that it did not list.
func (r TenantRecord) followedRegion() tenant.Region {
	region := r.Region
	if !region.Followed {
		region.Followed, region.LastEnded, region.Deleted.End.ID = true, r.Deletions.Last, r.Deletions.Last
	}
	return region
}

func (s *state) confirmDeletions(marks map[string]tenant.DeletionMark) {
	for id, mark := range marks {
		s.editRegion(id, func(r *tenant.Region) {
			*r = s.Tenants[id].followedRegion()
			r.Deleted, r.Born = r.Deleted.Confirm(mark), cmp.Or(r.Born, s.sentAt)
		})
	}
}

// keepForStandbys notes a deletion of series that every partition has committed.
func (s *state) keepForStandbys(d RecentDeletion) {
	if !s.Tenants[d.Tenant].Region.Followed {
		return
	}
	s.editRegion(d.Tenant, func(r *tenant.Region) {
		r.Deleted, r.LastEnded = r.Deleted.AppendAt(d.ID, d.Series, s.sentAt), d.ID
	})
}

// WithDeletionLogs returns a catalog that is being recovered, with the deletions listed that it has missed and its partitions may
// have: those in a later copy of it, which may be empty, and some recent ones.
func (s Snapshot) WithDeletionLogs(later Snapshot, recent []RecentDeletion) Snapshot {
	s = s.clone()
	for id, record := range s.Tenants {
		if other := later.Tenants[id]; other.Region.Followed && other.Generation == record.Generation && other.Region.Term == record.Region.Term {
			record.Region = record.followedRegion()
			record.Region.Deleted = other.Region.Deleted
			s.Tenants[id] = record
		}
	}
	isListed := map[uint64]bool{}
	for _, d := range slices.Concat(s.RecentDeletions, later.RecentDeletions) {
		isListed[d.ID] = true
	}
	for _, d := range recent {
		if record := s.Tenants[d.Tenant]; d.Series != nil && !isListed[d.ID] && record.Region.Followed && record.Generation == d.Version {
			record.Region.Deleted = record.Region.Deleted.Append(d.ID, d.Series)
			s.Tenants[d.Tenant], isListed[d.ID] = record, true
		}
	}
	return s
}
