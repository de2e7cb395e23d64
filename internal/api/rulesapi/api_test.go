package rulesapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/ruler"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A fake is one tenant's catalog. The first rule of each group fires and the
// others fail, except in the namespace "lost", of which nothing is known.
type fake struct {
	groups  []*catalog.RuleGroup
	err     error
	omitted int
	skips   []catalog.SkipWindows
}

func (f *fake) Versions() catalog.Versions {
	return catalog.Versions{Current: release.Supported().Newest}
}

func (f *fake) Sync(context.Context) error                       { return f.err }
func (f *fake) ConfirmForAnswer(context.Context) bool            { return f.err == nil }
func (f *fake) Bind(context.Context, []model.Partition) error    { return f.err }
func (f *fake) BindTenant(context.Context, string) error         { return f.err }
func (f *fake) RuleRevisions(tenant string) []*catalog.RuleGroup { return f.RuleGroups(tenant) }
func (f *fake) Now() int64                                       { return 0 }
func (*fake) Tenant(string) (*tenant.Tenant, bool)               { return nil, false }

func (f *fake) RuleGroups(string) []*catalog.RuleGroup { return f.groups }

func (f *fake) Confirm(context.Context, []ruler.GroupStatus, time.Time) {}

func (f *fake) Hurry(ctx context.Context, _ string, _ ...ruler.GroupStatus) (context.Context, context.CancelFunc) {
	return context.WithCancel(ctx)
}

func (*fake) Apply(context.Context, catalog.Change) error { return errors.ErrUnsupported }

func (f *fake) PutRuleGroup(_ context.Context, g catalog.RuleGroup, _ *string) error {
	if g.Rules > 2 {
		return &catalog.Invalid{Reason: "over max_rules"}
	}
	if f.err == nil {
		f.groups = append(f.groups, &g)
	}
	return f.err
}

func (f *fake) DeleteRuleGroups(_ context.Context, _, namespace, _ string, _ int64, _ *string) error {
	f.groups = slices.DeleteFunc(f.groups, func(g *catalog.RuleGroup) bool { return g.Namespace == namespace })
	return f.err
}

func (f *fake) SkipRuleWindows(_ context.Context, skip catalog.SkipWindows) error {
	f.skips = append(f.skips, skip)
	return f.err
}

