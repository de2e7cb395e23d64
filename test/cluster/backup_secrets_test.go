package cluster

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/backup"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/tenant"
)

func TestBackupsAndTheBucketHoldSecretsOnlyUnderTheClustersKey(t *testing.T) {
	t.Parallel()
	bucket, whole, ofOne := t.TempDir(), t.TempDir(), t.TempDir()
	as := func(n *localcluster.Node, method, path, body string) answer {
		return datadogTeam{t, n.URL, bearer(adminToken, "X-Scope-OrgID", "a")}.settled(method, path, body)
	}
	run := func(n *localcluster.Node, command string, status int, says ...string) {
		shell{node: n}.run(t, command+" --token "+adminToken, status, says...)
	}
	source := start(t, 1, "--admin-token", adminToken, "--bucket", "file://"+bucket).Nodes[0]
	decode[any](t, as(source, "PUT", "/admin/tenants/a", `{"alertmanager_urls": ["http://user:password-1@127.0.0.1:1"], "receivers_may_be_private": true}`))
	require.Equal(t, 2, as(source, "POST", "/api/v1/alerts",
		`alertmanager_config: '{route: {receiver: r}, receivers: [{name: r, webhook_configs: [{url: "http://127.0.0.1:1/password-2"}]}]}'`).status/100)
	decode[any](t, as(source, "PUT", "/admin/tenants/last", `{}`))
	secretsOf := func(n *localcluster.Node) []any {
		c := decode[backup.Description](t, as(n, "GET", "/admin/backup/catalog", ""))
		require.Contains(t, c.Pagers, "a")
		return []any{c.Pagers["a"].Config, c.Tenants["a"].Overrides["alertmanager_urls"]}
	}
	want := secretsOf(source)
	config, err := json.Marshal(want[0])
	require.NoError(t, err)

	run(source, "backup "+whole, 0)
	run(source, "backup --tenant a --secrets-key the-tenants-own "+ofOne, 0)
	stored := []string{awaitObject(t, bucket+"/catalogs/*", `"last"`)}
	for _, place := range []string{whole, ofOne} {
		data, err := os.ReadFile(filepath.Join(place, "manifest.json"))
		require.NoError(t, err)
		stored = append(stored, string(data))
	}
	for _, text := range stored {
		require.NotContains(t, text, "password-1")
		require.NotContains(t, text, string(config))
	}

	for _, from := range []string{whole, "--from-bucket file://" + bucket} {
		same := start(t, 1, "--admin-token", adminToken).Nodes[0]
		run(same, "restore "+from, 0)
		require.Equal(t, want, secretsOf(same), from)
		same.Kill()
	}

	tenants := start(t, 1, "--admin-token", adminToken).Nodes[0]
	run(tenants, "restore --secrets-key the-tenants-own "+ofOne, 0)
	require.Equal(t, want[0], secretsOf(tenants)[0])

	other := start(t, 1, "--admin-token", adminToken, "--secrets-key", "another-key-of-some-length").Nodes[0]
	run(other, "restore "+whole, 3, "--secrets-key", "tenant a")
	require.Equal(t, http.StatusNotFound, as(other, "GET", "/alertmanager/config", "").status)
	run(other, "restore --secrets-key "+adminToken+" "+whole, 0)
	require.Equal(t, want, secretsOf(other))
}

// V950. A restore that cannot read some alertmanager_urls must not take them for absent.
func TestARestoreWithoutTheKeyRemovesNoAlertmanagerAndNamesThoseThatItLacks(t *testing.T) {
	t.Parallel()
	const own, inherited = "http://127.0.0.1:1/own", "http://127.0.0.1:1/inherited"
	place := t.TempDir()
	urlsOf := func(n *localcluster.Node, id string) []string {
		return decode[tenant.Settings](t, call("GET", n.URL+"/admin/tenants/"+id, "")).AlertmanagerURLs
	}
	source := start(t, 1).Nodes[0]
	admin := team{t, source.URL, "a"}
	admin.must("PUT", "/admin/tenants/_default", `{"alertmanager_urls": ["`+inherited+`"]}`)
	admin.must("PUT", "/admin/tenants/a", `{"alertmanager_urls": ["`+own+`"]}`)
	admin.must("PUT", "/admin/tenants/b", `{}`)
	const key = " --secrets-key a-key-that-no-node-has"
	shell{node: source}.run(t, "backup "+place+key, 0)

	shell{node: source}.run(t, "restore --replace "+place, 3, "--secrets-key")
	require.Equal(t, []string{own}, urlsOf(source, "a"))
	require.Equal(t, []string{inherited}, urlsOf(source, "b"))
	source.Kill()

	other := start(t, 1).Nodes[0]
	shell{node: other}.run(t, "restore --tenant b "+place, 3, "--secrets-key", "tenant b")
	shell{node: other}.run(t, "restore --tenant b "+place+key, 0)
	require.Equal(t, []string{inherited}, urlsOf(other, "b"))
	shell{node: other}.run(t, "restore --tenant b --replace "+place, 3)
	require.Equal(t, []string{inherited}, urlsOf(other, "b"))
}

func TestABackupHoldsNoPagersSecretInTheClear(t *testing.T) {
	t.Parallel()
	bucket, place := t.TempDir(), t.TempDir()
	n := start(t, 1, "--plain-secrets=false", "--bucket", "file://"+bucket).Nodes[0]
	sh, a := shell{node: n}, team{t, n.URL, "a"}
	sh.run(t, "backup "+t.TempDir(), 0)
	a.configure(startWebhook(t).URL+"/the-secret", true)
	a.must("PUT", "/admin/tenants/last", "{}")
	config, err := json.Marshal(decode[backup.Description](t, a.call("GET", "/admin/backup/catalog", "")).Pagers["a"].Config)
	require.NoError(t, err)

	sh.run(t, "backup "+place, 1, "--secrets-key", "--plain-secrets")
	written, _ := os.ReadDir(place)
	require.Empty(t, written)
	require.NotContains(t, awaitObject(t, bucket+"/catalogs/*", `"last"`), string(config), "the bucket has the secret")
	sh.run(t, "backup --secrets-key the-operators-own "+t.TempDir(), 0)
	sh.run(t, "backup --plain-secrets "+place, 0, "unencrypted")

	other := start(t, 1).Nodes[0]
	shell{node: other}.run(t, "restore --from-bucket file://"+bucket, 3, "tenant a", "had no --secrets-key")
	shell{node: other}.run(t, "restore "+place, 0)
	require.Equal(t, http.StatusOK, team{t, other.URL, "a"}.call("GET", "/alertmanager/config", "").status)
}
