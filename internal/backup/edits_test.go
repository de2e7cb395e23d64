package backup

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/tenant"
)

// The oracle is whether the surviving catalog ever had the backup's version.
func TestACatalogFollowsNoBackupThatAnyOfItsRecoveriesMissed(t *testing.T) {
	survivor := catalog.InitialSnapshot(catalog.InitialCluster{})
	survivor.Tenants = map[string]catalog.TenantRecord{"old": {}}
	hadVersion := map[uint64]bool{}
	for _, edits := range []uint64{10, 0, 5, 0} {
		survivor.Version += edits
		hadVersion[survivor.Version], hadVersion[survivor.Version+1] = true, false
		survivor = survivor.Restarted(1)
		survivor.Tenants["back"] = catalog.TenantRecord{} // Its senders have made it again.
		for taken, had := range hadVersion {
			for _, id := range []string{tenant.Template, "old", "back"} {
				l := target{Snapshot: survivor}.lineageOf(id, Manifest{Catalog: catalog.Snapshot{Version: taken}})
				assert.Equal(t, had, l.follows, "tenant %s at version %d, and a backup of %d", id, survivor.Version, taken)
			}
		}
	}
}

// afterARecovery is a restore of tenant a into cluster 1, where a tenant of some generation has that name.
func afterARecovery(source uint64, version release.Version, generation uint64) *restore {
	snapshot := func(cluster, at, generation uint64) catalog.Snapshot {
		s := catalog.InitialSnapshot(catalog.InitialCluster{Cluster: catalog.Cluster{ID: cluster}})
		s.Version, s.Versions.Current, s.Tenants = at, release.V9+1, map[string]catalog.TenantRecord{"a": {Generation: generation}}
		return s
	}
	r := &restore{Manifest: Manifest{Catalog: snapshot(source, 5, 0)}, here: target{Snapshot: snapshot(1, 10, generation).Restarted(1), recoveredAt: 1}}
	r.Catalog.Versions.Current = version
	r.lineages = map[string]lineage{"a": r.here.lineageOf("a", r.Manifest), tenant.Template: r.here.lineageOf(tenant.Template, r.Manifest)}
	return r
}

func TestATenantThatMayBeAnotherIsNamedAsLeftOut(t *testing.T) {
	for name, c := range map[string]struct {
		*restore
		kept, leftOut int
	}{
		"never deleted":                           {afterARecovery(1, release.V9, 0), 0, 0},
		"another cluster's, never deleted":        {afterARecovery(2, release.V9+1, 0), 0, 0},
		"known to be a later one":                 {afterARecovery(1, release.V9+1, 7), 1, 0},
		"perhaps brought back before the upgrade": {afterARecovery(1, release.V9, 7), 0, 1},
		"perhaps moved here and deleted":          {afterARecovery(2, release.V9+1, 7), 0, 1},
	} {
		assert.Equal(t, c.kept+c.leftOut > 0, c.staysDeleted(&tenant.Tenant{ID: "a"}), name)
		assert.Len(t, c.done.Kept, c.kept, name)
		assert.Len(t, c.done.LeftOut, c.leftOut, name)
		c.how.Only = []string{"a"}
		assert.False(t, c.staysDeleted(&tenant.Tenant{ID: "a"}), name)
	}
}

func TestARestoreThatPassedOverATenantDoesNotCountAsBringingItBack(t *testing.T) {
	r := afterARecovery(1, release.V9+1, 0)
	deletedAt := r.here.Version + 1
	r.here.Tenants["a"] = catalog.TenantRecord{Generation: deletedAt}
	r.here.Version = deletedAt + 1
	r.here.Baselines = map[string]catalog.Baseline{tenant.Template: {Cluster: 1, Version: r.Catalog.Version, Began: 1, Since: r.here.Version}}
	for recoveries := range 3 {
		r.lineages = map[string]lineage{"a": r.here.lineageOf("a", r.Manifest), tenant.Template: r.here.lineageOf(tenant.Template, r.Manifest)}
		assert.True(t, r.staysDeleted(&tenant.Tenant{ID: "a"}), "after %d more recoveries", recoveries)
		r.here.Snapshot = r.here.Restarted(1)
	}
}
