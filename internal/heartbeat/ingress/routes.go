package ingress

import (
	"maps"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// maxCheckers bounds the addresses that are known only for their checks, which need no token. The latest are kept.
	maxCheckers = 4096
	// maxRoutes bounds the routes that one tenant's writes can add, so that no tenant's hosts keep another's load balancer out.
	maxRoutes = 256
	// routeMemory is how long a tenant counts as using a route after its last write there. A slow sender seldom meets one intake of many.
	routeMemory = time.Hour
	// frequentChecks is the longest gap between checks by which a route is judged before its writes are overdue. missedChecks must
	// then have failed to come, which takes well under the default lateness, and seldom happens by chance to those that come at random.
	frequentChecks = 3 * time.Second
	missedChecks   = 3
)

// routes notice that a load balancer cannot reach this one intake, however many senders write to it directly. A route is an address
// from which both health checks and writes come. The sign is that the checks stop together with all those writes.
//
// Any tenant can give that sign from an address of its own, so it holds only the tenants that have written from there. It is pure.
type routes struct {
	followed map[string]*route
	// checkers are the addresses that become routes with their next write.
	checkers *simplelru.LRU[string, struct{}]
	// added counts the routes by the tenant whose write added them.
	added map[uint64]int
}

type route struct {
	addedBy uint64
	// seen counts all the address's checkers as one, and all its tenants as one.
	seen *evidence
	// wrote says when each tenant last wrote from it.
	wrote   map[uint64]time.Duration
	stopped bool
}

func newRoutes() *routes {
	checkers, _ := simplelru.NewLRU[string, struct{}](maxCheckers, nil) // It fails only for a size that is not positive.
	return &routes{followed: map[string]*route{}, checkers: checkers, added: map[uint64]int{}}
}

func (rs *routes) checked(address string) {
	if r := rs.followed[address]; r != nil {
		r.seen.checkers.note(0, r.seen.now)
	} else {
		rs.checkers.Add(address, struct{}{})
	}
}

func (rs *routes) written(address string, tenant uint64) {
	if rs.added[tenant] < maxRoutes && rs.checkers.Remove(address) {
		rs.added[tenant]++
		rs.followed[address] = &route{addedBy: tenant, seen: newEvidence(Memory{}), wrote: map[uint64]time.Duration{}}
		rs.checked(address)
	}
	if r := rs.followed[address]; r != nil {
		r.seen.tenants.note(0, r.seen.now)
		r.wrote[tenant] = r.seen.now
	}
}

// advance ends an interval. It returns the tenants of the routes that have just been lost, and how long ago each route last checked.
func (rs *routes) advance() (lost map[uint64]time.Duration) {
	lost = map[uint64]time.Duration{}
	for address, r := range rs.followed {
		now, was := r.seen.now, r.stopped
		if now%time.Minute == 0 {
			maps.DeleteFunc(r.wrote, func(_ uint64, last time.Duration) bool { return now-last > routeMemory })
		}
		if r.stopped = r.seen.checksStopped() || r.fellQuiet(); r.stopped && !was {
			for tenant := range r.wrote {
				lost[tenant] = max(lost[tenant], now-r.seen.checkers[0].last)
			}
		}
		if r.seen.advance(); len(r.seen.checkers) == 0 || len(r.wrote) == 0 {
			delete(rs.followed, address)
			if rs.added[r.addedBy]--; rs.added[r.addedBy] == 0 {
				delete(rs.added, r.addedBy)
			}
		}
	}
	return lost
}

// fellQuiet reports whether frequent checks have stopped, and no write has come since. If the route's writes
// meet this intake only every few seconds, a request can hang for longer than the lateness before they are overdue.
func (r *route) fellQuiet() bool {
	checks, writes := r.seen.checkers[0], r.seen.tenants[0]
	if checks == nil || writes == nil || !r.seen.overdue(checks) || !r.seen.regular(writes) {
		return false
	}
	gap := checks.due() - checks.last
	stoppedWithThem := checks.last-longestBackoff <= writes.last && writes.last <= checks.due()+interval
	return gap <= frequentChecks && r.seen.now-checks.last > missedChecks*gap && stoppedWithThem
}
