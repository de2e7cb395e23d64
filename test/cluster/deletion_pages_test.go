package cluster

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The node is killed while its first resolution is on its way, and that is never taken.
func TestADeletedTenantsAlertsAreResolvedThoughItsNodeDiesMeanwhile(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	var firing, struck atomic.Bool
	killed := make(chan struct{})
	own := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var alerts []struct{ EndsAt time.Time }
		_ = json.NewDecoder(r.Body).Decode(&alerts) // A question has no body.
		for _, a := range alerts {
			if fires := a.EndsAt.After(time.Now()); fires || struck.Swap(true) {
				firing.Store(fires)
			} else {
				n.Kill()
				close(killed)
			}
		}
	}))
	defer own.Close()
	require.Equal(t, http.StatusOK, call("PUT", n.URL+"/admin/tenants/a", `{"lateness_seconds": 1, "alertmanager_urls": ["`+own.URL+`"]}`).status)
	rules := "{name: g, interval: 1s, rules: [{alert: Always, expr: vector(1)}]}"
	require.Equal(t, http.StatusAccepted, call("POST", n.URL+"/prometheus/config/v1/rules/x", rules, "X-Scope-OrgID", "a").status)
	eventually(t, func(t *assert.CollectT) { require.True(t, firing.Load()) })

	eventually(t, func(t *assert.CollectT) {
		call("DELETE", n.URL+"/admin/tenants/a", "")
		require.True(t, struck.Load())
	})
	<-killed
	require.NoError(t, n.Restart(t.Context()))
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusNoContent, call("DELETE", n.URL+"/admin/tenants/a", "").status)
	})
	require.False(t, firing.Load(), "the alert has outlived its tenant")
}
