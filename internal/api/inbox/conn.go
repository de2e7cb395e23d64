package inbox

import (
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
)

// A conn says whether it has taken bytes from the kernel that nobody has answered for yet.
type conn struct {
	net.Conn
	inbox *Inbox
	raw   syscall.RawConn
	fd    int32

	holding  atomic.Bool   // it has read since it last found the socket empty
	attended atomic.Bool   // its request has been Seen, and has no answer yet
	cleared  atomic.Uint64 // the last round in which it had nothing unseen
	over     atomic.Bool   // it will be read no more

	// The server reads from one goroutine at a time. These spare each read a closure.
	attempt func(fd uintptr) bool
	buffer  []byte
	n       int
	err     error
}

func newConn(in *Inbox, tcp *net.TCPConn) *conn {
	c := &conn{Conn: tcp, inbox: in}
	c.raw, c.fd = descriptor(tcp)
	c.attempt = c.tryRead
	return c
}

// descriptor cannot fail on a socket that has just been opened.
func descriptor(socket syscall.Conn) (raw syscall.RawConn, fd int32) {
	raw, _ = socket.SyscallConn()
	_ = raw.Control(func(n uintptr) { fd = int32(n) })
	return raw, fd
}

func (c *conn) Read(p []byte) (int, error) {
	c.buffer = p
	err := c.raw.Read(c.attempt)
	c.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case c.err != nil:
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError("read", c.err)}
	case c.n == 0 && len(p) > 0:
		return 0, io.EOF
	}
	return c.n, nil
}

func (c *conn) tryRead(fd uintptr) (done bool) {
	round := c.inbox.round.Load()
	c.holding.Store(true)
	for c.err = syscall.EINTR; c.err == syscall.EINTR; {
		c.n, c.err = syscall.Read(int(fd), c.buffer)
	}
	if c.err != syscall.EAGAIN {
		return true
	}
	c.cleared.Store(round)
	c.holding.Store(false)
	return false
}

func (c *conn) caughtUp(round uint64) bool {
	return c.attended.Load() || c.cleared.Load() >= round || c.over.Load()
}

// CloseWrite is how the server ends a connection on which it will read no more.
func (c *conn) CloseWrite() error {
	c.forget()
	return c.Conn.(*net.TCPConn).CloseWrite()
}

func (c *conn) Close() error {
	c.forget()
	return c.Conn.Close()
}

func (c *conn) forget() {
	c.over.Store(true)
	c.inbox.mu.Lock()
	defer c.inbox.mu.Unlock()
	delete(c.inbox.conns, c)
}
