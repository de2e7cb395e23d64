package catalog

import (
	"maps"

	"github.com/harborlight/tidemark/internal/tenant"
)

func (c Change) configuresTemplate() bool {
	return c.Configure != nil && c.Configure.Tenant == tenant.Template
}

// configureTemplate passes the named settings on to the tenants that do not override them. It decodes nothing for a
// tenant, because a change that outlasts attemptTimeout is sent again, and would then be applied over and over.
func (s *state) configureTemplate(c Configure) error {
	template := s.Template.Merge(c.Overrides)
	settings, err := tenant.Defaults().With(template)
	if err != nil {
		return invalid("%v", err)
	}
	if len(settings.OwnLimits) > 0 {
		return invalid("own_limits are each team's own, and cannot be set on %s", tenant.Template)
	}
	s.pinSettingsOfCopies(c.Overrides)
	s.Template = template
	if c.Overrides["retention_days"] != nil && template["retention_days"] != nil && !c.Restored {
		s.UnconfirmedRetentions = false
	}
	inherited := map[KeptNames]*tenant.Settings{}
	var t tenant.Tenant
	for id, old := range s.tenants {
		t = *old
		kept := s.Tenants[id].KeptNames
		if inherited[kept] == nil {
			settings, _ := s.settings(TenantRecord{KeptNames: kept}) // They have just been checked.
			inherited[kept] = &settings
		}
		from := inherited[kept]
		if t.Settings.LowersAny(c.Overrides) {
			from = from.WithLimitsOf(&t.Settings)
		}
		for name := range c.Overrides {
			// The template's partitions are only for new tenants.
			if name != "partitions" && t.Overrides[name] == nil && t.Settings.Copy(name, from) {
				t.Revision = s.Version
			}
		}
		if t.Revision != old.Revision {
			s.tenants[id] = new(t)
			s.noteRenaming(old, c)
			s.noteFormerRules(old, c)
		}
	}
	return nil
}

// forkTenants returns a state to which a change of the template can be applied while this one is read.
func (s *state) forkTenants() *state {
	fork := *s
	fork.Tenants, fork.tenants, fork.roomHeld = maps.Clone(s.Tenants), maps.Clone(s.tenants), maps.Clone(s.roomHeld)
	return &fork
}
