package cluster

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// instantValue is the value of a complete instant query with one result. More parameters may follow the expression.
func instantValue(t *testing.T, base, expr string, more ...string) float64 {
	r := decode[struct {
		Data struct{ Result []struct{ Value [2]any } }
	}](t, call("GET", base+"/api/v1/query?partial_response=false&query="+strings.Join(append([]string{url.QueryEscape(expr)}, more...), "&"), ""))
	require.Len(t, r.Data.Result, 1, expr)
	v, err := strconv.ParseFloat(r.Data.Result[0].Value[1].(string), 64)
	require.NoError(t, err)
	return v
}

func storeSamples(t *testing.T, base, metric string, samples []prompb.Sample) {
	body := remoteWrite(prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: metric}}, Samples: samples})
	eventually(t, func(t *assert.CollectT) {
		a := post(base, body)
		require.Equal(t, 2, a.status/100, a.body)
	})
}

// A target was down from ten past the hour until a quarter to, four days ago.
func TestAnEstimateSaysSoToWhoeverReadsIt(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	first := time.Now().Add(-96 * time.Hour).Truncate(24 * time.Hour)
	var up []prompb.Sample
	for at := time.Duration(0); at < 12*time.Hour; at += 15 * time.Second {
		value := 1.0
		if at > 5*time.Hour+10*time.Minute && at < 5*time.Hour+45*time.Minute {
			value = 0
		}
		up = append(up, prompb.Sample{Timestamp: first.Add(at + time.Second).UnixMilli(), Value: value})
	}
	storeSamples(t, n.URL, "up", up)
	awaitSealed(t, n)
	const expr = "min_over_time(up[8d:20m])"
	ask := func(expr, more string) string {
		return call("GET", n.URL+"/api/v1/query?query="+url.QueryEscape(expr)+more, "").body
	}
	require.Contains(t, ask(expr, "&resolution=estimate"), `"infos":["estimate: `)
	require.Zero(t, instantValue(t, n.URL, expr), "nobody has asked for an estimate")
	require.NotContains(t, ask(expr, ""), "estimate")
	shell{node: n}.run(t, "tenant set default max_query_points=1000", 0)
	require.Contains(t, ask(expr, ""), "ask for an estimate, by resolution=estimate")
	shell{node: n}.run(t, "tenant set default estimate_long_queries=true max_query_points=1000000", 0)
	shell{node: n}.run(t, "query "+expr, 0, "estimate: ")

	require.Zero(t, instantValue(t, n.URL, expr, "resolution=raw"))
	require.NotContains(t, ask(expr, "&resolution=raw"), "estimate")
	exact := ask("min_over_time(up[8d:1h])", "")
	require.Contains(t, exact, `"resolution":"1h"`)
	require.NotContains(t, exact, "estimate", "whole hours are exact")
}

// A counter rises by one a second, and is never reset. Once, it is not scraped for three minutes.
func TestAnEstimateDoesNotInventAReset(t *testing.T) {
	t.Parallel()
	const step = 21 * time.Minute
	n := start(t, 1).Nodes[0]
	first := time.Now().Add(-12 * 24 * time.Hour).Truncate(24 * time.Hour)
	end := first.Add(9 * 24 * time.Hour)
	// The gap is around one of the subquery's steps, at 51 minutes past an hour. The step before is at 30 minutes past.
	gap := time.UnixMilli(first.Add(4*24*time.Hour).UnixMilli() / step.Milliseconds() * step.Milliseconds())
	for gap.UTC().Minute() != 51 {
		gap = gap.Add(step)
	}
	var samples []prompb.Sample
	for at := first.Add(time.Second); at.Before(end); at = at.Add(15 * time.Second) {
		if at.Sub(gap).Abs() > 90*time.Second {
			samples = append(samples, prompb.Sample{Timestamp: at.UnixMilli(), Value: 1e9 + at.Sub(first).Seconds()})
		}
	}
	storeSamples(t, n.URL, "x", samples)
	awaitSealed(t, n)
	const expr = "increase(x[8d:21m])"
	at := fmt.Sprint("time=", end.Unix())
	raw, estimate := instantValue(t, n.URL, expr, at, "resolution=raw"), instantValue(t, n.URL, expr, at, "resolution=estimate")
	require.InEpsilon(t, raw, estimate, 0.02, "%s is %v, and its estimate %v", expr, raw, estimate)
}

