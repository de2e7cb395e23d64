package conntrack

import (
	"context"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A conn is a client's connection. It records whether it has read bytes that may be an unseen request, and how much
// memory its client has made it hold.
type conn struct {
	socket
	listener      *Listener
	local, remote net.Addr
	// address is the client's, without its port.
	address string
	secure  bool
	// tenant is changed only by the connection's handler, which holds the Listener's mu to do so.
	tenant string
	// spent says that the next answer is its last. Only its handler uses it.
	spent bool
	// cancel ends the context of its requests.
	cancel atomic.Pointer[context.CancelFunc]

	hasRead  atomic.Bool   // it has read since it last found the socket empty
	seen     atomic.Bool   // its request has been Seen, and has no answer yet
	cleared  atomic.Uint64 // the last round in which it had nothing unseen
	readDone atomic.Bool   // it will be read no more
	// unseen is for HTTP/2 alone. See http2.go.
	unseen atomic.Pointer[stream]

	since     atomic.Int64 // when it was accepted or last written to, by the Listener's time
	factor    atomic.Int64 // what each byte that it reads is charged
	stalled   atomic.Bool  // it waits for its client to take an answer
	oversized atomic.Bool  // its headers are too large to be a write's
	closing   atomic.Bool  // it is being closed, so evicting it would free nothing more
	written   atomic.Bool  // something has been sent on it
	// spoke says that its client has sent something, and asked that a request has begun or never will.
	spoke, asked atomic.Bool
	// filled is when its request had filled the socket or was ready for a sweep, by the Listener's time, or else 0.
	// arrived is the same, for as long as nothing more has been read.
	filled, arrived atomic.Int64
	// handshaking says that it is secure and has not yet made a request. hasTurn says that it is working on that.
	handshaking, hasTurn atomic.Bool
	// justAnswered says that it has not waited for its client since it last answered.
	justAnswered atomic.Bool
	answers      answers
	delay        delay
	// wholeSince is when the write that it serves had been read, or 0. readAhead counts the bytes read beyond that.
	wholeSince, readAhead atomic.Int64

	// restsBefore is the round after the one in which it began to rest, or 0 if it does not. listed says that it is among
	// the Listener's stirred. See resting.go.
	restsBefore atomic.Uint64
	listed      atomic.Bool

	// charged is changed only under chargeMu, and stays zero once the connection is closed.
	chargeMu sync.Mutex
	charged  atomic.Int64
	released bool

	// The server reads from one goroutine at a time. These spare each read a closure.
	attempt func(fd uintptr) bool
	buffer  []byte
	n       int
	err     error
	reach   Reach
	// readInRound counts the bytes that it has read since countedRound began.
	countedRound uint64
	readInRound  int
	// largestRead is about the size of the buffer that TLS keeps.
	largestRead int
	// hadTurn says that its handshake has begun.
	hadTurn bool
}

func newConn(in *Listener, tcp *net.TCPConn) *conn {
	c := &conn{listener: in, local: tcp.LocalAddr(), remote: tcp.RemoteAddr()}
	c.use(polledHandle(tcp))
	c.attempt = c.tryRead
	c.address, _, _ = net.SplitHostPort(tcp.RemoteAddr().String())
	c.since.Store(int64(in.now()))
	c.hasRead.Store(true) // Its request may be there already.
	return c
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }

func (c *conn) Read(p []byte) (int, error) {
	c.endTurn()
	c.buffer, c.largestRead = p, max(c.largestRead, len(p))
	err := c.fill()
	c.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case c.err != nil:
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError("read", c.err)}
	case len(p) == 0:
		return 0, nil
	}
	c.noteFarewell(c.n)
	if c.n == 0 {
		return 0, io.EOF
	}
	c.spoke.Store(true)
	if c.wholeSince.Load() != 0 {
		c.readAhead.Add(int64(c.n))
	}
	if factor := c.factor.Load(); factor > 0 {
		c.charge(factor * int64(c.n))
		c.oversized.Store(factor == headerFactor && c.charged.Load() > c.largestWriteCharge())
		c.listener.makeRoom()
	}
	if c.oversized.Load() && c.tenant == "" && c.listener.manyAnonymous() {
		c.cleared.Store(c.listener.round.Load())
		if !c.pause() {
			return 0, &net.OpError{Op: "read", Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: net.ErrClosed}
		}
	}
	if c.handshaking.Load() && !c.takeTurn() {
		c.endTurn()
		return 0, os.ErrDeadlineExceeded
	}
	return c.n, nil
}

