package cluster

import (
	"encoding/json"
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
