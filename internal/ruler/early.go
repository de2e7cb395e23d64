package ruler

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	// earlyRetry is how soon a rule that found series awaited is looked at again. It is evaluated only if there is
	// news of them. Jobs are woken only when the clock moves, once a second, so this makes it every third time.
	earlyRetry = 2500 * time.Millisecond
	// earlyRest bounds what such retries cost: a group rests so many times as long as its last pass took.
	earlyRest = 20
)

// earlyWork is what a job remembers of its early passes, to know when another is worth running.
type earlyWork struct {
	progress rules.EarlyProgress
	ahead    rules.ReadAhead
	// There is a new window to evaluate once the outlook's Limit or Unseen passes these.
	limitDue, unseenDue int64
	// retryAt is the monotonic time at which to look for awaited series again, or zero if none is.
	retryAt time.Duration
	// asleep says that the last such look found no news.
	asleep bool
	// restedAt is the monotonic time at which the group has rested from its last pass.
	restedAt time.Duration
	// putOffAt is the monotonic time since which its passes have been put off, or zero. See early_places.go.
	putOffAt time.Duration
	// fedThrough is that of its last pass.
	fedThrough int64
	// outOfReach has the monotonic times until which some rules are left out. See out_of_reach.go.
	outOfReach map[*query.Prepared]time.Duration
}

// mayBeDue reports whether a pass could be, going by the outlook of one of the tenant's partitions.
func (w *earlyWork) mayBeDue(o *watermark.Outlook, now time.Duration) bool {
	// Nothing wakes a sleeping rule while no sender gets through.
	return w.hasNewWindow(o) || (w.retryDue(now) && !(w.asleep && o.IsUnheard()))
}

func (w *earlyWork) hasNewWindow(o *watermark.Outlook) bool {
	return o.Limit > w.limitDue || o.Unseen > w.unseenDue || w.ahead.IsOutdated(o)
}

// due reports whether a pass is worth running. If only a retry is due and there is no news, it puts that off.
func (w *earlyWork) due(o *watermark.Outlook, now time.Duration) bool {
	if w.retryDue(now) && !w.progress.HasNews(o) {
		w.retryAt, w.asleep = now+earlyRetry, true
	}
	return w.hasNewWindow(o) || w.retryDue(now)
}

func (w *earlyWork) retryDue(now time.Duration) bool { return w.retryAt != 0 && now >= w.retryAt }

// wakeEarly makes ready each waiting job that could page ahead of the tenant's watermark.
func (l *tenantQueue) wakeEarly(now time.Duration) {
	if !l.outlook.Held() {
		return
	}
	var woken []*job
	for _, j := range l.waiting {
		if j.due < l.outlook.Limit && j.work.early.due(&l.outlook, now) {
			woken = append(woken, j)
		}
	}
	for _, j := range woken {
		l.remove(j)
		l.makeReady(j, early)
	}
}

// evaluateAround runs an early pass, if one is due, for a lane that is stalled. That may last
// for days, and the alerts whose own series are whole should page meanwhile.
func (s *step) evaluateAround(ctx context.Context, state *rulestate.Group) {
	now := s.cfg.Clock.Mono()
	if now >= s.work.early.restedAt && (s.hasBeenFed(ctx, state) || s.work.early.due(&s.outlook, now)) && s.mayPassEarly() {
		s.evaluateEarly(ctx, state)
	}
}

// evaluateEarly runs an early pass. Its failure delays nothing but early pages, so the step does not fail with it.
func (s *step) evaluateEarly(ctx context.Context, state *rulestate.Group) {
	work := &s.work.early
	pass := rules.EarlyPass{
		Group: s.work.group, State: state, Graph: s.tenantGroups.graph(), External: s.external(),
		Outlook: s.outlook, Expiry: s.expiry(), Wait: s.wait(), Retry: work.retryDue(s.cfg.Clock.Mono()), EditedAt: s.tenantGroups.editedAt(s.id),
		Holes: s.holes(), Seams: s.seams(), Paces: s.tenantGroups.paces(),
		Beginnings: s.beginnings(state, true), Confirmation: s.confirmation(), InputsWritten: s.work.confirm.inputsWrittenAt(state),
		ForNotice: isNoticeNear(&s.outlook, s.work.group.Interval),
		// Only one definition can be kept, so a new one waits until the windows of the old are done.
		OnlyAlerts: s.rulesInForce() != s.work.group,
	}
	if s.source.Superseded() {
		pass.EndedAt, pass.Lasting, pass.Successor = s.source.EndedAt, s.work.succession.Lasting, s.work.succession.Only
	}
	if pass.Waits = s.stalled || pass.InputsWritten != 0; pass.Waits {
		work.fedThrough, pass.Suppliers = s.fedThrough(state), s.suppliers(state)
		s.view = nil // It must have all that those have written.
	}
	hasWork, isPutOff := !s.readAhead(ctx, &pass), false
	if hasWork {
		end, isWhole := s.beginWholePass(time.Duration(s.outlook.Limit-state.Next) * time.Millisecond)
		defer end()
		if isPutOff = !isWhole; isPutOff {
			s.metrics.earlyPutOff.Inc()
			hasWork = pass.KeepToUrgent(&work.ahead, &work.progress)
		}
	} else {
		work.putOffAt = 0
	}
	if hasWork {
		leave, err := s.admit(ctx, scheduler.EarlyPass)
		if err != nil {
			return // This node no longer leads.
		}
		defer leave()
	}
	began := s.cfg.Clock.Mono()
	if err := s.runEarlyGuarded(ctx, &pass); err != nil && ctx.Err() == nil {
		s.metrics.earlyFailures.Inc()
		s.cfg.Logger.Debug("an early evaluation failed", "tenant", s.tenantID, "group", s.source.Name, "error", err)
	}
	if pass.ForNotice {
		s.noteWithheld(pass.Withheld(&work.progress))
	}
	s.planNextPass(&pass, began, isPutOff)
}

