package server

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/server/datadir"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

func TestANodeKnowsThatItHasRunWithAnotherBucket(t *testing.T) {
	p := &process{dir: datadir.Dir{FS: vfstest.NewMemory()}}
	require.NoError(t, p.dir.FS.MkdirAll("node"))
	startWith := func(bucket string) (changed bool) {
		p.cfg.Bucket = bucket
		defer p.noteBucket()
		return p.bucketChange() != nil
	}
	require.False(t, startWith(""))
	require.False(t, startWith("s3://original"), "a first bucket is a copy of nothing")
	require.False(t, startWith("s3://original"))
	require.True(t, startWith("s3://copy"))
	require.True(t, startWith("s3://copy"), "a restart has forgotten the change")

	followed := func() []rpc.NodeID {
		change, err := p.dir.BucketChange()
		require.NoError(t, err)
		return change.Followed
	}
	p.noteFollowers([]rpc.NodeID{7})
	startWith("s3://copy")
	require.Equal(t, []rpc.NodeID{7}, followed())
	startWith("s3://another")
	require.Empty(t, followed(), "nobody is known to have followed the next change")

	require.NoError(t, errors.Join(p.dir.FS.RemoveAll("node"), p.dir.FS.MkdirAll("node")))
	require.False(t, startWith("s3://original"))
	startWith("")
	require.True(t, startWith("s3://copy"), "a run without a bucket has hidden the change")
}
