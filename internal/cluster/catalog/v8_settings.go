package catalog

import (
	"maps"
	"reflect"
	"slices"

	"github.com/harborlight/tidemark/internal/tenant"
)

// settingsOfV9 are the tenant settings that the last release lacks. Its replicas would refuse a change that names one,
// while those of this release made it.
var settingsOfV9 = []string{
	"max_series_per_metric", "metric_relabel_configs", "usage_series", "own_limits", "blocked_queries", "retention_rules",
	"alertmanager_wait_seconds", "patience_seconds", "skip_owed_windows", "otlp_scope_labels", "influx_bucket_label",
	"otlp_translation_strategy", "otlp_promote_resource_attributes", "restoring",
}

// checkSettingsOfV8 refuses such a change until the upgrade is finalized.
func (c *Catalog) checkSettingsOfV8(change *Change) (err error) {
	if change.isSelfService() && c.Versions().Current.WritesV8() {
		return invalid("a team's own settings and tokens, the manage scope and a token's selector cannot be used " +
			"until the upgrade is finalized; run `tidemark upgrade finalize`")
	}
	if change.Configure != nil && c.Versions().Current.WritesV8() {
		change.Configure, err = change.Configure.withoutSettingsOfV9(c.Template())
	}
	return err
}

// withoutSettingsOfV9 leaves out those that the change would leave as they are, and fails if it has any other. So an
// answer with all of a tenant's settings can still be edited and sent back.
func (c Configure) withoutSettingsOfV9(current tenant.Settings) (*Configure, error) {
	c.Overrides = maps.Clone(c.Overrides)
	for _, name := range settingsOfV9 {
		if c.Overrides[name] == nil {
			continue
		}
		changed, err := current.With(tenant.Overrides{}.Merge(tenant.Overrides{name: c.Overrides[name]}))
		if err != nil || !reflect.DeepEqual(changed, current) {
			return nil, invalid("%s cannot be set until the upgrade is finalized; run `tidemark upgrade finalize`", name)
		}
		delete(c.Overrides, name)
	}
	return &c, nil
}

func (c *Change) isSelfService() bool {
	if c.Grant != nil {
		return c.Grant.Selector != "" || slices.Contains(c.Grant.Scopes, "manage")
	}
	return c.GrantOwn != nil || (c.Configure != nil && c.Configure.ByTenant)
}
