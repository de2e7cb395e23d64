package survivor

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/cluster/recovery"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/server/datadir"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// writeFirstHead gives partition 0 a head in a folder.
func writeFirstHead(t *testing.T, folder string) {
	blocks, err := blockstore.New(blockstore.Config{FS: vfstest.NewMemory(), Bucket: bucket.InFolder(vfs.OS(folder))})
	require.NoError(t, err)
	defer blocks.Close()
	sh, err := shard.New(shard.Config{Blocks: blocks}).Open(0, vfstest.NewMemory(), nil)
	require.NoError(t, err)
	defer sh.Close()
	sh.Cut(1)
	_, err = sh.Compact(t.Context(), 0, func(_ context.Context, encoded []byte) error {
		list, err := block.DecodeList(encoded)
		require.NoError(t, err)
		sh.Publish(list)
		return nil
	})
	require.NoError(t, err)
}

// Only a head may show that a name has passed to a later tenant, whose points the earlier one's tokens must not read.
func TestTheSurvivorThatKeepsTheCatalogReadsTheHeadsOfTheOthersToo(t *testing.T) {
	folder, dir := t.TempDir(), datadir.Dir{FS: vfstest.NewMemory()}
	writeFirstHead(t, folder)
	require.NoError(t, dir.FS.MkdirAll("node"))
	require.NoError(t, dir.SaveBucket("file://"+folder))
	plan := recovery.Plan{Choices: map[multiraft.Group]recovery.Choice{catalog.Group: {Node: 1}, 0: {Node: 2}}}
	for node, want := range map[rpc.NodeID]int{1: 1, 2: 1, 3: 0} {
		heads, err := (&survivor{dir: dir, report: recovery.Report{Node: node}}).readHeads(plan, nil)
		require.NoError(t, err)
		require.Len(t, heads, want, "at node %v", node)
	}
}
