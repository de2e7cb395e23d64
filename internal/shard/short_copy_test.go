package shard

import (
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	logsnapshot "github.com/harborlight/tidemark/internal/multiraft/snapshot"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// A replica whose log has been trimmed is opened only if its snapshot can be prepared.
func TestASnapshotOpensWithAShortCopyOfABlockThatIsInTheBucket(t *testing.T) {
	if knownbug.Open(t, "T652", "block is missing or of the wrong size") {
		return
	}
	r := replicasWithAHead(t, emptyBucket())
	sealValue(t, r, start, 1)
	state, names := snapshotNow(t, r[0].Shard)
	folder, manifest := logsnapshot.Folder{FS: vfstest.NewMemory(), Path: "0"}, logsnapshot.Manifest{State: state}
	require.NoError(t, folder.Prepare(manifest))
	for _, name := range names {
		data, err := vfs.ReadFile(r[0].dir, name)
		require.NoError(t, err)
		manifest.Files = append(manifest.Files, logsnapshot.File{Name: name, Size: int64(len(data))})
		if path.Ext(name) == ".block" {
			data = data[:len(data)/2]
		}
		require.NoError(t, vfs.WriteFile(folder.Dir(0), name, data))
	}
	require.NoError(t, folder.Prepare(manifest))
}
