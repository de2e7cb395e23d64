package heartbeat

import (
	"errors"
	"maps"
	"slices"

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
	switch _, known := s.refusing[to]; {
	case !errors.Is(err, rpc.ErrConnectionRefused):
		delete(s.refusing, to)
	case !known:
		s.refusing[to] = refuser{since: s.mono()}
	}
}

const (
	// longestProbe is how long ago a node may have given the answer to a probe that has just come back.
	longestProbe = 3 * second
	// servesFor is how long one such answer counts. A load balancer shares the probes between all nodes.
	servesFor = minute
)

// A refuser is a node that refuses this one's connections. It has most likely died, but a firewall may do that in its name.
type refuser struct {
	// since is when that began, and served when it was last seen to serve all the same, or zero. Both are monotonic.
	since, served int64
}

// Refusing returns the nodes that refuse this one's connections.
func (s *Sender) Refusing() []rpc.NodeID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.refusing))
}

// SeenServing reports that a node has told a probe that it is ready, and so is given senders.
func (s *Sender) SeenServing(id rpc.NodeID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r, ok := s.refusing[id]; ok && s.mono()-r.since > longestProbe {
		s.refusing[id] = refuser{since: r.since, served: s.mono()}
	}
}

// beyondReach returns the nodes that may be running, but answer by no route.
func (s *Sender) beyondReach() map[rpc.NodeID]bool {
	far := maps.Clone(s.silent)
	for id, r := range s.refusing {
		if r.served != 0 && s.mono()-r.served < servesFor {
			far[id] = true
		}
	}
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
