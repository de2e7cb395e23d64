//go:build slow

package cluster

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Two sites send nothing but their shares of one count, which names no host. Then the one with most of the orders is cut off.
func TestASiteThatSendsOnlyASharedDeltaIsAwaited(t *testing.T) {
	t.Parallel()
	// A source is missed only once it has written for 20 s.
	const cutAt, end = 24, 36
	r := startScrapeRig(t, 1, `{"lateness_seconds": 5}`)
	for second := range int64(end) {
		r.until(second)
		r.sendOrders("eu", 1)
		if second < cutAt {
			r.sendOrders("us", 1000)
		}
		if second == cutAt {
			r.put(`{name: g, interval: 1s, rules: [{alert: OrdersLow, expr: "increase(orders[3s]) < 100"}]}`)
		}
		require.NotContains(t, r.pages(), "OrdersLow")
	}
}

func TestALoneSenderOfADeltaIsNoticedWhenItDiesAndPagesOnceReleased(t *testing.T) {
	t.Parallel()
	r := startScrapeRig(t, 1, `{"lateness_seconds": 5, "retry_horizon_seconds": 5}`)
	sendOther := func() { postUntilFinal(t, r.node.URL+"/api/v2/write", "cpu,host=a busy=1", "X-Tidemark-Source", "eu") }
	for second := range int64(24) {
		r.until(second)
		r.sendOrders("us", 1000)
		sendOther()
	}
	r.put(`{name: g, interval: 1s, rules: [{alert: NoOrders, expr: "absent_over_time(orders[5s])"}]}`)
	eventually(t, func(t *assert.CollectT) {
		sendOther()
		require.Contains(t, r.pages(), "TidemarkSourceSilent")
	})
	require.NotContains(t, r.pages(), "NoOrders")
	require.Equal(t, http.StatusOK, call("POST", r.node.URL+"/api/v1/watermark/release?source=us", "").status)
	eventually(t, func(t *assert.CollectT) {
		sendOther()
		require.Contains(t, r.pages(), "NoOrders")
	})
}

func (r *scrapeRig) sendOrders(site string, orders int) {
	const count = `{"series": [{"metric": "orders", "type": "count", "tags": ["service:shop"], "points": [[%d, %d]]}]}`
	a := postUntilFinal(r.t, r.node.URL+"/datadog/api/v1/series", fmt.Sprintf(count, time.Now().Unix(), orders),
		"Content-Type", "application/json", "X-Tidemark-Source", site)
	require.Equal(r.t, http.StatusAccepted, a.status, a.body)
}
