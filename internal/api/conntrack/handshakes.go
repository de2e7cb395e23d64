package conntrack

import (
	"maps"
	"time"

	"golang.org/x/time/rate"
)

// A TLS handshake costs the node a signature, and a client that replays its first message almost nothing. CatchUp
// waits for handshakes, so a few thousand of them in a loop would stop the heartbeats. Only closing connections
// before their handshake saves that work. So an address whose handshakes keep ending without any tenant being
// authenticated is throttled: it gets Limits.Handshakes a second, and its other connections are closed at once.
//
// A connection that is closed like that has no request yet, but it may have been a real sender's, behind the same
// load balancer. So the watermarks of the tenants that use the address are held.

const (
	// throttledFor is how long an address stays throttled, and how long it is remembered, after it last gave cause.
	throttledFor = time.Minute
	// maxAddresses bounds those that are remembered. Others are not throttled.
	maxAddresses = 10_000
)

// A wasteful address has lately had a handshake that authenticated nobody.
type wasteful struct {
	// wasted is charged for each such handshake, and admitted for each connection while the address is throttled.
	wasted, admitted       *rate.Limiter
	lastWaste, throttleEnd time.Duration
	// turnedAway says that one of its connections has been closed since the last round of CatchUp.
	turnedAway bool
	// tenants has the time at which each tenant last closed a connection from it.
	tenants map[string]time.Duration
}

// admitHandshake reports whether a new TLS connection may go on.
func (in *Listener) admitHandshake(c *conn) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	a := in.wasteful[c.address]
	if a == nil || in.now() >= a.throttleEnd || a.admitted.Allow() {
		return true
	}
	a.turnedAway = true
	return false
}

// noteClosed records whether a TLS connection was of any use. The caller holds mu.
func (in *Listener) noteClosed(c *conn) {
	perSecond := in.limits.Handshakes
	a := in.wasteful[c.address]
	switch {
	case c.tenant != "" && a != nil:
		a.tenants[c.tenant] = in.now()
	case c.tenant != "" || !c.written.Load() || perSecond == 0:
	case a != nil:
		a.lastWaste = in.now()
		if !a.wasted.Allow() {
			a.throttleEnd = in.now() + throttledFor
		}
	case len(in.wasteful) < maxAddresses:
		// The address stays throttled for as long as it wastes over half of what it is allowed.
		in.wasteful[c.address] = &wasteful{
			wasted: rate.NewLimiter(rate.Limit(perSecond)/2, perSecond), admitted: rate.NewLimiter(rate.Limit(perSecond), perSecond),
			lastWaste: in.now(), tenants: map[string]time.Duration{},
		}
	}
}

// tenantsTurnedAway returns the tenants that use an address whose connections have
// been closed since the last call. It also forgets what is too old to matter.
func (in *Listener) tenantsTurnedAway() map[string]bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if len(in.wasteful) == 0 {
		return nil
	}
	tenants := map[string]bool{}
	for c := range in.conns {
		if a := in.wasteful[c.address]; a != nil && a.turnedAway && c.tenant != "" {
			tenants[c.tenant] = true
		}
	}
	forgotten := in.now() - throttledFor
	for address, a := range in.wasteful {
		if a.turnedAway {
			for tenant := range a.tenants {
				tenants[tenant] = true
			}
		} else if a.lastWaste < forgotten {
			delete(in.wasteful, address)
		} else if in.now() >= a.throttleEnd {
			maps.DeleteFunc(a.tenants, func(_ string, at time.Duration) bool { return at < forgotten })
		}
		a.turnedAway = false
	}
	return tenants
}
