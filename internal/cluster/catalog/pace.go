package catalog

import (
	"context"

	"github.com/harborlight/tidemark/internal/tenant"
)

// AllowFor raises a tenant's settings to what one of its senders needs, and returns the tenant as it then is.
func (c *Catalog) AllowFor(ctx context.Context, id string, pace tenant.Pace) (*tenant.Tenant, error) {
	// An old copy may lack a setting that somebody has chosen.
	if err := c.Sync(ctx); err != nil {
		return nil, err
	}
	if t, ok := c.Tenant(id); ok && t.Needs(pace) != nil {
		if err := c.Apply(ctx, Change{Configure: &Configure{Tenant: id, Overrides: t.Needs(pace)}}); err != nil {
			return nil, err
		}
	}
	t, ok := c.Tenant(id)
	if !ok {
		return nil, ErrBeingDeleted
	}
	return t, nil
}
