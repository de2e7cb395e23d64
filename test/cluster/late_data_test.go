//go:build slow

package cluster

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
)

// The load is over its limit throughout. At 10 s the exporter of limits gets a new instance, whose series max_series refuses until 35 s.
func TestARefusedSeriesIsAwaitedInAJoin(t *testing.T) {
	t.Parallel()
	r := startScrapeRig(t, 1, `{"lateness_seconds": 3, "retry_horizon_seconds": 8}`)
	r.sender(0, func(at int64) []prompb.TimeSeries {
		return []prompb.TimeSeries{r.point(at, 9, "load", "host", "a", "service", "web")}
	})
	r.sender(0, func(at int64) []prompb.TimeSeries {
		limit := func(v float64, instance string) prompb.TimeSeries {
			return r.point(at, v, "limit", "instance", instance, "service", "web")
		}
		switch {
		case at < 10_000:
			return []prompb.TimeSeries{limit(5, "old")}
		case at == 10_000:
			return []prompb.TimeSeries{limit(staleValue(), "old"), limit(5, "new")}
		}
		return []prompb.TimeSeries{limit(5, "new")}
	})
	r.put(`{name: g, interval: 1s, rules: [{alert: Over, expr: 'load > on (service) group_left limit'}]}`)
	r.until(8)
	r.set(`{"max_series": 1}`)
	r.until(35)
	require.Contains(t, fmt.Sprint(markOf(t, r.node, "default").HeldBy), "max_series")
	r.set(`{"max_series": 1000}`)
	r.until(55)
	require.Contains(t, r.pages(), "Over fires")
	assert.NotContains(t, r.pages(), "Over resolved", "a false resolution")
}

// A sender's points always take 12 s to arrive, where its tenant allows 3. Its host is alive until 45 s.
func TestASenderThatIsAlwaysLatePagesOnlyOnceItsHostDies(t *testing.T) {
	t.Parallel()
	const late, dies = 12_000, 45_000
	r := startScrapeRig(t, 1, `{"lateness_seconds": 3, "retry_horizon_seconds": 20}`)
	r.sender(0, func(at int64) []prompb.TimeSeries {
		if at-late >= dies {
			return []prompb.TimeSeries{r.point(at, 1, "load", "host", "b")}
		}
		return []prompb.TimeSeries{r.point(at-late, 1, "load", "host", "a")}
	})
	r.until(25)
	r.put(`{name: g, interval: 1s, rules: [{alert: NoData, expr: 'absent_over_time(load{host="a"}[5s])'}]}`)
	r.until((dies + late) / 1000)
	require.Empty(t, r.pages(), "a false page")
	eventually(t, func(t *assert.CollectT) { require.Contains(t, r.pages(), "NoData fires") })
}

// A sender delivers its points every 15 s, where its tenant allows 3. The newest of each request are fresh. Its host is alive until 60 s.
func TestASenderThatCollectsItsPointsPagesOnlyOnceItsHostDies(t *testing.T) {
	t.Parallel()
	const every, dies = 15_000, 60_000
	r := startScrapeRig(t, 1, `{"lateness_seconds": 3, "retry_horizon_seconds": 30}`)
	r.sender(0, func(at int64) []prompb.TimeSeries {
		if at > dies || at%every != 0 {
			return []prompb.TimeSeries{r.point(at, 1, "load", "host", "b")}
		}
		collected := r.point(at-every+scrapeEvery, 1, "load", "host", "a")
		for t := at - every + 2*scrapeEvery; t <= at; t += scrapeEvery {
			collected.Samples = append(collected.Samples, r.point(t, 1, "load").Samples...)
		}
		return []prompb.TimeSeries{collected}
	})
	r.until(33)
	r.put(`{name: g, interval: 1s, rules: [{alert: NoData, expr: 'absent_over_time(load{host="a"}[5s])'}]}`)
	r.until(dies/1000 + 2)
	require.Empty(t, r.pages(), "a false page")
	eventually(t, func(t *assert.CollectT) { require.Contains(t, r.pages(), "NoData fires") })
}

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

