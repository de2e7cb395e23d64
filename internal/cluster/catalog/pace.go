package catalog

import (
	"context"

	"github.com/harborlight/tidemark/internal/tenant"
)

// AllowFor raises the settings that a tenant has not chosen itself by the time that it is applied, unless that tenant
// has been deleted since.
type AllowFor struct {
	Tenant              string  `json:"tenant"`
	Generation          uint64  `json:"generation,omitempty"`
	LatenessSeconds     float64 `json:"lateness_seconds"`
	RetryHorizonSeconds float64 `json:"retry_horizon_seconds"`
}

func (s *state) allowFor(c AllowFor) error {
	t := s.tenants[c.Tenant]
	if t == nil || t.Generation != c.Generation {
		return nil
	}
	pace := tenant.Pace{LatenessSeconds: c.LatenessSeconds, RetryHorizonSeconds: c.RetryHorizonSeconds}
	return s.configure(Configure{Tenant: c.Tenant, Overrides: t.Needs(pace)})
}

// AllowFor raises a tenant's settings to what one of its senders needs, and returns the tenant as it then is.
func (c *Catalog) AllowFor(ctx context.Context, id string, pace tenant.Pace) (*tenant.Tenant, error) {
	// An old copy may lack a setting that somebody has chosen.
	if err := c.Sync(ctx); err != nil {
		return nil, err
	}
	if t, ok := c.Tenant(id); ok && t.Needs(pace) != nil {
		change := Change{AllowFor: &AllowFor{id, t.Generation, pace.LatenessSeconds, pace.RetryHorizonSeconds}}
		if err := c.Apply(ctx, change); err != nil {
			return nil, err
		}
	}
	t, ok := c.Tenant(id)
	if !ok {
		return nil, ErrBeingDeleted
	}
	return t, nil
}
