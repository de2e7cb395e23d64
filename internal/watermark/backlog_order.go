package watermark

import "slices"

// A backlog may come in any order. A restarted vmagent or Collector sends the requests that it was retrying last, and those
// are its oldest. So the points that have come do not show how far it has got.
//
// Invariant: while a sender delivers points from an outage, the watermark stays where that outage stopped it. The hold
// of each such request begins there, and passes that on to the next. A sender that is always late holds no longer than
// its points are from before the outage's end. If the date is ahead, new points seem to be so too: see mayBeByWrongDate.
//
// A backlog that is interrupted has not ended. Its last stored request holds until the next, for as long as the sender's tries
// fail. Refusals do not inherit that hold, or a sender that stays behind would never get past it. The silence of its source does.

// keptBack is the time of an outage, in which a sender may have kept its points back.
type keptBack struct {
	from ceiling
	end  int64
}

// outageBehind returns the earliest outage that is still awaited, and that a hold's points may have waited for. Its end
// is zero if there is none. Points that are younger than half a horizon are stored before any such wait can end.
func (s *State) outageBehind(h *Hold) keptBack {
	earliest := keptBack{from: unlimited()}
	isOldBacklog := h.Kind == Backlog && h.Reason != HoldQueue && h.Seen-h.From >= max(h.Lateness, h.Horizon/2)
	if s.version < versionUnorderedBacklogs || !isOldBacklog || s.mayBeByWrongDate(h) {
		return earliest
	}
	consider := func(from ceiling, end int64) {
		mark, least := from.watermark(h.Terms), earliest.from.watermark(h.Terms)
		if end >= h.From && (mark < least || (mark == least && end > earliest.end)) {
			earliest = keptBack{from, end}
		}
	}
	for _, d := range s.doubtsOf(h.Tenant) {
		if d.closed {
			consider(d.from, d.quietTo)
		}
	}
	began, end := int64(never), int64(0)
	for r, from := range s.roughHolding(h.Terms) {
		if r.end.at+loadBalancerDelay < began { // Spans in a row are one outage.
			end = r.end.at + loadBalancerDelay
		}
		began = r.clock
		consider(from, end)
	}
	for _, t := range s.troubles[h.Tenant] {
		switch {
		case t.outageEnd != 0:
			consider(t.from, t.outageEnd)
		case t.kind == Refused || (t.kind == Failed && t.identity.Common(h.Identity) == t.identity):
			consider(t.from, t.until-h.Horizon)
		}
	}
	return earliest
}

// mayBeByWrongDate reports whether a hold's points may be old only because the date has leapt. They are a backlog while the
// tenant's sources are catching up with the date. A partition without its series cannot see that, and leaves the wait to the others.
func (s *State) mayBeByWrongDate(h *Hold) bool {
	staysBehind := func(w *witness) bool { return !w.settled && w.trailedAt >= w.steadySince+minute }
	t := s.trials[h.Tenant]
	return h.From < s.leaptAt && (t == nil || slices.ContainsFunc(t.witnesses, staysBehind))
}

func (s *State) isOutagesBacklog(t *trouble) bool {
	return s.version >= versionResumedBacklogs && t.outageEnd != 0 && t.backlog.longest != 0
}

// noteFailureInBacklog awaits the retry of a failed request that has points of a backlog's outage.
func (s *State) noteFailureInBacklog(t *trouble, h *Hold) {
	if s.isOutagesBacklog(t) && h.Kind.isFailure() && !h.Unread && h.From <= t.outageEnd {
		t.backlog.longest = max(t.backlog.longest, h.Until)
	}
}

// noteCutInBacklog returns where the outage began whose backlog a source was delivering as it fell silent. c may be nil.
func (s *State) noteCutInBacklog(c *source) ceiling {
	// A sender's other queues stop within this time of the one that made the backlog's last request.
	const otherQueues = 10 * second
	from := unlimited()
	if c == nil {
		return from
	}
	for _, t := range s.troubles[c.team.Tenant] {
		if s.isOutagesBacklog(t) && max(c.last-t.backlog.since, t.backlog.since-c.last) <= otherQueues {
			from = from.lower(t.from)
			// A brief silence is hardly awaited, and may still have failed the backlog's next request.
			t.backlog.longest = max(t.backlog.longest, c.last+c.team.Lateness+leastGap+c.team.Horizon)
		}
	}
	return from
}
