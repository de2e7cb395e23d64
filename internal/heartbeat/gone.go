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
)

// findGone sets the round's gone intakes, and calls the other absent ones for the sake of later rounds.
func (p *Proposer) findGone(ctx context.Context, r *round) {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.fates, func(id rpc.NodeID, _ *fate) bool { return !slices.Contains(r.absent, id) })
	if len(p.leaders) == 0 || r.version < release.PatientLosses {
		return
	}
	for _, id := range r.absent {
		switch f := p.fates[id]; {
		case id == p.cfg.Network.Self():
		case f == nil || *f == unknown:
			f = new(beingCalled)
			p.fates[id] = f
			p.pings.Go(func() { p.ping(ctx, id, f) })
		case *f == ended:
			r.gone = append(r.gone, id)
		}
	}
}

func (p *Proposer) ping(ctx context.Context, id rpc.NodeID, f *fate) {
	ctx, cancel := context.WithTimeout(ctx, sendTimeout)
	defer cancel()
	_, err := p.cfg.Network.Call(ctx, id, rpc.Control, methodPing, nil)
	p.mu.Lock()
	defer p.mu.Unlock()
	*f = unknown
	if errors.Is(err, rpc.ErrConnectionRefused) && !errors.Is(err, rpc.ErrMayBeRunning) {
		*f = ended
	}
}

// newsOfGone returns those of the round's gone intakes that a partition would otherwise wait for.
func (r *round) newsOfGone(state *watermark.State, lost []rpc.NodeID) (news []rpc.NodeID) {
	for _, id := range r.gone {
		if slices.Contains(lost, id) || state.MayBeRunning(id) {
			news = append(news, id)
		}
	}
	return news
}
