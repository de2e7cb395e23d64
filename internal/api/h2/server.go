// Package h2 serves HTTP/2 requests whose answers are short, as gRPC's unary calls are, at less cost than net/http does.
//
// net/http passes each frame between four goroutines, and sends an answer in several writes. That costs more than an agent's
// points do. Here a connection's reader acts on its frames itself, and a handler's goroutine sends its whole answer in one write.
// Frames and HPACK are golang.org/x/net's. What is left is the state of streams, and flow control.
//
// Invariants:
//   - A handler is called for a request at most once, and for none above the stream that a GOAWAY has named.
//   - A connection has mostHandlers goroutines at most, whatever its client sends or resets. Each stream holds a window of
//     its body at most, and the Tracker is told of those bytes.
//   - The reader waits only for the client, and for Tracker.Begin. No handler can hold up another's frames.
//   - Requests that arrived before their client hung up still reach the handler, though nothing can be sent any more.
//   - A body that is cut short ends with an error that is neither io.EOF nor io.ErrUnexpectedEOF, and so does its context.
package h2

import (
	"context"
	"errors"
	"log"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
)

// A Server serves connections that speak HTTP/2 from their first byte. All its fields must be set.
type Server struct {
	// Handler gets an http.ResponseWriter that keeps all until it returns. A header with http.TrailerPrefix is a trailer, and
	// "Connection: close" ends the connection once its requests have their answers.
	Handler http.Handler
	// PrefaceTimeout is for the client's first bytes, and TLS. ReadTimeout is for a body, from its headers on.
	PrefaceTimeout, ReadTimeout, WriteTimeout time.Duration
	// IdleTimeout counts from the headers of a connection's last request.
	IdleTimeout time.Duration
	ErrorLog    *log.Logger

	mu       sync.Mutex
	stopping bool
	listener net.Listener
	conns    map[*conn]struct{}
}

// A Tracker follows one connection. Only the connection's reader calls it, but for Buffered.
type Tracker interface {
	// Established follows the client's preface.
	Established()
	// Begin precedes the goroutine of a request, and no further frame is read while it waits. It returns the request's context,
	// which must descend from ctx, and a function that is called when the handler has returned.
	Begin(ctx context.Context, w http.ResponseWriter, r *http.Request) (_ context.Context, end func())
	// Buffered says by how many bytes the bodies that wait for their handlers have grown or shrunk. It must not wait for the connection.
	Buffered(change int)
	// BeforeClosing follows the last read.
	BeforeClosing()
}

// Serve serves until the listener is closed. open returns the plain text of each connection, and a context that ends with it.
func (s *Server) Serve(listener net.Listener, open func(net.Conn) (net.Conn, context.Context, Tracker)) error {
	const pauseAfterError = 100 * time.Millisecond
	s.mu.Lock()
	s.listener, s.conns = listener, map[*conn]struct{}{}
	if s.stopping {
		_ = listener.Close()
	}
	s.mu.Unlock()
	for {
		accepted, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return err
		} else if err != nil { // The process may be out of descriptors.
			s.ErrorLog.Printf("h2: %v", err)
			time.Sleep(pauseAfterError)
			continue
		}
		plain, ctx, tracker := open(accepted)
		c := newConn(ctx, s, accepted, plain, tracker)
		s.mu.Lock()
		s.conns[c] = struct{}{}
		if s.stopping {
			_ = accepted.Close()
		}
		s.mu.Unlock()
		go c.serve()
	}
}

func (s *Server) forget(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.conns, c)
}

// Shutdown closes the listener, sends all clients away, and waits until their requests have had their answers or ctx ends.
func (s *Server) Shutdown(ctx context.Context) error {
	const pause = 5 * time.Millisecond
	s.stop(func(c *conn) { go c.goAway() }) // It may wait for the client.
	for s.stop(func(*conn) {}) > 0 {
		if !clock.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
	return nil
}

// Close closes the listener and all connections.
func (s *Server) Close() { s.stop(func(c *conn) { go c.raw.Close() }) }

// stop closes the listener, calls end for each connection, and returns their number.
func (s *Server) stop(end func(*conn)) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.stopping && s.listener != nil {
		_ = s.listener.Close()
	}
	s.stopping = true
	for c := range s.conns {
		end(c)
	}
	return len(s.conns)
}
