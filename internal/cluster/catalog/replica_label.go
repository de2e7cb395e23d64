package catalog

import "github.com/harborlight/tidemark/internal/tenant"

// checkReplicaLabel refuses a change of ha_replica_label that would make some tenant's retention rule take more.
func (s *state) checkReplicaLabel(c *Configure) error {
	if _, isChanged := c.Overrides["ha_replica_label"]; !isChanged {
		return nil
	}
	for id, t := range s.tenants {
		template, own := s.Template, s.Tenants[id].Overrides
		switch {
		case len(t.Settings.RetentionRules) == 0:
			continue
		case c.Tenant == tenant.Template:
			template = template.Merge(c.Overrides)
		case c.Tenant == id:
			own = own.Merge(c.Overrides)
		}
		// Settings that are not valid are refused when the change is applied.
		if next, err := tenant.Defaults().With(template.Merge(own)); err == nil && next.HAReplicaLabel != t.Settings.HAReplicaLabel {
			if err := next.RetentionRules.CheckWithout(t.Settings.HAReplicaLabel); err != nil {
				return invalid("ha_replica_label: tenant %s: %v", id, err)
			}
		}
	}
	return nil
}
