package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

func TestRecentBlocksStayOnTheDiskAfterAWrongDate(t *testing.T) {
	sh := openShard(t, New(Config{}), 0, vfstest.NewMemory(), nil)
	sh.Advance(start + 31*day)
	sh.Advance(start)
	inBucket := &block.List{InBucket: true}
	require.True(t, sh.mustKeep(inBucket, &block.Meta{MaxT: start}))
	require.False(t, sh.mustKeep(inBucket, &block.Meta{MaxT: start - 31*day}))
}
