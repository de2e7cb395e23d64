//go:build e2e

package cluster

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// The server is Versity's S3 gateway, which "make tools" builds. It checks signatures, and keeps each object as a file.
func TestOldPointsLiveInS3(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(root, "metrics"), 0o755))
	address := localcluster.FreeAddress()
	var stop func()
	start := func() {
		var err error
		stop, err = localcluster.StartProgram(t.Context(), filepath.Join(t.TempDir(), "log"), "http://"+address+"/health",
			"../../bin/versitygw", "--port", address, "--health", "/health", "--access", "id", "--secret", "secret", "--region", "here",
			"posix", root)
		require.NoError(t, err)
	}
	start()
	t.Cleanup(func() { stop() })
	testOldPointsLiveIn(t, testBucket{
		url: "s3://metrics/history", root: filepath.Join(root, "metrics", "history"),
		env:   []string{"AWS_ENDPOINT_URL=http://" + address, "AWS_REGION=here", "AWS_ACCESS_KEY_ID=id", "AWS_SECRET_ACCESS_KEY=secret"},
		start: start, stop: func() { stop() },
	})
}
