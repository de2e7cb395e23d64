//go:build slow

package cluster

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
	"github.com/harborlight/tidemark/internal/rpc"
)

// countWithHeaders asks once. It returns the number of points of a selector, and whether the answer was complete.
func countWithHeaders(n *localcluster.Node, selector string, headers ...string) (points int, complete bool) {
	query := url.Values{"query": {selector + "[1d]"}, "time": {fmt.Sprint(time.Now().Add(15 * time.Minute).Unix())}}
	a := call("GET", n.URL+"/api/v1/query?"+query.Encode(), "", headers...)
	var r reading
	if a.status != 200 || json.Unmarshal([]byte(a.body), &r) != nil {
		return 0, false
	}
	for _, series := range r.Data.Result {
		points += len(series.Values)
	}
	return points, r.Tidemark.Complete
}

// A sender of tenant a is slow with its body. Meanwhile the tenant is deleted, with its tokens, and the name is used again.
func TestAWriteThatOverlapsADeletionDoesNotReachALaterTenant(t *testing.T) {
	t.Parallel()
	n, admin := startGuarded(t, 1).Nodes[0], bearer(adminToken)
	require.Equal(t, http.StatusOK, call("PUT", n.URL+"/admin/tenants/a", "{}", admin...).status)
	old := issue(t, n.URL, "a", "write")

	conn, err := net.Dial("tcp", strings.TrimPrefix(n.URL, "http://"))
	require.NoError(t, err)
	defer conn.Close()
	body := "secret,owner=first value=1\n"
	fmt.Fprintf(conn, "POST /api/v2/write HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", old.Token, len(body), body[:5])
	time.Sleep(200 * time.Millisecond)

	require.Equal(t, http.StatusNoContent, call("DELETE", n.URL+"/admin/tenants/a", "", admin...).status)
	require.Equal(t, http.StatusOK, call("PUT", n.URL+"/admin/tenants/a", "{}", admin...).status)
	later := issue(t, n.URL, "a", "read")
	fmt.Fprint(conn, body[5:])
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)

	got, complete := countWithHeaders(n, `{owner="first"}`, bearer(later.Token)...)
	require.True(t, complete)
	require.Zero(t, got, "the later tenant has the earlier one's point, whose write got %d", response.StatusCode)
}

// A gateway is a cluster whose front node has no replicas, and whose holder has the only one of a tenant's partition,
// and none of the catalog. One replica only keeps the tests small.
type gateway struct {
	*localcluster.Cluster
	front, holder *localcluster.Node
	tenant        string
}

func startGateway(t *testing.T, args ...string) gateway {
	const front = 4
	g := gateway{Cluster: clustertest.Start(t, localcluster.Config{Nodes: 5, Replicas: 1, Partitions: 8, Args: func(i int) []string {
		if i == front {
			return append(slices.Clip(args), "--roles", "intake,query")
		}
		return args
	}})}
	admin := bearer(adminToken)
	g.front = g.Nodes[front]
	voters := decode[catalog.Snapshot](t, call("GET", g.front.URL+"/admin/backup/catalog", "", admin...)).Placements[catalog.Group].Voters
	g.holder = g.Nodes[slices.IndexFunc(g.Nodes[:front], func(n *localcluster.Node) bool {
		return !slices.ContainsFunc(voters, func(id rpc.NodeID) bool { return id.String() == n.ID() })
	})]
	partitions := decode[[]partitionStatus](t, call("GET", g.holder.URL+"/admin/partitions", "", admin...))
	for i := 0; g.tenant == ""; i++ {
		status := decode[tenantStatus](t, call("PUT", g.holder.URL+"/admin/tenants/t"+strconv.Itoa(i), `{"partitions": 1}`, admin...))
		if partitions[status.PartitionIDs[0]].Replicas[0] == g.holder.ID() {
			g.tenant = "t" + strconv.Itoa(i)
		}
	}
	return g
}

func (g gateway) isolate(t *testing.T) {
	require.Equal(t, 2, call("POST", g.front.URL+"/admin/faults", `{"isolate_seconds": 600}`, bearer(adminToken)...).status/100)
	time.Sleep(4 * time.Second)
}

// reconnectWithoutCatalog lets the front node reach the holder again, but none of the catalog's replicas.
func (g gateway) reconnectWithoutCatalog(t *testing.T) {
	for _, n := range g.Nodes {
		if n != g.front && n != g.holder {
			n.Kill()
		}
	}
	require.Equal(t, 2, call("POST", g.front.URL+"/admin/faults", `{"isolate_seconds": 0}`, bearer(adminToken)...).status/100)
	time.Sleep(15 * time.Second)
}

const laterPager = `alertmanager_config: "{route: {receiver: %[1]s}, receivers: [{name: %[1]s}]}"`

