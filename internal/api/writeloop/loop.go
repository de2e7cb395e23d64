package writeloop

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"slices"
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

// A loop serves the writes of one connection. While it is parked, this is all that there is of it.
type loop struct {
	server *Server
	state  atomic.Int32
	// conn has the connection as its listener gave it, and what net/http had read of it.
	conn   returnedConn
	remote string
	ctx    conntrack.Context
	cancel context.CancelFunc
	// handlerCtx is ctx, with what TaskOf needs.
	handlerCtx context.Context
	// untilParked counts the small writes that it has yet to bring in a row.
	untilParked int
	// answered is when the last had its answer, by Server.now.
	answered atomic.Int64
	body     body
	*desk

	// stage is the next of a swept request, and task is set while one runs. usable says that the connection may carry another.
	stage  stage
	task   *convoy.Task
	usable bool
	// write is set while the request is in the lane. isLast says that its answer must end the connection.
	write  Write
	isLast bool
}

// A desk is the memory in which a loop reads a request and writes its answer. It is pooled.
type desk struct {
	reader bufio.Reader
	writer bufio.Writer
	head   head
	answer answer
}

func (l *loop) borrowDesk() {
	if l.desk != nil {
		return
	}
	if l.desk, _ = l.server.desks.Get().(*desk); l.desk == nil {
		l.desk = &desk{answer: answer{header: http.Header{}}}
	}
	l.reader.Reset(&l.conn)
	l.writer.Reset(&l.conn)
}

// returnDesk drops whatever its reader holds.
func (l *loop) returnDesk() {
	l.server.desks.Put(l.desk)
	l.desk = nil
}

// takeOver begins with a connection from which net/http has read the head of a request, and returns that request.
func (l *loop) takeOver(conn net.Conn, ahead *bufio.Reader, first *http.Request) *http.Request {
	history := historyOf(first.Context())
	unread, _ := ahead.Peek(ahead.Buffered())
	l.conn, l.remote = withUnread(conn, unread, history.ctx), first.RemoteAddr
	ctx, cancel := context.WithCancel(history.ctx)
	l.ctx, l.cancel = conntrack.Shortcut(ctx), cancel
	l.handlerCtx = context.WithValue(&l.ctx, loopKey{}, l)
	l.body = body{of: l}
	if l.untilParked = writesToPark; history.mixed {
		l.untilParked = mixedWritesToPark
	}
	if l.server.AlwaysSweep {
		l.untilParked = 1
	}
	l.state.Store(serving)
	r := first.WithContext(l.handlerCtx)
	// net/http has no more use for the request, but keeps it while attend runs, and its head may take megabytes.
	*first = http.Request{}
	return r
}

// attend serves the connection in the calling goroutine, until it has parked it, closed it or given it back. It begins
// with r, unless that is nil.
func (l *loop) attend(r *http.Request) {
	after := l.end
	defer func() {
		l.report(recover())
		after()
	}()
	convoy.GrowStack()
	l.borrowDesk()
	for r == nil || l.serve(r) {
		r = nil
		came, isParked := l.awaitRequest()
		if isParked {
			after = func() {}
		}
		if !came {
			return
		}
		if r = l.takeSmallWrite(); r == nil {
			if l.giveBack() {
				after = l.forget
			}
			return
		}
	}
}

// report takes what recover has returned.
func (l *loop) report(cause any) {
	if cause != nil && cause != http.ErrAbortHandler {
		l.server.ErrorLog.Printf("http: panic serving %v: %v\n%s", l.remote, cause, debug.Stack())
	}
}

// end closes the connection. With TLS, that may wait for the client.
func (l *loop) end() {
	_ = l.conn.Close()
	l.forget()
}

func (l *loop) forget() {
	l.cancel()
	l.server.mu.Lock()
	defer l.server.mu.Unlock()
	delete(l.server.loops, l)
}

// buffered returns how many bytes that no request has taken have left the kernel, at least.
func (l *loop) buffered() int {
	if _, secure := l.conn.Conn.(*tls.Conn); secure {
		l.hasNothingIn(conntrack.ToBuffers) // TLS may have read a further record.
	}
	return l.reader.Buffered() + len(l.conn.unread)
}

// takeSmallWrite takes the next request's head from the buffer, or returns nil and leaves it there.
func (l *loop) takeSmallWrite() *http.Request {
	buffered, _ := l.reader.Peek(l.reader.Buffered())
	r := (&http.Request{RemoteAddr: l.remote}).WithContext(l.handlerCtx)
	size, plain := l.head.parse(buffered, r)
	if !plain || !l.server.isSmallWrite(r) {
		return nil
	}
	_, _ = l.reader.Discard(size)
	l.server.ConnState(l.conn.Conn, http.StateActive)
	return r
}

