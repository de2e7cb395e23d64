package catalog

// settingsOfV9 are the tenant settings that the last release lacks. Its replicas would refuse a change that names one,
// while those of this release made it.
var settingsOfV9 = []string{"skip_owed_windows", "patience_seconds"}

// checkSettingsOfV8 refuses such a change until the upgrade is finalized.
func (c *Catalog) checkSettingsOfV8(change Change) error {
	if change.Configure == nil || !c.Versions().Current.WritesV8() {
		return nil
	}
	for _, name := range settingsOfV9 {
		if change.Configure.Overrides[name] != nil {
			return invalid("%s cannot be set until the upgrade is finalized; run `tidemark upgrade finalize`", name)
		}
	}
	return nil
}
