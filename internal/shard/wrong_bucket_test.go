package shard

import (
	"context"
	"errors"
	"io"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/bucket/buckettest"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// A bucketUser is one of a partition's replicas, each of which has been given a bucket.
type bucketUser struct {
	*Shard
	disk *vfstest.Memory
	// reopen opens the replica from another's disk and snapshot.
	reopen func(disk *vfstest.Memory, state []byte) *Shard
}

// replicasOn returns a replica for each bucket, whose node has written its claim there.
func replicasOn(t *testing.T, buckets ...bucket.Bucket) (all []bucketUser) {
	var ids []rpc.NodeID
	for i, network := range rpctest.New(t, len(buckets)) {
		ids = append(ids, network.Self())
		disk := vfstest.NewMemory()
		require.NoError(t, disk.MkdirAll("replica"))
		blocks, err := blockstore.New(blockstore.Config{
			FS: vfs.Sub(disk, "cache"), Bucket: buckets[i], Network: network, Replicas: func(model.Partition) []rpc.NodeID { return ids },
		})
		require.NoError(t, err)
		t.Cleanup(blocks.Close)
		_, err = blocks.NewClaim(network.Self(), "here").Renew(t.Context())
		require.NoError(t, err)
		cfg := Config{Blocks: blocks, Leadership: &lossCounter{}}
		open := func(disk *vfstest.Memory, state []byte) *Shard {
			return openShard(t, New(cfg), 0, vfs.Sub(disk, "replica"), state)
		}
		all = append(all, bucketUser{open(disk, nil), disk, open})
	}
	return all
}

// lead has the first of some replicas take one step, and all of them apply the list that it proposes.
func lead(t *testing.T, replicas ...bucketUser) (progress bool, _ error) {
	return replicas[0].Compact(t.Context(), start, publishTo(t, replicas))
}

func publishTo(t *testing.T, replicas []bucketUser) Proposer {
	return func(_ context.Context, list []byte) error {
		for _, r := range replicas {
			r.Publish(decodeList(t, list))
		}
		return nil
	}
}

func endPeriod(period uint64, at int64, replicas ...bucketUser) {
	for _, r := range replicas {
		r.Append("a", Origin{At: at}, []model.Series{point("a", at, 1, "__name__", "m")})
		r.Cut(period)
	}
}

func emptyBucket() bucket.Bucket { return bucket.InFolder(vfstest.NewMemory()) }

func TestAListForgetsAnOldPredecessorThatHasLeftTheBucket(t *testing.T) {
	var list block.List
	for id := range uint64(block.RememberedPredecessors + 2) {
		list.Predecessors = append(list.Predecessors, block.Predecessor{ID: id})
	}
	require.Equal(t, list.Predecessors[1:], list.UncollectedPredecessors([]string{(&block.List{ID: 1}).NewName()}))
}

// refillFromWrongNode lets the first replica try to seal a point of a day ago, and then refills the last from its snapshot.
func refillFromWrongNode(t *testing.T, r []bucketUser) {
	sealADayAgo(t, r)
	refillLast(t, r)
}

func sealADayAgo(t *testing.T, r []bucketUser) {
	endPeriod(1, start-24*hour, r...)
	for _, each := range r {
		each.Append("b", Origin{At: start}, []model.Series{point("b", start, 1, "__name__", "m")})
	}
	for range 3 {
		_, _ = lead(t, r...)
	}
}

func refillLast(t *testing.T, r []bucketUser) {
	state, _ := snapshotNow(t, r[0].Shard)
	last := r[len(r)-1]
	last.Close()
	got, err := query(t, last.reopen(r[0].disk.Crash(nil), state).store, everything("a"))
	require.NoError(t, err, "the refilled replica lacks the point")
	require.Len(t, got, 1)
}

func TestAReplicaThatIsRefilledFromANodeWithABucketOfItsOwnHasEveryPoint(t *testing.T) {
	shared := emptyBucket()
	refillFromWrongNode(t, replicasOn(t, emptyBucket(), shared, shared))
}

// replicasWithACopy returns some replicas, of which the first few have been given one copy of the others' bucket.
func replicasWithACopy(t *testing.T, replicas, withTheCopy int) []bucketUser {
	shared, copied := emptyBucket(), emptyBucket()
	buckets := append(slices.Repeat([]bucket.Bucket{copied}, withTheCopy), slices.Repeat([]bucket.Bucket{shared}, replicas-withTheCopy)...)
	r := replicasOn(t, buckets...)
	const claims = "0000000000000000/nodes/"
	nodes, err := shared.List(t.Context(), path.Dir(claims))
	require.NoError(t, err)
	for _, node := range nodes {
		claim, err := bucket.ReadRecord(t.Context(), shared, claims+node)
		require.NoError(t, err)
		require.NoError(t, bucket.WriteRecord(t.Context(), copied, claims+node, claim))
	}
	return r
}

func TestAReplicaThatIsRefilledFromANodeWithACopyOfTheBucketHasEveryPoint(t *testing.T) {
	refillFromWrongNode(t, replicasWithACopy(t, 3, 1))
}

func TestTwoOfFiveReplicasWithACopyOfTheBucketDoNotVouchForEachOther(t *testing.T) {
	refillFromWrongNode(t, replicasWithACopy(t, 5, 2))
}

func TestAReplicaThatIsRefilledFromAMajorityWithACopyOfTheBucketHasEveryPoint(t *testing.T) {
	r := replicasWithACopy(t, 3, 2)
	refillFromWrongNode(t, r)
	require.NotEmpty(t, r[0].logged.Blocks)
}

// It may as well be the one replica that has the wrong bucket.
func TestAMajoritySealsWhileAReplicaLacksItsBlocksAndDropsItsCopiesAfterwards(t *testing.T) {
	shared, its := emptyBucket(), &buckettest.Faulty{Bucket: emptyBucket()}
	r := replicasOn(t, shared, shared, its)
	for period := range uint64(2) {
		for _, each := range r {
			each.Append("a", Origin{At: start}, []model.Series{point("a", longAgo+int64(period)*30*24*hour, 1, "__name__", "m")})
			each.Cut(period + 1)
		}
		progress, err := lead(t, r...)
		require.NoError(t, err)
		require.True(t, progress)
	}
	require.ErrorIs(t, r[0].Adopt(t.Context()), blockstore.ErrDisputed)
	_, files := snapshotNow(t, r[0].Shard)
	require.Subset(t, files, []string{r[0].served.Blocks[0].Name, r[0].served.Blocks[1].Name})

	its.Replace(shared)
	require.True(t, r[0].AdoptionDue())
	require.NoError(t, r[0].Adopt(t.Context()))
	_, files = snapshotNow(t, r[0].Shard)
	require.NotContains(t, files, r[0].served.Blocks[0].Name)
	require.False(t, r[0].AdoptionDue())
}

func TestNothingIsUploadedUnderAnIDThatTheLogHasNotAccepted(t *testing.T) {
	r := replicasOn(t, emptyBucket())
	endPeriod(1, start, r...)
	_, err := r[0].Compact(t.Context(), start, func(context.Context, []byte) error { return errors.New("not the leader") })
	require.Error(t, err)
	settleBlocks(t, r[0].Shard, start)
	objects, err := r[0].blocks.Objects(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{r[0].served.Blocks[0].Name, blockstore.HeadName}, objects)
}

func TestAReplicaThatDoesNotAnswerKeepsNoCopyOnAFullDisk(t *testing.T) {
	shared := emptyBucket()
	its := &buckettest.Faulty{Bucket: shared}
	r := replicasOn(t, shared, shared, its)
	its.Set(buckettest.Fault{Delay: time.Hour})
	r[0].Append("b", Origin{At: start}, []model.Series{point("b", start, 1, "__name__", "m")})
	r[0].Append("a", Origin{At: start}, []model.Series{point("a", longAgo, 1, "__name__", "m")})
	r[0].Cut(1)
	_, err := lead(t, r[0])
	require.NoError(t, err)
	r[0].dropForLackOfRoom(t)
	require.False(t, r[0].served.blocks[0].bytes.IsLocal())
}

// The third replica's bucket has the first of two blocks, as it would if the copy was made between them.
func TestAReplicaThatDoesNotAnswerTakesNoOthersSayAway(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		copied, original := emptyBucket(), emptyBucket()
		paused := &buckettest.Faulty{Bucket: copied}
		r := replicasOn(t, copied, paused, original)
		r[0].Append("b", Origin{At: start}, []model.Series{point("b", start, 1, "__name__", "m")})
		r[0].Append("a", Origin{At: start}, []model.Series{point("a", longAgo, 1, "__name__", "m")})
		r[0].Append("a", Origin{At: start}, []model.Series{point("a", longAgo+30*24*hour, 1, "__name__", "m")})
		r[0].Cut(1)
		_, err := lead(t, r[0])
		require.NoError(t, err)
		inBoth, inTheCopy := r[0].served.blocks[0], r[0].served.blocks[1]
		name := path.Join(blockstore.PartitionFolder(0, 0), inBoth.Name)
		require.NoError(t, original.Put(t.Context(), name, io.NewSectionReader(inBoth.bytes, 0, inBoth.Size), inBoth.Size))

		paused.Set(buckettest.Fault{Delay: time.Hour})
		r[0].disk.SetFree(0)
		err = r[0].Adopt(t.Context())
		require.False(t, inBoth.bytes.IsLocal())
		require.True(t, inTheCopy.bytes.IsLocal(), "the copy was dropped, though a replica that answers lacks the block")
		require.ErrorIs(t, err, blockstore.ErrDisputed)
	})
}

