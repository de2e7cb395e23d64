package cluster

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func TestStatusWarnsOfNodesThatNameNoZone(t *testing.T) {
	t.Parallel()
	for named, warning := range []string{"no node names a zone", "only 1 of 2 nodes name a zone", ""} {
		zones := func(i int) []string {
			if i < named {
				return []string{"--zone", strconv.Itoa(i)}
			}
			return nil
		}
		c := clustertest.Start(t, localcluster.Config{Nodes: 2, Partitions: 1, Args: zones})
		eventually(t, func(t *assert.CollectT) {
			said := shell{node: c.Nodes[0]}.run(t, "status", 0, warning)
			if warning == "" {
				require.NotContains(t, said, "Warning")
			}
		})
		c.Kill()
	}
}

func TestABucketThatHasNeverWorkedFailsInitAndStatus(t *testing.T) {
	t.Parallel()
	folder := filepath.Join(t.TempDir(), "bucket")
	require.NoError(t, os.Mkdir(folder, 0o755))
	// Nothing listens at the address of the store.
	store := []string{"AWS_ENDPOINT_URL=http://" + localcluster.FreeAddress(), "AWS_ACCESS_KEY_ID=a", "AWS_SECRET_ACCESS_KEY=b", "AWS_REGION=r"}
	c := clustertest.Start(t, localcluster.Config{
		Nodes: 2, Partitions: 1, Env: store, Args: func(int) []string { return []string{"--bucket", "file://" + folder} },
	})
	sh := shell{node: c.Nodes[0]}
	eventually(t, func(t *assert.CollectT) { require.FileExists(t, filepath.Join(folder, "catalogs", c.ID)) })
	eventually(t, func(t *assert.CollectT) { sh.run(t, "status", 0) })
	restartEmpty(t, c)
	sh.run(t, "init --wait 2m", 3, "--bucket belongs to cluster "+c.ID)

	restartEmpty(t, c, "--bucket", "s3://missing/prefix")
	eventually(t, func(t *assert.CollectT) { sh.run(t, "init --wait 0s", 1, "cannot list its --bucket") })
	sh.run(t, "init --wait 2m --beside", 0)
	require.NoError(t, c.WaitReady(patiently(t)))
	sh.run(t, "status", 3, "the --bucket has not worked")
}
