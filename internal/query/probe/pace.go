package probe

import (
	"math/rand/v2"
	"time"

	"github.com/harborlight/tidemark/internal/rpc"
)

// An idle cluster answers a probe in a fraction of a millisecond, a full one in ten, and one that has lost a zone in forty.
// So a node is judged silent or slow beside what is usual just now. See journal/one-round-trip.md.

const (
	// No read counts on a node that has owed an answer for silentAfter and silentFactor usual round trips, or that takes so long on average.
	silentAfter, silentFactor = 10 * time.Millisecond, 4
	// heardWithin is how lately a node must have answered for a read to count on it without asking.
	heardWithin = time.Second
	// stuckFor is several times as long as it takes to find out again.
	stuckFor = 10 * time.Second
	// lightWeight is that of a slow machine to which rules no longer keep.
	lightWeight = 0.75
)

// A pace is how one node has been answering.
type pace struct {
	mean    time.Duration // of the last few round trips
	heardAt time.Duration
	// stuckUntil is set when a background read has waited for it in vain.
	stuckUntil time.Duration
}

// notePace needs the lock.
func (p *Prober) notePace(node rpc.NodeID, took, now time.Duration) {
	const meanOver, medianSteps = 8, 32
	own := p.paces[node]
	own.mean += (took - own.mean) / meanOver
	own.heardAt = now
	p.paces[node] = own
	// This creeps towards the median, whatever a few nodes do.
	usual := p.Usual()
	if step := usual/medianSteps + time.Microsecond; took > usual {
		p.usual.Store(int64(min(usual+step, took)))
	} else {
		p.usual.Store(int64(max(usual-step, took)))
	}
}

// Usual is about the median of the latest round trips to all nodes.
func (p *Prober) Usual() time.Duration { return time.Duration(p.usual.Load()) }

// Stuck makes repeated reads leave a node for some time.
func (p *Prober) Stuck(node rpc.NodeID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	own := p.paces[node]
	own.stuckUntil = p.cfg.Clock.Mono() + stuckFor
	p.paces[node] = own
}

// Doubts are what is known against a node as a probe begins.
type doubts uint8

const (
	// A suspect has been slow once lately. On a busy cluster most nodes are, so that only decides between equals.
	suspect doubts = 1 << iota
	// A node that is silent owes an answer, and one that is slow has been so for some time.
	silent
	slow
	// unheard says that nobody here has lately needed the node, so that it may be gone.
	unheard
)

// doubtsOf leaves out the nodes against which there are none.
func (p *Prober) doubtsOf(questions map[rpc.NodeID][]uint32) map[rpc.NodeID]doubts {
	all := map[rpc.NodeID]doubts{}
	if p.cfg.Weights != nil {
		for node, weight := range p.cfg.Weights() {
			if rand.Float64() >= weight {
				all[node] |= suspect
			}
			if weight < lightWeight {
				all[node] |= slow
			}
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	now, limit, self := p.cfg.Clock.Mono(), silentAfter+silentFactor*p.Usual(), p.cfg.Network.Self()
	for node, until := range p.suspects {
		if now < until {
			all[node] |= suspect
		} else {
			delete(p.suspects, node)
		}
	}
	for node := range questions {
		own, isKnown := p.paces[node]
		if l := p.peers[node]; l != nil && (l.down || now-l.since > limit) {
			all[node] |= silent
		}
		if own.mean > limit || now < own.stuckUntil {
			all[node] |= slow
		}
		if node != self && (!isKnown || now-own.heardAt > heardWithin) {
			all[node] |= unheard
		}
	}
	return all
}

// has reports whether any of some doubts are held against a node.
func (s *Result) has(node rpc.NodeID, some doubts) bool { return s.doubts[node]&some != 0 }
