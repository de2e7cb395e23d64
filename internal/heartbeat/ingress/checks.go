package ingress

import (
	"maps"
	"slices"
)

// This file judges health checks that stop together with some tenant's writes. That is how an outage looks if other tenants write
// straight to a node. But checks need no token, so a tenant can stop its own at will, and must not hold the others by that.

// checksStopped reports whether checks that stopped are a sign for every tenant: nobody goes on writing, or several stopped with them.
func (e *evidence) checksStopped() bool {
	for _, checker := range e.checkers {
		stopped := len(e.tenantsStoppedWith(checker))
		if stopped >= severalTenants || (stopped > 0 && !e.anyWritingAfter(checker)) {
			return true
		}
	}
	return false
}

// tenantsStoppedWith returns the hashes of those that have been missed ever since a checker was.
func (e *evidence) tenantsStoppedWith(checker *history) (stopped []uint64) {
	if !e.overdue(checker) {
		return nil
	}
	for hash, h := range e.tenants {
		if e.overdue(h) && h.due() >= checker.last && h.last <= checker.due()+interval {
			stopped = append(stopped, hash)
		}
	}
	return stopped
}

// anyWritingAfter reports whether some tenant has written since a checker was missed, and is not missed itself.
func (e *evidence) anyWritingAfter(checker *history) bool {
	for _, h := range e.tenants {
		if h.last > checker.due()+interval && !e.overdue(h) {
			return true
		}
	}
	return false
}

// beginWaits awaits the tenants that have stopped together with a checker, unless probes show that the load balancer is there.
func (e *evidence) beginWaits() {
	if e.answers() {
		return
	}
	for _, checker := range slices.Sorted(maps.Keys(e.checkers)) {
		for _, tenant := range e.tenantsStoppedWith(e.checkers[checker]) {
			if e.waits[tenant] == nil {
				e.waits[tenant] = &Wait{Tenant: tenant, Checker: checker}
			}
		}
	}
}

// ends reports whether a report shows that a wait is over.
func (r report) ends(w *Wait) bool {
	return r.Probed || slices.Contains(r.Checkers, w.Checker) || slices.Contains(r.Served, w.Tenant) || slices.Contains(r.Refused, w.Tenant)
}
