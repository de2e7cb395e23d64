package conntrack

import (
	"maps"
	"time"

	"golang.org/x/time/rate"
)

// A TLS handshake costs the node a signature, and a client that replays its first message almost nothing. CatchUp
// waits for handshakes, so a few thousand of them in a loop would stop the heartbeats. Only closing connections
// before their handshake saves that work. So an address whose handshakes keep ending without any tenant being
// authenticated is throttled: while the line of handshakes is long, it gets Limits.Handshakes a second, and its other
// connections are closed at once. Any of those may be a sender's, so the node reports that senders may have been missed.
// So the throttle begins only once slow handshakes have forced such a report anyway. A burst that the node soon signs holds
// no watermark, and nor does a fleet whose token has been revoked.
//
// An address that tenants use is never throttled. It may be a load balancer's, and nothing tells their
// connections from a stranger's before the handshake. So handshakes also take turns on half of the processors, which
// leaves the rest to open connections, and CatchUp waits for them only so long (delays.go). It then reports that senders may have
// been missed. Heartbeats go on, and only the alerts that lack data wait. That goes for every tenant, even if
// the slow handshakes are all from one address: until a handshake is done, nothing says whose it is.

const (
	// handshakePatience is how long CatchUp waits in a flood for the TLS connections that have not yet made a request.
	handshakePatience = time.Second
	// floodLasts is how long after its latest sign a flood is taken to go on. It spans CatchUp's next report.
	floodLasts = 3 * handshakePatience
	// throttledFor is how long an address stays throttled, and how long it is remembered, after it last gave cause.
	throttledFor = time.Minute
	// maxAddresses bounds those that are remembered. Others are not throttled.
	maxAddresses = 10_000
	// longestHandshakeWait, from when a connection was accepted, leaves its handshake time to finish within the server's 10 s.
	longestHandshakeWait = 8 * time.Second
)

// A wasteful address has lately had a handshake that authenticated nobody.
type wasteful struct {
	// wasted is charged for each such handshake, and admitted for each connection while the address is throttled.
	wasted, admitted       *rate.Limiter
	lastWaste, throttleEnd time.Duration
	// sparedUntil is set when a tenant closes a connection from it.
	sparedUntil time.Duration
}

// admitHandshake reports whether a new TLS connection may go on.
func (in *Listener) admitHandshake(c *conn) bool {
	if in.now() >= time.Duration(in.floodedUntil.Load()) || !in.turns.crowded() || in.withinAllowance(c.address) {
		return true
	}
	in.reportFlood("an address that floods this node with TLS handshakes is being turned away")
	return false
}

// reportFlood says that the node cannot keep up with handshakes. The throttle is never the first to find that.
func (in *Listener) reportFlood(how string) {
	in.floodedUntil.Store(int64(in.now() + floodLasts))
	in.Missed(how)
}

func (in *Listener) withinAllowance(address string) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	a := in.wasteful[address]
	now := in.now()
	return a == nil || now >= a.throttleEnd || now < a.sparedUntil || in.tenantsAt[address] > 0 || a.admitted.Allow()
}

// noteClosed records whether a TLS connection was of any use. The caller holds mu.
func (in *Listener) noteClosed(c *conn) {
	perSecond := in.limits.Handshakes
	now := in.now()
	if now >= in.forgetAt {
		in.forgetAt = now + throttledFor
		maps.DeleteFunc(in.wasteful, func(_ string, a *wasteful) bool { return now > a.lastWaste+throttledFor })
	}
	a := in.wasteful[c.address]
	switch {
	case c.tenant != "" && a != nil:
		a.sparedUntil = now + throttledFor
	case c.tenant != "" || !c.written.Load() || perSecond == 0:
	case a != nil:
		a.lastWaste = now
		if !a.wasted.Allow() {
			a.throttleEnd = now + throttledFor
		}
	case len(in.wasteful) < maxAddresses:
		// The address stays throttled for as long as it wastes over half of what it is allowed.
		in.wasteful[c.address] = &wasteful{
			wasted:    rate.NewLimiter(rate.Limit(perSecond)/2, perSecond),
			admitted:  rate.NewLimiter(rate.Limit(perSecond), perSecond),
			lastWaste: now,
		}
	}
}

// takeTurn waits until a connection may work on the part of its handshake that it has just read. It reports false if the
// handshake is not worth beginning, because it could no longer finish or its client has gone. Such a connection has no write yet.
func (c *conn) takeTurn() bool {
	in := c.listener
	begun := c.hadTurn
	c.hadTurn = true
	c.beginDelay()
	var expired <-chan time.Time
	if !begun {
		expired = time.After(time.Duration(c.since.Load()) + longestHandshakeWait - in.now())
	}
	if !in.turns.take(c.address, begun, expired) {
		return false
	}
	c.hasTurn.Store(true)
	return !c.closing.Load() && (begun || !c.hungUp())
}

// endTurn is called before anything that may wait for the client.
func (c *conn) endTurn() {
	c.endDelay()
	if c.hasTurn.Load() && c.hasTurn.Swap(false) {
		c.listener.turns.give()
	}
}
