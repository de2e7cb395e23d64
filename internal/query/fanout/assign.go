package fanout

import (
	"slices"

	"github.com/harborlight/tidemark/internal/peer"
	"github.com/harborlight/tidemark/internal/series"
)

// choice is a partition and the nodes that are equally fit to serve it.
type choice struct {
	partition series.Partition
	nodes     []peer.ID
}

// choose finds each partition's best nodes among those that have not been tried.
func choose(s Survey, partitions []series.Partition, tried []peer.ID) (choices []choice, unserved []series.Partition) {
	choices = make([]choice, 0, len(partitions))
	all := make([]peer.ID, 0, 3*len(partitions))
	for _, p := range partitions {
		first, prime := len(all), 0
		all, prime = s.Candidates(all, p)
		nodes := all[first:first]
		for i, node := range all[first:] {
			if (i < prime || len(nodes) == 0) && !slices.Contains(tried, node) {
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

// evenly gives each partition to the node that has fewest so far, beginning with
// the partitions that have least choice.
func evenly(choices []choice) (calls []Call) {
	slices.SortStableFunc(choices, func(a, b choice) int { return len(a.nodes) - len(b.nodes) })
	number := map[peer.ID]int{}
	load := func(node peer.ID) int {
		if i, ok := number[node]; ok {
			return len(calls[i].Partitions)
		}
		return 0
	}
	for _, c := range choices {
		node := slices.MinFunc(c.nodes, func(a, b peer.ID) int { return load(a) - load(b) })
		i, ok := number[node]
		if !ok {
			i, number[node], calls = len(calls), len(calls), append(calls, Call{Node: node})
		}
		calls[i].Partitions = append(calls[i].Partitions, c.partition)
	}
	return calls
}

// fewest covers the partitions greedily with few nodes. This node comes first,
// since a call to it costs no round trip.
func fewest(choices []choice, self peer.ID) (calls []Call) {
	type offer struct {
		node    peer.ID
		choices []int
		open    int // how many of those nobody has taken
	}
	var offers []offer
	number := map[peer.ID]int{}
	for i, c := range choices {
		for _, node := range c.nodes {
			n, ok := number[node]
			if !ok {
				n, number[node], offers = len(offers), len(offers), append(offers, offer{node: node})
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
		call := Call{Node: offers[best].node, Partitions: make([]series.Partition, 0, offers[best].open)}
		for _, i := range offers[best].choices {
			if taken[i] {
				continue
			}
			taken[i], left, call.Partitions = true, left-1, append(call.Partitions, choices[i].partition)
			for _, node := range choices[i].nodes {
				offers[number[node]].open--
			}
		}
		calls = append(calls, call)
	}
	return calls
}
