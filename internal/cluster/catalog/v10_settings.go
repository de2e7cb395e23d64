package catalog

import "maps"

// settingsOfV11 returns the tenant settings that the last release lacks, each with the value that says how that release
// behaves. Its replicas would refuse a change that names one, while those of this release made it.
func settingsOfV11() map[string]string {
	return map[string]string{
		"confirm_seconds":          "null",
		"datadog_normalize_names":  "false",
		"estimate_long_queries":    "false",
		"otlp_scope_version_label": `"if_several"`,
		"series_budgets":           "[]",
	}
}

// checkSettingsOfV10 keeps those settings out of a change until the upgrade is finalized. It fails if the change gives one
// another value. So an answer with all of a tenant's settings can still be edited and sent back.
func (c *Catalog) checkSettingsOfV10(change *Change) error {
	if (change.Configure == nil && change.NoteRejection == nil) || !c.Versions().Current.WritesV10() {
		return nil
	}
	if change.NoteRejection != nil { // A restore may bring causes that the last release does not know.
		change.NoteRejection = new(*change.NoteRejection)
		change.NoteRejection.Causes, change.NoteRejection.Scope = 0, nil
		return nil
	}
	change.Configure = new(*change.Configure)
	overrides := maps.Clone(change.Configure.Overrides)
	change.Configure.Overrides = overrides
	for name, former := range settingsOfV11() {
		switch string(overrides[name]) {
		case "", "null", former:
			delete(overrides, name)
		default:
			return invalid("%s cannot be set until the upgrade is finalized; run `tidemark upgrade finalize`", name)
		}
	}
	return nil
}
