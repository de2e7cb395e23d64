package scheduler

import (
	"context"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
)

// RunWhole runs background work that cannot pause, such as parsing a rule group, in one turn. That is the turn of a large job,
// for which no small query waits, and the tenant is charged for all that it takes. It fails only if the context ends.
func (s *Scheduler) RunWhole(ctx context.Context, tenant string, work func()) error {
	const largeJob = 8 // turns
	// Pieces that are runnable together would each find the turn free, and run one after another with nothing between.
	place, err := s.whole.Acquire(ctx, Claim{Flow: Flow{Tenant: tenant}})
	if err != nil {
		return err
	}
	s.machine.StandBack()
	place.Release()

	job := s.NewJob(tenant, true)
	job.Expect(largeJob)
	turn, err := job.Begin(ctx)
	defer turn.End()
	if err == nil {
		work()
	}
	return err
}

// RunCatchUp runs a piece of work of the class CatchUp when there is a place for it, or at once if the context ends.
func (s *Scheduler) RunCatchUp(ctx context.Context, work func()) {
	permit, err := s.starts[CatchUp].Acquire(ctx, Claim{})
	if err != nil {
		work()
		return
	}
	defer permit.Release()
	began, stopwatch := s.clock.Mono(), s.machine.Stopwatch()
	work()
	// Such work never waits for anything else, so a window of less than one processor has to be kept by resting.
	due := began + time.Duration(float64(stopwatch())/s.window(CatchUp, 2))
	if rest := due - s.clock.Mono(); rest > 0 {
		clock.Sleep(ctx, rest)
	}
}