func (f *fake) Status(_ context.Context, groups []*catalog.RuleGroup) (statuses []ruler.GroupStatus) {
	for _, source := range groups {
		status := ruler.GroupStatus{Source: source, Wait: &ruler.Wait{Reason: ruler.WaitLog, Detail: "no majority"}}
		if source.Namespace != "lost" {
			g, _ := rules.Parse(source.YAML.Bytes())
			status.Known, status.Confirmed = true, true
			status.Last = 60_000
			status.Next = 90_000
			status.Behind = 45 * time.Second
			status.Rules = map[rulestate.RuleKey]ruler.RuleStatus{}
			for _, r := range g.Rules {
				status.Rules[r.Key] = ruler.RuleStatus{Error: "many-to-many"}
			}
			status.Rules[g.Rules[0].Key] = ruler.RuleStatus{Firing: true, Omitted: f.omitted, Alerts: []rulestate.Alert{
				{Labels: model.FromStrings("alertname", g.Rules[0].Name), Value: math.NaN(), ActiveAt: 30_000, FiredAt: 60_000},
			}}
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// handlerOf serves the tenant that X-Scope-OrgID names.
func handlerOf(f *fake) http.Handler {
	mux := http.NewServeMux()
	s := scheduler.New(clock.System(), scheduler.Idle(4), func() int64 { return 1 << 30 })
	for _, route := range Routes(f, f, func(context.Context, string) int64 { return 75_250 }, s, 1<<30) {
		mux.HandleFunc(route.Pattern, func(w http.ResponseWriter, r *http.Request) { route.Serve(w, r, r.Header.Get("X-Scope-OrgID")) })
	}
	return mux
}

func serve(f *fake, method, target, body string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	handlerOf(f).ServeHTTP(w, httptest.NewRequest(method, target, strings.NewReader(body)))
	return w
}

// A command is an HTTP method, and its input the target and then the body.
func TestAPI(t *testing.T) {
	f := &fake{}
	datadriven.RunTest(t, "testdata/api", func(t *testing.T, d *datadriven.TestData) string {
		f.err = nil
		if d.HasArg("catalog-down") {
			f.err = catalog.ErrUnavailable
		}
		target, body, _ := strings.Cut(d.Input, "\n")
		w := serve(f, d.Cmd, target, body)
		return fmt.Sprintf("%d\n%s", w.Code, w.Body)
	})
}

func TestAnOversizedGroupIsRefused(t *testing.T) {
	w := serve(&fake{}, "POST", "/prometheus/config/v1/rules/ns", strings.Repeat("#", rules.MaxBytes+1))
	require.Equal(t, http.StatusRequestEntityTooLarge, w.Code)
}

func TestAFilterThatIsSlowToMatchIsRefused(t *testing.T) {
	f := &fake{}
	group := "{name: g, rules: [{alert: A, expr: up, labels: {v: " + strings.Repeat("a", 4000) + "}}]}"
	require.Equal(t, http.StatusAccepted, serve(f, "POST", "/prometheus/config/v1/rules/ns", group).Code)
	w := serve(f, "GET", "/api/v1/rules?match[]="+url.QueryEscape(`{v=~"`+strings.Repeat("(?:a?[ab]?){1000}", 30)+`"}`), "")
	require.Equal(t, http.StatusBadRequest, w.Code)
	require.Contains(t, w.Body.String(), "too long to match")
}

func TestAFilterHasTheLimitsOfAQuery(t *testing.T) {
	w := serve(&fake{}, "GET", `/api/v1/rules?match[]={host=~"`+strings.Repeat("a{1000}", 300)+`"}`, "")
	require.Equal(t, http.StatusBadRequest, w.Code)
	require.Contains(t, w.Body.String(), "regex_size")
}

func TestConfigurationThatMayBeStaleIsNotServed(t *testing.T) {
	f := &fake{}
	const root = "/prometheus/config/v1/rules"
	require.Equal(t, http.StatusAccepted, serve(f, "POST", root+"/ns", "{name: g, rules: [{alert: A, expr: up}]}").Code)
	f.err = catalog.ErrUnavailable
	for _, path := range []string{root, root + "/ns", root + "/ns/g"} {
		require.Equal(t, http.StatusServiceUnavailable, serve(f, "GET", path, "").Code, path)
	}
}

func TestTheListIsValidYAMLForAnyNamespace(t *testing.T) {
	f := &fake{}
	namespaces := []string{"123", "a: b", "line\nbreak\n", strings.Repeat("long ", 100), "y"}
	for _, namespace := range namespaces {
		for _, name := range []string{"first", "second"} {
			group := "{name: " + name + `, rules: [{alert: A, expr: "up\n\n"}]}`
			require.Equal(t, http.StatusAccepted, serve(f, "POST", "/prometheus/config/v1/rules/"+url.PathEscape(namespace), group).Code)
		}
	}
	var listed map[string][]struct{ Rules []struct{ Expr string } }
	require.NoError(t, yaml.Unmarshal(serve(f, "GET", "/prometheus/config/v1/rules", "").Body.Bytes(), &listed))
	require.Equal(t, namespaces, slices.Sorted(maps.Keys(listed)))
	for _, groups := range listed {
		require.Len(t, groups, 2)
		require.Equal(t, "up\n\n", groups[1].Rules[0].Expr)
	}
}

// A stalledBody counts its readers, and gives them nothing until it is released.
type stalledBody struct {
	readers  *atomic.Int64
	released chan struct{}
}

func (b stalledBody) Read([]byte) (int, error) {
	b.readers.Add(1)
	<-b.released
	return 0, io.EOF
}

func TestAFloodOfGroupsWaitsUnreadAndHoldsUpNoOtherTenant(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := handlerOf(&fake{})
		post := func(tenant string, body io.Reader) int {
			w, r := httptest.NewRecorder(), httptest.NewRequest("POST", "/prometheus/config/v1/rules/ns", body)
			r.Header.Set("X-Scope-OrgID", tenant)
			h.ServeHTTP(w, r)
			return w.Code
		}
		body := stalledBody{readers: new(atomic.Int64), released: make(chan struct{})}
		defer close(body.released)
		statuses := make(chan int, 64)
		for range cap(statuses) {
			go func() { statuses <- post("flood", body) }()
		}
		synctest.Wait()
		require.EqualValues(t, requestsPerTenant, body.readers.Load())
		require.Equal(t, http.StatusAccepted, post("other", strings.NewReader("{name: g, rules: [{alert: A, expr: up}]}")))
		require.Empty(t, statuses)
		require.Equal(t, http.StatusServiceUnavailable, <-statuses)
	})
}

func TestAListThatLacksAlertsSaysSo(t *testing.T) {
	f := &fake{omitted: 7}
	serve(f, "POST", "/prometheus/config/v1/rules/ns", "{name: g, rules: [{alert: A, expr: up}]}")
	for _, path := range []string{"/api/v1/alerts", "/api/v1/rules"} {
		require.Contains(t, serve(f, "GET", path, "").Body.String(), "incomplete: 7 alerts", path)
	}
	require.Contains(t, serve(f, "GET", "/api/v1/rules?exclude_alerts=true", "").Body.String(), `"complete":true`)
}

func TestOnlyTheWindowsOfAGroupThatExistsAreSkipped(t *testing.T) {
	f := &fake{}
	serve(f, "POST", "/prometheus/config/v1/rules/ns", "{name: g, rules: [{record: r, expr: up}]}")
	for query, status := range map[string]int{
		"": 400, "group=g": 400, "namespace=other": 404, "namespace=ns&group=other": 404, "namespace=ns&group=g": 202,
	} {
		require.Equal(t, status, serve(f, "POST", "/api/v1/rules/skip?"+query, "").Code, query)
	}
	require.Equal(t, []catalog.SkipWindows{{Namespace: "ns", Name: "g"}}, f.skips)
}
