package cluster

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

const adminToken = "a-token-for-the-administrator"

func bearer(token string, more ...string) []string {
	return append([]string{"Authorization", "Bearer " + token}, more...)
}

type issued struct{ ID, Token string }

func issue(t *testing.T, base, tenant string, scopes ...string) issued {
	body := fmt.Sprintf(`{"tenant": %q, "scopes": ["%s"]}`, tenant, strings.Join(scopes, `", "`))
	return decode[issued](t, call("POST", base+"/admin/tokens", body, bearer(adminToken)...))
}

func startGuarded(t *testing.T, nodes int) *localcluster.Cluster {
	return start(t, nodes, "--admin-token", adminToken, "--cluster-secret", "a-secret-shared-by-the-nodes")
}

func TestEveryRouteIsGuarded(t *testing.T) {
	t.Parallel()
	base := startGuarded(t, 1).Nodes[0].URL
	only := map[string]string{"write": "", "read": "", "rules": "", "dashboards": "", "delete": "", "manage": ""}
	for scope := range only {
		only[scope] = issue(t, base, "a", scope).Token
	}
	billing, standby := issue(t, base, "", "usage").Token, issue(t, base, "", "standby").Token
	routes := decode[map[string]string](t, call("GET", base+"/admin/routes", "", bearer(adminToken)...))
	require.Contains(t, routes, "POST /api/v1/write")
	for pattern, need := range routes {
		method, path, _ := strings.Cut(pattern, " ")
		if need == "public" {
			require.Equal(t, "GET", method, pattern)
			require.NotRegexp(t, "^/(api|admin|prometheus|debug|metrics)", path)
			continue
		}
		isForBilling := pattern == "GET /admin/usage" || pattern == "GET /admin/usage/range"
		require.Equal(t, isForBilling, need == "usage", pattern)
		isForStandby := strings.HasPrefix(path, "/admin/regions/")
		require.Equal(t, isForStandby, need == "standby", pattern)
		if !isForBilling && !isForStandby && regexp.MustCompile("^/(admin|debug)/").MatchString(path) {
			require.Equal(t, "admin", need, pattern)
		}
		paths := []string{regexp.MustCompile(`\{.*?\}`).ReplaceAllString(path, "x")}
		if strings.HasPrefix(path, "/api/v1/") {
			paths = append(paths, "/prometheus"+paths[0])
		}
		for _, path := range paths {
			status := func(headers ...string) int { return call(method, base+path, "", headers...).status }
			assert.Equal(t, http.StatusUnauthorized, status(), pattern)
			assert.Equal(t, http.StatusUnauthorized, status(bearer(only["read"]+"x")...), pattern)
			assert.Equal(t, need != "usage", status(bearer(billing)...) == http.StatusForbidden, "%s with usage", pattern)
			assert.Equal(t, need != "standby", status(bearer(standby)...) == http.StatusForbidden, "%s with standby", pattern)
			for scope, token := range only {
				assert.Equal(t, scope != need, status(bearer(token)...) == http.StatusForbidden, "%s with %s", pattern, scope)
				assert.Equal(t, http.StatusForbidden, status(bearer(token, "X-Scope-OrgID", "b")...), pattern)
				assert.Equal(t, http.StatusForbidden, status(bearer(token, "X-Scope-OrgID", "a|b")...), pattern)
			}
		}
	}
}

