package cluster

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// G146: the points on the two sides of the gap are out of step with the replay's windows, and with each other.
func TestAReplayCountsEachDeltaOnceBesideAGap(t *testing.T) {
	t.Parallel()
	r := startReplayer(t)
	var lines strings.Builder
	for i := range int64(400) {
		fmt.Fprintln(&lines, "shop,host=a,__temporality__=delta orders=1", r.minutesAgo(70)+5*i)
	}
	for i := range int64(5) {
		fmt.Fprintln(&lines, "all,__temporality__=delta orders=12", r.minutesAgo(54)+20-60*i)
		fmt.Fprintln(&lines, "all,__temporality__=delta orders=12", r.minutesAgo(47)+45+60*i)
	}
	r.importLines(lines.String())
	const recorded = 7*60 + 25 + 9*60 // seconds, with a delta in every five
	for range 2 {
		r.mustReplay(`{name: g, interval: 1m, rules: [{record: all_orders, expr: "sum without (host) (shop_orders)"}]}`, "--record")
		require.Contains(t, r.instant("increase(all_orders[2h])"), fmt.Sprintf(`"%d"`, recorded/5))
	}
}

// G149
func TestAReplayRecordsNothingFromATimeThatAFormerRetentionHasDeleted(t *testing.T) {
	t.Parallel()
	n := start(t, 1, "--block-duration", "1s").Nodes[0]
	r := replayer{team{t, n.URL, "default"}, n, time.Now().Truncate(time.Minute)}
	r.importLines(fmt.Sprintf("x errors=1 %d\nx errors=1 %d", r.minutesAgo(10*24*60), r.minutesAgo(60)))
	r.must("PUT", "/admin/tenants/default", `{"retention_days": 1}`)
	eventually(t, func(t *assert.CollectT) {
		require.Regexp(t, `"expiring": ?true`, r.call("GET", "/admin/backup/catalog", "").body)
		require.Positive(t, markOf(t, n, r.id).Watermark)
	})
	r.must("PUT", "/admin/tenants/default", `{"retention_days": 30}`)

	const group = `{name: g, interval: 1m, rules: [{record: errors, expr: "sum_over_time(x_errors[11d])"}]}`
	r.mustFailToReplay(group, "--record", "--imported")
	require.NotContains(t, r.instant("count_over_time(errors[2h])"), `"value"`)
	r.mustReplay(group, "--record --imported")
	require.Contains(t, r.instant("count_over_time(errors[2h])"), `"value"`)
}
