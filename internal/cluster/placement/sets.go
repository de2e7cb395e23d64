package placement

import "github.com/harborlight/tidemark/internal/rpc"

// A round of the log costs a node a few messages for each node with which it shares a group, however many groups that
// is. So replicas are kept in a few sets of nodes. Fewer pairs of failures can then stop a group, too. The price is that
// the work of a lost node falls on fewer others. See journal/replica-sets.md.
//
// Sets are not stored anywhere. The planner only prefers the nodes that already share the most, so they form by themselves.

// share counts a group for, or with a negative change against, each pair of a node and another of the voters.
func (p *planner) share(id rpc.NodeID, voters []rpc.NodeID, change int) {
	for _, other := range voters {
		if other != id {
			p.nodes[id].shared[other] += change
			p.nodes[other].shared[id] += change
		}
	}
}

// affinity counts the groups that the node shares with each of g's replicas, except the one in a slot.
func (n *nodeLoad) affinity(g *Group, slot int) (groups int) {
	for i, id := range g.Voters {
		if i != slot {
			groups += n.shared[id]
		}
	}
	return groups
}
