package probe

import (
	"cmp"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

// Ahead is a Result for a read that does not wait for the answers. It goes by the placement, and by what earlier probes have shown.
type Ahead struct{ *Result }

// Candidates has only the nodes that have just been answering.
func (s Ahead) Candidates(dst []rpc.NodeID, p model.Partition) (nodes []rpc.NodeID, preferred int) {
	nodes = dst
	for _, node := range s.replicas(p) {
		if !s.has(node, silent|unheard) {
			nodes = append(nodes, node)
		}
	}
	alive := nodes[len(dst):]
	quick := moveToFront(alive, func(node rpc.NodeID) bool { return !s.has(node, slow) })
	trusted := moveToFront(alive[:quick], func(node rpc.NodeID) bool { return !s.has(node, suspect) })
	return nodes, cmp.Or(trusted, quick, len(alive))
}

// IsDecided reports whether each partition has a majority already.
func (s *Result) IsDecided() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tracker.Done()
}

// ExpectsMajorities reports whether most replicas of each of some partitions have just been answering.
func (s *Result) ExpectsMajorities(partitions []model.Partition) bool {
	var buffer [8]rpc.NodeID
	for _, p := range partitions {
		if alive, _ := (Ahead{s}).Candidates(buffer[:0], p); 2*len(alive) <= len(s.replicas(p)) {
			return false
		}
	}
	return true
}
