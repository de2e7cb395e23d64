package cluster

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/adminapi"
)

func TestTheHistoryWarnsOfAlertsForWhichMaxSeriesLeftNoRoom(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	m := team{t, n.URL, "a"}
	m.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 1, "max_series": 1000}`)
	writeHosts(t, n, m.id, "ready", 900, time.Now())
	m.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [{alert: NotReady, expr: ready}]}`)
	eventually(t, func(t *assert.CollectT) {
		require.Regexp(t, `incomplete: some series of ALERTS.*"complete":false`, m.call("GET", "/api/v1/alerts/history?alertname=NotReady", "").body)
	})
	earlier := fmt.Sprint("/api/v1/alerts/history?end=", time.Now().Add(-time.Hour).Unix())
	require.NotContains(t, m.must("GET", earlier, "").body, "max_series")
}

func TestASeriesThatReshardingHasMovedIsUsedOnce(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	m := team{t, n.URL, "a"}
	m.must("PUT", "/admin/tenants/a", `{"partitions": 2}`)
	requireActive := func(want, partitions int) {
		eventually(t, func(t *assert.CollectT) {
			shown := decode[adminapi.Tenant](t, m.call("GET", "/admin/tenants/a", ""))
			require.Len(t, shown.PartitionIDs, partitions)
			require.True(t, shown.Usage.Complete)
			require.Equal(t, want, shown.Usage.Series)
		})
		tables := m.call("GET", "/api/v1/status/tsdb", "").body
		require.Contains(t, tables, fmt.Sprintf(`"numSeries":%d}`, want))
		require.Contains(t, tables, `{"name":"load","value":600}`)
	}
	writeHosts(t, n, m.id, "load", 600, time.Now())
	m.must("PUT", "/admin/tenants/a", `{"partitions": 4}`)
	requireActive(600, 4)
	// The new partitions take the points from a time in the near future on.
	later := time.Now().Add(5 * time.Minute)
	writeHosts(t, n, m.id, "load", 600, later)
	requireActive(600, 4)
	writeHosts(t, n, m.id, "more", 100, later)
	requireActive(700, 4)
}
