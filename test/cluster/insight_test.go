package cluster

import (
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/insight"
)

func TestATeamFindsStopsAndBlocksItsOwnCostlyQuery(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	m, stranger := team{t, c.Nodes[0].URL, "a"}, team{t, c.Nodes[0].URL, "b"}
	elsewhere, sh := team{t, c.Nodes[1].URL, "a"}, shell{node: c.Nodes[1], env: []string{"TIDEMARK_TENANT=a"}}
	m.must("PUT", "/admin/tenants/a", `{"max_query_seconds": 600, "blocked_queries": [{"pattern": "huge_.*", "regex": true, "reason": "ask first"}]}`)
	// It takes hours, and little memory.
	const costly = "sum_over_time(quantile_over_time(0.5, vector(time() % 977)[100000s:1s])[100000s:1s])"
	path := "/api/v1/query?query=" + url.QueryEscape(costly)
	ended := make(chan answer, 1)
	go func() { ended <- m.settled("GET", path, "") }()
	var id string
	eventually(t, func(t *assert.CollectT) {
		active := decode[insight.Active](t, elsewhere.call("GET", "/api/v1/status/active_queries", ""))
		require.Len(t, active.Data, 1)
		require.Equal(t, costly, active.Data[0].Query)
		id = active.Data[0].ID
	})
	require.NotContains(t, stranger.must("GET", "/api/v1/status/active_queries", "").body, id)
	require.Equal(t, http.StatusNotFound, stranger.settled("DELETE", "/api/v1/status/active_queries/"+id, "").status)
	eventually(t, func(t *assert.CollectT) { sh.run(t, "queries", 0, id) })
	shell{node: c.Nodes[2]}.run(t, "queries stop --tenant a "+id, 0)
	require.Contains(t, (<-ended).body, "it was stopped")

	m.instant("1 + 1")
	elsewhere.instant("1 + 1")
	eventually(t, func(t *assert.CollectT) {
		top := decode[insight.Top](t, m.call("GET", "/api/v1/status/top_queries", ""))
		require.Len(t, top.BySumDuration, 2)
		require.Equal(t, "1 + 1", top.ByCount[0].Query)
		require.GreaterOrEqual(t, top.ByCount[0].Count, 2)
		sh.run(t, "queries top", 0, costly)
	})
	require.NotContains(t, stranger.must("GET", "/api/v1/status/top_queries", "").body, "1 + 1")

	// The team adds a block of its own, and cannot lift the operator's.
	require.Contains(t, m.settled("PUT", "/api/v1/settings", `{"blocked_queries": [{"pattern": "(", "regex": true}]}`).body, "blocked_queries: entry 1")
	m.must("PUT", "/api/v1/settings", `{"blocked_queries": ["1+1"]}`)
	require.Contains(t, m.call("GET", "/api/v1/query?query=1+%2B+1", "").body, "blocked_queries")
	stranger.instant("1 + 1")
	m.must("PUT", "/api/v1/settings", `{"blocked_queries": []}`)
	m.instant("1 + 1")
	a := m.call("GET", "/api/v1/query_range?start=0&end=1&step=1&query=sum(huge_metric)", "")
	require.Equal(t, http.StatusBadRequest, a.status)
	require.Contains(t, a.body, "ask first")

	c.Nodes[2].Kill()
	sh.run(t, "queries", 3, "incomplete")
}
