//go:build slow

package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// twoRegions are two single nodes with the tenant a, and the link by which the second reaches the first.
type twoRegions struct {
	old, next           account
	oldShell, nextShell shell
	first               *localcluster.Cluster
	linkURL             string
	cut, heal           func()
	// follow is link, and waits for the copy.
	link, follow func()
}

func startTwoRegions(t *testing.T) twoRegions {
	return linkRegions(t, startRegion(t, 1, 2), startRegion(t, 1, 4))
}

func linkRegions(t *testing.T, first, standby *localcluster.Cluster) twoRegions {
	link := startSwitch(t, first)
	r := twoRegions{
		old: account{t, first.Nodes[0].URL, "a"}, next: account{t, standby.Nodes[0].URL, "a"},
		oldShell: administering(first.Nodes[0]), nextShell: administering(standby.Nodes[0]),
		first: first, linkURL: link.URL, heal: func() { link.to.Store(first) },
	}
	r.cut = func() {
		link.to.Store(nil)
		eventually(t, func(t *assert.CollectT) {
			require.Contains(t, r.next.call("GET", "/admin/standby", "").body, "does not answer")
		})
	}
	r.link = func() { r.nextShell.run(t, "follow --from-token "+adminToken+" --from "+link.URL, 0) }
	r.follow = func() {
		r.link()
		r.next.awaitCopied()
	}
	r.old.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 1, "retry_horizon_seconds": 2}`)
	return r
}

func (a account) readRemotely(metric string, until time.Time) answer {
	q := &prompb.Query{EndTimestampMs: until.UnixMilli(), Matchers: []*prompb.LabelMatcher{{Name: "__name__", Value: metric}}}
	body, _ := (&prompb.ReadRequest{Queries: []*prompb.Query{q}}).Marshal()
	return a.call("POST", "/api/v1/read", string(snappy.Encode(nil, body)))
}

func (a account) awaitFilled() {
	a.t.Helper()
	eventually(a.t, func(t *assert.CollectT) {
		require.Empty(t, decode[standbyStatus](t, a.call("GET", "/admin/standby", "")).Tenants)
	})
}

func TestEveryWayToReadAStandbySaysWhatItLacks(t *testing.T) {
	t.Parallel()
	r, past := startTwoRegions(t), time.Now().Add(-time.Hour)
	r.old.write(seriesAt(past, 1, "up", "host", "a"))
	equip(r.old, startWebhook(t))
	r.old.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [{alert: A, expr: "late > 0"}]}`)
	r.follow()
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusOK, r.next.readRemotely("up", past).status)
		require.Equal(t, http.StatusOK, r.next.call("GET", "/alertmanager/api/v2/silences", "").status)
	})

	r.cut()
	r.old.write(seriesAt(past, 1, "up", "host", "b"))
	eventually(t, func(t *assert.CollectT) {
		_, got := r.next.ask(t, "up", past)
		require.Contains(t, fmt.Sprint(got.Warnings), "lacks any backfill")
	})
	for _, path := range []string{
		"query?query=up", "series?match[]=up", "labels", "label/host/values", "status/tsdb", "metadata", "query_exemplars?query=up",
		"alerts", "rules", "alerts/history", fmt.Sprint("alerts/history?start=0&end=", past.Unix()), "hosts",
	} {
		got := r.next.call("GET", "/api/v1/"+path, "")
		assert.Contains(t, got.body, `"complete":false`, path)
		assert.Contains(t, got.body, "standby", path)
	}
	for _, got := range []answer{
		r.next.readRemotely("up", past), r.next.call("GET", "/alertmanager/api/v2/alerts", ""), r.next.call("GET", "/alertmanager/api/v2/silences", ""),
	} {
		assert.Equal(t, http.StatusServiceUnavailable, got.status)
		assert.Contains(t, got.body, "standby")
	}
	type marked struct{ Watermark float64 }
	asOf := decode[standbyStatus](t, r.next.call("GET", "/admin/standby", "")).Tenants[0].AsOf
	assert.LessOrEqual(t, decode[marked](t, r.next.call("GET", "/api/v1/watermark", "")).Watermark, asOf)
	for _, path := range []string{fmt.Sprint("query?query=up&time=", past.Unix()), "query?query=1", "metadata", "alerts"} {
		assert.LessOrEqual(t, decode[struct{ Tidemark marked }](t, r.next.call("GET", "/api/v1/"+path, "")).Tidemark.Watermark, asOf, path)
	}

	r.nextShell.run(t, "promote", 0)
	assert.Equal(t, http.StatusServiceUnavailable, r.next.readRemotely("up", past).status)
	assert.Equal(t, http.StatusOK, r.next.call("GET", "/alertmanager/api/v2/silences", "").status)
	r.nextShell.run(t, fmt.Sprint("tenant set _default loss_accepted_until=", time.Now().Unix()), 0)
	assert.Equal(t, http.StatusOK, r.next.readRemotely("up", past).status)
	assert.Contains(t, r.next.call("GET", "/api/v1/alerts/history?start=0", "").body, "notifications")
}

