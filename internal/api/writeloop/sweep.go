package writeloop

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/api/conntrack"
	"github.com/harborlight/tidemark/internal/convoy"
)

const (
	// reviewEvery is how often parked connections are checked for having been closed, or idle for too long.
	reviewEvery = time.Second
	// askEvery is how often a sweeper that has nothing to do asks its Pace.
	askEvery = 250 * time.Millisecond
	// A connection is parked once it has brought writesToPark small writes in a row. Moving its socket takes four system
	// calls. A query would wait for the sweep too, so a connection that has brought one, as a proxy's does, needs more.
	writesToPark, mixedWritesToPark = 2, 64
)

// A Pace says for how long requests may now lie unread, or reports false if each is to be read as it comes.
type Pace func() (wait time.Duration, crowded bool)

// A sweeper serves the parked connections of a crowded node.
type sweeper struct {
	set   *conntrack.QuietSet
	ready []conntrack.Member
	// open says that connections may be parked.
	open atomic.Bool
}

// Sweep serves small writes in batches, whenever pace allows it, until ctx ends. The server must be serving a
// conntrack.Listener, and hurry is that listener's Hurry. One call may run at a time.
func (s *Server) Sweep(ctx context.Context, pace Pace, hurry <-chan struct{}) error {
	set, err := conntrack.NewQuietSet()
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	} else if err != nil {
		return err
	}
	w := &sweeper{set: set}
	defer set.Close()
	defer s.unparkAll(w)
	s.sweeper.Store(w)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for reviewed := time.Now(); ; {
		select {
		case <-timer.C:
		case <-hurry:
		case <-ctx.Done():
			return nil
		}
		w.sweep()
		wait, crowded := pace()
		if !crowded || s.stopping.Load() {
			s.unparkAll(w)
			timer.Reset(askEvery)
			continue
		}
		w.open.Store(true)
		timer.Reset(wait)
		if now := time.Now(); now.Sub(reviewed) >= reviewEvery {
			reviewed = now
			s.unpark(func(l *loop) bool { return l.ctx.Err() != nil || now.Sub(l.answered) >= s.IdleTimeout })
		}
	}
}

// sweep starts a task for each parked connection that has something to read.
func (w *sweeper) sweep() {
	var c convoy.Convoy
	w.ready = w.set.Readable(w.ready[:0])
	for _, m := range w.ready {
		if l := m.(*loop); l.state.CompareAndSwap(parked, serving) {
			l.stage = (*loop).read
			c.Add(l)
		}
	}
	clear(w.ready)
	c.Start()
}

func (s *Server) unparkAll(w *sweeper) {
	if w.open.Swap(false) {
		s.unpark(func(*loop) bool { return true })
	}
}

// unpark gives some of the parked connections back to their goroutines. Only the sweeper may call it, so that no task
// starts while chosen looks at a loop.
func (s *Server) unpark(chosen func(*loop) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for l := range s.loops {
		if l.state.Load() == parked && chosen(l) && l.state.CompareAndSwap(parked, serving) {
			l.unparked <- true
		}
	}
}

// park leaves the next request to the sweeper, or reports false. Once it has succeeded, the loop is no longer the caller's.
func (l *loop) park() bool {
	w := l.sweeper
	if l.untilParked > 0 || !w.open.Load() || l.ctx.Err() != nil {
		return false
	}
	if !l.hasNothingIn(conntrack.ToBuffers) || w.set.Add(l.accepted, l) != nil {
		return false
	}
	// The lock keeps unparkAll from missing this loop.
	l.server.mu.Lock()
	defer l.server.mu.Unlock()
	return w.open.Load() && l.state.CompareAndSwap(serving, parked)
}

// stayParked lets the sweeper serve the connection for as long as it can, and reports whether it may carry another request.
func (l *loop) stayParked() bool {
	if l.sweeper = l.server.sweeper.Load(); l.sweeper == nil {
		return true
	}
	defer l.sweeper.set.Remove(l.accepted)
	return !l.park() || <-l.unparked
}

// hasNothingIn reports whether a read of the given reach finds neither bytes nor the end of the connection.
func (l *loop) hasNothingIn(reach conntrack.Reach) bool {
	if l.buffers.Reader.Buffered() > 0 {
		return false
	}
	l.buffers.Reader.Reset(l.conn) // The reader that net/http gave it cancels the connection at any error.
	conntrack.SetReach(l.accepted, reach)
	_, err := l.buffers.Peek(1)
	conntrack.SetReach(l.accepted, conntrack.ToClient)
	return errors.Is(err, os.ErrDeadlineExceeded)
}

// endSwept parks the connection again, or gives it back to its goroutine.
func (l *loop) endSwept() {
	if usable := l.usable; !usable || !l.park() {
		l.unparked <- usable
	}
}

// BeforeWaiting implements conntrack.Member, so that a slow client delays nobody else.
func (l *loop) BeforeWaiting() { l.task.StepAside() }

type loopKey struct{}

// TaskOf returns the task in which the handler of a request runs, or nil if it runs in a goroutine.
func TaskOf(ctx context.Context) *convoy.Task {
	if l, ok := ctx.Value(loopKey{}).(*loop); ok {
		return l.task
	}
	return nil
}
