package cluster

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheIncreaseOfSummedDeltasIsRightOrRefused(t *testing.T) {
	t.Parallel()
	n, began := start(t, 1).Nodes[0], time.Now().Add(-10*time.Minute).Truncate(time.Minute)
	for i := range time.Duration(30) {
		require.True(t, exportJSON(t, n, order(1, began.Add(i*10*time.Second))))
	}
	for _, inner := range []string{
		"orders", "sum_over_time(orders[10s])", "sum(avg_over_time(orders[10s]))", "quantile_over_time(0.5, orders[10s])",
		"predict_linear(orders[30s], 0)", "avg_over_time(sum(orders)[20s:10s])",
	} {
		expr := "increase(" + inner + "[1m:10s])"
		params := url.Values{"query": {expr}, "time": {fmt.Sprint(began.Unix() + 200)}, "partial_response": {"false"}}
		if a := (team{t, n.URL, "default"}).settled("GET", "/api/v1/query?"+params.Encode(), ""); a.status == http.StatusOK {
			require.Contains(t, a.body, `"6"]`, "six orders a minute, by %s", expr)
		}
	}
}
