package watermarkapi_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/watermarkapi"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// fake is a cluster in which every tenant is held until it is released.
type fake struct {
	known, unsynced []*tenant.Tenant
	released        []string
	waits           []watermark.Wait
	down            error
	dead            []rpc.NodeID
	body            string // of the next request
}

func named(id string) *tenant.Tenant { return tenant.New(id, wide(), 1, 16) }

func (f *fake) Cluster() catalog.Cluster  { return catalog.Cluster{Seed: 1, Partitions: 16} }
func (f *fake) Template() tenant.Settings { return wide() }
func (f *fake) Tenants() []*tenant.Tenant { return f.known }

func (f *fake) Tenant(id string) (*tenant.Tenant, bool) {
	if i := slices.IndexFunc(f.known, func(t *tenant.Tenant) bool { return t.ID == id }); i >= 0 {
		return f.known[i], true
	}
	return nil, false
}

func (f *fake) Sync(context.Context) error {
	f.known, f.unsynced = append(f.known, f.unsynced...), nil
	return f.down
}

func (f *fake) Explain(ctx context.Context, t *tenant.Tenant) (int64, []heartbeat.Cause) {
	if _, cause := f.Delay(t); cause.Reason != "" {
		return cause.Ceiling, []heartbeat.Cause{cause}
	}
	return f.Preview(ctx, t)
}

func (f *fake) Preview(context.Context, *tenant.Tenant) (int64, []heartbeat.Cause) {
	return 1_798_761_700_000, nil
}

// Outlooks has the tenants with the longest names furthest behind.
func (f *fake) Outlooks(_ context.Context, tenants []*tenant.Tenant) (all []watermark.Outlook) {
	for _, t := range tenants {
		mark := time.Now().Add(-time.Duration(len(t.ID)) * time.Hour)
		if slices.Contains(f.released, t.ID) {
			mark = time.Now().Add(-t.Settings.Lateness())
		}
		all = append(all, watermark.Outlook{Tenant: mark.UnixMilli(), Waits: f.waits})
	}
	return all
}

func (f *fake) Release(_ context.Context, t *tenant.Tenant) error {
	f.released = append(f.released, t.ID)
	return f.down
}

func (f *fake) Delay(t *tenant.Tenant) (time.Duration, heartbeat.Cause) {
	if slices.Contains(f.released, t.ID) {
		return time.Second, heartbeat.Cause{}
	}
	return 100 * time.Second, heartbeat.Cause{Partition: 3, Cause: watermark.Cause{
		Reason: watermark.ReasonRefused, Since: 1_798_761_615_500, Ceiling: 1_798_761_600_250,
		Detail: "intake 00000000000000a1 (http://10.1.1.1:9400) refused it", Sender: "10.0.0.7", Refusal: "max_series",
	}}
}

func (f *fake) call(method, path, id string) *httptest.ResponseRecorder {
	mux, w := http.NewServeMux(), httptest.NewRecorder()
	for _, route := range watermarkapi.Routes(watermarkapi.Config{Watermarks: f, Tenants: f, Clock: clock.System()}) {
		mux.HandleFunc(route.Pattern, func(w http.ResponseWriter, r *http.Request) { route.Serve(w, r, id) })
	}
	mux.ServeHTTP(w, httptest.NewRequest(method, path, strings.NewReader(f.body)))
	return w
}

const free = `{"watermark": 1798761700, "held_by": [], "lateness_seconds": 15, "over_series_limit": "retry", "rejected_metrics": []}`

func TestWatermarkAndRelease(t *testing.T) {
	f := &fake{unsynced: []*tenant.Tenant{named("acme")}}
	require.JSONEq(t, `{"watermark": 1798761600.25, "lateness_seconds": 15, "over_series_limit": "retry", "rejected_metrics": [], "held_by": [
		{"reason": "refused", "partition": 3, "since": 1798761615.5,
		"advice": "Raise the limit that refuses the named sender, or mend or stop that sender.",
		"sender": "10.0.0.7", "holds_at": 1798761600.25,
		"summary": "an agent is over your limit max_series", "detail": "a node refused it"}
	]}`, f.call("GET", "/api/v1/watermark", "acme").Body.String())
	require.Contains(t, f.call("GET", "/admin/tenants/acme/watermark", "default").Body.String(), "http://10.1.1.1:9400")

	require.JSONEq(t, free, f.call("POST", "/admin/tenants/acme/release", "default").Body.String())
	require.Equal(t, []string{"acme"}, f.released)
}

func TestTenantThatDoesNotExist(t *testing.T) {
	f := &fake{}
	require.JSONEq(t, free, f.call("GET", "/api/v1/watermark", "acme").Body.String())
	require.Equal(t, http.StatusNotFound, f.call("POST", "/admin/tenants/acme/release", "default").Code)
}

func TestClusterInTrouble(t *testing.T) {
	f := &fake{known: []*tenant.Tenant{named("acme")}, down: errors.New("no majority")}
	require.Equal(t, http.StatusOK, f.call("GET", "/api/v1/watermark", "acme").Code, "a known tenant does not need the catalog")
	require.Equal(t, http.StatusServiceUnavailable, f.call("GET", "/api/v1/watermark", "other").Code)
	require.Equal(t, http.StatusServiceUnavailable, f.call("POST", "/admin/tenants/acme/release", "default").Code)
}

