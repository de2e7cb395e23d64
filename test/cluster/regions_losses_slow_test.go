//go:build slow

package cluster

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// E191.
func TestAnOldClusterThatHasLostTheGapsPointsLeavesAMark(t *testing.T) {
	t.Parallel()
	r, at := linkRegions(t, startRegion(t, 3, 2), startRegion(t, 1, 2)), time.Now()
	r.follow()
	r.cut()
	left := r.first.Nodes[2]
	left.Stop()
	r.old.write(seriesAt(at, 1, "lost"))
	r.first.Kill()
	r.nextShell.run(t, "promote", 0)
	recoverAndStart(t, r.first.Nodes[:2], r.first.Nodes[2:])
	r.heal()
	// The recovery has put the standby's token in doubt.
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, r.next.call("GET", "/admin/standby", "").body, "refuses this cluster's token")
	})
	eventually(t, func(t *assert.CollectT) {
		r.nextShell.run(t, "follow --from-token "+adminToken+" --from "+left.URL, 0)
	})
	r.next.awaitFilled()
	_, got := r.next.ask(t, "lost", at)
	require.False(t, got.Tidemark.Complete)
	require.Contains(t, got.Warnings[0], "recovery")
}

// E193: a shard takes 64 deletions at a time, and the standby began again with the first.
func TestAStandbyCatchesUpWithManyDeletions(t *testing.T) {
	t.Parallel()
	const deletions = 70
	r := linkRegions(t, startRegion(t, 1, 1, "--block-duration", "2s"), startRegion(t, 1, 1, "--block-duration", "2s"))
	at := time.Now().Add(-time.Minute)
	for i := range deletions + 1 {
		r.old.write(seriesAt(at, 1, "visits", "user", fmt.Sprint(i)))
	}
	r.follow()
	r.cut()
	for i := range deletions {
		r.old.must("POST", fmt.Sprintf(`/api/v1/admin/tsdb/delete_series?match[]=visits{user="%d"}`, i), "")
	}
	r.heal()
	r.next.awaitCopied()
	got, _ := r.next.ask(t, "visits", at)
	require.Len(t, got, 1)
}

// E194. The tenant is in the share that also copies the tokens of names without a tenant.
func TestATokenForTheNameOfADeletedTenantOutlivesTheCopy(t *testing.T) {
	t.Parallel()
	r := startTwoRegions(t)
	from, to := account{t, r.old.url, "chat"}, account{t, r.next.url, "chat"}
	from.write(seriesAt(time.Now(), 1, "up"))
	former := issue(t, from.url, from.id, "read")
	r.follow()
	to.awaitCopied()
	r.cut()
	from.must("DELETE", "/admin/tenants/chat", "")
	token := issue(t, from.url, from.id, "read")
	r.heal()
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusNotFound, to.call("GET", "/admin/tenants/chat", "").status)
		require.Equal(t, http.StatusOK, to.readsWith(token))
	})
	require.Equal(t, http.StatusUnauthorized, to.readsWith(former))
}

// E195, E199.
func TestNeitherDeletingACopyNorATakeoverResolvesAFiringAlert(t *testing.T) {
	t.Parallel()
	const groups = 8
	url, heard := startListeningAlertmanager(t)
	r := linkRegions(t, startRegion(t, 1, 4, "--alertmanager", url), startRegion(t, 1, 4, "--alertmanager", url))
	for i := range groups {
		r.old.must("POST", "/prometheus/config/v1/rules/n", fmt.Sprintf(`{name: g%d, interval: 1s, rules: [{alert: A%[1]d, expr: "vector(1)"}]}`, i))
	}
	eventually(t, func(t *assert.CollectT) { require.Len(t, heard(), groups) })
	copyAlerts := func() {
		r.follow()
		eventually(t, func(t *assert.CollectT) {
			require.Equal(t, groups, strings.Count(r.next.call("GET", "/api/v1/alerts", "").body, `"firing"`))
		})
	}
	copyAlerts()
	r.nextShell.run(t, "follow --stop", 0)
	r.next.must("DELETE", "/admin/tenants/a", "")
	require.NotContains(t, fmt.Sprint(heard()), "resolved")

	copyAlerts()
	r.nextShell.run(t, "promote", 0)
	r.next.write(seriesAt(time.Now(), 1, "up"))
	r.next.awaitFilled()
	// The old cluster's pages have been dealt with once a later one has come and gone.
	r.next.must("POST", "/prometheus/config/v1/rules/later", `{name: g, interval: 1s, rules: [{alert: Later, expr: "vector(1)"}]}`)
	eventually(t, func(t *assert.CollectT) { require.Contains(t, heard(), "firing Later") })
	r.next.must("DELETE", "/prometheus/config/v1/rules/later", "")
	eventually(t, func(t *assert.CollectT) { require.Contains(t, heard(), "resolved Later") })
	require.NotContains(t, fmt.Sprint(heard()), "resolved A")
}

