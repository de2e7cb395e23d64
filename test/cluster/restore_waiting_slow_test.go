//go:build slow

package cluster

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A proxy stands in for a node whose memory one tenant's history has filled.
func TestARestoreThatWaitsForMemoryLoadsTheRulesOfATenantThatIsWhole(t *testing.T) {
	t.Parallel()
	source, target, place := start(t, 1).Nodes[0], start(t, 1).Nodes[0], t.TempDir()
	writeHosts(t, source, "large", "m", 10, time.Now().Add(-time.Hour))
	team{t, source.URL, "small"}.must("POST", "/prometheus/config/v1/rules/n", "{name: g, rules: [{alert: Down, expr: up == 0}]}")
	shell{node: source}.run(t, "backup "+place, 0)

	address, err := url.Parse(target.URL)
	require.NoError(t, err)
	firstWrite := sync.OnceValue(time.Now)
	var hadRules atomic.Bool
	door := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/api/v1/write" || r.Header.Get("X-Scope-OrgID") != "large" || time.Since(firstWrite()) > 10*time.Second {
			httputil.NewSingleHostReverseProxy(address).ServeHTTP(w, r)
			return
		}
		if call("GET", target.URL+"/prometheus/config/v1/rules/n/g", "", "X-Scope-OrgID", "small").status == http.StatusOK {
			hadRules.Store(true)
		}
		http.Error(w, "memory: a node is using 196 of the 256 MiB", http.StatusServiceUnavailable)
	}))
	defer door.Close()
	shell{node: target}.run(t, "restore --url "+door.URL+" "+place, 0, "1 rule group", "10 points")
	require.True(t, hadRules.Load(), "the small tenant has its rules while the large one waits")
}
