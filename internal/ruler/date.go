package ruler

import (
	"context"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/release"
)

// This file has what a group does when the date turns out to have been wrong.

// farBack is how far a group must be set back for the way forwards to be told from an ordinary delay.
const farBack = 15 * time.Minute

// inFuture reports whether a group has run with a date that has since been set back.
// Nothing else puts a window that was evaluated ahead of its own partition's clock.
func (s *step) inFuture(state *rulestate.Group) bool {
	clock := s.owner.Clock()
	limit := s.Now() + farAhead.Milliseconds()
	return clock != 0 && (state.Last > clock || slices.ContainsFunc(state.Rules, func(r rulestate.Rule) bool { return r.Since > limit }))
}

func (s *step) rewind(ctx context.Context, state *rulestate.Group) error {
	g, at := s.work.group, s.owner.Clock()
	return s.commit(ctx, rulestate.Rewind{
		Group: s.id, At: at, Expect: state.Next, Next: min(state.Next, g.WindowFrom(s.id, at)),
		Remember: s.cfg.allows(release.RememberedRewinds) && state.Last-at > (farBack+g.Interval).Milliseconds(),
	})
}

// hasLeaptBack reports whether the date has returned to the one from which the group was set back. The clock is then at
// least as far ahead of the group as the group went back, before it has got to where it was.
func (s *step) hasLeaptBack(state *rulestate.Group) bool {
	return state.Next < state.Left && s.owner.Clock()-state.Next+s.work.group.Interval.Milliseconds() >= state.SetBack
}

// resume goes on from where the group was before it was set back. The windows between have been evaluated already, or
// are from before it was made. Pending alerts are dropped, since the leap would pass for the time that they must last.
func (s *step) resume(ctx context.Context, state *rulestate.Group) error {
	op := rulestate.Advance{Group: s.id, Revision: state.Revision, Window: state.Next, Next: s.work.group.WindowFrom(s.id, state.Left), Skipped: true}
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
