package catalog

import "github.com/harborlight/tidemark/internal/tenant"

// NoteRejection adds to a tenant's Rejections, unless that tenant has been deleted since.
type NoteRejection struct {
	Tenant     string `json:"tenant"`
	Generation uint64 `json:"generation,omitempty"`
	tenant.Rejection
}

// noteRejection never refuses for lack of room, since the sender could then not be answered. It forgets the names
// instead.
func (s *state) noteRejection(c NoteRejection) error {
	record, ok := s.Tenants[c.Tenant]
	if !ok || record.Generation != c.Generation {
		return nil
	}
	before := rejectionBytes(record.Rejections)
	record.Rejections = record.Rejections.With(c.Rejection)
	if s.overShare(c.Tenant, rejectionBytes(record.Rejections)-before, s.room()) {
		whole := tenant.Rejection{Causes: c.Causes, From: c.From, Until: c.Until}
		for _, r := range record.Rejections {
			whole = whole.Union(r)
		}
		record.Rejections = tenant.Rejections{whole}
	}
	return s.setTenant(c.Tenant, record)
}

// WithRejections returns the catalog with the rejections that a later copy of it has for the same tenants.
func (s Snapshot) WithRejections(later map[string]TenantRecord) Snapshot {
	s = s.clone()
	for id, record := range s.Tenants {
		if later[id].Generation != record.Generation {
			continue
		}
		for _, r := range later[id].Rejections {
			if !record.Rejections.Cover(r) {
				record.Rejections = record.Rejections.With(r)
			}
		}
		s.Tenants[id] = record
	}
	return s
}

func rejectionBytes(all tenant.Rejections) (bytes int) {
	const withoutNames = 96
	for _, r := range all {
		bytes += withoutNames + 6*r.NameBytes()
	}
	return bytes
}

// RejectingTenants returns those whose settings reject series at a time, in no order.
func (c *Catalog) RejectingTenants(at int64) []*tenant.Tenant {
	return c.TenantsWhere(func(t *tenant.Tenant) bool { return t.Rejections.Latest(tenant.Chosen, at) != nil })
}

// TenantsWhere returns those of which something holds, in no order. holds must not call the Catalog.
func (c *Catalog) TenantsWhere(holds func(*tenant.Tenant) bool) []*tenant.Tenant {
	return read(c, func(s *state) (found []*tenant.Tenant) {
		for _, t := range s.tenants {
			if holds(t) {
				found = append(found, t)
			}
		}
		return found
	})
}
