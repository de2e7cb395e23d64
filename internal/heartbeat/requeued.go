package heartbeat

// A request that fails at the head of a queue joins its tail again. So its retry does not arrive within a horizon of the
// failure, as all other waits assume, but the queue's length later.

// A queuedFailure is the last time that requests may have failed behind a queue, and how long they had waited by then.
type queuedFailure struct {
	at, waited int64
	// from is the earliest point of the failures whose retries were still awaited then.
	from int64
}

// noteFailure is for a failure of one tenant's request.
func (qs *queues) noteFailure(tenant string, now int64) {
	if w := qs.writers[tenant]; w != nil {
		w.noteSurge(now, false)
	}
	if qs.allRefused && qs.isCommon() {
		qs.noteFailureOf(&qs.common.anyone, now)
	} else if w := qs.writers[tenant]; w != nil && len(qs.byAddress) > 0 {
		qs.noteFailureOf(w, now)
		qs.common.unusual[w] = struct{}{}
	}
}

func (qs *queues) noteFailureOf(w *writer, now int64) {
	last, next := w.failure, queuedFailure{at: now, from: now}
	for address, q := range qs.byAddress {
		if !w.usedSince(address, 0) {
			continue
		}
		next.waited, next.from = max(next.waited, q.length), min(next.from, now-2*q.length)
		if last.oldest(q, w.terms.Horizon, now) > 0 {
			next.waited, next.from = max(next.waited, last.waited), min(next.from, last.from)
		}
		w.failure = next
	}
}

// noteLoss is for a node that has stopped answering, with any tenant's requests.
func (qs *queues) noteLoss(now int64) {
	if len(qs.byAddress) == 0 {
		return
	}
	for _, q := range qs.byAddress {
		q.retriedBy = now + q.length
	}
	qs.noteFailureOf(&qs.common.anyone, now)
	for _, w := range qs.writers {
		qs.noteFailureOf(w, now)
	}
}

// mayBeRequeued reports whether a writer's failed requests may still be in any queue.
func (qs *queues) mayBeRequeued(w *writer, now int64) bool {
	for _, q := range qs.byAddress {
		if w.failure.oldest(q, w.terms.Horizon, now) > 0 {
			return true
		}
	}
	return false
}

// oldest returns the age of the oldest point that may be in the queue for a second time, or zero.
func (f queuedFailure) oldest(q *queue, horizon, now int64) int64 {
	if now > f.at+horizon+q.length {
		return 0
	}
	return min(now-f.from, f.waited+horizon+q.length)
}
