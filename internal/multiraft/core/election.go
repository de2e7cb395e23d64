package core

import (
	"math/bits"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// heartbeatTicks is how long a leader waits to hear from a follower before it asks.
	heartbeatTicks ticks = 3
	// leaseTicks is how long after hearing its leader a follower backs no other.
	leaseTicks ticks = 8
	// electionTicks is how long the first in line waits for its leader.
	electionTicks ticks = 12
	// turnTicks separates the voters' turns to stand.
	turnTicks ticks = 3
	// reluctanceTicks is added for a replica that would make a poor leader. It
	// must stand in the end, as it may have the longest log.
	reluctanceTicks ticks = 10
	// Each term that brings no leader adds to the wait, so slow disks get one too.
	backoffTicks ticks = 4
)

const maxBackoffs = 10

// election decides when a replica stands. Voters take turns, the preferred
// first, so that hundreds of groups fail over at once without splitting votes.
type election struct {
	quiet    ticks // since the leader was heard, or a vote was cast
	failures ticks // terms since then
	seasoned bool  // has known a leader or an election since it started
	retry    ticks // until a pre-vote may be tried again
}

func (r *replica) hasLiveLeader() bool {
	return r.lead != nil || (r.leader != 0 && r.quiet < leaseTicks)
}

func (r *replica) electionBegan() {
	r.quiet = 0
	r.failures = min(r.failures+1, maxBackoffs)
	r.seasoned = true
}

func (r *replica) tickElection() {
	r.retry--
	r.seasoned = r.seasoned || r.leader != 0
	if !r.vouchedFor() || (r.role == raft.StateCandidate && !r.kept()) {
		r.quiet = 0
		return
	}
	if r.quiet <= heartbeatTicks && r.seasoned && len(r.members.Voters) > 1 {
		return
	}
	if !r.members.Votes(r.n.cfg.Self) {
		if r.quiet >= electionTicks && r.leader != 0 {
			_ = r.raft.ForgetLeader()
			r.touch()
		}
		return
	}
	if r.quiet >= r.patience() && r.retry <= 0 {
		r.retry = turnTicks + ticks(r.n.cfg.Rand.IntN(int(turnTicks)))
		if r.role != raft.StatePreCandidate {
			r.n.note(Campaigned)
		}
		_ = r.raft.Campaign()
		r.touch()
	}
}

func (r *replica) patience() ticks {
	if len(r.members.Voters) == 1 && r.role != raft.StateCandidate {
		return 0
	}
	turn := r.turn()
	patience := turn*turnTicks + r.failures*backoffTicks
	// A replica that has just started does no harm by asking: those with a leader say no.
	if r.seasoned || turn > 0 {
		patience += electionTicks
	}
	if m := &r.machine; r.n.condition&unfit != 0 || m.state != machineOpen || (r.seasoned && !m.current) || r.remote() {
		patience += reluctanceTicks
	}
	return patience
}

// turn counts the voters that stand before this one, leaving out those that are silent.
func (r *replica) turn() (turn ticks) {
	n := r.n
	voters := r.members.Voters
	// The order varies by group, so that a lost leader's groups are shared out.
	shuffle := bits.Reverse32(uint32(r.group) * 0x9e3779b9)
	first := int(shuffle>>1) % len(voters)
	step := 1
	if shuffle&1 == 1 {
		step = len(voters) - 1
	}
	if len(r.wanted) > 0 && r.members.Votes(r.wanted[0]) {
		first = slices.Index(voters, r.wanted[0])
	}
	for i := first; voters[i] != n.cfg.Self; i = (i + step) % len(voters) {
		if voters[i] != r.leader && n.hears(n.neighbour(voters[i])) {
			turn++
		}
	}
	return turn
}

// stepDown ends this node's leadership, unless it is the only voter.
func (r *replica) stepDown() {
	r.advance()
	if r.lead != nil {
		// The first check forgets who has been active, and the second finds nobody.
		r.stepLocal(pb.MsgCheckQuorum)
		r.stepLocal(pb.MsgCheckQuorum)
		r.advance()
	}
}
