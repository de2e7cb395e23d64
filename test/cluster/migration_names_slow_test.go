//go:build slow

package cluster

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func TestAMigrationFromB60e70bKeepsSeriesNamesWithDefaultSettings(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "T235", "a sender goes on with its series") {
		return
	}
	send := func(n *localcluster.Node) {
		eventually(t, func(t *assert.CollectT) {
			a := call("POST", n.URL+"/api/v2/write?bucket=b", "disk,host=h0 used=1", "X-Scope-OrgID", "a")
			require.Equal(t, 2, a.status/100, a.body)
		})
	}
	old := clustertest.Start(t, localcluster.Config{Binary: clustertest.BuildCommit(t, prereleaseCommit), Nodes: 1, Partitions: 4}).Nodes[0]
	send(old)
	place := filepath.Join(t.TempDir(), "backup")
	shell{node: old}.run(t, "backup "+place, 0)
	n := start(t, 1).Nodes[0]
	shell{node: old}.run(t, "restore --url "+n.URL+" "+place, 0)
	send(n)
	require.NotContains(t, team{t, n.URL, "a"}.must("GET", "/api/v1/labels", "").body, "influx_bucket", "a sender goes on with its series")
}
