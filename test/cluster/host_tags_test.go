package cluster

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// announceTags returns the second in which it had its answer.
func announceTags(t *testing.T, n *localcluster.Node, source string, tags ...string) int64 {
	sendAsAgent(t, n, "/intake/", fmt.Sprintf(`{"internalHostname": "a", "host-tags": {%q: ["%s"]}}`, source, strings.Join(tags, `", "`)))
	return time.Now().Unix()
}

// flushOfHost sends the gauge queue, of 50, and the count orders, of 7, at each of some times.
func flushOfHost(t *testing.T, n *localcluster.Node, seconds ...int64) {
	var points []string
	for _, at := range seconds {
		points = append(points, fmt.Sprintf("[%d, #]", at))
	}
	of := func(value string) string { return strings.ReplaceAll(strings.Join(points, ","), "#", value) }
	sendAsAgent(t, n, "/api/v1/series", fmt.Sprintf(`{"series": [{"metric": "queue", "host": "a", "points": [%s]},
		{"metric": "orders", "host": "a", "type": "count", "points": [%s]}]}`, of("50"), of("7")))
}

func TestAChangeOfAHostsTagsNeitherDoublesNorInterruptsASum(t *testing.T) {
	t.Parallel()
	nodes := start(t, 3).Nodes
	began := time.Now().Unix()
	flushOfHost(t, nodes[0], began)
	last := began
	for i, version := range []string{"1", "2", "1"} {
		previous := last
		last = announceTags(t, nodes[i], "system", "version:"+version)
		flushOfHost(t, nodes[(i+1)%3], previous, last) // The first of them is a retry.
		require.Equal(t, 50.0, instantValue(t, nodes[0].URL, fmt.Sprintf("queue{version=%q}", version), fmt.Sprint("time=", last)))
	}
	for at := began; at <= last+1; at++ {
		require.Equal(t, 50.0, instantValue(t, nodes[0].URL, "sum(queue)", fmt.Sprint("time=", at)), "after %d s", at-began)
	}
	require.Equal(t, 4.0, instantValue(t, nodes[0].URL, "sum(count_over_time(queue[1h]))"))
	require.Equal(t, 28.0, instantValue(t, nodes[0].URL, "sum(increase(orders[1h]))"))
}

func TestTagsThatAreTooLongTogetherCostAHostOnlyTheirLabel(t *testing.T) {
	t.Parallel()
	n, tags := start(t, 1).Nodes[0], []string{"region:eu"}
	for i := range 80 {
		tags = append(tags, fmt.Sprintf("role:%063d", i))
	}
	announceTags(t, n, "system", tags...)
	requireTaggedLoad(t, n)
}

func TestAnotherProgramsAnnouncementLeavesTheAgentsTags(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	announceTags(t, n, "system", "region:eu")
	announceTags(t, n, "otel", "team:x")
	requireTaggedLoad(t, n)
}

func TestAFirstFlushThatComesAfterTheSecondDoublesNoSum(t *testing.T) {
	t.Parallel()
	n, first := start(t, 1).Nodes[0], time.Now().Unix()
	second := announceTags(t, n, "system", "version:1")
	flushOfHost(t, n, second)
	flushOfHost(t, n, first)
	require.Equal(t, 50.0, instantValue(t, n.URL, "sum(queue)", fmt.Sprint("time=", second)), "both series count")
}

func TestAChangeOfTagsThatMeetsMaxSeriesDoublesNoSum(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	team{t, n.URL, "default"}.must("PUT", "/admin/tenants/default", `{"max_series": 100}`)
	flush := func(at int64) string {
		var series []string
		for i := range 70 {
			series = append(series, fmt.Sprintf(`{"metric": "m%d", "host": "a", "points": [[%d, 1]]}`, i, at))
		}
		return `{"series": [` + strings.Join(series, ",") + "]}"
	}
	sendAsAgent(t, n, "/api/v1/series", flush(announceTags(t, n, "system", "version:1")))
	retagged := flush(announceTags(t, n, "system", "version:2"))
	eventually(t, func(t *assert.CollectT) {
		a := call("POST", n.URL+"/datadog/api/v1/series", retagged, "Content-Type", "application/json")
		require.True(t, a.status == http.StatusAccepted || strings.Contains(a.body, "max_series"), a.body)
	})
	require.Equal(t, 70.0, instantValue(t, n.URL, `sum({host="a"})`))
}

