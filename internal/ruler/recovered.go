package ruler

import (
	"context"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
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
	recovery := rulestate.Recover{Group: s.lane, At: until, From: state.Next}
	return append([]rulestate.Op{recovery}, ops...)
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
