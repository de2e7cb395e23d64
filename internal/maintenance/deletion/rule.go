package deletion

import (
	"context"
	"errors"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/tenant"
)

var errRuleEnded = errors.New("the retention rule that asked for the deletion has changed")

// checkOf returns the check that a partition's leader makes as it proposes a request's deletion, or nil if that needs none.
func (s *Service) checkOf(r request) func(context.Context) error {
	if r.Rule == nil {
		return nil
	}
	return func(ctx context.Context) error {
		// Writes wait for this, so it must not outlast an outage.
		if !s.cfg.Catalog.Confirm(ctx) {
			return catalog.ErrUnavailable
		}
		if !IsInForce(s.cfg.Catalog, r.Tenant, *r.Rule) {
			return errRuleEnded
		}
		return nil
	}
}

// IsInForce reports whether this copy of the catalog still has a tenant delete what a rule did.
// A recovery may have brought back a rule that had been removed, so none is in force until an operator has looked.
func IsInForce(c *catalog.Catalog, id string, rule tenant.BoundRule) bool {
	t, exists := c.Tenant(id)
	return exists && t.Enforces(rule) && !c.UnconfirmedRetentions()
}
