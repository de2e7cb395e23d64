package ruler

import (
	"context"
	"time"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// This file has what a group does when the date turns out to have been wrong.

// farBack is how far a group must be set back for the way forwards to be told from an ordinary delay.
const farBack = 15 * time.Minute

func (s *step) rewind(ctx context.Context, state *rulestate.Group) error {
	g, at := s.work.group, s.owner.Clock()
	// A date that the clock has leapt to is the likelier to have been wrong, so the group is not to return to it.
	mayReturn := s.cfg.LeaptOver == nil || !s.cfg.LeaptOver(at)
	err := s.commit(ctx, rulestate.Rewind{
		Group: s.lane, At: at, Expect: state.Next, Next: min(state.Next, g.WindowFrom(s.id, at)),
		Remember: mayReturn && state.Last-at > (farBack+g.Interval).Milliseconds(),
	})
	if err == nil {
		s.work.early, s.streak = earlyWork{}, streak{}
	}
	return err
}

// resume goes on from the time that package plan has given. The windows between have been evaluated already, or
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
