//go:build slow

package cluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// E320: a cluster is given a bucket, and is lost before it has uploaded its blocks.
func TestARestoreNamesAPartitionWhoseBlocksNeverReachedTheBucket(t *testing.T) {
	t.Parallel()
	args := func(int) []string { return []string{"--block-duration", "2s"} }
	n, root := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1, Args: args}).Nodes[0], t.TempDir()
	writeHosts(t, n, "a", "m", 10, time.Now().Add(-24*time.Hour))
	awaitSealed(t, n)
	cluster, _, _ := strings.Cut(decode[struct{ UID string }](t, call("GET", n.URL+"/admin/tenants/a", "")).UID, "-")
	// A file in the place of the partition's folder keeps the blocks out.
	obstacle := filepath.Join(root, cluster, "0000")
	require.NoError(t, os.MkdirAll(filepath.Dir(obstacle), 0o700))
	require.NoError(t, os.WriteFile(obstacle, nil, 0o600))
	n.Stop()
	n.Command = append(n.Command, "--bucket", "file://"+root)
	require.NoError(t, n.Restart(patiently(t)))
	awaitObject(t, root+"/catalogs/*", `"a"`)
	awaitObject(t, root+"/*/documents/0000", "has_blocks")
	n.Kill()
	require.NoError(t, os.Remove(obstacle))

	shell{node: start(t, 1).Nodes[0]}.run(t, "restore --from-bucket file://"+root, 3, "never have been uploaded")
}
