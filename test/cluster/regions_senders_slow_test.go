//go:build slow

package cluster

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (a account) export(body string) {
	a.t.Helper()
	a.must("POST", "/v1/metrics", body, "Content-Type", "application/json")
}

// awaitCopied waits until the standby says that it has all that was acknowledged before the call.
func (a account) awaitCopied() {
	a.t.Helper()
	now := float64(time.Now().UnixMilli()) / 1000
	eventually(a.t, func(t *assert.CollectT) {
		got := a.call("GET", "/admin/standby", "")
		for _, s := range decode[standbyStatus](t, got).Tenants {
			if s.Tenant == a.id && s.AsOf > now {
				return
			}
		}
		require.Fail(t, "it has not been copied", got.body)
	})
}

// A fleet's hosts each report up and hot five times a second to some addresses, and keep what one has not taken.
type fleet struct {
	mu        sync.Mutex
	dead, hot map[string]bool
}

var fleetHosts = []string{"a", "b", "c", "d"}

func (f *fleet) set(which map[string]bool, host string, is bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	which[host] = is
}

// startFleet takes a token for each address.
func startFleet(t *testing.T, tokens map[string]string) *fleet {
	f := &fleet{dead: map[string]bool{}, hot: map[string]bool{}}
	var senders sync.WaitGroup
	t.Cleanup(senders.Wait)
	var queues []chan []prompb.TimeSeries
	for address, token := range tokens {
		queue := make(chan []prompb.TimeSeries, 1<<16)
		queues = append(queues, queue)
		senders.Go(func() {
			for series := range queue {
				for len(queue) > 0 {
					series = slices.Concat(series, <-queue)
				}
				for t.Context().Err() == nil && post(address, remoteWrite(series...), bearer(token)...).status/100 != 2 {
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
	senders.Go(func() {
		// A machine that stalls makes points late, and leaves none out.
		for at := time.Now(); t.Context().Err() == nil; at = at.Add(200 * time.Millisecond) {
			time.Sleep(time.Until(at))
			series := f.scrape(at)
			for _, queue := range queues {
				queue <- series
			}
		}
		for _, queue := range queues {
			close(queue)
		}
	})
	return f
}

func (f *fleet) scrape(at time.Time) (series []prompb.TimeSeries) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, host := range fleetHosts {
		if heat := map[bool]float64{true: 1}[f.hot[host]]; !f.dead[host] {
			series = append(series, seriesAt(at, 1, "up", "host", host), seriesAt(at, heat, "hot", "host", host))
		}
	}
	return series
}

// pagesOf leaves out Tidemark's own notices, which depend on how slow the machine is.
func pagesOf(h *webhook) []string {
	return slices.Sorted(slices.Values(slices.DeleteFunc(h.history(), func(line string) bool { return strings.Contains(line, " Tidemark") })))
}

// writeEverything gives a tenant each kind of point at some time.
func writeEverything(a account, at time.Time) {
	for i := range 20 {
		host := fmt.Sprint(i)
		a.write(
			seriesAt(at, float64(i), "load", "host", host),
			seriesAt(at.Add(-3*time.Hour), float64(i), "backfilled", "host", host),
			seriesAt(at, 1, "paired", "host", host, "__replica__", "one"),
			seriesAt(at, 2, "paired", "host", host, "__replica__", "two"),
		)
	}
	for _, worker := range []int{1, 2, 1} {
		a.export(order(worker, at))
	}
	latency := seriesAt(at, 0, "latency")
	latency.Samples, latency.Histograms = nil, []prompb.Histogram{prompb.FromFloatHistogram(at.UnixMilli(), &histogram.FloatHistogram{
		Count: 3, Sum: 5, PositiveSpans: []histogram.Span{{Length: 2}}, PositiveBuckets: []float64{1, 2},
	})}
	a.write(latency)
	a.must("POST", "/datadog/intake/", `{"internalHostname": "h", "host-tags": {"system": ["role:db"]}}`, "Content-Type", "application/json")
	a.must("POST", "/datadog/api/v1/series", fmt.Sprintf(`{"series": [{"metric": "queue", "host": "h", "points": [[%d, 50]]}]}`, at.Unix()),
		"Content-Type", "application/json")
	second := post(a.url, remoteWrite(seriesAt(at, -1, "load", "host", "0")), bearer(adminToken, "X-Scope-OrgID", a.id)...)
	require.NotEqual(a.t, 2, second.status/100, "a second value for one time")
}

var everything = []string{
	`latency[1d]`, `queue{role="db"}[1d]`, `load[1d]`, `backfilled[1d]`, `paired[1d]`, `paired{__replica__="one"}[1d]`, `paired{__replica__="two"}[1d]`,
	`sum_over_time(orders[1d])`,
}
