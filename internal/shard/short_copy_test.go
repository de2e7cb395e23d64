package shard

import (
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	logsnapshot "github.com/harborlight/tidemark/internal/multiraft/snapshot"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// A replica whose log has been trimmed is opened only if its snapshot can be prepared.
func TestASnapshotOpensWithAShortCopyOfABlockThatIsInTheBucket(t *testing.T) {
	r := replicasOn(t, emptyBucket())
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

func TestAShardDoesWithoutAShortCopyOnlyIfTheBucketHasTheBlock(t *testing.T) {
	r := replicasOn(t, emptyBucket())
	sealValue(t, r, start, 1)
	state, _ := snapshotNow(t, r[0].Shard)
	r[0].served.InBucket = false
	stateWithoutBucket, _ := snapshotNow(t, r[0].Shard)
	require.NoError(t, r[0].dir.RemoveAll(r[0].served.Blocks[0].Name))
	require.NoError(t, vfs.WriteFile(r[0].dir, r[0].served.Blocks[0].Name, []byte("short")))
	r[0].Close()
	_, err := New(r[0].store.cfg).Open(0, r[0].dir, stateWithoutBucket)
	require.ErrorContains(t, err, "of the wrong size")

	r[0].Shard = r[0].reopen(r[0].disk, state)
	require.Equal(t, 1, r[0].points(t))
}
