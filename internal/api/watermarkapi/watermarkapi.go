// Package watermarkapi tells people how far behind a tenant's watermark is and why,
// over HTTP and as metrics, and lets the tenant or an operator release it.
//
// Asking about a tenant never creates it. Only the routes under /admin name nodes.
package watermarkapi

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/ruler/serieslimit"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

const syncTimeout = 3 * time.Second

// Watermarks is the part of *heartbeat.Watermarks that this package uses.
type Watermarks interface {
	Explain(context.Context, *tenant.Tenant) (int64, []heartbeat.Cause)
	Preview(context.Context, *tenant.Tenant) (int64, []heartbeat.Cause)
	Outlooks(context.Context, []*tenant.Tenant) []watermark.Outlook
	Release(context.Context, *tenant.Tenant) error
	ReleaseSource(ctx context.Context, t *tenant.Tenant, source string) error
	DeclareDead(ctx context.Context, partitions int, nodes []rpc.NodeID) error
	Delay(*tenant.Tenant) (time.Duration, heartbeat.Cause)
}

// Tenants is the part of *catalog.Catalog that this package uses.
type Tenants interface {
	Cluster() catalog.Cluster
	Members() []catalog.Member
	Template() tenant.Settings
	Tenant(id string) (*tenant.Tenant, bool)
	Tenants() []*tenant.Tenant
	Sync(context.Context) error
	Apply(context.Context, catalog.Change) error
}

// Config is what the endpoints need.
type Config struct {
	Watermarks Watermarks
	Tenants    Tenants
	Clock      clock.Clock
	// Bound, if set, is catalog.Catalog.BoundWatermark.
	Bound func(id string, own int64) int64
	// Metrics, if set, gets the metrics of delay.
	Metrics prometheus.Registerer

	rounds *rounds
}

// Routes returns the endpoints.
func Routes(cfg Config) []rest.Route {
	cfg.rounds = new(rounds)
	if cfg.Metrics != nil {
		cfg.Metrics.MustRegister(newCollector(cfg))
	}
	return []rest.Route{
		{Pattern: "GET /api/v1/watermark", Scope: rest.Read, Serve: cfg.watermark},
		{Pattern: "GET /admin/held", Scope: rest.Admin, Serve: cfg.held},
		{Pattern: "GET /admin/tenants/{id}/watermark", Scope: rest.Admin, Serve: cfg.tenantWatermark},
		{Pattern: "POST /admin/tenants/{id}/release", Scope: rest.Admin, Serve: cfg.releaseTenant},
		{Pattern: "POST /api/v1/watermark/release", Scope: rest.Rules, Serve: cfg.release},
		{Pattern: "POST /admin/dead", Scope: rest.Admin, Serve: cfg.declareDead},
	}
}

// Status is a tenant's watermark, and what holds it. Times are Unix seconds.
type Status struct {
	Watermark float64 `json:"watermark"`
	// HeldBy has the strictest cause first, and is empty when all is well.
	HeldBy          []Cause `json:"held_by"`
	LatenessSeconds float64 `json:"lateness_seconds"`
	// These are the tenant's settings of the same names: how it has chosen to answer new series.
	OverSeriesLimit string   `json:"over_series_limit"`
	RejectedMetrics []string `json:"rejected_metrics"`
	// Awaited are the senders that are silent, and may be dead.
	Awaited []Awaited `json:"awaited,omitempty"`
}

// Awaited is one wait for senders that may be dead.
type Awaited struct {
	Reason string  `json:"reason"`
	Source string  `json:"source,omitempty"`
	Since  float64 `json:"since"`
	// Until is when they will be given up, unless no timer runs.
	Until   float64 `json:"until,omitempty"`
	Summary string  `json:"summary"`
	Remedy  string  `json:"remedy"`
}

// anonymize takes out the names of nodes.
func (s *Status) anonymize() {
	s.HeldBy = slices.Clone(s.HeldBy) // Other callers have the same.
	for i, c := range s.HeldBy {
		s.HeldBy[i].Detail = rpc.Anonymize(c.Detail)
	}
}

