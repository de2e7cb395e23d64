package cluster

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
)

func administering(n *localcluster.Node) shell {
	return shell{node: n, env: []string{"TIDEMARK_TOKEN=" + adminToken}}
}

// requireAnswers checks how a token's write and its read are answered.
func requireAnswers(t *testing.T, n *localcluster.Node, token issued, write, read int) {
	t.Helper()
	a := post(n.URL, upAt(time.Now()), bearer(token.Token)...)
	require.Equal(t, write, a.status, a.body)
	a = call("GET", n.URL+"/api/v1/labels", "", bearer(token.Token)...)
	require.Equal(t, read, a.status, a.body)
}

func TestARestoredClusterTakesItsSendersTokens(t *testing.T) {
	t.Parallel()
	for _, from := range []string{"backup", "bucket"} {
		t.Run(from, func(t *testing.T) {
			t.Parallel()
			place, target := t.TempDir(), start(t, 2, "--admin-token", adminToken).Nodes[1]
			source := start(t, 1, "--admin-token", adminToken, "--bucket", "file://"+place).Nodes[0]
			agent, revoked, idle := issue(t, source.URL, "a", "write", "read"), issue(t, source.URL, "a", "write"), issue(t, source.URL, "idle", "write")
			admin := issue(t, source.URL, "", "admin")
			const rules = `{name: g, rules: [{alert: Gone, expr: absent(up)}]}`
			require.Equal(t, 2, call("POST", source.URL+"/prometheus/config/v1/rules/n", rules, bearer(adminToken, "X-Scope-OrgID", "a")...).status/100)
			administering(source).run(t, "token revoke "+revoked.ID, 0)
			restore := "restore " + place + "/backup"
			if from == "bucket" {
				restore = "restore --from-bucket file://" + place
				eventually(t, func(t *assert.CollectT) {
					catalogs, _ := filepath.Glob(place + "/catalogs/*")
					documents, _ := filepath.Glob(place + "/*/documents/*")
					require.NotEmpty(t, catalogs)
					saved, _ := os.ReadFile(catalogs[0])
					require.Contains(t, string(saved), `"revoked":["`+revoked.ID)
					require.NotContains(t, string(saved), agent.Token)
					require.Len(t, documents, savedCatalog(t, source).InitialCluster.Cluster.Partitions)
				})
			} else {
				administering(source).run(t, "backup "+place+"/backup", 0)
			}
			requireAnswers(t, target, agent, 503, 401)

			administering(target).run(t, restore, 0, "3 restored tokens", "tidemark token confirm")
			administering(target).run(t, "status --tenant a", 0, "no sender has written since the tenant was restored")
			requireAnswers(t, target, agent, 204, 503)
			requireAnswers(t, target, revoked, 401, 401)
			requireAnswers(t, target, idle, 204, 403)
			requireAnswers(t, target, admin, 204, 503)
			shell{node: target}.run(t, "token confirm --token "+admin.Token, 1, "may only write")
			require.Equal(t, 503, post(target.URL, remoteWrite(), bearer(admin.Token, "X-Tidemark-Backfill", "true", "X-Tidemark-Verbatim", "true")...).status)
			eventually(t, func(t *assert.CollectT) {
				require.NotContains(t, call("GET", target.URL+"/api/v1/watermark", "", bearer(adminToken, "X-Scope-OrgID", "a")...).body, "restored")
			})

			administering(target).run(t, "token revoke "+idle.ID, 0)
			administering(target).run(t, "token list", 0, "write,read (unconfirmed)")
			administering(target).run(t, "token confirm --tenant a", 0, "Confirmed 1 token.")
			administering(target).run(t, restore, 0, "kept: the revocation of token "+idle.ID)
			requireAnswers(t, target, agent, 204, 200)
			requireAnswers(t, target, idle, 401, 401)
			requireAnswers(t, target, admin, 204, 503)
		})
	}
}

