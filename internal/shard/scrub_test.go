package shard

import (
	"bytes"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/bucket/buckettest"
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
}
