package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/rpc"
)

type world struct {
	nodes  []Node
	groups []Group
}

func newWorld(nodes, zones int) *world {
	w := &world{groups: slices.Repeat([]Group{{Replicas: 3, Load: 1}}, 512)}
	for i := range nodes {
		w.add(fmt.Sprint(i % zones))
	}
	for i, voters := range Initial(w.nodes, w.groups) {
		w.groups[i].Voters = voters
	}
	return w
}

func (w *world) add(zone string) rpc.NodeID {
	id := rpc.NodeID(len(w.nodes) + 1)
	w.nodes = append(w.nodes, Node{ID: id, Zone: zone, Machine: id.String()})
	return id
}

// settle carries out plans until there is none, and returns how many replicas were copied.
func (w *world) settle(t *testing.T) (copied int) {
	for range 1000 {
		moves := Plan(w.nodes, w.groups)
		if len(moves) == 0 {
			return copied
		}
		incoming := map[rpc.NodeID]int{}
		for i, voters := range moves {
			for _, id := range voters {
				if !slices.Contains(w.groups[i].Voters, id) {
					incoming[id]++
					copied++
					require.LessOrEqual(t, incoming[id], maxIncoming)
				}
			}
			w.groups[i].Voters = voters
		}
	}
	t.Fatal("the plans never end")
	return 0
}

func (w *world) tally() (load map[rpc.NodeID]float64, leads map[rpc.NodeID]int) {
	load, leads = map[rpc.NodeID]float64{}, map[rpc.NodeID]int{}
	for _, g := range w.groups {
		leads[g.Voters[0]]++
		for _, id := range g.Voters {
			load[id] += g.Load
		}
	}
	return load, leads
}

func spreadOf[V int | float64](m map[rpc.NodeID]V) V {
	values := slices.Collect(maps.Values(m))
	return slices.Max(values) - slices.Min(values)
}

func (w *world) requireThreeZones(t *testing.T) {
	for _, g := range w.groups {
		zones := map[string]bool{}
		for _, id := range g.Voters {
			zones[w.nodes[id-1].Zone] = true
		}
		require.Len(t, zones, 3)
	}
}

func TestANewClusterIsEvenAndStaysPut(t *testing.T) {
	for _, nodes := range []int{3, 6, 48, 999} {
		w := newWorld(nodes, 3)
		load, leads := w.tally()
		require.Len(t, load, nodes)
		require.LessOrEqual(t, spreadOf(load), 1.0)
		require.LessOrEqual(t, spreadOf(leads), 2)
		w.requireThreeZones(t)
		require.Empty(t, Plan(w.nodes, w.groups))
	}
}

func TestANewNodeGetsItsShareAndNothingElseMoves(t *testing.T) {
	w := newWorld(6, 1)
	id := w.add("0")
	copied := w.settle(t)
	load, leads := w.tally()
	require.InEpsilon(t, 512*3/7.0, load[id], tolerance)
	require.InEpsilon(t, 512/7.0, leads[id], tolerance)
	require.Equal(t, load[id], float64(copied))
}

func TestASingleNodeGrowsIntoThreeZones(t *testing.T) {
	w := newWorld(1, 1)
	for _, zone := range []string{"0", "0", "1", "2"} {
		w.add(zone)
		w.settle(t)
	}
	w.requireThreeZones(t)
}

func TestARetiringNodeIsEmptiedOnlyIfThereIsSomewhereToGo(t *testing.T) {
	w := newWorld(3, 1)
	w.nodes[0].Retiring = true
	require.Zero(t, w.settle(t))

	w.add("0")
	require.Equal(t, 512, w.settle(t))
	load, _ := w.tally()
	require.NotContains(t, load, rpc.NodeID(1))
}

func TestNothingIsRebalancedWhileANodeIsUnreachable(t *testing.T) {
	w := newWorld(6, 1)
	w.nodes[0].Unreachable = true
	w.add("0")
	require.Empty(t, Plan(w.nodes, w.groups))
}

func TestRealLoadIsEvenedOut(t *testing.T) {
	w := newWorld(6, 1)
	var total float64
	for i, g := range w.groups {
		if slices.Contains(g.Voters, 1) {
			w.groups[i].Load = 5
		}
		total += 3 * w.groups[i].Load
	}
	w.settle(t)
	load, _ := w.tally()
	require.LessOrEqual(t, spreadOf(load), tolerance*total/6)
}

func TestLeadersAreEvenedOutByLoad(t *testing.T) {
	w := newWorld(3, 1)
	for i, g := range w.groups {
		if g.Voters[0] == 1 {
			w.groups[i].Load = 5
		}
	}
	require.Zero(t, w.settle(t))
	led := map[rpc.NodeID]float64{}
	for _, g := range w.groups {
		led[g.Voters[0]] += g.Load
	}
	require.LessOrEqual(t, spreadOf(led), tolerance*(led[1]+led[2]+led[3])/3)
}

func BenchmarkPlanForAThousandNodes(b *testing.B) {
	nodes := make([]Node, 1000)
	for i := range nodes {
		nodes[i] = Node{ID: rpc.NodeID(i + 1), Machine: string(rune(i % 50))}
	}
	groups := slices.Repeat([]Group{{Replicas: 3, Load: 1}}, 512)
	for i, voters := range Initial(nodes, groups) {
		groups[i].Voters = voters
	}
	for b.Loop() {
		require.Empty(b, Plan(nodes, groups))
	}
}

// Two nodes have joined a single one, and one of them misses a poll. Two voters would survive no loss.
func TestNoGroupIsPlannedOntoTwoOfThreeNodes(t *testing.T) {
	nodes := []Node{{ID: 1}, {ID: 2}, {ID: 3, Unreachable: true}}
	for _, voters := range Plan(nodes, []Group{{Replicas: 3, Voters: []rpc.NodeID{1}, Load: 1}}) {
		require.NotEqual(t, 2, len(voters), "the group is to have the voters %v", voters)
	}
}
