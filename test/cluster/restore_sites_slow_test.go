//go:build slow

package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// E504.
func TestARestoredTenantWaitsForItsSecondSite(t *testing.T) {
	t.Parallel()
	from, to, place := start(t, 1).Nodes[0], start(t, 1).Nodes[0], t.TempDir()
	source, target := account{t, from.URL, "a"}, account{t, to.URL, "a"}
	// watermarkAfter has some sites write, and returns what the tenant then awaits.
	watermarkAfter := func(a account, sites ...string) string {
		for _, site := range sites {
			post(a.url, remoteWrite(seriesAt(time.Now(), 1, "up", "site", site)), "X-Scope-OrgID", a.id, "X-Tidemark-Source", site)
		}
		return a.call("GET", "/api/v1/watermark", "").body
	}
	source.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 2, "retry_horizon_seconds": 5}`)
	source.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [{alert: Gone, expr: 'absent(up{site="us"})'}]}`)
	// Once the watermark has passed their first writes, the partitions have heard of both.
	source.must("POST", "/api/v1/write", remoteWrite(seriesAt(time.Now(), 1, "up", "site", "us")), "Content-Encoding", "snappy", "X-Tidemark-Source", "us")
	source.must("POST", "/api/v1/write", remoteWrite(seriesAt(time.Now(), 1, "up", "site", "eu")), "Content-Encoding", "snappy", "X-Tidemark-Source", "eu")
	heardBy := float64(time.Now().Unix() + 2)
	eventually(t, func(t *assert.CollectT) {
		status := decode[struct{ Watermark float64 }](t, answer{status: 200, body: watermarkAfter(source, "eu", "us")})
		require.Greater(t, status.Watermark, heardBy)
	})
	shell{node: from}.run(t, "backup "+place, 0)
	shell{node: to}.run(t, "restore "+place, 0)

	const lacking = "not all of its 2 sites have written"
	eventually(t, func(t *assert.CollectT) { require.Contains(t, watermarkAfter(target, "eu"), lacking) })
	eventually(t, func(t *assert.CollectT) { require.NotContains(t, watermarkAfter(target, "eu", "us"), "restored") })
}
