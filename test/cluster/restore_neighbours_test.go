package cluster

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/tenant"
)

// The proxy ends the first archive of each partition early, as nginx does when its upstream dies.
func TestABackupTriesAgainIfAnArchiveBreaksOff(t *testing.T) {
	t.Parallel()
	n, fresh, place := start(t, 1).Nodes[0], start(t, 1).Nodes[0], t.TempDir()
	writeHosts(t, n, "a", "m", 100, time.Now())
	target, _ := url.Parse(n.URL)
	var asked sync.Map
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/admin/nodes" {
			_, _ = io.WriteString(w, "[]") // No node can be reached but through the proxy.
			return
		}
		answer := httptest.NewRecorder()
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(answer, r)
		if _, again := asked.LoadOrStore(r.URL.Path, true); !again && strings.HasPrefix(r.URL.Path, "/admin/backup/partitions/") {
			answer.Body.Truncate(max(0, answer.Body.Len()-2048))
			answer.Header().Del("Content-Length")
		}
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		_, _ = answer.Body.WriteTo(w)
	}))
	defer front.Close()
	shell{node: n}.run(t, "backup --url "+front.URL+" "+place, 0)
	shell{node: fresh}.run(t, "restore "+place, 0, "100 points")
}

func TestTheListOfRulesHasItsLengthUnderHTTP10(t *testing.T) {
	t.Parallel()
	m := team{t, start(t, 1).Nodes[0].URL, "default"}
	for i := range 3 {
		m.must("POST", "/prometheus/config/v1/rules/n", fmt.Sprintf(`{name: g%d, rules: [{alert: A, expr: m, annotations: {a: %s}}]}`, i, strings.Repeat("x", 4000)))
	}
	conn, err := net.Dial("tcp", strings.TrimPrefix(m.url, "http://"))
	require.NoError(t, err)
	defer conn.Close()
	fmt.Fprint(conn, "GET /prometheus/config/v1/rules HTTP/1.0\r\nHost: localhost\r\nAccept-Encoding: gzip\r\n\r\n")
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	body, err := io.ReadAll(answer.Body)
	require.NoError(t, err)
	require.EqualValues(t, len(body), answer.ContentLength)
	require.Equal(t, m.must("GET", "/prometheus/config/v1/rules", "").body, string(body))
}

func TestATenantsManifestHasNothingOfAnotherTenant(t *testing.T) {
	t.Parallel()
	n, place := start(t, 1).Nodes[0], t.TempDir()
	writeHosts(t, n, "leaving", "m", 1, time.Now())
	other := team{t, n.URL, "stranger"}
	other.configure("http://127.0.0.1:1", true)
	other.silence("Noisy")
	other.must("PUT", "/admin/tenants/stranger", `{"lateness_seconds": 3600}`) // Its earlier revision has windows left for long.
	for limit := range 2 {
		other.must("POST", "/prometheus/config/v1/rules/n", fmt.Sprintf(`{name: g, interval: 1s, rules: [{alert: A, expr: m > %d}]}`, limit))
		time.Sleep(2 * time.Second)
	}
	shell{node: n}.run(t, "backup --tenant leaving "+place, 0)
	require.NotEmpty(t, decode[catalog.Snapshot](t, other.must("GET", "/admin/backup/catalog", "")).Superseded)
	manifest, err := os.ReadFile(filepath.Join(place, "manifest.json"))
	require.NoError(t, err)
	require.NotContains(t, string(manifest), "stranger")
}

func TestARestoreChangesNoTenantThatIsNotInItsBackup(t *testing.T) {
	t.Parallel()
	source, target, place := start(t, 1).Nodes[0], start(t, 1).Nodes[0], t.TempDir()
	set := func(n *localcluster.Node, id, settings string) tenant.Settings {
		return decode[tenant.Settings](t, team{t, n.URL, "a"}.must("PUT", "/admin/tenants/"+id, settings))
	}
	set(source, "_default", `{"lateness_seconds": 5}`)
	set(target, "_default", `{"ha_replica_label": "half"}`)
	moved, resident := set(source, "moved", "{}"), set(target, "resident", "{}")
	shell{node: source}.run(t, "backup "+place, 0)
	for range 2 {
		shell{node: target}.run(t, "restore "+place, 3, "lateness_seconds of _default", "resident")
		require.Equal(t, resident, set(target, "resident", "{}"))
		require.Equal(t, moved, set(target, "moved", "{}"))
	}
}

func TestGroupsAreLoadedAfterThoseWhoseOutputTheyRead(t *testing.T) {
	t.Parallel()
	source, target, dir := start(t, 1).Nodes[0], start(t, 1).Nodes[0], t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "r.yml"), []byte(`
groups:
- {name: a, rules: [{alert: Gone, expr: absent(second)}]}
- {name: b, rules: [{record: second, expr: first}]}
- {name: c, rules: [{record: first, expr: m}]}
`), 0o600))
	shell{node: source, dir: dir}.run(t, "rules apply r.yml", 0)
	shell{node: source, dir: dir}.run(t, "backup saved", 0)
	shell{node: target, dir: dir}.run(t, "restore saved", 0)
	for _, n := range []*localcluster.Node{source, target} {
		groups := decode[catalog.Snapshot](t, call("GET", n.URL+"/admin/backup/catalog", "")).RuleGroups["default"]
		require.IsDecreasing(t, []uint64{groups[0].Created, groups[1].Created, groups[2].Created})
	}
}
