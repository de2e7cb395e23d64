package recovery

import (
	"cmp"
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A Deletion is one of a tenant, which its partitions have all committed. Nothing would repeat it for a replica that
// was down at the time, and that now becomes the only one.
type Deletion struct {
	Tenant string `json:"-"`
	// Version is that of the catalog's change.
	Version uint64 `json:"version"`
	// ShardSize is how many partitions the tenant had at least.
	ShardSize int `json:"shard_size"`
}

// Deletions returns the latest finished deletion of each name that any of some catalogs knows of.
func Deletions(catalogs ...catalog.Snapshot) map[string]Deletion {
	all := map[string]Deletion{}
	for _, s := range catalogs {
		for id, d := range s.Deleted {
			if !d.Pending {
				note(all, id, Deletion{Version: d.Version, ShardSize: d.ShardSize})
			}
		}
		// A later tenant inherits the spans, but may have added some since.
		for id, t := range s.Tenants {
			if t.Generation != 0 {
				note(all, id, Deletion{Version: t.Generation, ShardSize: t.Spans[0].ShardSize})
			}
		}
	}
	return all
}

// note relies on a name never being narrowed.
func note(all map[string]Deletion, id string, d Deletion) {
	all[id] = Deletion{Version: max(d.Version, all[id].Version), ShardSize: max(d.ShardSize, all[id].ShardSize)}
}

// Missed returns, for each partition, the deletions that a node's replica may lack, going by the node's copy of the catalog.
// It leaves out those that the copy has seen finished: a partition that was reset since would take one for new, and delete
// the later tenant. Choice.Missed has those, for as long as the catalog keeps their places in the logs.
func (p Plan) Missed(own catalog.Snapshot) map[model.Partition][]Deletion {
	missed, cluster := map[model.Partition][]Deletion{}, own.InitialCluster.Cluster
	deletions := maps.Clone(p.deletions)
	for id, d := range p.Forgotten(own) {
		note(deletions, id, Deletion{Version: d.Version, ShardSize: d.ShardSize})
	}
	for _, id := range slices.Sorted(maps.Keys(deletions)) {
		d := deletions[id]
		if pending := own.Deleted[id]; own.Version >= d.Version && !(pending.Pending && pending.Version == d.Version) {
			continue
		}
		d.Tenant, d.ShardSize = id, max(d.ShardSize, own.Tenants[id].ShardSize, own.Deleted[id].ShardSize)
		for _, partition := range tenant.NewLayout(id, cluster.Seed, cluster.Partitions, tenant.FirstSpan(d.ShardSize)).Partitions() {
			missed[partition] = append(missed[partition], d)
		}
	}
	return missed
}

// missedRecent returns the recent deletions that a replica's log ends before. Their order does not matter, as no point comes between them.
func (p planner) missedRecent(g multiraft.Group, kept multiraft.Remains) (missed []catalog.RecentDeletion) {
	seen := map[uint64]bool{}
	for _, r := range p.reports {
		for _, d := range r.RecentDeletions {
			at := d.Committed[model.Partition(g)]
			if !seen[d.ID] && cmp.Or(cmp.Compare(kept.LastTerm, at.Term), cmp.Compare(kept.Last, at.Index)) < 0 {
				missed = append(missed, d)
			}
			seen[d.ID] = true
		}
	}
	return missed
}