// serve answers a request, and reports whether the connection may carry another.
func (l *loop) serve(r *http.Request) bool {
	r.Body = &l.body
	l.awaitBody(r.ContentLength)
	l.server.handler.ServeHTTP(&l.answer, r)
	usable := l.finish()
	if rest.IsBackfill(r) { // It waits for no flush, so a sweep would only slow it.
		l.untilParked = max(l.untilParked, writesToPark)
	}
	*r = http.Request{}
	return usable
}

// awaitBody follows the taking of a request's head.
func (l *loop) awaitBody(length int64) {
	if l.body.left = length; int64(l.reader.Buffered()) < length {
		_ = l.conn.SetReadDeadline(time.Now().Add(l.server.ReadTimeout)) // If it is closed, the read says so.
	}
}

// finish sends the answer, and reports whether the connection may carry another request.
func (l *loop) finish() bool {
	if l.isLast || l.body.err != nil || l.server.stopping.Load() {
		l.answer.header.Set("Connection", "close")
	}
	now := time.Now()
	l.answer.writeTo(&l.writer, now)
	_ = l.conn.SetWriteDeadline(now.Add(l.server.WriteTimeout))
	if l.writer.Flush() != nil {
		return false
	}
	// Closing a connection with bytes unread would reset it, and the client might lose its answer.
	if l.body.left > 0 {
		_, _ = io.Copy(io.Discard, &l.body)
	}
	if l.body.err != nil || (len(l.answer.header) > 0 && l.answer.header.Get("Connection") == "close") {
		return false
	}
	l.untilParked = max(0, l.untilParked-1)
	l.answered.Store(int64(now.Sub(l.server.began)))
	l.answer.reset()
	l.server.ConnState(l.conn.Conn, http.StateIdle)
	return true
}

// awaitRequest waits for the first bytes of the next request, and reports whether they have come. It parks the connection
// instead, at once on a crowded node and otherwise once it has lingered. The loop is then no longer the caller's.
func (l *loop) awaitRequest() (came, isParked bool) {
	if l.isToBeSwept() && l.park() {
		return false, true
	}
	s := l.server
	lingersUntil := time.Now().Add(min(s.linger, s.IdleTimeout))
	idleUntil := s.began.Add(time.Duration(l.answered.Load()) + s.IdleTimeout)
	if idleUntil.Before(lingersUntil) { // What has woken a connection is read even if it has come after the idle timeout.
		return l.awaitBytes(lingersUntil) == nil, false
	}
	if (l.untilParked == 0 || !historyOf(&l.ctx).mixed) && s.hasManyLoops() {
		if err := l.awaitBytes(lingersUntil); !errors.Is(err, os.ErrDeadlineExceeded) {
			return err == nil, false
		}
		if l.park() {
			return false, true
		}
	}
	return l.awaitBytes(idleUntil) == nil, false
}

func (l *loop) awaitBytes(deadline time.Time) error {
	if !l.state.CompareAndSwap(serving, idle) || l.server.stopping.Load() {
		return net.ErrClosed
	}
	_ = l.conn.SetReadDeadline(deadline)
	// Some clients send an empty line after a body, which RFC 9112 says to ignore.
	first, err := l.reader.Peek(1)
	for err == nil && (first[0] == '\r' || first[0] == '\n') {
		_, _ = l.reader.Discard(1)
		first, err = l.reader.Peek(1)
	}
	if !l.state.CompareAndSwap(idle, serving) {
		return net.ErrClosed
	}
	return err
}

// giveBack has net/http serve the connection from the unread bytes on. It reports false if the server has stopped.
func (l *loop) giveBack() bool {
	unread, _ := l.reader.Peek(l.reader.Buffered())
	once := &onceListener{conn: new(withUnread(&l.conn, unread, l.conn.ctx)), address: l.conn.LocalAddr()}
	l.returnDesk()
	_ = l.server.Serve(once) // It returns as soon as it has begun to serve the connection.
	return once.conn == nil
}

// withUnread puts bytes back before a connection's. One that goes to and fro does not gain a layer each time.
func withUnread(c net.Conn, unread []byte, ctx context.Context) returnedConn {
	if earlier, ok := c.(*returnedConn); ok {
		return returnedConn{earlier.Conn, ctx, slices.Concat(unread, earlier.unread)}
	}
	return returnedConn{c, ctx, slices.Concat(unread)}
}

// A returnedConn is a connection that passes between net/http and a loop, with what the one has read and not used.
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
	if c.unread = c.unread[n:]; len(c.unread) == 0 {
		c.unread = nil
	}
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
