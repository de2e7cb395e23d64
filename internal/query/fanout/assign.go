package fanout

import (
	"cmp"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

// choice is a partition and the nodes that are equally fit to serve it.
type choice struct {
	partition model.Partition
	nodes     []rpc.NodeID
}

// choose finds each partition's best nodes among those that have not been tried.
func choose(s Replicas, partitions []model.Partition, tried []rpc.NodeID) (choices []choice, unserved []model.Partition) {
	choices = make([]choice, 0, len(partitions))
	all := make([]rpc.NodeID, 0, 3*len(partitions))
	for _, p := range partitions {
		first, preferred := len(all), 0
		all, preferred = s.Candidates(all, p)
		nodes := all[first:first]
		for i, node := range all[first:] {
			if (i < preferred || len(nodes) == 0) && !slices.Contains(tried, node) {
				nodes = append(nodes, node)
			}
		}
		if len(nodes) == 0 {
			unserved = append(unserved, p)
			continue
		}
		choices = append(choices, choice{p, nodes})
	}
	return choices, unserved
}

// assignEvenly gives each partition to the node that has fewest so far, beginning with
// the partitions that have least choice.
func assignEvenly(choices []choice) (calls []Call) {
	slices.SortStableFunc(choices, func(a, b choice) int { return len(a.nodes) - len(b.nodes) })
	number := map[rpc.NodeID]int{}
	load := func(node rpc.NodeID) int {
		if i, ok := number[node]; ok {
			return len(calls[i].Partitions)
		}
		return 0
	}
	for _, c := range choices {
		node := slices.MinFunc(c.nodes, func(a, b rpc.NodeID) int { return load(a) - load(b) })
		i, ok := number[node]
		if !ok {
			i = len(calls)
			number[node] = len(calls)
			calls = append(calls, Call{Node: node})
		}
		calls[i].Partitions = append(calls[i].Partitions, c.partition)
	}
	return calls
}

// oneForEachPartition splits calls. If most nodes have one partition, those with two take twice as long, since a call
// gets the same few of a busy node's cores however much it has to read.
func oneForEachPartition(calls []Call) (split []Call) {
	for _, c := range calls {
		for one := range slices.Chunk(c.Partitions, 1) {
			split = append(split, Call{Node: c.Node, Partitions: one})
		}
	}
	return split
}

// keepToUsual leaves each partition no choice but the node that would read it if all were well, if that is among its best.
// So a node that is unfit changes nothing for the partitions of the others.
func keepToUsual(choices []choice, placement func(model.Partition) []rpc.NodeID, self rpc.NodeID) {
	// Of equal offers the first wins. The order differs between the nodes that ask, so that all replicas get some of the work.
	byTaste := func(a, b rpc.NodeID) int { return cmp.Compare(a^self, b^self) }
	placed := make([]choice, 0, len(choices))
	numbers := make(map[model.Partition]int, len(choices))
	for i, c := range choices {
		slices.SortFunc(c.nodes, byTaste)
		numbers[c.partition] = i
		if nodes := slices.Clone(placement(c.partition)); len(nodes) > 0 {
			slices.SortFunc(nodes, byTaste)
			placed = append(placed, choice{c.partition, nodes})
		}
	}
	for _, usual := range assignToFewest(placed, self) {
		for _, p := range usual.Partitions {
			c := &choices[numbers[p]]
			if i := slices.Index(c.nodes, usual.Node); i >= 0 {
				c.nodes = c.nodes[i : i+1]
			}
		}
	}
}

// assignToFewest covers the partitions greedily with few nodes. This node comes first,
// since a call to it costs no round trip.
func assignToFewest(choices []choice, self rpc.NodeID) (calls []Call) {
	type offer struct {
		node    rpc.NodeID
		choices []int
		open    int // how many of those nobody has taken
	}
	var offers []offer
	number := map[rpc.NodeID]int{}
	for i, c := range choices {
		for _, node := range c.nodes {
			n, ok := number[node]
			if !ok {
				n = len(offers)
				number[node] = len(offers)
				offers = append(offers, offer{node: node})
			}
			offers[n].choices = append(offers[n].choices, i)
			offers[n].open++
		}
	}
	taken := make([]bool, len(choices))
	for left := len(choices); left > 0; {
		best, ok := number[self]
		if !ok || offers[best].open == 0 {
			best = 0
			for n := range offers {
				if offers[n].open > offers[best].open {
					best = n
				}
			}
		}
		call := Call{Node: offers[best].node, Partitions: make([]model.Partition, 0, offers[best].open)}
		for _, i := range offers[best].choices {
			if taken[i] {
				continue
			}
			taken[i] = true
			left--
			call.Partitions = append(call.Partitions, choices[i].partition)
			for _, node := range choices[i].nodes {
				offers[number[node]].open--
			}
		}
		calls = append(calls, call)
	}
	return calls
}
