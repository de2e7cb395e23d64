package backup

import (
	"context"
	"encoding/json"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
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

// savedAt returns a function that tells when each of those was saved.
func (r *tempReplica) savedAt(t *tenant.Tenant) func(id string) int64 {
	times := map[string]int64{}
	for _, d := range r.dashboards.All(t.ID) {
		times[d.Id] = d.SavedAt
	}
	return func(id string) int64 { return times[id] }
}

// dashboardsHere returns the editions of a tenant's dashboards in the cluster, by id.
func (r *restore) dashboardsHere(ctx context.Context, id string) (map[string]edition, error) {
	var list struct {
		Data []struct {
			ID, ETag string
			SavedAt  float64 `json:"saved_at"`
		}
	}
	err := get(ctx, r.to.As(id), "/api/v1/dashboards", &list)
	editions := map[string]edition{}
	for _, d := range list.Data {
		editions[d.ID] = edition{xxh3.HashString(strings.Trim(d.ETag, `"`)), int64(math.Round(d.SavedAt * 1000))}
	}
	return editions, err
}

// saveDashboards restores some of a tenant's dashboards, given their JSON by id.
func (r *restore) saveDashboards(ctx context.Context, t *tenant.Tenant, texts map[string]json.RawMessage, savedAt func(id string) int64) error {
	if len(texts) == 0 {
		return nil
	}
	toCome := catalog.Sums{}
	for id, text := range texts {
		toCome[catalog.DashboardItem(id)] = xxh3.HashString(dashboard.ETagOf(text))
	}
	if err := r.saveLoading(ctx, t.ID, toCome); err != nil {
		return err
	}
	present, err := r.dashboardsHere(ctx, t.ID)
	if err != nil {
		return err
	}
	for id, text := range texts {
		item := catalog.DashboardItem(id)
		d, err := dashboard.New(id, text, time.UnixMilli(savedAt(id)))
		if err == nil {
			backup := edition{xxh3.HashString(d.Etag), d.SavedAt}
			r.addToBaseline(t.ID, catalog.Sums{item: backup.sum})
			if here := present[id]; (here.sum == 0 && r.mayHaveLostDocuments()) || (here.sum != backup.sum && r.takes(t.ID, item, here, backup)) {
				err = sendVerbatim(ctx, r.to.As(t.ID), http.MethodPut, "/api/v1/dashboards/"+pathSegment(id), text)
			}
		}
		if err := r.goOn(err, "%s of tenant %s", item, t.ID); err != nil {
			return err
		}
	}
	return nil
}
