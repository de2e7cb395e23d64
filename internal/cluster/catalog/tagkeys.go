package catalog

import (
	"context"
	"slices"

	"github.com/harborlight/tidemark/internal/tenant"
)

// NoteTagKeys adds to a tenant's TagKeys, unless that tenant has been deleted since.
type NoteTagKeys struct {
	Tenant     string         `json:"tenant"`
	Generation uint64         `json:"generation,omitempty"`
	Keys       tenant.TagKeys `json:"keys"`
}

func (s *state) noteTagKeys(c NoteTagKeys) (err error) {
	record, ok := s.Tenants[c.Tenant]
	if !ok || record.Generation != c.Generation {
		return nil
	}
	if record.TagKeys, err = record.TagKeys.With(c.Keys); err != nil {
		return err
	}
	s.retentionsVersion = s.Version // A query on a node that lacks the keys then catches up first.
	return s.setTenant(c.Tenant, record)
}

// NoteTagKeys returns once every later query will know of the keys.
func (c *Catalog) NoteTagKeys(ctx context.Context, t *tenant.Tenant, keys tenant.TagKeys) error {
	if c.Versions().Current.WritesV11() {
		keys = keys.InV11()
	}
	if err := c.Apply(ctx, Change{NoteTagKeys: &NoteTagKeys{t.ID, t.Generation, keys}}); err != nil {
		return err
	}
	return c.BindRejections(ctx, t)
}

// SelectsByStored reports whether a tenant's rules for dropping or deleting series, or its tokens, name any of some labels.
// Those go by stored labels.
func (c *Catalog) SelectsByStored(t *tenant.Tenant, names []string) bool {
	used := t.Settings.LabelsInRules()
	for _, token := range c.TokensThat(func(token Token) bool { return token.Tenant == t.ID }) {
		used = append(used, token.labelsInSelector()...)
	}
	return slices.ContainsFunc(names, func(name string) bool { return slices.Contains(used, name) })
}

func (t *Token) labelsInSelector() []string {
	if t.Selector == "" {
		return nil
	}
	selector, _ := tenant.ParseSelector(t.Selector) // Whoever made the token has checked it.
	return tenant.NamesIn(selector)
}

// CheckSelector refuses the selector of a new token if it names one of its tenant's TagKeys.
func (c *Catalog) CheckSelector(token Token) error {
	if t, ok := c.Tenant(token.Tenant); ok {
		return t.TagKeys.Check(token.labelsInSelector())
	}
	return nil
}

// checkTagKeys refuses a change after which some tenant's retention rules or drop rules name one more of its TagKeys.
func (s *state) checkTagKeys(c *Configure) error {
	for _, name := range []string{"retention_rules", "metric_relabel_configs"} {
		if _, isChanged := c.Overrides[name]; !isChanged || c.Restored {
			continue
		}
		// A tenant's own null gives it the template's rules. Settings that are not valid are refused when the change is applied.
		rules := tenant.Overrides{name: c.Overrides[name]}.Merge(nil)
		if c.Tenant != tenant.Template && len(rules) == 0 && s.Template[name] != nil {
			rules = tenant.Overrides{name: s.Template[name]}
		}
		next, _ := tenant.Defaults().With(rules)
		names := next.LabelsInRules()
		for id, t := range s.tenants {
			if t.TagKeys.Len() == 0 || (id != c.Tenant && (c.Tenant != tenant.Template || t.Overrides[name] != nil)) {
				continue
			}
			before := t.Settings.LabelsInRules()
			added := slices.DeleteFunc(slices.Clone(names), func(label string) bool { return slices.Contains(before, label) })
			if err := t.TagKeys.Check(added); err != nil {
				return invalid("%s: tenant %s: %v", name, id, err)
			}
		}
	}
	return nil
}
