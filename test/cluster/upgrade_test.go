package cluster

import (
	"crypto/sha256"
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/server/datadir"
	"github.com/harborlight/tidemark/internal/vfs"
)

// The node's disk is as a later release would have left it, had it been stopped before it heard that its upgrade was finalized.
func TestANodeThatGoesBackJustAsAnUpgradeIsFinalizedStops(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	n.Stop()
	dir := datadir.Dir{FS: vfs.OS(n.Data)}
	before, err := dir.Catalog()
	require.NoError(t, err)
	id, err := rpc.ParseID(n.ID())
	require.NoError(t, err)
	upgraded := before.Members[id]
	upgraded.Supports.Newest = release.Supported().Newest + 1
	for _, change := range []catalog.Change{{Join: &upgraded}, {Finalize: upgraded.Supports.Newest}} {
		entry, err := json.Marshal(change)
		require.NoError(t, err)
		commitOffline(t, n, catalog.Group, entry)
	}

	require.NoError(t, n.Start())
	eventually(t, func(t *assert.CollectT) { require.False(t, n.Running()) })
	n.Kill() // Its end was expected.
	require.Contains(t, logOf(t, n), "has been finalized, and this release supports none after")
	after, err := dir.Catalog()
	require.NoError(t, err)
	require.Equal(t, before.Versions, after.Versions, "it saved a catalog that it may not understand")
}

func TestAnImportedTokenMustBeWholeAndReplacesNoOther(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	answers := func(status int, token catalog.Token) {
		body, err := json.Marshal(token)
		require.NoError(t, err)
		eventually(t, func(t *assert.CollectT) {
			a := call("POST", n.URL+"/admin/tokens/import", string(body))
			require.Equal(t, status, a.status, a.body)
			require.NotContains(t, a.body, `"hash"`)
		})
	}
	const id = "abcdefghijkl"
	hash, read := make([]byte, sha256.Size), []string{"read"}
	answers(http.StatusBadRequest, catalog.Token{ID: id, Tenant: "a", Scopes: read})
	answers(http.StatusBadRequest, catalog.Token{Hash: hash, Tenant: "a", Scopes: read})
	answers(http.StatusBadRequest, catalog.Token{ID: id, Hash: hash, Scopes: read})
	answers(http.StatusCreated, catalog.Token{ID: id, Hash: hash, Tenant: "a", Scopes: read})
	answers(http.StatusConflict, catalog.Token{ID: id, Hash: hash, Tenant: "b", Scopes: read})
}
