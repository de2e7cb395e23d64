package cluster

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// W2400: a standby follows the senders' address, and a takeover points that address at the standby.
func TestAnOldClusterYieldsAtAnotherAddress(t *testing.T) {
	t.Parallel()
	first, standby := startRegion(t, 1, 4), startRegion(t, 1, 4)
	balancer, sh := startSwitch(t, first), administering(standby.Nodes[0])
	from, to := account{t, first.Nodes[0].URL, "a"}, account{t, standby.Nodes[0].URL, "a"}
	at := time.Now().Add(-time.Minute)
	follow := "follow --from-token " + adminToken + " --from "
	from.write(seriesAt(at, 1, "up"))
	sh.run(t, follow+balancer.URL, 0, "Following all tenants")
	to.awaitSame(from, at, "up")

	balancer.to.Store(standby)
	sh.run(t, "promote", 0)
	last := time.Now()
	from.write(seriesAt(last, 1, "uncopied"))

	sh.run(t, follow+from.url, 0, "follows nothing new")
	account{t, to.url, "new"}.write(seriesAt(time.Now(), 1, "up"))
	eventually(t, func(t *assert.CollectT) {
		got, _ := to.ask(t, "uncopied", last.Add(time.Second))
		require.Len(t, got, 1)
	})
	refused := post(from.url, upAt(time.Now()), bearer(adminToken, "X-Scope-OrgID", "a")...)
	require.Contains(t, refused.body, "standby for tenant a")
}

// W2050: an operator gives the old cluster's address once more, or after that cluster has been reached all the same.
func TestFollowingAClusterThatHasYieldedShutsOutNoNewTenant(t *testing.T) {
	t.Parallel()
	first, standby := startRegion(t, 1, 4), startRegion(t, 1, 4)
	sh := administering(standby.Nodes[0])
	from, to := account{t, first.Nodes[0].URL, "a"}, account{t, standby.Nodes[0].URL, "a"}
	at := time.Now().Add(-time.Minute)
	follow := "follow --from-token " + adminToken + " --from " + from.url
	from.write(seriesAt(at, 1, "up"))
	sh.run(t, follow, 0, "Following all tenants")
	to.awaitSame(from, at, "up")
	sh.run(t, "promote", 0)

	// It is asked again and again: before the yield, until the gap is filled, and after that.
	request := `{"from": "` + from.url + `", "token": "` + adminToken + `"}`
	for end := time.Now().Add(waitLimit); ; time.Sleep(200 * time.Millisecond) {
		a := call("PUT", to.url+"/admin/standby", request, bearer(adminToken)...)
		if a.status != http.StatusOK {
			require.Contains(t, a.body, "has already yielded")
			break
		}
		require.Contains(t, a.body, `"address_only":true`)
		require.True(t, time.Now().Before(end), "the takeover has not ended")
	}
	account{t, to.url, "new"}.write(seriesAt(time.Now(), 1, "up"))
}

func TestFollowingRefusesWrongInputAndAStandbyRefusesEdits(t *testing.T) {
	t.Parallel()
	first, standby := startRegion(t, 1, 4), startRegion(t, 1, 8)
	link, sh := startSwitch(t, first), administering(standby.Nodes[0])
	from, to := account{t, link.URL, "a"}, account{t, standby.Nodes[0].URL, "a"}
	at := time.Now().Add(-time.Minute)
	from.write(seriesAt(at, 1, "up"))
	account{t, from.url, "both"}.write(seriesAt(at, 1, "up"))
	account{t, to.url, "both"}.write(seriesAt(at, 2, "up"))
	to.must("PUT", "/admin/tenants/_default", `{"retention_days": 1}`)
	follow := "follow --from-token " + adminToken + " --from "

	sh.run(t, follow+to.url, 1, "this very cluster")
	sh.run(t, follow+link.URL, 1, "both clusters have tenant both")
	sh.run(t, follow+link.URL+" --tenant nobody", 1, "has no tenant")
	sh.run(t, "follow --tenant a --from-token wrong --from "+link.URL, 1, "--from-token")
	sh.run(t, "follow", 2, "--from")
	sh.run(t, "promote", 1, "no standby")
	sh.run(t, "promote --tenant both", 1, "no standby for tenant both")
	require.Empty(t, decode[standbyStatus](t, to.call("GET", "/admin/standby", "")).From)

	sh.run(t, follow+link.URL+" --tenant a", 0, "Following a")
	to.awaitSame(from, at, "up")
	require.Contains(t, to.must("GET", "/admin/tenants/a", "").body, `"retention_days":15`)
	sh.run(t, "status", 0, "is a standby of "+link.URL+" for 1 tenant")
	require.Contains(t, to.must("GET", "/metrics", "").body, "\ntidemark_standby_lag_seconds ")
	require.NotContains(t, to.must("GET", "/admin/backup/catalog", "").body, adminToken)
	_, beyond := to.ask(t, "up", time.Now())
	require.False(t, beyond.Tidemark.Complete)
	require.Contains(t, beyond.Warnings[0], "standby")

	for _, refused := range []answer{
		post(to.url, upAt(time.Now()), bearer(adminToken, "X-Scope-OrgID", "a")...),
		to.call("POST", "/prometheus/config/v1/rules/n", `{name: g, rules: [{alert: A, expr: up}]}`),
		to.call("PUT", "/api/v1/dashboards/d", `{"title": "D", "panels": []}`),
		to.call("POST", "/api/v1/admin/tsdb/delete_series?match[]=up", ""),
	} {
		require.Equal(t, http.StatusServiceUnavailable, refused.status, refused.body)
		require.Contains(t, refused.body, "standby for tenant a")
	}
	sh.run(t, "tenant set a max_series=1", 1, "standby for tenant a")
	account{t, to.url, "both"}.write(seriesAt(time.Now(), 2, "up"))

	// Another cluster comes to answer at that address, and has no such tenant.
	link.to.Store(standby)
	eventually(t, func(t *assert.CollectT) { sh.run(t, "status", 3, "another cluster answers") })
	got, _ := to.ask(t, "up", at)
	require.Len(t, got, 1)

	link.to.Store(first)
	sh.run(t, "follow --stop", 0, "Stopped")
	from.write(seriesAt(at, 1, "later"))
	sh.run(t, follow+link.URL+" --tenant a", 0)
	to.awaitSame(from, at, "later")
	from.must("DELETE", "/admin/tenants/a", "")
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusNotFound, to.call("GET", "/admin/tenants/a", "").status)
	})
}
