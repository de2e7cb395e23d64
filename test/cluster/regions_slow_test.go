//go:build slow

package cluster

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// equip gives a tenant rules and a pager, and returns its senders' token.
func equip(a account, hook *webhook) string {
	a.must("PUT", "/admin/tenants/"+a.id, `{"receivers_may_be_private": true, "lateness_seconds": 2, "retry_horizon_seconds": 5}`)
	a.must("POST", "/alertmanager/config", `
alertmanager_config: |
  route: {receiver: hook, group_by: [alertname], group_wait: 0s, group_interval: 1s}
  receivers: [{name: hook, webhook_configs: [{url: "`+hook.URL+`"}]}]`)
	a.must("POST", "/alertmanager/api/v2/silences",
		fmt.Sprintf(`{"matchers": [{"name": "alertname", "value": "Muted"}], "endsAt": %q}`, time.Now().Add(time.Hour).Format(time.RFC3339)))
	return decode[issued](a.t, a.must("POST", "/admin/tokens", fmt.Sprintf(`{"tenant": %q, "scopes": ["write"]}`, a.id))).Token
}

func hostRules() string {
	group := "name: g\ninterval: 1s\nrules:\n- {record: heat, expr: 'max by (host) (last_over_time(hot[2s]))'}\n- {alert: Muted, expr: 'heat{host=\"d\"} > 0'}\n"
	for _, host := range fleetHosts {
		group += fmt.Sprintf("- {alert: Down_%[1]s, expr: 'absent_over_time(up{host=%[1]q}[3s])'}\n", host)
		group += fmt.Sprintf("- {alert: Hot_%[1]s, expr: 'max_over_time(hot{host=%[1]q}[2s]) > 0'}\n", host)
	}
	return group
}

func TestAStandbyTakesOverFromAClusterThatIsKilled(t *testing.T) {
	t.Parallel()
	first, standby, control := startRegion(t, 3, 4), startRegion(t, 3, 8), startRegion(t, 1, 4)
	balancer, link := startSwitch(t, first), startSwitch(t, first)
	old, next, put := account{t, first.Nodes[0].URL, "a"}, account{t, standby.Nodes[0].URL, "a"}, account{t, control.Nodes[0].URL, "a"}
	hook, controlHook := startWebhook(t), startWebhook(t)
	hosts := startFleet(t, map[string]string{balancer.URL: equip(old, hook), put.url: equip(put, controlHook)})
	revoked := issue(t, old.url, "a", "write")
	expect := func(pages ...string) {
		t.Helper()
		for _, h := range []*webhook{controlHook, hook} {
			for _, page := range pages {
				h.await(t, page)
			}
		}
		require.Equal(t, pagesOf(controlHook), pagesOf(hook))
	}
	for _, a := range []account{old, put} {
		eventually(t, func(t *assert.CollectT) {
			heard, _ := a.ask(t, "up", time.Now().Add(-4*time.Second))
			require.Len(t, heard, len(fleetHosts))
		})
		a.must("POST", "/prometheus/config/v1/rules/n", hostRules())
	}
	administering(standby.Nodes[0]).run(t, "follow --from-token "+adminToken+" --from "+link.URL, 0)
	hosts.set(hosts.hot, "a", true)
	hosts.set(hosts.dead, "b", true)
	expect("firing Hot_a", "firing Down_b")
	administering(first.Nodes[0]).run(t, "token revoke "+revoked.ID, 0)
	// A state is copied every third round, and the pager records a notification only after it has been taken.
	for range 6 {
		next.awaitCopied()
	}

	// The first cluster takes points that are never copied, for longer than any rule's range.
	link.to.Store(nil)
	time.Sleep(4 * time.Second)
	uncopied := time.Now()
	old.write(seriesAt(uncopied, 1, "uncopied"))
	first.Kill()
	administering(standby.Nodes[1]).run(t, "promote", 0, "Promoted 1 tenant")
	balancer.to.Store(standby)
	require.Equal(t, http.StatusUnauthorized, post(next.url, upAt(time.Now()), bearer(revoked.Token)...).status)
	_, overGap := next.ask(t, "uncopied", uncopied)
	require.False(t, overGap.Tidemark.Complete)
	require.Contains(t, overGap.Warnings[0], "promoted")
	require.Equal(t, http.StatusConflict, next.call("POST", "/api/v1/admin/tsdb/delete_series?match[]=uncopied", "").status)

	// A host that has not come over may still be writing to the old cluster, and is awaited.
	promoted := time.Now()
	eventually(t, func(t *assert.CollectT) {
		heard, _ := next.ask(t, fmt.Sprintf(`timestamp(up{host="c"}) > %.3f`, float64(promoted.UnixMilli())/1000), time.Now())
		require.Len(t, heard, 1)
	})
	hosts.set(hosts.dead, "c", true)
	hosts.set(hosts.hot, "d", true)
	expect("firing Down_c", "firing Hot_d")
	hosts.set(hosts.hot, "a", false)
	hosts.set(hosts.dead, "b", false)
	expect("resolved Hot_a", "resolved Down_b")

	// The old cluster returns, yields, fills the gap, and follows.
	link.to.Store(first)
	for _, n := range first.Nodes {
		require.NoError(t, n.Start())
	}
	require.NoError(t, first.WaitReady(patiently(t)))
	filled := time.Now()
	next.awaitSame(put, filled, "up[1h]", "hot[1h]")
	got, _ := next.ask(t, "uncopied", uncopied)
	require.Len(t, got, 1)
	_, recorded := next.ask(t, "heat[1h]", filled)
	require.Contains(t, fmt.Sprint(recorded.Warnings), "rules may have recorded heat")
	require.Contains(t, post(old.url, upAt(time.Now()), bearer(adminToken, "X-Scope-OrgID", "a")...).body, "standby for tenant a")
	administering(first.Nodes[0]).run(t, "follow --from-token "+adminToken+" --from "+next.url, 0)
	old.awaitSame(put, time.Now(), "up[1h]", "hot[1h]")
	require.Equal(t, []string{"firing Down_b", "firing Down_c", "firing Hot_a", "firing Hot_d", "resolved Down_b", "resolved Hot_a"}, pagesOf(hook))
}

