package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/bucket/buckettest"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

func TestAListOfVersion8KeepsNoBlockThatOnlyACopyOfTheBucketHas(t *testing.T) {
	if knownbug.Open(t, "D330", "partition 0: a block is unavailable") {
		return
	}
	objects := vfstest.NewMemory()
	shared := bucket.InFolder(objects)
	third := &buckettest.Faulty{Bucket: shared}
	r := replicasOn(t, shared, shared, third)
	sealValue(t, r, longAgo, 1)
	sealValue(t, r, longAgo+1, 1)
	require.NoError(t, r[1].Adopt(t.Context()))
	mergeAt(t, r, 0, 1)
	require.NoError(t, r[2].Adopt(t.Context()))
	saveAndCollect(t, r[0])

	third.Replace(bucket.InFolder(objects.Crash(nil)))
	endPeriod(3, longAgo+2, r...)
	_, err := lead(t, r[2], r[0], r[1])
	require.ErrorContains(t, err, "--bucket")
	r[2].Close() // It restarts, and no snapshot has its new block.
	_, err = lead(t, r[1], r[0])
	require.NoError(t, err)
	require.Equal(t, 3, r[1].points(t))
}
