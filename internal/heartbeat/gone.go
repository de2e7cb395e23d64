package heartbeat

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/rpc"
)

// An intake that has fallen silent may be cut off, and keeping its senders. Or its process may have ended, and then a
// partition need not wait so long. A leader finds out which by calling it.

const methodPing rpc.Method = "heartbeat.ping"

func answerPing(context.Context, rpc.NodeID, []byte) ([]byte, error) { return nil, nil }

// A fate is what a node knows of an intake from which it has heard nothing lately.
type fate uint8

const (
	unknown fate = iota
	beingCalled
	ended
	// refusing is for one that refuses connections, and that neither this process nor a witness knows to be running.
	refusing
)

// An inquiry follows an intake's fate for as long as it is absent.
type inquiry struct {
	fate fate
	// vouched says that a witness has found that it may be running. That stands even if the witness restarts, until one sees it end.
	vouched bool
	// voucher is the witness that said so when they were last asked, or zero. Only the one call under way uses it.
	voucher rpc.NodeID
	// hasLifeline says that this node's own lifeline has not seen it end, though it refuses connections.
	hasLifeline bool
	// unheard are the witnesses that have not answered about a refusing one. It is nil while they are being asked again.
	unheard []rpc.NodeID
	// undisputed says that every witness has answered, or that one saw it end.
	undisputed bool
	// credit is for how many more calls its last answer to a client counts. Only the one call under way uses it.
	credit int
}

// findGone sets the round's gone and refusing intakes, and calls the other absent ones for the sake of later rounds.
func (p *Proposer) findGone(ctx context.Context, r *round) {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.fates, func(id rpc.NodeID, _ *inquiry) bool { return !slices.Contains(r.absent, id) })
	if len(p.leaders) == 0 {
		return
	}
	for _, id := range r.absent {
		if p.fates[id] == nil {
			p.fates[id] = &inquiry{}
		}
		in := p.fates[id]
		switch {
		case id == p.cfg.Network.Self():
		case in.fate == unknown:
			in.fate = beingCalled
			p.pings.Go(func() { p.ping(ctx, id, in) })
		case in.fate == ended:
			r.gone = append(r.gone, id)
		case in.fate == refusing:
			r.refusing = append(r.refusing, id)
			if in.undisputed {
				r.undisputed = append(r.undisputed, id)
			}
			p.askAgain(ctx, r, id, in)
		}
	}
}

func (p *Proposer) ping(ctx context.Context, id rpc.NodeID, in *inquiry) {
	call, cancel := context.WithTimeout(ctx, sendTimeout)
	defer cancel()
	_, err := p.cfg.Network.Call(call, id, rpc.Control, methodPing, nil)
	found := fateOf(err)
	if found != unknown && p.isKnownToClients(ctx, id, in) {
		found = unknown
	}
	var seen sighting
	var unheard []rpc.NodeID
	if found == refusing {
		seen, in.voucher, unheard = p.askWitnesses(ctx, id, in.voucher)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	in.unheard, in.undisputed = unheard, len(unheard) == 0 || seen.Ended
	in.hasLifeline = errors.Is(err, rpc.ErrMayBeRunning)
	in.vouched = seen.MayBeRunning || (in.vouched && !seen.Ended && found != ended)
	if found == refusing && in.vouched {
		found = unknown
	}
	in.fate = found
}

// isKnownToClients reports whether an intake that refuses other nodes has lately answered at its clients' address. A proxy
// between the nodes that has stopped closes and refuses connections just as the machine of an ended process does.
func (p *Proposer) isKnownToClients(ctx context.Context, id rpc.NodeID, in *inquiry) bool {
	const countsFor = 10
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	if in.credit--; p.cfg.AnswersClients != nil && p.cfg.AnswersClients(ctx, id) {
		in.credit = countsFor
	}
	return in.credit > 0
}

// askAgain calls the witnesses that have not answered, but for the intakes among them that are absent themselves. p.mu must be held.
func (p *Proposer) askAgain(ctx context.Context, r *round, id rpc.NodeID, in *inquiry) {
	var due, absent []rpc.NodeID
	for _, witness := range in.unheard {
		if slices.Contains(r.absent, witness) {
			absent = append(absent, witness)
		} else {
			due = append(due, witness)
		}
	}
	if len(due) == 0 {
		return
	}
	in.unheard = nil
	p.pings.Go(func() {
		members := p.cfg.Members()
		seen, voucher, unheard := p.askEach(ctx, slices.DeleteFunc(due, func(w rpc.NodeID) bool { return !slices.Contains(members, w) }), id)
		p.mu.Lock()
		defer p.mu.Unlock()
		in.unheard = append(absent, unheard...)
		in.undisputed = len(in.unheard) == 0 || seen.Ended
		if seen.MayBeRunning {
			in.fate, in.vouched, in.voucher = unknown, true, voucher
		}
	})
}

// fateOf takes the result of a call to an intake.
func fateOf(err error) fate {
	switch {
	case !errors.Is(err, rpc.ErrConnectionRefused), errors.Is(err, rpc.ErrMayBeRunning):
		return unknown
	case errors.Is(err, rpc.ErrNeverSeen):
		return refusing
	}
	return ended
}

// newsOfGone returns the intakes whose processes have ended, and that the partition takes to be only cut off.
//
// A node that has not seen an intake end takes a refusal for that only if it has found the intake lost itself. An earlier
// leader that did so, and did not call it gone, knew better: its lifeline showed a firewall, or its calls were not refused.
func (l *leaderState) newsOfGone(r *round, lost, refusing []rpc.NodeID, mayBeRunning func(rpc.NodeID) bool) (news []rpc.NodeID) {
	l.foundLost = slices.DeleteFunc(l.foundLost, func(id rpc.NodeID) bool { return slices.Contains(lost, id) || !slices.Contains(r.absent, id) })
	l.foundLost = append(l.foundLost, lost...)
	for _, id := range r.absent {
		hasEnded := slices.Contains(r.gone, id) || (slices.Contains(refusing, id) && slices.Contains(l.foundLost, id))
		if hasEnded && (slices.Contains(lost, id) || mayBeRunning(id)) {
			news = append(news, id)
		}
	}
	return news
}
