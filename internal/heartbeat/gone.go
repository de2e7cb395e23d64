package heartbeat

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/watermark"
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
}

// findGone sets the round's gone and refusing intakes, and calls the other absent ones for the sake of later rounds.
func (p *Proposer) findGone(ctx context.Context, r *round) {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.fates, func(id rpc.NodeID, _ *inquiry) bool { return !slices.Contains(r.absent, id) })
	if len(p.leaders) == 0 || r.version < release.PatientLosses {
		return
	}
	for _, id := range r.absent {
		if p.fates[id] == nil {
			p.fates[id] = &inquiry{}
		}
		switch in := p.fates[id]; {
		case id == p.cfg.Network.Self():
		case in.fate == unknown:
			in.fate = beingCalled
			p.pings.Go(func() { p.ping(ctx, id, r.version, in) })
		case in.fate == ended:
			r.gone = append(r.gone, id)
		case in.fate == refusing:
			r.refusing = append(r.refusing, id)
		}
	}
}

func (p *Proposer) ping(ctx context.Context, id rpc.NodeID, version release.Version, in *inquiry) {
	call, cancel := context.WithTimeout(ctx, sendTimeout)
	defer cancel()
	_, err := p.cfg.Network.Call(call, id, rpc.Control, methodPing, nil)
	found := fateOf(err)
	var seen sighting
	if found == refusing && version >= release.LifelineWitnesses {
		seen, in.voucher = p.askWitnesses(ctx, id, in.voucher)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	in.vouched = seen.MayBeRunning || (in.vouched && !seen.Ended)
	if found == refusing && in.vouched {
		found = unknown
	}
	in.fate = found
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

// newsOfGone returns the intakes whose processes have ended, and that the partition would otherwise wait for.
//
// A node that has not seen an intake end takes a refusal for that only if it has found the intake lost itself. An earlier
// leader that did so, and did not call it gone, knew better: its lifeline showed a firewall, or its calls were not refused.
func (l *leaderState) newsOfGone(r *round, state *watermark.State, lost []rpc.NodeID) (news []rpc.NodeID) {
	l.foundLost = slices.DeleteFunc(l.foundLost, func(id rpc.NodeID) bool { return slices.Contains(lost, id) || !slices.Contains(r.absent, id) })
	l.foundLost = append(l.foundLost, lost...)
	for _, id := range r.absent {
		hasEnded := slices.Contains(r.gone, id) || (slices.Contains(r.refusing, id) && slices.Contains(l.foundLost, id))
		if hasEnded && (slices.Contains(lost, id) || state.MayBeRunning(id)) {
			news = append(news, id)
		}
	}
	return news
}
