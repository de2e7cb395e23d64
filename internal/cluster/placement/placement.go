// Package placement decides which nodes hold each group's replicas. It is pure:
// the same nodes and groups always give the same plan.
//
// In order of priority, a plan gives each group its number of replicas on nodes
// that may hold them; spreads those over zones, then machines; evens out the
// nodes' load; and evens out their leaderships. It never gives up an earlier aim for
// a later one, changes one replica of a group at a time where that will do, and
// makes no move that a later plan would undo.
package placement

import (
	"cmp"
	"slices"

	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	// maxIncoming is how many replicas a node is sent at a time.
	maxIncoming = 16
	// tolerance is the difference in load between two nodes, as a share of the mean, that is not worth a move.
	tolerance = 0.1
	// sameZone is the cost of two replicas in one zone. Two on one machine cost one more.
	sameZone = 100
)

// Node is a node that holds replicas, or may.
type Node struct {
	ID            rpc.NodeID
	Zone, Machine string
	// Retiring says that it must give up its replicas.
	Retiring bool
	// Unreachable says that it does not answer just now. It keeps what it has, and gets nothing.
	Unreachable bool
}

// Group is one replicated log.
type Group struct {
	// Replicas is how many it should have.
	Replicas int
	// Voters is where they are, or are going. The first is the preferred leader.
	Voters []rpc.NodeID
	// Arriving are those of Voters that are still being filled.
	Arriving []rpc.NodeID
	// Load is its cost to a node, in any unit.
	Load float64
	// Leaderless says that nobody could carry out a move just now.
	Leaderless bool
}

func (g *Group) movable() bool { return !g.Leaderless && len(g.Arriving) == 0 }

// Initial places groups that have no replicas yet on at least one node, and returns the voters of each.
func Initial(nodes []Node, groups []Group) [][]rpc.NodeID {
	b := newPlanner(nodes, groups)
	b.initial = true
	b.repair()
	b.balanceLeaders()
	voters := make([][]rpc.NodeID, len(groups))
	for i, g := range b.groups {
		voters[i] = g.Voters
	}
	return voters
}

// Plan returns new voters for those groups, by index, that should start to move now.
func Plan(nodes []Node, groups []Group) map[int][]rpc.NodeID {
	b := newPlanner(nodes, groups)
	b.repair()
	if !slices.ContainsFunc(nodes, func(n Node) bool { return n.Unreachable && !n.Retiring }) {
		b.spread()
		b.balanceLoad()
		b.balanceLeaders()
	}
	moves := map[int][]rpc.NodeID{}
	for i, g := range b.groups {
		if !slices.Equal(g.Voters, groups[i].Voters) {
			moves[i] = g.Voters
		}
	}
	return moves
}

// A planner is the placement being worked on.
type planner struct {
	nodes    map[rpc.NodeID]*nodeLoad
	eligible []*nodeLoad // those that can be given replicas
	groups   []Group
	initial  bool
}

type nodeLoad struct {
	Node
	load            float64
	leads, incoming int
}

func newPlanner(nodes []Node, groups []Group) *planner {
	b := &planner{nodes: map[rpc.NodeID]*nodeLoad{}, groups: slices.Clone(groups)}
	for _, n := range nodes {
		b.nodes[n.ID] = &nodeLoad{Node: n}
		if !n.Retiring && !n.Unreachable {
			b.eligible = append(b.eligible, b.nodes[n.ID])
		}
	}
	for i, g := range groups {
		b.groups[i].Voters, b.groups[i].Arriving = slices.Clone(g.Voters), slices.Clone(g.Arriving)
		for _, id := range g.Voters {
			if b.nodes[id] == nil {
				b.nodes[id] = &nodeLoad{Node: Node{ID: id, Retiring: true}}
			}
			b.nodes[id].load += g.Load
		}
		for _, id := range g.Arriving {
			b.nodes[id].incoming++
		}
	}
	return b
}

// colocationCost is the cost of putting replica slot of g on n, beside the other replicas.
func (b *planner) colocationCost(g *Group, slot int, n *nodeLoad) int {
	cost := 0
	for i, id := range g.Voters {
		if other := b.nodes[id]; i != slot && !other.Retiring {
			if n.Zone == other.Zone {
				cost += sameZone
			}
			if n.Machine == other.Machine {
				cost++
			}
		}
	}
	return cost
}

// best returns the node for a slot of group i, or nil. Ties are broken by a hash,
// so that a node shares groups with many others and its loss falls on many.
func (b *planner) best(i, slot int) *nodeLoad {
	g := &b.groups[i]
	var best *nodeLoad
	var least int
	for _, n := range b.eligible {
		if slices.Contains(g.Voters, n.ID) {
			continue
		}
		if cost := b.colocationCost(g, slot, n); best == nil || cmp.Or(
			cmp.Compare(cost, least),
			cmp.Compare(n.load, best.load),
			cmp.Compare(tieBreak(i, n.ID), tieBreak(i, best.ID)),
		) < 0 {
			best, least = n, cost
		}
	}
	return best
}

