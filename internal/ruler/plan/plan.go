// Package plan decides what a lane of a rule group does next. It has no clock, log or network, so a report of a group that
// did the wrong thing becomes a row of its test's table.
//
// Invariants:
//   - No window is evaluated until the tenant's watermark has passed it by the group's wait.
//   - A revision evaluates every window from before its end, and gives way only then. The exceptions are named in givesWay.
//   - Work of a later tier is done in that tier's place, unless the lane has a turn.
package plan

import (
	"math"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	// Immediately is the due of work that waits for no watermark.
	Immediately = math.MinInt64
	// FarAhead is how far in the future something must have been done for the date to have been wrong.
	FarAhead = time.Minute
	// LongCatchUp is how far behind its early passes a group must be for them to go on while it catches up.
	LongCatchUp = 3 * time.Minute
	// longestDelay is longer than any hold or outage after which senders would still have points to deliver.
	longestDelay = 365 * 24 * time.Hour
)

// A Tier is a kind of step. Each has its own places and its own round of the tenants, because a full node makes the
// later tiers wait for admission, and they must not hold up the first meanwhile.
type Tier uint8

// The tiers.
const (
	Current Tier = iota // a current window, or whatever else is not one of the others
	Early               // an early pass
	Old                 // the windows of a group that is catching up
	Tiers
)

// TierOf returns the tier of a window that the watermark has passed, given the time that it had to pass.
func TierOf(due int64, interval time.Duration, o *watermark.Outlook) Tier {
	if due != Immediately && scheduler.ClassOfWindow(time.Duration(o.Tenant-due)*time.Millisecond, interval) == scheduler.OldWindow {
		return Old
	}
	return Current
}

// A Revision is the oldest definition of a group that a lane has not left behind.
type Revision struct {
	Number   uint64
	Interval time.Duration
	// Wait is how far the watermark must be beyond a window, and Pinned a time that it must pass in any case.
	Wait, Pinned int64

	// The rest is for one that has been superseded, at EndedAt. The next three are as in rules.Succession.
	Superseded                             bool
	EndedAt                                int64
	OnlyAddsAlerts, WaitsLess, PinsEarlier bool
	// HandedOverBy is when other groups have taken over the metrics that the lane no longer records, or 0 if there are none.
	HandedOverBy int64
}

// A Lane is all that its next step depends on.
type Lane struct {
	// State is nil for a new group.
	State    *rulestate.Group
	Revision Revision
	// RecordedAhead says that an early pass has written beyond the state.
	RecordedAhead bool
	Outlook       *watermark.Outlook
	// Horizon is the tenant's retry horizon.
	Horizon int64
	// Now is the node's time, and Clock the owner partition's. That has leapt by so much since the next window.
	Now, Clock, Leapt int64
	// RetryAt is what the watermark must pass before a window that waits for confirmation is tried again, or 0.
	RetryAt int64

	// Tier is that of the step's place. HasTurn says that whatever it finds to do counts as current.
	Tier    Tier
	HasTurn bool
	// NextPass is the outlook's limit beyond which an early pass has a new window. IsRested says that the lane has rested
	// from its last, and HasPassPlace that there is room for one outside their tier.
	NextPass               int64
	IsRested, HasPassPlace bool
}

// A Verb is what a step does.
type Verb uint8

// The verbs.
const (
	// Rest does nothing until the lane is due.
	Rest Verb = iota
	// Rewind takes a lane that has run with a future date back to the present.
	Rewind
	// Define brings the state to the revision.
	Define
	// GiveWay moves on to the next revision, or ends a deleted group.
	GiveWay
	// LeaveHandover gives a lane of their own to the metrics whose new group is slow.
	LeaveHandover
	// Resume passes over the windows before From, which an old date has left.
	Resume
	// Yield waits for a place in another Tier.
	Yield
	// PassEarly evaluates beyond the watermark.
	PassEarly
	// Evaluate evaluates the next window.
	Evaluate
)

// An Action is a step's verb, and what that needs.
type Action struct {
	Verb Verb
	From int64
	Tier Tier
	// TakesPassPlace says that an early pass needs the room that HasPassPlace has promised.
	TakesPassPlace bool
}

// Next returns what a lane is to do.
func Next(l *Lane) Action {
	switch {
	case l.State != nil && l.isInFuture():
		return Action{Verb: Rewind}
	case l.State == nil || l.State.Revision < l.Revision.Number:
		return Action{Verb: Define}
	case l.State.Revision > l.Revision.Number: // This node's catalog is behind.
		return Action{}
	}
	if due, ok := l.givesWay(); ok && due < l.Outlook.Tenant {
		return Action{Verb: GiveWay}
	}
	if l.handoverIsFarOff() {
		return Action{Verb: LeaveHandover}
	}
	if from := l.afterOldDate(); from != 0 {
		return Action{Verb: Resume, From: from}
	}
	return l.evaluation()
}

