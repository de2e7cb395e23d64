//go:build slow

package cluster

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

const silentRule = `{name: g, interval: 1s, rules: [{alert: Silent, expr: "absent_over_time(cpu.load[5s])"}]}`

// feedFor has points acknowledged twice a second, until a condition holds.
func feedFor(t *testing.T, f *feed, url string, done func() bool) {
	for deadline := time.Now().Add(waitLimit); !done(); time.Sleep(500 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the cluster did not get there")
		f.write(t, url)
	}
}

// A rule about a sender is deleted, and then that sender is shut down.
func TestADeletedRulePagesNobody(t *testing.T) {
	t.Parallel()
	if knownbug.OpenByChance(t, "Z12", "a page from a deleted rule") {
		return
	}
	leader, follower, _ := startOnePartition(t)
	hook, f, m := startWebhook(t), &feed{tenant: "a"}, team{t, follower.URL, "a"}
	m.configure(hook.URL, true)
	m.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 2}`)
	f.write(t, m.url)
	team{t, leader.URL, "a"}.must("POST", "/prometheus/config/v1/rules/n", silentRule)
	feedFor(t, f, m.url, func() bool { return len(f.acked) > 4 })

	cutFromCatalog(t, leader, 600)
	if m.call("DELETE", "/prometheus/config/v1/rules/n", "").status == http.StatusServiceUnavailable {
		return
	}
	assert.Never(t, func() bool { return slices.Contains(hook.history(), "firing Silent") }, time.Minute, time.Second, "a page from a deleted rule")
}

func TestARevokedTokenSeesNoFiguresOfALaterTenant(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "Z13", "the later tenant's series are counted") {
		return
	}
	c, admin := startGuarded(t, 3), bearer(adminToken)
	well, behind := c.Nodes[0], c.Nodes[2]
	old := issueForAll(t, behind.URL, "a")
	fillTenant(t, behind.URL, old.Token, "zero")
	require.Equal(t, http.StatusOK, call("POST", behind.URL+"/admin/faults", `{"cut_catalog": true, "seconds": 600}`, admin...).status)
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusNoContent, call("DELETE", well.URL+"/admin/tenants/a", "", admin...).status)
	})
	later := issueForAll(t, well.URL, "a")
	const threeSeries, counted = "a value=1\nb value=1\nc value=1", `"series":3`
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, 2, call("POST", well.URL+"/api/v2/write", threeSeries, bearer(later.Token)...).status/100)
		require.Contains(t, call("GET", well.URL+"/api/v1/status/tenant", "", bearer(later.Token)...).body, counted)
	})
	assert.Never(t, func() bool {
		return strings.Contains(call("GET", behind.URL+"/api/v1/status/tenant", "", bearer(old.Token)...).body, counted)
	}, 20*time.Second, time.Second, "the later tenant's series are counted")
}

// The preferred leader is away while the lateness is raised. It comes back, and leads again, without reaching the catalog.
func TestALeaderThatMissedALongerLatenessPagesNobody(t *testing.T) {
	t.Parallel()
	if knownbug.OpenByChance(t, "Z14", "a false page") {
		return
	}
	preferred, follower, _ := startOnePartition(t)
	hook, f, m := startWebhook(t), &feed{tenant: "a"}, team{t, follower.URL, "a"}
	m.configure(hook.URL, true)
	m.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 5, "retry_horizon_seconds": 10}`)
	f.write(t, m.url)
	team{t, preferred.URL, "a"}.must("POST", "/prometheus/config/v1/rules/n", silentRule)
	feedFor(t, f, m.url, func() bool { return len(f.acked) > 4 })

	cutFromCatalog(t, preferred, 600)
	preferred.Pause()
	m.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 600}`)
	preferred.Resume()
	back := time.Now()
	feedFor(t, f, m.url, func() bool { return time.Since(back) > 30*time.Second })

	assert.Never(t, func() bool { return slices.Contains(hook.history(), "firing Silent") }, time.Minute, time.Second, "a false page")
}

// The point expires 20 seconds after it is written, and the retention never changes.
func TestAnExpiredPointIsNotReturnedWithoutTheCatalog(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "P23", "an expired point in a complete answer") {
		return
	}
	node := start(t, 3).Nodes[0]
	m := team{t, node.URL, "a"}
	m.must("PUT", "/admin/tenants/a", `{"retention_days": 1}`)
	m.must("POST", "/api/v2/write", fmt.Sprint("load x=1 ", time.Now().Add(20*time.Second-24*time.Hour).UnixNano()))
	const query = "/api/v1/query?query=load_x[2d]&partial_response=false"
	eventually(t, func(t *assert.CollectT) { require.Contains(t, m.call("GET", query, "").body, `"result":[]`) })

	cutFromCatalog(t, node, 600)
	assert.NotContains(t, m.call("GET", query, "").body, `"values"`, "an expired point in a complete answer")
}
