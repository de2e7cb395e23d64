package writeloop

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/api/conntrack"
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/convoy"
)

// The states of a loop. Its conn is set once it has left the first.
const (
	starting int32 = iota
	serving
	idle
	// parked is idle, but left to the sweeper.
	parked
	closed
)

// A loop serves the writes of one connection.
type loop struct {
	server  *Server
	state   atomic.Int32
	conn    net.Conn
	buffers *bufio.ReadWriter
	// accepted is conn as its listener gave it.
	accepted net.Conn
	ctx      context.Context
	// untilParked counts the small writes that it has yet to bring in a row. answered is when the last had its answer.
	untilParked int
	answered    time.Time

	// While the connection is with the sweeper, its goroutine waits to hear from unparked whether it is still usable.
	sweeper  *sweeper
	unparked chan bool
	// stage is the next of a swept request, and task is set while one runs. usable says that the connection may carry another.
	stage  stage
	task   *convoy.Task
	usable bool
	// write is set while the request is in the lane.
	write Write

	// These are used again for each request.
	request, blank *http.Request
	head           head
	body           body
	answer         answer
}

// run takes over a connection, from which net/http has read the head of a request and no more. It returns once it has
// closed the connection or given it back.
func (l *loop) run(conn net.Conn, buffers *bufio.ReadWriter, first *http.Request) {
	l.conn, l.buffers = conn, buffers
	l.accepted, l.unparked = original(conn), make(chan bool, 1)
	l.state.Store(serving)
	gaveBack := false
	defer func() {
		if !gaveBack {
			_ = conn.Close()
		}
	}()
	ctx, cancel := context.WithCancel(first.Context())
	defer cancel()
	l.body = body{from: buffers.Reader, broken: cancel, ended: func() { conntrack.Buffered(l.ctx, l.buffered) }}
	l.answer.header = http.Header{}
	l.ctx = conntrack.Shortcut(context.WithValue(ctx, loopKey{}, l))
	l.untilParked = writesToPark
	if historyOf(ctx).mixed {
		l.untilParked = mixedWritesToPark
	}
	l.blank = (&http.Request{RemoteAddr: first.RemoteAddr, TLS: first.TLS}).WithContext(l.ctx)
	l.request = first.WithContext(l.ctx)
	// net/http has no more use for the request, but keeps it until the loop ends, and its head may take megabytes.
	*first = http.Request{}
	for l.serve() && l.stayParked() && l.awaitRequest() {
		if !l.takeSmallWrite() {
			gaveBack = l.giveBack()
			return
		}
	}
}

// buffered returns how many bytes that no request has taken have left the kernel, at least.
func (l *loop) buffered() int {
	if _, secure := l.accepted.(*tls.Conn); secure {
		l.hasNothingIn(conntrack.ToBuffers) // TLS may have read a further record.
	}
	return l.buffers.Reader.Buffered()
}

// takeSmallWrite takes the next request's head from the buffer, or reports false and leaves it there.
func (l *loop) takeSmallWrite() bool {
	buffered, _ := l.buffers.Peek(l.buffers.Reader.Buffered())
	size, plain := l.head.parse(buffered, l.request)
	if !plain || !l.server.isSmallWrite(l.request) {
		return false
	}
	_, _ = l.buffers.Discard(size)
	l.server.ConnState(l.conn, http.StateActive)
	return true
}

// serve answers a request, and reports whether the connection may carry another.
func (l *loop) serve() bool {
	r := l.request
	r.Body = &l.body
	l.awaitBody(r.ContentLength)
	l.server.handler.ServeHTTP(&l.answer, r)
	usable := l.finish()
	if rest.IsBackfill(r) { // It waits for no flush, so a sweep would only slow it.
		l.untilParked = max(l.untilParked, writesToPark)
	}
	*r = *l.blank
	return usable
}

// awaitBody follows the taking of a request's head.
func (l *loop) awaitBody(length int64) {
	if l.body.left = length; int64(l.buffers.Reader.Buffered()) < length {
		_ = l.conn.SetReadDeadline(time.Now().Add(l.server.ReadTimeout)) // If it is closed, the read says so.
	}
}

// finish sends the answer, and reports whether the connection may carry another request.
func (l *loop) finish() bool {
	if l.body.err != nil || l.server.stopping.Load() {
		l.answer.header.Set("Connection", "close")
	}
	now := time.Now()
	l.answer.writeTo(l.buffers.Writer, now)
	_ = l.conn.SetWriteDeadline(now.Add(l.server.WriteTimeout))
	if l.buffers.Flush() != nil {
		return false
	}
	// Closing a connection with bytes unread would reset it, and the client might lose its answer.
	if l.body.left > 0 {
		_, _ = io.Copy(io.Discard, &l.body)
	}
	if l.body.err != nil || l.answer.header.Get("Connection") == "close" {
		return false
	}
	l.untilParked, l.answered = max(0, l.untilParked-1), now
	l.answer.reset()
	l.server.ConnState(l.conn, http.StateIdle)
	return true
}

// awaitRequest waits for the first bytes of the next request, and reports whether they have come.
func (l *loop) awaitRequest() bool {
	if !l.state.CompareAndSwap(serving, idle) || l.server.stopping.Load() {
		return false
	}
	_ = l.conn.SetReadDeadline(l.answered.Add(l.server.IdleTimeout))
	// Some clients send an empty line after a body, which RFC 9112 says to ignore.
	first, err := l.buffers.Peek(1)
	for err == nil && (first[0] == '\r' || first[0] == '\n') {
		_, _ = l.buffers.Discard(1)
		first, err = l.buffers.Peek(1)
	}
	return err == nil && l.state.CompareAndSwap(idle, serving)
}

// giveBack has net/http serve the connection from the unread bytes on. It reports false if the server has stopped.
func (l *loop) giveBack() bool {
	unread, _ := l.buffers.Peek(l.buffers.Reader.Buffered())
	returned := &returnedConn{Conn: l.conn, ctx: historyOf(l.ctx).ctx, unread: bytes.Clone(unread)}
	// A connection that goes to and fro must not gain a layer each time.
	if earlier, ok := l.conn.(*returnedConn); ok {
		returned.Conn = earlier.Conn
		returned.unread = append(returned.unread, earlier.unread...)
	}
	once := &onceListener{conn: returned, address: l.conn.LocalAddr()}
	_ = l.server.Serve(once) // It returns as soon as it has begun to serve the connection.
	return once.conn == nil
}

// A returnedConn is a connection that has been given back to net/http, with what had been read of its next request.
type returnedConn struct {
	net.Conn
	ctx    context.Context
	unread []byte
}

// original returns a connection as it was before it was ever given back.
func original(c net.Conn) net.Conn {
	if returned, ok := c.(*returnedConn); ok {
		return returned.Conn
	}
	return c
}

func (c *returnedConn) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// CloseWrite is how net/http lets a client read its answer before the connection is reset. Both TCP and TLS have it.
func (c *returnedConn) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

// A onceListener accepts one connection, and is then closed.
type onceListener struct {
	conn    net.Conn
	address net.Addr
}

func (l *onceListener) Accept() (net.Conn, error) {
	conn := l.conn
	if conn == nil {
		return nil, net.ErrClosed
	}
	l.conn = nil
	return conn, nil
}

func (l *onceListener) Close() error   { return nil }
func (l *onceListener) Addr() net.Addr { return l.address }
