package core

import (
	"math/bits"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// heartbeatTicks is the interval of heartbeats. A leader sends none while all its followers are responding
	// to entries.
	heartbeatTicks ticks = 3
	// leaseTicks is how long after hearing from its leader a follower ignores pre-votes.
	leaseTicks ticks = 8
	// electionTicks is the election timeout of the voter that campaigns first.
	electionTicks ticks = 12
	// staggerTicks is how much longer each further voter waits.
	staggerTicks ticks = 3
	// poorLeaderTicks is added for a replica that would make a poor leader. It must still campaign in the end,
	// since it may have the longest log.
	poorLeaderTicks ticks = 10
	// backoffTicks is added for each term that elects no leader, so that even very slow disks finish an
	// election.
	backoffTicks ticks = 4
)

const maxBackoffs = 10

// voteSyncs is added once an election has begun. A vote is sent only after its sync, which may wait behind another.
const voteSyncs = 2

// election decides when a replica campaigns.
//
// Plain Raft avoids split votes with random timeouts. When a node fails and hundreds of groups hold
// elections at once, some of them would still split. So the voters of a group campaign in a fixed order
// instead, the preferred leader first.
type election struct {
	electionElapsed ticks // since the leader was heard, or a vote was cast
	failedTerms     ticks // terms since then
	sawElection     bool  // has known a leader or an election since it started
	retryIn         ticks // until a pre-vote may be tried again
	// earlyPreVote is the last request that was ignored because the leader seemed alive.
	earlyPreVote   *pb.Message
	earlyPreVoteAt ticks
}

func (r *replica) hasLiveLeader() bool {
	return r.leading != nil || (r.leader != 0 && r.electionElapsed < leaseTicks)
}

func (r *replica) electionBegan() {
	r.electionElapsed = 0
	r.failedTerms = min(r.failedTerms+1, maxBackoffs)
	r.sawElection = true
}

func (r *replica) tickElection() {
	r.retryIn--
	r.sawElection = r.sawElection || r.leader != 0
	if !r.checkDiskVerified() || (r.role == raft.StateCandidate && !r.isSynced()) {
		r.electionElapsed = 0
		return
	}
	if r.electionElapsed <= heartbeatTicks && r.sawElection && len(r.members.Voters) > 1 {
		return
	}
	if !r.members.Votes(r.n.cfg.Self) {
		if r.electionElapsed >= electionTicks && r.leader != 0 {
			_ = r.input().ForgetLeader()
			r.markDirty()
		}
		return
	}
	if r.electionElapsed >= r.electionTimeout() && r.retryIn <= 0 {
		r.retryIn = staggerTicks + ticks(r.n.cfg.Rand.IntN(int(staggerTicks)))
		if r.role != raft.StatePreCandidate {
			r.n.observe(Campaigned)
		}
		_ = r.input().Campaign()
		r.markDirty()
	}
}

// electionTimeout returns how long the replica goes without a leader before it campaigns.
func (r *replica) electionTimeout() ticks {
	if len(r.members.Voters) == 1 && r.role != raft.StateCandidate {
		return 0
	}
	rank := r.campaignRank()
	timeout := rank*staggerTicks + r.failedTerms*backoffTicks
	if r.failedTerms > 0 {
		timeout += voteSyncs * max(r.n.ownSyncTicks(), r.awaitedSyncTicks())
	}
	// The first voter campaigns at once after a start. That does no harm, as voters with a leader ignore its
	// pre-vote.
	if r.sawElection || rank > 0 {
		timeout += electionTicks
	}
	if m := &r.machine; r.shouldNotLead() || m.state != machineOpen || (r.sawElection && !m.current) || r.hasHighLatency() {
		timeout += poorLeaderTicks
	}
	return timeout
}

// campaignRank counts the voters that campaign before this one, leaving out the last leader and inactive
// peers.
func (r *replica) campaignRank() (rank ticks) {
	n := r.n
	voters := r.members.Voters
	// The order varies by group, so that a lost leader's groups are shared out.
	shuffle := bits.Reverse32(uint32(r.group) * 0x9e3779b9)
	first := int(shuffle>>1) % len(voters)
	step := 1
	if shuffle&1 == 1 {
		step = len(voters) - 1
	}
	if len(r.targetVoters) > 0 && r.members.Votes(r.targetVoters[0]) {
		first = slices.Index(voters, r.targetVoters[0])
	}
	for i := first; voters[i] != n.cfg.Self; i = (i + step) % len(voters) {
		if voters[i] != r.leader && n.isActive(n.peer(voters[i])) {
			rank++
		}
	}
	return rank
}

// stepDown ends this node's leadership, unless it is the only voter.
func (r *replica) stepDown() {
	r.drainReady()
	if r.leading != nil {
		// The first check forgets who has been active, and the second finds nobody.
		r.stepLocal(pb.MsgCheckQuorum)
		r.stepLocal(pb.MsgCheckQuorum)
		r.drainReady()
	}
}
