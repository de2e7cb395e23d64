package catalog

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Finalize begins to raise the cluster's version, for an operator or for a full stop.
//
// Releases before version 11 took any loss_accepted_until, and one in the future hides every later loss. So it first
// lowers such values to the present.
func (c *Catalog) Finalize(ctx context.Context, to release.Version, now time.Time) error {
	const setting = "loss_accepted_until"
	var future []string
	if c.Template().LossAcceptedUntil > now.Unix() {
		future = append(future, tenant.Template)
	}
	for _, t := range c.Tenants() {
		isCopy := read(c, func(s *state) bool { return s.isStandby(t.ID) }) // It gets its settings from the first cluster.
		if !isCopy && t.Overrides[setting] != nil && t.Settings.LossAcceptedUntil > now.Unix() {
			future = append(future, t.ID)
		}
	}
	for _, id := range future {
		lowered := tenant.Overrides{setting: json.RawMessage(fmt.Sprint(now.Unix()))}
		if err := c.Apply(ctx, Change{Configure: &Configure{Tenant: id, Overrides: lowered, At: now.UnixMilli()}}); err != nil {
			return err
		}
	}
	return c.Apply(ctx, Change{Finalize: to})
}
