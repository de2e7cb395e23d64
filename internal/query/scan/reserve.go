package scan

import (
	"context"
	"errors"
	"time"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/scheduler"
)

// BriefStay is how long a rule may work in the brief place of a Reserve.
const BriefStay = time.Second

// ErrNotBrief ends the work of a rule that has had its time in the brief place of a Reserve.
var ErrNotBrief = errors.New("the rule needs the reserve for longer")

// A Reserve has memory for rules that were crowded out of their tenant's share. It has two places, each for one rule at
// a time. A rule first tries the brief one, and starts again in the other if it has not finished within a second. So a
// quick rule never waits for another tenant's that runs until its max_query_seconds. Rules that were quick the last
// time go ahead of the rest, so they do not wait while a crowd of slow rules has a second each either.
type Reserve struct {
	memory      *budget.Pool
	brief, long *scheduler.Queue
}

// NewReserve returns a Reserve that is free.
func NewReserve(s *scheduler.Scheduler, memory *budget.Pool) *Reserve {
	exclusive := scheduler.QueueConfig{Places: 1}
	return &Reserve{memory: memory, brief: s.NewQueue(exclusive), long: s.NewQueue(exclusive)}
}

// Enter waits for a place, which releasing the lease gives up. Work in the brief one must use the context of Briefly.
func (r *Reserve) Enter(ctx context.Context, tenant string, wasQuick, brief bool) (*budget.Lease, error) {
	queue := r.long
	if brief {
		queue = r.brief
	}
	permit, err := queue.Acquire(ctx, scheduler.Claim{Flow: scheduler.Flow{Tenant: tenant, Background: !wasQuick}})
	if err != nil {
		return nil, err
	}
	return r.memory.Reserve(permit.Release), nil
}

// Briefly calls work with a context that ends after a second. If work fails after that, the error is ErrNotBrief.
func Briefly(ctx context.Context, work func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, BriefStay, ErrNotBrief)
	defer cancel()
	err := work(ctx)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
