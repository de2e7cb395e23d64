package ruler

import (
	"context"
	"time"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/tenant"
)

// This file has what a group does when the date turns out to have been wrong.

// farBack is how far a group must be set back for the way forwards to be told from an ordinary delay.
const farBack = 15 * time.Minute

// markedAtOnce spares the catalog a change for each window that is repeated.
const markedAtOnce = time.Minute

func (s *step) rewind(ctx context.Context, state *rulestate.Group) error {
	g, at := s.work.group, s.owner.Clock()
	// A date that the clock has leapt to is the likelier to have been wrong, so the group is not to return to it.
	mayReturn := s.cfg.LeaptOver == nil || !s.cfg.LeaptOver(at)
	op := rulestate.Rewind{
		Group: s.lane, At: at, Expect: state.Next, Next: min(state.Next, g.WindowFrom(s.id, at)),
		Remember: mayReturn && state.Last-at > (farBack+g.Interval).Milliseconds(),
	}
	if !op.Remember {
		if err := s.markRecords(ctx, state, max(at, state.First), state.Last); err != nil {
			return err
		}
	}
	err := s.commit(ctx, op)
	if err == nil {
		s.work.early, s.streak = earlyWork{}, streak{}
	}
	return err
}

// markRepeated comes before each window. A lane that may return to where it was marks only the windows that it does repeat,
// since the date may have been set back by years, over records that are true.
func (s *step) markRepeated(ctx context.Context, state *rulestate.Group) error {
	if state.Next >= state.Left {
		return nil
	}
	from := state.Next - state.Next%markedAtOnce.Milliseconds()
	return s.markRecords(ctx, state, from, min(from+markedAtOnce.Milliseconds(), state.Left))
}

// markRecords has the answers marked that read what a lane recorded in a span under another date. Those first values stay
// when the span is evaluated again.
func (s *step) markRecords(ctx context.Context, state *rulestate.Group, from, to int64) error {
	var records tenant.ShortRecords
	for _, r := range s.work.group.Rules {
		if r.Recording && r.In(state.Members) && from <= to {
			records = append(records, tenant.ShortRecord{Metric: r.Name, From: from, To: to})
		}
	}
	if len(records) == 0 || !s.cfg.looksAgain() {
		return nil
	}
	if err := (lookStore{s}).NoteShort(ctx, records); err != nil {
		return waitf(WaitCatalog, "the records of another date have yet to be marked: %v", err)
	}
	return nil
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
