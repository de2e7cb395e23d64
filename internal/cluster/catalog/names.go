package catalog

import (
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Release 0.3.0 gives series labels that earlier ones did not. That would rename each running series, and page its
// absence. So a tenant that is older than cluster version 9 gets those labels only once its settings ask for them.

// defaults returns what applies to a tenant where neither it nor the template names a setting.
func (s *state) defaults(r TenantRecord) tenant.Settings {
	settings := tenant.Defaults()
	if r.KeepsSeriesNames || s.Versions.Current < release.V9 {
		settings.OTLPScopeLabels, settings.InfluxBucketLabel = false, false
	}
	return settings
}

// keepSeriesNames marks the tenants that exist as the cluster reaches version 9.
func (s *state) keepSeriesNames() {
	for id, record := range s.Tenants {
		record.KeepsSeriesNames = true
		s.Tenants[id] = record
	}
}
