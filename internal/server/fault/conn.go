package fault

import (
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/rpc"
)

// retransmitAfter is what a lost packet costs a TCP connection.
const retransmitAfter = 200 * time.Millisecond

type cut struct {
	peers   []rpc.NodeID
	in, out bool
}

type lag struct {
	delay time.Duration
	loss  float64
}

// Wrap is rpc.Config.Wrap. As over TCP, bytes are never lost from the middle of a
// connection: a cut holds them up until it heals or the connection is given up.
func (in *Injector) Wrap(c net.Conn, to rpc.NodeID) net.Conn {
	return &conn{Conn: c, injector: in, peer: to}
}

type conn struct {
	net.Conn
	injector  *Injector
	peer      rpc.NodeID
	closed    atomic.Bool
	lastWrite time.Time
}

func (c *conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if !c.pass(func(x cut) bool { return x.in }) {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *conn) Write(b []byte) (int, error) {
	if !c.pass(func(x cut) bool { return x.out }) {
		return 0, net.ErrClosed
	}
	if l := c.injector.lag.get(); l != (lag{}) {
		// Writes that follow at once travel with the one before.
		if time.Since(c.lastWrite) > 20*time.Microsecond {
			time.Sleep(l.delay)
		}
		if rand.Float64() < l.loss {
			time.Sleep(retransmitAfter)
		}
		defer func() { c.lastWrite = time.Now() }()
	}
	return c.Conn.Write(b)
}

// pass waits while the direction is cut, and reports whether the connection is still open.
func (c *conn) pass(direction func(cut) bool) bool {
	for !c.closed.Load() {
		x := c.injector.cut.get()
		if !c.injector.isolate.get() && (!direction(x) || !slices.Contains(x.peers, c.peer)) {
			return true
		}
		time.Sleep(20 * time.Millisecond)
	}
	return false
}

func (c *conn) Close() error {
	c.closed.Store(true)
	return c.Conn.Close()
}