func tieBreak(group int, id rpc.NodeID) uint64 {
	const odd = 0x9e3779b97f4a7c15
	h := (uint64(id)*odd ^ uint64(group)) * odd
	return (h ^ h>>32) * odd
}

// put gives a slot of g, which may be one past the last, to n, unless n is being sent enough.
func (b *planner) put(g *Group, slot int, n *nodeLoad) bool {
	if n == nil || (n.incoming >= maxIncoming && !b.initial) {
		return false
	}
	if slot == len(g.Voters) {
		g.Voters = append(g.Voters, n.ID)
	} else {
		b.nodes[g.Voters[slot]].load -= g.Load
		g.Voters[slot] = n.ID
	}
	n.load += g.Load
	if !b.initial {
		n.incoming++
		g.Arriving = append(g.Arriving, n.ID)
	}
	return true
}

// repair gives each group its number of replicas, off retiring nodes. With nowhere to go, a replica stays.
func (b *planner) repair() {
	for i := range b.groups {
		g := &b.groups[i]
		if g.Leaderless {
			continue
		}
		for len(g.Voters) > g.Replicas {
			slot := slices.IndexFunc(g.Voters, func(id rpc.NodeID) bool { return b.nodes[id].Retiring })
			if slot < 0 {
				slot = len(g.Voters) - 1
			}
			b.nodes[g.Voters[slot]].load -= g.Load
			g.Voters = slices.Delete(g.Voters, slot, slot+1)
		}
		for slot, id := range g.Voters {
			if b.nodes[id].Retiring {
				b.put(g, slot, b.best(i, slot))
			}
		}
		for len(g.Voters) < g.Replicas && b.put(g, len(g.Voters), b.best(i, len(g.Voters))) {
		}
	}
}

// spread moves a replica wherever that puts it in a zone, or on a machine, of its own.
func (b *planner) spread() {
	// Nodes of one zone and machine crowd alike, so one of each shows whether a search is worth it.
	var sites []*nodeLoad
	seen := map[[2]string]bool{}
	oneZone := true
	for _, n := range b.eligible {
		if site := [2]string{n.Zone, n.Machine}; !seen[site] {
			seen[site] = true
			sites = append(sites, n)
			oneZone = oneZone && n.Zone == b.eligible[0].Zone
		}
	}
	for i := range b.groups {
		g := &b.groups[i]
		for slot := len(g.Voters) - 1; slot >= 0 && g.movable(); slot-- {
			now := b.colocationCost(g, slot, b.nodes[g.Voters[slot]])
			ideal := now == 0 || (oneZone && now%sameZone == 0)
			if ideal || !slices.ContainsFunc(sites, func(n *nodeLoad) bool { return b.colocationCost(g, slot, n) < now }) {
				continue
			}
			if n := b.best(i, slot); n != nil && b.colocationCost(g, slot, n) < now {
				b.put(g, slot, n)
			}
		}
	}
}

// balanceLoad fills each light node from the heaviest that have a replica which it can take.
func (b *planner) balanceLoad() {
	var total float64
	for _, n := range b.eligible {
		total += n.load
	}
	slack := tolerance * total / float64(max(1, len(b.eligible)))
	lightestFirst := slices.SortedStableFunc(slices.Values(b.eligible), func(x, y *nodeLoad) int { return cmp.Compare(x.load, y.load) })
	for moved := true; moved; {
		moved = false
		for _, to := range lightestFirst {
			moved = b.moveReplicaTo(to, slack) || moved
		}
	}
}

// moveReplicaTo moves one replica to a node from the heaviest that can spare it, and reports whether it did.
func (b *planner) moveReplicaTo(to *nodeLoad, slack float64) bool {
	var from *nodeLoad
	var group *Group
	var slot int
	for i := range b.groups {
		g := &b.groups[i]
		if !g.movable() || g.Load == 0 || slices.Contains(g.Voters, to.ID) {
			continue
		}
		for s, id := range g.Voters {
			n := b.nodes[id]
			// The move must leave the two nodes clearly closer than they were, or the next plan would undo it.
			worthIt := n.load-to.load > max(slack, 1.5*g.Load)
			if worthIt && (from == nil || n.load > from.load) && b.colocationCost(g, s, to) <= b.colocationCost(g, s, n) {
				from = n
				group = g
				slot = s
			}
		}
	}
	return from != nil && b.put(group, slot, to)
}

// balanceLeaders reorders voters until no replica's node leads two fewer groups than its leader's.
func (b *planner) balanceLeaders() {
	for _, g := range b.groups {
		b.nodes[g.Voters[0]].leads++
	}
	for moved := true; moved; {
		moved = false
		for _, g := range b.groups {
			for slot := 1; slot < len(g.Voters) && g.movable(); slot++ {
				if leader, n := b.nodes[g.Voters[0]], b.nodes[g.Voters[slot]]; !n.Retiring && n.leads+2 <= leader.leads {
					g.Voters[0], g.Voters[slot] = n.ID, leader.ID
					leader.leads, n.leads, moved = leader.leads-1, n.leads+1, true
				}
			}
		}
	}
}
