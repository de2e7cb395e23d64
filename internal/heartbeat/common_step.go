package heartbeat

import (
	"context"
	"errors"
	"slices"

	"github.com/harborlight/tidemark/internal/rpc"
)

// This file is about a step that every wall clock has made, as when the machines were suspended. The running nodes keep the
// old time while the step is on trial, which lasts for as long as some senders keep it too.

var errOvertaken = errors.New("the nodes' clocks were stepped forwards, and there may be points of the new time, which this node does not believe yet")

// A keptTime is the time that the running nodes have kept through a step, less monotonic time. steppedAt is as in steadyClock.
type keptTime struct{ offset, steppedAt int64 }

// askWhyOutvoted finds out whether a node that ignores this intake's heartbeats has the same wall clock, and only doubts it.
// Then this intake's is not wrong. It differs only because it was read at a start.
func (s *Sender) askWhyOutvoted(ctx context.Context, other rpc.NodeID) {
	s.mu.Lock()
	ask := s.skew != 0 && !s.believesStep && other != s.cfg.Network.Self()
	s.mu.Unlock()
	if !ask {
		return
	}
	told, err := askTime(ctx, s.cfg.Network, other)
	if err != nil || !told.OnTrial || abs(told.Now+told.WallAhead-s.cfg.Clock.Now().UnixMilli()) > tolerance {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	mono := s.mono()
	s.kept = &keptTime{offset: told.Now - mono, steppedAt: mono - told.Tried}
}

// followClock moves the intake's time, and reports whether it did so by a jump. An intake that was started during the trial of a
// step joins that trial, as if it had been running. Its clock is no new witness to the step, so it does not make the others
// believe it.
func (s *Sender) followClock(mono int64) (jumped bool) {
	wall, kept := s.cfg.Clock.Now().UnixMilli(), s.kept
	s.kept = nil
	if kept != nil && s.skew != 0 && !s.believesStep {
		s.time = steadyClock{offset: kept.offset, followed: mono, step: wall - mono - kept.offset, steppedAt: kept.steppedAt, trialAt: mono}
		return true
	}
	s.time.steppedAt = max(s.time.steppedAt, s.cfg.Time.upheldAt.Load())
	jumped = s.time.follow(wall, mono, s.skew != 0 || s.isSeconded(mono))
	// One that has come to believe a step waits for the others to follow. If it went back to them, they would take turns for ever.
	s.believesStep = s.time.step == 0 && (s.believesStep || (jumped && s.skew == 0))
	return jumped
}

// wallAhead is how far the machine's clock is ahead of Now.
func (t *NodeTime) wallAhead() int64 { return t.machine.Now().Sub(t.Now()).Milliseconds() }

// noteTaken notes a request's newest timestamp, if a clock that has made the same step as this node's has given it.
func (t *NodeTime) noteTaken(newest int64) {
	if step := t.wallAhead(); step > tolerance && 2*(newest-t.Now().UnixMilli()) > step {
		t.overtaken.Store(max(t.overtaken.Load(), newest))
	}
}

// isOvertaken reports whether the intake has taken points of a step, which the node's time has yet to reach.
func (t *NodeTime) isOvertaken() bool { return t.overtaken.Load() > t.Now().UnixMilli() }

// mayBeOvertaken also allows for the points of an earlier run, if the node was started with a clock that is ahead of its time.
func (t *NodeTime) mayBeOvertaken() bool {
	return t.isOvertaken() || (t.hasIntake.Load() && t.wallAhead() > tolerance && t.startedAt > t.Now().UnixMilli())
}

// CheckPresent returns why a query at the node's time may miss points that have been acknowledged. It asks other nodes only while
// the machine's clock is far ahead of that time, and only until one shows that their clocks are not.
func (p *Proposer) CheckPresent(ctx context.Context) error {
	if p.cfg.Time.wallAhead() <= tolerance {
		return nil
	}
	if p.cfg.Time.isOvertaken() {
		return errOvertaken
	}
	var doubt error
	if p.cfg.Time.mayBeOvertaken() {
		doubt = errOvertaken // Unless another node shows that only this one's clock is ahead.
	}
	for _, other := range slices.DeleteFunc(slices.Clone(p.cfg.Intakes()), func(id rpc.NodeID) bool { return id == p.cfg.Network.Self() }) {
		switch told, err := askTime(ctx, p.cfg.Network, other); {
		case err != nil:
			doubt = errOvertaken
		case told.Overtaken, told.Now-p.cfg.Time.Now().UnixMilli() > tolerance: // The latter has believed the step before this node.
			return errOvertaken
		case told.WallAhead <= tolerance:
			return nil
		}
	}
	return doubt
}
