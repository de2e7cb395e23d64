package watermarkapi

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	// heldAfter is how far a watermark is behind, beyond its tenant's lateness, before the tenant is listed.
	heldAfter = 5 * time.Second

	defaultPage = 50
	maxPage     = 500

	// tenantsPerCall keeps the messages small, since they share a connection with heartbeats.
	tenantsPerCall  = 500
	concurrentCalls = 8
)

// Held is the answer of GET /admin/held.
type Held struct {
	// Total counts the held tenants of all pages.
	Total int `json:"total"`
	// Tenants has the most delayed first.
	Tenants []HeldTenant `json:"tenants"`
}

// A HeldTenant is a tenant whose watermark is behind.
type HeldTenant struct {
	ID string `json:"id"`
	Status
}

// held reads every tenant's watermark, which is cheap, and asks for the causes of only one page of them.
func (cfg Config) held(w http.ResponseWriter, r *http.Request, _ string) {
	limit, limitErr := strconv.Atoi(cmp.Or(r.FormValue("limit"), strconv.Itoa(defaultPage)))
	offset, offsetErr := strconv.Atoi(cmp.Or(r.FormValue("offset"), "0"))
	if limitErr != nil || offsetErr != nil || limit < 1 || limit > maxPage || offset < 0 {
		rest.Fail(w, http.StatusBadRequest, "limit is a number from 1 to %d, and offset is how many tenants to skip", maxPage)
		return
	}
	held := cfg.heldAmong(r.Context(), cfg.Tenants.Tenants())
	page := held[min(offset, len(held)):]
	page = page[:min(limit, len(page))]

	answer := Held{Total: len(held), Tenants: make([]HeldTenant, len(page))}
	var calls errgroup.Group
	calls.SetLimit(concurrentCalls)
	for i, t := range page {
		calls.Go(func() error {
			answer.Tenants[i] = HeldTenant{t.ID, cfg.statusOf(r.Context(), t, cfg.Watermarks.Explain)}
			return nil
		})
	}
	_ = calls.Wait() // None fails.
	rest.JSON(w, http.StatusOK, answer)
}

// heldAmong has the most delayed first. A watermark that no replica can give counts as the most delayed.
func (cfg Config) heldAmong(ctx context.Context, tenants []*tenant.Tenant) []*tenant.Tenant {
	type delayed struct {
		*tenant.Tenant
		// upTo is the watermark plus the lateness, which is about the present if nothing holds the tenant.
		upTo time.Time
	}
	onTime := cfg.Clock.Now().Add(-heldAfter)
	all := make([]delayed, len(tenants))
	var calls errgroup.Group
	calls.SetLimit(concurrentCalls)
	for first := 0; first < len(tenants); first += tenantsPerCall {
		calls.Go(func() error {
			some := tenants[first:min(first+tenantsPerCall, len(tenants))]
			for i, outlook := range cfg.Watermarks.Outlooks(ctx, some) {
				all[first+i] = delayed{some[i], time.UnixMilli(outlook.Tenant).Add(some[i].Settings.Lateness())}
			}
			return nil
		})
	}
	_ = calls.Wait() // None fails.

	all = slices.DeleteFunc(all, func(d delayed) bool { return d.upTo.After(onTime) })
	slices.SortFunc(all, func(a, b delayed) int { return cmp.Or(a.upTo.Compare(b.upTo), cmp.Compare(a.ID, b.ID)) })
	held := make([]*tenant.Tenant, len(all))
	for i, d := range all {
		held[i] = d.Tenant
	}
	return held
}