func TestATokenWorksAtAnyNodeUntilItIsRevoked(t *testing.T) {
	t.Parallel()
	c := startGuarded(t, 3)
	a, b := issue(t, c.Nodes[0].URL, "a", "write", "read"), issue(t, c.Nodes[0].URL, "b", "read")
	as := func(token string, n *localcluster.Node) string {
		return strings.Replace(n.URL, "//", "//anyone:"+token+"@", 1)
	}
	f := &feed{}
	require.Equal(t, 2, f.send(as(a.Token, c.Nodes[1]), time.Now().UnixMilli()).status/100)
	require.True(t, f.read(t, as(a.Token, c.Nodes[2])))
	require.Empty(t, decode[reading](t, f.ask(as(b.Token, c.Nodes[2]), "")).Data.Result)

	require.Equal(t, http.StatusNoContent, call("DELETE", c.Nodes[0].URL+"/admin/tokens/"+a.ID, "", bearer(adminToken)...).status)
	for _, n := range c.Nodes {
		eventually(t, func(t *assert.CollectT) {
			require.Equal(t, http.StatusUnauthorized, f.ask(as(a.Token, n), "").status)
		})
	}
	c.Stop()
	require.NoError(t, filepath.WalkDir(filepath.Dir(c.Nodes[0].Data), func(path string, _ fs.DirEntry, err error) error {
		data, _ := os.ReadFile(path)
		require.False(t, strings.Contains(string(data), b.Token), "%s holds a token", path)
		return err
	}))
}

func TestAnotherSiteCannotChangeAnOpenCluster(t *testing.T) {
	t.Parallel()
	base := start(t, 1).Nodes[0].URL
	require.Equal(t, http.StatusForbidden, call("POST", base+"/admin/tenants/a/release", "", "Sec-Fetch-Site", "cross-site").status)
}

func TestMistakesInFlagsAreNamed(t *testing.T) {
	t.Parallel()
	binary := clustertest.Binary(t)
	for flags, says := range map[string]string{
		"--listen 0.0.0.0:0":      "--admin-token",
		"--peer-listen 0.0.0.0:0": "--cluster-secret",
		"--admin-token short":     "at least 16 characters",
		"--roles ingest":          "the roles are intake, storage and query",
		"--cluster-id mine":       "that tidemark init printed",
		"--memory lots":           "such as 8GiB",
		"--join node1":            `--join: "node1" is not HOST:PORT`,
		"--alertmanager am:9093":  "is not like http://",
		"--tls-cert a.pem":        "--tls-key",
	} {
		cmd := exec.CommandContext(t.Context(), binary, append([]string{"serve"}, strings.Fields(flags)...)...)
		cmd.Dir = t.TempDir()
		out, err := cmd.CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(out), says)
	}
}

// An httpsNode is a single node that was set up by its environment alone.
type httpsNode struct {
	dir, address string
	client       *http.Client
}

// startHTTPS returns once the node is ready.
func startHTTPS(t *testing.T, binary string, env ...string) httpsNode {
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	key, err := x509.MarshalPKCS8PrivateKey(donor.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	n := httpsNode{dir: t.TempDir(), address: localcluster.FreeAddress(), client: donor.Client()}
	for name, block := range map[string]*pem.Block{"cert": {Type: "CERTIFICATE", Bytes: donor.Certificate().Raw}, "key": {Type: "PRIVATE KEY", Bytes: key}} {
		require.NoError(t, os.WriteFile(filepath.Join(n.dir, name), pem.EncodeToMemory(block), 0o600))
	}
	cmd := exec.CommandContext(t.Context(), binary, "serve")
	cmd.Dir = n.dir
	cmd.Env = append(env, "TIDEMARK_LISTEN="+n.address, "TIDEMARK_TLS_CERT=cert", "TIDEMARK_TLS_KEY=key", "TIDEMARK_PARTITIONS=4")
	cmd.Stderr = t.Output()
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })

	eventually(t, func(t *assert.CollectT) {
		resp, err := n.client.Get("https://" + n.address + "/-/ready")
		require.NoError(t, err)
		defer resp.Body.Close()
		require.Equal(t, http.StatusOK, resp.StatusCode)
	})
	return n
}

func TestANodeSetUpByItsEnvironmentServesHTTPS(t *testing.T) {
	t.Parallel()
	n := startHTTPS(t, clustertest.Binary(t))
	require.DirExists(t, filepath.Join(n.dir, "data"))
}

