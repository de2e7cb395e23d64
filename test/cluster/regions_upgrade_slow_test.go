//go:build slow

package cluster

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// The last release sets up both clusters. One is then upgraded, rolled back, upgraded again and finalized, and the copy goes on at each
// step. The two then change places, so that each release has both followed and yielded, and the other is upgraded too.
func TestAStandbyGoesOnFollowingThroughTheUpgradeOfEitherSide(t *testing.T) {
	t.Parallel()
	last, next := clustertest.BuildCommit(t, clustertest.LastRelease), clustertest.Binary(t)
	for upgraded, name := range []string{"the first cluster", "the standby"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var both [2]*localcluster.Cluster
			for i := range both {
				args := func(int) []string { return []string{"--admin-token", adminToken} }
				both[i] = clustertest.Start(t, localcluster.Config{Binary: last, Nodes: 1, Partitions: 2 + i, Args: args})
			}
			r, steps := linkRegions(t, both[0], both[1]), 0
			from, to := r.old, r.next
			requireCopied := func() {
				t.Helper()
				steps++
				requireFollowing(from, to, steps)
			}
			upgrade := func(c *localcluster.Cluster) {
				for _, program := range []string{next, last, next} {
					restartAllWith(t, c, program)
					requireCopied()
				}
				eventually(t, func(t *assert.CollectT) { administering(c.Nodes[0]).run(t, "upgrade finalize", 0) })
				requireCopied()
			}
			r.follow()
			requireCopied()
			upgrade(both[upgraded])

			r.cut()
			uncopied := time.Now()
			from.write(seriesAt(uncopied, 1, "uncopied"))
			r.nextShell.run(t, "promote", 0)
			r.heal()
			to.awaitFilled()
			got, _ := to.ask(t, "uncopied", uncopied)
			require.Len(t, got, 1)
			r.oldShell.run(t, "follow --from-token "+adminToken+" --from "+to.url, 0)
			from, to = to, from
			requireCopied()
			upgrade(both[1-upgraded])
		})
	}
}

// requireFollowing makes a change of each kind, and waits until a standby has them.
func requireFollowing(from, to account, step int) {
	t, at := from.t, time.Now().Add(-time.Minute)
	t.Helper()
	name := fmt.Sprint("step", step)
	from.write(seriesAt(at, 1, name, "is", "kept"), seriesAt(at, 1, name, "is", "deleted"))
	from.must("PUT", "/admin/tenants/"+from.id, fmt.Sprintf(`{"max_series": %d}`, 1000+step))
	from.must("POST", "/prometheus/config/v1/rules/n", fmt.Sprintf(`{name: g, rules: [{alert: %s, expr: "nothing > 0"}]}`, name))
	from.must("PUT", "/api/v1/dashboards/d", fmt.Sprintf(`{"title": %q, "panels": []}`, name))
	kept, revoked := issue(t, from.url, from.id, "read"), issue(t, from.url, from.id, "read")
	to.awaitCopied()
	from.must("POST", "/api/v1/admin/tsdb/delete_series?match[]="+name+`{is="deleted"}`, "")
	from.must("DELETE", "/admin/tokens/"+revoked.ID, "")
	to.awaitSame(from, at, name)
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, to.call("GET", "/admin/tenants/"+to.id, "").body, fmt.Sprintf(`"max_series":%d`, 1000+step))
		require.Contains(t, to.call("GET", "/prometheus/config/v1/rules/n/g", "").body, name)
		require.Contains(t, to.call("GET", "/api/v1/dashboards/d", "").body, name)
		require.Equal(t, http.StatusOK, to.readsWith(kept))
		require.Equal(t, http.StatusUnauthorized, to.readsWith(revoked))
	})
}

// readsWith returns the status of a read with a token.
func (a account) readsWith(token issued) int {
	return call("GET", a.url+"/api/v1/labels", "", bearer(token.Token)...).status
}
