//go:build slow

package cluster

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// An exporter that gives its own timestamps freezes at 10 s. Its scraper goes on sending the last point, and every request is accepted.
func TestAPointThatIsSentAgainAndAgainHoldsNothing(t *testing.T) {
	t.Parallel()
	r := startScrapeRig(t, 1, `{"lateness_seconds": 3, "retry_horizon_seconds": 8}`)
	r.sender(0, func(at int64) []prompb.TimeSeries {
		return []prompb.TimeSeries{r.point(min(at, 10_000), 1, "queue_length", "host", "a")}
	})
	r.put(`{name: g, interval: 1s, rules: [{alert: Frozen, expr: 'absent_over_time(queue_length[5s])'}]}`)
	r.until(70)
	mark := markOf(t, r.node, "default")
	assert.Greater(t, int64(mark.Watermark*1000)-r.began, int64(50_000), "%v", mark.HeldBy)
	assert.Contains(t, r.pages(), "Frozen fires", "a missed page")
}

// The power goes at 10 s. The node is back at once, and the load balancer at 45 s. The host is high from 25 s to 30 s.
func TestABalancerThatReturnsAfterTheNodesIsWaitedFor(t *testing.T) {
	t.Parallel()
	var target atomic.Pointer[url.URL]
	balancer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if to := target.Load(); to != nil {
			httputil.NewSingleHostReverseProxy(to).ServeHTTP(w, request)
		} else {
			panic(http.ErrAbortHandler)
		}
	}))
	t.Cleanup(balancer.Close)
	r := startScrapeRig(t, 1, `{"lateness_seconds": 8, "retry_horizon_seconds": 8}`, "--external-url", balancer.URL)
	node, err := url.Parse(r.node.URL)
	require.NoError(t, err)
	target.Store(node)
	r.writeURL = balancer.URL
	r.sender(0, func(at int64) []prompb.TimeSeries {
		if at/5000 == 5 {
			return []prompb.TimeSeries{r.point(at, 9, "load", "host", "a")}
		}
		return []prompb.TimeSeries{r.point(at, 1, "load", "host", "a")}
	})
	r.put(`{name: g, interval: 1s, rules: [{alert: High, expr: load > 5}, {alert: NoData, expr: 'absent_over_time(load[5s])'}]}`)
	r.until(10)
	target.Store(nil)
	r.node.Kill()
	require.NoError(t, r.node.Restart(patiently(t)))
	r.until(45)
	target.Store(node)
	r.until(70)
	assert.NotContains(t, r.pages(), "NoData", "a false page")
	assert.Contains(t, r.pages(), "High fires", "a missed page")
}