// fillTenant gives a tenant one of each thing that it can have, with a mark in it.
func fillTenant(t *testing.T, base, token, mark string) {
	for _, r := range changesWith(mark) {
		eventually(t, func(t *assert.CollectT) {
			a := call(r.method, base+r.path, r.body, bearer(token)...)
			require.Equal(t, 2, a.status/100, "%s: %s", r.path, a.body)
		})
	}
}

type markedChange struct{ method, path, body, listedAt string }

func changesWith(mark string) []markedChange {
	const rules, silences = "/prometheus/config/v1/rules/n", "/alertmanager/api/v2/silences"
	silence := fmt.Sprintf(`{"matchers": [{"name": "a", "value": %q}], "endsAt": %q}`, mark, time.Now().Add(time.Hour).Format(time.RFC3339))
	return []markedChange{
		{"POST", "/api/v2/write", "secret,owner=" + mark + " value=1", "/api/v1/label/owner/values"},
		{"POST", rules, `{name: ` + mark + `, rules: [{alert: A, expr: "vector(0) > 1"}]}`, rules},
		{"PUT", "/api/v1/dashboards/" + mark, `{"title": "a title"}`, "/api/v1/dashboards"},
		{"POST", "/alertmanager/config", fmt.Sprintf(laterPager, mark), "/alertmanager/config"},
		{"POST", silences, silence, silences},
	}
}

func issueForAll(t *testing.T, base, tenant string) issued {
	return issue(t, base, tenant, "read", "write", "rules", "dashboards", "delete")
}

// The front node is cut off while a tenant is deleted and its name is used again.
func TestARevokedTokenReachesNoLaterTenant(t *testing.T) {
	t.Parallel()
	g := startGateway(t, "--admin-token", adminToken, "--cluster-secret", "a-secret-shared-by-the-nodes")
	admin, front, holder := bearer(adminToken), g.front, g.holder
	old := issueForAll(t, front.URL, g.tenant)
	fillTenant(t, front.URL, old.Token, "zero")
	g.isolate(t)

	require.Equal(t, http.StatusNoContent, call("DELETE", holder.URL+"/admin/tenants/"+g.tenant, "", admin...).status)
	require.Equal(t, http.StatusOK, call("PUT", holder.URL+"/admin/tenants/"+g.tenant, `{"partitions": 1}`, admin...).status)
	later := issueForAll(t, holder.URL, g.tenant)
	fillTenant(t, holder.URL, later.Token, "second")
	g.reconnectWithoutCatalog(t)

	var read, wrote int
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline) && (read == 0 || wrote == 0); time.Sleep(time.Second) {
		call("POST", front.URL+"/api/v2/write", "planted,owner=first value=1", bearer(old.Token)...)
		read, _ = countWithHeaders(front, `{owner="second"}`, bearer(old.Token)...)
		wrote, _ = countWithHeaders(holder, `{owner="first"}`, bearer(later.Token)...)
	}
	assert.Zero(t, read, "the deleted tenant's token reads the later tenant's points")
	assert.Zero(t, wrote, "the deleted tenant's token writes to the later tenant")
	for _, r := range changesWith("planted") {
		assert.NotContains(t, call("GET", front.URL+r.listedAt, "", bearer(old.Token)...).body, "second", r.listedAt)
		assert.NotEqual(t, 2, call(r.method, front.URL+r.path, r.body, bearer(old.Token)...).status/100, r.path)
	}
}

// A node sleeps through a tenant's deletion and the next one's start. The deleted tenant's clients call it before it wakes.
func TestRequestsThatWaitedForAPausedNodeReachNoLaterTenant(t *testing.T) {
	t.Parallel()
	c, admin := startGuarded(t, 3), bearer(adminToken)
	well, paused := c.Nodes[0], c.Nodes[2]
	for range 3 {
		old := issueForAll(t, paused.URL, "a")
		fillTenant(t, paused.URL, old.Token, "zero")
		paused.Pause()
		deleteTenant := func(t *assert.CollectT) {
			require.Equal(t, http.StatusNoContent, call("DELETE", well.URL+"/admin/tenants/a", "", admin...).status)
		}
		eventually(t, deleteTenant)
		later := issueForAll(t, well.URL, "a")
		fillTenant(t, well.URL, later.Token, "second")

		var clients sync.WaitGroup
		for _, r := range append(changesWith("planted"), markedChange{"POST", "/api/v1/admin/tsdb/delete_series?match[]=secret_value", "", "/api/v1/labels"}) {
			clients.Go(func() {
				assert.NotEqual(t, 2, call(r.method, paused.URL+r.path, r.body, bearer(old.Token)...).status/100, r.path)
			})
			clients.Go(func() {
				assert.NotContains(t, call("GET", paused.URL+r.listedAt, "", bearer(old.Token)...).body, "second", r.listedAt)
			})
		}
		time.Sleep(time.Second)
		paused.Resume()
		clients.Wait()
		for _, r := range changesWith("") {
			eventually(t, func(t *assert.CollectT) {
				listed := call("GET", well.URL+r.listedAt, "", bearer(later.Token)...).body
				require.Contains(t, listed, "second", r.listedAt)
				require.NotContains(t, listed, "planted", r.listedAt)
			})
		}
		eventually(t, deleteTenant)
	}
}

