package catalog

import (
	"cmp"

	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Releases 0.3.0, 0.4.0 and 0.5.0 give series other labels than earlier ones did. That would rename running series, and page their
// absence. So a tenant that is older than such a release's cluster version gets its labels only once its settings ask.

// KeptNames says which of those versions a tenant is older than.
type KeptNames struct {
	// KeepsSeriesNames is for cluster version 9, and KeepsOTLPLabels for version 10.
	KeepsSeriesNames bool `json:"keeps_series_names,omitempty"`
	KeepsOTLPLabels  bool `json:"keeps_otlp_labels,omitempty"`
	// KeepsScopeVersions and KeepsDatadogNames are for version 11.
	KeepsScopeVersions bool `json:"keeps_scope_versions,omitempty"`
	KeepsDatadogNames  bool `json:"keeps_datadog_names,omitempty"`
}

// defaults returns what applies to a tenant where neither it nor the template names a setting.
func (s *state) defaults(r TenantRecord) tenant.Settings {
	settings := tenant.Defaults()
	settings.Partitions = cmp.Or(s.InitialCluster.TenantPartitions, settings.Partitions)
	if s.Versions.Current < release.V11 {
		settings.Partitions = partitionsBeforeV11
	}
	if r.KeepsSeriesNames || s.Versions.Current < release.V9 {
		settings.OTLPScopeLabels, settings.InfluxBucketLabel = false, false
	}
	if r.KeepsOTLPLabels || s.Versions.Current < release.V10 {
		settings.OTLPExactLabels, settings.DatadogHostTags = false, false
	}
	if r.KeepsScopeVersions || s.Versions.Current < release.V11 {
		settings.OTLPScopeVersionLabel = tenant.ScopeVersionIfSeveral
	}
	if r.KeepsDatadogNames || s.Versions.Current < release.V11 {
		settings.DatadogNormalizeNames = false
	}
	return settings
}

// keepSeriesNames marks the tenants that exist as the cluster reaches its target version.
func (s *state) keepSeriesNames() {
	reaches := func(v release.Version) bool { return s.Versions.Current < v && v <= s.Versions.Target }
	for id, record := range s.Tenants {
		record.KeepsSeriesNames = record.KeepsSeriesNames || reaches(release.V9)
		record.KeepsOTLPLabels = record.KeepsOTLPLabels || reaches(release.V10)
		record.KeepsScopeVersions = record.KeepsScopeVersions || reaches(release.V11)
		record.KeepsDatadogNames = record.KeepsDatadogNames || reaches(release.V11)
		s.Tenants[id] = record
	}
}