func TestABuilderThatRestartsBeforeItsSnapshotKeepsADisputedBlock(t *testing.T) {
	r := replicasWithACopy(t, 3, 2)
	endPeriod(1, start-24*hour, r...)
	r[0].Append("b", Origin{At: start}, []model.Series{point("b", start, 1, "__name__", "m")})
	state, _ := snapshotNow(t, r[0].Shard)
	var lists [][]byte
	_, err := r[0].Compact(t.Context(), start, func(ctx context.Context, list []byte) error {
		lists = append(lists, list)
		return publishTo(t, r)(ctx, list)
	})
	require.NoError(t, err)
	r[0].Close()
	r[0].Shard = r[0].reopen(r[0].disk, state)
	require.Empty(t, r[0].served.Blocks)
	for _, list := range lists {
		require.True(t, r[0].Publish(decodeList(t, list)))
	}
	_ = r[0].Adopt(t.Context()) // It may refuse the list, or keep a copy and say so.
	refillLast(t, r)
}

// The follower never had a copy, and the third replica may be refilled from it as well as from the builder.
func TestAFollowerFetchesADisputedBlockBeforeItDropsItsFiles(t *testing.T) {
	r := replicasWithACopy(t, 3, 2)
	sealADayAgo(t, r)
	require.ErrorIs(t, r[1].Adopt(t.Context()), blockstore.ErrDisputed)
	require.Equal(t, r[0].served.Version, r[1].served.Version)
	refillLast(t, r[1:])
}

