package core

// This file decides when leaders move for the sake of processor time. A move costs both nodes work, so in an overload
// it must not be a reflex: a node sheds groups only to one with time and room to spare (leader_share.go), a few at a time,
// and not at all while most nodes are starved. While most are merely busy, it must be measurably slower than they are, by
// its speed or its round trips. It gets its groups back one by one, for as long as it keeps up. So a slow or small node
// comes to lead as many groups as it can bear.
// See journal/calm-in-trouble.md.

const (
	// coolDownTicks is how long a new leader keeps its group, however short of CPU its node is.
	coolDownTicks ticks = 100
	// A node may move a sixteenth of its replicas' leaders at once, and all of them in budgetTicks.
	budgetTicks ticks = 300
	// A node that was short of CPU counts as weak for weakTicks. Its groups return over about minRestedTicks, and one
	// peer gives it one at least every longestReturnGap.
	weakTicks        ticks = 6000
	longestReturnGap ticks = 30
)

// leastBurst is what a node with few replicas may move at once.
const leastBurst = 4

// moveBudget is a node's allowance of moves between nodes that are short of CPU.
type moveBudget struct {
	moves float64
	// crowded says that most of the nodes that this one hears, and itself, are busy, and full that most are starved.
	crowded, full bool
	activePeers   int
}

func (n *Node) tickMoveBudget() {
	b, replicas := &n.moveBudget, float64(len(n.replicaList))
	b.moves = min(b.moves+max(replicas/float64(budgetTicks), 0.1), max(replicas/16, leastBurst))
	busy, starved := min(n.health.cpuShortage(), 1), n.health.cpuShortage()/2
	b.activePeers = 0
	for _, peer := range n.peers {
		if n.isActive(peer) {
			b.activePeers++
			busy += min(peer.health.cpuShortage(), 1)
			starved += peer.health.cpuShortage() / 2
		}
	}
	b.crowded, b.full = 2*busy > b.activePeers+1, 2*starved > b.activePeers+1
}

// cpuShortage is 0 for a node with time to spare, 1 for a busy one and 2 for a starved one.
func (h health) cpuShortage() int {
	switch {
	case h&cpuStarved != 0:
		return 2
	case h&cpuBusy != 0:
		return 1
	}
	return 0
}

// shed begins a transfer away from a node that is starved or slow, if that may help, and reports whether it has.
func (l *leaderState) shed() bool {
	n := l.r.n
	b := &n.moveBudget
	if b.full || b.moves < 1 || n.now-l.since < coolDownTicks || !l.transferIfCheap(n.couldRelieve) {
		return false
	}
	b.moves--
	n.excess--
	n.observe(LeaderShortOfCPU)
	return true
}

// couldRelieve reports whether a peer should take groups from this node, which is starved or slow.
func (n *Node) couldRelieve(peer *peerState) bool {
	if peer.health&cpuStarved != 0 || !peer.takesGuests() {
		return false
	}
	if n.latency.timesWorseThan(peer.latency) || (n.capacity.isSlow() && !peer.latency.worseThan(n.latency)) {
		return true
	}
	return !n.moveBudget.crowded && peer.health&cpuBusy == 0 && !peer.latency.worseThan(n.latency)
}

// returnToPreferred begins a transfer to the group's preferred leader, if that is ready for it.
func (l *leaderState) returnToPreferred() {
	r, n := l.r, l.r.n
	if len(r.targetVoters) == 0 || n.preferredTransfers == 0 {
		return
	}
	f := l.follower(r.targetVoters[0])
	if f == nil || !l.couldLead(f) || !n.isReadyForGroups(f.peer) || !r.isCheapSuccessor(f.peer) {
		return
	}
	b, shortage := &n.moveBudget, f.peer.health.cpuShortage()
	if shortage > n.health.cpuShortage() || (shortage > 0 && b.moves < 1) {
		return
	}
	if shortage > 0 {
		b.moves--
	}
	if n.now < f.peer.weakUntil {
		owed := max(1, len(n.replicaList)/(len(r.targetVoters)*max(1, b.activePeers)))
		f.peer.preferredFrom = n.now + min(minRestedTicks/ticks(owed), longestReturnGap)
	}
	n.observe(TransferredToPreferred)
	n.preferredTransfers--
	l.beginTransfer(f)
}

func (n *Node) isReadyForGroups(peer *peerState) bool {
	return n.now >= peer.preferredFrom && peer.health&catchingUp == 0 && (!peer.capacity.isSlow() || peer.hasRoom())
}