func TestATenantMovesWithItsOwnTokensAndNoOthers(t *testing.T) {
	t.Parallel()
	source, target, place := startGuarded(t, 1).Nodes[0], startGuarded(t, 1).Nodes[0], t.TempDir()
	first, second, admin := issue(t, source.URL, "first", "write"), issue(t, source.URL, "second", "write"), issue(t, source.URL, "", "admin")
	requireAnswers(t, source, first, 204, 403)
	requireAnswers(t, source, second, 204, 403)
	administering(source).run(t, "backup --tenant first "+place+"/first", 0)
	manifest, err := os.ReadFile(place + "/first/manifest.json")
	require.NoError(t, err)
	require.NotContains(t, string(manifest), second.ID)
	administering(target).run(t, "restore "+place+"/first", 0, "1 restored token")

	administering(source).run(t, "token revoke "+first.ID, 0) // It has moved.
	administering(source).run(t, "tenant delete first --yes", 0)
	administering(source).run(t, "backup "+place+"/all", 0)
	administering(target).run(t, "restore --tenant second "+place+"/all", 0, "1 restored token")
	administering(target).run(t, "restore "+place+"/all", 3, "left out: token "+admin.ID)
	requireAnswers(t, target, first, 204, 403)
	requireAnswers(t, target, second, 204, 403)
	require.NotContains(t, administering(target).run(t, "token list", 0), admin.ID)
}

func TestAReleaseEndsTheWaitForARestoredTenantsSenders(t *testing.T) {
	t.Parallel()
	source, target, place := start(t, 1).Nodes[0], start(t, 1).Nodes[0], t.TempDir()
	team{t, source.URL, "a"}.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 1}`)
	team{t, source.URL, "a"}.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [{alert: Gone, expr: absent(up)}]}`)
	shell{node: source}.run(t, "backup "+place, 0)
	shell{node: target}.run(t, "restore "+place, 0)
	m := team{t, target.URL, "a"}
	restored := time.Now()
	eventually(t, func(t *assert.CollectT) {
		status := decode[struct{ Watermark float64 }](t, m.call("GET", "/api/v1/watermark", ""))
		require.Greater(t, status.Watermark, float64(restored.Unix()+4))
	})
	require.NotContains(t, m.must("GET", "/api/v1/alerts", "").body, "firing")
	require.NotContains(t, m.must("POST", "/api/v1/watermark/release", "").body, "restored")
	eventually(t, func(t *assert.CollectT) { require.Contains(t, m.call("GET", "/api/v1/alerts", "").body, "firing") })
}

func TestAClusterFoundedFromABackupTakesNoPointBeforeItsSettings(t *testing.T) {
	t.Parallel()
	source, c, place := start(t, 1).Nodes[0], start(t, 2), t.TempDir()
	team{t, source.URL, "a"}.must("PUT", "/admin/tenants/a", `{"ha_replica_label": "half"}`)
	shell{node: source}.run(t, "backup "+place, 0)
	restartEmpty(t, c)
	n := c.Nodes[1]
	shell{node: n}.run(t, "init --from "+t.TempDir(), 1, "no finished backup")

	// This is as far as a run gets that is then killed.
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusOK, call("POST", n.URL+"/admin/init?for_restore=true", "").status)
	})
	require.NoError(t, c.WaitReady(patiently(t)))
	a := post(n.URL, upAt(time.Now()), "X-Scope-OrgID", "a")
	require.Equal(t, http.StatusServiceUnavailable, a.status)
	require.Contains(t, a.body, "init --from")

	shell{node: n}.run(t, "init --from "+place, 0, "settings of 1 tenant")
	require.Contains(t, team{t, n.URL, "a"}.must("GET", "/admin/tenants/a", "").body, `"half"`)
	require.Equal(t, http.StatusNoContent, post(n.URL, upAt(time.Now()), "X-Scope-OrgID", "a").status)
	shell{node: n}.run(t, "init --from "+place, 3, "already belongs")
	shell{node: n}.run(t, "restore "+place, 0)
}
