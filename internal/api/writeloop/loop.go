package writeloop

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// The states of a loop. Its conn is set once it has left the first.
const (
	starting int32 = iota
	serving
	idle
	closed
)

// A loop serves the writes of one connection.
type loop struct {
	server  *Server
	state   atomic.Int32
	conn    net.Conn
	buffers *bufio.ReadWriter

	// These are used again for each request.
	head   head
	body   body
	answer answer
}

// run takes over a connection, from which net/http has read the head of a request and no more. It returns once it has
// closed the connection or given it back.
func (l *loop) run(conn net.Conn, buffers *bufio.ReadWriter, first *http.Request) {
	l.conn, l.buffers = conn, buffers
	l.state.Store(serving)
	gaveBack := false
	defer func() {
		if !gaveBack {
			_ = conn.Close()
		}
	}()
	ctx, cancel := context.WithCancel(first.Context())
	defer cancel()
	l.body = body{from: buffers.Reader, broken: cancel}
	l.answer.header = http.Header{}
	blank := (&http.Request{RemoteAddr: first.RemoteAddr, TLS: first.TLS}).WithContext(ctx)
	r := first.WithContext(ctx)
	// net/http has no more use for the request, but keeps it until the loop ends, and its head may take megabytes.
	*first = http.Request{}
	for l.serve(r) {
		*r = *blank
		l.answer.reset()
		if !l.awaitRequest() {
			return
		}
		buffered, _ := buffers.Peek(buffers.Reader.Buffered())
		size, plain := l.head.parse(buffered, r)
		if !plain || !l.server.isSmallWrite(r) {
			gaveBack = l.giveBack(ctx, buffered)
			return
		}
		_, _ = buffers.Discard(size)
		l.server.ConnState(conn, http.StateActive)
	}
}

// serve answers a request, and reports whether the connection may carry another.
func (l *loop) serve(r *http.Request) bool {
	l.body.left = r.ContentLength
	r.Body = &l.body
	if int64(l.buffers.Reader.Buffered()) < r.ContentLength {
		_ = l.conn.SetReadDeadline(time.Now().Add(l.server.ReadTimeout)) // If it is closed, the read says so.
	}
	l.server.handler.ServeHTTP(&l.answer, r)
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
	return l.body.err == nil && l.answer.header.Get("Connection") != "close"
}

// awaitRequest waits for the first bytes of the next request, and reports whether they have come.
func (l *loop) awaitRequest() bool {
	l.server.ConnState(l.conn, http.StateIdle)
	if !l.state.CompareAndSwap(serving, idle) || l.server.stopping.Load() {
		return false
	}
	_ = l.conn.SetReadDeadline(time.Now().Add(l.server.IdleTimeout))
	// Some clients send an empty line after a body, which RFC 9112 says to ignore.
	first, err := l.buffers.Peek(1)
	for err == nil && (first[0] == '\r' || first[0] == '\n') {
		_, _ = l.buffers.Discard(1)
		first, err = l.buffers.Peek(1)
	}
	return err == nil && l.state.CompareAndSwap(idle, serving)
}

// giveBack has net/http serve the connection from the unread bytes on. It reports false if the server has stopped.
func (l *loop) giveBack(ctx context.Context, unread []byte) bool {
	connCtx := ctx.Value(connContextKey{}).(*context.Context)
	returned := &returnedConn{Conn: l.conn, unread: bytes.Clone(unread)}
	returned.ctx = context.WithValue(*connCtx, connContextKey{}, connCtx)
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
