package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

func sealPoint(t *testing.T, sh *Shard, at int64) {
	sh.Append("red", Origin{At: at}, []model.Series{point("red", at, 1, "__name__", "up")})
	period, _ := sh.CutDue(at)
	sh.Cut(period)
	compactNow(t, sh, at)
	require.NoError(t, sh.SaveList(t.Context(), nil))
	garbage, err := sh.Garbage(t.Context())
	require.NoError(t, err)
	for _, name := range garbage {
		require.NoError(t, sh.DeleteGarbage(t.Context(), name))
	}
}

func TestAnOldCopyOfAPartitionDeletesNothingThatCameAfterIt(t *testing.T) {
	shared := bucket.InFolder(vfstest.NewMemory())
	newStore := func() (*Store, *vfstest.Memory) {
		disk := vfstest.NewMemory()
		blocks, _ := newBlockStore(t, disk, shared)
		return New(Config{Blocks: blocks, ClusterVersion: versionFor(t)}), disk
	}
	store, disk := newStore()
	original := openShard(t, store, 0, disk, nil)
	sealPoint(t, original, start)
	saved := func(sh *Shard) []byte {
		objects, err := sh.blocks.Objects(t.Context())
		require.NoError(t, err)
		require.Contains(t, block.LatestLists(objects), sh.served.ObjectName())
		state, err := bucket.ReadRecord(t.Context(), shared, "0000000000000000/0000/"+sh.served.ObjectName())
		require.NoError(t, err)
		return state
	}
	old := saved(original)
	sealPoint(t, original, start+1)

	copyStore, copyDisk := newStore()
	oldCopy := openShard(t, copyStore, 0, copyDisk, old)
	for i := range int64(3) {
		sealPoint(t, oldCopy, start+10+i)
	}

	for sh, points := range map[*Shard]int{original: 2, oldCopy: 4} {
		fromBucket, emptyDisk := newStore()
		openShard(t, fromBucket, 0, emptyDisk, saved(sh))
		got, err := query(t, fromBucket, everything("red"))
		require.NoError(t, err)
		require.Len(t, got, 1)
		for _, series := range got {
			require.Len(t, series, points)
		}
	}
}
