package cluster

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/client"
)

type tenantUsage struct {
	Tenant                  string
	Points, Writes, Queries int
	RefusedWrites           int `json:"refused_writes"`
	ActiveSeries            int `json:"active_series"`
	Complete                bool
}

func TestUsageSurvivesACrashOfEveryNode(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	for i, n := range c.Nodes {
		lines := fmt.Sprintf("load,host=%d a=1,b=2", i)
		require.Equal(t, http.StatusNoContent, call("POST", n.URL+"/api/v2/write", lines, "X-Scope-OrgID", "a").status)
		require.Equal(t, http.StatusBadRequest, call("POST", n.URL+"/api/v2/write", "load a=", "X-Scope-OrgID", "a").status)
		require.Equal(t, http.StatusOK, call("GET", n.URL+"/api/v1/query?query=up", "", "X-Scope-OrgID", "a").status)
	}
	want := []tenantUsage{{Tenant: "a", Points: 6, Writes: 6, RefusedWrites: 3, Queries: 3, ActiveSeries: 6, Complete: true}}
	usageIsRight := func(t *assert.CollectT) {
		require.Equal(t, want, decode[[]tenantUsage](t, call("GET", c.Nodes[0].URL+"/admin/usage", "")))
	}
	eventually(t, usageIsRight)
	c.Kill()
	for _, n := range c.Nodes {
		require.NoError(t, n.Start())
	}
	eventually(t, usageIsRight)
	eventually(t, func(t *assert.CollectT) {
		scrape := call("GET", c.Nodes[1].URL+"/admin/usage", "", "Accept", "text/plain;version=0.0.4")
		require.Contains(t, scrape.body, "\ntidemark_usage_points_total{tenant=\"a\"} 6\n")
	})
}

func TestListsComeInPages(t *testing.T) {
	t.Parallel()
	base := start(t, 1).Nodes[0].URL
	for _, id := range []string{"b2", "a", "b1", "c", "b3"} {
		decode[any](t, call("PUT", base+"/admin/tenants/"+id, "{}"))
	}
	type entry struct{ ID string }
	require.Equal(t, []entry{{"b2"}, {"b3"}}, decode[[]entry](t, call("GET", base+"/admin/tenants?after=b1&limit=2", "")))
	all, err := client.GetAll[entry](t.Context(), client.Cluster{URL: base}, "/admin/tenants?prefix=b&limit=2")
	require.NoError(t, err)
	require.Equal(t, []entry{{"b1"}, {"b2"}, {"b3"}}, all)
	require.Equal(t, http.StatusBadRequest, call("GET", base+"/admin/usage?limit=0", "").status)
}

func TestChangesAreLoggedWithWhoMadeThem(t *testing.T) {
	t.Parallel()
	n := start(t, 1, "--admin-token", adminToken, "--log-level", "error").Nodes[0]
	alice := decode[issued](t, call("POST", n.URL+"/admin/tokens", `{"name": "alice", "tenant": "a", "scopes": ["rules"]}`, bearer(adminToken)...))
	decode[any](t, call("PUT", n.URL+"/admin/tenants/a", `{"max_series": 5, "alertmanager_urls": ["http://u:hush@am"]}`, bearer(adminToken)...))
	decode[any](t, call("POST", n.URL+"/prometheus/config/v1/rules/n", "{name: g, rules: [{alert: A, expr: up}]}", bearer(alice.Token)...))
	eventually(t, func(t *assert.CollectT) {
		log := logOf(t, n)
		require.Regexp(t, `audit by=--admin-token .*POST path=/admin/tokens status=201 token=`+alice.ID+` name=alice tenant=a`, log)
		require.Regexp(t, `audit by=--admin-token .*PUT path=/admin/tenants/a status=200 .*max_series=5`, log)
		require.Regexp(t, `audit by="token `+alice.ID+` alice" .*/rules/n status=202 tenant=a group=g`, log)
		require.NotContains(t, log, "hush")
		require.NotContains(t, log, alice.Token)
	})
}

func TestATokenForMetricsReadsNothingElseAndExpires(t *testing.T) {
	t.Parallel()
	base := startGuarded(t, 1).Nodes[0].URL
	token := func(lasts string) []string {
		return bearer(decode[issued](t, call("POST", base+"/admin/tokens", `{"scopes": ["metrics"], "expires_in": "`+lasts+`"}`, bearer(adminToken)...)).Token)
	}
	scraper := token("1d")
	require.Regexp(t, `(?m)^tidemark_tokens_expiring 1$`, call("GET", base+"/metrics", "", scraper...).body)
	for _, path := range []string{"/admin/tenants", "/debug/pprof/", "/api/v1/query?query=up"} {
		require.Equal(t, http.StatusForbidden, call("GET", base+path, "", scraper...).status, path)
	}
	brief := token("1s")
	eventually(t, func(t *assert.CollectT) {
		a := call("GET", base+"/metrics", "", brief...)
		require.Equal(t, http.StatusUnauthorized, a.status)
		require.Contains(t, a.body, "expired")
	})
}

func TestTheClusterSecretChangesWhileWritesGoOn(t *testing.T) {
	t.Parallel()
	const old, replacement = "the-secret-that-has-leaked", "the-secret-that-replaces-it"
	file := filepath.Join(t.TempDir(), "secrets")
	require.NoError(t, os.WriteFile(file, []byte(old), 0o600))
	c := start(t, 3, "--cluster-secret-file", file)
	f := &feed{}
	for step, secrets := range []string{old + "\n" + replacement, replacement + "\n" + old, replacement} {
		require.NoError(t, os.WriteFile(file+".new", []byte(secrets), 0o600))
		require.NoError(t, os.Rename(file+".new", file))
		for _, n := range c.Nodes {
			require.NoError(t, syscall.Kill(n.PID(), syscall.SIGHUP))
			eventually(t, func(t *assert.CollectT) {
				require.Equal(t, step+1, strings.Count(logOf(t, n), "new cluster secrets are in use"))
			})
			for _, to := range c.Nodes {
				require.Equal(t, http.StatusNoContent, f.send(to.URL, time.Now().UnixMilli()).status)
			}
		}
	}
	// A node that knows only the new secret is let in.
	c.Nodes[0].Kill()
	require.NoError(t, c.Nodes[0].Start())
	require.NoError(t, c.Nodes[0].WaitReady(t.Context()))
	require.True(t, f.read(t, c.Nodes[0].URL))
}
