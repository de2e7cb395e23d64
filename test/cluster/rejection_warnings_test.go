//go:build slow

package cluster

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/localcluster"
)

const rejectedOrders = "rejected: new series of orders_total"

// rejectAnOrder has a team lose a series of orders_total.
func rejectAnOrder(t *testing.T, m team) {
	m.must("POST", "/api/v1/new_series/reject?metric=orders_total", "")
	eventually(t, func(t *assert.CollectT) {
		a := m.call("POST", "/api/v2/write", "orders,code=500 total=1")
		require.Equal(t, http.StatusBadRequest, a.status, a.body)
	})
}

func TestANodeThatHasMissedARejectionMarksItsAnswers(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	well, behind := c.Nodes[0], c.Nodes[2]
	if savedCatalog(t, behind).Placements[catalog.Group].Voters[0].String() == behind.ID() {
		well, behind = behind, well
	}
	m, neighbour := team{t, behind.URL, "a"}, team{t, behind.URL, "b"}
	ask := func(m team) string { return m.call("GET", "/api/v1/query?query=orders_total", "").body }
	m.must("POST", "/api/v2/write", "orders,code=200 total=1")
	neighbour.must("POST", "/api/v2/write", "orders,code=200 total=1")
	time.Sleep(6 * time.Second) // A node that is cut off as it starts takes the catalog from any other.
	cutFromCatalog(t, behind, 600)
	rejectAnOrder(t, team{t, well.URL, "a"})
	require.Regexp(t, rejectedOrders+"|incomplete:", ask(m))
	eventually(t, func(t *assert.CollectT) { require.Contains(t, ask(neighbour), `"complete":true`) })

	cutFromCatalog(t, behind, 0)
	eventually(t, func(t *assert.CollectT) {
		body := ask(m)
		require.Contains(t, body, `"complete":true`)
		require.Contains(t, body, rejectedOrders)
	})
}

func TestARemoteReadHasItsWarningsInHeaders(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	m := team{t, n.URL, "default"}
	m.must("POST", "/api/v2/write", "orders,code=200 total=1")
	rejectAnOrder(t, m)
	warnings := func(metric string, from time.Time) string {
		body, err := (&prompb.ReadRequest{Queries: []*prompb.Query{{
			StartTimestampMs: from.UnixMilli(), EndTimestampMs: time.Now().UnixMilli(),
			Matchers: []*prompb.LabelMatcher{{Name: "__name__", Value: metric}},
		}}}).Marshal()
		require.NoError(t, err)
		response, err := http.Post(m.url+"/api/v1/read", "application/x-protobuf", strings.NewReader(string(snappy.Encode(nil, body))))
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode)
		return strings.Join(response.Header.Values("X-Tidemark-Warning"), "\n")
	}
	require.Contains(t, warnings("orders_total", time.Now().Add(-time.Hour)), rejectedOrders)
	require.Empty(t, warnings("other", time.Now().Add(-time.Hour)))
	require.Contains(t, warnings("other", time.Now().AddDate(-20, 0, 0)), "expired:")
	m.must("PUT", "/api/v1/settings", `{"retention_rules": [{"match": "brief", "hours": 1}]}`)
	require.Contains(t, warnings("brief", time.Now().Add(-3*time.Hour)), "retention_rules")
	shell{node: n}.run(t, fmt.Sprintf("export --match brief --start %d %s", time.Now().Add(-3*time.Hour).Unix(), t.TempDir()), 0, "warning: expired:")
}

func TestARecorderThatIsSavedDuringARejectionDoesNotHideIt(t *testing.T) {
	t.Parallel()
	m := team{t, start(t, 1).Nodes[0].URL, "a"}
	m.must("POST", "/api/v2/write", "orders,code=200 total=1")
	rejectAnOrder(t, m)
	// The reader comes first, and is reached only through the second group.
	m.must("POST", "/prometheus/config/v1/rules/n", "{name: reader, rules: [{record: twice, expr: 2 * orders}]}")
	m.must("POST", "/prometheus/config/v1/rules/n", "{name: g, rules: [{record: orders, expr: sum(orders_total)}]}")
	for metric, warns := range map[string]bool{"orders": true, "twice": true, "other": false} {
		require.Equal(t, warns, strings.Contains(m.must("GET", "/api/v1/query?query="+metric, "").body, rejectedOrders), metric)
	}
}

func TestARestoredTenantStillWarnsOfItsRejectedSeries(t *testing.T) {
	t.Parallel()
	from, to, folder := start(t, 1).Nodes[0], start(t, 1).Nodes[0], filepath.Join(t.TempDir(), "backup")
	m := team{t, from.URL, "a"}
	m.must("POST", "/api/v2/write", "orders,code=200 total=1")
	rejectAnOrder(t, m)
	shell{node: from}.run(t, "backup "+folder, 0)
	shell{node: to}.run(t, "restore "+folder, 0)
	require.Contains(t, team{t, to.URL, "a"}.must("GET", "/api/v1/query?query=orders_total[1h]", "").body, rejectedOrders, "the warning is lost")
}

// The survivor was down as the series was rejected.
func TestARecoveredCatalogThatMissedARejectionMarksItsAnswers(t *testing.T) {
	t.Parallel()
	missARejection(t, start(t, 3), func() {})
}

func TestARecoveredCatalogTakesTheRejectionsOfTheBuckets(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	survivor := missARejection(t, start(t, 3, "--bucket", "file://"+root), func() { awaitObject(t, root+"/catalogs/*", `"rejections"`) })
	acceptLoss(t, []*localcluster.Node{survivor})
	var body string
	eventually(t, func(collect *assert.CollectT) {
		body = team{t, survivor.URL, "a"}.call("GET", "/api/v1/query?query=orders_total[1h]", "").body
		require.Contains(collect, body, `"complete":true`)
	})
	require.Contains(t, body, "rejected:", "the warning is lost")
}

// missARejection recovers a cluster from a node that was down while a series was rejected, and requires the mark of that recovery.
func missARejection(t *testing.T, c *localcluster.Cluster, beforeTheLoss func()) *localcluster.Node {
	well, survivor := c.Nodes[0], c.Nodes[2]
	if savedCatalog(t, survivor).Placements[catalog.Group].Voters[0].String() == survivor.ID() {
		well, survivor = survivor, well
	}
	m := team{t, survivor.URL, "a"}
	m.must("POST", "/api/v2/write", "orders,code=200 total=1")
	eventually(t, func(t *assert.CollectT) { require.Contains(t, savedCatalog(t, survivor).Tenants, "a") })
	survivor.Stop()
	eventually(t, func(collect *assert.CollectT) {
		require.Equal(collect, http.StatusOK, call("PUT", well.URL+"/admin/tenants/a", `{}`).status)
	})
	rejectAnOrder(t, team{t, well.URL, "a"})
	beforeTheLoss()
	c.Kill()
	recoverAndStart(t, without(c.Nodes, survivor), []*localcluster.Node{survivor})
	requireMarked(t, survivor, "a", "orders_total[1h]")
	return survivor
}
