package cluster

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// Tenant a has a rule whose output the cluster stores, but would not take from a sender.
func TestWhateverARuleHasStoredCanBeRestored(t *testing.T) {
	t.Parallel()
	for name, rule := range map[string]struct{ yaml, stored string }{
		"a label cut in the middle of a character": {`{alert: Hot, expr: temperature > 0, labels: {site: "{{ slice $labels.city 0 2 }}"}}`, "ALERTS"},
		"a difference of histograms":               {`{record: change, expr: latency - 2 * latency}`, "change"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := start(t, 1).Nodes[0]
			a := team{t, n.URL, "a"}
			a.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 1}`)
			h := &histogram.Histogram{Count: 3, Sum: 5, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []int64{3}}
			require.Equal(t, 2, post(n.URL, remoteWrite(
				prompb.TimeSeries{
					Labels:  []prompb.Label{{Name: "__name__", Value: "temperature"}, {Name: "city", Value: "Zürich"}},
					Samples: []prompb.Sample{{Timestamp: time.Now().UnixMilli(), Value: 40}},
				},
				prompb.TimeSeries{
					Labels:     []prompb.Label{{Name: "__name__", Value: "latency"}},
					Histograms: []prompb.Histogram{prompb.FromIntHistogram(time.Now().UnixMilli(), h)},
				},
			), "X-Scope-OrgID", "a").status/100)
			a.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [`+rule.yaml+`]}`)
			eventually(t, func(t *assert.CollectT) {
				require.Contains(t, a.call("GET", "/api/v1/query?query="+url.QueryEscape("count("+rule.stored+")"), "").body, `"1"`)
			})
			writeHosts(t, n, "b", "m", 100, time.Now())
			team{t, n.URL, "b"}.must("POST", "/prometheus/config/v1/rules/n", `{name: g, rules: [{alert: Down, expr: m == 0}]}`)
			// Every window up to the newest point that can be read has been written.
			newest := decode[struct {
				Data struct{ Result []struct{ Value [2]any } }
			}](t, a.call("GET", "/api/v1/query?query=timestamp("+rule.stored+")", "")).Data.Result[0].Value[1]
			place := t.TempDir()
			shell{node: n}.run(t, "backup "+place, 0)

			fresh := start(t, 1).Nodes[0]
			shell{node: fresh}.run(t, "restore --no-gap "+place, 0)
			stored := fmt.Sprintf("/api/v1/query?query=%s[1h]&time=%v", rule.stored, newest)
			data := func(n *localcluster.Node) any {
				return decode[map[string]any](t, team{t, n.URL, "a"}.call("GET", stored, ""))["data"]
			}
			assert.Equal(t, data(n), data(fresh), "what the rule stored")
			assert.Equal(t, 100, pointsIn(t, fresh, "b", "m[1h]"), "tenant b's points")
			assert.Contains(t, team{t, fresh.URL, "b"}.call("GET", "/prometheus/config/v1/rules", "").body, "Down", "tenant b's rules")
		})
	}
}

func TestANamespaceOfDotsCanBeRestored(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	team{t, n.URL, "a"}.must("POST", "/prometheus/config/v1/rules/%2E%2E", `{name: g, rules: [{alert: Odd, expr: m == 0}]}`)
	require.Contains(t, team{t, n.URL, "a"}.call("GET", "/prometheus/config/v1/rules", "").body, "Odd")
	const others = 60
	for i := range others {
		team{t, n.URL, fmt.Sprint("b", i)}.must("POST", "/prometheus/config/v1/rules/n", `{name: g, rules: [{alert: Down, expr: m == 0}]}`)
	}
	place := t.TempDir()
	shell{node: n}.run(t, "backup "+place, 0)

	fresh := start(t, 1).Nodes[0]
	shell{node: fresh}.run(t, "restore "+place, 0)
	assert.Contains(t, team{t, fresh.URL, "a"}.call("GET", "/prometheus/config/v1/rules", "").body, "Odd")
	restored := 0
	for i := range others {
		restored += strings.Count(team{t, fresh.URL, fmt.Sprint("b", i)}.call("GET", "/prometheus/config/v1/rules", "").body, "Down")
	}
	assert.Equal(t, others, restored, "other tenants that have their rules")
}

