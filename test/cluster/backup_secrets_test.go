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
