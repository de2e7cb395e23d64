package core

import (
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/rpc"
)

// This file bounds how many groups a node leads when leaders move for processor time. Each node works out its own bound,
// and tells its peers in every batch how many more it will take. Invariants:
//   - A node takes over at most half as many groups again as its share. Without that bound, the first nodes to be relieved
//     overload the next, and the leaders end up on a few. The share includes its part of the groups of nodes that are gone.
//   - A slow node takes over none, and keeps only the part of its own that its weight allows.
//
// Elections, and moves away from a failing disk or a node that stops, know no bound. See journal/overloads-that-end.md.

// A node is slow from when its speed has been under slowBelow of the median among its peers for slowAfter, until it is over
// slowUntil of that. Nodes that share a machine do not all notice a change in the same second.
const (
	slowBelow, slowUntil       = 0.7, 0.85
	slowAfter            ticks = 50
)

// leastWeight leaves a slow node enough work to go on measuring its speed.
const leastWeight percent = 5

// A capacity is what a node says of its processors. It is zero for a release that says nothing.
type capacity struct {
	// withheld is how much of its processors' time the node does not get.
	withheld percent
	// weight is how much of a node's usual work it should be given if it is slow, and otherwise 0.
	weight percent
	// room is one more than the number of further groups that it will lead: its own if it is slow, and otherwise others'.
	room int
}

func (c capacity) isSlow() bool { return c.weight != 0 }

func (c capacity) speed() float64 { return 1 - float64(min(c.withheld, 99))/100 }

// takeRoom counts a new leadership at once, so that the batches of this tick do not offer its place again.
func (c *capacity) takeRoom() {
	if c.room > 1 {
		c.room--
	}
}

func (c capacity) append(b []byte) []byte {
	b = appendMessageHeader(b, roomGroup, kindCommitAck, uint64(c.room), false)
	if c.withheld != 0 {
		b = appendMessageHeader(b, withheldGroup, kindCommitAck, uint64(c.withheld), false)
	}
	if c.isSlow() {
		b = appendMessageHeader(b, weightGroup, kindCommitAck, uint64(c.weight), false)
	}
	return b
}

// read takes a gauge, if it is one of a capacity's.
func (c *capacity) read(gauge messageHeader) {
	switch gauge.group {
	case roomGroup:
		c.room = int(min(gauge.index, math.MaxInt32))
	case withheldGroup:
		c.withheld = percent(min(gauge.index, 100))
	case weightGroup:
		c.weight = percent(min(gauge.index, 100))
	}
}

// tickCapacity brings this node's capacity up to date, and counts the transfers that its peers' may not include yet.
func (n *Node) tickCapacity() {
	n.tickWeight()
	for _, peer := range n.peers {
		peer.promised = 0
	}
	var own, kept, guests int
	var share, inherited float64
	for _, r := range n.replicaList {
		if r.raft == nil || !r.members.Votes(n.cfg.Self) {
			continue
		}
		part := 1 / float64(len(r.members.Voters))
		share += part
		inherited += 1/float64(n.activeAmong(r.members.Voters)) - part
		isOwn := len(r.targetVoters) == 0 || r.targetVoters[0] == n.cfg.Self
		if isOwn {
			own++
		}
		switch l := r.leading; {
		case l == nil:
		case l.transfer != nil:
			n.peer(l.transfer.to).promised++
		case isOwn:
			kept++
		default:
			guests++
		}
	}
	share = max(share, float64(own)) + inherited
	room := int(math.Ceil(share/2+inherited-1e-9)) - guests
	n.excess = 0
	if n.capacity.isSlow() {
		room = int(math.Round(share*float64(n.capacity.weight)/100)) - kept - guests
		// An eighth to spare keeps groups from going to and fro as the measured speed wavers.
		n.excess = max(0, -room-int(share/8))
	}
	n.capacity.room = 1 + max(0, room)
}

// activeAmong counts this node and the others that it hears.
func (n *Node) activeAmong(voters []rpc.NodeID) (active int) {
	for _, id := range voters {
		if peer := n.peersByID[id]; id == n.cfg.Self || (peer != nil && n.isActive(peer)) {
			active++
		}
	}
	return active
}

// tickWeight compares this node's speed with its peers', so that none is slow where all share a crowded machine.
//
// The weight is the square of their ratio, because a node cannot shed its work as a follower. That is about two fifths of
// all, so a node at half speed has time for only a quarter of the rest.
func (n *Node) tickWeight() {
	c := &n.capacity
	if n.cfg.Speed != nil {
		c.withheld = percent(math.Round(100 * (1 - n.cfg.Speed())))
	}
	if c.speed() >= slowUntil {
		c.weight, n.keptPaceAt = 0, n.now
		return
	}
	speeds := []float64{c.speed()}
	for _, peer := range n.peers {
		if n.isActive(peer) && peer.capacity.room != 0 {
			speeds = append(speeds, peer.capacity.speed())
		}
	}
	slices.Sort(speeds)
	ratio := c.speed() / speeds[len(speeds)/2]
	if ratio >= slowUntil || (ratio >= slowBelow && !c.isSlow()) {
		c.weight, n.keptPaceAt = 0, n.now
	} else if n.now-n.keptPaceAt >= slowAfter {
		c.weight = max(leastWeight, percent(math.Round(100*ratio*ratio)))
	}
}

// hasRoom reports whether a peer will lead one more group. Other nodes may be handing it theirs just now, so this one
// promises only a quarter of the room at a time.
func (peer *peerState) hasRoom() bool {
	return peer.capacity.room == 0 || peer.capacity.room-1 > 4*peer.promised
}

// takesGuests reports whether a peer will lead one more of the groups that are another's.
func (peer *peerState) takesGuests() bool { return !peer.capacity.isSlow() && peer.hasRoom() }

// weights returns the weight of each slow node among this one and its peers, or nil if there is none.
func (n *Node) weights() (weights map[rpc.NodeID]float64) {
	add := func(id rpc.NodeID, c capacity) {
		if !c.isSlow() {
			return
		}
		if weights == nil {
			weights = map[rpc.NodeID]float64{}
		}
		weights[id] = float64(c.weight) / 100
	}
	add(n.cfg.Self, n.capacity)
	for _, peer := range n.peers {
		if n.isActive(peer) {
			add(peer.id, peer.capacity)
		}
	}
	return weights
}
