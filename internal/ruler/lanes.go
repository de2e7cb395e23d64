package ruler

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/ruler/serieslimit"
	"github.com/harborlight/tidemark/internal/rules"
)

// Each lane of a group has a job of its own, which takes the same steps as a whole group's. Package rules decides which
// rules stay behind (owed.go), and the rule state splits and joins the lanes. This file has what a lane does meanwhile.

// longestRest bounds the time between two tries of an owed window. Up to that it is the group's interval, so that a
// rule costs no more while it owes than when it is well.
const longestRest = 30 * time.Second

// correctionSettles is how long a correction waits for the edits of other groups that may belong to it.
const correctionSettles = time.Minute

// A stall is the last try of a window that a lane owes.
type stall struct {
	window  int64
	wait    *Wait
	retryAt time.Duration
}

// untilOwnMoment returns the time until a side lane may next begin a step. The lanes of a group ask the same questions, and
// a simulation replays only if they never do so at once. A step that takes no time does not put off the next.
func untilOwnMoment(now time.Duration, lane uint64) time.Duration {
	const period = 100 * time.Microsecond
	return (period + time.Duration(lane%uint64(period)) - now%period) % period
}

// policy returns what becomes of a lane's next window if a rule cannot finish it.
func (s *step) policy(state *rulestate.Group) rules.Policy {
	// Nobody could skip the windows of a group that the catalog has forgotten.
	if s.tenant.Settings.SkipOwedWindows || len(s.listed) == 0 {
		return rules.Skip
	}
	// A skip that was made under a wrong date would otherwise last until that date.
	if until := s.listed.newest().SkippedUntil; state.Next <= until && until <= s.Now()+farAhead.Milliseconds() {
		return rules.Skip
	}
	return rules.Owe
}

// Correctable implements rules.Corrector. Old thresholds must not judge values in a new unit.
func (s *step) Correctable(r *rules.Rule) bool {
	settled := s.listed.newest().UpdatedAt+correctionSettles.Milliseconds() <= s.Now()
	return settled && !s.tenantGroups.edits().ChangeReadersOf(r, s.tenantGroups.graph())
}

// stallOn records why no rule of a lane could finish its window, and returns what the lane waits for.
func (s *step) stallOn(ctx context.Context, state *rulestate.Group, outcome rules.Outcome) error {
	s.stalled, s.work.window = true, nil
	if len(outcome.Ops) > 0 {
		if err := s.commit(ctx, outcome.Ops...); err != nil {
			return err
		}
	}
	if cause, ok := errors.AsType[*rules.Unconfirmed](outcome.Stalled); ok {
		s.awaitConfirmation(ctx, state, cause)
		return nil
	}
	switch cause := outcome.Stalled; {
	case errors.Is(cause, rules.ErrOwed):
		retryAt := s.cfg.Clock.Mono() + min(s.work.group.Interval, longestRest)
		s.work.stall = stall{window: state.Next, wait: waitf(WaitOwed, "%v", cause), retryAt: retryAt}
		return s.work.stall.wait
	case errors.Is(cause, rules.ErrOtherLane):
		return waitf(WaitDependency, "%v", cause)
	default:
		return cause
	}
}

// restAfterStall fails until an owed window is due another try. The lane's steps go on, for the sake of its early
// passes.
func (s *step) restAfterStall(state *rulestate.Group) error {
	last := s.work.stall
	if last.window != state.Next || s.cfg.Clock.Mono() >= last.retryAt || s.policy(state) != rules.Owe {
		return nil
	}
	s.stalled = true
	return last.wait
}

// oweHandover takes a handover that cannot be finished out of the main lane, so that the rest of the group goes on.
func (s *step) oweHandover(ctx context.Context, state *rulestate.Group, owed *rules.OwedHandover) error {
	s.streak = streak{}
	if state.IsMain() {
		return s.commit(ctx, owed.LeaveBehind(s.work.group, state))
	}
	return s.stallOn(ctx, state, rules.Outcome{Stalled: owed})
}

// forgetOutdated drops the work that an edit, or a change of the lane's members, has overtaken. The state may be nil.
func (s *step) forgetOutdated(state *rulestate.Group) {
	if changed := s.listed.changed(); s.work.changed != changed {
		s.work.changed, s.work.costly, s.work.stall = changed, nil, stall{}
	}
	if state != nil && s.work.members != state.Members.Sum() {
		s.work.members, s.work.withdrawn, s.work.stall, s.streak = state.Members.Sum(), 0, stall{}, streak{}
		if s.work.confirm.wait != nil {
			s.work.early.limitDue = 0 // A rule that has joined has had no early pass for the latest window.
		}
		s.work.confirm = confirmWait{}
	}
}

// leavingRules are a group's rules of one name, on their way to a new side lane. That lane gets its job only when the step
// that has left them behind ends, since no other has their work to hand down. Steps that share an entry end in any order.
type leavingRules struct{ group, name uint64 }

func (s *step) noteLeaving(ops []rulestate.Op) {
	for _, op := range ops {
		if owe, ok := op.(rulestate.Owe); ok && len(owe.Leaving) > 0 {
			leaving := leavingRules{s.id, owe.Leaving[0]}
			s.leaving = append(s.leaving, leaving)
			s.owner.leaving.Store(leaving, s)
		}
	}
}

func (s *step) forgetLeaving() {
	for _, leaving := range s.leaving {
		s.owner.leaving.CompareAndDelete(leaving, s)
	}
}

func (h *ownerPartition) isBeingLeftBehind(lane *rulestate.Group) bool {
	return slices.ContainsFunc(lane.Members.Names, func(name uint64) bool {
		_, ok := h.leaving.Load(leavingRules{lane.GroupID(), name})
		return ok
	})
}

// followLanes follows each step of a job. It gives a job to each side lane of the group that has none, and wakes one
// that waits for confirmation if the step has brought it more rules.
func (s *Scheduler) followLanes(j *job) {
	if j.dropped || len(j.revisions) == 0 {
		return
	}
	for _, lane := range j.owner.Rules().Lanes(j.id) {
		if !lane.IsMain() && j.owner.jobs[lane.ID] == nil && !j.owner.isBeingLeftBehind(lane) {
			s.assign(j.owner, j.id, lane.ID, j.queue.tenant, j.revisions).work = j.work.handDown(lane)
		}
		// Only a job that is not under way may have its work read.
		if other := j.owner.jobs[lane.ID]; other != nil && other.heap == &other.queue.waiting && other.work.hasBeenJoined(lane) {
			other.queue.remove(other)
			other.queue.enqueue(other, immediately)
		}
	}
}

// handDown returns the work with which a new lane begins, so that it does not try again at once what has been set
// aside, or waits for confirmation.
func (w *work) handDown(lane *rulestate.Group) work {
	costly := costlyQueries{}
	for text, q := range w.costly {
		costly[text] = new(*q)
	}
	return work{changed: w.changed, costly: costly, members: lane.Members.Sum(), confirm: w.leftBehind}
}

// skipRemedy says how to end the wait of a group that owes a window.
func skipRemedy(source *catalog.RuleGroup) string {
	quote := serieslimit.Quote
	return "Mend the cause, and the windows are made up. Or give them up, which leaves a hole that alerts will see: " +
		"tidemark rules skip --tenant " + quote(source.Tenant) + " " + quote(source.Namespace) + " " + quote(source.Name)
}
