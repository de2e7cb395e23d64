package core

import (
	"math"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	// A transfer is aborted after transferTimeoutTicks plus transferRoundTrips. The next may begin
	// transferBackoffTicks later.
	transferTimeoutTicks ticks = 10
	transferBackoffTicks ticks = 30
	// minHealthyTicks is how long a preferred leader must have been healthy to get its groups back.
	minHealthyTicks ticks = 50
	// minRestedTicks is the same for one that was short of CPU, or too slow to take over. Not leading is often what
	// has cured it, so a few good seconds do not show that it can lead them again.
	minRestedTicks ticks = 600
)

// transferRoundTrips is enough to finish the proposals in flight and to tell the successor.
const transferRoundTrips = 4

// transferSyncs is enough for the same, and for the successor to ask for votes. Each may wait behind another sync.
const transferSyncs = 4

// preferredTransfersPerTick limits how fast load returns to a node that has come back.
const preferredTransfersPerTick = 3

// leaderTransfer is a leadership transfer in progress. Raft's own transfer drops new proposals and leaves
// the outcome of those in flight unknown. So new proposals are first held, those in flight are finished,
// and only then is raft's transfer started.
type leaderTransfer struct {
	to       rpc.NodeID
	deadline ticks
	started  bool
}

// tickTransfer aborts a transfer that is stuck, or begins one. A leader gives up its group if its disk or
// state machine is in trouble, if its latency is high, if it is short of CPU, or if the preferred leader
// is back.
func (l *leaderState) tickTransfer() {
	r, n := l.r, l.r.n
	if h := l.transfer; h != nil {
		if l.isOverdue(h) {
			n.observe(LeaderTransferAborted)
			r.input().TransferLeader(n.raftID)
			if h.started {
				l.givenUp = h.to
			}
			l.transfer = nil
			l.noTransferUntil = n.now + transferBackoffTicks
			r.drainReady()
			if r.leading == l {
				l.flush()
			}
		}
		return
	}
	if n.now < l.noTransferUntil {
		return
	}
	switch starved := n.health&cpuStarved != 0; {
	case r.shouldNotLead() || !r.machine.replayed || r.machine.state != machineOpen:
		l.transferToBest(anyPeer)
	case (starved || n.excess > 0) && l.shed():
	// A starved node's round trips are long too, whatever its link.
	case !starved && r.hasHighLatency() && l.transferIfCheap(n.hasMuchLowerLatency):
		n.observe(LeaderLatencyHigh)
	default:
		l.returnToPreferred()
	}
}

// isOverdue reports whether to give a transfer up. It allows for the syncs that any successor would need, since one that
// comes late ends this leadership and begins no other. A node that is stopping has no second chance, so it allows for its
// own too. Neither is of use if the successor is going.
func (l *leaderState) isOverdue(h *leaderTransfer) bool {
	n := l.r.n
	deadline := h.deadline
	if to := n.peer(h.to); to.health&shuttingDown == 0 && n.isActive(to) {
		sync := l.r.awaitedSyncTicks()
		if n.health&shuttingDown != 0 {
			sync = max(sync, n.ownSyncTicks())
		}
		deadline += transferSyncs * sync
	}
	return n.now >= deadline
}

// delayPreference puts off the return of a peer's groups if the header of its batch shows it to be in trouble.
func (n *Node) delayPreference(peer *peerState, h batchHeader) {
	switch {
	case h.bootID != peer.bootID:
		peer.preferredFrom, peer.weakUntil = n.now+minHealthyTicks, 0
	case h.health&cpuStarved != 0 && (n.health&cpuBusy == 0 || h.latency.timesWorseThan(n.latency)):
		peer.preferredFrom, peer.weakUntil = n.now+minRestedTicks, n.now+weakTicks
	case h.health&unhealthy != 0 || !n.isActive(peer) || peer.congestedFor > 0 || h.latency.worseThan(n.latency):
		peer.preferredFrom = max(peer.preferredFrom, n.now+minHealthyTicks)
	}
}

// noteLateSuccessor takes a request for a vote. If it is from a successor that has been given up, and that lacks the entries
// since, it ends this leadership and begins no other. The next handover would go the same way, so it is put off.
func (l *leaderState) noteLateSuccessor(peer *peerState, vote *pb.Message) {
	if r := l.r; peer.id == l.givenUp && vote.GetTerm() > r.term && vote.GetIndex() < r.log.last {
		peer.preferredFrom = r.n.now + minRestedTicks
	}
}

func (l *leaderState) couldLead(f *follower) bool {
	return f.votes && f.peer.health&unhealthy == 0 && l.isCaughtUp(f)
}

// isCaughtUp reports whether a follower's log and state machine are both close behind the leader's. Over
// slow links every follower is a round trip behind, so it is enough to be as far on as a majority.
func (l *leaderState) isCaughtUp(f *follower) bool {
	return f.ready && l.r.n.now-f.lastHeard <= heartbeatTicks+1 && (f.commit >= l.r.machine.earlierCommit || f.commit >= l.quorumCommit())
}

func anyPeer(*peerState) bool { return true }

func (n *Node) hasMuchLowerLatency(peer *peerState) bool {
	return n.latency.muchWorseThan(peer.latency)
}

// transferIfCheap is transferToBest for a leader that could also stay.
func (l *leaderState) transferIfCheap(suitable func(*peerState) bool) bool {
	return l.transferToBest(func(peer *peerState) bool { return suitable(peer) && l.r.isCheapSuccessor(peer) })
}

// transferToBest begins a transfer to a suitable voter that could lead, and reports whether there is one.
// It prefers the earliest of the target voters, and takes one with high latency or a lagging disk last.
func (l *leaderState) transferToBest(suitable func(*peerState) bool) bool {
	var best *follower
	rank := func(f *follower) uint {
		if f.peer.latency.muchWorseThan(l.r.n.latency) || l.r.lags(f.peer.syncTicks) {
			return math.MaxUint
		}
		return min(uint(slices.Index(l.r.targetVoters, f.peer.id)), math.MaxUint-1)
	}
	for _, f := range l.followers {
		if l.couldLead(f) && suitable(f.peer) && (best == nil || rank(f) < rank(best)) {
			best = f
		}
	}
	if best != nil {
		l.r.n.observe(TransferredAway)
		l.beginTransfer(best)
	}
	return best != nil
}

func (l *leaderState) beginTransfer(to *follower) {
	timeout := transferTimeoutTicks + ticksIn(transferRoundTrips*max(to.peer.sample, to.peer.roundTrip))
	l.transfer = &leaderTransfer{to: to.peer.id, deadline: l.r.n.now + timeout}
	to.peer.promised++
	l.r.markDirty()
}

func (l *leaderState) continueTransfer() {
	h := l.transfer
	// A machine that isn't applying will finish no proposal.
	if h != nil && !h.started && (len(l.inflight) == 0 || !l.r.readyToLead()) {
		h.started = true
		l.r.input().TransferLeader(uint64(h.to))
		l.r.markDirty()
	}
}
