//go:build slow

package cluster

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Host a of each job lacks four seconds of points while they are counted. Those of one job come afterwards.
func TestAnAlertOnARangeOfRecordsGoesByThePointsThatHaveComeSince(t *testing.T) {
	t.Parallel()
	m := team{t, start(t, 1).Nodes[0].URL, "a"}
	m.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 1, "retry_horizon_seconds": 2}`)
	from := time.Now().Truncate(time.Second)
	points := func(job, host string, first, last int) (lines string) {
		for i := first; i <= last; i++ {
			lines += fmt.Sprintf("load,job=%s,host=%s value=1 %d\n", job, host, from.Add(time.Duration(i)*time.Second).UnixNano())
		}
		return lines
	}
	const gap, end = 20, 280
	for _, job := range []string{"late", "dead"} {
		m.backfillLines(points(job, "a", 0, gap) + points(job, "a", gap+5, end) + points(job, "b", 0, end))
	}
	m.must("POST", "/prometheus/config/v1/rules/n",
		`{name: g, interval: 1s, rules: [{record: hosts, expr: 'count by (job) (count_over_time(load_value[2s]))'}, {record: copy, expr: hosts}]}`)
	m.awaitWindow(from.Add((gap + 8) * time.Second))
	m.must("POST", "/api/v2/write", points("late", "a", gap+1, gap+4))

	m.must("POST", "/prometheus/config/v1/rules/n", `{name: readers, interval: 1s, rules: [{alert: Few, expr: 'min_over_time(copy[10m] offset 2s) < 2'}]}`)
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, m.call("GET", "/api/v1/alerts", "").body, `"job":"dead"`)
	})
	require.NotContains(t, m.must("GET", "/api/v1/alerts", "").body, `"job":"late"`)
	require.Contains(t, m.must("GET", "/api/v1/query?query=min_over_time(copy{job=%22late%22}[10m])", "").body, `"1"]`, "the records are short")
}
