package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/server/datadir"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

func TestANodeKnowsThatItLastRanWithAnotherBucket(t *testing.T) {
	p := &process{dir: datadir.Dir{FS: vfstest.NewMemory()}}
	require.NoError(t, p.dir.FS.MkdirAll("node"))
	startWith := func(bucket string) (changed bool) {
		p.cfg.Bucket = bucket
		defer p.noteBucket()
		return p.bucketChanged()
	}
	require.False(t, startWith(""))
	require.False(t, startWith("s3://original"), "a first bucket is a copy of nothing")
	require.False(t, startWith("s3://original"))
	require.True(t, startWith("s3://copy"))
	require.False(t, startWith("s3://copy"))
}
