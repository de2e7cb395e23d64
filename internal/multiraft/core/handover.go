package core

import (
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	// handoverTicks is how long proposals are held for a handover, besides its
	// handoverRoundTrips, and handoverPauseTicks how long a leader stays after one has failed.
	handoverTicks      ticks = 10
	handoverPauseTicks ticks = 30
	// wellTicks is how long a preferred leader must have been well to get its groups back.
	wellTicks ticks = 50
)

// handoverRoundTrips finish the proposals under way, and tell the successor.
const handoverRoundTrips = 4

// handBacksPerTick paces a returning node's load.
const handBacksPerTick = 3

// handover passes leadership on without failing a proposal: new ones are held,
// those under way are finished, and only then is the successor told to stand.
type handover struct {
	to    rpc.NodeID
	until ticks
	told  bool
}

// tickHandover gives up a handover that is stuck, or begins one that is due.
func (l *leadership) tickHandover() {
	r, n := l.r, l.r.n
	if h := l.handover; h != nil {
		if n.now >= h.until {
			n.note(LeaderTransferAborted)
			r.raft.TransferLeader(n.raftID)
			l.handover = nil
			l.stayUntil = n.now + handoverPauseTicks
			r.advance()
			if r.lead == l {
				l.flush()
			}
		}
		return
	}
	if n.now < l.stayUntil {
		return
	}
	if n.condition&unfit != 0 || !r.machine.replayed || r.machine.state != machineOpen {
		l.abdicate(anyone)
	} else if r.remote() && l.abdicate(n.muchNearer) {
		n.note(LeaderLatencyHigh)
	} else if n.condition&sluggish != 0 && l.abdicate(n.brisker) {
		n.note(LeaderShortOfCPU)
	} else if len(r.wanted) > 0 && r.wanted[0] != n.cfg.Self && n.handBacks > 0 {
		if f := l.follower(r.wanted[0]); f != nil && l.couldLead(f) && n.now-f.node.wellSince >= wellTicks {
			n.note(TransferredToPreferred)
			n.handBacks--
			l.handOver(f)
		}
	}
}

func (l *leadership) couldLead(f *follower) bool {
	return f.votes && f.node.condition&unwell == 0 && l.keepsUp(f)
}

// keepsUp reports whether a follower's log and machine are both close behind.
// Over slow links all are a round trip behind, so it is enough to be as far on as a majority.
func (l *leadership) keepsUp(f *follower) bool {
	return f.ready && l.r.n.now-f.heard <= heartbeatTicks+1 && (f.knows >= l.r.machine.earlierCommit || f.knows >= l.known())
}

func anyone(*neighbour) bool { return true }

func (n *Node) muchNearer(nb *neighbour) bool { return n.distance.muchOver(nb.distance) }

func (n *Node) brisker(nb *neighbour) bool {
	return nb.condition&tardy == 0 && !nb.distance.over(n.distance)
}

// abdicate hands over to any voter that could lead and is suitable, if possible
// a wanted one that is not remote. It reports whether there is one.
func (l *leadership) abdicate(suitable func(*neighbour) bool) bool {
	var best *follower
	rank := func(f *follower) uint {
		if f.node.distance.muchOver(l.r.n.distance) {
			return math.MaxUint
		}
		return min(uint(slices.Index(l.r.wanted, f.node.id)), math.MaxUint-1)
	}
	for _, f := range l.followers {
		if l.couldLead(f) && suitable(f.node) && (best == nil || rank(f) < rank(best)) {
			best = f
		}
	}
	if best != nil {
		l.r.n.note(TransferredAway)
		l.handOver(best)
	}
	return best != nil
}

func (l *leadership) handOver(to *follower) {
	patience := handoverTicks + ticksIn(handoverRoundTrips*max(to.node.sample, to.node.roundTrip))
	l.handover = &handover{to: to.node.id, until: l.r.n.now + patience}
	l.r.touch()
}

func (l *leadership) continueHandover() {
	h := l.handover
	// A machine that isn't applying will finish no proposal.
	if h != nil && !h.told && (len(l.waiting) == 0 || !l.r.ready()) {
		h.told = true
		l.r.raft.TransferLeader(uint64(h.to))
		l.r.touch()
	}
}