func TestARestoreReplacesATenantsSettings(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	a := team{t, n.URL, "a"}
	writeHosts(t, n, "a", "m", 1, time.Now())
	place := t.TempDir()
	shell{node: n}.run(t, "backup "+place, 0)

	a.must("PUT", "/admin/tenants/a", `{"alertmanager_urls": ["http://127.0.0.1:1/mistake"], "lateness_seconds": 1}`)
	shell{node: n}.run(t, "restore --replace "+place, 0)
	require.NotContains(t, a.call("GET", "/admin/tenants/a", "").body, "mistake")
}

// The tenant has been widened since the backup, and is then deleted by mistake.
func TestADeletedTenantThatHadGrownCanBeRestored(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	a := team{t, n.URL, "a"}
	a.must("PUT", "/admin/tenants/a", `{"partitions": 8}`)
	writeHosts(t, n, "a", "m", 100, time.Now())
	place := t.TempDir()
	shell{node: n}.run(t, "backup "+place, 0)
	a.must("PUT", "/admin/tenants/a", `{"partitions": 12}`)
	shell{node: n}.run(t, "tenant delete a --yes", 0)
	shell{node: n}.run(t, "restore --tenant a "+place, 0)
	require.Equal(t, 100, pointsIn(t, n, "a", "m[1h]"))
}

func TestARestoreThatIsKilledLeavesNoLimitLifted(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	team{t, n.URL, "a"}.must("PUT", "/admin/tenants/a", `{"max_series": 4321}`)
	writeHosts(t, n, "a", "m", 1, time.Now())
	place := t.TempDir()
	shell{node: n}.run(t, "backup "+place, 0)
	ctx, kill := context.WithCancel(t.Context())
	defer kill()
	target, _ := url.Parse(n.URL)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/api/v1/write" {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		kill()
		<-r.Context().Done()
	}))
	defer front.Close()
	cmd, _ := commandOn(ctx, t, n, nil, "restore --url "+front.URL+" "+place)
	require.Error(t, cmd.Run())
	require.Contains(t, call("GET", n.URL+"/admin/tenants/a", "").body, `"max_series":4321`, "the limit after the kill")
}

// The tenant's limits were lowered after it had stored all this.
func TestARestoreLoadsWhatIsBeyondTheTenantsLimitsAndLeavesThemInForce(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	a := team{t, n.URL, "a"}
	writeHosts(t, n, "a", "m", 100, time.Now())
	a.must("PUT", dashboardPath, `{"title":"kept"}`)
	const rules = `{name: %s, rules: [{alert: Down, expr: m == 0}, {alert: Up, expr: m == 1}]}`
	a.must("POST", "/prometheus/config/v1/rules/n", fmt.Sprintf(rules, "g"))
	a.must("PUT", "/admin/tenants/a", `{"max_series": 1, "max_new_series_per_second": 0.001, "max_points_per_second": 0.001, "max_labels_per_series": 1,
		"max_label_bytes": 1, "rejected_metrics": ["m"], "max_rules": 1, "max_rule_bytes": 1, "max_dashboard_bytes": 1}`)
	place := t.TempDir()
	shell{node: n}.run(t, "backup "+place, 0)

	target := start(t, 1).Nodes[0]
	shell{node: target}.run(t, "restore --no-gap "+place, 0, "1 rule group")
	require.Equal(t, 100, pointsIn(t, target, "a", "m[1h]"))
	a.url = target.URL
	require.Contains(t, a.call("GET", dashboardPath, "").body, "kept")
	require.Contains(t, a.call("POST", "/prometheus/config/v1/rules/n", fmt.Sprintf(rules, "another")).body, "max_rules")
}

// Amazon's S3 refuses a request for a missing object if the caller may not list the bucket.
func TestARestoreWithoutTheRightToListLoadsTheBackupAndSaysWhatItCouldNotCheck(t *testing.T) {
	t.Parallel()
	s3 := startProxiedS3(t, "")
	n := start(t, 1).Nodes[0]
	writeHosts(t, n, "a", "m", 10, time.Now())
	shell{node: n, env: s3.env}.run(t, "backup s3://metrics/backup", 0)
	s3.set(func(w http.ResponseWriter, _ *http.Request, forward func() *httptest.ResponseRecorder) bool {
		if forward().Code != http.StatusNotFound {
			return false
		}
		w.WriteHeader(http.StatusForbidden)
		_, _ = io.WriteString(w, "<Error><Code>AccessDenied</Code></Error>")
		return true
	})
	fresh := start(t, 1).Nodes[0]
	shell{node: fresh, env: s3.env}.run(t, "restore --no-gap s3://metrics/backup", 3, "the right to list")
	require.Equal(t, 10, pointsIn(t, fresh, "a", "m[1h]"))
}