func TestRecordsThatReadAPromotionsGapAreMarkedInBothClusters(t *testing.T) {
	t.Parallel()
	r := startTwoRegions(t)
	r.old.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [
		{record: "sold:1h", expr: "sum(sum_over_time(sold[1h])) or vector(0)"}, {record: doubled, expr: "2 * sold:1h"}]}`)
	r.follow()
	r.cut()
	r.old.write(seriesAt(time.Now(), 5, "sold"))
	r.nextShell.run(t, "promote", 0)
	// Each takes a part of one time's deltas, and one half of a pair.
	at := time.Now()
	for i, a := range []account{r.old, r.next} {
		a.export(order(i+1, at))
		a.export(order(3, at))
		a.write(seriesAt(at, float64(i), "paired", "__replica__", fmt.Sprint(i)))
	}
	// The hour that the rule reads still has the gap when the wait for the senders is over.
	short := time.Now().Add(5 * time.Second)
	eventually(t, func(t *assert.CollectT) {
		got, _ := r.next.ask(t, fmt.Sprintf("timestamp(doubled) > %d", short.Unix()+1), time.Now())
		require.Len(t, got, 1)
	})
	requireMarked := func(a account) {
		t.Helper()
		for _, expr := range []string{`sold:1h[1s]`, `doubled[1s]`, `{__name__=~"sold:.*"}[1s]`} {
			_, got := a.ask(t, expr, short.Add(time.Second))
			assert.False(t, got.Tidemark.Complete, expr)
			assert.Contains(t, fmt.Sprint(got.Warnings), "rules may have recorded", expr)
		}
		assert.Equal(t, http.StatusServiceUnavailable, a.readRemotely("doubled", short).status)
	}
	requireMarked(r.next)
	_, later := r.next.ask(t, "doubled", short.Add(2*time.Hour))
	assert.NotContains(t, fmt.Sprint(later.Warnings), "rules may have recorded")
	// E505: senders may stay with the old cluster for as long as that has not yielded.
	assert.False(t, later.Tidemark.Complete)

	r.heal()
	r.next.awaitFilled()
	requireMarked(r.next)
	_, later = r.next.ask(t, "doubled", short.Add(2*time.Hour))
	assert.Empty(t, later.Warnings)
	r.oldShell.run(t, "follow --from-token "+adminToken+" --from "+r.next.url, 0)
	r.old.awaitSame(r.next, at, `sum(sum_over_time(orders[1h])) == 3`, `paired{__replica__="0"}`, `paired{__replica__="1"}`, `paired`)
	r.old.awaitCopied()
	requireMarked(r.old)
	r.oldShell.run(t, "promote", 0)
	requireMarked(r.old)
	r.oldShell.run(t, fmt.Sprint("tenant set a loss_accepted_until=", time.Now().Unix()), 0)
	_, accepted := r.old.ask(t, "doubled", short)
	assert.Empty(t, accepted.Warnings)
}

// W1200: the mark went by the present rules.
func TestRecordsOfAPromotionsGapStayMarkedWhenTheirRulesGo(t *testing.T) {
	t.Parallel()
	r := startTwoRegions(t)
	put := func(a account, namespace, group, rules string) {
		a.must("POST", "/prometheus/config/v1/rules/"+namespace, fmt.Sprintf(`{name: %s, interval: 1s, rules: [%s]}`, group, rules))
	}
	hourly := func(metric string) string {
		return fmt.Sprintf(`{record: %s, expr: "sum(sum_over_time(sold[1h])) or vector(0)"}`, metric)
	}
	put(r.old, "n", "edited", hourly("renamed")+","+hourly("shortened"))
	put(r.old, "n", "deleted", hourly("deleted"))
	put(r.old, "other", "g", hourly("of_namespace")+`, {alert: A, expr: "absent(sold)"}`)
	r.follow()
	r.cut()
	put(r.old, "n", "uncopied", hourly("uncopied"))
	r.nextShell.run(t, "promote", 0)
	r.next.write(seriesAt(time.Now(), 5, "sold"))
	at := time.Now()

	put(r.next, "n", "edited", hourly("new_name")+`, {record: shortened, expr: "sum(sold)"}, {record: reader, expr: "deleted"}`)
	r.next.must("DELETE", "/prometheus/config/v1/rules/n/deleted", "")
	r.next.must("DELETE", "/prometheus/config/v1/rules/other", "")
	isMarked := func(a account, metric string, at time.Time) bool {
		_, got := a.ask(t, metric+"[1s]", at)
		return !got.Tidemark.Complete && strings.Contains(fmt.Sprint(got.Warnings), "rules may have recorded")
	}
	requireMarked := func(a account, more ...string) {
		t.Helper()
		for _, metric := range append(more, "renamed", "shortened", "deleted", "of_namespace", "reader") {
			assert.True(t, isMarked(a, metric, at.Add(30*time.Minute)), metric)
			assert.False(t, isMarked(a, metric, at.Add(3*time.Hour)), metric)
		}
		assert.True(t, isMarked(a, "ALERTS", at))
		assert.False(t, isMarked(a, "sold", at))
	}
	// The marks have no near end until the catalog has heard that the senders are back.
	eventually(t, func(t *assert.CollectT) { require.False(t, isMarked(r.next, "new_name", at.Add(3*time.Hour))) })
	requireMarked(r.next)
	r.heal()
	r.next.awaitFilled()
	requireMarked(r.next, "uncopied")
	r.oldShell.run(t, "follow --from-token "+adminToken+" --from "+r.next.url, 0)
	r.old.awaitCopied()
	requireMarked(r.old, "uncopied")
	r.next.must("PUT", "/admin/tenants/a", fmt.Sprintf(`{"loss_accepted_until": %d}`, time.Now().Unix()))
	assert.False(t, isMarked(r.next, "deleted", at))
}

func TestAnOldClusterThatFollowsAtOnceKeepsThePointsOfTheGap(t *testing.T) {
	t.Parallel()
	r, at := startTwoRegions(t), time.Now().Add(-time.Minute)
	r.old.write(seriesAt(at, 1, "copied"), seriesAt(at, 1, "deleted"))
	r.follow()
	r.cut()
	r.old.write(seriesAt(at, 1, "uncopied"))
	// For this the old cluster has to be emptied and copied again.
	r.old.must("POST", "/api/v1/admin/tsdb/delete_series?match[]=deleted", "")
	r.nextShell.run(t, "promote", 0)
	r.heal()
	eventually(t, func(t *assert.CollectT) {
		r.oldShell.run(t, "follow --from-token "+adminToken+" --from "+r.next.url, 0)
	})
	r.next.awaitFilled()
	got, _ := r.next.ask(t, "uncopied", at)
	require.Len(t, got, 1)
	r.old.awaitSame(r.next, at, "copied", "uncopied", `{__name__=~"copied|deleted"}`)
	got, _ = r.next.ask(t, "deleted", at)
	require.Empty(t, got, "E506")
}

// saveFirst copies the first cluster's disk, and returns a function that puts the copy back.
func (r twoRegions) saveFirst(t *testing.T) (goBack func()) {
	n, earlier := r.first.Nodes[0], t.TempDir()
	whileStopped := func(do func() error) {
		r.first.Stop()
		require.NoError(t, do())
		require.NoError(t, n.Start())
		require.NoError(t, r.first.WaitReady(patiently(t)))
	}
	whileStopped(func() error { return os.CopyFS(earlier, os.DirFS(n.Data)) })
	return func() {
		whileStopped(func() error { return errors.Join(os.RemoveAll(n.Data), os.CopyFS(n.Data, os.DirFS(earlier))) })
	}
}

func TestAStandbyKeepsWhatAFirstClusterWithAnOldDiskHasLost(t *testing.T) {
	t.Parallel()
	r, at := startTwoRegions(t), time.Now().Add(-time.Minute)
	r.old.write(seriesAt(at, 1, "deleted"))
	r.follow()
	goBack := r.saveFirst(t)
	r.old.write(seriesAt(at, 1, "lost"))
	r.old.must("POST", "/api/v1/admin/tsdb/delete_series?match[]=deleted", "")
	r.next.awaitCopied()
	goBack()
	eventually(t, func(t *assert.CollectT) {
		if kept, _ := r.next.ask(t, "lost", at); len(kept) > 0 {
			r.nextShell.run(t, "status", 3, "has gone back")
		}
	})
	kept, _ := r.next.ask(t, "lost", at)
	require.Len(t, kept, 1)

	r.next.must("DELETE", "/admin/tenants/a", "")
	r.next.awaitSame(r.old, at, `{__name__=~"lost|deleted"}`)
}

// W1201: the standby compared only how many deletions each had made.
func TestAStandbyNoticesOtherDeletionsInPlaceOfThoseThatWereLost(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		lost, made      int
		savedUnfollowed bool
	}{"as many": {1, 1, false}, "more": {1, 2, false}, "unlisted": {0, 1, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, at := startTwoRegions(t), time.Now().Add(-time.Minute)
			deleteSome := func(prefix string, count int) {
				for i := range count {
					r.old.must("POST", fmt.Sprint("/api/v1/admin/tsdb/delete_series?match[]=", prefix, i), "")
				}
			}
			r.old.write(seriesAt(at, 1, "early0"), seriesAt(at, 1, "late0"), seriesAt(at, 1, "kept"))
			if !c.savedUnfollowed {
				r.follow()
			}
			goBack := r.saveFirst(t)
			r.follow()
			r.old.write(seriesAt(at, 1, "lost"))
			deleteSome("early", c.lost)
			r.next.awaitCopied()
			r.cut()
			goBack()
			deleteSome("late", c.made)
			healedAt := time.Now()
			if r.heal(); c.savedUnfollowed {
				// The first cluster has lost the standby's token too.
				eventually(t, func(t *assert.CollectT) {
					require.Contains(t, r.next.call("GET", "/admin/standby", "").body, "token is refused")
				})
				r.link()
			}
			eventually(t, func(t *assert.CollectT) {
				require.Contains(t, r.next.call("GET", "/admin/standby", "").body, "has gone back")
			})
			_, stale := r.next.ask(t, "late0", healedAt)
			require.False(t, stale.Tidemark.Complete)
			require.Less(t, decode[standbyStatus](t, r.next.call("GET", "/admin/standby", "")).Tenants[0].AsOf, float64(healedAt.UnixMilli())/1000)

			// The fork is pushed out of the first cluster's list, and the standby still keeps what only it has.
			for i := range 3 {
				r.old.must("POST", "/api/v1/admin/tsdb/delete_series", fmt.Sprint("match[]=", strings.Repeat("x", 40<<10), i),
					"Content-Type", "application/x-www-form-urlencoded")
			}
			for _, marker := range []string{"first", "second", "third"} {
				r.old.write(seriesAt(at, 1, marker))
				eventually(t, func(t *assert.CollectT) {
					got, _ := r.next.ask(t, marker, at)
					require.Len(t, got, 1)
				})
			}
			require.Contains(t, r.next.call("GET", "/admin/standby", "").body, "has gone back")
			kept, _ := r.next.ask(t, "lost", at)
			require.Len(t, kept, 1)

			r.next.must("DELETE", "/admin/tenants/a", "")
			r.next.awaitSame(r.old, at, `{__name__=~"early0|late0|kept|lost"}`)
		})
	}
}

func TestATenantThatWasNeverCopiedIsMarkedAfterAPromotion(t *testing.T) {
	t.Parallel()
	r, at := startTwoRegions(t), time.Now()
	r.follow()
	r.cut()
	account{t, r.old.url, "newcomer"}.write(seriesAt(at, 1, "up"))
	r.nextShell.run(t, "promote", 0)
	isComplete := func(t require.TestingT, id string) bool {
		_, got := account{r.next.t, r.next.url, id}.ask(t, "up", at)
		return got.Tidemark.Complete
	}
	require.False(t, isComplete(t, "newcomer"))
	account{t, r.next.url, "newcomer"}.write(seriesAt(time.Now(), 1, "later"))
	require.False(t, isComplete(t, "newcomer"))

	r.old.must("DELETE", "/admin/tenants/newcomer", "")
	r.heal()
	eventually(t, func(t *assert.CollectT) { require.True(t, isComplete(t, "nobody")) })
	require.False(t, isComplete(t, "newcomer"))
}

// startAlertmanagerStandIn keeps the end of the first alert A that it is sent.
func startAlertmanagerStandIn(t *testing.T) (url string, firstEnd *atomic.Pointer[time.Time]) {
	firstEnd = new(atomic.Pointer[time.Time])
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var alerts []struct {
			Labels map[string]string
			EndsAt time.Time
		}
		_ = json.NewDecoder(r.Body).Decode(&alerts) // A request for the status has none.
		for _, a := range alerts {
			if a.Labels["alertname"] == "A" {
				firstEnd.CompareAndSwap(nil, &a.EndsAt)
			}
		}
	}))
	t.Cleanup(server.Close)
	return server.URL, firstEnd
}

// The first cluster's Alertmanager may have been lost with the page still in its group_wait.
func TestAStandbysOwnAlertmanagerHearsARecentPageBeforeItsResolution(t *testing.T) {
	t.Parallel()
	oldURL, oldEnd := startAlertmanagerStandIn(t)
	nextURL, nextEnd := startAlertmanagerStandIn(t)
	r := linkRegions(t, startRegion(t, 1, 2, "--alertmanager", oldURL), startRegion(t, 1, 4, "--alertmanager", nextURL))
	r.old.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [{alert: A, expr: "vector(1)"}]}`)
	eventually(t, func(t *assert.CollectT) { require.NotNil(t, oldEnd.Load()) })
	r.follow()
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, r.next.call("GET", "/api/v1/alerts", "").body, `"firing"`)
	})
	r.first.Kill()
	require.Nil(t, nextEnd.Load())
	r.nextShell.run(t, "promote", 0)
	r.next.must("DELETE", "/prometheus/config/v1/rules/n", "")
	eventually(t, func(t *assert.CollectT) { require.NotNil(t, nextEnd.Load()) })
	require.Greater(t, *nextEnd.Load(), time.Now(), "it has only been told of the resolution")
}