// One export of one sender has three streams of deltas. An SDK stamps them all with the same time.
func TestDeltasOfStreamsThatBecomeOneSeriesAllCount(t *testing.T) {
	t.Parallel()
	base := start(t, 1).Nodes[0].URL
	at := time.Now().Add(-time.Minute).UnixNano()
	point := func(count int, attributes string) string {
		return fmt.Sprintf(`{"timeUnixNano": "%d", "asInt": "%d", "attributes": [%s]}`, at, count, attributes)
	}
	points := []string{point(1, ""), point(100, `{"key": "user", "value": {"stringValue": ""}}`), point(10, `{"key": "user", "value": {"stringValue": "a"}}`)}
	body := `{"resourceMetrics": [{"scopeMetrics": [{"metrics": [{"name": "requests",
		"sum": {"aggregationTemporality": 1, "isMonotonic": true, "dataPoints": [` + strings.Join(points, ",") + `]}}]}]}]}`
	for range 2 { // The second is a retry.
		eventually(t, func(t *assert.CollectT) {
			a := call("POST", base+"/v1/metrics", body, "Content-Type", "application/json")
			require.Equal(t, http.StatusOK, a.status, a.body)
		})
	}
	require.Equal(t, 111.0, instantValue(t, base, "sum(increase(requests[10m]))"))
}

func TestRulesCanBeListedWhateverTheirLayout(t *testing.T) {
	t.Parallel()
	// The first expression is laid out as in many published rule files. promtool accepts both.
	const indented = `groups:
  - name: g
    rules:
      - alert: HalfAreDown
        expr: |2
            sum(up)
          /
            count(up) < 0.5
      - alert: Down
        expr: "\tup\n== 0"
`
	sh := shell{node: start(t, 1).Nodes[0], dir: t.TempDir()}
	require.NoError(t, os.WriteFile(filepath.Join(sh.dir, "a.yml"), []byte(indented), 0o644))
	require.NoError(t, os.WriteFile(filepath.Join(sh.dir, "b.yml"), []byte("groups: [{name: h, rules: [{alert: B, expr: up == 0}]}]"), 0o644))
	sh.run(t, "rules apply a.yml", 0, "created")
	sh.run(t, "rules apply b.yml", 0, "created")
	sh.run(t, "rules diff a.yml", 0)
}

func TestASilenceMutesWhatWasTypedOrIsRefused(t *testing.T) {
	t.Parallel()
	sh := shell{node: start(t, 1).Nodes[0], dir: t.TempDir()}
	require.NoError(t, os.WriteFile(filepath.Join(sh.dir, "am.yml"), []byte("{route: {receiver: r}, receivers: [{name: r}]}"), 0o644))
	sh.run(t, "pager apply am.yml", 0)
	sh.run(t, "pager test alertname=DiskFull env=prod", 0)
	sh.run(t, "pager test alertname=Slow env=dev", 0)
	for _, matchers := range []string{`{env!="prod",alertname="Slow"}`, `{alertname="Slow",env="dev"}`, `env!=prod,alertname=Slow`} {
		id := sh.run(t, "silence add "+matchers, 0)
		var muted []string
		for line := range strings.Lines(sh.run(t, "pager alerts", 0)) {
			if strings.Contains(line, "suppressed") {
				muted = append(muted, strings.Fields(line)[0])
			}
		}
		require.Equal(t, []string{"Slow"}, muted, matchers)
		sh.run(t, "silence expire "+id, 0)
	}
	sh.run(t, `silence add env!="prod"alertname="Slow"`, 2, "commas")
}

func TestDeletingFromATenantThatNeverExistedFails(t *testing.T) {
	t.Parallel()
	sh := shell{node: start(t, 1).Nodes[0]}
	sh.run(t, "delete --tenant typo up --yes", 1, `no tenant "typo"`)
	sh.run(t, "tenant delete typo --yes", 1, `no tenant "typo"`)
}

func TestOneSenderIsNotTakenForAPairInSilence(t *testing.T) {
	t.Parallel()
	base := start(t, 1).Nodes[0].URL
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusOK, call("PUT", base+"/admin/tenants/_default", `{"ha_replica_label": "replica"}`).status)
	})
	now := time.Now().UnixMilli()
	lines := ""
	for at := now - 60_000; at <= now; at += 15_000 {
		for replica, lag := range []int{1, 2, 900} {
			lines += fmt.Sprintf("db,host=primary,replica=db-%d lag=%d %d\n", replica, lag, at)
		}
	}
	eventually(t, func(t *assert.CollectT) {
		a := call("POST", base+"/api/v2/write?precision=ms", lines)
		require.Equal(t, http.StatusBadRequest, a.status, a.body)
		require.Contains(t, a.body, "set ha_replica_label")
	})
	require.Equal(t, 903.0, instantValue(t, base, `sum(db_lag{replica=~".+"})`))
}

