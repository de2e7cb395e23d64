package catalog

import (
	"context"

	"github.com/harborlight/tidemark/internal/tenant"
)

// A BeginDeletion precedes a deletion of series, from cluster version 10.
type BeginDeletion struct {
	ID     uint64 `json:"id"`
	Tenant string `json:"tenant"`
	// Asked, from cluster version 12, says that no retention rule made it.
	Asked bool `json:"asked,omitempty"`
	// Trace goes with Asked.
	Trace *tenant.Trace `json:"trace,omitempty"`
	// Repeats, from cluster version 12, is set if the deletion was made in another cluster, and is the run that repeats it.
	Repeats *Run `json:"repeats,omitempty"`
	// OfCopy goes with Repeats, and says that the tenant must be a standby. Otherwise it must not.
	OfCopy bool `json:"of_copy,omitempty"`
}

// DeletionEpochs has the tenant.Tenant.Epoch in which a deletion began, and the least that the partitions are to take from then on.
// That is 0 for a tenant that has never had another in a second cluster.
type DeletionEpochs struct {
	Own   uint64 `json:"own,omitempty"`
	Least uint64 `json:"least,omitempty"`
}

// BeginDeletion makes that change.
func (c *Catalog) BeginDeletion(ctx context.Context, begin BeginDeletion) (epochs DeletionEpochs, err error) {
	if err := c.Apply(ctx, Change{BeginDeletion: &begin}); err != nil {
		return epochs, err
	}
	// This copy may have gone on since, and must not lend the deletion a later epoch unless it would still begin in that.
	err = read(c, func(s *state) error {
		t := s.tenants[begin.Tenant]
		if t == nil {
			return nil
		}
		epochs = DeletionEpochs{t.Epoch(), t.Region.Epoch}
		return s.checkDeleter(begin, t.Region)
	})
	return epochs, err
}

func (s *state) beginDeletion(c BeginDeletion) error {
	record, exists := s.Tenants[c.Tenant]
	if !exists || record.Deletions.Last == c.ID {
		return nil
	}
	if err := s.fenceDeletion(c, &record.Region); err != nil {
		return err
	}
	d := &record.Deletions
	d.Steps, d.Last = d.Steps+1, c.ID
	if c.Asked {
		d.Asked++
	}
	if c.Trace != nil {
		d.Traces = d.Traces.With(*c.Trace)
	}
	return s.setTenant(c.Tenant, record)
}

// endDeletion does nothing for a tenant that has had no BeginDeletion, as replicas of cluster version 9 would not.
func (s *state) endDeletion(id string, through int64) error {
	record := s.Tenants[id]
	if record.Deletions.Steps == 0 {
		return nil
	}
	record.Deletions.Steps++
	record.Deletions.Through = max(record.Deletions.Through, through)
	return s.setTenant(id, record)
}
