package conntrack

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A socket is the kernel's end of a connection. Go's poller normally watches it, and wakes a thread whenever bytes
// arrive, even if no goroutine waits for them. A quiet socket is watched by a QuietSet instead, which wakes nobody.
// It goes back to Go's poller as soon as anything must wait for it.
type socket struct {
	// handle is replaced by use, and before the old one's descriptor is closed.
	handle atomic.Pointer[handle]

	// mu is never held while waiting for the client.
	mu                          sync.Mutex
	closed                      bool
	readDeadline, writeDeadline time.Time
	// fd and set are the handle's, which a request in the lane so need not fetch.
	fd  int32
	set *QuietSet
}

// use is called with mu held.
func (s *socket) use(h *handle) {
	s.fd, s.set = h.fd, h.set
	s.handle.Store(h)
}

// A handle is one descriptor of a socket.
type handle struct {
	fd int32
	// file and raw are set if Go's poller watches it.
	file file
	raw  syscall.RawConn
	// The rest is set otherwise.
	conn   *conn
	set    *QuietSet
	member Member
}

// A file is a *net.TCPConn or an *os.File.
type file interface {
	io.WriteCloser
	syscall.Conn
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

func polledHandle(s file) *handle {
	h := &handle{file: s}
	h.raw, h.fd = descriptor(s)
	return h
}

// descriptor cannot fail on a socket that has just been opened.
func descriptor(socket syscall.Conn) (raw syscall.RawConn, fd int32) {
	raw, _ = socket.SyscallConn()
	_ = raw.Control(func(n uintptr) { fd = int32(n) })
	return raw, fd
}

// control calls f, which must not wait, with the descriptor. It reports false instead if the socket is closed.
func (s *socket) control(f func(fd int32)) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed {
		f(s.fd)
	}
	return !s.closed
}

// quieten moves the socket into a set, where it rests. Go's poller lets go only of a descriptor that is closed, so it takes a copy.
func (c *conn) quieten(set *QuietSet, m Member) error {
	s := &c.socket
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.handle.Load()
	switch {
	case s.closed:
		return net.ErrClosed
	case s.set == set:
		c.rest()
		return nil
	case old.set != nil:
		return errors.New("the connection is in another set")
	}
	fd, err := unix.FcntlInt(uintptr(old.fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	h := &handle{fd: int32(fd), conn: c, set: set, member: m}
	if err := set.watch(h); err != nil {
		_ = unix.Close(fd)
		return err
	}
	s.use(h)
	c.rest()
	_ = old.file.Close() // The socket stays open.
	return nil
}

// toWaitOn returns a handle that Go's poller watches, or nil if the socket is closed.
func (s *socket) toWaitOn() *handle {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.handle.Load()
	switch {
	case s.closed:
		return nil
	case h.set == nil:
		return h
	}
	h.set.forget(h)
	h.member.BeforeWaiting()
	h = polledHandle(os.NewFile(uintptr(h.fd), "tcp"))
	// If the poller has refused the file, the wait says so.
	_ = h.file.SetReadDeadline(s.readDeadline)
	_ = h.file.SetWriteDeadline(s.writeDeadline)
	s.use(h)
	return h
}

func (s *socket) SetDeadline(t time.Time) error {
	return cmp.Or(s.SetReadDeadline(t), s.SetWriteDeadline(t))
}

func (s *socket) SetReadDeadline(t time.Time) error {
	return s.setDeadline(&s.readDeadline, file.SetReadDeadline, t)
}

func (s *socket) SetWriteDeadline(t time.Time) error {
	return s.setDeadline(&s.writeDeadline, file.SetWriteDeadline, t)
}

func (s *socket) setDeadline(kept *time.Time, set func(file, time.Time) error, t time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	*kept = t
	if s.set == nil {
		return set(s.handle.Load().file, t)
	}
	return nil
}

func (s *socket) close() error {
	s.mu.Lock()
	h, wasClosed := s.handle.Load(), s.closed
	s.closed = true
	s.mu.Unlock()
	switch {
	case wasClosed:
		return net.ErrClosed
	case h.set == nil:
		return h.file.Close()
	}
	h.set.forget(h)
	return unix.Close(int(h.fd))
}