func TestATenantCannotReadTheAddressOfItsAlertmanager(t *testing.T) {
	t.Parallel()
	base := startGuarded(t, 1).Nodes[0].URL
	const settings = `{"alertmanager_urls": ["http://hush:hush@hush.invalid/hush?key=hush"]}`
	for _, id := range []string{"_default", "own"} {
		require.Contains(t, call("PUT", base+"/admin/tenants/"+id, settings, bearer(adminToken)...).body, "hush")
	}
	for _, id := range []string{"own", "inheriting"} {
		token := bearer(issue(t, base, id, "read", "rules").Token)
		group := "{name: g, rules: [{alert: A, expr: vector(1)}]}"
		require.Equal(t, http.StatusAccepted, call("POST", base+"/prometheus/config/v1/rules/n", group, token...).status)
		require.Contains(t, call("GET", base+"/api/v1/status/tenant", "", token...).body, "alertmanager_urls")
		for pattern := range decode[map[string]string](t, call("GET", base+"/admin/routes", "", bearer(adminToken)...)) {
			if path, ok := strings.CutPrefix(pattern, "GET "); ok {
				require.NotContains(t, call("GET", base+path, "", token...).body, "hush", path)
			}
		}
	}
}

// A54.
func TestAnInsecureNodeRefusesAPageThatHasPointedItsNameAtIt(t *testing.T) {
	t.Parallel()
	base := start(t, 1, "--insecure", "--allowed-host", "metrics.example.org,*.corp.example").Nodes[0].URL
	get := func(host, path string) int {
		request, err := http.NewRequestWithContext(t.Context(), "GET", base+path, nil)
		require.NoError(t, err)
		request.Host = host
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	for _, host := range []string{"stranger.example", "stranger.example.:9400", "metrics.example.org.stranger.example", "svc.example", "xcorp.example"} {
		require.Equal(t, http.StatusForbidden, get(host, "/api/v1/labels"), host)
		require.Equal(t, http.StatusOK, get(host, "/-/healthy"), host)
	}
	for _, host := range []string{"Metrics.example.org:9400", "a.b.corp.example", "tidemark:9400", "tidemark.ns.svc", "tidemark.ns.svc.cluster.local", "10.0.0.1"} {
		require.Equal(t, http.StatusOK, get(host, "/api/v1/status/buildinfo"), host)
	}
}

// This is what a browser sends once a site's name has been pointed at 127.0.0.1.
func TestAnotherSiteCannotUseAnOpenNodeByRebinding(t *testing.T) {
	t.Parallel()
	base := start(t, 1, "--external-url", "http://tidemark.localdomain").Nodes[0].URL
	send := func(method, path, body, host string, fromBrowser bool) int {
		req, err := http.NewRequestWithContext(t.Context(), method, base+path, strings.NewReader(body))
		require.NoError(t, err)
		req.Host = host
		if fromBrowser && method != "GET" {
			req.Header.Set("Origin", "http://"+host)
		}
		resp, err := http.DefaultClient.Do(req)
		require.NoError(t, err)
		defer resp.Body.Close()
		return resp.StatusCode
	}
	const other = "another-site.example:9400"
	require.Equal(t, http.StatusForbidden, send("PUT", "/admin/tenants/default", `{"retention_days": 0.001}`, other, true))
	require.Equal(t, http.StatusForbidden, send("GET", "/api/v1/labels", "", other, true))
	require.Equal(t, http.StatusForbidden, send("POST", "/write", "load value=1", other, true))
	require.Equal(t, http.StatusNoContent, send("GET", "/ping", "", other, false), "an agent may check the server first")
	require.Equal(t, http.StatusOK, send("GET", "/query?q=CREATE+DATABASE+d", "", other, false), "an agent may ask for its database first")
	for _, path := range []string{"/ping/../api/v1/labels", "/ping%2F..%2Fapi/v1/labels", "/ping/", "/query/../metrics"} {
		require.Equal(t, http.StatusForbidden, send("GET", path, "", other, true), path)
	}
	for _, own := range []string{"localhost:9400", "[::1]:9400", "127.0.0.1", "Tidemark.localdomain"} {
		require.Equal(t, http.StatusOK, send("GET", "/api/v1/status/buildinfo", "", own, true), own)
	}
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusNoContent, send("POST", "/write", "load value=1", other, false), "an agent may use any name")
	})
}
