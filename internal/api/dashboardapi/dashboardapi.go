// Package dashboardapi serves a tenant's saved dashboards over HTTP. Any node answers.
//
// A dashboard's ETag is its version. A client that sends it back in If-Match cannot overwrite a change that it has
// not seen.
//
// Invariants:
//   - A request holds part of its tenant's share of the node's memory before its body is read.
//   - A tenant's requests are spaced out, because its changes share a log with other tenants' points.
package dashboardapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/partition/dashboard"
)

const (
	// requestBytes is the most memory that a request takes: the JSON, its compressed copies and the compressor.
	requestBytes = 8 * dashboard.MaxJSONBytes

	// These bound a tenant's requests at one node. The burst lets a script load a folder of dashboards.
	requestsPerSecond = 10
	requestBurst      = 100
	// bytesPerRequest makes a large save count as several requests, so that the rate also bounds what enters the log.
	bytesPerRequest = 16 << 10
	// maxLimiters is how many tenants' rates are remembered.
	maxLimiters = 1024
)

// Config is what the endpoints need.
type Config struct {
	Dashboards *dashboard.Service
	Memory     *budget.Pool
	Clock      clock.Clock
	// BeforeDeleting is catalog.Catalog.BeforeDeletingDashboard.
	BeforeDeleting func(ctx context.Context, tenant, id string) error
}

type api struct {
	Config
	limiters *lru.Cache[string, *rate.Limiter]
}

// Routes returns the endpoints.
func Routes(cfg Config) []rest.Route {
	limiters, _ := lru.New[string, *rate.Limiter](maxLimiters) // The size is valid.
	a := api{cfg, limiters}
	return []rest.Route{
		{Pattern: "GET /api/v1/dashboards", Scope: rest.Read, Serve: a.admit(a.list)},
		{Pattern: "GET /api/v1/dashboards/{id}", Scope: rest.Read, Serve: a.admit(a.get)},
		{Pattern: "PUT /api/v1/dashboards/{id}", Scope: rest.Dashboards, Serve: a.admit(a.put)},
		{Pattern: "DELETE /api/v1/dashboards/{id}", Scope: rest.Dashboards, Serve: a.admit(a.delete)},
	}
}

type handler = func(w http.ResponseWriter, r *http.Request, tenant string)

// admit returns a handler that runs serve if the request is within its tenant's bounds.
func (a api) admit(serve handler) handler {
	return func(w http.ResponseWriter, r *http.Request, tenant string) {
		if id := r.PathValue("id"); id != "" {
			if err := dashboard.CheckID(id); err != nil {
				rest.Fail(w, http.StatusBadRequest, "%v", err)
				return
			}
		}
		if !a.allow(w, tenant, 1) {
			return
		}
		holder := budget.Holder{Tenant: tenant}
		if !a.Memory.Take(holder, requestBytes) {
			rest.Fail(w, http.StatusServiceUnavailable, "the tenant's share of this node's memory is in use; try again")
			return
		}
		defer a.Memory.Give(holder, requestBytes)
		serve(w, r, tenant)
	}
}

// allow counts so many requests against a tenant's rate, or answers that they are too many.
func (a api) allow(w http.ResponseWriter, tenant string, requests int) bool {
	limiter := rate.NewLimiter(requestsPerSecond, requestBurst)
	if known, ok, _ := a.limiters.PeekOrAdd(tenant, limiter); ok {
		limiter = known
	}
	// The rate goes by the monotonic clock, since the wall clock may jump.
	if limiter.AllowN(time.Unix(0, 0).Add(a.Clock.Mono()), requests) {
		return true
	}
	rest.Fail(w, http.StatusServiceUnavailable, "send at most %d requests a second about dashboards, and fewer if they are large", requestsPerSecond)
	return false
}

// A Summary is one item of the list of dashboards, and the answer to a PUT.
type Summary struct {
	ID    string `json:"id"`
	Title string `json:"title"`
	// ETag has its quotes, as the header does.
	ETag string `json:"etag"`
	// SavedAt is in Unix seconds.
	SavedAt float64 `json:"saved_at"`
}

func summarize(d *dashboard.Dashboard) Summary {
	return Summary{ID: d.Id, Title: d.Title, ETag: `"` + d.Etag + `"`, SavedAt: float64(d.SavedAt) / 1000}
}

// ETagOf returns that of a dashboard which has some JSON.
func ETagOf(text []byte) string { return `"` + dashboard.ETagOf(text) + `"` }