func TestAStandbyCatchesUpAfterACutThatOutlastsTheLog(t *testing.T) {
	t.Parallel()
	first, standby := startRegion(t, 3, 8, "--block-duration", "2s"), startRegion(t, 3, 4)
	link := startSwitch(t, first)
	from, to := account{t, startSwitch(t, first).URL, "a"}, account{t, standby.Nodes[1].URL, "a"}
	from.must("PUT", "/admin/tenants/a", `{"partitions": 2, "lateness_seconds": 1, "retry_horizon_seconds": 2}`)
	deleteSome := func(host int) {
		at := time.Now().Add(-time.Minute)
		from.write(seriesAt(at, 1, "load", "host", fmt.Sprint(host)))
		from.must("POST", fmt.Sprintf(`/api/v1/admin/tsdb/delete_series?match[]=load{host="%d"}`, host), "")
		from.write(seriesAt(at, 2, "load", "host", fmt.Sprint(host)))
	}
	// Once the standby says so, it has all, and need not be asked again.
	requireCopied := func() {
		to.awaitCopied()
		for now, i := time.Now(), 0; i < len(everything); i++ {
			want, _ := from.ask(t, everything[i], now)
			got, _ := to.ask(t, everything[i], now)
			require.Equal(t, want, got, everything[i])
		}
	}
	// The history, and then the taps.
	writeEverything(from, time.Now())
	tidy, tidied := account{t, from.url, "tidy"}, time.Now().Add(-time.Minute)
	tidy.write(seriesAt(tidied, 1, "kept"), seriesAt(tidied, 1, "gone"))
	from.must("PUT", "/api/v1/dashboards/old", `{"title": "Old", "panels": []}`)
	administering(standby.Nodes[0]).run(t, "follow --from-token "+adminToken+" --from "+link.URL, 0)
	to.awaitCopied()
	writeEverything(from, time.Now())
	deleteSome(1)
	to.awaitSame(from, time.Now(), everything...)
	account{t, to.url, "tidy"}.awaitSame(tidy, tidied, "gone")

	link.to.Store(nil)
	time.Sleep(time.Second) // An answer may be under way.
	writeEverything(from, time.Now())
	deleteSome(2)
	// These are more than the catalog keeps for a standby, so the first is forgotten.
	for _, metric := range []string{"gone", "other", "another"} {
		tidy.must("POST", "/api/v1/admin/tsdb/delete_series", fmt.Sprintf(`match[]=%s{id!="%s"}`, metric, strings.Repeat("x", 24<<10)),
			"Content-Type", "application/x-www-form-urlencoded")
	}
	from.must("PUT", "/admin/tenants/a", `{"partitions": 8}`)
	from.must("PUT", "/api/v1/dashboards/new", `{"title": "New", "panels": []}`)
	from.must("DELETE", "/api/v1/dashboards/old", "")
	account{t, from.url, "newcomer"}.write(seriesAt(time.Now().Add(-time.Minute), 1, "up"))
	// A backup has each partition take a snapshot, and a restart leaves nothing else of the log or the taps.
	eventually(t, func(t *assert.CollectT) {
		require.Regexp(t, regexp.MustCompile("\ntidemark_shard_blocks [1-9]"), from.call("GET", "/metrics", "").body)
	})
	administering(first.Nodes[0]).run(t, "backup "+t.TempDir()+"/backup", 0)
	first.Stop()
	for _, n := range first.Nodes {
		require.NoError(t, n.Start())
	}
	require.NoError(t, first.WaitReady(patiently(t)))
	cut := time.Now()
	writeEverything(from, cut)
	for _, a := range []account{to, {t, to.url, "newcomer"}} {
		_, short := a.ask(t, "load", cut)
		require.False(t, short.Tidemark.Complete)
	}
	eventually(t, func(t *assert.CollectT) {
		_, short := to.ask(t, "backfilled[1d]", cut.Add(-time.Hour))
		require.True(t, slices.ContainsFunc(short.Warnings, regexp.MustCompile("lacks any backfill").MatchString), short.Warnings)
	})

	link.to.Store(first)
	requireCopied()
	account{t, to.url, "tidy"}.awaitSame(tidy, tidied, `{__name__=~"kept|gone"}`)
	account{t, to.url, "newcomer"}.awaitSame(account{t, from.url, "newcomer"}, cut.Add(-time.Minute).Add(time.Second), "up")
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, from.call("GET", "/api/v1/dashboards", "").body, to.call("GET", "/api/v1/dashboards", "").body)
	})

	first.Nodes[1].Kill()
	standby.Nodes[0].Kill()
	writeEverything(from, time.Now())
	requireCopied()
}
