package conntrack

import (
	"context"
	"crypto/tls"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
)

// This file decides whether slow handshakes may have cost a sender its write. A report of that holds every tenant for a retry
// horizon, while a heartbeat that waits for the handshakes holds them only for as long as those take.
//
// A handshake that is slow, and then brings a request, has missed nobody. So each connection counts how long the node has kept
// it waiting, which its client's own pauses do not add to. The node reports that it may have missed a sender only if
//   - a handshake that it has delayed by leastDelay fails,
//   - a connection that it has delayed by longDelay brings no request, since Go's clients finish a handshake even after giving up,
//   - it turns a connection away (handshakes.go), or
//   - CatchUp runs out of patience, as it does in a flood.

const (
	// These are the limits for a pause of the whole node, too. From leastDelay on, a client that hangs up is taken to have given
	// up. Until longDelay no common sender does, so a handshake without a request is a pool's spare connection.
	leastDelay, longDelay = 2 * time.Second, 4500 * time.Millisecond
	// requestGrace is how long CatchUp waits for the request that a slow handshake has kept back.
	requestGrace = 500 * time.Millisecond
	// calmRounds is how many times handshakePatience CatchUp waits, unless there has been a flood within floodMemory. That is
	// about as long as the heartbeats leave a slow node to the probes. Heartbeats that are both late and of a new epoch count as an
	// outage, so a flood must not bring that about again and again.
	calmRounds, floodMemory = 6, 30 * time.Second
)

// A delay is how long the node has kept a connection waiting for its handshake. Its times are the Listener's.
type delay struct {
	// since is when the wait that goes on began, or 0. ended is when the last one did, and total is the length of all that have.
	since, ended, total atomic.Int64
	// requestDue is when the grace for its request ends. It is 0 unless one wait has lasted for handshakePatience.
	requestDue atomic.Int64
	reported   atomic.Bool
	// session is nil without TLS.
	session *tls.Conn
}

// beginDelay counts from when the bytes that have just been read reached the machine.
func (c *conn) beginDelay() {
	arrived := c.listener.now()
	c.control(func(fd int32) { arrived -= sinceLastData(fd) })
	c.delay.since.Store(max(int64(arrived), c.delay.ended.Load(), 1))
}

func (c *conn) endDelay() {
	d := &c.delay
	if d.since.Load() == 0 {
		return
	}
	if since := time.Duration(d.since.Swap(0)); since != 0 {
		now := c.listener.now()
		d.ended.Store(int64(now))
		d.total.Add(int64(now - since))
		if now-since >= handshakePatience {
			d.requestDue.Store(int64(now + requestGrace))
		}
	}
}

// owesRequest reports whether the node has only just answered a handshake late. The points of its request are as late, so
// the heartbeat that has waited for the handshake must not pass them.
func (c *conn) owesRequest() bool {
	return c.handshaking.Load() && c.listener.now() < time.Duration(c.delay.requestDue.Load())
}

// noteNoRequest is for a connection that has ended, or that CatchUp is about to pass because its client is silent.
func (c *conn) noteNoRequest(ended bool) {
	// Short waits add up for any client that sends its bytes one by one.
	if !c.handshaking.Load() || c.delay.requestDue.Load() == 0 {
		return
	}
	in, delayed := c.listener, time.Duration(c.delay.total.Load())
	gaveUp := delayed >= longDelay || (delayed >= leastDelay && ended && !c.shookHands())
	if gaveUp && in.Missed != nil && !c.delay.reported.Swap(true) {
		in.reportFlood("a client may have given up while its TLS handshake waited for processor time")
	}
}

// shookHands is for Close. To ask TLS would wait for a handshake that is under way, as one may be if it is the node that ends it.
func (c *conn) shookHands() bool {
	return !c.closing.Load() && !c.listener.closed.Load() && c.delay.session.ConnectionState().HandshakeComplete
}

// patientWithHandshakes returns a context that ends once CatchUp has waited long enough. A pause of the whole node counts for
// one round, since the heartbeats have their own rule for that.
func (in *Listener) patientWithHandshakes(ctx context.Context) (context.Context, context.CancelFunc) {
	rounds := in.calmRounds
	if flooded := time.Duration(in.floodedUntil.Load()); flooded != 0 && in.now() < flooded+floodMemory {
		rounds = 1
	}
	patient, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for rounds > 0 && clock.Sleep(patient, handshakePatience) {
			rounds--
		}
	}()
	return patient, cancel
}
