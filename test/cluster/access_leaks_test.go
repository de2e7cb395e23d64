package cluster

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func TestATokenIsSuspendedWithTheTokenThatMadeItUntilItIsAdopted(t *testing.T) {
	t.Parallel()
	n := startGuarded(t, 1).Nodes[0]
	base := n.URL
	maker := issue(t, base, "a", "manage", "read")
	made := decode[issued](t, postUntilFinal(t, base+"/api/v1/tokens", `{"scopes": ["read"]}`, bearer(maker.Token)...))
	require.Equal(t, 2, call("DELETE", base+"/admin/tokens/"+maker.ID, "", bearer(adminToken)...).status/100)
	read := func(by issued) int { return call("GET", base+"/api/v1/labels", "", bearer(by.Token)...).status }
	require.Equal(t, http.StatusUnauthorized, read(maker))
	require.Equal(t, http.StatusServiceUnavailable, read(made), "the token has outlasted its maker")

	heir, stranger := issue(t, base, "a", "manage"), issue(t, base, "b", "manage")
	shell{node: n}.run(t, "token adopt "+made.ID+" --token "+stranger.Token, 1, "there is no token")
	shell{node: n}.run(t, "token adopt "+made.ID+" --token "+heir.Token, 0)
	require.Equal(t, http.StatusOK, read(made))
	administering(n).run(t, "token revoke "+heir.ID, 0, "These are suspended", made.ID)
	require.Equal(t, http.StatusServiceUnavailable, read(made))
}

func TestARefusalOfAnInfluxDB1WriteNamesNoNode(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	m := team{t, c.Nodes[0].URL, "a"}
	m.must("POST", "/write", "m v=1")
	names := c.Nodes[0].ID() + "|" + c.Nodes[1].ID() + "|" + c.Nodes[2].ID()
	c.Nodes[1].Kill()
	c.Nodes[2].Kill()
	var senders sync.WaitGroup
	for host := range 40 {
		senders.Go(func() {
			assert.NotRegexp(t, names, m.call("POST", "/write", fmt.Sprintf("m,host=%d v=1", host)).body, "a refusal names a node")
		})
		time.Sleep(30 * time.Millisecond)
	}
	senders.Wait()
}

// One replica misses a tenant's deletion, and is later the only one that a query node can reach.
func TestALaterTenantReadsNothingOfTheDeletedOneFromAReplicaThatIsBehind(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 4, Partitions: 4, Args: func(i int) []string {
		return map[int][]string{3: {"--roles", "query"}}[i]
	}})
	behind, writer, reader := c.Nodes[0], team{t, c.Nodes[1].URL, "a"}, team{t, c.Nodes[3].URL, "a"}
	writer.must("POST", "/api/v2/write", "revenue,customer=former eur=1")
	writer.must("PUT", "/api/v1/dashboards/d", `{"title": "former"}`)
	require.Contains(t, team{t, behind.URL, "a"}.instant("revenue_eur"), "former")
	time.Sleep(time.Second) // The replica stores that the write is committed.
	behind.Kill()
	writer.settled("DELETE", "/admin/tenants/a", "")
	writer.must("PUT", "/admin/tenants/a", "{}")
	writer.must("POST", "/api/v2/write", "revenue,customer=later eur=1")
	const query = "/api/v1/query?query=revenue_eur"
	eventually(t, func(t *assert.CollectT) {
		body := reader.call("GET", query, "").body
		require.Contains(t, body, `"later"`)
		require.NotContains(t, body, `"former"`)
	})
	c.Nodes[1].Kill()
	c.Nodes[2].Kill()
	require.NoError(t, behind.Start())
	for began := time.Now(); time.Since(began) < 15*time.Second; time.Sleep(250 * time.Millisecond) {
		require.NotContains(t, reader.call("GET", query, "").body, `"former"`, "the later tenant reads the deleted one's series")
		require.NotContains(t, reader.call("GET", "/api/v1/dashboards", "").body, `"former"`, "it reads the deleted one's dashboards")
	}
}