// The halves of a real pair write their recorded series in just this way, so only the reader can be told.
func TestAnAnswerSaysWhenItMayHaveTakenOneSenderForAPair(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusOK, call("PUT", n.URL+"/admin/tenants/_default", `{"ha_replica_label": "replica"}`).status)
	})
	now := time.Now().UnixMilli()
	for replica, lag := range []int{1, 2, 900} {
		eventually(t, func(t *assert.CollectT) {
			a := call("POST", n.URL+"/api/v2/write?precision=ms", fmt.Sprintf("db,replica=db-%d lag=%d,size=7 %d", replica, lag, now))
			require.Equal(t, http.StatusNoContent, a.status, a.body)
		})
	}
	ask := func(expr string) string {
		return call("GET", n.URL+"/api/v1/query?query="+url.QueryEscape(expr), "").body
	}
	for _, expr := range []string{"sum(db_lag)", "db_lag[5m]", "mad_over_time(db_lag[5m])"} {
		require.Contains(t, ask(expr), `"infos":["merged: `, expr)
	}
	shell{node: n}.run(t, "query sum(db_lag)", 0, "ha_replica_label")
	require.NotContains(t, ask("sum(db_size)"), "merged: ", "these agree")
	require.NotContains(t, ask(`sum(db_lag{replica=~".+"})`), "merged: ")
}

// A sender with several queues, as Prometheus has, puts the series of one scrape into different requests.
func TestSeriesThatDifferOnlyInTheReplicaLabelCountAsOneWhoeverSentThem(t *testing.T) {
	t.Parallel()
	base := start(t, 1).Nodes[0].URL
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusOK, call("PUT", base+"/admin/tenants/_default", `{"ha_replica_label": "replica"}`).status)
	})
	now := time.Now().UnixMilli()
	for replica, lag := range []int{1, 2, 900} {
		eventually(t, func(t *assert.CollectT) {
			a := call("POST", base+"/api/v2/write?precision=ms", fmt.Sprintf("db,replica=db-%d lag=%d %d", replica, lag, now))
			require.Equal(t, http.StatusNoContent, a.status, a.body)
		})
	}
	require.Equal(t, 1.0, instantValue(t, base, "count(db_lag)"))
	require.Contains(t, call("GET", base+"/api/v1/query?query=sum(db_lag)", "").body, `"infos":["merged: `)
	require.Equal(t, 903.0, instantValue(t, base, `sum(db_lag{replica=~".+"})`))
}

// A Collector drops an attribute, and then divides the export between two requests.
func TestDeltasOfOneSeriesAllCountWhateverTheirRequests(t *testing.T) {
	t.Parallel()
	require.Equal(t, 101.0, sendDeltasApart(t, 1, 100))
}

// The second request is the first to the byte, so nothing tells it from a retry.
func TestADeltaThatIsSentAgainToTheByteCountsOnce(t *testing.T) {
	t.Parallel()
	require.Equal(t, 1.0, sendDeltasApart(t, 1, 1))
}

// sendDeltasApart has deltas of one series and time acknowledged, each in a request of its own, and returns their
// increase.
func sendDeltasApart(t *testing.T, counts ...float64) float64 {
	base := start(t, 1).Nodes[0].URL
	at := time.Now().Add(-time.Minute).UnixNano()
	for _, count := range counts {
		body := fmt.Sprintf(`{"resourceMetrics": [{"scopeMetrics": [{"metrics": [{"name": "requests",
			"sum": {"aggregationTemporality": 1, "isMonotonic": true, "dataPoints": [{"timeUnixNano": "%d", "asInt": %v}]}}]}]}]}`, at, count)
		eventually(t, func(t *assert.CollectT) {
			a := call("POST", base+"/v1/metrics", body, "Content-Type", "application/json")
			require.Equal(t, http.StatusOK, a.status, a.body)
		})
	}
	return instantValue(t, base, "sum(increase(requests[10m]))")
}
