package cluster

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestATeamManagesItselfWithinTheOperatorsCeilings(t *testing.T) {
	t.Parallel()
	c := startGuarded(t, 1)
	base := c.Nodes[0].URL
	manager, stranger := issue(t, base, "a", "manage"), issue(t, base, "b", "read")
	operator := shell{node: c.Nodes[0], dir: t.TempDir(), env: []string{"TIDEMARK_TOKEN=" + adminToken}}
	own := shell{node: c.Nodes[0], dir: operator.dir, env: []string{"TIDEMARK_TOKEN=" + manager.Token}}
	as := func(token, method, path, body string) answer { return call(method, base+path, body, bearer(token)...) }
	operator.run(t, "tenant set a max_series=1000 alertmanager_urls=http://user:s3cret@alertmanager.invalid", 0)

	own.run(t, "settings set max_series=500 lateness_seconds=1 usage_series=true max_query_seconds=30", 0)
	file := "metric_relabel_configs:\n- {action: drop, source_labels: [code], regex: 404}\n"
	require.NoError(t, os.WriteFile(filepath.Join(own.dir, "s.yml"), []byte(file), 0o600))
	own.run(t, "settings apply s.yml", 0, `"regex":"404"`)
	before := as(manager.Token, "GET", "/api/v1/settings", "").body
	require.NotContains(t, before, "s3cret")
	for _, bad := range []string{"max_series=1001", "max_series=0", "retention_days=99", "receivers_may_be_private=true", "own_limits={}", "nonsense=1"} {
		name, _, _ := strings.Cut(bad, "=")
		own.run(t, "settings set patience_seconds=5 "+bad, 1, name)
	}
	require.JSONEq(t, before, as(manager.Token, "PUT", "/api/v1/settings", before).body)
	own.run(t, "settings set max_series=900", 0)
	operator.run(t, "tenant set _default max_query_seconds=120", 0)
	require.Contains(t, as(manager.Token, "GET", "/api/v1/settings", "").body, `"max_query_seconds":30,`)

	agent := strings.TrimSpace(own.run(t, "token create --scopes write,read,manage --name agents --expires-in 1h", 0))
	require.NotContains(t, own.run(t, "token list", 0, "agents", manager.ID), stranger.ID)
	own.run(t, "token revoke "+stranger.ID, 1, "no token")
	for _, grant := range []string{
		`{"scopes": ["admin"], "expires_in": "1m"}`, `{"scopes": ["metrics"], "expires_in": "1m"}`,
		`{"scopes": ["read"], "tenant": "b", "expires_in": "1m"}`, `{"scopes": ["read"]}`, `{"scopes": ["read"], "expires_in": "2h"}`,
	} {
		require.Equal(t, http.StatusForbidden, as(agent, "POST", "/api/v1/tokens", grant).status, grant)
	}
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusNoContent, as(agent, "POST", "/api/v2/write", "http,code=404 total=1").status)
	})
	operator.run(t, "tenant usage", 0)
	eventually(t, func(t *assert.CollectT) {
		for query, want := range map[string]string{
			"max_series": `"900"]`, "dropped_points_total": `"1"]`, "token_expiry_timestamp_seconds": `"name":"agents"`, "active_series": `"value"`,
		} {
			require.Contains(t, as(agent, "GET", "/api/v1/query?query=tidemark_tenant_"+query, "").body, want)
		}
	})

	settings := as(manager.Token, "GET", "/api/v1/settings", "").body
	operator.run(t, "backup saved", 0)
	operator.node = startGuarded(t, 1).Nodes[0]
	operator.run(t, "restore saved", 0)
	require.JSONEq(t, settings, call("GET", operator.node.URL+"/api/v1/settings", "", bearer(adminToken, "X-Scope-OrgID", "a")...).body)

	own.run(t, "token revoke "+strings.Split(agent, "_")[1], 0)
	require.Equal(t, http.StatusUnauthorized, as(agent, "GET", "/api/v1/tokens", "").status)
}

