package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// A lock that stayed held would hang whatever visits all of a node's shards, as its metrics do.
func TestAShardCanBeClosedAfterAnAppendHasPanicked(t *testing.T) {
	sh := openShard(t, New(Config{}), 0, vfstest.NewMemory(), nil)
	heads := sh.heads
	sh.heads = nil
	require.Panics(t, func() { sh.Append("t", Origin{At: start}, []model.Series{point("t", start, 1, "__name__", "up")}) })
	wasFree := sh.mu.TryLock()
	sh.heads = heads
	sh.mu.Unlock()
	require.True(t, wasFree)
	sh.Close()
}
