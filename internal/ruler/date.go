package ruler

import (
	"context"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// This file has what a group does when the date turns out to have been wrong.

const (
	// farBack is how far a group must be set back for the way forwards to be told from an ordinary delay.
	farBack = 15 * time.Minute
	// longestDelay is longer than any hold or outage after which senders would still have points to deliver.
	longestDelay = 365 * 24 * time.Hour
)

// inFuture reports whether a group has run with a date that has since been set back.
// Nothing else puts a window that was evaluated ahead of its own partition's clock.
func (s *step) inFuture(state *rulestate.Group) bool {
	clock := s.owner.Clock()
	limit := s.Now() + farAhead.Milliseconds()
	skippedAhead := state.Next > limit+s.work.group.Interval.Milliseconds()
	return clock != 0 && (state.Last > clock || skippedAhead || slices.ContainsFunc(state.Rules, func(r rulestate.Rule) bool { return r.Since > limit }))
}

func (s *step) rewind(ctx context.Context, state *rulestate.Group) error {
	g, at := s.work.group, s.owner.Clock()
	// A date that the clock has leapt to is the likelier to have been wrong, so the group is not to return to it.
	mayReturn := s.cfg.LeaptOver == nil || !s.cfg.LeaptOver(at)
	return s.commit(ctx, rulestate.Rewind{
		Group: s.lane, At: at, Expect: state.Next, Next: min(state.Next, g.WindowFrom(s.id, at)),
		Remember: mayReturn && state.Last-at > (farBack+g.Interval).Milliseconds(),
	})
}

// afterOldDate returns the time from which a group is to go on if it has run with an old date that is now set right, or zero.
//
// A group that was set back returns to where it was, once the clock has leapt as far ahead of it as it went back. One that was made
// under the old date has nowhere to return to. If no delay could have put it so far behind the watermark, it goes on
// from two retry horizons before that, which covers the freeze that has followed the correction.
func (s *step) afterOldDate(state *rulestate.Group) int64 {
	switch {
	case state.Next < state.Left && s.owner.Clock()-state.Next+s.work.group.Interval.Milliseconds() >= state.SetBack &&
		s.owner.Timeline().LeaptSince(state.Next) > state.SetBack/2: // If the clock has run through most of that, the group was only held.
		return state.Left
	case s.isYearsBehind(state, s.outlook.Tenant):
		return s.outlook.Tenant - s.wait() - 2*s.tenant.Settings.RetryHorizon().Milliseconds()
	}
	return 0
}

func (s *step) isYearsBehind(state *rulestate.Group, t int64) bool {
	return t > s.due(state)+longestDelay.Milliseconds()
}

// resume goes on from the time that afterOldDate has given. The windows between have been evaluated already, or
// are from before the group was made. Pending alerts are dropped, since the leap would pass for the time that they must last.
func (s *step) resume(ctx context.Context, state *rulestate.Group, from int64) error {
	op := rulestate.Advance{
		Group: s.lane, Revision: state.Revision, Members: state.Members.Sum(),
		Window: state.Next, Next: s.work.group.WindowFrom(s.id, from), Skipped: true,
	}
	for _, r := range state.Rules {
		c := rulestate.Change{Rule: r.Key, Error: r.Error}
		for _, a := range r.Alerts {
			if a.FiredAt == 0 {
				c.Drop = append(c.Drop, a.Labels)
			}
		}
		if len(c.Drop) > 0 {
			op.Changes = append(op.Changes, c)
		}
	}
	s.work.early = earlyWork{}
	s.streak = streak{}
	return s.commit(ctx, op)
}
