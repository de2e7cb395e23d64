package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/tenant/relabel"
)

const tenantsPath = "/admin/tenants"

func tenantPath(id string) string { return tenantsPath + "/" + pathSegment(id) }

// settingsHere are those of a tenant, or the defaults, in the cluster that is restored into.
type settingsHere struct {
	tenant.Settings
	UID        string   `json:"uid"`
	Overridden []string `json:"overridden"`
}

// replacedBy returns the changes that leave only the backup's overrides. They spare the shard size,
// which cannot be lowered, and the retention, since a shorter one would delete points. The mark of a loss is left to restoreMark.
func (here settingsHere) replacedBy(backup tenant.Overrides) tenant.Overrides {
	changes := backup.Merge(nil)
	delete(changes, "restoring")
	for _, name := range here.Overridden {
		if changes[name] == nil && name != "partitions" && name != "retention_days" {
			changes[name] = json.RawMessage("null")
		}
	}
	delete(changes, "restored_loss_at")
	return changes
}

// spareDropRules leaves metric_relabel_configs as they are here, since the backup's could drop live series unseen.
func (r *restore) spareDropRules(id string, changes tenant.Overrides, backup, here relabel.Configs) {
	delete(changes, "metric_relabel_configs")
	if backup != "" && backup != here {
		r.leaveOut("the metric_relabel_configs of tenant %s, since they could drop series that this cluster keeps; "+
			"set them if you want them: %s", id, backup)
	}
}

// configure returns the settings that are then in force. An ordinary request would count as the operator's word that a
// revived catalog has forgotten no retention.
func (r *restore) configure(ctx context.Context, id string, o tenant.Overrides) (now tenant.Settings, _ error) {
	body, err := json.Marshal(o)
	if err != nil {
		return now, err
	}
	answer, err := call(ctx, r.to, http.MethodPut, tenantPath(id), body, client.Verbatim()...)
	if err != nil {
		return now, err
	}
	return now, decodeAnswer(r.to, answer, &now)
}

// change makes those of some changes that undo no later edit, and returns the settings that are then in force. It goes on
// past a setting that the cluster refuses.
func (r *restore) change(ctx context.Context, id string, changes tenant.Overrides) (tenant.Settings, error) {
	r.limitAcceptance(changes)
	if r.checkSecrets(id) != nil {
		delete(changes, urlsSetting) // The backup only seems to have none.
	}
	present, wanted := r.here.SumsOf(id), catalog.SumsOfSettings(changes.Merge(nil))
	r.addToBaseline(id, wanted)
	maps.DeleteFunc(changes, func(name string, _ json.RawMessage) bool {
		item := catalog.SettingItem(name)
		return name != "restoring" && (present[item] == wanted[item] || !r.takes(id, item, edition{sum: present[item]}, edition{sum: wanted[item]}))
	})
	now, err := r.configure(ctx, id, changes)
	if err == nil || isOutage(err) {
		return now, err
	}
	for _, name := range slices.Sorted(maps.Keys(changes)) {
		_, err := r.configure(ctx, id, tenant.Overrides{name: changes[name]})
		if name == "partitions" && !isOutage(err) {
			continue // The name keeps a larger shard size from a deleted tenant, which the settings do not show.
		}
		if err := r.goOn(err, "%s of tenant %s", catalog.SettingItem(name), id); err != nil {
			return now, err
		}
	}
	return r.configure(ctx, id, tenant.Overrides{})
}

// pinInherited adds to a tenant's changes each setting that it had from the source's defaults, and would not have from
// this cluster's. In the cluster that it came from, it follows the later defaults, but for those that name its series.
func (r *restore) pinInherited(t *tenant.Tenant, changes tenant.Overrides) error {
	inherited, err := t.Settings.With(tenant.Overrides{"own_limits": json.RawMessage("{}")})
	if err != nil {
		return err
	}
	template := r.catalog.Template()
	for name := range t.Settings.OwnLimits {
		inherited.Copy(name, &template)
	}
	var values tenant.Overrides
	encoded, err := json.Marshal(inherited)
	if err := cmp.Or(err, json.Unmarshal(encoded, &values)); err != nil {
		return err
	}
	for name, value := range values {
		switch name {
		case "partitions", "retention_days", "retention_rules", "loss_accepted_until", "restored_loss_at", "restoring", "own_limits":
			continue // These have rules of their own.
		case "alertmanager_urls":
			if len(inherited.AlertmanagerURLs) == 0 {
				continue // Each cluster's operator says where alerts go by default.
			}
		}
		isWanted := namesSeries(name) || !(r.lineages[tenant.Template].isSame || r.followsEditedDefault(t.ID, name))
		if isWanted && t.Overrides[name] == nil && !r.defaults.Has(name, value) {
			changes[name] = value
		}
	}
	return nil
}

// followsEditedDefault reports whether an earlier run has left a tenant to a default, which somebody has changed since.
func (r *restore) followsEditedDefault(id, name string) bool {
	item, defaults := catalog.SettingItem(name), r.lineages[tenant.Template].baseline
	return defaults != nil && r.lineages[id].baseline != nil && r.here.Tenants[id].Overrides[name] == nil &&
		r.here.SumsOf(tenant.Template)[item] != defaults[item]
}

