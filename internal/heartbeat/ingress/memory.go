package ingress

import (
	"maps"
	"slices"
)

// A Memory is what an observer must know after a restart, to miss a load balancer that has not come back with it.
type Memory struct {
	// Answered says that probes of the external URL have succeeded, so the address is not simply wrong.
	Answered bool
	// Checkers are the hashes of the programs that have been checking the nodes' health regularly, in order.
	Checkers []uint64
	// Waits are in the order of their tenants.
	Waits []Wait
}

// A Wait is for a tenant that has stopped together with a checker. It lasts until either is back, or a probe succeeds.
type Wait struct {
	// Tenant and Checker are hashes.
	Tenant, Checker uint64
	// Since is when it began, in the intake's milliseconds. A later release of the tenant voids it.
	Since int64
}

// memory returns what the observer should know if it started again now.
func (e *evidence) memory() Memory {
	m := Memory{Answered: e.answered, Checkers: slices.Clone(e.awaitedCheckers)}
	for hash, h := range e.checkers {
		if e.regular(h) {
			m.Checkers = append(m.Checkers, hash)
		}
	}
	slices.Sort(m.Checkers)
	for _, tenant := range slices.Sorted(maps.Keys(e.waits)) {
		m.Waits = append(m.Waits, *e.waits[tenant])
	}
	return m
}

// unvisited reports whether nothing is known to have come through the load balancer since the observer began.
// A write may have come straight to a node. It counts only if the probes prove nothing, because they have never succeeded.
func (e *evidence) unvisited() bool { return e.probed == 0 && (e.answered || !e.written) }

// suspicion returns the sign that the load balancer has been down ever since the observer began, or the empty string.
// Such an observer cannot tell who is missing, so the partitions hold the tenants whose series have stopped.
func (e *evidence) suspicion() string {
	switch {
	case !e.unvisited() || e.now <= probeOverdue:
	case e.own.last != 0:
		return "the cluster has not answered at --external-url since this node started"
	case len(e.awaitedCheckers) > 0:
		return "neither the usual health checks nor any write has come since this node started"
	}
	return ""
}
