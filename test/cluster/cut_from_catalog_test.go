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

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

const silentRule = `{name: g, interval: 1s, rules: [{alert: Silent, expr: "absent_over_time(cpu.load[5s])"}]}`

// feedFor has points acknowledged twice a second, until a condition holds.
func feedFor(t *testing.T, f *feed, url string, done func() bool) {
	for deadline := time.Now().Add(waitLimit); !done(); time.Sleep(500 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the cluster did not get there")
		f.write(t, url)
	}
}

// A rule about a sender is deleted or edited while its leader is split from the catalog. The sender is shut down once
// that is reported as done. The request is repeated until then, and the split heals after two refusals.
func TestADeletedOrEditedRulePagesNobody(t *testing.T) {
	t.Parallel()
	for method, body := range map[string]string{"DELETE": "", "POST": strings.Replace(silentRule, "[5s]", "[1h]", 1)} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			leader, follower, _ := startOnePartition(t)
			hook, f, m := startWebhook(t), &feed{tenant: "a"}, team{t, follower.URL, "a"}
			m.configure(hook.URL, true)
			m.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 5}`)
			f.write(t, m.url)
			team{t, leader.URL, "a"}.must("POST", "/prometheus/config/v1/rules/n", silentRule)
			feedFor(t, f, m.url, func() bool { return len(f.acked) > 4 })

			cutFromCatalog(t, leader, 600)
			for refusals := 0; ; refusals++ {
				require.Less(t, refusals, 6)
				if refusals == 2 {
					cutFromCatalog(t, leader, 0)
				}
				status := make(chan int, 1)
				go func() { status <- m.call(method, "/prometheus/config/v1/rules/n", body).status }()
				feedFor(t, f, m.url, func() bool { return len(status) > 0 })
				if got := <-status; got != http.StatusServiceUnavailable {
					require.Contains(t, []int{http.StatusAccepted, http.StatusNotFound}, got)
					break
				}
			}
			assert.Never(t, func() bool { return slices.Contains(hook.history(), "firing Silent") }, time.Minute, time.Second, "a page from an old rule")
		})
	}
}

// Nobody can go by old settings if every replica has the new ones, or if the tenant had none.
func TestSettingsAreChangedWithoutALeaderIfNobodyCanMissThem(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 1})
	m := team{t, c.Nodes[0].URL, "a"}
	m.must("PUT", "/admin/tenants/a", `{}`)
	m.must("POST", "/admin/faults", `{"stall_partition": 0, "seconds": 600}`)
	eventually(t, func(t *assert.CollectT) {
		require.Empty(t, decode[[]partitionStatus](t, call("GET", m.url+"/admin/partitions", ""))[0].Leader)
	})
	changed := m.call("PUT", "/admin/tenants/a", `{"lateness_seconds": 30}`)
	assert.Equal(t, http.StatusOK, changed.status, changed.body)

	c.Nodes[2].Kill()
	m.must("PUT", "/admin/tenants/a", `{"max_series": 5}`) // The catalog has a leader again.
	created := m.call("PUT", "/admin/tenants/b", `{"lateness_seconds": 30}`)
	assert.Equal(t, http.StatusOK, created.status, created.body)
}

func TestARevokedTokenSeesNoFiguresOfALaterTenant(t *testing.T) {
	t.Parallel()
	c, admin := startGuarded(t, 3), bearer(adminToken)
	// The fault leaves the catalog's own log alone. Its leader finishes the deletion, so that must not be the node that is cut off.
	well, behind := c.Nodes[0], c.Nodes[2]
	if savedCatalog(t, behind).Placements[catalog.Group].Voters[0].String() == behind.ID() {
		well, behind = behind, well
	}
	old := issueForAll(t, behind.URL, "a")
	fillTenant(t, behind.URL, old.Token, "zero")
	time.Sleep(6 * time.Second) // A node that is cut off as it starts takes the catalog from any other.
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

	// The later tenant is now held by a refused sender, whose metric the cause names.
	require.Equal(t, http.StatusOK, call("PUT", well.URL+"/admin/tenants/a", `{"max_series": 3}`, admin...).status)
	eventually(t, func(t *assert.CollectT) {
		call("POST", well.URL+"/api/v2/write", "secret value=1", bearer(later.Token)...)
		require.Contains(t, call("GET", well.URL+"/api/v1/watermark", "", bearer(later.Token)...).body, "secret_value")
	})
	assert.Never(t, func() bool {
		return strings.Contains(call("GET", behind.URL+"/api/v1/watermark", "", bearer(old.Token)...).body, "secret_value")
	}, 5*time.Second, time.Second, "what holds the later tenant is shown")
	require.Equal(t, http.StatusOK, call("GET", behind.URL+"/api/v1/watermark", "", bearer(old.Token)...).status, "the node has heard of the deletion")
}

// The preferred leader is away while the lateness is raised. It comes back, and leads again, without reaching the catalog.
func TestALeaderThatMissedALongerLatenessPagesNobody(t *testing.T) {
	t.Parallel()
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
	feedFor(t, f, m.url, func() bool {
		return decode[[]partitionStatus](t, m.must("GET", "/admin/partitions", ""))[0].Leader == preferred.ID()
	})

	assert.Never(t, func() bool { return slices.Contains(hook.history(), "firing Silent") }, time.Minute, time.Second, "a false page")
}

// A node also saves the catalog by itself, but pauses after each save. So it is killed after several changes in a row.
func TestAChangeThatIsDoneIsOnTheDiskOfItsReplica(t *testing.T) {
	t.Parallel()
	node := start(t, 1).Nodes[0]
	for seconds := 20; seconds <= 25; seconds++ {
		team{t, node.URL, "a"}.must("PUT", "/admin/tenants/a", fmt.Sprintf(`{"lateness_seconds": %d}`, seconds))
	}
	node.Kill()
	assert.Equal(t, "25", string(savedCatalog(t, node).Tenants["a"].Overrides["lateness_seconds"]))
}

// The same leader is given a pair's points by its own intake, which has missed the pair's label too.
func TestALeaderThatMissedAReplicaLabelStoresAPairOnce(t *testing.T) {
	t.Parallel()
	preferred, follower, _ := startOnePartition(t)
	m := team{t, follower.URL, "a"}
	team{t, preferred.URL, "a"}.must("PUT", "/admin/tenants/a", `{}`)
	cutFromCatalog(t, preferred, 600)
	preferred.Pause()
	m.must("PUT", "/admin/tenants/a", `{"ha_replica_label": "replica"}`)
	preferred.Resume()

	eventually(t, func(t *assert.CollectT) {
		pair := fmt.Sprintf("up,replica=a value=1 %[1]d\nup,replica=b value=1 %[1]d", time.Now().UnixNano())
		require.Equal(t, 2, call("POST", preferred.URL+"/api/v2/write", pair, "X-Scope-OrgID", "a").status/100)
	})
	assert.NotContains(t, m.must("GET", "/api/v1/query?partial_response=false&query=up_value", "").body, `"replica"`)
}

// The point expires 20 seconds after it is written, and the retention never changes.
func TestAnExpiredPointIsNotReturnedWithoutTheCatalog(t *testing.T) {
	t.Parallel()
	node := start(t, 3).Nodes[0]
	m := team{t, node.URL, "a"}
	m.must("PUT", "/admin/tenants/a", `{"retention_days": 1}`)
	m.must("POST", "/api/v2/write", fmt.Sprint("load x=1 ", time.Now().Add(20*time.Second-24*time.Hour).UnixNano()))
	const query = "/api/v1/query?query=load_x[2d]&partial_response=false"
	eventually(t, func(t *assert.CollectT) { require.Contains(t, m.call("GET", query, "").body, `"result":[]`) })

	cutFromCatalog(t, node, 600)
	assert.NotContains(t, m.call("GET", query, "").body, `"values"`, "an expired point in a complete answer")
}

// The reader is cut off from the catalog before the retention is raised, and keeps its old copy.
func TestAQueryWithoutTheCatalogGoesByARetentionThatItHasMissed(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	well, behind := team{t, c.Nodes[0].URL, "a"}, team{t, c.Nodes[1].URL, "a"}
	behind.must("PUT", "/admin/tenants/a", `{"retention_days": 1}`)
	time.Sleep(6 * time.Second) // A node that is cut off as it starts takes the catalog from any other.
	cutFromCatalog(t, c.Nodes[1], 600)
	well.must("PUT", "/admin/tenants/a", `{"retention_days": 30}`)
	well.must("POST", "/api/v2/write", fmt.Sprint("load x=1 ", time.Now().AddDate(0, 0, -20).UnixNano()))
	const query = "/api/v1/query?query=load_x[40d]&partial_response=false"
	assert.Contains(t, behind.must("GET", query, "").body, `"values"`)

	well.must("PUT", "/admin/tenants/a", `{"retention_days": 10}`)
	assert.NotContains(t, behind.must("GET", query, "").body, `"values"`)
}

// The query stays well within the retention that its node knows.
func TestAQueryWithoutTheCatalogGoesByARetentionThatWasLowered(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	well, behind := team{t, c.Nodes[0].URL, "a"}, team{t, c.Nodes[1].URL, "a"}
	behind.must("POST", "/api/v2/write", fmt.Sprint("load x=1 ", time.Now().AddDate(0, 0, -2).UnixNano()))
	time.Sleep(6 * time.Second) // A node that is cut off as it starts takes the catalog from any other.
	cutFromCatalog(t, c.Nodes[1], 600)
	well.must("PUT", "/admin/tenants/a", `{"retention_days": 1}`)
	assert.NotContains(t, behind.must("GET", "/api/v1/query?query=load_x[3d]&partial_response=false", "").body, `"values"`)
}

// A group is replaced by deleting it and posting it again, while its leader is split from the catalog. The deletion may
// get 503. The sender is shut down once the new definition is accepted, and the split heals if that is refused.
func TestARuleThatIsDeletedAndPostedAgainPagesNobody(t *testing.T) {
	t.Parallel()
	leader, follower, _ := startOnePartition(t)
	hook, f, m := startWebhook(t), &feed{tenant: "a"}, team{t, follower.URL, "a"}
	m.configure(hook.URL, true)
	m.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 5}`)
	f.write(t, m.url)
	team{t, leader.URL, "a"}.must("POST", "/prometheus/config/v1/rules/n", silentRule)
	began := time.Now() // A node that is cut off as it starts takes the catalog from any other.
	feedFor(t, f, m.url, func() bool { return time.Since(began) > 6*time.Second })
	whileFeeding := func(method, body string) int {
		status := make(chan int, 1)
		go func() { status <- m.call(method, "/prometheus/config/v1/rules/n", body).status }()
		feedFor(t, f, m.url, func() bool { return len(status) > 0 })
		return <-status
	}

	cutFromCatalog(t, leader, 600)
	whileFeeding("DELETE", "")
	patientRule := strings.Replace(silentRule, "[5s]", "[1h]", 1)
	if whileFeeding("POST", patientRule) != http.StatusAccepted {
		cutFromCatalog(t, leader, 0)
		feedFor(t, f, m.url, func() bool { return whileFeeding("POST", patientRule) == http.StatusAccepted })
	}
	assert.Never(t, func() bool { return slices.Contains(hook.history(), "firing Silent") }, time.Minute, time.Second, "a page from a replaced rule")
}

