package adminapi

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/partition/usage"
	"github.com/harborlight/tidemark/internal/tenant"
)

// TenantUsage is an entry of GET /admin/usage. Nothing in it counts replicas.
type TenantUsage struct {
	Tenant       string `json:"tenant"`
	ActiveSeries int    `json:"active_series"`
	StoredBytes  int64  `json:"stored_bytes"`
	// Counts are totals since the tenant was created.
	usage.Counts
	// Complete is false if a partition did not answer. The numbers are then too low.
	Complete bool `json:"complete"`
}

func (s server) usage(w http.ResponseWriter, r *http.Request, _ string) {
	if wantsText(r) {
		if !s.current(w, r) {
			return
		}
		byID := func(a, b *tenant.Tenant) int { return strings.Compare(a.ID, b.ID) }
		writeUsageText(w, s.usageOf(r.Context(), slices.SortedFunc(slices.Values(s.catalog.Tenants()), byID)))
	} else if page, ok := s.pageOfTenants(w, r); ok {
		rest.JSON(w, http.StatusOK, s.usageOf(r.Context(), page))
	}
}

func (s server) ownUsage(w http.ResponseWriter, r *http.Request, id string) {
	counts, counted := usage.Counts{}, true
	if t, exists := s.catalog.Tenant(id); exists {
		counts, counted = s.meter.Reported(r.Context(), []*tenant.Tenant{t})[id]
	}
	if !counted {
		rest.Fail(w, http.StatusServiceUnavailable, "the partition that keeps these totals does not answer; try again")
		return
	}
	rest.JSON(w, http.StatusOK, counts)
}

// wantsText reports whether the caller asks for Prometheus's text format, by name or as a scraper does.
func wantsText(r *http.Request) bool {
	accept := r.Header.Get("Accept")
	return r.URL.Query().Get("format") == "prometheus" || (strings.Contains(accept, "text/plain") && !strings.Contains(accept, "json"))
}

func (s server) usageOf(ctx context.Context, tenants []*tenant.Tenant) []TenantUsage {
	totals, unreported := s.meter.Totals(ctx, tenants)
	groups := s.pollUsage(ctx, tenants)
	all := make([]TenantUsage, len(tenants))
	for i, t := range tenants {
		held, polled := groups.Usage(t)
		counts, counted := totals[t.ID]
		all[i] = TenantUsage{Tenant: t.ID, ActiveSeries: held.Series, StoredBytes: held.Bytes, Counts: counts, Complete: polled && counted && !unreported.Has(t)}
	}
	return all
}

// writeUsageText leaves out the numbers of a tenant that is incomplete, since a total that dipped would look like a reset.
func writeUsageText(w http.ResponseWriter, all []TenantUsage) {
	w.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
	out := bufio.NewWriter(w)
	defer out.Flush()
	family := func(name, kind, help string, value func(TenantUsage) any) {
		fmt.Fprintf(out, "# HELP tidemark_usage_%s %s\n# TYPE tidemark_usage_%[1]s %[3]s\n", name, help, kind)
		for _, u := range all {
			if u.Complete {
				fmt.Fprintf(out, "tidemark_usage_%s{tenant=%q} %d\n", name, u.Tenant, value(u))
			}
		}
	}
	family("active_series", "gauge", "Series that count towards max_series.", func(u TenantUsage) any { return u.ActiveSeries })
	family("stored_bytes", "gauge", "Bytes in files and blocks.", func(u TenantUsage) any { return u.StoredBytes })
	family("points_total", "counter", "Points and histograms that were acknowledged.", func(u TenantUsage) any { return u.Points })
	family("writes_total", "counter", "Write requests.", func(u TenantUsage) any { return u.Writes })
	family("refused_writes_total", "counter", "Write requests that did not get a 2xx.", func(u TenantUsage) any { return u.RefusedWrites })
	family("dropped_points_total", "counter", "Points that metric_relabel_configs dropped.", func(u TenantUsage) any { return u.DroppedPoints })
	family("rejected_points_total", "counter", "Points of new series that got 400.", func(u TenantUsage) any { return u.RejectedPoints })
	family("queries_total", "counter", "Queries, and lists of series and labels.", func(u TenantUsage) any { return u.Queries })
	family("skipped_strings_total", "counter", "String fields that were left out.", func(u TenantUsage) any { return u.SkippedStrings })
	incomplete := 0
	for _, u := range all {
		if !u.Complete {
			incomplete++
		}
	}
	fmt.Fprintf(out, "# HELP tidemark_usage_missing_tenants Tenants that are left out because a partition did not answer.\n"+
		"# TYPE tidemark_usage_missing_tenants gauge\ntidemark_usage_missing_tenants %d\n", incomplete)
}
