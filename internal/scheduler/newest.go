package scheduler

import (
	"cmp"
	"slices"
	"time"
)

// This file decides when a flow of Interactive claims is backed up, and what follows from that: its newest claim goes
// first, and its oldest are refused early. Some will fail in any case, and serving them in order would make all late.

const (
	// A flow is backed up while backedUpClaims wait. Fewer may be only so many clients that each wait for their answer,
	// whom serving the newest first would starve.
	backedUpClaims = 256
	// It is also backed up for backedUpFor after its queue was full, or after a claim that waited longWait has failed.
	backedUpFor, longWait = 10 * time.Second, time.Second
	// Claims that have waited stale are then passed over, and from overdue on a newcomer has them refused.
	stale, overdue = 250 * time.Millisecond, 2 * time.Second
)

func (q *Queue) markBackedUp(f *flow) { f.backedUpUntil = q.now + backedUpFor }

// noteFailure is told of a waiter whose time has run out, or whose client gave up. A few slow queries that wait only
// for each other are no sign of overload, and keep their order.
func (q *Queue) noteFailure(w *waiter, gaveUp bool) {
	if q.now-w.since > longWait && (gaveUp || !w.flow.atLimit(&w.Claim)) {
		q.markBackedUp(w.flow)
	}
}

// isBackedUp reports whether a flow is, and its first claim has waited for more than the given time.
func (q *Queue) isBackedUp(f *flow, waited time.Duration) bool {
	if len(f.waiters) == 0 || !f.waiters[0].Interactive || q.now-f.waiters[0].since <= waited {
		return false
	}
	return q.now < f.backedUpUntil || len(f.waiters) >= backedUpClaims
}

// refuseOverdue makes room for a newcomer. Nothing else refuses claims early, so that a burst of them is served in full.
func (q *Queue) refuseOverdue(f *flow) {
	for q.isBackedUp(f, overdue) && f.waiters[0].MaxWait > 0 {
		q.answer(f.waiters[0], f.waiters[0].refusal())
	}
}

// nextOf returns the waiter of a flow that is to be served next.
func (q *Queue) nextOf(f *flow) *waiter {
	if q.isBackedUp(f, stale) {
		return slices.MaxFunc(f.waiters, func(a, b *waiter) int { return cmp.Compare(a.arrival, b.arrival) })
	}
	return f.waiters[0]
}
