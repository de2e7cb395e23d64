package backup

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/harborlight/tidemark/internal/partition/dashboard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// dashboardsOf returns the JSON of the dashboards that a tenant has in this partition, by id.
func (r *tempReplica) dashboardsOf(t *tenant.Tenant) (map[string]json.RawMessage, error) {
	texts := map[string]json.RawMessage{}
	for _, d := range r.dashboards.All(t.ID) {
		text, err := dashboard.JSON(d)
		if err != nil {
			return nil, err
		}
		texts[d.Id] = text
	}
	return texts, nil
}

// saveDashboards replaces those of the tenant's dashboards that have the same ids.
func (r *restore) saveDashboards(ctx context.Context, t *tenant.Tenant, texts map[string]json.RawMessage) error {
	for id, text := range texts {
		err := sendVerbatim(ctx, r.to.As(t.ID), http.MethodPut, "/api/v1/dashboards/"+pathSegment(id), text)
		if err := r.goOn(err, "the dashboard %q of tenant %s", id, t.ID); err != nil {
			return err
		}
	}
	return nil
}
