package server

import (
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/cluster/statuspoll"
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

// reachesAnyMajority reports whether some partition has a majority of replicas that this node can reach.
// Without one, every answer that it gave would be marked incomplete.
func (n *node) reachesAnyMajority() bool {
	reachable := map[rpc.NodeID]bool{}
	for _, m := range n.catalog.Members() {
		reachable[m.ID] = m.Has(catalog.Storage) && n.network.Reachable(m.ID)
	}
	for g, p := range n.catalog.Placements() {
		count := 0
		for _, id := range p.Holders() {
			if reachable[id] {
				count++
			}
		}
		if g != catalog.Group && 2*count > len(p.Voters) {
			return true
		}
	}
	return false
}
