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

// askWitnesses is askEach for all the other members, since any one may be the last that has a lifeline.
// Given the voucher of an earlier call, it asks no other while that still says that the intake may be running.
func (p *Proposer) askWitnesses(ctx context.Context, intake, voucher rpc.NodeID) (_ sighting, _ rpc.NodeID, unheard []rpc.NodeID) {
	witnesses := slices.DeleteFunc(slices.Clone(p.cfg.Members()), func(id rpc.NodeID) bool { return id == p.cfg.Network.Self() || id == intake })
	if slices.Contains(witnesses, voucher) {
		if seen, _ := p.askWitness(ctx, voucher, intake); seen.MayBeRunning {
			return seen, voucher, nil
		}
	}
	return p.askEach(ctx, witnesses, intake)
}

// askEach returns all that some witnesses know between them. It also returns one that says that the intake may be running or, if none does, those that did not answer.
func (p *Proposer) askEach(ctx context.Context, witnesses []rpc.NodeID, intake rpc.NodeID) (all sighting, voucher rpc.NodeID, unheard []rpc.NodeID) {
	sightings, errs := make([]sighting, len(witnesses)), make([]error, len(witnesses))
	var calls sync.WaitGroup
	for i, id := range witnesses {
		calls.Go(func() { sightings[i], errs[i] = p.askWitness(ctx, id, intake) })
	}
	calls.Wait()
	for i, s := range sightings {
		if s.MayBeRunning {
			return s, witnesses[i], nil
		}
		if errs[i] != nil {
			unheard = append(unheard, witnesses[i])
		}
		all.Ended = all.Ended || s.Ended
	}
	return all, 0, unheard
}

func (p *Proposer) askWitness(ctx context.Context, witness, intake rpc.NodeID) (sighting, error) {
	ctx, cancel := context.WithTimeout(ctx, sendTimeout)
	defer cancel()
	return rpc.CallJSON[sighting](ctx, p.cfg.Network, witness, rpc.Control, methodWitness, intake)
}