// The node is down from 10 s to 40 s. At 30 s a pod moves from one machine to another, with no gap. The first machine's
// agent sends its backlog at once, and the second's at twice real time, without any failure.
func TestANewSeriesInABacklogIsAwaited(t *testing.T) {
	t.Parallel()
	r := startScrapeRig(t, 1, `{"lateness_seconds": 3, "retry_horizon_seconds": 5}`)
	r.sender(0, func(at int64) []prompb.TimeSeries {
		scrape := []prompb.TimeSeries{r.point(at, 1, "up", "instance", "first", "job", "node")}
		if at < 30_000 {
			scrape = append(scrape, r.point(at, 1, "up", "instance", "old", "job", "api"))
		} else if at == 30_000 {
			scrape = append(scrape, r.point(at, staleValue(), "up", "instance", "old", "job", "api"))
		}
		return scrape
	})
	r.sender(scrapeEvery/2*time.Millisecond, func(at int64) []prompb.TimeSeries {
		scrape := []prompb.TimeSeries{r.point(at, 1, "up", "instance", "second", "job", "node")}
		if at >= 29_000 {
			scrape = append(scrape, r.point(at, 1, "up", "instance", "new", "job", "api"))
		}
		return scrape
	})
	r.put(`{name: g, interval: 1s, rules: [{alert: NoAPI, expr: 'absent(up{job="api"})', for: 3s}]}`)
	r.until(10)
	r.node.Kill()
	r.until(40)
	require.NoError(t, r.node.Restart(patiently(t)))
	r.until(r.now()/1000 + 40)
	assert.Empty(t, r.pages(), "a false page")
}

// The power goes at 10 s. The node is back at once, and the load balancer at 45 s. The host is high from 25 s to 30 s.
func TestABalancerThatReturnsAfterTheNodesIsWaitedFor(t *testing.T) {
	t.Parallel()
	for name, directWriter := range map[string]bool{"all write through it": false, "one sender writes straight to the node": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			restartBeforeTheBalancer(t, directWriter)
		})
	}
}

func restartBeforeTheBalancer(t *testing.T, directWriter bool) {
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
	if directWriter {
		r.tasks.Go(func() {
			for clock.Sleep(t.Context(), time.Second) {
				call("POST", node.String()+"/api/v2/write", "direct up=1")
			}
		})
	}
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

// Host a never misses a point. Another sender is stuck on max_series from 10 s to 70 s.
func TestAHoldThatOutlastsTheRetentionPagesNobody(t *testing.T) {
	t.Parallel()
	for name, days := range map[string]string{"a retention of a day": "1", "a retention of 35 s": "0.0004"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startScrapeRig(t, 1, `{"lateness_seconds": 3, "retry_horizon_seconds": 8, "retention_days": `+days+`}`)
			r.sender(0, func(at int64) []prompb.TimeSeries { return []prompb.TimeSeries{r.point(at, 9, "load", "host", "a")} })
			// This sender repeats a request until it is taken or rejected for good, as all do.
			r.tasks.Go(func() {
				for at := int64(10_000); at < 100_000; {
					if at <= r.now() && post(r.writeURL, remoteWrite(r.point(at, 1, "extra", "host", "b"))).status < 500 {
						at += scrapeEvery
						continue
					}
					select {
					case <-r.done:
						return
					case <-time.After(50 * time.Millisecond):
					}
				}
			})
			r.until(3)
			r.put(`{name: g, interval: 1s, rules: [{alert: Gone, expr: 'absent_over_time(load{host="a"}[3s])'}]}`)
			r.until(8)
			r.set(`{"max_series": 1}`)
			r.until(70)
			r.set(`{"max_series": 1000}`)
			r.until(100)
			require.Empty(t, markOf(t, r.node, "default").HeldBy)
			assert.NotContains(t, r.pages(), "Gone", "a false page")
		})
	}
}

// A load balancer checks the node, and brings it one host's points. For 14 s it cannot reach it, and the requests hang.
func TestANodeThatTheBalancerCannotReachHoldsItsTenants(t *testing.T) {
	t.Parallel()
	cutTheBalancerOffANode(t, http.DefaultTransport, 1)
}

