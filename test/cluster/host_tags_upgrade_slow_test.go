//go:build slow

package cluster

import (
	"fmt"
	"net/url"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/adminapi"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// The tenants "tagged" and "guarded" have had their hosts' tags in their series, and "plain" has not. The last two have tokens with selectors.
func TestAnUpgradeRenamesNoDatadogSeriesAndWidensNoToken(t *testing.T) {
	t.Parallel()
	last := clustertest.BuildCommit(t, clustertest.Version10)
	c := clustertest.Start(t, localcluster.Config{Binary: last, Nodes: 1, Partitions: 4,
		Args: func(int) []string { return []string{"--admin-token", adminToken} }})
	n, teams := c.Nodes[0], map[string]datadogTeam{}
	for _, id := range []string{"tagged", "guarded", "plain"} {
		teams[id] = datadogTeam{t, n.URL, bearer(adminToken, "X-Scope-OrgID", id)}
		decode[any](t, teams[id].settled("PUT", "/admin/tenants/"+id, fmt.Sprintf(`{"datadog_host_tags": %t}`, id != "plain")))
	}
	reader := func(id, selector string) datadogTeam {
		made := teams[id].settled("POST", "/admin/tokens", fmt.Sprintf(`{"tenant": %q, "scopes": ["read"], "selector": %q}`, id, selector))
		return datadogTeam{t, n.URL, bearer(decode[issued](t, made).Token)}
	}
	onlyProd, allButProd, plainProd := reader("guarded", `{env="prod"}`), reader("guarded", `{env!="prod"}`), reader("plain", `{env="prod"}`)

	// Each round has the Agents announce, flush, and retry their last flush.
	var times []int64
	round := func(host, version string) (now int64) {
		time.Sleep(time.Second)
		var agents sync.WaitGroup
		for _, d := range teams {
			agents.Go(func() { d.announce(host, "env:prod", "version:"+version) })
		}
		agents.Wait()
		times = append(times, time.Now().Unix())
		for _, d := range teams {
			for _, at := range times[max(0, len(times)-2):] {
				d.flush(host, at, "Team:Shop")
			}
		}
		return times[len(times)-1]
	}
	round("a", "1")
	before := map[string][]map[string]string{}
	for id, d := range teams {
		before[id] = d.stored()
	}
	requireSums := func(d datadogTeam, now int64) {
		require.Equal(t, map[string]string{"[]": "50"}, d.ask("sum(queue)", now))
		require.Equal(t, map[string]string{"[]": fmt.Sprint(7 * len(times))}, d.ask("sum(increase(orders[1h]))", now))
	}
	requireUnchanged := func() {
		now := round("a", "1")
		for id, d := range teams {
			require.Equal(t, before[id], d.stored(), id)
			requireSums(d, now)
		}
		requireSums(onlyProd, now)
		require.Empty(t, allButProd.ask(`{__name__=~".+"}`, now))
		require.Empty(t, plainProd.ask(`{__name__=~".+"}`, now))
	}
	restartAllWith(t, c, clustertest.Binary(t))
	requireUnchanged()
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, adminapi.Finalized, decode[adminapi.Upgrade](t, call("GET", n.URL+"/admin/upgrade", "", bearer(adminToken)...)).Stage)
	})
	requireUnchanged()
	require.Contains(t, teams["plain"].flush("a", times[0], "Team:Shop"), "datadog_normalize_names")

	// A change of tags would have renamed the series under version 10 too.
	now := round("a", "2")
	for id, d := range teams {
		requireSums(d, now)
		require.Equal(t, map[string]string{"[env:prod version:2]": "50"}, d.ask("sum by (env, version) (queue)", now), id)
		require.Equal(t, map[string]string{"[env:prod version:1]": "50"}, d.ask("sum by (env, version) (queue)", times[0]), id)
	}
	require.Equal(t, before["plain"], teams["plain"].stored())
	require.Equal(t, map[string]string{"[Team:Shop __name__:queue host:a]": "50"}, teams["tagged"].ask("queue", now))

	times = nil
	now = round("new", "2")
	require.Len(t, onlyProd.ask("queue", now), 2)
	require.Empty(t, allButProd.ask(`{__name__=~".+"}`, now))
	require.Empty(t, plainProd.ask(`{__name__=~".+"}`, now))
}

// stored lists the series of the flushes as they are stored.
func (d datadogTeam) stored() []map[string]string {
	path := "/api/v1/series?match[]=" + url.QueryEscape(`{__name__=~"queue|orders"}`)
	return decode[struct{ Data []map[string]string }](d.t, d.settled("GET", path, "")).Data
}
