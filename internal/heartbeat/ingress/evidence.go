package ingress

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// probeOverdue is how long probes must have failed. With the heartbeat that follows, it is a third of the default lateness.
	probeOverdue = 4 * time.Second
	// writeOverdue is how much longer than usual a tenant must have been silent. It covers the time that reports take.
	writeOverdue = 3 * time.Second
	// longestBackoff is the longest that a common sender waits after a refusal, and between two writes.
	longestBackoff = 70 * time.Second

	// A tenant is missed only after it has written at leastWrites different times, over at least leastSpan.
	// If the sample is full, so many tenants make up for half of that span.
	leastWrites = 3
	leastSpan   = 20 * time.Second
	// severalTenants is the smallest number of tenants whose doing the same is taken for more than chance.
	severalTenants = 3

	// longestOutage is how long failed probes are believed while no tenant is missed. It is also how long
	// a silent tenant is remembered, unless it stopped when a sign began, or is part of one, that still lasts.
	longestOutage = 10 * time.Minute
)

// A report is what one intake has seen in one interval.
type report struct {
	// Served and Refused are the hashes of the tenants that sent a request. Those in Refused were told to try again later.
	Served  []uint64 `json:"served,omitempty"`
	Refused []uint64 `json:"refused,omitempty"`
	// Checkers are the hashes of the User-Agents that were told that this intake is ready.
	Checkers []uint64 `json:"checkers,omitempty"`
	// Probed says that a probe came through the load balancer.
	Probed bool `json:"probed,omitempty"`
}

// evidence is what an observer has learnt from reports. It is pure. Its time is the number of
// intervals that it has been told of, so an observer that was paused does not take that for silence.
type evidence struct {
	now time.Duration
	// probed is when a probe last succeeded, or zero if none has.
	probed time.Duration
	// own follows the observer's own probes, if it sends any.
	own flapping
	// written says that a write has come.
	written bool
	// answered is as in a Memory. awaitedCheckers are those from before a restart, until they or a write have come.
	answered          bool
	awaitedCheckers   []uint64
	tenants, checkers histories
	// waits are kept by tenant. One from before a restart has no history yet.
	waits map[uint64]*Wait
	// since is when the sign that is now seen began, or zero.
	since time.Duration
}

func newEvidence(m Memory) *evidence {
	e := &evidence{
		now: interval, answered: m.Answered, awaitedCheckers: slices.Clone(m.Checkers),
		tenants: histories{}, checkers: histories{}, waits: map[uint64]*Wait{},
	}
	for _, w := range m.Waits {
		e.waits[w.Tenant] = &w
	}
	return e
}

func (e *evidence) add(r report) {
	if r.Probed {
		e.probed, e.answered = e.now, true
	}
	e.written = e.written || len(r.Served)+len(r.Refused) > 0
	e.awaitedCheckers = slices.DeleteFunc(e.awaitedCheckers, func(c uint64) bool { return e.written || slices.Contains(r.Checkers, c) })
	maps.DeleteFunc(e.waits, func(_ uint64, w *Wait) bool { return r.ends(w) })
	for _, tenant := range r.Refused {
		e.tenants.note(tenant, e.now).refused = true
	}
	for _, tenant := range r.Served {
		e.tenants.note(tenant, e.now).refused = false
	}
	for _, checker := range r.Checkers {
		e.checkers.note(checker, e.now)
	}
	e.tenants.trim()
	e.checkers.trim()
}

// advance ends an interval, and forgets the tenants and checkers that are no longer expected.
func (e *evidence) advance() {
	e.now += interval
	gone := func(_ uint64, h *history) bool {
		if e.regular(h) {
			return e.now-h.last > longestOutage && !e.stoppedWithSign(h) && h.missedSince == 0
		}
		return e.now-h.last > longestBackoff
	}
	// Whether one is regular depends on how many there are, so all are judged before any is forgotten.
	for _, hs := range []histories{e.checkers, e.tenants} {
		left := maps.Clone(hs)
		maps.DeleteFunc(left, gone)
		maps.DeleteFunc(hs, func(hash uint64, _ *history) bool { return left[hash] == nil })
	}
	e.tenants.trimAbsent()
	for _, h := range e.tenants {
		h.absent = e.overdue(h)
	}
}

func (e *evidence) stoppedWithSign(h *history) bool {
	return e.since != 0 && e.since-2*longestBackoff <= h.last && h.last <= e.since+longestBackoff
}

// hasSignFrom reports whether there would be a sign even without the tenants and checkers that fell silent before a time.
// One sign may last for good, as when most tenants have left, and a later outage begins under it.
func (e *evidence) hasSignFrom(at time.Duration) bool {
	later := *e
	later.tenants, later.checkers = e.tenants.seenSince(at), e.checkers.seenSince(at)
	return later.sign() != ""
}

func (e *evidence) regular(h *history) bool {
	span := leastSpan
	if len(e.tenants) >= sampleSize {
		span /= 2
	}
	return h.spans(span)
}

// spans reports whether it has come often enough to be missed, and for at least so long.
func (h *history) spans(span time.Duration) bool {
	return len(h.gaps)+1 >= leastWrites && h.last-h.first >= span
}

