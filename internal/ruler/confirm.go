package ruler

import (
	"context"
	"time"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rules"
)

// A lane that waits for a gap to be confirmed (see rules/confirm.go) sleeps in its tenant's queue, like one that waits
// for the watermark. It wakes when the gap is old enough, for each new window, so that an early pass can page for its
// other alerts, and at growing intervals between those, to see whether the points have come.

// firstConfirmRetry, in milliseconds, is the first of those intervals. Each later one is twice as long as the wait so far.
const firstConfirmRetry = 5000

// A confirmWait is the last try of a window that waits for confirmation. Its times are those of the watermark.
type confirmWait struct {
	window, retryAt, inputsWritten int64
	wait                           *Wait
	cause                          *rules.Unconfirmed
}

func (s *step) confirmation() rules.Confirmation {
	if s.tenantGroups.entries[s.id] == nil {
		return rules.Confirmation{}
	}
	c := rules.NewConfirmation(&s.outlook, s.tenant.Settings.Confirm(), s.tenant.Settings.Lateness())
	// Whoever releases a tenant says that the points which were due by then are not coming.
	if released := s.owner.Outlook(s.tenant).ReleasedAt; released <= s.outlook.Limit+c.Lateness+farAhead.Milliseconds() {
		c.Through = max(c.Through, released)
	}
	if s.work.selectorsOf != s.work.group {
		s.work.selectorsOf, s.work.selectors = s.work.group, rules.Selectors{}
	}
	c.Dependences, c.Selectors, c.Suspects, c.Deletions = s.dependences(), &s.work.selectors, s.suspects(), s.tenant.Deletions.Traces
	return c
}

// confirmedAt returns the soonest that the watermark can have confirmed a gap whose first point was due at a time.
func (s *step) confirmedAt(due int64) int64 {
	return s.outlook.Limit + due - s.confirmation().Through - 1
}

// awaitConfirmation follows a window that no rule of the lane could finish for a young gap.
func (s *step) awaitConfirmation(ctx context.Context, state *rulestate.Group, cause *rules.Unconfirmed) {
	s.stalled, s.streak = false, streak{}
	before, interval := s.work.confirm.inputsWrittenAt(state), s.work.group.Interval.Milliseconds()
	latest := s.latestDue(state)
	w := &s.work.confirm
	*w = confirmWait{window: state.Next, inputsWritten: s.inputsWritten(ctx, state, latest), wait: waitf(WaitConfirmation, "%v", cause), cause: cause}
	w.wait.Remedy = "The rule goes on once the points have come, or have been missing for " +
		s.tenant.Settings.Confirm().Round(time.Second).String() + ". The tenant's confirm_seconds sets that."
	if s.work.early.due(&s.outlook, s.cfg.Clock.Mono()) || w.inputsWritten != before || s.fedThrough(state) != s.work.early.fedThrough {
		s.evaluateEarly(ctx, state)
	}
	pause := min(max(2*(s.outlook.Limit-state.Next-s.wait()), firstConfirmRetry), longestRest.Milliseconds())
	if w.inputsWritten == latest-interval {
		pause = s.outlook.Tenant - latest - s.wait() - watermarkStep.Milliseconds() // The recorders are about to write that window.
	}
	// The pause counts from the watermark, so that a try during a hold does not put off the one at its end.
	w.retryAt = max(min(s.outlook.Tenant+pause, s.confirmedAt(cause.Due), s.work.early.limitDue), s.outlook.Limit)
}

// isStillUnconfirmed runs the early pass of a lane that waits, if one is due, and reports whether that has spared the window
// a try. A pass begins with that window, and so asks all that the try would.
func (s *step) isStillUnconfirmed(ctx context.Context, state *rulestate.Group) bool {
	w, early := &s.work.confirm, &s.work.early
	if w.cause == nil || w.window != state.Next || w.cause.Due <= s.confirmation().Through || !early.due(&s.outlook, s.cfg.Clock.Mono()) {
		return false
	}
	early.progress.ForgetWaits()
	s.awaitConfirmation(ctx, state, w.cause)
	if early.progress.AllWait(s.work.group, state) {
		return true
	}
	w.wait = nil
	return false
}

// inputsWritten returns the last of a lane's windows, up to a latest, for which all rules that it reads have written.
// They have for its next window, which has been tried.
func (s *step) inputsWritten(ctx context.Context, state *rulestate.Group, latest int64) int64 {
	s.askAfterInputs(ctx, state)
	for latest > state.Next && !s.hasInputs(state, latest) {
		latest -= s.work.group.Interval.Milliseconds()
	}
	return max(latest, state.Next)
}

// isAt reports whether the lane still waits at that window.
func (w confirmWait) isAt(state *rulestate.Group) bool {
	return state != nil && w.wait != nil && state.Next == w.window
}

// hasBeenJoined reports whether a lane that waits has other rules than at its last try.
func (w *work) hasBeenJoined(state *rulestate.Group) bool {
	return w.confirm.isAt(state) && w.members != state.Members.Sum()
}

// waitAt returns why a lane sleeps, or nil.
func (w confirmWait) waitAt(state *rulestate.Group) *Wait {
	if !w.isAt(state) {
		return nil
	}
	return w.wait
}

// inputsWrittenAt is rules.EarlyPass's InputsWritten.
func (w confirmWait) inputsWrittenAt(state *rulestate.Group) int64 {
	if !w.isAt(state) {
		return 0
	}
	return w.inputsWritten
}
