//go:build slow

package cluster

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// While the third node is down, the others are given a copy of the bucket and are restarted once more. Then the copy is deleted.
func TestAMajorityThatRestartsWithACopyOfTheBucketLosesNoPoint(t *testing.T) {
	t.Parallel()
	original, copied := t.TempDir(), t.TempDir()
	args := func(int) []string { return []string{"--block-duration", "2s", "--bucket", "file://" + original} }
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 1, Args: args})
	settle(t, 3, c.Nodes...)
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, call("GET", c.Nodes[0].URL+"/admin/bucket", "").body, original)
	})
	majority := c.Nodes[:2]
	restartWith := func(bucket string) {
		for _, n := range majority {
			n.Kill()
			n.Command[len(n.Command)-1] = "file://" + bucket
			require.NoError(t, n.Restart(patiently(t)))
		}
	}
	c.Nodes[2].Kill()
	eventually(t, func(t *assert.CollectT) {
		require.NoError(t, os.RemoveAll(copied))
		require.NoError(t, os.CopyFS(copied, os.DirFS(original)))
	})
	restartWith(copied)
	restartWith(copied)

	writeHosts(t, majority[0], "a", "m", 100, time.Now().Add(-24*time.Hour))
	eventually(t, func(t *assert.CollectT) {
		first, _ := os.ReadFile(majority[0].Log())
		second, _ := os.ReadFile(majority[1].Log())
		require.Contains(t, string(first)+string(second), "PUT /admin/bucket")
	})
	require.Empty(t, blocksIn(copied))
	for _, n := range majority {
		// A backup takes a snapshot, which drops the files that have been sealed.
		call("GET", n.URL+"/admin/backup/partitions/0", "")
	}
	restartWith(original)
	require.NoError(t, os.RemoveAll(copied))
	require.Equal(t, 100, pointsIn(t, majority[0], "a", "m[2d]"))
}
