package ingress

import (
	"maps"
	"time"
)

const (
	// maxRoutes bounds the addresses that are followed, since checks need no token. One that is followed keeps its place while it checks.
	maxRoutes = 256
	// routeMemory is how long a tenant counts as using a route after its last write there. A slow sender seldom meets one intake of many.
	routeMemory = time.Hour
)

// routes notice that a load balancer cannot reach this one intake, however many senders write to it directly. A route is an address
// from which health checks come. The sign is that they stop together with all the writes from that address.
//
// Any tenant can give that sign from an address of its own, so it holds only the tenants that have written from there. It is pure.
type routes map[string]*route

type route struct {
	// seen counts all the address's checkers as one, and all its tenants as one.
	seen *evidence
	// wrote says when each tenant last wrote from it.
	wrote   map[uint64]time.Duration
	stopped bool
}

func (rs routes) checked(address string) {
	if rs[address] == nil && len(rs) < maxRoutes {
		rs[address] = &route{seen: newEvidence(Memory{}), wrote: map[uint64]time.Duration{}}
	}
	if r := rs[address]; r != nil {
		r.seen.checkers.note(0, r.seen.now)
	}
}

func (rs routes) written(address string, tenant uint64) {
	if r := rs[address]; r != nil {
		r.seen.tenants.note(0, r.seen.now)
		r.wrote[tenant] = r.seen.now
	}
}

// advance ends an interval. It returns the tenants of the routes that have just been lost, and for how long each route has been silent.
func (rs routes) advance() (lost map[uint64]time.Duration) {
	lost = map[uint64]time.Duration{}
	for address, r := range rs {
		now, was := r.seen.now, r.stopped
		if now%time.Minute == 0 {
			maps.DeleteFunc(r.wrote, func(_ uint64, last time.Duration) bool { return now-last > routeMemory })
		}
		if r.stopped = r.seen.checksStopped(); r.stopped && !was {
			for tenant := range r.wrote {
				lost[tenant] = max(lost[tenant], now-r.seen.tenants[0].last)
			}
		}
		if r.seen.advance(); len(r.seen.checkers) == 0 {
			delete(rs, address)
		}
	}
	return lost
}
