//go:build slow

package cluster

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// readsOfSamples has a request for each route that answers from the samples of the last hour. All are for the tenant "a".
func readsOfSamples(t *testing.T) map[string]func(*localcluster.Node) answer {
	now := time.Now()
	span := fmt.Sprintf("start=%d&end=%d", now.Unix()-3600, now.Unix())
	reads := map[string]func(*localcluster.Node) answer{}
	for route, path := range map[string]string{
		"/api/v1/query":               "/api/v1/query?query=m[1h]",
		"/api/v1/query_range":         "/api/v1/query_range?query=sum(m)&step=15&" + span,
		"/api/v1/series":              "/api/v1/series?match[]=m&" + span,
		"/api/v1/labels":              "/api/v1/labels?" + span,
		"/api/v1/label/{name}/values": "/api/v1/label/host/values?" + span,
		"/api/v1/alerts/history":      "/api/v1/alerts/history?" + span,
		"/api/v1/hosts":               "/api/v1/hosts",
		"/api/v1/status/tsdb":         "/api/v1/status/tsdb",
	} {
		reads[route] = func(n *localcluster.Node) answer { return team{t, n.URL, "a"}.call("GET", path, "") }
	}
	body, err := (&prompb.ReadRequest{Queries: []*prompb.Query{{
		StartTimestampMs: now.Add(-time.Hour).UnixMilli(), EndTimestampMs: now.UnixMilli(), Matchers: []*prompb.LabelMatcher{{Name: "__name__", Value: "m"}},
	}}}).Marshal()
	require.NoError(t, err)
	reads["/api/v1/read"] = func(n *localcluster.Node) answer {
		return call("POST", n.URL+"/api/v1/read", string(snappy.Encode(nil, body)), "X-Scope-OrgID", "a")
	}
	return reads
}

// readsOfOtherThings are the routes whose answers no loss of samples can shorten, or that the manual says are not marked.
const readsOfOtherThings = `^(/alertmanager/.*|/query|/api/v1/(metadata|query_exemplars|format_query|parse_query|notes|watermark|rules|alerts|starter|settings|dashboards.*|` +
	`status/(buildinfo|tenant|usage|series_budgets|caller|active_queries|top_queries|metric_names_stats)))$`

func TestEveryWayOfReadingIsMarkedForEveryKindOfLossUntilItIsAccepted(t *testing.T) {
	t.Parallel()
	source := func(t *testing.T, bucket string) *localcluster.Node {
		n := clustertest.Start(t, sealingInto(bucket, 1)).Nodes[0]
		sealMore(t, n, bucket, "a")
		return n
	}
	restored := func(t *testing.T, from string, status int) *localcluster.Node {
		n := start(t, 1).Nodes[0]
		shell{node: n}.run(t, "restore "+from, status)
		return n
	}
	backedUp := func(t *testing.T, n *localcluster.Node) string {
		place := t.TempDir()
		shell{node: n}.run(t, "backup "+place, 0)
		return place
	}
	for name, lose := range map[string]func(t *testing.T, bucket string) *localcluster.Node{
		"a recovery": func(t *testing.T, bucket string) *localcluster.Node {
			n := start(t, 1).Nodes[0]
			writeHosts(t, n, "a", "m", 10, time.Now())
			resetPartition(t, n, decode[struct {
				IDs []int `json:"partition_ids"`
			}](t, team{t, n.URL, "a"}.must("GET", "/admin/tenants/a", "")).IDs[0])
			return n
		},
		"a restore from the bucket": func(t *testing.T, bucket string) *localcluster.Node {
			source(t, bucket)
			awaitObject(t, strings.TrimPrefix(bucket, "file://")+"/catalogs/*", `"a"`)
			return restored(t, "--from-bucket "+bucket, 0)
		},
		"the time since a backup": func(t *testing.T, bucket string) *localcluster.Node {
			return restored(t, backedUp(t, source(t, bucket)), 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := lose(t, "file://"+t.TempDir())
			reads := readsOfSamples(t)
			for pattern, need := range decode[map[string]string](t, call("GET", n.URL+"/admin/routes", "")) {
				if _, path, _ := strings.Cut(pattern, " "); need == "read" && reads[path] == nil {
					assert.Regexp(t, regexp.MustCompile(readsOfOtherThings), path, "a new route needs its row here")
				}
			}
			for route, read := range reads {
				eventually(t, func(t *assert.CollectT) {
					require.Contains(t, read(n).body, "incomplete: ", route)
				})
			}
			acceptLoss(t, []*localcluster.Node{n})
			for route, read := range reads {
				eventually(t, func(t *assert.CollectT) {
					a := read(n)
					require.Equal(t, http.StatusOK, a.status, route)
					require.NotContains(t, a.body, "incomplete:", route)
				})
			}
		})
	}
}