// evaluation chooses between a window, an early pass and waiting.
func (l *Lane) evaluation() Action {
	due, o := l.Due(), l.Outlook
	isPassed, isHeld := due < o.Tenant, due < o.Limit && o.Held()
	if !isPassed && isYearsBehind(due, o.Limit) {
		return Action{} // The watermark has yet to follow a leap of the date, which may be a mistake. An early pass through those years would not end.
	}
	needed := Current
	switch {
	case l.HasTurn && (isPassed || l.HasPassPlace):
	case isPassed:
		needed = TierOf(due, l.Revision.Interval, o)
	case isHeld:
		needed = Early
	}
	// The old windows of a long hold may take minutes, and the alerts that were on time throughout would be late only now.
	passGoesFirst := IsFarBehind(due, l.NextPass) && o.Limit > l.NextPass && l.IsRested && l.HasPassPlace
	switch {
	case l.Tier < needed:
		return Action{Verb: Yield, Tier: needed}
	case passGoesFirst:
		return Action{Verb: PassEarly, TakesPassPlace: true}
	case isPassed:
		return Action{Verb: Evaluate}
	case isHeld:
		return Action{Verb: PassEarly, TakesPassPlace: l.HasTurn && l.HasPassPlace}
	}
	return Action{}
}

// IsFarBehind reports whether a lane that is due at some time is far behind its early passes.
func IsFarBehind(due, nextPass int64) bool { return due < nextPass-LongCatchUp.Milliseconds() }

// Due is the time that the watermark must pass before the lane's next window is evaluated, or its revision gives way.
func (l *Lane) Due() int64 {
	if l.handoverIsFarOff() {
		return Immediately
	}
	if due, ok := l.givesWay(); ok {
		return due
	}
	if l.RetryAt != 0 {
		return l.RetryAt
	}
	return max(l.Revision.Pinned, l.State.Next+l.Revision.Wait)
}

// givesWay reports whether the revision has no more windows to evaluate, and what the watermark must pass before the next takes over.
//
// A group that loses a recording rule waits for the first window of any other that records the metric. Only then is it
// known which of its series go on, since the rule may be put into the other group a moment later, or edited again.
//
// A revision that waits for longer than its successors keeps only the windows that were due when it ended. Otherwise nothing could
// take back an offset of a year.
func (l *Lane) givesWay() (due int64, ok bool) {
	r, next := &l.Revision, l.State.Next
	if r.WaitsLess {
		next += r.Wait
	}
	if r.PinsEarlier {
		next = max(next, r.Pinned)
	}
	switch {
	case !r.Superseded || l.State.Revision != r.Number:
		return 0, false
	case r.OnlyAddsAlerts, r.EndedAt > l.Now+FarAhead.Milliseconds():
		return Immediately, true
	case next < r.EndedAt:
		return 0, false
	case r.HandedOverBy == 0:
		return Immediately, true
	case !l.RecordedAhead && !slices.ContainsFunc(l.State.Rules, func(r rulestate.Rule) bool { return len(r.Outputs) > 0 }):
		return r.EndedAt, true // It has no series to hand over.
	}
	return r.HandedOverBy, true
}

// handoverIsFarOff reports whether a main lane waits only for a slow group's first window. All the groups that read it wait
// as a whole, so it may be behind for no longer than between two usual windows.
func (l *Lane) handoverIsFarOff() bool {
	due, ok := l.givesWay()
	return ok && l.State.IsMain() && due > l.Revision.EndedAt+rules.DefaultInterval.Milliseconds() && !l.RecordedAhead
}

// isInFuture reports whether a group has run with a date that has since been set back.
// Nothing else puts a window that was evaluated ahead of its own partition's clock.
func (l *Lane) isInFuture() bool {
	limit := l.Now + FarAhead.Milliseconds()
	skippedAhead := l.State.Next > limit+l.Revision.Interval.Milliseconds()
	wasAddedAhead := func(r rulestate.Rule) bool { return r.Since > limit }
	return l.Clock != 0 && (l.State.Last > l.Clock || skippedAhead || slices.ContainsFunc(l.State.Rules, wasAddedAhead))
}

// afterOldDate returns the time from which a group is to go on if it has run with an old date that is now set right, or zero.
//
// A group that was set back returns to where it was, once the clock has leapt as far ahead of it as it went back. One that was made
// under the old date has nowhere to return to. If no delay could have put it so far behind the watermark, it goes on
// from two retry horizons before that, which covers the freeze that has followed the correction.
func (l *Lane) afterOldDate() int64 {
	switch state := l.State; {
	case state.Next < state.Left && l.Clock-state.Next+l.Revision.Interval.Milliseconds() >= state.SetBack &&
		l.Leapt > state.SetBack/2: // If the clock has run through most of that, the group was only held.
		return state.Left
	case isYearsBehind(l.Due(), l.Outlook.Tenant):
		return l.Outlook.Tenant - l.Revision.Wait - 2*l.Horizon
	}
	return 0
}

func isYearsBehind(due, t int64) bool { return t > due+longestDelay.Milliseconds() }
