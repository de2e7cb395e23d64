package catalog

import (
	"context"
	"errors"
	"fmt"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Any request that names a tenant may make it, and every node has every tenant in memory for good. So clients can make only
// as many as the smallest member has room for. An administrator, a restore and a standby can make more.

// ErrTooManyTenants says that a tenant was not made, for lack of memory.
var ErrTooManyTenants = errors.New("the cluster has as many tenants as its nodes have memory for. " +
	"Check that senders name the right tenant, and ask an administrator to delete tenants, create this one or raise --memory")

// mostTenants is what a node writes into a client's change as attempt.MostTenants.
func (s *state) mostTenants() (most int) {
	for _, m := range s.members {
		if room := max(1, budget.MostTenants(m.Memory)); m.Memory > 0 && (most == 0 || room < most) {
			most = room
		}
	}
	return most
}

func (s *state) wouldExceed(most int, c *Configure) bool {
	return most > 0 && c != nil && s.tenants[c.Tenant] == nil && len(s.tenants) >= most
}

// checkNewTenant spares the log the changes that it would refuse, and adds what only this node knows.
func (c *Catalog) checkNewTenant(change *Configure) error {
	if _, exists := c.Tenant(change.Tenant); exists {
		return nil
	}
	if read(c, func(s *state) bool { return s.wouldExceed(s.mostTenants(), change) }) {
		return ErrTooManyTenants
	}
	if c.cfg.MayMakeTenant != nil {
		if err := c.cfg.MayMakeTenant(c.TenantCount()); err != nil {
			return fmt.Errorf("%w: %w", ErrTooManyTenants, err)
		}
	}
	return nil
}

// EnsureTenant returns a tenant, which it creates if there is none. Beside Apply's errors it may return ErrTooManyTenants.
func (c *Catalog) EnsureTenant(ctx context.Context, id string) (*tenant.Tenant, error) {
	if t, ok := c.Tenant(id); ok {
		return t, nil
	}
	if err := tenant.CheckID(id); err != nil {
		return nil, invalid("%v", err)
	}
	err := c.apply(ctx, Change{Configure: &Configure{Tenant: id}}, true)
	if errors.Is(err, ErrTooManyTenants) {
		c.Confirm(ctx) // An administrator may just have created it.
	}
	switch t, ok := c.Tenant(id); {
	case ok && (err == nil || errors.Is(err, ErrTooManyTenants)):
		return t, nil
	case err != nil:
		return nil, err
	}
	return nil, ErrBeingDeleted
}