func TestATokensSelectorBindsEveryWayToRead(t *testing.T) {
	t.Parallel()
	base := startGuarded(t, 1).Nodes[0].URL
	whole := issue(t, base, "a", "read", "write", "rules", "manage").Token
	now := time.Now().UnixMilli()
	var request prompb.WriteRequest
	for _, job := range []string{"shown", "hidden"} {
		request.Metadata = append(request.Metadata, prompb.MetricMetadata{MetricFamilyName: job + "_total", Help: job})
		request.Timeseries = append(request.Timeseries, prompb.TimeSeries{
			Labels:    []prompb.Label{{Name: "__name__", Value: job + "_total"}, {Name: "job", Value: job}, {Name: job, Value: "1"}},
			Samples:   []prompb.Sample{{Timestamp: now, Value: 1}},
			Exemplars: []prompb.Exemplar{{Labels: []prompb.Label{{Name: "trace", Value: job}}, Timestamp: now}},
		})
	}
	plain, _ := request.Marshal()
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, 2, post(base, string(snappy.Encode(nil, plain)), bearer(whole)...).status/100)
	})
	call("POST", base+"/prometheus/config/v1/rules/n", `{name: g, rules: [{alert: A, expr: hidden_total}]}`, bearer(whole)...)
	for _, grant := range []string{`{"scopes": ["read", "rules"], "selector": "up"}`, `{"scopes": ["read"], "selector": "sum(up)"}`} {
		a := call("POST", base+"/api/v1/tokens", grant, bearer(whole)...)
		require.Equal(t, http.StatusBadRequest, a.status)
		require.Contains(t, a.body, "selector")
	}
	narrow := decode[issued](t, call("POST", base+"/api/v1/tokens", `{"scopes": ["read"], "selector": "{job='shown'}"}`, bearer(whole)...)).Token

	const all = "%7Bjob%3D~%22.%2B%22%7D"
	at := time.UnixMilli(now).UTC().Format(time.RFC3339Nano)
	read, _ := (&prompb.ReadRequest{Queries: []*prompb.Query{{
		StartTimestampMs: now - 1, EndTimestampMs: now + 1, Matchers: []*prompb.LabelMatcher{{Type: prompb.LabelMatcher_RE, Name: "job", Value: ".+"}},
	}}}).Marshal()
	ask := func(token, path string) string {
		if path != "read" {
			return call("GET", base+"/api/v1/"+path, "", bearer(token)...).body
		}
		a := call("POST", base+"/api/v1/read", string(snappy.Encode(nil, read)), bearer(token)...)
		decoded, _ := snappy.Decode(nil, []byte(a.body))
		return string(decoded)
	}
	narrowed := map[string]bool{"format_query": true, "parse_query": true, "status/buildinfo": true}
	for _, path := range []string{
		"query?query=" + all, "query?extra_filters[]=" + all + "&query=" + all, "query_range?step=1&start=" + at + "&end=" + at + "&query=" + all,
		"query_exemplars?query=" + all, "series?match[]=" + all, "labels", "label/job/values", "metadata", "status/tsdb", "read",
	} {
		eventually(t, func(t *assert.CollectT) { require.Contains(t, ask(whole, path), "hidden", path) })
		var seen string
		eventually(t, func(t *assert.CollectT) {
			seen = ask(narrow, path)
			require.Contains(t, seen, "shown", path)
		})
		require.NotContains(t, seen, "hidden", path)
		narrowed[strings.Split(path, "?")[0]] = true
	}
	for pattern, scope := range decode[map[string]string](t, call("GET", base+"/admin/routes", "", bearer(adminToken)...)) {
		method, path, _ := strings.Cut(regexp.MustCompile(`\{.*?\}`).ReplaceAllString(pattern, "job"), " ")
		if scope != "public" && !narrowed[strings.TrimPrefix(path, "/api/v1/")] {
			require.Equal(t, http.StatusForbidden, call(method, base+path, "", bearer(narrow)...).status, pattern)
		}
	}
}
