package heartbeat

import (
	"context"
	"errors"
	"sync/atomic"
)

// maxExplanationsWaiting is about what a core gets through while a caller waits.
const maxExplanationsWaiting = 2048

var errTooManyExplanations = errors.New("this node has too many watermarks to explain; ask again")

// explainTurns lets one call at a time look at a partition. The zero value is not usable.
type explainTurns struct {
	place   chan struct{}
	waiting atomic.Int64
}

// take runs f in its turn, unless too many wait or the caller goes away.
func (t *explainTurns) take(ctx context.Context, f func()) error {
	defer t.waiting.Add(-1)
	if t.waiting.Add(1) > maxExplanationsWaiting {
		return errTooManyExplanations
	}
	select {
	case t.place <- struct{}{}:
		defer func() { <-t.place }()
		f()
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
