package ruler

import (
	"context"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/rules"
)

// After a recovery, the rule state holds the pages of the spells that began before it. This file tells each lane of the
// recovery, and releases the pages that still fire once the lane has caught up. Package notify reports the others.

const (
	// A spell is also held if it begins in the first windows after a recovery, up to longestDoubt. A count over the
	// lost time is too low only once a series has its first new point.
	doubtedWindows = 2
	longestDoubt   = time.Minute
	// recoverySettles is how far beyond that a lane must be, so that the senders' first points have ended the absences.
	recoverySettles = 30 * time.Second
	// longestHeld bounds that wait for a lane that never catches up, or whose tenant waits for late data.
	longestHeld = 10 * time.Minute
)

// noteRecovery learns of a recovery from an answer. No window can read a hole without that.
func (s *step) noteRecovery(answer *query.Answer) {
	if answer != nil {
		s.work.recoveredAt = max(s.work.recoveredAt, answer.LatestRecovery)
	}
}

// doubtedUntil returns the last window in which the latest recovery may make any spell begin, or 0.
func (s *step) doubtedUntil() int64 {
	at := max(s.work.recoveredAt, s.owner.RecoveredAt())
	if at == 0 || s.hasWrongDate(at) {
		return 0
	}
	return at + min(doubtedWindows*s.work.group.Interval, longestDoubt).Milliseconds()
}

// withRecovery returns the operations that commit a result. If a recovery is news to the lane, that comes first.
func (s *step) withRecovery(ops ...rulestate.Op) []rulestate.Op {
	until, state := s.doubtedUntil(), s.state()
	if state == nil || until <= state.DoubtedUntil || until < state.Next {
		return ops
	}
	return append([]rulestate.Op{rulestate.Recover{Group: s.lane, At: until}}, ops...)
}

// hasWrongDate reports whether a recovery lies in the future. It must not hold every page until then.
func (s *step) hasWrongDate(recoveredAt int64) bool {
	return recoveredAt > s.Now()+farAhead.Milliseconds()
}

// releaseHeld follows each step. It releases the lane's held pages that fire as far as anything can tell by now.
func (s *step) releaseHeld(ctx context.Context) error {
	state := s.state()
	if state == nil || state.DoubtedUntil == 0 {
		return nil
	}
	settled := state.DoubtedUntil + recoverySettles.Milliseconds()
	overdue := state.DoubtedUntil + longestHeld.Milliseconds()
	// An early pass has ended the spells that it could, as far as it has reached.
	reachedEarly := s.work.early.limitDue
	atRest := s.stalled || s.due(state) >= s.outlook.Tenant
	caughtUp := atRest && (state.Next > settled || reachedEarly > overdue)

	ofWindows, pages := s.owner.Rules().HeldPages(state)
	if caughtUp || state.Next > overdue || s.hasWrongDate(state.DoubtedUntil) {
		pages = append(pages, ofWindows...)
	} else if reachedEarly <= settled {
		return nil
	}
	if len(pages) == 0 {
		return nil
	}
	slices.Sort(pages)
	return s.commit(ctx, rulestate.Release{Tenant: s.tenantID, Pages: pages})
}

// errAwaitsRestore is the debt of a recording rule that reads the time of an open recovery. What it recorded without the lost
// points would keep out the right values, which a restore or a later evaluation brings.
type errAwaitsRestore struct{}

func (errAwaitsRestore) Is(target error) bool { return target == rules.ErrLost }
func (errAwaitsRestore) Error() string {
	return "it reads the time of a recovery, of which a restore may still bring points; an administrator ends that wait by setting loss_accepted_until"
}

func awaitsRestore(expr *query.Prepared, answer *query.Answer) bool {
	return answer != nil && answer.AwaitsRestore && expr.IsRecorded()
}

// askAgainAfter is how soon a rule that awaits a restore is evaluated again although nobody has accepted a loss. The loss may have expired.
const askAgainAfter = 5 * time.Minute

// awaiting has the expressions of a lane that were found to await a restore. All of a cluster's recording rules may, for
// hours, and each try would read up to maxBatchWindows windows for nothing.
type awaiting struct {
	exprs map[*query.Prepared]bool
	// acceptedUntil is the tenant's loss_accepted_until at that time.
	acceptedUntil int64
	askAt         time.Duration
}

func (s *step) stillAwaits(expr *query.Prepared) bool {
	a := &s.work.awaiting
	if a.exprs != nil && (a.acceptedUntil != s.tenant.Settings.LossAcceptedUntil || s.cfg.Clock.Mono() >= a.askAt) {
		a.exprs = nil
	}
	return a.exprs[expr]
}

// await returns the error of a rule that awaits a restore.
func (s *step) await(expr *query.Prepared) error {
	if a := &s.work.awaiting; a.exprs == nil {
		*a = awaiting{map[*query.Prepared]bool{}, s.tenant.Settings.LossAcceptedUntil, s.cfg.Clock.Mono() + askAgainAfter}
	}
	s.work.awaiting.exprs[expr], s.stalled = true, true
	return errAwaitsRestore{}
}
