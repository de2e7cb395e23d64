package balancer

import (
	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

// shortBesideV11 stands in for room.take while a node of the last release, which makes no forecast, leads one of the
// tenant's partitions. It returns the nodes of the wider layout that are short of memory already.
func (v view) shortBesideV11(t *tenant.Tenant, wider []model.Partition) map[rpc.NodeID]budget.Fullness {
	short := map[rpc.NodeID]budget.Fullness{}
	for _, from := range t.Layout.Partitions() {
		if v.reports[v.groups[multiraft.Group(from)].Leader].MemoryBytes > 0 {
			continue
		}
		for _, p := range wider {
			for _, id := range v.placements[multiraft.Group(p)].Holders() {
				if v.reports[id].ShortOfMemory {
					short[id] = max(budget.Tight, v.reports[id].Fullness)
				}
			}
		}
	}
	return short
}
