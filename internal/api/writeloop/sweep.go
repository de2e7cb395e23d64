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
	// reviewsPerTimeout is how often in the idle timeout parked connections are checked against it.
	reviewsPerTimeout = 16
	// askEvery is how often a sweeper that has nothing to do asks its Pace.
	askEvery = 250 * time.Millisecond
	// busyPause is how long the sweeper pauses if it lacks room, or on a calm node if a connection that is being served has more to read.
	busyPause = 2 * time.Millisecond
	// forcedPause lies between the sweeps that only AlwaysSweep asks for.
	forcedPause = 5 * time.Millisecond
	// A crowded node parks a connection once it has brought writesToPark small writes in a row. Moving its socket takes five
	// system calls. A query would wait for the sweep too, so a connection that has brought one, as a proxy's does, needs more.
	writesToPark, mixedWritesToPark = 2, 64
	// linger is how long any other agent's connection keeps its goroutine and buffers after an answer, if the node has
	// manyLoops or more. The memory of fewer is not worth the system calls.
	linger, manyLoops = time.Second, 1000
)

// A Pace says for how long requests may now lie unread, or reports false if each is to be read as it comes.
type Pace func() (wait time.Duration, crowded bool)

// A sweeper watches the parked connections. It serves them if the node is crowded, and otherwise wakes them.
type sweeper struct {
	set     *conntrack.QuietSet
	ready   []conntrack.Member
	crowded atomic.Bool
}

// Sweep serves small writes in batches, whenever pace allows it, until ctx ends. The server must be serving a
// conntrack.Listener, and hurry is that listener's Hurry. One call may run at a time, and no connection is parked without one.
func (s *Server) Sweep(ctx context.Context, pace Pace, hurry <-chan struct{}) error {
	set, err := conntrack.NewQuietSet()
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	} else if err != nil {
		return err
	}
	w := &sweeper{set: set}
	defer set.Close()
	defer s.unparkAll()
	defer s.sweeper.Store(nil)
	s.sweeper.Store(w)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for reviewed := s.now(); ctx.Err() == nil; {
		tookAll, hadRoom := w.sweep()
		// A connection for which there was no room is not idle.
		if now := s.now(); hadRoom && now-reviewed >= s.IdleTimeout/reviewsPerTimeout {
			reviewed = now
			s.closeParked(now - s.IdleTimeout)
		}
		wait, crowded := pace()
		if s.AlwaysSweep && !crowded {
			wait, crowded = forcedPause, true
		}
		if w.crowded.Store(crowded); !crowded && tookAll {
			set.Await(ctx, askEvery)
			continue
		} else if !crowded || !hadRoom {
			wait = busyPause
		}
		timer.Reset(wait)
		select {
		case <-timer.C:
		case <-hurry:
		case <-ctx.Done():
		}
	}
	return nil
}

// sweep sees to the parked connections that have something to read, as far as there is room. It reports whether it took all
// in its set that have.
func (w *sweeper) sweep() (tookAll, hadRoom bool) {
	if w.ready = w.set.Readable(w.ready[:0]); len(w.ready) == 0 {
		return true, true
	}
	var c convoy.Convoy
	room, taken := w.set.Room(), 0
	for _, m := range w.ready {
		l := m.(*loop)
		if taken == room || !l.state.CompareAndSwap(parked, serving) {
			continue
		}
		taken++
		if conntrack.Rouse(l.conn.Conn); w.crowded.Load() {
			l.stage = (*loop).read
			c.Add(l)
		} else {
			l.wake()
		}
	}
	clear(w.ready)
	c.Start()
	tookAll = taken == len(w.ready)
	return tookAll, tookAll || taken < room
}

// closeParked closes the parked connections that have had no answer since some time.
func (s *Server) closeParked(since time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for l := range s.loops {
		if time.Duration(l.answered.Load()) <= since {
			l.Closed()
		}
	}
}

func (s *Server) unparkAll() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for l := range s.loops {
		if l.state.CompareAndSwap(parked, serving) {
			l.wake()
		}
	}
}

// wake gives the loop a goroutine, and is the caller's last use of it.
func (l *loop) wake() {
	conntrack.LeaveSet(l.conn.Conn)
	go l.attend(nil)
}

func (l *loop) isToBeSwept() bool {
	w := l.server.sweeper.Load()
	return w != nil && l.untilParked == 0 && w.crowded.Load()
}

// park leaves the next request to the sweeper, or reports false. Once it has succeeded, the loop is no longer the caller's.
func (l *loop) park() bool {
	s := l.server
	w := s.sweeper.Load()
	if w == nil || !l.hasNothingIn(conntrack.ToBuffers) || w.set.Add(l.conn.Conn, l) != nil {
		return false
	}
	l.returnDesk()
	if !l.state.CompareAndSwap(serving, parked) {
		l.borrowDesk()
		return false
	}
	// Whoever has ended the sweeps, the server or the connection meanwhile may have missed this loop.
	if (s.sweeper.Load() != w || s.stopping.Load() || l.ctx.Err() != nil) && l.state.CompareAndSwap(parked, serving) {
		conntrack.LeaveSet(l.conn.Conn)
		l.borrowDesk()
		return false
	}
	return true
}

// hasNothingIn reports whether a read of the given reach finds neither bytes nor the end of the connection.
func (l *loop) hasNothingIn(reach conntrack.Reach) bool {
	if l.reader.Buffered() > 0 {
		return false
	}
	conntrack.SetReach(l.conn.Conn, reach)
	_, err := l.reader.Peek(1)
	conntrack.SetReach(l.conn.Conn, conntrack.ToClient)
	return errors.Is(err, os.ErrDeadlineExceeded)
}

// endSwept parks the connection again, or leaves it to a goroutine.
func (l *loop) endSwept() {
	if !l.usable {
		go l.end()
	} else if !l.isToBeSwept() || !l.park() {
		l.wake()
	}
}

// Closed implements conntrack.Member. It ends the loop if that is parked.
func (l *loop) Closed() {
	if l.state.CompareAndSwap(parked, closed) {
		go l.end()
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
