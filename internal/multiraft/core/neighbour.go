package core

import (
	"fmt"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	// pulseTicks is the longest that a node is silent towards one it shares a group with.
	pulseTicks ticks = 5
	// silentTicks is how long a neighbour goes unheard before it counts as gone.
	silentTicks ticks = 15
	// vouchTicks is how long a starting node waits for all its neighbours, before
	// it makes do with a majority of each group.
	vouchTicks ticks = 15
	// envelopeBytes is the size past which an envelope is sent without waiting for more.
	envelopeBytes = 4 << 20
)

// neighbour is another node, as this one knows it.
//
// A node's progress counts the rounds of promises on its disk. It goes out with
// every envelope, and neighbours keep it on their own disks. A node that starts
// with less than a neighbour remembers has forgotten promises: the neighbour
// ignores it, and says why.
type neighbour struct {
	id     rpc.NodeID
	raftID uint64

	life, progress, savedProgress uint64
	vouches                       bool // has seen this life begin, and has no objection

	condition condition
	heard     ticks
	wellSince ticks
	related   bool // shares a group
	distance  distance
	overdue   ticks // for which round trips have been at their limit, to it but not to all
	stopwatch

	out    []byte
	sent   ticks
	answer bool // is owed an envelope, even an empty one
}

func (n *Node) neighbour(id rpc.NodeID) *neighbour {
	nb := n.byID[id]
	if nb == nil {
		nb = &neighbour{id: id, raftID: uint64(id), heard: n.now - silentTicks, sent: n.now - pulseTicks}
		n.byID[id] = nb
		n.neighbours = append(n.neighbours, nb)
	}
	return nb
}

func (n *Node) hears(nb *neighbour) bool { return n.now-nb.heard < silentTicks }

// Receive takes an envelope from the Log lane. The node keeps parts of it.
func (n *Node) Receive(from rpc.NodeID, body []byte) {
	if n.stopped || from == n.cfg.Self {
		return
	}
	r := codec.NewReader(body)
	nb := n.neighbour(from)
	if h := readHeader(r); r.Err() == nil && !n.admit(nb, h) {
		return
	}
	for scratch := new(decoded); r.Len() > 0; {
		note, m := readMessage(r, &nb.raftID, &n.raftID, scratch)
		if replica := n.replicas[note.group]; replica != nil && r.Err() == nil {
			replica.receive(nb, note, m)
		}
	}
	if err := r.Err(); err != nil {
		n.cfg.Logger.Warn("ignoring a message that makes no sense", "from", from, "error", err)
	}
}

// admit takes in an envelope's header, and says whether to read on.
func (n *Node) admit(nb *neighbour, h header) bool {
	if h.yourLife == n.life && h.youStale {
		n.fail(fmt.Errorf("%w: node %v has seen it further on", ErrStaleDisk, nb.id))
		return false
	}
	if h.life != nb.life && h.startProgress < nb.progress {
		n.note(StalePeerIgnored)
		n.seal(nb, header{yourLife: h.life, youStale: true}, nil)
		return false
	}
	if h.life != nb.life || h.condition&unwell != 0 || !n.hears(nb) || nb.overdue > 0 {
		nb.wellSince = n.now
	}
	if (h.condition&sluggish != 0 && n.condition&tardy == 0) || h.distance.over(n.distance) {
		nb.wellSince = n.now
	}
	n.timeEnvelope(nb, h)
	nb.life = h.life
	nb.progress = max(nb.progress, h.progress)
	nb.condition = h.condition
	nb.heard = n.now
	nb.vouches = nb.vouches || h.yourLife == n.life
	nb.answer = nb.answer || h.asks
	// An old disk may not know that it shares a group with the caller.
	nb.related = nb.related || n.now < vouchTicks
	return true
}

// vouchedFor reports whether the replica may take part, given who vouches for this node.
func (r *replica) vouchedFor() bool {
	if r.vouched {
		return true
	}
	n := r.n
	if n.now < vouchTicks && slices.ContainsFunc(n.neighbours, func(nb *neighbour) bool { return nb.related && !nb.vouches }) {
		return false
	}
	jury := r.members.Voters
	// An only voter needs nobody's vote, but this may be its disk from before the group grew.
	if len(jury) == 1 && jury[0] == n.cfg.Self {
		if wanted := slices.DeleteFunc(slices.Clone(r.wanted), n.gone); len(wanted) > 0 {
			jury = wanted
		}
	}
	vouching := 0
	for _, id := range jury {
		if id == n.cfg.Self || n.neighbour(id).vouches {
			vouching++
		}
	}
	r.vouched = 2*vouching > len(jury)
	return r.vouched
}

func (n *Node) gone(id rpc.NodeID) bool { return n.cfg.Gone != nil && n.cfg.Gone(id) }

// relate counts the wanted voters too: an old disk may know none of the present ones.
func (n *Node) relate(r *replica) {
	for _, ids := range [...][]rpc.NodeID{r.members.Voters, r.members.Learners, r.wanted} {
		for _, id := range ids {
			if id != n.cfg.Self && r.raft != nil {
				n.neighbour(id).related = true
			}
		}
	}
}

func (n *Node) tickNeighbours() {
	if n.now%(10*pulseTicks) == 0 {
		for _, nb := range n.neighbours {
			nb.related = false
		}
		for _, r := range n.order {
			n.relate(r)
		}
	}
	for _, nb := range n.neighbours {
		nb.answer = nb.answer || (nb.related && (n.now-nb.sent >= pulseTicks || (!nb.vouches && n.now < vouchTicks)))
	}
}

// sendEnvelopes sends each neighbour all that has gathered for it.
func (n *Node) sendEnvelopes() {
	for _, nb := range n.neighbours {
		if len(nb.out) > 0 || nb.answer {
			n.sendEnvelope(nb)
		}
	}
}

func (n *Node) sendEnvelope(nb *neighbour) {
	n.seal(nb, header{yourLife: nb.life, asks: !nb.vouches}, nb.out)
	nb.out = nb.out[:0]
	nb.answer = false
	nb.sent = n.now
	if cap(nb.out) > envelopeBytes {
		nb.out = nil
	}
}

func (n *Node) seal(nb *neighbour, h header, messages []byte) {
	if n.err == nil {
		h.condition = n.condition
		h.life = n.life
		h.startProgress = n.startProgress
		h.progress = n.syncedProgress
		h.time = n.uptime()
		h.distance = n.distance
		h.echo = nb.echo(h.time)
		n.cfg.Env.Send(nb.id, rpc.Log, append(h.append(make([]byte, 0, headerBytes)), messages...))
	}
}
