package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

func TestRecordedSeriesStayWithinMaxSeries(t *testing.T) {
	t.Parallel()
	if knownbug.OpenByChance(t, "A62", "series under a limit of 100") {
		return
	}
	n := start(t, 1).Nodes[0]
	m := team{t, n.URL, "default"}
	m.must("PUT", "/admin/tenants/default", `{"max_series": 100, "lateness_seconds": 1}`)
	writeHosts(t, n, m.id, "load", 90, time.Now())
	m.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [{record: copy, expr: load}]}`)
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, m.call("GET", "/api/v1/query?query=copy", "").body, `"copy"`)
	})
	require.LessOrEqual(t, instantValue(t, n.URL, `count({host!=""})`), 100.0, "series under a limit of 100")
}
