package probe

import (
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

// Steady is a Result for a read that is repeated, and gains from going to the same nodes each time. Which replica answers
// a probe first is chance, so it prefers all but those against which something is known. It waits for none.
type Steady struct{ *Result }

// Candidates prefers every node that is neither slow nor far behind. Its answer may still be on its way.
func (s Steady) Candidates(dst []rpc.NodeID, p model.Partition) (nodes []rpc.NodeID, preferred int) {
	nodes, preferred = s.Result.Candidates(dst, p)
	readIndex, ok := s.ReadIndex(p)
	if !ok {
		return nodes, preferred
	}
	fit := moveToFront(nodes[len(dst):], func(node rpc.NodeID) bool {
		return !s.has(node, slow) && (s.isAwaited(node) || s.hasApplied(node, p, readIndex.Index-min(readIndex.Index, closeBehind)))
	})
	if fit == 0 {
		return nodes, preferred
	}
	return nodes, fit
}

// isAwaited reports whether a node owes an answer that may well come.
func (s *Result) isAwaited(node rpc.NodeID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pending[node] && !s.has(node, silent)
}

// moveToFront puts first the nodes that pass a test, and counts them. It keeps the order within both parts.
func moveToFront(nodes []rpc.NodeID, passes func(rpc.NodeID) bool) (passed int) {
	for i, node := range nodes {
		if passes(node) {
			_ = slices.Insert(nodes[:i], passed, node) // It has room, so this works in place.
			passed++
		}
	}
	return passed
}