// takesTemplate reports whether the cluster is to get the backup's defaults. Another cluster's would reconfigure the tenants
// that are not in the backup, so then the restored tenants get them as their own.
func (r *restore) takesTemplate() bool {
	if r.namesTenants() {
		return false
	}
	residents := slices.DeleteFunc(slices.Sorted(maps.Keys(r.here.Tenants)), func(id string) bool {
		_, isRestored := r.Catalog.Tenants[id]
		return isRestored
	})
	if len(residents) == 0 || r.how.Replace || r.lineages[tenant.Template].isRelated() {
		return true
	}
	present := r.here.SumsOf(tenant.Template)
	for item, sum := range r.Catalog.SumsOf(tenant.Template) {
		if present[item] != sum {
			r.leaveOut("%s of %s, since it would change tenant %s, which is not in the backup; give --replace if you want it for all tenants",
				item, tenant.Template, residents[0])
		}
	}
	return false
}

// restoreTemplate sets the defaults. It leaves the tenants that are here already their retention, if that is longer.
func (r *restore) restoreTemplate(ctx context.Context) error {
	tenants := r.here.Tenants
	var here settingsHere
	if err := get(ctx, r.to, tenantPath(tenant.Template), &here); err != nil {
		return err
	}
	o := here.replacedBy(r.Catalog.Template)
	if len(tenants) > 0 && here.RetentionDays > r.catalog.Template().RetentionDays {
		delete(o, "retention_days")
	}
	if rules := r.catalog.Template().RetentionRules; len(tenants) > 0 && len(rules) > 0 {
		here.setRetentionRules(o, r.harmlessRules(tenant.Template, rules, here.RetentionRules))
	}
	if len(tenants) > 0 {
		r.spareDropRules(tenant.Template, o, r.catalog.Template().MetricRelabelConfigs, here.MetricRelabelConfigs)
	}
	if _, err := r.change(ctx, tenant.Template, o); err != nil {
		return err
	}
	return r.saveSettingsBaseline(ctx, tenant.Template)
}

// restoreSettings gives a tenant its settings from the backup. If it already has a larger
// shard size or a longer retention in this cluster, it keeps them. It returns the settings that the tenant then has.
func (r *restore) restoreSettings(ctx context.Context, t *tenant.Tenant) (tenant.Settings, error) {
	var here settingsHere
	err := get(ctx, r.to, tenantPath(t.ID), &here)
	exists := err == nil
	if client.StatusOf(err) == http.StatusNotFound {
		err = get(ctx, r.to, tenantPath(tenant.Template), &here.Settings)
	}
	if err != nil {
		return tenant.Settings{}, err
	}

	o := here.replacedBy(r.catalog.Overrides(t.ID))
	if !r.lineages[t.ID].isSame {
		if err := r.pinInherited(t, o); err != nil {
			return tenant.Settings{}, err
		}
	}
	if here.Partitions > t.Settings.Partitions {
		delete(o, "partitions")
	} else if !exists && here.Partitions < t.Settings.Partitions {
		maps.Copy(o, catalog.ShardSizeOverride(t.Settings.Partitions)) // Its history would stay where it is put, however it grew.
	}
	if here.RetentionDays < t.Settings.RetentionDays {
		o["retention_days"] = json.RawMessage(fmt.Sprint(t.Settings.RetentionDays))
	} else if exists && here.RetentionDays > t.Settings.RetentionDays {
		delete(o, "retention_days")
	}
	rules := t.Settings.RetentionRules
	if exists {
		rules = r.harmlessRules(t.ID, rules, here.RetentionRules)
		r.spareDropRules(t.ID, o, t.Settings.MetricRelabelConfigs, here.MetricRelabelConfigs)
	}
	here.setRetentionRules(o, rules)
	r.suspendRetentionRules(t.ID, o, rules)
	// The tenant may be older than these labels, and its senders must go on with the series that are restored.
	keep := func(name string, present, wanted any) {
		if present != wanted || o[name] != nil {
			o[name] = json.RawMessage(fmt.Sprintf("%#v", wanted))
		}
	}
	keep("otlp_scope_labels", here.OTLPScopeLabels, t.Settings.OTLPScopeLabels)
	keep("otlp_scope_version_label", here.OTLPScopeVersionLabel, t.Settings.OTLPScopeVersionLabel)
	keep("influx_bucket_label", here.InfluxBucketLabel, t.Settings.InfluxBucketLabel)
	keep("datadog_host_tags", here.DatadogHostTags, t.Settings.DatadogHostTags)
	keep("datadog_normalize_names", here.DatadogNormalizeNames, t.Settings.DatadogNormalizeNames)
	keep("otlp_exact_labels", here.OTLPExactLabels, t.Settings.OTLPExactLabels)
	r.note(func() { r.configured[t.ID] = true })
	now, err := r.change(ctx, t.ID, o)
	if err != nil && !isOutage(err) {
		r.note(func() { delete(r.configured, t.ID) })
	}
	if err == nil {
		err = r.saveSettingsBaseline(ctx, t.ID)
		r.noteNaming(ctx, t.ID, now)
	}
	return now, err
}
