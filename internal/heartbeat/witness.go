package heartbeat

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/rpc"
)

// A leader that has never reached an intake cannot tell a firewall from the end of its process. Other nodes may have lifelines that can.

const (
	methodWitness rpc.Method = "heartbeat.witness"

	// witnessTimeout leaves a witness the time to answer its caller.
	witnessTimeout = time.Second
)

// A sighting is what a witness knows of an intake's process. It is zero if the witness cannot tell either.
type sighting struct {
	MayBeRunning bool `json:"may_be_running,omitempty"`
	Ended        bool `json:"ended,omitempty"`
}

func (p *Proposer) witness(ctx context.Context, _ rpc.NodeID, intake rpc.NodeID) (sighting, error) {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	_, err := p.cfg.Network.Call(ctx, intake, rpc.Control, methodPing, nil)
	return sighting{MayBeRunning: err == nil || errors.Is(err, rpc.ErrMayBeRunning), Ended: fateOf(err) == ended}, nil
}

// askWitnesses returns all that the other members know between them, since any one may be the last that has a lifeline.
// One that does not answer knows nothing.
func (p *Proposer) askWitnesses(ctx context.Context, intake rpc.NodeID) (all sighting) {
	witnesses := slices.DeleteFunc(slices.Clone(p.cfg.Members()), func(id rpc.NodeID) bool { return id == p.cfg.Network.Self() || id == intake })
	ctx, cancel := context.WithTimeout(ctx, sendTimeout)
	defer cancel()
	sightings := make([]sighting, len(witnesses))
	var calls sync.WaitGroup
	for i, id := range witnesses {
		calls.Go(func() {
			sightings[i], _ = rpc.CallJSON[sighting](ctx, p.cfg.Network, id, rpc.Control, methodWitness, intake)
		})
	}
	calls.Wait()
	for _, s := range sightings {
		all = sighting{MayBeRunning: all.MayBeRunning || s.MayBeRunning, Ended: all.Ended || s.Ended}
	}
	return all
}
