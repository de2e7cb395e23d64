package shard

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket/buckettest"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
)

const roomyDisk = 1 << 40

func (r bucketUser) dropForLackOfRoom(t *testing.T) {
	r.disk.SetFree(0)
	require.NoError(t, r.Adopt(t.Context()))
	r.disk.SetFree(roomyDisk)
}

func (r bucketUser) spareBytes() (size int64) {
	for _, b := range r.spareCopies(r.served) {
		size += b.Size
	}
	return size
}

func TestWhatAMajoritySealedIntoACopyOfTheBucketOutlastsTheCopy(t *testing.T) {
	copied, original := emptyBucket(), &buckettest.Faulty{Bucket: emptyBucket()}
	r := replicasOn(t, copied, copied, original)
	original.Set(buckettest.Fault{Down: true})
	sealValue(t, r, longAgo, 1)
	original.Set(buckettest.Fault{})
	state, _ := snapshotNow(t, r[0].Shard)
	_, err := query(t, r[2].reopen(r[0].disk.Crash(nil), state).store, everything("a"))
	require.NoError(t, err, "the read from the original")
}

// The two take turns to seal and to merge, and restart, while the third is down or paused. Either of their disks then has every point.
func TestEachDiskOfAMajorityWithACopyOfTheBucketHasEveryPoint(t *testing.T) {
	for seed := range uint64(20) {
		bubble.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			copied, original := emptyBucket(), &buckettest.Faulty{Bucket: emptyBucket()}
			r := replicasOn(t, copied, copied, original)
			const points = 8
			for i := range int64(points) {
				original.Set([]buckettest.Fault{{Down: true}, {Delay: time.Hour}}[random.IntN(2)])
				at := longAgo + random.Int64N(3)*30*24*hour + i
				for _, each := range r[:2] {
					each.Append("a", Origin{At: start}, []model.Series{point("a", at, 1, "__name__", "m")})
					each.Cut(each.period.number)
				}
				leader := random.IntN(2)
				for progress := true; progress; {
					var err error
					progress, err = lead(t, r[leader], r[1-leader])
					require.NoError(t, err)
				}
				require.NoError(t, r[1-leader].Adopt(t.Context()))
				if each := &r[random.IntN(2)]; random.IntN(2) == 0 {
					state, _ := snapshotNow(t, each.Shard)
					each.Close()
					each.Shard = each.reopen(each.disk, state)
				}
			}
			original.Set(buckettest.Fault{})
			for _, each := range r[:2] {
				state, _ := snapshotNow(t, each.Shard)
				require.Equal(t, points, bucketUser{Shard: r[2].reopen(each.disk.Crash(nil), state)}.points(t), "seed %d", seed)
			}
		})
	}
}

func TestCopiesForASilentReplicaGiveWayAsTheDiskFillsAndGoOnceItAnswers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		shared := emptyBucket()
		its := &buckettest.Faulty{Bucket: shared}
		r := replicasOn(t, shared, shared, its)
		its.Set(buckettest.Fault{Down: true})
		for i := range int64(4) {
			sealValue(t, r, longAgo+i*30*24*hour, 1)
		}
		require.Len(t, r[0].spareCopies(r[0].served), 4)
		require.False(t, r[0].AdoptionDue(), "it has just asked")

		r[0].disk.SetFree(blockstore.LeastFreeBytes + r[0].spareBytes())
		require.True(t, r[0].AdoptionDue())
		require.NoError(t, r[0].Adopt(t.Context()))
		free, _ := r[0].disk.Free()
		require.LessOrEqual(t, 2*r[0].spareBytes(), free-blockstore.LeastFreeBytes)
		require.Positive(t, r[0].spareBytes())
		require.False(t, r[0].AdoptionDue())

		r[1].disk.SetFree(0)
		require.NoError(t, r[1].Adopt(t.Context()), "a follower without room adopts the list, and fetches nothing")
		require.Equal(t, r[0].served.Version, r[1].served.Version)

		its.Set(buckettest.Fault{})
		time.Sleep(time.Minute)
		require.True(t, r[0].AdoptionDue())
		require.NoError(t, r[0].Adopt(t.Context()))
		require.Zero(t, r[0].spareBytes())
	})
}
