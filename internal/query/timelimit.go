package query

import (
	"context"
	"errors"
	"time"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/tenant"
)

// reshardedLimit is how many times max_query_seconds a query may take in all, with the work that a resharding adds.
const reshardedLimit = 16

type timeLimit struct {
	name  string
	limit time.Duration
}

func (t timeLimit) Unwrap() error { return ErrLimit }

func (t timeLimit) Error() string {
	return budget.Exceeded(t.name, "it ran for more than %v; select fewer series, or use a shorter range", t.limit).Error()
}

// limitTime returns a context that ends when the read has had its time.
//
// A resharding is not the tenant's doing, so max_query_seconds applies to the work that the query would have without it.
// That includes reading every point once, which bounds the rest. The client's own timeout applies to all the time.
func (r *read) limitTime(ctx context.Context, s tenant.Settings) (context.Context, context.CancelFunc) {
	own := timeLimit{"max_query_seconds", s.QueryTimeout()}
	if r.options.Background {
		r.maxWork = own.limit
		return context.WithTimeoutCause(ctx, own.limit+backgroundWaitLimit, failure{ErrUnavailable, errors.New("the query waited too long for busy nodes")})
	}
	total := own
	if r.tenant != nil && !r.tenant.Layout.Fixed() {
		total.limit = max(own.limit, own.limit*reshardedLimit)
	}
	if requested := r.options.Timeout; requested > 0 && (total.limit == 0 || requested < total.limit) {
		total = timeLimit{"timeout", requested}
	}
	if total.limit == 0 {
		return context.WithCancel(ctx)
	}
	spent := r.elapsed() + r.options.spent
	ctx, cancel := context.WithTimeoutCause(ctx, total.limit-spent, total)
	if own.limit == 0 || total.limit <= own.limit {
		return ctx, cancel
	}
	ctx, stop := context.WithCancelCause(ctx)
	left := own.limit - spent
	r.timer = &workTimer{clock: r.cfg.Clock, due: r.cfg.Clock.Mono() + left, timer: time.AfterFunc(left, func() { stop(own) })}
	return ctx, func() {
		r.timer.timer.Stop()
		cancel()
	}
}

// A workTimer ends a query that has taken too long, and can be paused. A nil one does nothing.
type workTimer struct {
	clock clock.Clock
	timer *time.Timer
	due   time.Duration // by the monotonic clock
}

// pause stops the timer until the function that it returns is called. Pauses may be nested.
func (w *workTimer) pause() (resume func()) {
	if w == nil || !w.timer.Stop() {
		return func() {}
	}
	left := w.due - w.clock.Mono()
	return func() {
		w.due = w.clock.Mono() + left
		w.timer.Reset(left)
	}
}