// fill reads into c.buffer, from as far as c.reach allows.
func (c *conn) fill() error {
	if c.reach == ToBuffers {
		c.hasRead.Store(false)
		c.justAnswered.Store(false)
		return os.ErrDeadlineExceeded
	}
	c.stir()
	h := c.handle.Load()
	if c.reach == ToKernel || h.set != nil {
		done := false
		open := c.control(func(fd int32) { done = c.tryRead(uintptr(fd)) })
		if done {
			return nil
		}
		if open && c.reach == ToKernel {
			return os.ErrDeadlineExceeded
		}
		if h = c.toWaitOn(); h == nil {
			return net.ErrClosed
		}
	}
	return h.raw.Read(c.attempt)
}

// pause waits for oversizedPause, and reports false as soon as the connection is being closed. Its headers are then no
// longer charged, but stay in memory until its reader returns.
func (c *conn) pause() bool {
	const looks = 20
	for i := 0; i < looks && !c.closing.Load(); i++ {
		time.Sleep(oversizedPause / looks)
	}
	return !c.closing.Load()
}

func (c *conn) largestWriteCharge() int64 {
	if c.secure {
		return tlsBytes + headerFactor*largestTLSWriteHeader
	}
	return headerFactor * largestWriteHeader
}

// Write charges the connection for as long as the kernel has no room for p.
func (c *conn) Write(p []byte) (int, error) {
	c.endTurn()
	c.since.Store(int64(c.listener.now()))
	c.written.Store(true)
	sent := 0
	// Whatever fails here fails again below, where it is reported.
	c.control(func(fd int32) {
		n, _ := transmit(fd, p)
		sent = max(n, 0)
	})
	if sent == len(p) {
		return sent, nil
	}
	h := c.toWaitOn()
	if h == nil {
		return sent, net.ErrClosed
	}
	cost := stalledBytes + int64(len(p))
	c.stalled.Store(true)
	c.charge(cost)
	c.listener.makeRoom()
	n, err := h.file.Write(p[sent:])
	c.charge(-cost)
	c.stalled.Store(false)
	c.delay.ended.Store(int64(c.listener.now())) // What has come meanwhile has waited for the client itself.
	return sent + n, err
}

func (c *conn) charge(bytes int64) {
	c.chargeMu.Lock()
	defer c.chargeMu.Unlock()
	if !c.released {
		c.charged.Add(bytes)
		c.listener.charged.Add(bytes)
	}
}

// awaitRequest drops the charges and the date of the last request.
func (c *conn) awaitRequest() {
	c.filled.Store(0)
	c.arrived.Store(0)
	c.resetCharge(0, headerFactor)
}

// beginRequest replaces the estimate for the headers with what they do take.
func (c *conn) beginRequest(headerBytes int64) {
	c.asked.Store(true)
	c.readAhead.Store(0)
	c.answers.settle(c.listener.now(), false) // Its client has gone on.
	c.handshaking.Store(false)
	c.endTurn()
	c.resetCharge(headerBytes, 0)
}

func (c *conn) resetCharge(bytes, factor int64) {
	if c.secure {
		bytes += tlsBytes
	}
	c.factor.Store(factor)
	c.oversized.Store(false)
	c.charge(bytes - c.charged.Load())
}

