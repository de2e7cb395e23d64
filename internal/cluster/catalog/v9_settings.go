package catalog

import "maps"

// settingsOfV10 returns the tenant settings that the last release lacks. Its replicas would refuse a change that names
// one, while those of this release made it.
func settingsOfV10() []string { return []string{"otlp_exact_labels", "datadog_host_tags"} }

// checkSettingsOfV9 keeps those settings and Configure.At out of a change until the upgrade is finalized.
func (c *Catalog) checkSettingsOfV9(change *Change) (err error) {
	if change.Configure != nil && c.Versions().Current.WritesV9() {
		change.Configure, err = change.Configure.withoutSettingsOfV10()
	}
	return err
}

// withoutSettingsOfV10 fails if the change turns one on, and otherwise leaves them out. So an answer with all of a
// tenant's settings can still be edited and sent back.
func (c Configure) withoutSettingsOfV10() (*Configure, error) {
	c.Overrides, c.At = maps.Clone(c.Overrides), 0
	for _, name := range settingsOfV10() {
		switch string(c.Overrides[name]) {
		case "", "null", "false":
			delete(c.Overrides, name)
		default:
			return nil, invalid("%s cannot be set until the upgrade is finalized; run `tidemark upgrade finalize`", name)
		}
	}
	return &c, nil
}