// cutTheBalancerOffANode has a load balancer call the first node through a transport. Another sender writes straight to the given node.
func cutTheBalancerOffANode(t *testing.T, transport http.RoundTripper, directlyTo int) {
	var cut sync.RWMutex
	var target atomic.Pointer[url.URL]
	balancer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		cut.RLock()
		defer cut.RUnlock()
		if target.Load() == nil {
			http.Error(w, "the nodes are still starting", http.StatusServiceUnavailable)
			return
		}
		proxy := httputil.NewSingleHostReverseProxy(target.Load())
		proxy.Transport = transport
		proxy.ServeHTTP(w, request)
	}))
	t.Cleanup(balancer.Close)
	r := startScrapeRig(t, 3, `{"lateness_seconds": 8, "retry_horizon_seconds": 20}`, "--external-url", balancer.URL)
	node, err := url.Parse(r.node.URL)
	require.NoError(t, err)
	target.Store(node)
	r.writeURL = balancer.URL
	r.sender(0, func(at int64) []prompb.TimeSeries { return []prompb.TimeSeries{r.point(at, 1, "load", "host", "a")} })
	// The other nodes go on being checked and written to, so the cluster as a whole sees no outage.
	repeat := func(request func()) {
		r.tasks.Go(func() {
			for clock.Sleep(t.Context(), scrapeEvery*time.Millisecond) {
				request()
			}
		})
	}
	repeat(func() { call("GET", balancer.URL+"/-/ready", "") })
	repeat(func() {
		call("GET", r.nodes[1].URL+"/-/ready", "")
		call("POST", r.nodes[1].URL+"/api/v2/write", "other up=1")
		call("POST", r.nodes[directlyTo].URL+"/api/v2/write", "direct up=1")
	})
	r.until(15)
	r.put(`{name: g, interval: 1s, rules: [{alert: Gone, expr: 'absent_over_time(load[2s])'}]}`)
	r.until(30)
	cut.Lock()
	r.until(44)
	cut.Unlock()
	r.until(75)
	assert.Empty(t, r.pages(), "a false page")
}

// A host takes the nodes in turn. It dies just as one of them is killed for good, which the others must tell from a firewall.
func TestAHostThatDiesAsANodeIsKilledPages(t *testing.T) {
	t.Parallel()
	r := startScrapeRig(t, 3, `{"lateness_seconds": 4, "retry_horizon_seconds": 10}`)
	r.put(`{name: g, interval: 1s, rules: [{alert: Gone, expr: 'count_over_time(load[1h]) unless count_over_time(load[10s])'}]}`)
	for i := range 10 {
		r.until(int64(i))
		eventually(t, func(t *assert.CollectT) {
			require.Equal(t, http.StatusNoContent, post(r.nodes[i%3].URL, remoteWrite(r.point(r.now(), 1, "load", "host", "a"))).status)
		})
	}
	r.nodes[2].Kill()
	r.until(r.now()/1000 + 20)
	eventually(t, func(t *assert.CollectT) { require.Contains(t, r.pages(), "Gone fires") })
}

// Two nodes of five refuse their peers' connections, but still tell probes that they are ready, as they do behind a
// firewall that rejects. Here their processes are killed, and the test answers at their URLs.
func TestNodesThatRefusePeersButAnswerProbesAreBeyondASplit(t *testing.T) {
	t.Parallel()
	r := startScrapeRig(t, 5, `{"lateness_seconds": 4, "retry_horizon_seconds": 60}`)
	for _, n := range r.nodes[3:] {
		id := n.ID()
		n.Kill()
		listener, err := net.Listen("tcp", strings.TrimPrefix(n.URL, "http://"))
		require.NoError(t, err)
		standIn := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("X-Tidemark-Node", id) })}
		go func() { _ = standIn.Serve(listener) }()
		t.Cleanup(func() { _ = standIn.Close() })
	}
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, call("GET", r.node.URL+"/api/v1/watermark", "").body, "may be serving beyond a split")
	})
}
