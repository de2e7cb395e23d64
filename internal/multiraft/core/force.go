package core

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harborlight/tidemark/internal/multiraft/quorum"
	"github.com/harborlight/tidemark/internal/rpc"
)

// termsPerLife is more elections than a group is expected to hold. See Status.Life.
const termsPerLife = 1 << 20

// Life changes whenever a group is forced or started anew, and so may have lost what it had committed. It
// also changes after a million elections. While it stays the same, the group's log has only been added to.
func (s Status) Life() uint64 { return s.Term / termsPerLife }

// Force makes this node the only voter of a group, and commits all of its log.
// It is for a group whose majority is lost for good, and must come before the
// node has been given any other input.
func (n *Node) Force(g Group) {
	r := n.replicas[g]
	if r == nil || r.raft == nil {
		return
	}
	// The leap in term outranks any election that the lost replicas may have held.
	r.term += termsPerLife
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

// Rebootstrap starts a group anew in the given life, empty and with this node as its only voter. Its replica
// must have been discarded before the node was opened. Like Force, it must come first.
func (n *Node) Rebootstrap(g Group, life uint32) {
	if r := n.replica(g); r.raft == nil {
		r.term = uint64(life) * termsPerLife
		r.bootstrap([]rpc.NodeID{n.cfg.Self})
	}
}