func TestHeldTenantsComeInPagesWithTheMostDelayedFirst(t *testing.T) {
	f := &fake{released: []string{"team-0"}}
	for i := range 1001 {
		f.known = append(f.known, named(fmt.Sprint("team-", i)))
	}
	page := func(parameters string) (held watermarkapi.Held) {
		require.NoError(t, json.Unmarshal(f.call("GET", "/admin/held?"+parameters, "default").Body.Bytes(), &held))
		require.Equal(t, 1000, held.Total)
		return held
	}
	first := page("limit=2").Tenants
	require.Len(t, first, 2)
	require.Equal(t, "team-1000", first[0].ID)
	require.Equal(t, watermark.ReasonRefused, first[0].HeldBy[0].Reason)
	require.Len(t, page("offset=991").Tenants, 9)
	require.Empty(t, page("offset=5000").Tenants)
	require.Equal(t, http.StatusBadRequest, f.call("GET", "/admin/held?offset=-1", "default").Code)
}

func TestMetricsStayFewWhenAllAreHeld(t *testing.T) {
	f, registry := &fake{released: []string{"team-0"}}, prometheus.NewPedanticRegistry()
	for i := range 1000 {
		f.known = append(f.known, named(fmt.Sprint("team-", i)))
	}
	watermarkapi.Routes(watermarkapi.Config{Watermarks: f, Tenants: f, Clock: clock.System(), Metrics: registry})

	n, err := testutil.GatherAndCount(registry, "tidemark_watermark_delay_seconds")
	require.NoError(t, err)
	require.Equal(t, 100, n)
	require.NoError(t, testutil.GatherAndCompare(registry, strings.NewReader(`
# HELP tidemark_watermark_held_tenants Tenants whose watermark is held, by the strictest cause.
# TYPE tidemark_watermark_held_tenants gauge
tidemark_watermark_held_tenants{reason="refused"} 999
`), "tidemark_watermark_held_tenants"))
}

func (f *fake) Members() []catalog.Member {
	return []catalog.Member{{ID: 1, Zone: "a"}, {ID: 2, Zone: "c"}, {ID: 3, Zone: "c"}, {ID: 4}}
}

func (f *fake) ReleaseSource(_ context.Context, t *tenant.Tenant, source string) error {
	f.released = append(f.released, t.ID+"/"+source)
	return f.down
}

func (f *fake) DeclareDead(_ context.Context, _ int, nodes []rpc.NodeID) error {
	f.dead = nodes
	return f.down
}

func TestATeamReleasesItselfOrExactlyTheSourceThatItNames(t *testing.T) {
	for _, c := range []struct{ query, body, released string }{
		{"", "", "acme"},
		{"?source=eu", "", "acme/eu"},
		{"", "source=eu", "acme/eu"},
		{"", `{"source": "eu"}`, "acme/eu"},
		{"?sorce=eu", "", ""},
		{"", `{"sorce": "eu"}`, ""},
		{"", "eu", ""},
		{"?source=eu&source=us", "", ""},
	} {
		f := &fake{known: []*tenant.Tenant{named("acme"), named("other")}, body: c.body, waits: []watermark.Wait{{Source: "eu"}}}
		answer := f.call(http.MethodPost, "/api/v1/watermark/release"+c.query, "acme")
		require.Equal(t, c.released, strings.Join(f.released, " "), c)
		require.Equal(t, c.released == "", answer.Code == http.StatusBadRequest, c)
		require.NotContains(t, answer.Body.String(), "10.1.1.1")
	}
}

func TestReleasingASourceThatIsNotAwaitedSaysSo(t *testing.T) {
	f := &fake{known: []*tenant.Tenant{named("acme")}, waits: []watermark.Wait{{Source: "eu"}}}
	answer := f.call(http.MethodPost, "/api/v1/watermark/release?source=us", "acme")
	require.Equal(t, http.StatusConflict, answer.Code)
	require.Contains(t, answer.Body.String(), "nothing was released")
	require.Empty(t, f.released)
}

func TestAnOperatorDeclaresNodesOrAZoneDead(t *testing.T) {
	for body, want := range map[string][]rpc.NodeID{
		`{"zone": "c"}`:                   {2, 3},
		`{"nodes": ["0000000000000004"]}`: {4},
		`{"nodes": ["0000000000000009"]}`: nil,
		`{"zone": "d"}`:                   nil,
		`{}`:                              nil,
	} {
		f := &fake{body: body}
		require.Equal(t, want == nil, f.call(http.MethodPost, "/admin/dead", "").Code == http.StatusBadRequest, body)
		require.Equal(t, want, f.dead, body)
	}
}

func (f *fake) Apply(context.Context, catalog.Change) error { return nil }

func wide() tenant.Settings {
	s := tenant.Defaults()
	s.Partitions = 8
	return s
}