// planNextPass follows a pass that began at a monotonic time.
func (s *step) planNextPass(pass *rules.EarlyPass, began time.Duration, isPutOff bool) {
	work, now := &s.work.early, s.cfg.Clock.Mono()
	work.limitDue = pass.NextDue(s.outlook.Limit)
	if isPutOff {
		work.limitDue = min(work.limitDue, s.outlook.Limit+putOffFor.Milliseconds())
	} else if due := work.progress.Unconfirmed(); due != 0 {
		work.limitDue = min(work.limitDue, max(s.confirmedAt(due), s.outlook.Limit))
	}
	work.unseenDue = pass.NextDue(s.outlook.Unseen)
	if work.restedAt = now; !s.metOutOfReach { // The next pass will not wait for that.
		work.restedAt += earlyRest * (now - began - s.askedForGaps)
	}
	work.retryAt, work.asleep = 0, false
	if work.progress.Waiting() && !isPutOff {
		work.retryAt = max(now+earlyRetry, work.restedAt)
	}
}

// QueryRange implements rules.Store.
func (s *step) QueryRange(ctx context.Context, q rules.RangeQuery) (promql.Matrix, []query.LaggingSeries, error) {
	if costly := s.work.costly[q.Expr.String()]; costly != nil && costly.err != nil {
		return nil, nil, errors.Join(query.ErrTooCostly, costly.err)
	}
	if s.stillAwaits(q.Expr) {
		return nil, nil, errAwaitsRestore{}
	}
	if q.Outlook.AsksForLagging() && s.isOutOfReach(q.Expr) {
		return nil, nil, waitf(WaitQuery, "%v", rules.ErrUnreadable)
	}
	purpose := "early pass of "
	if q.Confirms != "" {
		purpose = "confirmation of " + q.Confirms + " by "
	}
	options, err := s.options(ctx, purpose+q.Expr.String(), q.Outlook)
	if err != nil {
		return nil, nil, err
	}
	if !q.Outlook.AsksForLagging() {
		defer func(began time.Duration) { s.askedForGaps += s.cfg.Clock.Mono() - began }(s.cfg.Clock.Mono())
	}
	options.CompleteBeyond = q.CompleteBeyond
	if q.Outlook.AsksForOverdue() {
		s.metrics.gapChecks.Inc()
	} else {
		s.metrics.earlyEvaluations.Inc()
	}
	first, last, step := time.UnixMilli(q.First), time.UnixMilli(q.Last), time.Duration(q.Step)*time.Millisecond
	answer, err := s.cfg.Engine.EvaluateRange(ctx, s.tenantID, q.Expr, first, last, step, options)
	if err != nil {
		return nil, nil, err
	}
	if len(answer.Unreadable) > 0 && q.Outlook.AsksForOverdue() {
		return nil, nil, rules.ErrUnreadable
	}
	if len(answer.Unreadable) > 0 && q.Outlook.AsksForLagging() {
		s.noteOutOfReach(q.Expr)
	}
	if !answer.Complete {
		return nil, nil, waitf(WaitQuery, "the answer lacks partitions %v", answer.Missing)
	}
	if q.Outlook.AsksForOverdue() {
		s.view = nil // The next query must see each point that this one has.
	}
	s.noteRecovery(answer)
	if awaitsRestore(q.Expr, answer) {
		return nil, nil, errAwaitsRestore{}
	}
	matrix, ok := answer.Value.(promql.Matrix)
	if !ok {
		return nil, nil, fmt.Errorf("a range query gave a %s", answer.Value.Type())
	}
	return matrix, answer.Lagging, nil
}
