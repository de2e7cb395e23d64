package cluster

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/adminapi"
)

func TestCostlyTenantsAreFoundAndTheirUsageOutlastsARestart(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	of := func(id string) team { return team{t, c.Nodes[0].URL, id} }
	of("a").must("PUT", "/admin/tenants/_default", `{"lateness_seconds": 1}`)
	for _, id := range []string{"quiet-1", "quiet-2", "quiet-3", "by-queries", "by-rules"} {
		of(id).must("POST", "/api/v2/write", checkouts(0, 50))
	}
	of("by-series").must("POST", "/api/v2/write", checkouts(0, 2000))
	for range 50 {
		of("quiet-1").instant("1")
	}
	for range 3 {
		of("by-queries").instant("sum(last_over_time(checkout_total[1h]))")
	}
	costs := func(t require.TestingT, more string) (all adminapi.Costs) {
		all = decode[adminapi.Costs](t, call("GET", c.Nodes[1].URL+adminapi.CostsPath+"?"+more, ""))
		require.True(t, all.Complete, all.Warnings)
		return all
	}
	eventually(t, func(t *assert.CollectT) {
		first := costs(t, "sort=points_read&top=1").Tenants[0]
		require.Equal(t, "by-queries", first.Tenant)
		require.GreaterOrEqual(t, first.PointsRead, uint64(150)) // A late node's work is asked of another too.
		require.Zero(t, first.RulePointsRead)
		require.Equal(t, "by-series", costs(t, "sort=active_series").Tenants[0].Tenant)
		require.EqualValues(t, 2000, costs(t, "tenant=by-series").Tenants[0].ActiveSeries)
	})

	of("by-rules").must("POST", "/prometheus/config/v1/rules/n",
		`{name: g, interval: 1s, rules: [{alert: A, expr: 'max(stddev_over_time(checkout_total[5m:100ms])) < 0'}]}`)
	sh := shell{node: c.Nodes[2]}
	eventually(t, func(t *assert.CollectT) {
		first := costs(t, "sort=processor_seconds").Tenants[0]
		require.Equal(t, "by-rules", first.Tenant)
		require.Equal(t, first.ProcessorSeconds, first.RuleProcessorSeconds)
		require.Positive(t, first.RulePointsRead)
		require.Contains(t, sh.run(t, "tenant usage --top 3", 0, "3 of 6 tenants", "by-series"), "by-rules")
	})

	// Hours go by and rules run, so only the columns that those leave alone are compared.
	bill := func(t require.TestingT) (lines []string) {
		for line := range strings.Lines(sh.run(t, "tenant usage --from 7d --sort tenant --csv", 0, "tenant,from,to,share,")) {
			if cells := strings.Split(line, ","); cells[0] != "by-rules" {
				lines = append(lines, fmt.Sprint(cells[0], cells[4], cells[6:]))
			}
		}
		return lines
	}
	var before []string
	eventually(t, func(t *assert.CollectT) { before = bill(t) })
	for _, n := range c.Nodes {
		n.Kill()
	}
	for _, n := range c.Nodes {
		require.NoError(t, n.Start())
	}
	eventually(t, func(t *assert.CollectT) { require.Equal(t, before, bill(t)) })
	require.Equal(t, http.StatusBadRequest, call("GET", sh.node.URL+adminapi.CostsPath+"?sort=cost", "").status)
}
