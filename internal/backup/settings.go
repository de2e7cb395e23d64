package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/harborlight/tidemark/internal/client"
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

// configure returns the settings that are then in force.
func (r *restore) configure(ctx context.Context, id string, o tenant.Overrides) (now tenant.Settings, _ error) {
	body, err := json.Marshal(o)
	if err != nil {
		return now, err
	}
	answer, err := call(ctx, r.to, http.MethodPut, tenantPath(id), body)
	if err != nil {
		return now, err
	}
	return now, decodeAnswer(r.to, answer, &now)
}

// restoreTemplate sets the defaults. It leaves the tenants that are here already their retention, if that is longer.
func (r *restore) restoreTemplate(ctx context.Context) error {
	var tenants []struct{}
	var here settingsHere
	if err := get(ctx, r.to, tenantsPath, &tenants); err != nil {
		return err
	}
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
	body, err := json.Marshal(o)
	if err != nil {
		return err
	}
	// An ordinary request would count as the operator's word that a revived catalog has forgotten no retention.
	return sendVerbatim(ctx, r.to, http.MethodPut, tenantPath(tenant.Template), body)
}

// restoreSettings gives a tenant its settings from the backup. If it already has a larger
// shard size or a longer retention in this cluster, it keeps them. It returns the retention that the tenant then has.
func (r *restore) restoreSettings(ctx context.Context, t *tenant.Tenant) (time.Duration, error) {
	var here settingsHere
	err := get(ctx, r.to, tenantPath(t.ID), &here)
	exists := err == nil
	if client.StatusOf(err) == http.StatusNotFound {
		err = get(ctx, r.to, tenantPath(tenant.Template), &here.Settings)
	}
	if err != nil {
		return 0, err
	}

	o := here.replacedBy(r.catalog.Overrides(t.ID))
	if here.Partitions > t.Settings.Partitions {
		delete(o, "partitions")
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
	if here.OTLPScopeLabels != t.Settings.OTLPScopeLabels || o["otlp_scope_labels"] != nil {
		o["otlp_scope_labels"] = json.RawMessage(fmt.Sprint(t.Settings.OTLPScopeLabels))
	}
	if here.InfluxBucketLabel != t.Settings.InfluxBucketLabel || o["influx_bucket_label"] != nil {
		o["influx_bucket_label"] = json.RawMessage(fmt.Sprint(t.Settings.InfluxBucketLabel))
	}
	r.note(func() { r.configured[t.ID] = true })
	now, err := r.configure(ctx, t.ID, o)
	if client.StatusOf(err) == http.StatusBadRequest && o["partitions"] != nil {
		// The name may keep a larger shard size from a deleted tenant, which the settings do not show.
		delete(o, "partitions")
		now, err = r.configure(ctx, t.ID, o)
	}
	if err != nil && !isOutage(err) {
		r.note(func() { delete(r.configured, t.ID) })
	}
	return now.Retention(), err
}
