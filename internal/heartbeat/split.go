package heartbeat

import (
	"errors"
	"maps"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

// The network routes round a cut link, so a node that does not answer can't be reached through any neighbour either.
// If it may still be running, the cluster may have split, and the partitions on this side must be told so.

// noteOutcome takes the outcome of sending a heartbeat to a node.
func (s *Sender) noteOutcome(to rpc.NodeID, err error) {
	if err != nil && !errors.Is(err, rpc.ErrConnectionRefused) {
		s.silent[to] = true
	} else {
		delete(s.silent, to)
	}
}

// beyondReach returns the nodes that may be running, but answer by no route.
func (s *Sender) beyondReach() map[rpc.NodeID]bool {
	far := maps.Clone(s.silent)
	maps.DeleteFunc(far, func(id rpc.NodeID, _ bool) bool { return s.peers[id] != nil })
	return far
}

// mayBeSplit reports whether those could be a majority of a partition, which would keep the intakes among them
// ready. Half will do, since a partition that is moving has a replica too many.
func mayBeSplit(beyondReach map[rpc.NodeID]bool, upToDate partitionSet, partitions int, placement Placement) bool {
	if len(beyondReach) == 0 {
		return false
	}
	for p := range model.Partition(partitions) {
		replicas := placement.Replicas(p)
		far := 0
		for _, id := range replicas {
			if beyondReach[id] {
				far++
			}
		}
		if 2*far >= len(replicas) && !upToDate.has(p) {
			return true
		}
	}
	return false
}
