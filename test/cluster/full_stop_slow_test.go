//go:build slow

package cluster

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func TestAFullStopLowersAnAcceptanceOfFutureLosses(t *testing.T) {
	t.Parallel()
	n := clustertest.Start(t, localcluster.Config{Binary: clustertest.BuildCommit(t, clustertest.Version10), Nodes: 1, Partitions: 1}).Nodes[0]
	future := fmt.Sprintf(`{"loss_accepted_until": %d}`, time.Now().AddDate(3, 0, 0).Unix())
	for _, id := range []string{"_default", "own"} {
		team{t, n.URL, "a"}.must("PUT", "/admin/tenants/"+id, future)
	}
	for _, id := range []string{"own", "inheriting"} {
		writeHosts(t, n, id, "m", 10, time.Now())
	}
	startWith(t, n, clustertest.Binary(t))
	awaitFinalized(t, n)
	time.Sleep(2 * time.Second) // An acceptance covers all of its second.
	resetPartition(t, n, 0)
	requireMarked(t, n, "own", "m[1h]")
	requireMarked(t, n, "inheriting", "m[1h]")
}

// The old release is killed while the deletion is still among the bucket's recent ones.
func TestADeletionJustBeforeAFullStopHoldsForWhatWasSetAside(t *testing.T) {
	t.Parallel()
	bucket := "file://" + t.TempDir()
	recent := func() []string {
		found, _ := filepath.Glob(strings.TrimPrefix(bucket, "file://") + "/*/deletions/*")
		return found
	}
	cfg := sealingInto(bucket, 1)
	cfg.Binary = clustertest.BuildCommit(t, clustertest.Version10)
	n := clustertest.Start(t, cfg).Nodes[0]
	sealMore(t, n, bucket, "a")
	sealMore(t, n, bucket, "other")
	resetPartition(t, n, 0)
	sealMore(t, n, bucket, "later")
	shell{node: n}.run(t, "restore --from-bucket "+bucket, 0)
	acceptLoss(t, []*localcluster.Node{n})
	require.Equal(t, 10, pointsIn(t, n, "a", "m[1h]"))
	team{t, n.URL, "a"}.must("POST", "/api/v1/admin/tsdb/delete_series?match[]=m", "")
	startWith(t, n, clustertest.Binary(t))
	awaitFinalized(t, n)

	for range 2 {
		shell{node: n}.run(t, "restore --from-bucket "+bucket, 0)
		acceptLoss(t, []*localcluster.Node{n})
		require.Zero(t, pointsIn(t, n, "a", "m[1h]"), "the deleted points are back")
		require.Equal(t, 10, pointsIn(t, n, "other", "m[1h]"))
		eventually(t, func(t *assert.CollectT) { require.Empty(t, recent(), "the cluster forgets the deletion") })
	}
}
