package heartbeat

import "slices"

// This file keeps floods out of the evidence for a queue (queues.go). A tenant that sends more than the node can take falls
// further behind for as long as it likes. That is no sign of a queue in which other tenants wait, unless one of them shares its
// address and does not get past it.
//
// Invariant: a tenant is a flood only if the intake holds it back for sending far more than usual, and it either was on time
// when that began or has lost ground since. So a backlog is none, however fast it is sent, and nor is a sender in a slow queue.

// A surge is a spell in which the intake holds back or refuses a tenant's writes. The zero value is none.
type surge struct {
	since, last int64
	// backlog is how far behind the tenant was when it began, if that was over a lateness.
	backlog              int64
	heldBack, lostGround bool
}

// surges reports whether the spell goes on. A sender that is held back or refused may stay away for up to a horizon.
func (w *writer) surges(now int64) bool {
	return w.surge.last != 0 && now <= w.surge.last+w.terms.Horizon
}

func (w *writer) isFlood(now int64) bool {
	return w.surges(now) && w.surge.heldBack && (w.surge.backlog == 0 || w.surge.lostGround)
}

func (qs *queues) isFlood(tenant string, now int64) bool {
	w := qs.writers[tenant]
	return w != nil && w.isFlood(now)
}

// noteSurge takes a request that has been held back, or else has failed.
func (w *writer) noteSurge(now int64, heldBack bool) {
	if !w.surges(now) {
		w.surge = surge{since: now}
	}
	if heldBack && !w.surge.heldBack {
		// A flood's first requests may be refused. Failures of long before are those of a queue that was forming.
		w.surge = surge{since: max(w.surge.since, now-w.terms.Lateness), heldBack: true}
	}
	w.surge.last = max(w.surge.last, now)
}

// noteLag takes a target that is behind.
func (w *writer) noteLag(t *followedTarget) {
	switch s := &w.surge; {
	case t.newest < s.since-w.terms.Lateness:
		s.backlog = max(s.backlog, s.since-t.newest)
	case s.backlog > 0 && t.age() > s.backlog+w.terms.Lateness/3:
		s.lostGround = true
	}
}

// withoutFloods drops the laggards of floods, but for those behind which another tenant may be waiting.
func (qs *queues) withoutFloods(behind []laggard, now int64) []laggard {
	// others has, for each address of a flood, when the newest request of any other tenant from there was due.
	var others map[uint32]int64
	for _, l := range behind {
		if l.writer.isFlood(now) {
			if others == nil {
				others = map[uint32]int64{}
			}
			others[l.address] = 0
		}
	}
	if others == nil {
		return behind
	}
	for _, w := range qs.writers {
		if w.isFlood(now) {
			continue
		}
		for i := range w.targets {
			if newest, shares := others[w.targets[i].address]; shares {
				others[w.targets[i].address] = max(newest, laggard{&w.targets[i], w}.due())
			}
		}
	}
	return slices.DeleteFunc(behind, func(l laggard) bool {
		// Nothing overtakes in one queue. And whoever has been silent for a horizon of the queue's own time is not in it.
		lead, terms := others[l.address]-l.due(), l.writer.terms
		return l.writer.isFlood(now) && (lead > terms.Lateness/3 || lead < -terms.Horizon)
	})
}
