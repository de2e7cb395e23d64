//go:build slow

package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// The original finds what is in the bucket only when it next starts, which may be weeks after the rehearsal.
func TestARehearsalBesideTheOriginalOpensNoRecoveryThere(t *testing.T) {
	t.Parallel()
	root, disk := t.TempDir(), filepath.Join(t.TempDir(), "disk")
	cfg := sealingInto("file://"+root, 1)
	original, copied := clustertest.Start(t, cfg).Nodes[0], clustertest.Start(t, cfg).Nodes[0]
	copied.Stop()
	copied.Command = append(copied.Command, "--cluster-secret", "the-secret-of-the-rehearsal")
	writeHosts(t, original, "a", "m", 10, time.Now())
	original.Stop()
	require.NoError(t, original.SaveDisk(disk))
	require.NoError(t, original.Restart(patiently(t)))
	writeHosts(t, original, "saved", "m", 1, time.Now())
	saved := root + "/catalogs/" + fmt.Sprintf("%016x", savedCatalog(t, original).InitialCluster.Cluster.ID)
	awaitObject(t, saved, `"saved":`)

	require.NoError(t, copied.RestoreDisk(disk))
	require.NoError(t, copied.Restart(patiently(t)))
	writeHosts(t, copied, "rehearsal", "m", 1, time.Now())
	awaitObject(t, copied.Log(), "cannot save the catalog")
	copied.Kill()
	require.NotContains(t, awaitObject(t, saved, `"saved":`), "rehearsal")
	kept, _ := filepath.Glob(saved + "-*")
	require.Empty(t, kept)

	original.Stop()
	require.NoError(t, os.Remove(filepath.Join(root, filepath.Base(saved), "shared")))
	require.NoError(t, original.Restart(patiently(t)))
	eventually(t, func(t *assert.CollectT) {
		require.NotContains(t, call("GET", original.URL+"/admin/recovery", "").body, "pending")
	})
	require.JSONEq(t, "[]", call("GET", original.URL+"/admin/recovery/open", "").body)
}

// A sender or an alert has written another value for a lost point's time, which no restore can replace.
func TestAValueThatDiffersKeepsNoRecoveryOpen(t *testing.T) {
	t.Parallel()
	bucket, at := "file://"+t.TempDir(), time.Now()
	n := clustertest.Start(t, sealingInto(bucket, 1)).Nodes[0]
	m := team{t, n.URL, "a"}
	m.backfillLines(fmt.Sprintf("m v=1,w=1 %d", at.UnixNano()))
	sealMore(t, n, bucket, "before")
	n.Stop()
	shell{node: n}.run(t, "recover --accept-loss --reset 0 --data "+n.Data, 0, "Done")
	require.NoError(t, n.Restart(patiently(t)))
	m.backfillLines(fmt.Sprintf("m v=2 %d", at.UnixNano()))
	sealMore(t, n, bucket, "after")

	shell{node: n}.run(t, "restore --from-bucket "+bucket, 3, "conflicting_values")
	acceptLoss(t, []*localcluster.Node{n})
	require.Equal(t, 1, pointsIn(t, n, "a", "m_w[1h]"))
}

// Tenant a has accepted an earlier loss by itself.
func TestARecoveryThatStaysOpenForATenantIsNamed(t *testing.T) {
	t.Parallel()
	n := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1}).Nodes[0]
	sh := shell{node: n}
	sh.run(t, fmt.Sprint("tenant set a loss_accepted_until=", time.Now().Add(-time.Hour).Unix()), 0)
	writeHosts(t, n, "b", "m", 1, time.Now())
	n.Stop()
	sh.run(t, "recover --accept-loss --reset 0 --data "+n.Data, 0, "Done")
	require.NoError(t, n.Restart(patiently(t)))
	requireMarked(t, n, "a", "m[1h]")
	eventually(t, func(t *assert.CollectT) { sh.run(t, "status", 0, "a recovery is open for a, b;") })
	sh.run(t, fmt.Sprint("tenant set _default loss_accepted_until=", time.Now().Unix()), 3, "of its own: a;")
	sh.run(t, "tenant set a loss_accepted_until=null", 0)
	require.Zero(t, pointsIn(t, n, "a", "m[1h]"))
	require.JSONEq(t, "[]", call("GET", n.URL+"/admin/recovery/open", "").body)
}

// The list that is set aside has the points, so the deletion must wait for its restore, and then take the tenant out of it.
func TestADeletionAfterTheRestoresIsNotUndoneByAnother(t *testing.T) {
	t.Parallel()
	bucket := "file://" + t.TempDir()
	n := clustertest.Start(t, sealingInto(bucket, 1)).Nodes[0]
	sh := shell{node: n}
	sealMore(t, n, bucket, "a")
	n.Stop()
	sh.run(t, "recover --accept-loss --reset 0 --data "+n.Data, 0, "Done")
	require.NoError(t, n.Restart(patiently(t)))
	sealMore(t, n, bucket, "after")

	const deletion = "delete m --tenant a --yes --after-restores"
	eventually(t, func(t *assert.CollectT) { sh.run(t, deletion, 1, "set aside") })
	sh.run(t, "restore --from-bucket "+bucket, 0)
	require.Equal(t, 10, requireMarked(t, n, "a", "m[1h]"))
	requireOpenRecovery(t, n, "a", "m")
	eventually(t, func(t *assert.CollectT) { sh.run(t, deletion, 0) })
	sh.run(t, "restore --from-bucket "+bucket, 0)
	require.Zero(t, requireMarked(t, n, "a", "m[1h]"))
	acceptLoss(t, []*localcluster.Node{n})
}
