// Package clock hands time to the rest of Tidemark, so that tests and fault
// injection can replace it.
//
// The two readings are kept apart on purpose. Wall time is compared with the
// timestamps of points and may jump; every timeout and rate uses monotonic time.
package clock

import (
	"context"
	"time"
)

// Clock tells wall and monotonic time.
type Clock interface {
	// Now is the wall time. It may be stepped in either direction.
	Now() time.Time
	// Mono is the time since an arbitrary origin. It never goes back.
	Mono() time.Duration
}

// System returns the machine's clock.
func System() Clock { return system{origin: time.Now()} }

type system struct{ origin time.Time }

func (system) Now() time.Time        { return time.Now().Round(0) }
func (s system) Mono() time.Duration { return time.Since(s.origin) }

// Sleep waits for d, and reports false if ctx ends first.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// Poll is Sleep for a loop that looks at something every so often. It waits until the next multiple of that interval,
// so that such loops wake an idle process together: waking it costs more than most of them do.
func Poll(ctx context.Context, every time.Duration) bool {
	now := time.Now()
	return Sleep(ctx, every-now.Sub(now.Truncate(every)))
}