// beginRequest sends a request's headers and the first bytes of its body. finish sends the rest, and returns the status.
func beginRequest(t *testing.T, n *localcluster.Node, r markedChange) (conn net.Conn, finish func() int) {
	conn, err := net.Dial("tcp", strings.TrimPrefix(n.URL, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	first := min(5, len(r.body))
	fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nHost: x\r\nX-Scope-OrgID: a\r\nContent-Length: %d\r\n\r\n%s", r.method, r.path, len(r.body), r.body[:first])
	return conn, func() int {
		fmt.Fprint(conn, r.body[first:])
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		return response.StatusCode
	}
}

// There is no fault, and no token. Requests have sent their headers when their tenant is deleted, and their bodies afterwards.
func TestARequestDoesNotOutliveItsTenant(t *testing.T) {
	t.Parallel()
	for name, again := range map[string]bool{"the name is used again": true, "it is not": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := start(t, 1).Nodes[0]
			m := team{t, n.URL, "a"}
			fill := func(mark string) {
				for _, r := range changesWith(mark) {
					m.must(r.method, r.path, r.body)
				}
			}
			fill("zero")
			waiting := map[string]func() int{}
			for _, r := range changesWith("planted") {
				_, waiting[r.path] = beginRequest(t, n, r)
			}
			time.Sleep(time.Second)
			m.must("DELETE", "/admin/tenants/a", "")
			if again {
				fill("second")
			}
			for path, finish := range waiting {
				assert.GreaterOrEqual(t, finish(), 400, path)
			}
			for _, r := range changesWith("") {
				assert.NotContains(t, m.call("GET", r.listedAt, "").body, "planted", r.listedAt)
			}
			assert.Equal(t, again, m.call("GET", "/admin/tenants/a", "").status == http.StatusOK, "whether there is a tenant")
		})
	}
}

// Deletions wait at a paused node until their clients hang up, and are repeated at another. Later changes follow, and then the node wakes.
func TestAChangeThatItsClientGaveUpUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	m, paused := team{t, c.Nodes[0].URL, "a"}, c.Nodes[2]
	const dashboard = "/api/v1/dashboards/shop"
	for round := range 6 {
		other := fmt.Sprint("/admin/tenants/b", round)
		m.must("PUT", other, "{}")
		team{t, paused.URL, "a"}.must("PUT", dashboard, `{"title": "zero"}`)
		paused.Pause()
		for range 8 {
			for _, path := range []string{other, dashboard} {
				conn, _ := beginRequest(t, paused, markedChange{method: "DELETE", path: path})
				conn.Close()
			}
		}
		m.must("DELETE", dashboard, "")
		m.must("PUT", dashboard, `{"title": "again"}`)
		m.must("DELETE", other, "")
		m.must("PUT", other, "{}")
		paused.Resume()
		time.Sleep(5 * time.Second)
		m.must("GET", dashboard, "")
		m.must("GET", other, "")
	}
}

func TestALaterTenantIsNotRefusedForTheSeriesOfTheDeletedOne(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	m := team{t, n.URL, "a"}
	for life := range 4 {
		m.must("PUT", "/admin/tenants/a", `{"max_series": 100, "over_series_limit": "reject"}`)
		var lines strings.Builder
		for host := range 100 {
			fmt.Fprintf(&lines, "load,host=%d,life=%d value=1\n", host, life)
		}
		m.must("POST", "/api/v2/write", lines.String())
		m.must("DELETE", "/admin/tenants/a", "")
	}
}

func TestATenantsSettingsAreShownFromOneVersion(t *testing.T) {
	t.Parallel()
	m := team{t, start(t, 3).Nodes[0].URL, "a"}
	m.must("PUT", "/admin/tenants/a", "{}")
	var readers sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer readers.Wait()
	defer stop()
	for range 4 {
		readers.Go(func() {
			for ctx.Err() == nil {
				var shown struct {
					Points     int `json:"max_query_points"`
					Overridden []string
				}
				if a := m.call("GET", "/admin/tenants/a", ""); a.status == http.StatusOK && assert.NoError(t, json.Unmarshal([]byte(a.body), &shown)) {
					assert.Equal(t, shown.Points == 777, slices.Contains(shown.Overridden, "max_query_points"), "settings and overrides disagree")
				}
			}
		})
	}
	for i := 0; i < 200 && !t.Failed(); i++ {
		m.must("PUT", "/admin/tenants/a", `{"max_query_points": 777}`)
		m.must("PUT", "/admin/tenants/a", `{"max_query_points": null}`)
	}
}