func TestAFollowerFetchesNoOldBlockThatAllHaveSeen(t *testing.T) {
	shared := emptyBucket()
	r := replicasOn(t, shared, shared, shared)
	sealADayAgo(t, r)
	require.NoError(t, r[1].Adopt(t.Context()))
	require.False(t, r[1].served.blocks[0].bytes.IsLocal())
}

// The third replica is silent while its disk is replaced, which is just when the others' copies are needed.
func TestAReplicaThatHasDisputedABlockKeepsItsSayWhileItIsSilent(t *testing.T) {
	for name, fault := range map[string]buckettest.Fault{"down": {Down: true}, "paused": {Delay: time.Hour}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				copied, its := emptyBucket(), &buckettest.Faulty{Bucket: emptyBucket()}
				r := replicasOn(t, copied, copied, its)
				sealADayAgo(t, r)
				its.Set(fault)
				err := r[0].Adopt(t.Context())
				its.Set(buckettest.Fault{})
				refillLast(t, r)
				require.ErrorIs(t, err, blockstore.ErrDisputed)
			})
		})
	}
}

// Two of five lack the block. The quicker to say so is then given the majority's bucket, and the other falls silent.
func TestEveryReplicaThatHasDisputedABlockKeepsItsSay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		copied, original := emptyBucket(), emptyBucket()
		quick, slow := &buckettest.Faulty{Bucket: original}, &buckettest.Faulty{Bucket: original}
		r := replicasOn(t, copied, copied, copied, quick, slow)
		slow.Set(buckettest.Fault{Delay: 100 * time.Millisecond})
		sealADayAgo(t, r)
		quick.Replace(copied)
		slow.Set(buckettest.Fault{Down: true})
		err := r[0].Adopt(t.Context())
		slow.Set(buckettest.Fault{})
		refillLast(t, r)
		require.ErrorIs(t, err, blockstore.ErrDisputed)
	})
}

// Its flag has been corrected, and later it fails as any node may.
func TestAReplicaThatHasSeenEveryBlockSinceItsDisputeHasNoSayWhileItIsSilent(t *testing.T) {
	shared, its := emptyBucket(), &buckettest.Faulty{Bucket: emptyBucket()}
	r := replicasOn(t, shared, shared, its)
	sealADayAgo(t, r)
	require.ErrorIs(t, r[0].Adopt(t.Context()), blockstore.ErrDisputed)
	its.Replace(shared)
	require.NoError(t, r[0].Adopt(t.Context()))

	its.Set(buckettest.Fault{Down: true})
	sealValue(t, r, longAgo, 1)
	r[0].dropForLackOfRoom(t)
	old := r[0].served.blocks[1]
	require.EqualValues(t, longAgo, old.MaxT)
	require.False(t, old.bytes.IsLocal())
}
