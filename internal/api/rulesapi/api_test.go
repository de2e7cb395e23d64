package rulesapi

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/alert"
	"github.com/harborlight/tidemark/internal/alert/rule"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/series"
)

// A fake is one tenant's catalog. The first rule of each group fires and the
// others fail, except in the namespace "lost", of which nothing is known.
type fake struct {
	groups []*catalog.RuleGroup
	err    error
}

func (f *fake) Sync(context.Context) error             { return f.err }
func (f *fake) Now() int64                             { return 0 }
func (f *fake) RuleGroups(string) []*catalog.RuleGroup { return f.groups }

func (f *fake) PutRuleGroup(_ context.Context, g catalog.RuleGroup) error {
	if g.Rules > 2 {
		return &catalog.Invalid{Reason: "over max_rules"}
	}
	if f.err == nil {
		f.groups = append(f.groups, &g)
	}
	return f.err
}

func (f *fake) DeleteRuleGroups(_ context.Context, _, namespace, _ string) error {
	f.groups = slices.DeleteFunc(f.groups, func(g *catalog.RuleGroup) bool { return g.Namespace == namespace })
	return f.err
}

func (f *fake) Status(_ context.Context, groups []*catalog.RuleGroup) (statuses []alert.GroupStatus) {
	for _, source := range groups {
		status := alert.GroupStatus{Source: source, Wait: &alert.Wait{Reason: alert.WaitLog, Detail: "no majority"}}
		if source.Namespace != "lost" {
			g, _ := rule.Parse(source.YAML)
			status.Known, status.Last, status.Next, status.Behind = true, 60_000, 90_000, 45*time.Second
			status.Rules = map[rulestate.RuleKey]alert.RuleStatus{}
			for _, r := range g.Rules {
				status.Rules[r.Key] = alert.RuleStatus{Error: "many-to-many"}
			}
			status.Rules[g.Rules[0].Key] = alert.RuleStatus{Alerts: []rulestate.Alert{
				{Labels: series.FromStrings("alertname", g.Rules[0].Name), Value: math.NaN(), ActiveAt: 30_000, FiredAt: 60_000},
			}}
		}
		statuses = append(statuses, status)
	}
	return statuses
}

func serve(f *fake, method, target, body string) *httptest.ResponseRecorder {
	mux := http.NewServeMux()
	for _, route := range Routes(f, f, func(context.Context, string) int64 { return 75_250 }) {
		mux.HandleFunc(route.Pattern, func(w http.ResponseWriter, r *http.Request) { route.Serve(w, r, "acme") })
	}
	w := httptest.NewRecorder()
	mux.ServeHTTP(w, httptest.NewRequest(method, target, strings.NewReader(body)))
	return w
}

// A command is an HTTP method, and its input the target and then the body.
func TestAPI(t *testing.T) {
	f := &fake{}
	datadriven.RunTest(t, "testdata/api", func(t *testing.T, d *datadriven.TestData) string {
		if f.err = nil; d.HasArg("catalog-down") {
			f.err = catalog.ErrUnavailable
		}
		target, body, _ := strings.Cut(d.Input, "\n")
		w := serve(f, d.Cmd, target, body)
		return fmt.Sprintf("%d\n%s", w.Code, w.Body)
	})
}

func TestAnOversizedGroupIsRefused(t *testing.T) {
	w := serve(&fake{}, "POST", "/prometheus/config/v1/rules/ns", strings.Repeat("#", rule.MaxBytes+1))
	require.Equal(t, http.StatusRequestEntityTooLarge, w.Code)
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
