package deletion

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// putTimeout keeps a bucket that is down from holding up a deletion. A leader makes up for the write later.
	putTimeout = 2 * time.Second
	// maxPuts bounds the threads that a folder which hangs can tie up.
	maxPuts = 16
)

// errands makes one kind of write to the bucket, for which a deletion waits only briefly.
type errands struct {
	// running has an element for each write that is on its way.
	running chan struct{}
	// bucketHangs says that a write has taken too long, and that none has arrived since.
	bucketHangs atomic.Bool
}

func newErrands() *errands { return &errands{running: make(chan struct{}, maxPuts)} }

// run does not rely on the bucket to give up in time, since nothing can interrupt a folder whose mount hangs. Once it
// has waited in vain, it waits no more until a write has arrived, or a tenant's deletions would queue up.
func (e *errands) run(ctx context.Context, write func(context.Context) error) {
	hangs := e.bucketHangs.Load()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), putTimeout)
	go func() {
		defer cancel()
		select {
		case e.running <- struct{}{}:
			if write(ctx) == nil {
				e.bucketHangs.Store(false)
			}
			<-e.running
		case <-ctx.Done():
		}
	}()
	if hangs {
		return
	}
	if <-ctx.Done(); ctx.Err() == context.DeadlineExceeded {
		e.bucketHangs.Store(true)
	}
}
