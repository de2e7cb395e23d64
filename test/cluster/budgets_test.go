package cluster

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// burstOf is line protocol for so many series of a job, over 100 metrics.
func burstOf(job string, first, count int) string {
	var lines strings.Builder
	for i := first; i < first+count; i++ {
		fmt.Fprintf(&lines, "m%d,job=%s,user=%d total=1\n", i%100, job, i)
	}
	return lines.String()
}

func TestOneJobsBurstMeetsItsBudgetWhileTheOthersGoOn(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	m, hook := team{t, c.Nodes[0].URL, "a"}, startWebhook(t)
	sh := shell{node: c.Nodes[1], dir: t.TempDir(), env: []string{"TIDEMARK_TENANT=a"}}
	m.configure(hook.URL, true)
	m.must("PUT", "/admin/tenants/a", `{"max_series": 2000, "lateness_seconds": 1}`)
	m.must("POST", "/api/v2/write", burstOf("shop", 0, 170)+burstOf("db", 0, 20))
	eventually(t, func(t *assert.CollectT) {
		sh.run(t, "budgets job --max-series 100", 3, "would have rejected 70 series", "170%")
	})

	file := "\ufeffseries_budgets:\r\n  - {label: job, max_series: 200, values: {404: 5}, dry_run: true}\r\n"
	require.NoError(t, os.WriteFile(filepath.Join(sh.dir, "s.yml"), []byte(file), 0o600))
	sh.run(t, "settings apply s.yml", 0, `"values":{"404":5}`)
	hook.await(t, "firing TidemarkSeriesBudget")
	m.must("POST", "/api/v2/write", burstOf("404", 0, 10))

	m.must("PUT", "/api/v1/settings", `{"series_budgets": [{"label": "job", "max_series": 200}]}`)
	for i, n := range c.Nodes {
		other := team{t, n.URL, "a"}
		other.must("GET", "/api/v1/settings", "") // The node's copy of the catalog is current after this.
		a := other.settled("POST", "/api/v2/write", burstOf("shop", 3000*(i+1), 3000)+burstOf("db", 20*(i+1), 20))
		require.Equal(t, http.StatusBadRequest, a.status)
		require.Contains(t, a.body, `series_budgets: tenant a gives job=\"shop\" a budget of 200`)
	}
	// An intake that cannot reach the others in time decides by itself, so each may fill the budget once.
	require.Contains(t, m.instant(`count({job="shop"}) >= 200 <= 600`), `"value"`)
	require.Contains(t, m.instant(`count({job="shop"})`), `with job=\"shop\" may be missing`)
	require.Contains(t, m.instant(`count({job="db"})`), `"80"]`)
	require.NotContains(t, m.instant(`m7_total{job="db"}`), "rejected")
	m.must("POST", "/api/v2/write", burstOf("shop", 0, 170))
	hook.await(t, "firing TidemarkSeriesRejected")
	require.NotContains(t, hook.history(), "firing TidemarkSeriesLimit")

	m.must("PUT", "/api/v1/settings", `{"series_budgets": [{"label": "job", "max_series": 200, "values": {"shop": 1500}}]}`)
	m.must("POST", "/api/v2/write", burstOf("shop", 20_000, 100))
	hook.await(t, "resolved TidemarkSeriesBudget")
}