// E650.
func TestAnAlertThatOnlyTheOldClusterHasResolvedPagesAgain(t *testing.T) {
	t.Parallel()
	r, hook := startTwoRegions(t), startWebhook(t)
	equip(r.old, hook)
	for _, name := range []string{"Resolved", "Kept"} {
		r.old.must("POST", "/prometheus/config/v1/rules/"+name, `{name: g, interval: 1s, rules: [{alert: `+name+`, expr: "vector(1)"}]}`)
		hook.await(t, "firing "+name)
	}
	r.follow()
	// A state is copied every third round, and the pager records a notification only after it has been taken.
	for range 6 {
		r.next.awaitCopied()
	}
	r.cut()
	r.nextShell.run(t, "promote", 0)
	r.next.write(seriesAt(time.Now(), 1, "up"))
	r.old.must("DELETE", "/prometheus/config/v1/rules/Resolved", "")
	hook.await(t, "resolved Resolved")
	r.old.must("POST", "/prometheus/config/v1/rules/Later", `{name: g, interval: 1s, rules: [{alert: Later, expr: "vector(1)"}]}`)
	hook.await(t, "firing Later")
	r.heal()
	eventually(t, func(t *assert.CollectT) { require.ElementsMatch(t, []string{"Resolved", "Kept"}, openPagesOf(hook)) })
	require.Equal(t, 1, strings.Count(fmt.Sprint(hook.history()), "firing Kept"))
}

// E204.
func TestATenantThatIsDeletedAfterATakeoverEndsInTheOldClusterToo(t *testing.T) {
	t.Parallel()
	r := startTwoRegions(t)
	token := issue(t, r.old.url, "a", "read")
	r.follow()
	r.cut()
	r.nextShell.run(t, "promote", 0)
	r.next.must("DELETE", "/admin/tenants/a", "")
	r.heal()
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, post(r.old.url, upAt(time.Now()), bearer(adminToken, "X-Scope-OrgID", "a")...).body, "standby for tenant a")
		require.Equal(t, http.StatusUnauthorized, r.old.readsWith(token))
	})
	r.oldShell.run(t, "follow --from-token "+adminToken+" --from "+r.next.url, 0)
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusNotFound, r.old.call("GET", "/admin/tenants/a", "").status)
	})
}

// E506. The oracle of two regions has the settings, rules, tokens and deletions of series.
func TestATakeoverKeepsTheSilencesAndDashboardsThatWereNotCopied(t *testing.T) {
	t.Parallel()
	r := startTwoRegions(t)
	r.follow()
	r.cut()
	equip(r.old, startWebhook(t))
	for _, id := range []string{"old", "both"} {
		r.old.must("PUT", "/api/v1/dashboards/"+id, `{"title": "Of the old", "panels": []}`)
	}
	r.nextShell.run(t, "promote", 0)
	r.next.must("PUT", "/api/v1/dashboards/both", `{"title": "Of the new", "panels": []}`)
	r.old.must("POST", "/alertmanager/api/v2/silences",
		fmt.Sprintf(`{"matchers": [{"name": "alertname", "value": "Quieted"}], "endsAt": %q}`, time.Now().Add(time.Hour).Format(time.RFC3339)))
	r.heal()
	r.next.awaitFilled()
	require.Contains(t, r.next.must("GET", "/api/v1/dashboards/old", "").body, "Of the old")
	require.Contains(t, r.next.must("GET", "/api/v1/dashboards/both", "").body, "Of the new")
	silences := r.next.must("GET", "/alertmanager/api/v2/silences", "").body
	require.Contains(t, silences, "Muted")
	require.NotContains(t, silences, "Quieted")
}

