package shard

import (
	"io"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket/buckettest"
)

// The third replica has kept the original bucket. It confirms a block that is older than the copy, and then falls silent.
func TestAReplicaThatHasSeenOnlyABlockFromBeforeAChangeOfBucketKeepsItsSay(t *testing.T) {
	copied, original := emptyBucket(), emptyBucket()
	its := &buckettest.Faulty{Bucket: original}
	r := replicasAfterAChange(t, 2, copied, copied, its)
	sealADayAgo(t, r)
	older := r[0].served.blocks[0]
	name := path.Join(blockstore.PartitionFolder(0, 0), older.Name)
	require.NoError(t, original.Put(t.Context(), name, io.NewSectionReader(older.bytes, 0, older.Size), older.Size))
	require.NoError(t, r[0].Adopt(t.Context()))
	require.False(t, older.bytes.IsLocal())
	objects, err := r[0].blocks.Objects(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{older.Name}, objects)

	its.Set(buckettest.Fault{Down: true})
	sealValue(t, r, longAgo, 1)
	its.Set(buckettest.Fault{})
	refillLast(t, r)
}
