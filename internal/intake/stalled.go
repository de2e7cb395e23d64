package intake

import (
	"context"
	"time"

	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/scheduler"
)

// The scheduler lets about a second of a busy node's writes be under way. A write may wait eight seconds for a partition,
// so those of one slow leader would soon have every place, and shut out all others. So a write that is about to wait for a
// partition gives up its place, and waits in a room of its own. When that room fills, only such writes pay:
//   - One whose tenant's partitions have yet to record this intake's heartbeats waits unread, holding no memory.
//   - One for a partition that has lagged for longer than a failover takes is refused, before it is sent anywhere.
//
// A write of a surging tenant, or on an overloaded node, keeps its place. See journal/overloads-that-end.md.

// longestFailover is the lag up to which a write is worth its place even so.
const longestFailover = 3 * time.Second

// endedContext makes a wait return at once.
func endedContext() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}

// awaitUnread comes before a request's body is read.
func (in *Intake) awaitUnread(ctx context.Context, r *request) error {
	if !in.scheduler.ManyWritesAreStalled() {
		return nil
	}
	r.Task.StepAside()
	ctx, cancel := context.WithTimeout(ctx, scheduler.MaxWriteWait)
	defer cancel()
	if err := r.awaitHeartbeats(ctx); err != nil {
		return limits.Refuse(limits.Unavailable, time.Second, "%v", err)
	}
	return nil
}

// awaitAside is awaitHeartbeats for a request that has a place among the writes under way.
func (in *Intake) awaitAside(ctx context.Context, j *job, r *request) error {
	if r.awaitHeartbeats(in.ended) == nil {
		return nil
	}
	in.scheduler.StallWrite(&j.permit)
	return r.awaitHeartbeats(ctx)
}

func (s *shedder) stall(lag time.Duration) error {
	if turns := s.intake.scheduler; turns.MustKeepPlace(s.job.permit) || turns.StallWrite(&s.job.permit) || lag < longestFailover {
		return nil
	}
	return limits.Refuse(limits.Unavailable, time.Second,
		"one of this request's partitions has stored nothing for %v, and too many writes wait for it already", lag.Round(time.Second))
}