func TestATakeoverKeepsTheDeletionOfADashboard(t *testing.T) {
	t.Parallel()
	r := startTwoRegions(t)
	save := func(a account, id, title string) {
		a.must("PUT", "/api/v1/dashboards/"+id, fmt.Sprintf(`{"title": %q, "panels": []}`, title))
	}
	ids := []string{"deleted", "deleted-and-saved-here", "saved-and-deleted-here", "deleted-later", "saved-later"}
	for _, id := range ids {
		save(r.old, id, "Copied")
	}
	r.follow()
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, len(ids), strings.Count(r.next.call("GET", "/api/v1/dashboards", "").body, "Copied"))
	})
	r.cut()
	r.old.must("DELETE", "/api/v1/dashboards/deleted", "")
	r.old.must("DELETE", "/api/v1/dashboards/deleted-and-saved-here", "")
	save(r.old, "saved-and-deleted-here", "Of the old")
	r.nextShell.run(t, "promote", 0)
	save(r.next, "deleted-and-saved-here", "Of the new")
	r.next.must("DELETE", "/api/v1/dashboards/saved-and-deleted-here", "")
	r.old.must("DELETE", "/api/v1/dashboards/deleted-later", "")
	save(r.old, "saved-later", "Of the old")
	r.heal()
	r.next.awaitFilled()
	titles := map[string]string{}
	for _, d := range decode[struct{ Data []struct{ ID, Title string } }](t, r.next.must("GET", "/api/v1/dashboards", "")).Data {
		titles[d.ID] = d.Title
	}
	require.Equal(t, map[string]string{"deleted-and-saved-here": "Of the new", "deleted-later": "Copied", "saved-later": "Of the old"}, titles)
}

func TestATakeoverKeepsARuleGroupThatTheOldClusterTookAfterThePromotion(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "E506", "the group is gone") {
		return
	}
	r := startTwoRegions(t)
	r.follow()
	r.cut()
	r.nextShell.run(t, "promote", 0)
	r.old.must("POST", "/prometheus/config/v1/rules/n", `{name: late, rules: [{alert: A, expr: "vector(1)"}]}`)
	r.heal()
	r.next.awaitFilled()
	require.Contains(t, r.next.must("GET", "/prometheus/config/v1/rules", "").body, "late", "the group is gone")
}

func TestRevokingWhoeverMadeTheLinkLetsTheTakeoverEnd(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "G253", "the gap stays") {
		return
	}
	r := startTwoRegions(t)
	maker := decode[issued](t, r.old.must("POST", "/admin/tokens", `{"scopes": ["admin"]}`))
	r.nextShell.run(t, "follow --from-token "+maker.Token+" --from "+r.linkURL, 0)
	r.next.awaitCopied()
	eventually(t, func(t *assert.CollectT) { require.Contains(t, r.next.call("GET", "/admin/tokens", "").body, maker.ID) })
	r.cut()
	r.nextShell.run(t, "promote", 0)
	r.next.must("DELETE", "/admin/tokens/"+maker.ID, "")
	r.heal()
	var status string
	eventually(t, func(t *assert.CollectT) {
		status = r.next.call("GET", "/admin/standby", "").body
		require.Regexp(t, `"tenants":\[\]|refuses this cluster's token`, status)
	})
	require.Contains(t, status, `"tenants":[]`, "the gap stays")
}

// G240.
func TestAnInheritedDeletionSparesWhatTheNewClusterHasAcknowledged(t *testing.T) {
	t.Parallel()
	r, at := startTwoRegions(t), time.Now().Add(-time.Minute)
	r.old.write(seriesAt(at.Add(-time.Minute), 1, "price"), seriesAt(at, 1, "other"))
	r.follow()
	r.cut()
	r.old.must("POST", "/api/v1/admin/tsdb/delete_series?match[]=price", "")
	r.nextShell.run(t, "promote", 0)
	r.next.write(seriesAt(at, 2, "price"))
	r.heal()
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, r.next.call("GET", "/admin/standby", "").body, "could not all be repeated")
	})
	got, answer := r.next.ask(t, "count_over_time(price[1h]) == 1 and price == 2", time.Now())
	require.Len(t, got, 1)
	require.False(t, answer.Tidemark.Complete)
}

