package ruler

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/multiraft"
)

// copyOfCatalog returns what the world's catalog has of rules.
func (w *world) copyOfCatalog() catalog.Snapshot {
	w.mu.Lock()
	defer w.mu.Unlock()
	return catalog.Snapshot{
		Version: w.version, Placements: map[multiraft.Group]catalog.Placement{},
		Tenants:    map[string]catalog.TenantRecord{w.tenant.ID: {DroppedGaps: w.dropped}},
		RuleGroups: map[string][]*catalog.RuleGroup{w.tenant.ID: slices.Clone(w.groups)},
		Superseded: map[string][]*catalog.RuleGroup{w.tenant.ID: slices.Clone(w.superseded)},
	}
}

// reviveCatalog does what a recovery does, and lets the catalog finish revisions again.
func (w *world) reviveCatalog(from catalog.Snapshot) {
	from.Versions.Current, from.InitialCluster.Cluster.Partitions = w.clusterVersion(), partitions
	s := from.Restarted(1)
	w.mu.Lock()
	w.version, w.groups, w.superseded, w.dropped = s.Version, s.RuleGroups[w.tenant.ID], s.Superseded[w.tenant.ID], s.Tenants[w.tenant.ID].DroppedGaps
	w.mu.Unlock()
	w.fail("catalog", false)
}

func TestEachBreachOfARevisionThatARevivedCatalogKeepsPagesOnce(t *testing.T) {
	for name, finished := range map[string]bool{"it is revived in the hold": false, "the lost catalog had finished them": true} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a")
				w.send(`load{host="a"} 0-100=1 100-130=9 130-900=1` + "\n" + `load{host="b"} 0-180=1 180-210=90 210-900=1`)
				w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 5}]}`, 0)
				w.runTo(60)
				w.fail("agents", true)
				w.runTo(160)
				w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 10}]}`, 0)
				w.runTo(240)
				w.delete("g")
				saved := w.copyOfCatalog()
				if !finished {
					w.reviveCatalog(saved)
				}
				w.runTo(250)
				w.fail("agents", false)
				pages := w.runTo(600)
				assert.Contains(t, pages, `High{host="a"} fires`, "a missed page")
				assert.Contains(t, pages, `High{host="b"} fires`, "a missed page")
				if finished {
					require.Nil(t, w.nodes[0].replicas[0].state.Group(1))
					w.reviveCatalog(saved)
				}
				assert.Empty(t, w.runTo(900), "a page is repeated")
				assert.Empty(t, w.copyOfCatalog().Superseded[w.tenant.ID], "a revision is never finished")
			})
		})
	}
}
