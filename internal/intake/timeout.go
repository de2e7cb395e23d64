package intake

import (
	"context"
	"sync"
	"time"
)

// A lazyTimeout is context.WithTimeout for work that seldom selects on its context. The timer, and the link from the
// parent, are made only once Done is called.
type lazyTimeout struct {
	deadline time.Time

	mu sync.Mutex
	// ctx is the parent, until cancel is set.
	ctx      context.Context
	cancel   context.CancelFunc
	released bool
}

// start is called once. The context must then be released.
func (c *lazyTimeout) start(parent context.Context, timeout time.Duration) {
	c.ctx, c.deadline = parent, time.Now().Add(timeout)
}

// current returns the parent, or the real context if that has been needed.
func (c *lazyTimeout) current(needed bool) context.Context {
	c.mu.Lock()
	defer c.mu.Unlock()
	if (needed || c.released) && c.cancel == nil {
		c.ctx, c.cancel = context.WithDeadline(c.ctx, c.deadline)
		if c.released {
			c.cancel()
		}
	}
	return c.ctx
}

func (c *lazyTimeout) Deadline() (time.Time, bool) { return c.current(true).Deadline() }
func (c *lazyTimeout) Done() <-chan struct{}       { return c.current(true).Done() }
func (c *lazyTimeout) Err() error                  { return c.current(time.Until(c.deadline) <= 0).Err() }
func (c *lazyTimeout) Value(key any) any           { return c.current(false).Value(key) }

func (c *lazyTimeout) release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.released = true; c.cancel != nil {
		c.cancel()
	}
}

// A storing is the context in which one part of a request is stored, and the forwarder's way to ask after its sender.
type storing struct {
	lazyTimeout
	// cancelIfGone and reached are the request's.
	cancelIfGone func(context.Context)
	reached      time.Duration
}

// HasGivenUp implements forward.Sender.
func (s *storing) HasGivenUp() bool {
	if s.cancelIfGone != nil {
		s.cancelIfGone(s)
	}
	return s.Err() != nil
}

// Reached implements forward.Sender.
func (s *storing) Reached() time.Duration { return s.reached }
