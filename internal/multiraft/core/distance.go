package core

import "time"

const (
	// A node is remote if its distance is more than twice another's, and remoteMargin more.
	// The ratio keeps leaders put when all links are slow, and the margin when all are quick.
	remoteMargin = 100 * time.Millisecond
	// roundTripTicks is what the average of a round trip spans. No sample counts for more than maxRoundTrip.
	roundTripTicks = 8
	maxRoundTrip   = time.Second
	// chokedTicks is how long round trips must take that much for a link to count as choked.
	chokedTicks ticks = 6
)

// distance is a node's round trip to its nearest neighbour, or 0 if unknown. It
// is long if the node's own network is bad, and not because a neighbour's is.
type distance time.Duration

// muchOver says that a leader at d should hand over to a voter at other.
func (d distance) muchOver(other distance) bool {
	return other != 0 && d > 2*other+distance(remoteMargin)
}

// over says that a leader at other should not hand over to a voter at d. It
// holds well before muchOver does, so that a group does not go to and fro.
func (d distance) over(other distance) bool {
	return other != 0 && d > other+other/2+distance(remoteMargin/2)
}

// stopwatch times the round trip to a neighbour. Every envelope carries its sender's
// time, and echoes the receiver's last, advanced by however long that has been held.
type stopwatch struct {
	offset            time.Duration // from this node's time to the neighbour's, less the way here
	running           bool
	sample, roundTrip time.Duration // the last, and the average; 0 if there is none
}

// uptime is the time that envelopes carry.
func (n *Node) uptime() time.Duration { return n.cfg.Now() - n.began }

func (s *stopwatch) echo(now time.Duration) time.Duration {
	if !s.running {
		return 0
	}
	return now + s.offset
}

func (n *Node) timeEnvelope(nb *neighbour, h header) {
	now := n.uptime()
	nb.offset = h.time - now
	nb.running = true
	nb.distance = h.distance
	if h.yourLife == n.life && h.echo != 0 {
		nb.sample = min(max(now-h.echo, time.Millisecond), maxRoundTrip)
		if nb.roundTrip == 0 {
			nb.roundTrip = nb.sample
		}
	}
}

// tickDistance averages by ticks and not by envelopes, so that a burst counts once.
func (n *Node) tickDistance() {
	own := n.distance
	n.distance = 0
	for _, nb := range n.neighbours {
		nb.overdue++
		if nb.sample < maxRoundTrip || !distance(nb.sample).muchOver(own) {
			nb.overdue = 0
		}
		if nb.roundTrip == 0 || !n.hears(nb) {
			continue
		}
		nb.roundTrip += (nb.sample - nb.roundTrip) / roundTripTicks
		if d := distance(nb.roundTrip); n.distance == 0 || d < n.distance {
			n.distance = d
		}
	}
}

// remote reports whether another voter is much better placed to lead.
func (r *replica) remote() bool {
	n := r.n
	if n.distance <= distance(remoteMargin) {
		return false
	}
	for _, id := range r.members.Voters {
		if nb := n.byID[id]; nb != nil && n.hears(nb) && n.muchNearer(nb) {
			return true
		}
	}
	return false
}

// wouldDepose reports whether the replica takes a leader for silent. One whose
// link is choked can't hand over: the word waits behind all its entries.
func (r *replica) wouldDepose(leader *neighbour) bool {
	return leader.overdue >= chokedTicks && r.n.condition&unwell == 0 && r.ready() && !r.dropped && r.members.Votes(r.n.cfg.Self)
}
