package core

import (
	"time"

	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	// A node's latency is high if it is more than twice another's plus latencyMargin. The ratio keeps leaders
	// in place when all links are slow, and the margin does when all are fast.
	latencyMargin = 100 * time.Millisecond
	// roundTripTicks is what the average of a round trip spans. No sample counts for more than maxRoundTrip.
	roundTripTicks = 8
	maxRoundTrip   = time.Second
	// congestedTicks is how long round trips must take maxRoundTrip for a link to count as congested.
	congestedTicks ticks = 6
)

// latency is a node's round-trip time to its nearest peer, or 0 if that is unknown. Taking the nearest
// makes it high only when the node's own network is bad, and not when one peer's is.
type latency time.Duration

// muchWorseThan reports whether a leader with latency d should transfer leadership to a voter with the
// other.
func (d latency) muchWorseThan(other latency) bool {
	return other != 0 && d > 2*other+latency(latencyMargin)
}

// worseThan reports whether a voter with latency d should not be given leadership by a leader with the
// other. It becomes true well before muchWorseThan does, so that leadership does not move back and forth.
func (d latency) worseThan(other latency) bool {
	return other != 0 && d > other+other/2+latency(latencyMargin/2)
}

// timesWorseThan reports whether a starved node with latency d is slow by itself, and not only as full as the other.
// Round trips include the waits for a processor, so they give in figures what health gives in two steps.
func (d latency) timesWorseThan(other latency) bool { return other != 0 && d > 3*other }

// rttMeter measures the round-trip time to a peer without extra messages. Every batch carries its sender's
// uptime, and echoes the last uptime heard from the receiver plus the time since it was heard. The
// receiver's present uptime minus that echo is the time that the two batches spent in transit.
type rttMeter struct {
	// offset is the peer's uptime minus this node's, as of the arrival of the peer's last batch.
	offset            time.Duration
	running           bool
	sample, roundTrip time.Duration // the last, and the average; 0 if there is none
}

// uptime is the time that message batchs carry.
func (n *Node) uptime() time.Duration { return n.cfg.Now() - n.began }

func (s *rttMeter) echo(now time.Duration) time.Duration {
	if !s.running {
		return 0
	}
	return now + s.offset
}

func (n *Node) measureRoundTrip(peer *peerState, h batchHeader) {
	now := n.uptime()
	peer.offset = h.time - now
	peer.running = true
	peer.latency = h.latency
	if h.peerBootID == n.bootID && h.echo != 0 {
		peer.sample = min(max(now-h.echo, time.Millisecond), maxRoundTrip)
		if peer.roundTrip == 0 {
			peer.roundTrip = peer.sample
		}
	}
}

// tickLatency updates the average round trips and this node's latency. It averages over ticks and not over
// batches, so that a burst of batches counts once.
func (n *Node) tickLatency() {
	own := n.latency
	n.latency = 0
	for _, peer := range n.peers {
		peer.congestedFor++
		if peer.sample < maxRoundTrip || !latency(peer.sample).muchWorseThan(own) {
			peer.congestedFor = 0
		}
		if peer.roundTrip == 0 || !n.isActive(peer) {
			continue
		}
		peer.roundTrip += (peer.sample - peer.roundTrip) / roundTripTicks
		if d := latency(peer.roundTrip); n.latency == 0 || d < n.latency {
			n.latency = d
		}
	}
}

// hasHighLatency reports whether another voter's latency is so much lower that it should lead instead.
func (r *replica) hasHighLatency() bool {
	n := r.n
	if n.latency <= latency(latencyMargin) || !r.hasMajorityWithout(n.cfg.Self) {
		return false
	}
	for _, id := range r.members.Voters {
		if peer := n.peersByID[id]; peer != nil && n.isActive(peer) && n.hasMuchLowerLatency(peer) {
			return true
		}
	}
	return false
}

// hasMajorityWithout reports whether the other voters that this node hears are enough for a commit. If they are not, a slow link
// is in every commit whoever leads, and nothing tells at which end it is slow. See journal/a-zone-at-full-load.md.
func (r *replica) hasMajorityWithout(spared rpc.NodeID) bool {
	n, others := r.n, 0
	for _, id := range r.members.Voters {
		if peer := n.peersByID[id]; id != spared && (id == n.cfg.Self || (peer != nil && n.isActive(peer))) {
			others++
		}
	}
	return others >= r.members.Majority()
}

// shouldReplaceLeader reports whether the replica should treat its leader as silent, and so elect another.
// A leader whose link is congested cannot transfer leadership, because that message waits behind its
// entries.
func (r *replica) shouldReplaceLeader(leader *peerState) bool {
	return leader.congestedFor >= congestedTicks && r.n.health&unhealthy == 0 && r.readyToLead() && !r.dropped &&
		r.members.Votes(r.n.cfg.Self) && r.hasMajorityWithout(leader.id)
}
