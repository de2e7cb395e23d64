package probe

import (
	"context"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

// closeBehind is how many entries a replica that is keeping up may have yet to apply.
const closeBehind = 32

// Patient is a Result for a read that takes far longer than a probe does.
//
// A small read goes to the replicas that answered first, had applied everything, and have not been slow lately. On a
// busy cluster that often leaves one node with most of the partitions. A large read gains more from having all nodes
// than it loses by waiting for them.
type Patient struct{ *Result }

// Patient waits for at most so long for the nodes that have not answered yet, unless they were silent before.
func (s *Result) Patient(ctx context.Context, wait time.Duration) Patient {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	for ctx.Err() == nil && s.isOwedAnswers() {
		select {
		case <-s.allHeard:
		case <-ctx.Done():
		}
	}
	return Patient{s}
}

func (s *Result) isOwedAnswers() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.awaitsAny()
}

// awaitsAny needs the lock.
func (s *Result) awaitsAny() bool {
	for node := range s.pending {
		if !s.has(node, silent) {
			return true
		}
	}
	return false
}

// Candidates prefers every node that has answered and is keeping up.
func (s Patient) Candidates(dst []rpc.NodeID, p model.Partition) (nodes []rpc.NodeID, preferred int) {
	nodes, preferred = s.Result.Candidates(dst, p)
	readIndex, ok := s.ReadIndex(p)
	for ok && len(dst)+preferred < len(nodes) && s.hasApplied(nodes[len(dst)+preferred], p, readIndex.Index-min(readIndex.Index, closeBehind)) {
		preferred++
	}
	return nodes, preferred
}

func (s *Result) hasApplied(node rpc.NodeID, p model.Partition, index uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.answers, func(a answer) bool {
		if a.node != node {
			return false
		}
		i, ok := find(a.positions, uint32(p))
		return ok && a.positions[i].Applied >= index
	})
}
