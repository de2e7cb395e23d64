package conntrack

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

// A TLS handshake costs the node a signature, and a client that replays its first message almost nothing. CatchUp
// waits for handshakes, so a few thousand of them in a loop would stop the heartbeats. Only closing connections
// before their handshake saves that work. So an address whose handshakes keep ending without any tenant being
// authenticated is throttled: it gets Limits.Handshakes a second, and its other connections are closed at once.
//
// An address that tenants use is never throttled. It may be a load balancer's, and nothing tells their
// connections from a stranger's before the handshake. So handshakes also take turns on half of the processors, which
// leaves the rest to open connections, and CatchUp waits for them only so long. It then reports that senders may have
// been missed. Heartbeats go on, and only the alerts that lack data wait. If the slow handshakes are all from wasteful
// addresses that few tenants use, only those tenants are reported, so that one tenant cannot make all the others wait.

const (
	// handshakePatience is how long CatchUp waits for the TLS connections that have not yet made a request.
	handshakePatience = time.Second
	// throttledFor is how long an address stays throttled, and how long it is remembered, after it last gave cause.
	throttledFor = time.Minute
	// maxAddresses bounds those that are remembered. Others are not throttled.
	maxAddresses = 10_000
	// longestHandshakeWait, from when a connection was accepted, leaves its handshake time to finish within the server's 10 s.
	longestHandshakeWait = 8 * time.Second
	// An address that more than maxSuspectTenants have used is taken for a load balancer's, behind which anyone may be.
	maxSuspectTenants = 4
	// An address's tenants are remembered for usersKeptFor after the last has left, and for maxUsedAddresses at most.
	usersKeptFor, maxUsedAddresses = 15 * time.Minute, 200_000
)

// A wasteful address has lately had a handshake that authenticated nobody.
type wasteful struct {
	// wasted is charged for each such handshake, and admitted for each connection while the address is throttled.
	wasted, admitted       *rate.Limiter
	lastWaste, throttleEnd time.Duration
	// sparedUntil is set when a tenant closes a connection from it.
	sparedUntil time.Duration
}

// users are the tenants that have lately had TLS connections from one address, or enough of them to tell that they are many.
type users struct {
	tenants []string
	lastUse time.Duration
}

// noteUse records that a connection has got or lost its tenant. The caller holds mu.
func (in *Listener) noteUse(c *conn) {
	u := in.usersAt[c.address]
	if u == nil && len(in.usersAt) >= maxUsedAddresses {
		in.usersUnknownUntil = in.now() + usersKeptFor
		return
	}
	if u == nil {
		u = &users{}
		in.usersAt[c.address] = u
	}
	u.lastUse = in.now()
	if len(u.tenants) <= maxSuspectTenants && !slices.Contains(u.tenants, c.tenant) {
		u.tenants = append(u.tenants, c.tenant)
	}
}

// catchUpDespiteHandshakes is CatchUp for a Listener with TLS.
func (in *Listener) catchUpDespiteHandshakes(ctx context.Context) bool {
	try := func(except map[string]bool) bool {
		patient, cancel := context.WithTimeout(ctx, handshakePatience)
		defer cancel()
		return in.catchUpWithAll(patient, except)
	}
	floods := in.reportFloods()
	if try(floods) {
		return true
	}
	if len(in.turns.waitingSince(in.now())) == 0 {
		return in.catchUpWithAll(ctx, floods) // Something else is slow.
	}
	// A flood may have begun meanwhile.
	if now := in.reportFloods(); len(now) > len(floods) && try(now) {
		return true
	}
	in.Missed("TLS handshakes wait for processor time")
	established := slices.DeleteFunc(in.openConns(), func(c *conn) bool { return c.handshaking.Load() })
	return awaitConns(ctx, established, in.round.Add(1))
}

// reportFloods returns the wasteful addresses whose handshakes are slow, and whose few tenants it has told Flooded of.
func (in *Listener) reportFloods() map[string]bool {
	now := in.now()
	slow := in.turns.waitingSince(now - handshakePatience/2)
	floods, tenants := map[string]bool{}, map[string]bool{}
	in.mu.Lock()
	for _, address := range slow {
		a, u := in.wasteful[address], cmp.Or(in.usersAt[address], &users{})
		if in.Flooded == nil || a == nil || now >= a.throttleEnd || now < in.usersUnknownUntil || len(u.tenants) > maxSuspectTenants {
			continue
		}
		floods[address] = true
		for _, tenant := range u.tenants {
			tenants[tenant] = true
		}
	}
	in.floods = floods
	in.mu.Unlock()
	for tenant := range tenants {
		in.Flooded(tenant)
	}
	return floods
}

// admitHandshake reports whether a new TLS connection may go on.
func (in *Listener) admitHandshake(c *conn) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	// A flood's tenants are held already. If it filled the budget, everyone would wait behind it in the kernel's accept queue.
	if b := in.limits.allowance(); in.floods[c.address] && in.used(b) > b.bytes/2 {
		return false
	}
	a := in.wasteful[c.address]
	now := in.now()
	return a == nil || now >= a.throttleEnd || now < a.sparedUntil || in.tenantsAt[c.address] > 0 || a.admitted.Allow()
}

// noteClosed records whether a TLS connection was of any use. The caller holds mu.
func (in *Listener) noteClosed(c *conn) {
	perSecond := in.limits.Handshakes
	now := in.now()
	if now >= in.forgetAt {
		in.forgetAt = now + throttledFor
		maps.DeleteFunc(in.wasteful, func(_ string, a *wasteful) bool { return now > a.lastWaste+throttledFor })
		maps.DeleteFunc(in.usersAt, func(address string, u *users) bool { return in.tenantsAt[address] == 0 && now > u.lastUse+usersKeptFor })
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
	var expired <-chan time.Time
	if !begun {
		expired = time.After(time.Duration(c.since.Load()) + longestHandshakeWait - in.now())
	}
	if !in.turns.take(c.address, begun, in.now(), expired) {
		return false
	}
	c.hasTurn.Store(true)
	return begun || !c.hungUp()
}

// endTurn is called before anything that may wait for the client.
func (c *conn) endTurn() {
	if c.hasTurn.Load() && c.hasTurn.Swap(false) {
		c.listener.turns.give()
	}
}
