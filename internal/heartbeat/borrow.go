package heartbeat

import (
	"context"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
)

// This file gives the cluster's time to a node that holds no replica, and so gets no heartbeats.

// timeTimeout bounds how old an answer about the time can be.
const timeTimeout = 500 * time.Millisecond

// A toldTime is the answer to methodTime.
type toldTime struct {
	Now int64 `json:"now"`
	// Proven says that the node destroys by this time.
	Proven bool `json:"proven"`
}

func (p *Proposer) tellTime(context.Context, rpc.NodeID, struct{}) (toldTime, error) {
	t := p.cfg.Time
	return toldTime{Now: t.Now().UnixMilli(), Proven: t.isProven()}, t.Doubt()
}

// borrowTime asks the intakes and the nodes that hold the first partition for the time, one in each round. An intake
// learns the time from its acks, so it asks only after a leap, to hear when that has been proven.
func (p *Proposer) borrowTime(ctx context.Context, hasReplicas bool, version release.Version) {
	t := p.cfg.Time
	hasIntake := t.hasIntake.Load()
	p.toldSure = false
	if hasReplicas || p.cfg.Placement == nil || version < release.WitnessedClocks {
		if !hasIntake {
			t.objection.Store(nil)
		}
		if !hasIntake && !hasReplicas && version < release.WitnessedClocks {
			t.answered.Store(true) // Nobody may be asked yet.
		}
		return
	}
	others := slices.Concat(p.cfg.Placement.Replicas(0), p.cfg.Intakes())
	if len(others) == 0 || (hasIntake && t.isProven()) {
		return
	}
	p.asked++
	other := others[p.asked%len(others)]
	if other == p.cfg.Network.Self() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeTimeout)
	defer cancel()
	told, err := rpc.CallJSON[toldTime](ctx, p.cfg.Network, other, rpc.Control, methodTime, struct{}{})
	if err != nil {
		return // The last answer stands.
	}
	p.toldSure = told.Proven && (!hasIntake || abs(told.Now-t.Now().UnixMilli()) <= tolerance)
	if !hasIntake {
		t.objection.Store(&objection{offset: told.Now - p.mono(), outvotes: true})
		t.answered.Store(true)
	}
}