// OnlyCurrent is the parameter with which a read gets 503 in place of an answer that may be stale.
const OnlyCurrent = "partial_response=false"

// Check returns the error that saving a dashboard would get, whatever its tenant.
func Check(id string, text []byte) error {
	if len(text) > dashboard.MaxJSONBytes {
		return fmt.Errorf("a dashboard may have %d bytes of JSON at most: split it", dashboard.MaxJSONBytes)
	}
	if isGrafanas(text) {
		return errGrafanas
	}
	_, err := dashboard.New(id, text, time.Time{})
	return cmp.Or(err, dashboard.CheckID(id))
}

// read returns the dashboards that the path names, or answers with the reason why it can't.
func (a api) read(w http.ResponseWriter, r *http.Request, tenant string) ([]*dashboard.Dashboard, bool) {
	found, current, err := a.Dashboards.Read(r.Context(), tenant, r.PathValue("id"))
	switch {
	case err != nil:
		fail(w, err)
		return nil, false
	case !current && (len(found) == 0 || r.URL.Query().Get("partial_response") == "false"):
		rest.Fail(w, http.StatusServiceUnavailable, "too few of the nodes that keep this tenant's dashboards answer; try again")
		return nil, false
	case !current:
		w.Header().Set("X-Tidemark-Stale", "true")
	}
	return found, true
}

func (a api) list(w http.ResponseWriter, r *http.Request, tenant string) {
	all, ok := a.read(w, r, tenant)
	if !ok {
		return
	}
	summaries := make([]Summary, len(all))
	for i, d := range all {
		summaries[i] = summarize(d)
	}
	rest.Success(w, summaries)
}

func (a api) get(w http.ResponseWriter, r *http.Request, tenant string) {
	found, ok := a.read(w, r, tenant)
	if !ok {
		return
	}
	if len(found) == 0 {
		rest.Fail(w, http.StatusNotFound, "this tenant has no dashboard %q", r.PathValue("id"))
		return
	}
	text, err := dashboard.JSON(found[0])
	if err != nil {
		rest.Fail(w, http.StatusInternalServerError, "reading the dashboard: %v", err)
		return
	}
	w.Header().Set("ETag", summarize(found[0]).ETag)
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	_, _ = w.Write(text) // Fails only if the client has gone.
}

func (a api) put(w http.ResponseWriter, r *http.Request, tenant string) {
	text, err := io.ReadAll(http.MaxBytesReader(w, r.Body, dashboard.MaxJSONBytes))
	if errors.As(err, new(*http.MaxBytesError)) {
		rest.Fail(w, http.StatusRequestEntityTooLarge, "a dashboard may have %d bytes of JSON at most: split it", dashboard.MaxJSONBytes)
		return
	}
	if err != nil {
		rest.Fail(w, http.StatusBadRequest, "reading the dashboard: %v", err)
		return
	}
	d, err := dashboard.New(r.PathValue("id"), text, a.Clock.Now())
	if err == nil && !rest.IsVerbatim(r) && isGrafanas(text) {
		err = errGrafanas
	}
	if err != nil {
		rest.Fail(w, http.StatusBadRequest, "%v", err)
		return
	}
	if !a.allow(w, tenant, len(d.Document)/bytesPerRequest) {
		return
	}
	if err := a.Dashboards.Save(r.Context(), tenant, d, rest.IfMatch(r), rest.IsVerbatim(r)); err != nil {
		fail(w, err)
		return
	}
	w.Header().Set("ETag", summarize(d).ETag)
	rest.Success(w, summarize(d))
}

func (a api) delete(w http.ResponseWriter, r *http.Request, tenant string) {
	id := r.PathValue("id")
	var err error
	if dashboard.CheckID(id) == nil {
		err = a.BeforeDeleting(r.Context(), tenant, id)
	}
	if err == nil {
		err = a.Dashboards.Delete(r.Context(), tenant, id, rest.IfMatch(r))
	}
	if err != nil {
		fail(w, err)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func fail(w http.ResponseWriter, err error) {
	status := http.StatusServiceUnavailable
	switch {
	case errors.Is(err, dashboard.ErrConflict):
		status = http.StatusPreconditionFailed
	case errors.Is(err, dashboard.ErrOverLimit):
		status = http.StatusUnprocessableEntity
	}
	rest.Fail(w, status, "%v", err)
}
