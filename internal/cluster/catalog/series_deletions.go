package catalog

// A BeginDeletion precedes a deletion of series, from cluster version 10.
type BeginDeletion struct {
	ID     uint64 `json:"id"`
	Tenant string `json:"tenant"`
	// Asked, from cluster version 12, says that no retention rule made it.
	Asked bool `json:"asked,omitempty"`
}

func (s *state) beginDeletion(c BeginDeletion) error {
	record, exists := s.Tenants[c.Tenant]
	if !exists || record.Deletions.Last == c.ID {
		return nil
	}
	d := &record.Deletions
	d.Steps, d.Last = d.Steps+1, c.ID
	if c.Asked {
		d.Asked++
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
