package backup

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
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
