package core

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// While a disk takes no write, the answers that wait for it pile up: leaders keep asking, and elections keep being tried.
// Raft may lose any message, and a later one says all that an earlier one of its kind did. So when many are held, only the
// last of each kind is kept, and a group commit holds a few for each replica however long it takes.

// leastThinned is how many messages a group commit holds before it thins them out.
const leastThinned = 4096

func (c *groupCommit) hold(h heldMessage) {
	if c.held = append(c.held, h); len(c.held) >= max(leastThinned, 2*c.heldAfterThinning) {
		c.thinOut()
		c.heldAfterThinning = len(c.held)
	}
}

func (c *groupCommit) thinOut() {
	type kind struct {
		r      *replica
		to     uint64
		typ    pb.MessageType
		reject bool
	}
	kindOf := func(h heldMessage) kind { return kind{h.r, h.msg.GetTo(), h.msg.GetType(), h.msg.GetReject()} }
	last := map[kind]*pb.Message{}
	for _, h := range c.held {
		if k := kindOf(h); h.r.raft == h.raft && !acknowledgesMore(last[k], h.msg) {
			last[k] = h.msg
		}
	}
	c.held = slices.DeleteFunc(c.held, func(h heldMessage) bool { return last[kindOf(h)] != h.msg })
}

// acknowledgesMore reports whether a message is worth more than a later one of its kind, which answers a probe.
func acknowledgesMore(earlier, later *pb.Message) bool {
	isAck := earlier != nil && earlier.GetType() == pb.MsgAppResp && !earlier.GetReject()
	return isAck && earlier.GetTerm() == later.GetTerm() && earlier.GetIndex() > later.GetIndex()
}
