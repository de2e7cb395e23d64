package recovery

import (
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A catalog that is revived may be from before a tenant's deletion. The partitions refuse the deleted tenant for good,
// and may have the points of a later one of its name. So the catalog learns such deletions back from their logs.

// A Trace is what a replica has logged of a name whose tenant was deleted. It need not be committed, since a partition
// hears of a deletion only once the catalog has made it.
type Trace struct {
	// DeletedAt is the catalog's version at the latest deletion.
	DeletedAt uint64 `json:"deleted_at"`
	// FirstFence is the shard size to which the name was first widened while it used the partition, or 0.
	FirstFence int `json:"first_fence,omitempty"`
	// FencedAtDeletion is the shard size to which the name had been widened before that deletion, or 0.
	FencedAtDeletion int `json:"fenced_at_deletion,omitempty"`
}

// traces has what the survivors together know of one name in each partition.
type traces map[model.Partition]Trace

// readTraces notes in a plan what all survivors' replicas have logged, and what the recent deletions say that others had.
func (p planner) readTraces(plan *Plan) {
	plan.traces, plan.intact = map[string]traces{}, map[model.Partition]bool{}
	for g := range p.latest.Placements {
		holders := p.holders(g)
		_, chosen := plan.Choices[g]
		unread := slices.ContainsFunc(holders, func(r Report) bool { return r.Traces[g] == nil })
		plan.intact[model.Partition(g)] = !chosen && len(holders) > 0 && !unread
		for _, r := range holders {
			plan.noteTraces(g, r.Traces[g])
		}
	}
	// The replicas that logged a deletion may all be lost, and only the bucket know of it.
	for _, r := range p.reports {
		for _, d := range r.RecentDeletions {
			for partition := range d.Committed {
				if d.Series == nil {
					plan.noteTraces(multiraft.Group(partition), map[string]Trace{d.Tenant: {DeletedAt: d.Version}})
				}
			}
		}
	}
}

func (p *Plan) noteTraces(g multiraft.Group, logged map[string]Trace) {
	for id, t := range logged {
		if p.traces[id] == nil {
			p.traces[id] = traces{}
		}
		known := p.traces[id][model.Partition(g)]
		p.traces[id][model.Partition(g)] = Trace{
			max(known.DeletedAt, t.DeletedAt), max(known.FirstFence, t.FirstFence), max(known.FencedAtDeletion, t.FencedAtDeletion),
		}
	}
}

// Forgotten returns, by name, the deletions that the partitions have logged and that a catalog has not seen finished.
// There are none unless the catalog is revived.
//
// One is Pending only if a partition that has lost nothing lacks it. No later tenant can exist then. Otherwise it must not be
// sent again, because a partition that only the later tenant has used would take it for new, and delete that tenant's points.
func (p Plan) Forgotten(s catalog.Snapshot) map[string]catalog.DeletedTenant {
	forgotten, cluster := map[string]catalog.DeletedTenant{}, s.InitialCluster.Cluster
	for id, logged := range p.traces {
		var version uint64
		fenced := 0
		for t := range maps.Values(logged) {
			version, fenced = max(version, t.DeletedAt), max(fenced, t.FencedAtDeletion)
		}
		d := s.Deleted[id]
		if t, ok := s.Tenants[id]; ok {
			d = catalog.DeletedTenant{Spans: t.Spans, ShardSize: t.ShardSize, Version: t.Generation}
		}
		if version < d.Version || (version == d.Version && !d.Pending) {
			continue
		}
		order := tenant.NewLayout(id, cluster.Seed, cluster.Partitions, tenant.FirstSpan(cluster.Partitions)).Partitions()
		d.Version = version
		d.ShardSize = max(d.ShardSize, fenced, logged.reach(order, func(t Trace) bool { return t.DeletedAt == version }))
		d.Pending = slices.ContainsFunc(order[:d.ShardSize], func(in model.Partition) bool { return p.intact[in] && logged[in].DeletedAt < version })
		if d.Spans == nil {
			d.Spans = []tenant.Span{tenant.FirstSpan(logged.firstShardSize(order))}
		}
		forgotten[id] = d
	}
	return forgotten
}

// reach returns the length of the shortest prefix of a name's order of partitions that has all whose trace matches.
func (ts traces) reach(order []model.Partition, matches func(Trace) bool) (length int) {
	for i, p := range order {
		if t, ok := ts[p]; ok && matches(t) {
			length = i + 1
		}
	}
	return length
}

// firstShardSize returns how many partitions a name began with. Only those have the fence of its first widening.
// The later spans need not be restored, since whoever meets a fence learns them from it.
func (ts traces) firstShardSize(order []model.Partition) int {
	smallest := 0
	for _, t := range ts {
		if t.FirstFence != 0 && (smallest == 0 || t.FirstFence < smallest) {
			smallest = t.FirstFence
		}
	}
	return ts.reach(order, func(t Trace) bool { return t.FirstFence == smallest })
}
