package ruler

import (
	"context"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/ruler/plan"
	"github.com/harborlight/tidemark/internal/rules"
)

// This file tells package plan of a lane, and does what that decides.

// facts returns the lane as it is now. The state is nil for a new group.
func (s *step) facts(state *rulestate.Group) *plan.Lane {
	g, next := s.work.group, &s.work.succession
	l := &plan.Lane{
		State:    state,
		Revision: plan.Revision{Number: s.source.Revision, Interval: g.Interval, Wait: s.wait(), Pinned: g.Pinned},
		Outlook:  &s.outlook, Horizon: s.tenant.Settings.RetryHorizon().Milliseconds(), Now: s.Now(), Clock: s.owner.Clock(),
		Tier: s.tier, HasTurn: s.hasTurn,
		NextPass: s.work.early.limitDue, IsRested: s.cfg.Clock.Mono() >= s.work.early.restedAt, HasPassPlace: s.hasRoomToPassEarly(),
	}
	if state == nil {
		return l
	}
	if state.Next < state.Left {
		l.Leapt = s.owner.Timeline().LeaptSince(state.Next)
	}
	if s.work.confirm.isAt(state) && !s.work.hasBeenJoined(state) {
		l.RetryAt = s.work.confirm.retryAt
	}
	if r := &l.Revision; s.source.Superseded() {
		r.Superseded, r.EndedAt = true, s.source.EndedAt
		// A node whose catalog was behind has written those windows ahead, where it would otherwise have evaluated them.
		ahead := s.owner.Rules().Ahead(s.lane)
		if ahead != nil && ahead.Revision == r.Number && ahead.Through >= r.EndedAt && g.ChangesAChain(s.tenantGroups.graph(), &next.Succession) {
			r.EndedAt = ahead.Through + 1
		}
		r.OnlyAddsAlerts, r.WaitsLess, r.PinsEarlier = next.OnlyAddsAlerts, next.WaitsLess, next.PinsEarlier
		if unrecorded := rules.MetricsIn(state.Members, next.Unrecorded); len(unrecorded) > 0 {
			r.HandedOverBy = s.tenantGroups.graph().HandedOverBy(s.id, unrecorded, r.EndedAt, s.tenantGroups.changedAt)
		}
		l.RecordedAhead = ahead != nil
	}
	return l
}

// due is the time that the watermark must pass before the group's next window is evaluated, or its revision gives way.
func (s *step) due(state *rulestate.Group) int64 { return s.facts(state).Due() }

// advance does what the group's state calls for.
func (s *step) advance(ctx context.Context, state *rulestate.Group) (due int64, err error) {
	facts := s.facts(state)
	action := plan.Next(facts)
	if action.TakesPassPlace && !s.mayPassEarly() { // Another step has just taken it.
		facts.HasPassPlace = false
		action = plan.Next(facts)
	}
	switch action.Verb {
	case plan.Rewind:
		return immediately, s.rewind(ctx, state)
	case plan.GiveWay:
		return immediately, s.giveWay(ctx, state)
	case plan.LeaveHandover:
		s.streak = streak{}
		return immediately, s.commit(ctx, s.work.group.LeaveMetricsBehind(state, s.work.succession.Unrecorded))
	case plan.Define:
		err = s.define(ctx, state)
	case plan.Resume:
		err = s.resume(ctx, state, action.From)
	case plan.Yield:
		s.yieldsTo = action.Tier
	case plan.PassEarly:
		s.evaluateEarly(ctx, state)
	case plan.Evaluate:
		if err = s.evaluate(ctx, state); err != nil && s.stalled {
			s.evaluateAround(ctx, state)
		}
	}
	if err != nil {
		return 0, err
	}
	state = s.state()
	if state == nil || state.Revision != s.source.Revision {
		return 0, catalogBehind()
	}
	// Results that were read for other members may be from before their input was written.
	regrouped := state.Members.Sum() != s.work.members
	if regrouped || !s.streak.batch.Serves(state.Next) || s.streak.alone > longestStreak {
		s.streak = streak{}
	}
	if due = s.due(state); action.Verb == plan.Evaluate && due >= s.outlook.Tenant {
		s.lookAgain(ctx, state)
	}
	return due, nil
}
