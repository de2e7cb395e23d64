package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket/buckettest"
	"github.com/harborlight/tidemark/internal/model"
)

func TestNoBlockLeavesTheDiskWhileTheBucketFailsReads(t *testing.T) {
	o := newBucketOracle(t, 0)
	for range 5 {
		o.refuses(point("t", o.now, 1, "__name__", "m"))
		o.sealAfter(1)
	}
	blocks := o.sh.served.blocks
	oldest, newest := blocks[0], blocks[len(blocks)-1].bytes
	oldest.bytes.DropPieces()
	o.objects.Set(buckettest.Fault{Down: true})
	old := []model.Series{point("t", oldest.MinT, 1, "__name__", "m")}
	_, overlapping := o.sh.AppendBySerial("t", Origin{At: o.now}, old, nil)
	_, err := o.sh.ReadBack(t.Context(), "t", old, overlapping)
	require.ErrorAs(t, err, new(*Unreadable))
	require.NoError(t, o.sh.blocks.DropWitnessed(t.Context(), []*blockstore.Block{newest}))
	require.True(t, newest.IsLocal())
}