// G252.
func TestRevocationsAreInheritedAlsoOnceTheLossIsAccepted(t *testing.T) {
	t.Parallel()
	r := startTwoRegions(t)
	ofNoTenant := issue(t, r.old.url, "unborn", "read")
	r.follow()
	eventually(t, func(t *assert.CollectT) { require.Equal(t, http.StatusOK, r.next.readsWith(ofNoTenant)) })
	r.cut()
	r.old.must("DELETE", "/admin/tokens/"+ofNoTenant.ID, "")
	r.nextShell.run(t, "promote", 0)
	r.nextShell.run(t, fmt.Sprint("tenant set _default loss_accepted_until=", time.Now().Unix()), 0)
	time.Sleep(2 * time.Second) // The link is to have looked at that.
	r.heal()
	eventually(t, func(t *assert.CollectT) { require.Equal(t, http.StatusUnauthorized, r.next.readsWith(ofNoTenant)) })
}

// G248.
func TestABackupOfAStandbyThatIsCutOffIsMarkedUpToItsOwnTime(t *testing.T) {
	t.Parallel()
	r, backup := startTwoRegions(t), t.TempDir()+"/backup"
	r.old.write(seriesAt(time.Now(), 1, "up"))
	r.follow()
	r.cut()
	time.Sleep(3 * time.Second)
	began := time.Now().Unix()
	r.nextShell.run(t, "backup "+backup, 0)
	target := startRegion(t, 1, 2).Nodes[0]
	administering(target).run(t, "restore "+backup, 0)
	restored := decode[struct {
		LossAt int64 `json:"restored_loss_at"`
	}](t, account{t, target.URL, "a"}.must("GET", "/admin/tenants/a", ""))
	require.GreaterOrEqual(t, restored.LossAt, began)
}

// E207, E524.
func TestANodeThatMissesAPromotionAcknowledgesNothingAfterTheGap(t *testing.T) {
	t.Parallel()
	r := linkRegions(t, startRegion(t, 3, 2), startRegion(t, 1, 2))
	paused := r.first.Nodes[2]
	account{t, paused.URL, "a"}.write(seriesAt(time.Now(), 1, "late"))
	r.nextShell.run(t, "follow --from-token "+adminToken+" --from "+r.old.url, 0)
	r.next.awaitCopied()
	paused.Pause()
	r.nextShell.run(t, "promote", 0)
	r.next.awaitFilled()
	var senders sync.WaitGroup
	for i := range 8 {
		senders.Go(func() {
			got := post(paused.URL, remoteWrite(seriesAt(time.Now().Add(time.Duration(i)*time.Second), 1, "late")), bearer(adminToken, "X-Scope-OrgID", "a")...)
			assert.NotEqual(t, 2, got.status/100)
		})
	}
	time.Sleep(time.Second) // The requests are to be waiting when it wakes.
	paused.Resume()
	senders.Wait()
}

