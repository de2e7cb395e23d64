package server

import (
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/cluster/statuspoll"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

// detours returns what this node reaches only through another.
func (n *node) detours() (detours []statuspoll.Detour) {
	relays := n.network.Relays()
	urlOf := func(id rpc.NodeID) string {
		m, _ := n.catalog.Member(id)
		return m.URL
	}
	for _, m := range n.catalog.Members() {
		if relay, relayed := relays[m.ID]; relayed {
			detours = append(detours, statuspoll.Detour{Kind: "node", To: m.URL, Through: urlOf(relay)})
		}
	}
	for _, d := range n.notifier.Detours() {
		detours = append(detours, statuspoll.Detour{Kind: "Alertmanager", To: d.Alertmanager, Through: urlOf(d.Relay), Error: d.Error})
	}
	return detours
}

// reachesAnyMajority reports whether some partition has a majority of replicas that this node can reach. Without one, every answer
// that it gave would be marked incomplete. It goes by a sample, since each node that it asks about is pinged.
func (n *node) reachesAnyMajority() bool {
	const sample = 8
	partitions := n.catalog.Cluster().Partitions
	first := int(uint64(n.self.ID) % uint64(partitions))
	found := false
	for i := range min(sample, partitions) {
		replicas, reachable := 0, 0
		for _, id := range n.catalog.Replicas(model.Partition((first + i) % partitions)) {
			// A recovery has taken the lost nodes' votes, though a placement lists them until there are others.
			if m, _ := n.catalog.Member(id); m.State == catalog.Removed {
				continue
			}
			replicas++
			if n.network.Reachable(id) {
				reachable++
			}
		}
		found = found || 2*reachable > replicas
	}
	return found
}