// As above, but the tenant is at its share of the catalog, which must keep the deleted group's revision all the same.
func TestARuleThatIsPostedAgainByAFullTenantPagesNobody(t *testing.T) {
	t.Parallel()
	const groups = "/prometheus/config/v1/rules/n"
	leader, follower, _ := startOnePartition(t, "--memory", "256MiB")
	hook, f, m := startWebhook(t), &feed{tenant: "a"}, team{t, follower.URL, "a"}
	patientRule := strings.Replace(silentRule, "[5s]", "[1h]", 1)
	m.configure(hook.URL, true)
	m.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 5}`)
	f.write(t, m.url)
	m.must("POST", groups, patientRule)
	for i, padding := 0, 1000; padding > 0; i++ {
		filler := fmt.Sprintf("{name: g%d%s, interval: 1h, rules: []}", i, strings.Repeat("x", padding))
		if m.call("POST", groups+"-filler", filler).status == http.StatusBadRequest {
			padding /= 2
		}
	}
	// The next edit also applies to the windows within the lateness, so those need their points.
	began := time.Now()
	feedFor(t, f, m.url, func() bool { return time.Since(began) > 8*time.Second })
	whileFeeding := func(method, body string) int {
		status := make(chan int, 1)
		go func() { status <- m.call(method, groups, body).status }()
		feedFor(t, f, m.url, func() bool { return len(status) > 0 })
		return <-status
	}
	feedFor(t, f, m.url, func() bool { return whileFeeding("POST", silentRule) == http.StatusAccepted })

	cutFromCatalog(t, leader, 600)
	whileFeeding("DELETE", "")
	if whileFeeding("POST", patientRule) != http.StatusAccepted {
		cutFromCatalog(t, leader, 0)
		feedFor(t, f, m.url, func() bool { return whileFeeding("POST", patientRule) == http.StatusAccepted })
	}
	assert.Never(t, func() bool { return slices.Contains(hook.history(), "firing Silent") }, time.Minute, time.Second, "a page from a replaced rule")
}
