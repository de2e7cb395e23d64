package ingress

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

// tenantsStoppedWith returns those that have been missed ever since a checker was.
func (e *evidence) tenantsStoppedWith(checker *history) (stopped []*history) {
	if !e.overdue(checker) {
		return nil
	}
	for _, h := range e.tenants {
		if e.overdue(h) && h.due() >= checker.last && h.last <= checker.due()+interval {
			stopped = append(stopped, h)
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

// noteStoppedWithChecks marks the tenants and checkers that have stopped together, unless probes show that the load balancer is there.
func (e *evidence) noteStoppedWithChecks() {
	for _, h := range e.tenants {
		h.stoppedWithChecks = false
	}
	for _, checker := range e.checkers {
		checker.stoppedWithChecks = false
		if e.answers() {
			continue
		}
		for _, h := range e.tenantsStoppedWith(checker) {
			h.stoppedWithChecks, checker.stoppedWithChecks = true, true
		}
	}
}
