package catalog

import (
	"context"

	"github.com/harborlight/tidemark/internal/tenant"
)

// NoteShortRecords adds to a tenant's ShortRecords, unless that tenant has been deleted since.
type NoteShortRecords struct {
	Tenant     string              `json:"tenant"`
	Generation uint64              `json:"generation,omitempty"`
	Records    tenant.ShortRecords `json:"records"`
}

func (s *state) noteShortRecords(c NoteShortRecords) error {
	record, ok := s.Tenants[c.Tenant]
	if !ok || record.Generation != c.Generation {
		return nil
	}
	record.ShortRecords = record.ShortRecords.With(c.Records)
	return s.setTenant(c.Tenant, record)
}

// NoteShortRecords has the answers that read some records marked as incomplete. It needs cluster version 12.
func (c *Catalog) NoteShortRecords(ctx context.Context, t *tenant.Tenant, records tenant.ShortRecords) error {
	return c.Apply(ctx, Change{NoteShortRecords: &NoteShortRecords{t.ID, t.Generation, records}})
}
