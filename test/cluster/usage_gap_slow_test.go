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

func TestTheGapThatAnOutageLeavesInTheUsageSeriesIsListedAndNotPaged(t *testing.T) {
	t.Parallel()
	team := startWatchedTeam(t, 1, "beat_n", func(url string, at time.Time) {
		call("POST", url+"/api/v2/write", fmt.Sprint("beat n=1 ", at.UnixNano()))
	})
	n := team.Nodes[0]
	require.Equal(t, http.StatusOK, call("PUT", n.URL+"/admin/tenants/default", `{"usage_series": true, "retry_horizon_seconds": 35}`).status)
	for points := range 3 {
		eventually(t, func(t *assert.CollectT) {
			require.Contains(t, call("GET", fmt.Sprint(n.URL, "/api/v1/query?query=count_over_time(tidemark_tenant_rules[5m])>", points), "").body, `"value"`)
		})
	}
	const group = `{name: usage, interval: 1s, rules: [{alert: NoUsage, expr: 'absent_over_time(tidemark_tenant_rules[25s])'}]}`
	require.Equal(t, http.StatusAccepted, call("POST", n.URL+"/prometheus/config/v1/rules/n", group).status)
	time.Sleep(8 * time.Second)
	n.Kill()
	time.Sleep(20 * time.Second)
	require.NoError(t, n.Start())
	require.NotContains(t, team.await(t, `NoUsage`), `"alertname":"NoUsage"`)
}