func (c *conn) tryRead(fd uintptr) (done bool) {
	round := c.listener.round.Load()
	c.hasRead.Store(true)
	if c.countedRound != round {
		c.countedRound = round
		c.readInRound = 0
	}
	// A write's headers that had arrived before the round were in what it has dealt with by now.
	if c.readInRound > largestTLSWriteHeader+c.listener.queuedBytes {
		c.cleared.Store(round)
	}
	// Even reading the headers can let the sender go on, and the kernel then forgets how long the request has waited.
	// A sweep has seen that bytes are there, and its request will ask for their age in any case.
	var arrived time.Duration
	if c.factor.Load() == headerFactor && c.filled.Load() == 0 && (c.reach == ToKernel || mayBeFull(int32(fd))) {
		arrived = c.listener.now() - sinceLastData(int32(fd))
	}
	for c.err = syscall.EINTR; c.err == syscall.EINTR; {
		c.n, c.err = receive(int32(fd), c.buffer, 0)
	}
	if c.err != syscall.EAGAIN {
		c.readInRound += max(c.n, 0)
		if c.arrived.Store(int64(arrived)); arrived != 0 {
			c.filled.Store(int64(arrived))
		}
		return true
	}
	if !c.owesRequest() {
		c.noteNoRequest(false)
		c.cleared.Store(round)
	}
	c.hasRead.Store(false)
	c.justAnswered.Store(false)
	return false
}

// hungUp reports whether the next read would find that the client has closed or reset the connection.
func (c *conn) hungUp() (gone bool) {
	c.control(func(fd int32) { // If this end is closed, its request has been cancelled.
		if c.set != nil && !c.set.mayHaveHungUp(fd) {
			return
		}
		var next [1]byte
		n, err := receive(fd, next[:], syscall.MSG_PEEK)
		gone = (n == 0 && err == nil) || err == syscall.ECONNRESET
		if n > 0 && c.secure { // TLS sends a last message before it closes.
			socket := []unix.PollFd{{Fd: fd, Events: pollHungUp}}
			gone = poll(socket) && socket[0].Revents != 0
		}
	})
	return gone
}

func (c *conn) caughtUp(round uint64) bool {
	return c.seen.Load() || c.cleared.Load() >= round || c.readDone.Load()
}

// CloseWrite is how the server ends a connection on which it will read no more.
func (c *conn) CloseWrite() error {
	c.endTurn()
	c.readDone.Store(true)
	err := net.ErrClosed
	c.control(func(fd int32) { err = syscall.Shutdown(int(fd), syscall.SHUT_WR) })
	return err
}

// evict cancels the connection's request first, so that a write that is under way counts as refused and holds its tenant's watermark.
func (c *conn) evict() {
	c.closing.Store(true)
	if cancel := c.cancel.Load(); cancel != nil {
		(*cancel)()
	}
	go c.Close() // It waits for the connection's reader to be scheduled.
}

func (c *conn) Close() error {
	c.endDelay()
	if c.spoke.Load() && !c.asked.Swap(true) {
		if c.noteNoRequest(true); c.listener.HungUp != nil {
			c.listener.HungUp()
		}
	}
	c.closing.Store(true)
	c.endTurn()
	c.readDone.Store(true)
	err := c.socket.close()
	if cancel := c.cancel.Load(); cancel != nil {
		(*cancel)()
	}
	if c.stir(); err == nil {
		if member := c.handle.Load().member; member != nil {
			member.Closed()
		}
	}
	c.chargeMu.Lock()
	c.released = true
	c.listener.charged.Add(-c.charged.Swap(0))
	c.chargeMu.Unlock()

	c.listener.mu.Lock()
	defer c.listener.mu.Unlock()
	if _, open := c.listener.conns[c]; open {
		delete(c.listener.conns, c)
		delete(c.listener.stirred, c)
		c.listener.count(c, -1)
		c.listener.open.Add(-1)
		if c.secure {
			c.listener.noteClosed(c)
		}
	}
	return err
}