func TestARestoreMarksTheTimeSinceItsBackupAndNoEarlierTime(t *testing.T) {
	t.Parallel()
	from, to, place := start(t, 1).Nodes[0], start(t, 1).Nodes[0], t.TempDir()
	earlier := time.Now().Add(-time.Hour)
	writeHosts(t, from, "a", "m", 10, earlier)
	shell{node: from}.run(t, "backup "+place, 0)
	shell{node: to}.run(t, "restore "+place, 0)
	require.Equal(t, 10, pointsIn(t, to, "a", fmt.Sprintf("m[1h] @ %d", earlier.Unix()+60)))
	requireMarked(t, to, "a", "m[2h]")

	again, onward := t.TempDir(), start(t, 1).Nodes[0]
	shell{node: to}.run(t, "backup "+again, 0)
	shell{node: onward}.run(t, "restore --no-gap "+again, 0)
	requireMarked(t, onward, "a", "m[2h]")

	shell{node: to}.run(t, "restore --no-gap "+place, 0)
	require.Equal(t, 10, pointsIn(t, to, "a", "m[2h]"))
}

func TestARestoreThatLacksALostBlockMarksItsTime(t *testing.T) {
	t.Parallel()
	c, _, name, lostAt := loseABlock(t)
	to, place := start(t, 1).Nodes[0], t.TempDir()
	shell{node: c.Nodes[0]}.run(t, "backup "+place, 3, name)
	shell{node: to}.run(t, "restore "+place, 3, name)
	requireMarked(t, to, "a", fmt.Sprintf("m[1h] @ %d", lostAt.Unix()+60))
}

func TestUsageIsNotCompleteWhileANodeCannotReport(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	writeHosts(t, c.Nodes[2], "a", "m", 10, time.Now())
	m, since := team{t, c.Nodes[0].URL, "a"}, fmt.Sprint(time.Now().Add(-time.Hour).Unix())
	paths := []string{"/admin/usage", "/admin/usage/range?from=" + since}
	c.Nodes[2].Pause()
	for _, path := range paths {
		require.NotContains(t, m.must("GET", path, "").body, `"complete":true`, path)
	}
	c.Nodes[2].Resume()
	for _, path := range paths {
		eventually(t, func(t *assert.CollectT) {
			require.Regexp(t, `"points":10,.*"complete":true`, m.call("GET", path, "").body, path)
		})
	}
}

func TestATenantThatIsNewerThanABackupIsMarkedAfterItsRestore(t *testing.T) {
	t.Parallel()
	from, to, place := start(t, 1).Nodes[0], start(t, 1).Nodes[0], t.TempDir()
	writeHosts(t, from, "a", "m", 10, time.Now())
	shell{node: from}.run(t, "backup "+place, 0)
	writeHosts(t, from, "newer", "m", 10, time.Now())
	shell{node: to}.run(t, "restore "+place, 0)
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusOK, call("GET", to.URL+"/admin/tenants", "").status)
	})
	_, complete, _ := countOnce(to, "newer", "m[1h]")
	require.False(t, complete, "an empty answer calls itself complete")
	writeHosts(t, to, "newer", "m", 1, time.Now())
	requireMarked(t, to, "newer", "m[1h]")
	shell{node: to}.run(t, fmt.Sprint("tenant set _default loss_accepted_until=", time.Now().Unix()), 0)
	require.Equal(t, 1, pointsIn(t, to, "newer", "m[1h]"))
}
