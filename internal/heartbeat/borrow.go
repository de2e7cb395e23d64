package heartbeat

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/clock/timeline"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/watermark"
)

// This file gives the cluster's time to a node that gets no heartbeats. That is one without replicas, and in a large cluster
// also one that leads none of its own.

// timeTimeout bounds how old an answer about the time can be.
const timeTimeout = 500 * time.Millisecond

// timelineLasts is how far from its time an intake lets a borrowed timeline get. That must not pass for a leap.
const timelineLasts = 30 * second

// A timeQuestion is the request of methodTime.
type timeQuestion struct {
	// DespiteSetBack asks for an answer even if the time is in doubt for being behind the logs.
	DespiteSetBack bool `json:"despite_set_back,omitempty"`
}

// A toldTime is the answer to methodTime.
type toldTime struct {
	Now int64 `json:"now"`
	// Recorded is the timeline of the node's partitions.
	Recorded timeline.Timeline `json:"recorded,omitzero"`
	// Unvouched says that no senders agree with Now.
	Unvouched bool `json:"unvouched,omitempty"`
	// WallAhead is how far the machine's clock is ahead of Now.
	WallAhead int64 `json:"wall_ahead,omitempty"`
	// OnTrial says that this clock was stepped while the node ran. Tried is for how long no sender has contradicted the step.
	OnTrial bool  `json:"on_trial,omitempty"`
	Tried   int64 `json:"tried,omitempty"`
	// Overtaken says that the node has, or may have, taken points that go by the stepped clock, and are later than Now.
	Overtaken bool `json:"overtaken,omitempty"`
	// SetBack says that Now is in doubt for being behind Recorded. Only a node with replicas says so, or two others could
	// keep the doubt up between them.
	SetBack bool `json:"set_back,omitempty"`
}

func (t *NodeTime) tell() toldTime {
	now, mono := t.Now().UnixMilli(), t.mono()
	told := toldTime{Now: now, Recorded: t.timelineOfReplicas(), WallAhead: t.wallAhead(), Overtaken: t.mayBeOvertaken()}
	told.Unvouched = !t.vouched.Load()
	told.OnTrial = abs(told.WallAhead) > tolerance && abs(mono+t.own.Load()-now) <= tolerance
	if at := t.steppedAt.Load(); at != 0 {
		told.Tried = mono - at
	}
	return told
}

func askTime(ctx context.Context, network rpc.Caller, other rpc.NodeID) (toldTime, error) {
	return timeQuestion{}.ask(ctx, network, other)
}

func (q timeQuestion) ask(ctx context.Context, network rpc.Caller, other rpc.NodeID) (toldTime, error) {
	ctx, cancel := context.WithTimeout(ctx, timeTimeout)
	defer cancel()
	return rpc.CallJSON[toldTime](ctx, network, other, rpc.Control, methodTime, q)
}

func (p *Proposer) tellTime(_ context.Context, _ rpc.NodeID, q timeQuestion) (toldTime, error) {
	told, doubt := p.cfg.Time.tell(), p.cfg.Time.Doubt()
	if q.DespiteSetBack && errors.Is(doubt, errSetBack) && told.Recorded.Now != 0 {
		told.SetBack, doubt = true, nil
	}
	return told, doubt
}

// sharesSetBack reports whether a time is far behind logs whose node has last said that it doubts such a time.
func (p *Proposer) sharesSetBack(now int64) bool {
	return p.upheld != 0 && now < p.upheld-watermark.MaxClockLead
}

// borrowTime asks one other node for the time in each round. An intake learns the time from its acks, but one without
// replicas must still ask for the timeline.
func (p *Proposer) borrowTime(ctx context.Context, hasReplicas bool) {
	t := p.cfg.Time
	hasIntake := t.hasIntake.Load()
	if !hasIntake && len(p.voices) > 0 {
		t.objection.Store(nil)
		p.toldAt = p.mono()
	}
	if hasReplicas {
		p.upheld = 0
	}
	others := p.lenders(hasReplicas)
	if len(others) == 0 {
		return
	}
	p.asked++
	other := others[p.asked%len(others)]
	if other == p.cfg.Network.Self() {
		return
	}
	told, err := timeQuestion{DespiteSetBack: !hasReplicas}.ask(ctx, p.cfg.Network, other)
	if err != nil {
		return // The last answer stands.
	}
	if told.SetBack {
		p.upheld = told.Recorded.Now
		t.record(told.Recorded)
		return
	}
	p.toldAt = p.mono()
	if len(p.voices) == 0 {
		t.vouched.Store(!told.Unvouched)
	}
	if !hasReplicas && told.Recorded.Now != 0 {
		p.upheld = 0
		t.record(told.Recorded)
	}
	if !hasIntake {
		t.objection.Store(&objection{offset: told.Now - p.mono(), outvotes: true})
		t.answered.Store(true)
	}
}

// lenders returns the nodes that may be asked for the time. There are none if heartbeats bring it.
func (p *Proposer) lenders(hasReplicas bool) []rpc.NodeID {
	line := p.cfg.Time.Timeline()
	needsSenders := len(p.voices) == 0 && p.cfg.Time.hasIntake.Load() && line.Earliest() < line.Now
	switch {
	case p.cfg.Placement == nil:
		return nil
	case needsSenders && p.mono()-p.toldAt >= minute:
		return p.cfg.Placement.Replicas(0) // Acks do not say whether senders share a leap.
	case p.cfg.Time.hasIntake.Load() && abs(p.cfg.Time.Now().UnixMilli()-line.Now) < timelineLasts:
		return nil
	case !hasReplicas:
		return slices.Concat(p.cfg.Placement.Replicas(0), p.cfg.Intakes())
	case p.cfg.Time.hasIntake.Load() || len(p.voices) > 0 || len(p.leaders) > 0:
		return nil // A leader that hears nobody would be answered by nobody, and its ticks would wait for the call.
	case p.compared && p.mono()-p.toldAt < minute:
		return nil // Followers are spared heartbeats because they are many, so they ask seldom.
	}
	// Such nodes do not ask each other, or two of them could swap their times for ever.
	return p.cfg.Intakes()
}
