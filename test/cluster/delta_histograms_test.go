package cluster

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestALatencyPanelOfDeltasIsComputedOnTheNodes(t *testing.T) {
	const delta, cumulative = 1, 2
	m, now := team{t, start(t, 1).Nodes[0].URL, "a"}, time.Now()
	for _, temporality := range []int{cumulative, delta} {
		for i := range 4 {
			body := fmt.Sprintf(`{"resourceMetrics": [{"scopeMetrics": [{"metrics": [{"name": "latency%d", "exponentialHistogram": {
				"aggregationTemporality": %[1]d, "dataPoints": [{"timeUnixNano": "%d", "count": %d, "sum": 9, "positive": {"bucketCounts": [%[3]d]}}]}}]}]}]}`,
				temporality, now.Add(time.Duration(i-4)*15*time.Second).UnixNano(), i+1)
			eventually(t, func(t *assert.CollectT) {
				a := call("POST", m.url+"/v1/metrics", body, "X-Scope-OrgID", m.id, "Content-Type", "application/json")
				require.Equal(t, http.StatusOK, a.status, a.body)
			})
		}
		expr := fmt.Sprintf("histogram_quantile(0.99, sum(rate(latency%d[5m])))", temporality)
		answer := m.must("GET", strictQuery(expr, now.UnixMilli())+"&stats=all", "").body
		require.Contains(t, answer, `"metric"`)
		require.NotContains(t, answer, `"path":"raw"`, "all points of temporality %d travel to the engine", temporality)
	}
}
