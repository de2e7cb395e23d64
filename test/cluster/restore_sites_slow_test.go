//go:build slow

package cluster

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// E504.
func TestARestoredTenantWaitsForItsSecondSite(t *testing.T) {
	t.Parallel()
	place, bucket := t.TempDir(), t.TempDir()
	from := start(t, 1, "--bucket", "file://"+bucket).Nodes[0]
	source := account{t, from.URL, "a"}
	// watermarkAfter has some sites write, and returns what the tenant then awaits.
	watermarkAfter := func(a account, sites ...string) string {
		for _, site := range sites {
			post(a.url, remoteWrite(seriesAt(time.Now(), 1, "up", "site", site)), "X-Scope-OrgID", a.id, "X-Tidemark-Source", site)
		}
		return a.call("GET", "/api/v1/watermark", "").body
	}
	source.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 2, "retry_horizon_seconds": 5}`)
	source.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [{alert: Gone, expr: 'absent(up{site="us"})'}]}`)
	eventually(t, func(t *assert.CollectT) {
		watermarkAfter(source, "eu", "us")
		saved, _ := filepath.Glob(bucket + "/*/documents/*")
		require.True(t, slices.ContainsFunc(saved, func(name string) bool {
			text, _ := os.ReadFile(name)
			return strings.Contains(string(text), `"sites":{"a":2}`)
		}))
	})
	shell{node: from}.run(t, "backup "+place, 0)

	// G372: the last goes into the cluster itself, which has deleted the tenant.
	for i, restore := range []string{"restore " + place, "restore --from-bucket file://" + bucket, "restore --tenant a " + place} {
		to := from
		if i < 2 {
			to = start(t, 1).Nodes[0]
		} else {
			source.must("DELETE", "/admin/tenants/a", "")
		}
		target := account{t, to.URL, "a"}
		eventually(t, func(t *assert.CollectT) { // The bucket's catalog may be some seconds old.
			shell{node: to}.run(t, restore, 0)
			require.Contains(t, target.call("GET", "/prometheus/config/v1/rules", "").body, "Gone")
		})
		eventually(t, func(t *assert.CollectT) {
			require.Contains(t, watermarkAfter(target, "eu"), "not all of its 2 sites have written")
		})
		eventually(t, func(t *assert.CollectT) {
			status := watermarkAfter(target, "eu", "us")
			require.Contains(t, status, "held_by")
			require.NotContains(t, status, "restored")
		})
	}
}
