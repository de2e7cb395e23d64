//go:build slow

package cluster

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The rule's window has more points than the node has memory for at once.
func TestARuleWithALongWindowStillPagesAfterAResharding(t *testing.T) {
	t.Parallel()
	base := start(t, 1, "--memory", "1GiB").Nodes[0].URL
	settings := base + "/admin/tenants/default"
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusOK, call("PUT", settings, `{"lateness_seconds": 1, "max_points_per_second": 5000000}`).status)
	})
	send := func(series ...prompb.TimeSeries) {
		body := remoteWrite(series...)
		eventually(t, func(t *assert.CollectT) {
			require.Equal(t, 2, post(base, body, "X-Tidemark-Backfill", "true").status/100)
		})
	}
	now := time.Now().UnixMilli()
	var batch []prompb.TimeSeries
	for host := range 3000 {
		s := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: "errors_total"}, {Name: "host", Value: fmt.Sprint(host)}}}
		for at := now - 24*3_600_000; at < now; at += 15_000 {
			s.Samples = append(s.Samples, prompb.Sample{Timestamp: at, Value: float64(at / 1000)})
		}
		if batch = append(batch, s); len(batch) == 20 {
			send(batch...)
			batch = nil
		}
	}
	limit := func(name string) {
		send(prompb.TimeSeries{
			Labels:  []prompb.Label{{Name: "__name__", Value: "budget"}, {Name: "when", Value: name}},
			Samples: []prompb.Sample{{Timestamp: time.Now().UnixMilli() + 1000, Value: 1}},
		})
	}
	fires := func(name string) func() bool {
		return func() bool { return strings.Contains(call("GET", base+"/api/v1/alerts", "").body, name) }
	}
	rule := `{name: g, interval: 3s, rules: [{alert: Burn, expr: 'budget < on () group_left () sum(increase(errors_total[1d]))'}]}`
	require.Equal(t, http.StatusAccepted, call("POST", base+"/prometheus/config/v1/rules/n", rule).status)
	limit("before")
	require.Eventually(t, fires("before"), waitLimit, time.Second)

	require.Equal(t, http.StatusOK, call("PUT", settings, `{"partitions": 16}`).status)
	time.Sleep(15 * time.Second)
	limit("after")
	if !assert.Eventually(t, fires("after"), time.Minute, time.Second, "the alert has not fired") {
		t.Log(call("GET", base+"/api/v1/rules", "").body)
	}
}
