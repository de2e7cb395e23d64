//go:build slow

package cluster

import (
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAnOldDiskThatLacksOnlyARevocationLetsThatTokenReadNoMore(t *testing.T) {
	t.Parallel()
	bucket, oldDisk := t.TempDir(), filepath.Join(t.TempDir(), "old")
	n := start(t, 1, "--admin-token", adminToken, "--bucket", "file://"+bucket).Nodes[0]
	token := issue(t, n.URL, "a", "read")
	n.Stop()
	require.NoError(t, n.SaveDisk(oldDisk))
	require.NoError(t, n.Restart(patiently(t)))
	administering(n).run(t, "token revoke "+token.ID, 0)
	awaitObject(t, bucket+"/catalogs/*", `"revoked":["`+token.ID)
	n.Kill()
	require.NoError(t, n.RestoreDisk(oldDisk))
	require.NoError(t, n.Restart(patiently(t)))
	eventually(t, func(t *assert.CollectT) {
		a := call("GET", n.URL+"/api/v1/labels", "", bearer(token.Token)...)
		require.Equal(t, http.StatusServiceUnavailable, a.status)
		require.Contains(t, a.body, "tidemark token confirm")
	})
}
