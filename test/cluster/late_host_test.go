package cluster

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Host b's points of a few seconds come when their gap has long been believed. It has breached in them.
func TestABreachAmongLatePointsPagesAndTheirRecordsAreMarked(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	m, hook := team{t, c.Nodes[0].URL, "a"}, startWebhook(t)
	m.configure(hook.URL, true)
	m.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 1, "retry_horizon_seconds": 5, "confirm_seconds": 2}`)
	m.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 500ms, rules: [
		{record: total, expr: 'sum(max_over_time(m_load[2s]))'}, {alert: Hot, expr: 'm_load > 5'}]}`)
	write := func(lines string) { m.must("POST", "/api/v2/write?precision=ms", lines) }
	writeUntilRecorded := func(after time.Time, each func(at int64) string) {
		eventually(t, func(t *assert.CollectT) {
			write(each(time.Now().UnixMilli()))
			require.Contains(t, m.instant(fmt.Sprint("timestamp(total) > ", after.Unix())), `"value"`)
		})
	}
	punctual := func(at int64) string { return fmt.Sprintf("m,host=a load=1 %d\n", at) }
	writeUntilRecorded(time.Now().Add(3*time.Second), punctual)
	began := time.Now()
	writeUntilRecorded(began.Add(5*time.Second), punctual)
	total := "/api/v1/query?query=" + url.QueryEscape("total[1h]")
	require.NotContains(t, m.must("GET", total, "").body, "rules recorded")

	var late strings.Builder
	for i, load := range []int{1, 9, 9, 1} {
		fmt.Fprintf(&late, "m,host=b load=%d %d\n", load, began.UnixMilli()+1000*int64(i))
	}
	write(late.String())
	eventually(t, func(t *assert.CollectT) {
		write(punctual(time.Now().UnixMilli()))
		require.Contains(t, hook.history(), "firing Hot")
		require.Contains(t, m.call("GET", total, "").body, "incomplete: rules recorded total from")
	})
	require.Contains(t, m.must("GET", "/api/v1/query?query=m_load", "").body, `"complete":true`)
}
