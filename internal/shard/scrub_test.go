package shard

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/bucket/buckettest"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

func TestEachBlockInTheBucketIsVerifiedOnceInACycle(t *testing.T) {
	objects := &buckettest.Faulty{Bucket: bucket.InFolder(vfstest.NewMemory())}
	blocks, dir := newBlockStore(t, vfstest.NewMemory(), objects)
	store := New(Config{Blocks: blocks})
	sh := openShard(t, store, 0, dir, nil)
	for i := range int64(3) {
		sealPoint(t, sh, start+i)
	}
	damageInACycle := func() float64 {
		before := testutil.ToFloat64(store.metrics.damage)
		for at := time.Duration(0); at < bucketScrubCycle; at += time.Hour {
			require.NoError(t, sh.ScrubBucket(t.Context(), start+at.Milliseconds(), start+(at+time.Hour).Milliseconds()))
		}
		return testutil.ToFloat64(store.metrics.damage) - before
	}
	require.Zero(t, damageInACycle())

	objects.Set(buckettest.Fault{Down: true})
	require.Error(t, sh.ScrubBucket(t.Context(), start, start+bucketScrubCycle.Milliseconds()), "an outage is not damage")
	objects.Set(buckettest.Fault{})

	const folder = "0000000000000000/0000/"
	missing := sh.served.Blocks[0]
	spoilt := sh.served.Blocks[1]
	require.NoError(t, objects.Delete(t.Context(), folder+missing.Name))
	require.NoError(t, objects.Put(t.Context(), folder+spoilt.Name, bytes.NewReader(make([]byte, spoilt.Size)), spoilt.Size))
	require.EqualValues(t, 2, damageInACycle())
	require.Zero(t, damageInACycle(), "both were put back from this replica's copies")

	missing = sh.served.Blocks[2]
	sh.served.blocks[2].bytes.DropLocal()
	require.NoError(t, objects.Delete(t.Context(), folder+missing.Name))
	for range 2 {
		require.EqualValues(t, 1, damageInACycle(), "nobody has a copy")
	}
}

func TestABlockThatIsMissingFromTheBucketIsPutBackFromAnyReplica(t *testing.T) {
	objects := bucket.InFolder(vfstest.NewMemory())
	networks := rpctest.New(t, 2)
	newStore := func(i int) (*Store, vfs.FS) {
		disk := vfstest.NewMemory()
		blocks, err := blockstore.New(blockstore.Config{
			FS: vfs.Sub(disk, "cache"), Bucket: objects, Network: networks[i],
			Replicas: func(model.Partition) []rpc.NodeID { return []rpc.NodeID{networks[0].Self(), networks[1].Self()} },
		})
		require.NoError(t, err)
		t.Cleanup(blocks.Close)
		return New(Config{Blocks: blocks}), disk
	}
	first, firstDisk := newStore(0)
	follower, followerDisk := newStore(1)
	leader := openShard(t, first, 0, firstDisk, nil)
	for i := range int64(2) {
		sealPoint(t, leader, start+i)
	}
	const folder = "0000000000000000/0000/"
	state, err := bucket.ReadRecord(t.Context(), objects, folder+blockstore.HeadName)
	require.NoError(t, err)
	openShard(t, follower, 0, followerDisk, state)
	_, err = query(t, follower, everything("red"))
	require.NoError(t, err, "this caches both blocks")

	lost := leader.served.blocks[0]
	lost.bytes.DropLocal()
	require.NoError(t, objects.Delete(t.Context(), folder+lost.Name))
	_, err = leader.Garbage(t.Context())
	require.NoError(t, err)
	require.True(t, lost.bytes.IsUploaded(t.Context()))

	for _, b := range leader.served.Blocks {
		require.NoError(t, objects.Delete(t.Context(), folder+b.Name))
	}
	_, err = leader.Garbage(t.Context())
	require.Error(t, err)
	require.False(t, lost.bytes.IsUploaded(t.Context()), "a bucket without any of the blocks may be the wrong one")
}

func TestABlockThatCameWithASnapshotIsKeptUntilItIsSeenInTheBucket(t *testing.T) {
	disk := vfstest.NewMemory()
	sendersBucket := bucket.InFolder(vfstest.NewMemory())
	blocks, dir := newBlockStore(t, disk, sendersBucket)
	sender := openShard(t, New(Config{Blocks: blocks}), 0, dir, nil)
	sender.Append("a", Origin{At: start}, []model.Series{point("a", start, 1, "__name__", "m")})
	sender.Cut(1)
	compactNow(t, sender, start)
	state, _ := snapshotNow(t, sender)

	for b, kept := range map[bucket.Bucket]bool{sendersBucket: false, bucket.InFolder(vfstest.NewMemory()): true} {
		blocks, dir := newBlockStore(t, disk.Crash(nil), b)
		sh := openShard(t, New(Config{Blocks: blocks}), 0, dir, state)
		sh.Append("b", Origin{At: start + 24*hour}, []model.Series{point("b", start+24*hour, 1, "__name__", "m")})
		require.Equal(t, kept, sh.Adopt(t.Context()) != nil)
		_, names := snapshotNow(t, sh)
		require.Equal(t, kept, slices.Contains(names, sh.served.Blocks[0].Name))
		got, err := query(t, sh.store, everything("a"))
		require.NoError(t, err)
		require.Len(t, got, 1)
	}
}

func sealPoint(t *testing.T, sh *Shard, at int64) {
	sh.Append("red", Origin{At: at}, []model.Series{point("red", at, 1, "__name__", "up")})
	period, _ := sh.CutDue(at)
	sh.Cut(period)
	compactNow(t, sh, at)
	saveAndCollect(t, bucketUser{Shard: sh})
}