func TestARestoreGoesOnPastWhatTheClusterRefuses(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	writeHosts(t, n, "a", "m", 1, time.Now())
	team{t, n.URL, "a"}.must("POST", "/prometheus/config/v1/rules/n", `{name: g, rules: [{alert: Down, expr: m == 0}]}`)
	place := t.TempDir()
	shell{node: n}.run(t, "backup "+place, 0)
	fresh := start(t, 1).Nodes[0]
	sh := shell{node: fresh}
	sh.run(t, "restore --url "+refusing(t, fresh, "/prometheus/config/v1/rules/n", http.StatusBadRequest)+" "+place, 3, "0 rule groups and 1 point", `rule group "g"`)
	sh.run(t, "restore --url "+refusing(t, fresh, "/api/v1/write", http.StatusBadRequest)+" "+place, 3, "1 rule group", "points of tenant a")
}

// refusing returns the URL of a proxy that answers one path itself.
func refusing(t *testing.T, n *localcluster.Node, path string, status int) string {
	target, _ := url.Parse(n.URL)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == path {
			http.Error(w, "refused", status)
			return
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestOnlyAnAdministratorWritesVerbatim(t *testing.T) {
	t.Parallel()
	n := startGuarded(t, 1).Nodes[0]
	token := issue(t, n.URL, "a", "write")
	a := post(n.URL, remoteWrite(), bearer(token.Token, "X-Tidemark-Backfill", "true", "X-Tidemark-Verbatim", "true")...)
	require.Equal(t, http.StatusForbidden, a.status, a.body)

	asRestore := bearer(issue(t, n.URL, "a", "rules", "dashboards").Token, "X-Tidemark-Backfill", "true", "X-Tidemark-Verbatim", "true")
	require.Contains(t, call("POST", n.URL+"/prometheus/config/v1/rules/n", `{name: g, rules: [{alert: Down, expr: m == 0}]}`, asRestore...).body, "X-Tidemark-Verbatim")
	require.Contains(t, call("PUT", n.URL+dashboardPath, `{"title":"large"}`, asRestore...).body, "X-Tidemark-Verbatim")
}

// One tenant's recording rule gives a histogram that the write path calls invalid.
func TestOneTenantsRuleCannotSpoilTheRestoreOfAll(t *testing.T) {
	t.Parallel()
	from, to := start(t, 1).Nodes[0], start(t, 1).Nodes[0]
	var others []*feed
	for _, tenant := range []string{"b", "c", "d", "e"} {
		f := &feed{tenant: tenant}
		f.write(t, from.URL)
		others = append(others, f)
		decode[any](t, call("POST", from.URL+"/prometheus/config/v1/rules/n", "{name: g, rules: [{alert: Down, expr: up == 0}]}", "X-Scope-OrgID", tenant))
	}
	a := []string{"X-Scope-OrgID", "a"}
	decode[any](t, call("PUT", from.URL+"/admin/tenants/a", `{"lateness_seconds": 1}`))
	histogramOf := func(name string, count int64) prompb.TimeSeries {
		return prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: name}}, Histograms: []prompb.Histogram{{
			Timestamp: time.Now().UnixMilli(), Count: &prompb.Histogram_CountInt{CountInt: uint64(count)}, Sum: 1,
			PositiveSpans: []prompb.BucketSpan{{Length: 1}}, PositiveDeltas: []int64{count},
		}}}
	}
	require.Equal(t, http.StatusNoContent, post(from.URL, remoteWrite(histogramOf("canary", 3), histogramOf("stable", 5)), a...).status)
	decode[any](t, call("POST", from.URL+"/prometheus/config/v1/rules/n", "{name: g, interval: 1s, rules: [{record: change, expr: canary - stable}]}", a...))
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, call("GET", from.URL+"/api/v1/query?query=change", "", a...).body, `"histogram"`)
	})
	place := t.TempDir()
	shell{node: from}.run(t, "backup "+place, 0, "5 tenants")
	shell{node: to}.run(t, "restore --no-gap "+place, 0, "5 rule groups")
	for _, f := range others {
		f.check(t, to)
	}
}
