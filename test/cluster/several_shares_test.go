//go:build slow

package cluster

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASiteThatSendsOnlySeveralSharedDeltasIsAwaited(t *testing.T) {
	t.Parallel()
	// A source is missed only once it has written for 20 s.
	const cutAt, end = 24, 36
	r := startScrapeRig(t, 1, `{"lateness_seconds": 5}`)
	send := func(site string, value int) {
		const counts = `{"series": [{"metric": "orders", "type": "count", "tags": ["service:shop"], "points": [[%[1]d, %[2]d]]},
			{"metric": "refunds", "type": "count", "tags": ["service:billing"], "points": [[%[1]d, %[2]d]]}]}`
		a := postUntilFinal(t, r.node.URL+"/datadog/api/v1/series", fmt.Sprintf(counts, time.Now().Unix(), value),
			"Content-Type", "application/json", "X-Tidemark-Source", site)
		require.Equal(t, http.StatusAccepted, a.status, a.body)
	}
	for second := range int64(end) {
		r.until(second)
		send("eu", 1)
		if second < cutAt {
			send("us", 1000)
		}
		if second == cutAt {
			r.put(`{name: g, interval: 1s, rules: [{alert: OrdersLow, expr: "increase(orders[3s]) < 100"}]}`)
		}
		require.NotContains(t, r.pages(), "OrdersLow")
	}
}