// E192.
func TestTheGapIsNotFilledWithWhatTheOldClustersRulesMadeOfIt(t *testing.T) {
	t.Parallel()
	r := startTwoRegions(t)
	r.old.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1h, rules: [{record: hourly, expr: "vector(1)"}]}`)
	r.old.must("POST", "/prometheus/config/v1/rules/n", `{name: h, interval: 1s, rules: [{record: trouble, expr: "seen_by_old"}]}`)
	r.follow()
	r.cut()
	r.nextShell.run(t, "promote", 0)
	r.next.write(seriesAt(time.Now(), 1, "up"))
	at := time.Now()
	r.old.write(seriesAt(at, 1, "seen_by_old"), seriesAt(at, 1, "hourly", "from", "a sender"))
	var recordedAt time.Time
	eventually(t, func(t *assert.CollectT) {
		recordedAt = time.Now()
		got, _ := r.old.ask(t, "trouble", recordedAt)
		require.NotEmpty(t, got)
	})
	// The promoted cluster evaluates that time without the point.
	r.next.must("POST", "/prometheus/config/v1/rules/n", `{name: h, interval: 1s, rules: [{record: trouble, expr: "seen_by_old"}, {record: clock, expr: "vector(time())"}]}`)
	eventually(t, func(t *assert.CollectT) {
		got, _ := r.next.ask(t, fmt.Sprintf("clock > %d", recordedAt.Unix()+2), time.Now())
		require.NotEmpty(t, got)
	})
	r.heal()
	r.next.awaitFilled()
	got, _ := r.next.ask(t, `{__name__=~"seen_by_old|hourly"}`, recordedAt)
	require.GreaterOrEqual(t, len(got), 2, "what senders wrote is filled in, whatever its name")
	got, _ = r.next.ask(t, "trouble", recordedAt)
	require.Empty(t, got)
}

// E522.
func TestAStandbyKeepsNoAdministratorsToken(t *testing.T) {
	t.Parallel()
	standby := startRegion(t, 1, 2)
	r := linkRegions(t, startRegion(t, 1, 2), standby)
	admin := decode[issued](t, r.old.must("POST", "/admin/tokens", `{"scopes": ["admin"], "expires_in": "1d"}`))
	for _, token := range []string{adminToken, admin.Token, admin.Token} {
		r.nextShell.run(t, "follow --from-token "+token+" --from "+r.old.url, 0)
		r.next.awaitCopied()
	}
	require.Equal(t, 1, strings.Count(r.old.must("GET", "/admin/tokens", "").body, `"scopes":["standby"]`))
	standby.Stop()
	require.NoError(t, filepath.WalkDir(standby.Nodes[0].Data, func(path string, entry os.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			data, _ := os.ReadFile(path)
			assert.False(t, strings.Contains(string(data), admin.Token), path)
		}
		return err
	}))
}

// E255, and for E203, E253 and E254 a copy in many slices and pages. The standby has no room for all of one tenant's series.
func TestATenantThatDoesNotFitHoldsUpNoOtherAtAStandby(t *testing.T) {
	t.Parallel()
	start := func(memory string) *localcluster.Cluster {
		args := func(int) []string { return []string{"--admin-token", adminToken, "--memory", memory} }
		return clustertest.Start(t, localcluster.Config{Binary: clustertest.Build(t), Nodes: 1, Partitions: 1, Args: args})
	}
	r, at := linkRegions(t, start("2GiB"), start("256MiB")), time.Now()
	r.old.must("PUT", "/admin/tenants/a", `{"max_series": 0, "max_new_series_per_second": 0, "max_points_per_second": 0}`)
	mint := func(from, to int) {
		for ; from < to; from += 10_000 {
			var series []prompb.TimeSeries
			for i := range 10_000 {
				series = append(series, seriesAt(at, 1, "burst", "id", fmt.Sprint(from+i, strings.Repeat("x", 100))))
			}
			r.old.write(series...)
		}
	}
	mint(0, 30_000)
	r.follow()
	r.next.awaitSame(r.old, at, "count(burst)")

	// Some of these are in its share.
	writeQuietly := func() {
		for i := range 32 {
			account{t, r.old.url, fmt.Sprint("quiet", i)}.write(seriesAt(time.Now(), 1, "up"))
		}
		for i := range 32 {
			account{t, r.next.url, fmt.Sprint("quiet", i)}.awaitCopied()
		}
	}
	writeQuietly()
	mint(30_000, 800_000)
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, r.next.call("GET", "/admin/standby", "").body, "cannot store the points of tenant a")
	})
	writeQuietly()
}

func TestAFollowedClustersAdministratorEndsWithWhoeverRanFollow(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "G440", "the other cluster's token still works") {
		return
	}
	r := startTwoRegions(t)
	theirs := decode[issued](t, r.old.must("POST", "/admin/tokens", `{"scopes": ["admin"]}`))
	leaked := decode[issued](t, r.next.must("POST", "/admin/tokens", `{"scopes": ["admin"]}`))
	r.nextShell.run(t, "follow --token "+leaked.Token+" --from-token "+adminToken+" --from "+r.linkURL, 0)
	status := func() int { return call("GET", r.next.url+"/admin/standby", "", bearer(theirs.Token)...).status }
	eventually(t, func(t *assert.CollectT) { require.Equal(t, http.StatusOK, status()) })
	r.next.must("DELETE", "/admin/tokens/"+leaked.ID, "")
	require.NotEqual(t, http.StatusOK, status(), "the other cluster's token still works")
}
