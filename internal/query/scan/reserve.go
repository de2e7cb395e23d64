package scan

import (
	"context"
	"errors"
	"time"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/scheduler"
)

// A Lane is one of a Reserve's two queues.
type Lane int

// A rule may work in the FastLane for FastLaneLimit, and in the SlowLane for as long as it needs.
const (
	FastLane Lane = iota + 1
	SlowLane

	FastLaneLimit = time.Second
)

// ErrTooSlow ends the work of a rule that has had its time in the fast lane.
var ErrTooSlow = errors.New("the rule needs the reserve for longer")

// A Reserve has memory for rules that found their tenant's share taken. It has two lanes, each for one rule at
// a time. A rule first tries the fast one, and starts again in the other if it has not finished within a second. So a
// quick rule never waits for another tenant's that runs until its max_query_seconds. Rules that were quick the last
// time go ahead of the rest, so they do not wait while many slow rules have a second each either.
type Reserve struct {
	memory     *budget.Pool
	fast, slow *scheduler.Queue
}

// NewReserve returns a Reserve that is free.
func NewReserve(s *scheduler.Scheduler, memory *budget.Pool) *Reserve {
	exclusive := scheduler.QueueConfig{Places: 1}
	return &Reserve{memory: memory, fast: s.NewQueue(exclusive), slow: s.NewQueue(exclusive)}
}

// Enter waits for a lane, which releasing the lease leaves. The work must then be done through the lane's Run.
func (r *Reserve) Enter(ctx context.Context, tenant string, wasQuick bool, lane Lane) (*budget.Lease, error) {
	queue := r.slow
	if lane == FastLane {
		queue = r.fast
	}
	permit, err := queue.Acquire(ctx, scheduler.Claim{Flow: scheduler.Flow{Tenant: tenant, Background: !wasQuick}})
	if err != nil {
		return nil, err
	}
	return r.memory.Reserve(permit.Release), nil
}

// Run calls work. In the fast lane its context ends after a second, and if work fails after that, the error is ErrTooSlow.
func (l Lane) Run(ctx context.Context, work func(context.Context) error) error {
	if l != FastLane {
		return work(ctx)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, FastLaneLimit, ErrTooSlow)
	defer cancel()
	err := work(ctx)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
