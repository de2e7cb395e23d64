package catalog

import "maps"

// settingOfV10 is the tenant setting that the last release lacks. Its replicas would refuse a change that names it,
// while those of this release made it.
const settingOfV10 = "otlp_exact_labels"

// checkSettingsOfV9 keeps that setting and Configure.At out of a change until the upgrade is finalized.
func (c *Catalog) checkSettingsOfV9(change *Change) (err error) {
	if change.Configure != nil && c.Versions().Current.WritesV9() {
		change.Configure, err = change.Configure.withoutSettingOfV10()
	}
	return err
}

// withoutSettingOfV10 fails if the change turns the setting on, and otherwise leaves it out. So an answer with all of a
// tenant's settings can still be edited and sent back.
func (c Configure) withoutSettingOfV10() (*Configure, error) {
	switch string(c.Overrides[settingOfV10]) {
	case "", "null", "false":
		c.Overrides, c.At = maps.Clone(c.Overrides), 0
		delete(c.Overrides, settingOfV10)
		return &c, nil
	}
	return nil, invalid("%s cannot be set until the upgrade is finalized; run `tidemark upgrade finalize`", settingOfV10)
}
