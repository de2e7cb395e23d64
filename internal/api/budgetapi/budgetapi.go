// Package budgetapi shows how much of its series budgets a tenant uses, and what another budget would do.
package budgetapi

import (
	"cmp"
	"context"
	"net/http"
	"strconv"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/intake/containment"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Path is that of the one route.
const Path = "/api/v1/status/series_budgets"

const maxListed = 10_000

// Config is what the route needs.
type Config struct {
	Tenant func(id string) (*tenant.Tenant, bool)
	Survey func(context.Context, *tenant.Tenant, tenant.SeriesBudget, int) containment.Standing
}

// Routes returns the route.
func Routes(cfg Config) []rest.Route {
	return []rest.Route{{Pattern: "GET " + Path, Scope: rest.Read, Serve: cfg.serve}}
}

func (cfg Config) serve(w http.ResponseWriter, r *http.Request, id string) {
	q := r.URL.Query()
	top, err := strconv.Atoi(cmp.Or(q.Get("limit"), "20"))
	if err != nil || top < 1 || top > maxListed {
		rest.Fail(w, http.StatusBadRequest, "limit must be a number from 1 to %d", maxListed)
		return
	}
	trial := tenant.SeriesBudget{Label: q.Get("label"), DryRun: true}
	if trial.MaxSeries, err = strconv.Atoi(cmp.Or(q.Get("max_series"), "0")); err != nil {
		rest.Fail(w, http.StatusBadRequest, "max_series must be a whole number, not %q", q.Get("max_series"))
		return
	}
	isTrial := q.Has("label") || q.Has("max_series")
	if err := trial.Check(); isTrial && err != nil {
		rest.Fail(w, http.StatusBadRequest, "%v", err)
		return
	}
	standings := []containment.Standing{}
	if t, ok := cfg.Tenant(id); ok {
		budgets := t.Settings.SeriesBudgets
		if isTrial {
			for _, stored := range budgets {
				if stored.Label == trial.Label {
					trial.Values = stored.Values // A new limit leaves the exceptions as they are.
				}
			}
			budgets = tenant.SeriesBudgets{trial}
		}
		for _, b := range budgets {
			standings = append(standings, cfg.Survey(r.Context(), t, b, top))
		}
	}
	if err := tenant.CheckCaller(r.Context()); err != nil {
		rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
		return
	}
	rest.Success(w, standings)
}