// isLate is for a history that has some gaps. The first comparison spares most of them the sorting.
func (h *history) isLate(now time.Duration) bool {
	return now > h.last+writeOverdue && now > h.due()+writeOverdue
}

// due is when the tenant should have written again. It goes by the longest of the recent gaps, but
// passes over one in twelve, so that an outage does not teach it to expect the next.
func (h *history) due() time.Duration {
	if h.refused {
		return h.last + longestBackoff
	}
	gaps := append(make([]time.Duration, 0, keptGaps), h.gaps...)
	slices.Sort(gaps)
	return h.last + gaps[len(gaps)-1-len(gaps)/12]
}

// outage returns the sign that the load balancer is down, or the empty string if there is none. Call it once in each interval.
func (e *evidence) outage() string {
	sign := cmp.Or(e.sign(), e.suspicion())
	if sign == "" {
		e.since = 0
		// Nobody is missed, although the address has long stopped answering. So it has gone out of use.
		e.answered = e.answered && e.now-e.probed <= longestOutage
	} else if e.since == 0 {
		e.since = e.now
	}
	e.noteMissed()
	e.beginWaits()
	return sign
}

// noteMissed notes whose silence is part of a sign. That of a tenant which stops alone, long after a sign began, is not.
func (e *evidence) noteMissed() {
	all := slices.AppendSeq(slices.Collect(maps.Values(e.tenants)), maps.Values(e.checkers))
	earliest := e.now
	for _, h := range all {
		earliest = min(earliest, h.last)
	}
	for _, h := range all {
		from := h.last - longestBackoff
		if e.since == 0 || !e.overdue(h) || (earliest < from && !e.hasSignFrom(from)) {
			h.missedSince = 0
		} else if h.missedSince == 0 {
			h.missedSince = e.now
		}
	}
}

// signAge returns how long ago the sign began, or a tenant's silence last became part of one.
func (e *evidence) signAge() time.Duration {
	latest := e.since
	for _, h := range e.tenants {
		latest = max(latest, h.missedSince)
	}
	return e.now - latest
}

// answers reports whether a probe has just come through the load balancer.
func (e *evidence) answers() bool { return e.probed != 0 && e.now-e.probed <= probeOverdue }

func (e *evidence) sign() string {
	switch {
	case e.probed != 0 && !e.answers() && e.believesProbes(e.probed):
		return "the cluster does not answer at --external-url"
	case e.own.flaps(e.now) && e.believesProbes(e.own.first):
		return "the cluster answers only now and then at --external-url"
	case e.fellSilent():
		// The probes take the nodes' way to the load balancer, which may work while that of the senders does not.
		return "most tenants stopped writing at the same moment"
	case e.answers():
		return ""
	}
	if e.checksStopped() {
		return "health checks and writes stopped at the same moment"
	}
	return ""
}

// believesProbes reports whether probes that have been failing since a time are a sign. The address may
// merely have gone out of use, so after a while it takes a tenant that is missed too.
func (e *evidence) believesProbes(since time.Duration) bool {
	if e.writingAsUsual(since) {
		return false
	}
	for _, h := range e.tenants {
		stoppedWithThem := h.last <= since+probeOverdue || e.own.flaps(e.now)
		if e.overdue(h) && h.due() >= since && stoppedWithThem {
			return true
		}
	}
	return e.now-since <= longestOutage || !e.anyWriting()
}

// writingAsUsual reports whether several tenants have written since the probes began to fail, and none is missed. The fault
// is then with the probes, which carry no credentials and may be the first to be dropped under a flood of connections.
func (e *evidence) writingAsUsual(since time.Duration) bool {
	writing := 0
	for _, h := range e.tenants {
		if e.overdue(h) && h.due() >= since {
			return false
		}
		if h.last > since+writeOverdue {
			writing++
		}
	}
	return writing >= severalTenants
}

func (e *evidence) overdue(h *history) bool {
	return e.regular(h) && h.isLate(e.now)
}

func (e *evidence) anyWriting() bool {
	for _, h := range e.tenants {
		if e.now-h.last <= longestBackoff {
			return true
		}
	}
	return false
}

// fellSilent reports whether there is a moment since which several tenants have sent
// nothing, though each was due to, and they are at least twice as many as those that have.
func (e *evidence) fellSilent() bool { return e.silentOutnumber(e.writingAfter) }

func (e *evidence) writingAfter(moment time.Duration) (writing int) {
	for _, h := range e.tenants {
		if h.wentOnAfter(moment) {
			writing++
		}
	}
	return writing
}

// silentOutnumber is fellSilent with a given way to count the tenants that have written after a moment.
func (e *evidence) silentOutnumber(writingAfter func(moment time.Duration) int) bool {
	type absence struct{ last, due time.Duration }
	var overdue []absence
	for _, h := range e.tenants {
		if e.overdue(h) {
			overdue = append(overdue, absence{h.last, h.due()})
		}
	}
	for _, earliest := range overdue {
		moment := earliest.due
		silent := 0
		for _, a := range overdue {
			if a.last <= moment && moment <= a.due {
				silent++
			}
		}
		if silent >= severalTenants && silent >= 2*writingAfter(moment) {
			return true
		}
	}
	return false
}