func TestAChangeOfTagsNeedsNoRoomForTheSeriesThatItRenames(t *testing.T) {
	t.Parallel()
	for _, limit := range []string{"max_series", "max_series_per_metric"} {
		t.Run(limit, func(t *testing.T) {
			n := start(t, 1).Nodes[0]
			team{t, n.URL, "default"}.must("PUT", "/admin/tenants/default", fmt.Sprintf(`{%q: 100}`, limit))
			flush := func(count int, at int64) string {
				var series []string
				for i := range count {
					series = append(series, fmt.Sprintf(`{"metric": "m", "type": %q, "host": "a", "tags": ["i:%d"], "points": [[%d, 1]]}`,
						[]string{"gauge", "count"}[i%2], i, at))
				}
				return `{"series": [` + strings.Join(series, ",") + "]}"
			}
			sendAsAgent(t, n, "/api/v1/series", flush(70, announceTags(t, n, "system", "version:1")))
			changed := announceTags(t, n, "system", "version:2")
			var said string
			eventually(t, func(t *assert.CollectT) {
				a := call("POST", n.URL+"/datadog/api/v1/series", flush(70, changed), "Content-Type", "application/json")
				said = a.body
				require.True(t, a.status == http.StatusAccepted || strings.Contains(said, limit+":"), said)
			})
			require.NotContains(t, said, limit+":", "the renamed series are refused")
			require.Equal(t, 70.0, instantValue(t, n.URL, "count(m)"))
			eventually(t, func(t *assert.CollectT) {
				a := call("POST", n.URL+"/datadog/api/v1/series", flush(120, changed), "Content-Type", "application/json")
				require.Contains(t, a.body, limit+":", "series that replace none still need room")
			})
			require.Equal(t, 70.0, instantValue(t, n.URL, `count(m{version="2", i=~"[1-6]?[0-9]"})`))
			require.LessOrEqual(t, instantValue(t, n.URL, "count(m)"), 100.0)
		})
	}
}

// queuesOfTwoPrograms has one that tags itself env:prod, and one that does not.
func queuesOfTwoPrograms(taggedAt, untaggedAt int64) string {
	return fmt.Sprintf(`{"series": [{"metric": "queue", "host": "a", "tags": ["env:prod"], "points": [[%d, 900]]},
		{"metric": "queue", "host": "a", "points": [[%d, 1]]}]}`, taggedAt, untaggedAt)
}

func TestAChangeOfTagsEndsNoSeriesThatItsRequestGoesOnWith(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	announceTags(t, n, "system", "env:prod")
	at := announceTags(t, n, "system", "env:staging")
	sendAsAgent(t, n, "/api/v1/series", queuesOfTwoPrograms(at, at+1))
	require.Equal(t, 901.0, instantValue(t, n.URL, "sum(queue)", fmt.Sprint("time=", at+1)))
}

func TestAHostsTagMergesNoneOfItsSeries(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	at := announceTags(t, n, "system", "env:prod")
	a := postUntilFinal(t, n.URL+"/datadog/api/v1/series", queuesOfTwoPrograms(at, at), "Content-Type", "application/json")
	require.Equal(t, http.StatusAccepted, a.status, a.body)
	for _, expr := range []string{"sum(queue)", "sum by (env) (queue)", `sum(queue{env="prod"})`} {
		require.Equal(t, 901.0, instantValue(t, n.URL, expr), expr)
	}
	require.Equal(t, 2, pointsIn(t, n, "default", `queue{env="prod"}[1h]`))
}

func TestACountOfAFastClockThatIsRetriedAcrossAnAnnouncementCountsOnce(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	ahead := time.Now().Add(8 * time.Minute).Unix()
	flushOfHost(t, n, ahead)
	announceTags(t, n, "system", "version:1")
	flushOfHost(t, n, ahead)
	require.Equal(t, 7.0, instantValue(t, n.URL, "sum(increase(orders[1h]))", fmt.Sprint("time=", ahead)), "the retry counts too")
}

func TestChangesOfTagsStayWithinMaxSeriesAndDoubleNoPartOfAMetric(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	team{t, n.URL, "default"}.must("PUT", "/admin/tenants/default", `{"max_series": 100}`)
	for version := range 3 {
		at := announceTags(t, n, "system", fmt.Sprint("version:", version))
		var series []string
		for i := range 70 {
			series = append(series, fmt.Sprintf(`{"metric": "m", "host": "a", "tags": ["i:%d"], "points": [[%d, 1]]}`, i, at))
		}
		eventually(t, func(t *assert.CollectT) {
			a := call("POST", n.URL+"/datadog/api/v1/series", `{"series": [`+strings.Join(series, ",")+"]}", "Content-Type", "application/json")
			require.True(t, a.status == http.StatusAccepted || (version > 0 && strings.Contains(a.body, "max_series:")), a.body)
		})
		require.Equal(t, 70.0, instantValue(t, n.URL, "sum(m)"), "at version %d", version)
		require.LessOrEqual(t, instantValue(t, n.URL, "count(last_over_time(m[1h]))"), 100.0, "the room beyond is for rules")
	}
}

func TestACountThatIsRetriedAfterARestoreIntoAnExistingTenantCountsOnce(t *testing.T) {
	t.Parallel()
	from, to, folder := start(t, 1).Nodes[0], start(t, 1).Nodes[0], t.TempDir()
	at := announceTags(t, from, "system", "env:prod")
	flushOfHost(t, from, at)
	shell{node: from}.run(t, "backup "+folder, 0)
	team{t, to.URL, "default"}.must("PUT", "/admin/tenants/default", `{}`)
	shell{node: to}.run(t, "restore --no-gap "+folder, 0)
	flushOfHost(t, to, at)
	require.Equal(t, 7.0, instantValue(t, to.URL, "sum(increase(orders[1h]))"), "the retry counts too")
}
