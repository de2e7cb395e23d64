package core

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harborlight/tidemark/internal/multiraft/quorum"
	"github.com/harborlight/tidemark/internal/rpc"
)

// Force makes this node the only voter of a group, and commits all of its log.
// It is for a group whose majority is lost for good, and must come before the
// node has been given any other input.
func (n *Node) Force(g Group) {
	// The leap in term outranks any election that the lost replicas may have held.
	const leap = 1 << 20
	r := n.replicas[g]
	if r == nil || r.raft == nil {
		return
	}
	r.term = r.term + leap
	r.vote = 0
	r.commit = r.log.last + 1
	r.members = quorum.Members{Index: r.commit, Voters: []rpc.NodeID{n.cfg.Self}}
	r.log.append([]*pb.Entry{{Term: new(r.term), Index: new(r.commit)}})
	r.saveEntries(r.commit)
	r.saveState()
	r.startRaft()
}

// Discard deletes this node's replica of a group that is forced on another node,
// whose log may contradict this one. Like Force, it must come first.
func (n *Node) Discard(g Group) {
	if r := n.replicas[g]; r != nil && r.raft != nil {
		r.delete()
	}
}

// Rebootstrap starts a group anew, empty and with this node as its only voter. Its replica
// must have been discarded before the node was opened. Like Force, it must come first.
func (n *Node) Rebootstrap(g Group) {
	if r := n.replica(g); r.raft == nil {
		r.bootstrap([]rpc.NodeID{n.cfg.Self})
	}
}