// Cause is one thing that keeps a watermark behind.
type Cause struct {
	Reason    string          `json:"reason"`
	Partition model.Partition `json:"partition"`
	Since     float64         `json:"since"`
	// Summary says in a few words what it means for the tenant, and Detail says what has happened.
	Summary string `json:"summary"`
	Detail  string `json:"detail"`
	Sender  string `json:"sender,omitempty"`
	// HoldsAt is how far this cause alone lets the watermark go.
	HoldsAt float64 `json:"holds_at"`
	// Limit is the setting that refused the sender's new series, if one did. Series gives the labels that those have
	// in common, and Metrics their names, unless there are too many.
	Limit   string   `json:"limit,omitempty"`
	Series  string   `json:"series,omitempty"`
	Metrics []string `json:"metrics,omitempty"`
	// Remedy says how the tenant can end it, if it can.
	Remedy string `json:"remedy,omitempty"`
	// Advice says what ends any cause of its kind.
	Advice string `json:"advice"`
}

func (cfg Config) watermark(w http.ResponseWriter, r *http.Request, id string) {
	if status, ok := cfg.lookUp(w, r, id); ok {
		status.anonymize()
		rest.JSON(w, http.StatusOK, status)
	}
}

func (cfg Config) tenantWatermark(w http.ResponseWriter, r *http.Request, _ string) {
	if status, ok := cfg.lookUp(w, r, r.PathValue("id")); ok {
		rest.JSON(w, http.StatusOK, status)
	}
}

// lookUp returns a tenant's status, or answers with the reason why it can't.
func (cfg Config) lookUp(w http.ResponseWriter, r *http.Request, id string) (Status, bool) {
	t, err := cfg.find(r.Context(), id)
	switch {
	case err != nil:
		rest.Fail(w, http.StatusServiceUnavailable, "looking up tenant %q: %v", id, err)
		return Status{}, false
	case t == nil:
		cluster := cfg.Tenants.Cluster()
		t = tenant.New(id, cfg.Tenants.Template(), cluster.Seed, cluster.Partitions)
		return cfg.statusOf(r.Context(), t, cfg.Watermarks.Preview), true
	}
	return cfg.rounds.share(t, func() Status {
		if latest, ok := cfg.Tenants.Tenant(id); ok && latest.Generation == t.Generation {
			t = latest // A later caller may have changed its settings.
		}
		return cfg.status(context.WithoutCancel(r.Context()), t)
	}), true
}

// find returns nil for a tenant that is known not to exist.
func (cfg Config) find(ctx context.Context, id string) (*tenant.Tenant, error) {
	if t, ok := cfg.Tenants.Tenant(id); ok {
		return t, nil
	}
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	if err := cfg.Tenants.Sync(ctx); err != nil {
		return nil, err
	}
	t, _ := cfg.Tenants.Tenant(id)
	return t, nil
}

func (cfg Config) status(ctx context.Context, t *tenant.Tenant) Status {
	status := cfg.statusOf(ctx, t, cfg.Watermarks.Explain)
	var waits []watermark.Wait
	if w, lasts := watermark.RestoredWait(t, cfg.Clock.Now().UnixMilli()); lasts && w.Reason == watermark.ReasonRestored {
		waits = append(waits, w)
	}
	if len(status.HeldBy) > 0 {
		waits = append(waits, cfg.Watermarks.Outlooks(ctx, []*tenant.Tenant{t})[0].Waits...)
	}
	for _, w := range waits {
		status.Awaited = append(status.Awaited, Awaited{
			Reason: w.Reason, Source: w.Source, Since: seconds(w.Since), Until: seconds(w.Until),
			Summary: w.ForTenant().String(), Remedy: w.Remedy(),
		})
	}
	return status
}

// An explainer is Watermarks.Explain or Watermarks.Preview.
type explainer func(context.Context, *tenant.Tenant) (int64, []heartbeat.Cause)

func (cfg Config) statusOf(ctx context.Context, t *tenant.Tenant, explain explainer) Status {
	mark, causes := explain(ctx, t)
	if cfg.Bound != nil {
		mark = cfg.Bound(t.ID, mark)
	}
	status := Status{
		Watermark: seconds(mark), HeldBy: []Cause{}, LatenessSeconds: t.Settings.LatenessSeconds,
		OverSeriesLimit: t.Settings.OverSeriesLimit, RejectedMetrics: t.Settings.RejectedMetrics,
	}
	for _, c := range causes {
		status.HeldBy = append(status.HeldBy, Cause{
			Reason: c.Reason, Partition: c.Partition, Summary: summarize(c), Detail: c.Detail, Sender: c.Sender,
			Since: seconds(c.Since), HoldsAt: seconds(c.Ceiling), Advice: c.Remedy(),
			Limit: c.Limit, Series: c.NewSeries.String(), Metrics: c.NewSeries.Metrics(), Remedy: serieslimit.Remedy(t, c.Cause),
		})
	}
	return status
}

func seconds(ms int64) float64 { return float64(ms) / 1000 }
