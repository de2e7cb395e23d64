package ingress

import (
	"maps"
	"time"
)

const (
	// maxRoutes bounds the routes that one tenant's writes can add, so that no tenant's hosts keep another's load balancer out.
	maxRoutes = 4096
	// A tenant with a route beyond those is reported this often, which is well within the default lateness.
	unfollowedEvery = 5 * time.Second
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
	// candidates are the addresses that may become routes with their next write.
	candidates *candidates
	// added counts the routes by the tenant whose write added them.
	added map[uint64]int
	// unfollowed says when each tenant last wrote by a route for which it had no place. Nothing
	// would show the loss of such a route, so it is taken for lost for as long as it is in use.
	unfollowed map[uint64]time.Duration
	now        time.Duration
}

// A route is judged in every interval, under a lock that each write takes. There may be thousands, so that allocates nothing.
type route struct {
	addedBy uint64
	// checks counts all the address's checkers as one, and writes all its tenants. Writes that have long stopped are forgotten.
	checks, writes history
	// wrote says when each tenant last wrote from it.
	wrote   map[uint64]time.Duration
	stopped bool
}

func newRoutes(seed uint64) *routes {
	return &routes{followed: map[string]*route{}, candidates: newCandidates(seed), added: map[uint64]int{}, unfollowed: map[uint64]time.Duration{}, now: interval}
}

func (rs *routes) checked(address string) {
	if r := rs.followed[address]; r != nil {
		r.checks.note(rs.now)
	} else {
		rs.candidates.checked(address, rs.now)
	}
}

func (rs *routes) written(address string, tenant uint64) {
	if rs.followed[address] == nil {
		rs.consider(address, tenant)
	}
	if r := rs.followed[address]; r != nil {
		r.writes.note(rs.now)
		r.wrote[tenant] = rs.now
	}
}

// consider begins to follow an address from which a tenant has written, if that has checked too.
func (rs *routes) consider(address string, tenant uint64) {
	switch checks := rs.candidates.checksOf(address); {
	case !checks.goesOn(rs.now):
	case rs.added[tenant] < maxRoutes:
		rs.added[tenant]++
		rs.followed[address] = &route{addedBy: tenant, wrote: map[uint64]time.Duration{}}
		rs.checked(address)
	case checks.isRegular():
		rs.unfollowed[tenant] = rs.now
	}
}

// advance ends an interval. It returns the tenants of the routes that have just been lost, and how long ago each route last checked.
func (rs *routes) advance() (lost map[uint64]time.Duration) {
	lost = map[uint64]time.Duration{}
	if rs.now%unfollowedEvery == 0 {
		maps.DeleteFunc(rs.unfollowed, func(_ uint64, last time.Duration) bool { return rs.now-last > longestBackoff })
		for tenant := range rs.unfollowed {
			lost[tenant] = unfollowedEvery
		}
	}
	now := rs.now
	rs.now += interval
	for address, r := range rs.followed {
		was := r.stopped
		if now%time.Minute == 0 {
			maps.DeleteFunc(r.wrote, func(_ uint64, last time.Duration) bool { return now-last > routeMemory })
		}
		if r.stopped = r.hasStopped(now); r.stopped && !was {
			for tenant := range r.wrote {
				lost[tenant] = max(lost[tenant], now-r.checks.last)
			}
		}
		if r.writes.hasLapsed(rs.now) {
			r.writes = history{}
		}
		// A route that has given its sign leaves its place early, if that is needed.
		_, placeNeeded := rs.unfollowed[r.addedBy]
		if r.checks.hasLapsed(rs.now) || len(r.wrote) == 0 || (r.stopped && placeNeeded) {
			delete(rs.followed, address)
			if rs.added[r.addedBy]--; rs.added[r.addedBy] == 0 {
				delete(rs.added, r.addedBy)
			}
		}
	}
	return lost
}

// hasStopped reports whether the route's checks have stopped, and its writes with them.
func (r *route) hasStopped(now time.Duration) bool {
	checks, writes := &r.checks, &r.writes
	if !checks.spans(leastSpan) || !writes.spans(leastSpan) || !checks.isLate(now) {
		return false
	}
	due := checks.due()
	if writes.last > due+interval {
		return false
	}
	if writes.isLate(now) && writes.due() >= checks.last {
		return true
	}
	// If the route's writes meet this intake only every few seconds, a request can hang for
	// longer than the lateness before they are overdue. So frequent checks are enough by themselves.
	gap := due - checks.last
	return gap <= frequentChecks && now-checks.last > missedChecks*gap && checks.last-longestBackoff <= writes.last
}

// hasLapsed reports whether a route's checks or writes are no longer expected.
func (h *history) hasLapsed(now time.Duration) bool {
	if h.spans(leastSpan) {
		return now-h.last > longestOutage
	}
	return now-h.last > longestBackoff
}
