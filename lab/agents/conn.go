package agents

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
	"sync"
	"syscall"
	"time"
)

const dialTimeout = 5 * time.Second

var requestBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// A conn is an HTTP/1.1 connection that its caller's goroutine writes and reads.
//
// Those of net/http hand each request to two more goroutines, and say that it has been written while it
// is still in their buffer. The benchmark must know what reached a node, to say whose fault a false page is.
type conn struct {
	net.Conn
	tcp       *net.TCPConn
	answers   *bufio.Reader
	idleSince time.Time
}

func dial(ctx context.Context, to *url.URL, trust *tls.Config) (*conn, error) {
	dialer := net.Dialer{Timeout: dialTimeout}
	socket, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(to.Hostname(), cmp.Or(to.Port(), to.Scheme)))
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: socket, tcp: socket.(*net.TCPConn)}
	if to.Scheme == "https" {
		secure := cmp.Or(trust.Clone(), new(tls.Config))
		secure.ServerName = to.Hostname()
		c.Conn = tls.Client(socket, secure)
	}
	c.answers = bufio.NewReaderSize(c.Conn, 1024)
	return c, nil
}

// exchange makes a request, and notes in reply what came of it.
func (c *conn) exchange(r *http.Request, reply *Reply) (reusable bool, err error) {
	ctx := r.Context()
	stop := context.AfterFunc(ctx, c.reset)
	defer func() {
		reusable = stop() && reusable
		if err != nil {
			err = cmp.Or(ctx.Err(), err)
		}
	}()
	sendErr := c.send(r, reply)
	if reply.Sent.IsZero() {
		return false, sendErr
	}
	// A node may answer and hang up before it has read the whole body.
	resp, err := http.ReadResponse(c.answers, r)
	if err != nil {
		return false, cmp.Or(sendErr, err)
	}
	return reply.read(resp) == nil && sendErr == nil && !resp.Close, nil
}

// send writes a request with one system call, if the kernel has room for it.
func (c *conn) send(r *http.Request, reply *Reply) error {
	wire := requestBuffers.Get().(*bytes.Buffer)
	defer requestBuffers.Put(wire)
	wire.Reset()
	if err := cmp.Or(r.Write(wire), r.Context().Err()); err != nil {
		return err
	}
	began := time.Now()
	n, err := c.Write(wire.Bytes())
	if n > 0 {
		reply.Sent = began
		reply.open.noteSent(began)
	}
	return err
}

// closedByNode reports whether an idle connection has anything to read, which can only be its end.
func (c *conn) closedByNode() bool {
	raw, err := c.tcp.SyscallConn()
	if err != nil {
		return true
	}
	_ = raw.Control(func(fd uintptr) {
		var one [1]byte
		_, _, err = syscall.Recvfrom(int(fd), one[:], syscall.MSG_PEEK)
	})
	return err != syscall.EAGAIN
}

// reset ends the connection at once. An orderly close would keep its port for a minute.
func (c *conn) reset() {
	_ = c.tcp.SetLinger(0) // It may have been closed already.
	_ = c.tcp.Close()
}
