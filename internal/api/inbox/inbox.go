// Package inbox knows when a node has seen every request that has reached its machine.
//
// A heartbeat vouches for the time before it. On a node that is short of processor
// time, a request of that time may still be in the kernel's accept queue, in a
// socket, or in a goroutine that has read it and waits for its turn to run.
// CatchUp waits for all three.
//
// Invariants:
//   - A connection is marked before it takes bytes from the kernel, and cleared only
//     when it comes back for more and finds none, or its request is reported as Seen.
//   - CatchUp waits for the node alone. No client can prolong it, by sending
//     slowly, without pause, or without reading its answers.
//   - A connection carries one request at a time. The server must not speak HTTP/2.
package inbox

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborlight/tidemark/internal/clock"
)

const (
	firstPause, longestPause = 250 * time.Microsecond, 20 * time.Millisecond
	// pollAtOnce is within every system's limit.
	pollAtOnce = 1024
)

// An Inbox is a listener that keeps track of what its connections have yet to read.
type Inbox struct {
	*net.TCPListener
	fd int32
	// round counts the calls of CatchUp, and emptied is the last in which the accept queue was found empty.
	round, emptied atomic.Uint64
	closed         atomic.Bool

	mu    sync.Mutex
	conns map[*conn]struct{}
}

// Listen opens a TCP port.
func Listen(address string) (*Inbox, error) {
	l, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	in := &Inbox{TCPListener: l.(*net.TCPListener), conns: map[*conn]struct{}{}}
	_, in.fd = descriptor(in.TCPListener)
	return in, nil
}

// Accept must have one caller at a time.
func (in *Inbox) Accept() (net.Conn, error) {
	for {
		if round := in.round.Load(); in.emptied.Load() < round {
			if queue := []unix.PollFd{{Fd: in.fd, Events: unix.POLLIN}}; poll(queue) && queue[0].Revents == 0 {
				in.emptied.Store(round)
			}
		}
		tcp, err := in.AcceptTCP()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			_ = in.SetDeadline(time.Time{}) // If it is closed, the next call says so.
			continue
		}
		if err != nil {
			return nil, err
		}
		c := newConn(in, tcp)
		in.mu.Lock()
		in.conns[c] = struct{}{}
		in.mu.Unlock()
		return c, nil
	}
}

// Close stops listening. Open connections are still kept track of.
func (in *Inbox) Close() error {
	in.closed.Store(true)
	return in.TCPListener.Close()
}

// CatchUp waits until every request whose headers had reached the machine at the
// time of the call has been Seen or answered. It reports false if ctx ends first.
func (in *Inbox) CatchUp(ctx context.Context) bool {
	round, pause := in.round.Add(1), firstPause
	wait := func() bool {
		pause = min(2*pause, longestPause)
		return clock.Sleep(ctx, pause)
	}
	for in.emptied.Load() < round && !in.closed.Load() {
		_ = in.SetDeadline(time.Unix(1, 0)) // Wakes Accept, which alone can tell that it has nothing in hand.
		if !wait() {
			return false
		}
	}
	in.mu.Lock()
	conns := slices.AppendSeq(make([]*conn, 0, len(in.conns)), maps.Keys(in.conns))
	in.mu.Unlock()
	for {
		if conns = behind(conns, round); len(conns) == 0 {
			return true
		}
		if !wait() {
			return false
		}
	}
}

// behind keeps the connections that may have an unseen request from before a round.
// The kernel is asked first: bytes that have left it by then have marked their connection.
func behind(conns []*conn, round uint64) []*conn {
	kept, fds := conns[:0], make([]unix.PollFd, 0, min(len(conns), pollAtOnce))
	for some := range slices.Chunk(conns, pollAtOnce) {
		fds = fds[:0]
		for _, c := range some {
			fds = append(fds, unix.PollFd{Fd: c.fd, Events: unix.POLLIN | unix.POLLOUT})
		}
		polled := poll(fds)
		for i, c := range some {
			unread, clogged := fds[i].Revents&^unix.POLLOUT != 0, fds[i].Revents&unix.POLLOUT == 0
			if (!polled || !clogged && (unread || c.holding.Load())) && !c.caughtUp(round) {
				kept = append(kept, c)
			}
		}
	}
	return kept
}

func poll(fds []unix.PollFd) bool {
	_, err := unix.Poll(fds, 0)
	return err == nil
}

type key struct{}

// Equip prepares a server, whose Handler must be set, to serve an Inbox, with or without TLS.
func Equip(server *http.Server) {
	server.DisableGeneralOptionsHandler = true
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		if secure, ok := c.(interface{ NetConn() net.Conn }); ok {
			c = secure.NetConn()
		}
		return context.WithValue(ctx, key{}, c)
	}
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handler.ServeHTTP(w, r)
		if c, ok := r.Context().Value(key{}).(*conn); ok {
			c.cleared.Store(c.inbox.round.Load())
			c.attended.Store(false)
		}
	})
}

// Seen reports that heartbeats need not wait for the request whose context this is:
// it is no write, or is under a hold. A handler must call it before it waits for
// anything but the catalog's word on a write's token, which takes a second at most.
func Seen(ctx context.Context) {
	if c, ok := ctx.Value(key{}).(*conn); ok {
		c.attended.Store(true)
	}
}
