package cluster

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// deltaExport is an OTLP request with a delta for each of some sums and exponential histograms. The values are those that
// a store might not keep to the bit, and the histograms change their scales and buckets from one export to the next.
func deltaExport(r *rand.Rand, at time.Time) string {
	buckets := func() (_ string, total int) {
		counts := make([]string, r.IntN(12))
		for i := range counts {
			count := r.IntN(2) * r.IntN(9)
			counts[i], total = fmt.Sprint(count), total+count
		}
		return fmt.Sprintf(`{"offset": %d, "bucketCounts": [%s]}`, r.IntN(40)-20, strings.Join(counts, ",")), total
	}
	var sums, histograms []string
	for stream := range 20 {
		point := fmt.Sprintf(`"timeUnixNano": "%d", "flags": %d, "attributes": [{"key": "stream", "value": {"intValue": "%d"}}]`, at.UnixNano(), r.IntN(10)/9, stream)
		values := []any{r.IntN(9), r.Float64(), float64(r.IntN(999)) / 100, "-0.0", `"NaN"`, `"Infinity"`, 1e300}
		sums = append(sums, fmt.Sprintf(`{%s, "asDouble": %v}`, point, values[r.IntN(len(values))]))
		positive, above := buckets()
		negative, below := buckets()
		zeros := r.IntN(3)
		histograms = append(histograms, fmt.Sprintf(`{%s, "count": %d, "sum": %v, "zeroCount": %d, "scale": %d, "positive": %s, "negative": %s}`,
			point, below+zeros+above, r.Float64(), zeros, r.IntN(14)-2, positive, negative))
	}
	return fmt.Sprintf(`{"resourceMetrics": [{"scopeMetrics": [{"metrics": [
		{"name": "requests", "sum": {"aggregationTemporality": 1, "dataPoints": [%s]}},
		{"name": "latency", "exponentialHistogram": {"aggregationTemporality": 1, "dataPoints": [%s]}}]}]}]}`,
		strings.Join(sums, ","), strings.Join(histograms, ","))
}

func exportOf(metric string) string {
	return `{"resourceMetrics": [{"scopeMetrics": [{"metrics": [` + metric + `]}]}]}`
}

// order is a delta of 1, from a worker that is known only by its start time.
func order(worker int, at time.Time) string {
	return exportOf(fmt.Sprintf(`{"name": "orders", "sum": {"aggregationTemporality": 1,
		"dataPoints": [{"startTimeUnixNano": "%d", "timeUnixNano": "%d", "asInt": 1}]}}`, worker, at.UnixNano()))
}

func stock(v int, at time.Time) string {
	return exportOf(fmt.Sprintf(`{"name": "stock", "gauge": {"dataPoints": [{"timeUnixNano": "%d", "asInt": %d}]}}`,
		at.UnixNano(), v))
}

func TestARetryOfDeltasIsNeverTakenForAConflict(t *testing.T) {
	t.Parallel()
	c, r := start(t, 3, "--block-duration", "1s"), rand.New(rand.NewPCG(1, 2))
	n := c.Nodes[0]
	configure := func(settings string) {
		eventually(t, func(t *assert.CollectT) {
			require.Equal(t, http.StatusOK, call("PUT", n.URL+"/admin/tenants/_default", settings).status)
		})
	}
	send := func(body string) (a answer) {
		eventually(t, func(t *assert.CollectT) {
			a = call("POST", n.URL+"/v1/metrics", body, "Content-Type", "application/json")
			require.NotEqual(t, http.StatusServiceUnavailable, a.status, a.body)
		})
		return a
	}
	var exports, firstOrders []string
	orders := 0
	var times []time.Time
	check := func(when string) {
		now := time.Now()
		for _, age := range []time.Duration{96 * time.Hour, time.Hour, 0, -5 * time.Minute} {
			for i := range time.Duration(3) {
				times = append(times, now.Add(-age-i*time.Millisecond))
				exports = append(exports, deltaExport(r, times[len(times)-1]))
			}
		}
		for i, body := range exports {
			a := send(body)
			require.Equal(t, http.StatusOK, a.status, "%s: %s", when, a.body)
			require.Equal(t, http.StatusOK, send(deltaExport(r, times[i])).status, when)
			// Another worker counts an order in the same millisecond, and the first retries its own.
			orders++
			if i == len(firstOrders) {
				firstOrders = append(firstOrders, order(orders, times[i]))
			}
			for _, body := range []string{order(orders, times[i]), firstOrders[i], stock(1, times[i])} {
				require.Equal(t, http.StatusOK, send(body).status, when)
			}
			require.Contains(t, send(stock(2, times[i])).body, "already has another value", when)
		}
		require.Equal(t, float64(orders), instantValue(t, n.URL, "increase(orders[5d] offset -1h)"), when)
	}
	configure(`{"partitions": 2}`)
	check("at first")
	awaitSealed(t, n)
	check("once they are in blocks")
	configure(`{"partitions": 16}`)
	check("after a resharding")
	c.Nodes[1].Kill()
	check("while leaders change")
	require.NoError(t, c.Nodes[1].Start())
	n.Kill()
	require.NoError(t, n.Restart(t.Context()))
	check("after restarts")

	place := t.TempDir()
	shell{node: n}.run(t, "backup "+place, 0)
	n = start(t, 1).Nodes[0]
	shell{node: n}.run(t, "restore --no-gap "+place, 0)
	check("after a restore")
}
