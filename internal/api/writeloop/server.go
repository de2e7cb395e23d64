// Package writeloop serves the small writes that follow each other on one connection, at less cost than net/http does.
//
// For each request, net/http starts a goroutine that watches for the client to hang up, and stops it again. Waking a
// thread for that costs more than decoding an agent's points. So a [Server] takes a connection over from net/http when
// it brings a small write, and serves that write and the next ones on the connection's own goroutine. As soon as
// anything else arrives, it gives the connection back.
//
// On a crowded node even one wake-up for each request is most of its cost, and the request then only waits for the next
// flush. There a connection is parked between its writes, in a conntrack.QuietSet. [Server.Sweep] looks at that
// some times for each flush, and serves all that has come as one convoy. Its plain writes go to the [Lane] in place of
// the handler, one stage at a time, and have no http.Request, no timer, and no stack while they wait for the flush.
//
// A parked connection has no goroutine and no buffer, so a node that is not crowded parks its idle connections too. It
// gives each a goroutine again as soon as anything arrives and the budget of connections has room.
//
// Invariants:
//   - A connection is parked only while none of its next request has left the kernel, where conntrack's CatchUp sees it.
//   - One party uses a loop at a time: a goroutine, the sweeper while it is parked, or the task that a sweep started.
//   - Only net/http ever calls a request malformed. Whatever is not plainly a small write reaches it untouched.
//   - The handler or the lane, and the ConnState hook, are called for each request, just as net/http would call them.
//   - An idle connection keeps a few kilobytes of its requests' headers at most, and a parked one none, since conntrack
//     charges each a fixed amount.
//   - A write's context does not end when its client hangs up after the body. Its handler must ask: see
//     conntrack.CancelIfGone.
package writeloop

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
)

// A Server is an http.Server for HTTP/1.1 that serves small writes itself.
type Server struct {
	*http.Server
	// Lane, if it is set before the first sweep, is offered each swept write.
	Lane Lane
	// AlwaysSweep, if it is set before the server serves, has it sweep under any load. It gains nothing, and delays the writes
	// of a calm node. It is for fault tests, whose load is too light to reach the lane: see journal/the-lane.md.
	AlwaysSweep bool

	handler   http.Handler
	isWrite   func(path string) bool
	stopping  atomic.Bool
	sweeper   atomic.Pointer[sweeper]
	began     time.Time
	manyLoops int
	linger    time.Duration
	desks     sync.Pool

	mu    sync.Mutex
	loops map[*loop]struct{}
}

// A history is what is known of a connection from one loop to the next.
type history struct {
	// ctx is the connection's context, in which historyKey finds the history.
	ctx context.Context
	// mixed says that it has brought something other than a write.
	mixed bool
}

type historyKey struct{}

func historyOf(ctx context.Context) *history { return ctx.Value(historyKey{}).(*history) }

// New wraps a server that has its handler, its hooks and all its timeouts, and has not begun to serve. A POST to a path
// for which isWrite is true must get a short answer, since that is sent only once the handler has returned.
func New(server *http.Server, isWrite func(path string) bool) *Server {
	s := &Server{Server: server, handler: server.Handler, isWrite: isWrite, began: time.Now(), linger: linger, manyLoops: manyLoops, loops: map[*loop]struct{}{}}
	server.Handler = http.HandlerFunc(s.serve)
	// The hooks must not notice that a connection has been away.
	connContext, connState := server.ConnContext, server.ConnState
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		if returned, ok := c.(*returnedConn); ok {
			return returned.ctx
		}
		h := new(history)
		h.ctx = context.WithValue(connContext(ctx, c), historyKey{}, h)
		return h.ctx
	}
	server.ConnState = func(c net.Conn, state http.ConnState) { connState(original(c), state) }
	return s
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request) {
	hijacker, ok := w.(http.Hijacker)
	if !ok || !s.isSmallWrite(r) {
		if ok && !s.isWrite(r.URL.Path) {
			historyOf(r.Context()).mixed = true
		}
		s.handler.ServeHTTP(w, r)
		return
	}
	// The loop is listed before net/http forgets the connection, so that Shutdown cannot miss it.
	l := &loop{server: s}
	s.mu.Lock()
	s.loops[l] = struct{}{}
	s.mu.Unlock()
	conn, buffers, err := hijacker.Hijack()
	if err != nil {
		l.cancel = func() {}
		l.forget()
		panic(http.ErrAbortHandler)
	}
	l.attend(l.takeOver(conn, buffers.Reader, r))
}

func (s *Server) hasManyLoops() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.loops) >= s.manyLoops
}

func (s *Server) now() time.Duration { return time.Since(s.began) }

// Shutdown closes the listeners and the idle connections, and waits until the others have had their answers or ctx ends.
func (s *Server) Shutdown(ctx context.Context) error {
	const pause = 5 * time.Millisecond
	s.stopping.Store(true)
	s.closeLoops(idle)
	if err := s.Server.Shutdown(ctx); err != nil {
		return err
	}
	for s.closeLoops(idle) > 0 {
		if !clock.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
	return nil
}

// Close closes the listeners and all connections.
func (s *Server) Close() error {
	s.stopping.Store(true)
	err := s.Server.Close()
	s.closeLoops(idle)
	s.closeLoops(serving)
	return err
}

// closeLoops closes the connections of the loops that are parked or in a state, and returns how many loops have yet to end.
func (s *Server) closeLoops(state int32) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	for l := range s.loops {
		if l.Closed(); l.state.CompareAndSwap(state, closed) {
			conn := l.conn.Conn
			// A task may be using the connection, and then nobody else may write to it, as TLS would in order to close.
			if secure, ok := conn.(*tls.Conn); ok && state == serving {
				conn = secure.NetConn()
			}
			go conn.Close() // With TLS, this may wait for the client.
		}
	}
	return len(s.loops)
}
