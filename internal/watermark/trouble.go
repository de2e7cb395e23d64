package watermark

import (
	"cmp"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/rpc"
)

// This file turns holds into troubles. It follows the table "Where a trouble begins" in docs/watermark.md.
// retry.go says when a trouble ends, and outlook.go what it means for a reader.

const (
	// maxTroubles bounds one tenant's troubles. Beyond it, the nearest two are merged into a stricter one.
	maxTroubles = 64
	// reachBack bounds how far a run of failures can keep the watermark back on suspicion alone.
	// A sender is not expected to meet a new failure at every try for longer than this.
	reachBack = 3 * minute
)

// A trouble is a span of a tenant's points that may be on their way.
type trouble struct {
	kind Kind
	// The span begins after from, and ends at to. A failed request may have been the retry of an earlier one, so from
	// may be inherited from earlier troubles and losses. Without them, the span would begin after own.
	from, own ceiling
	to        int64
	// The trouble is forgotten when the partition's clock reaches until.
	until int64

	// identity and newSeries say whose points are awaited, as in a Hold.
	identity  Identity
	newSeries Patterns
	// What happens to its request or its backlog can end the trouble sooner or later.
	request request
	backlog backlog
	// outageEnd, unless it is zero, says that from is that of an outage which ended then: see backlog_order.go.
	outageEnd int64

	origin origin
}

// An origin is what an operator is told of a trouble. No watermark depends on it, except by HoldUncompared, and in that
// troubles of one limit are merged first.
type origin struct {
	since                  int64
	intake                 rpc.NodeID
	sender, reason, detail string
}

// Needs reports whether a hold would change anything. A leader leaves the others out of the log.
func (s *State) Needs(h Hold) bool {
	if h.Kind.isChannel() {
		return true
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	if h.Kind.IsForAll() {
		return s.needsCrowdHold(&h)
	}
	if t, ok := s.troubleFor(h); ok {
		known := s.troubles[h.Tenant]
		prolongs := func(old *trouble) bool {
			return (old.request.isRetriedBy(&h) || s.mayShareQueue(old, &h)) && old.until < h.Until
		}
		if !s.isCovered(&t, known...) || slices.ContainsFunc(known, prolongs) {
			return true
		}
	}
	return len(h.Streams) > 0 && s.changesLateStreams(&h, s.ceiling(h.Terms).watermark(h.Terms))
}

// AwaitsRetries reports whether a tenant is held for requests that have failed, or may have.
func (s *State) AwaitsRetries(t Terms) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(s.doubtsOf(t.Tenant)) > 0 || s.passedOnByFailures(t, Refused, Failed) != unlimited()
}

// troubleFor returns the trouble that a hold amounts to, unless it is too late for it.
func (s *State) troubleFor(h Hold) (trouble, bool) {
	if h.Until <= s.Clock() || h.Seen <= s.releases[h.Tenant] {
		return trouble{}, false
	}
	current := s.ceiling(h.Terms)
	mark := current.watermark(h.Terms)
	// Points behind the watermark hold nothing, or a wrong clock would stop alerts. A failure is different: whatever its
	// points, the sender's later ones wait behind it. So is a sender that keeps coming a little late.
	trails := s.trails(&h)
	if !h.Kind.isFailure() && !trails && (h.To <= mark || s.isUsuallyLate(&h, mark)) {
		return trouble{}, false
	}
	t := trouble{
		kind: h.Kind, to: max(h.To, mark+1), until: h.Until, identity: h.Identity, newSeries: h.NewSeries,
		request: request{Upload: h.Upload, unread: h.Unread},
		origin:  origin{since: h.Seen, sender: h.Sender, reason: h.Reason, detail: h.Detail},
	}
	t.from, t.own = s.beginning(&h, current)
	if o := s.outageBehind(&h); !trails {
		t.from, t.outageEnd = t.from.lower(o.from), o.end
	}
	if h.Kind == Refused {
		t.to = h.Until
	}
	if h.Longest != 0 {
		t.backlog = backlog{series: h.BacklogSeries, since: s.Heard(), longest: h.Longest}
		if trails { // It is not catching up, so its next request may be a whole interval away.
			t.backlog.longest = h.Seen + h.Horizon
		}
	}
	return t, true
}

// beginning returns where the trouble of a hold begins, with and without what it inherits. current is the tenant's ceiling.
func (s *State) beginning(h *Hold, current ceiling) (from, own ceiling) {
	own = markCeiling(max(h.From-1, current.watermark(h.Terms)))
	switch {
	case h.Kind == Refused && h.Unread:
		// It may have had any points at all. While such refusals go on, they are one trouble.
		own = clockCeiling(s.Clock())
		for _, old := range s.troubles[h.Tenant] {
			if old.kind == Refused && old.request.unread {
				own = own.lower(old.own)
			}
		}
		return current, own
	case h.Kind == Refused:
		return own.lower(s.inherit(h.Terms, Refused, InFlight, Backlog, Failed)), own
	case h.Unread:
		// One sender's failure says nothing of another's. If it did, a large tenant would never be out of trouble.
		return own.lower(s.inherit(h.Terms, Refused, Backlog)), own
	}
	return own, own
}

// inherit returns the earliest point that a request may have had, if it was a retry after rough time, after its
// source's silence, or after one of the tenant's troubles of the given kinds.
func (s *State) inherit(terms Terms, kinds ...Kind) ceiling {
	c := s.passedOnByFailures(terms, kinds...)
	for _, d := range s.doubtsOf(terms.Tenant) {
		if d.closed && s.isFirstRetry(d.lastFailure, d.horizon) { // An open one goes on waiting for its own series, and need not hold any others.
			c = c.lower(d.own).lower(d.from.notBefore(s.Clock() - reachBack))
		}
	}
	return c
}

// passedOnByFailures is inherit without the doubts.
func (s *State) passedOnByFailures(terms Terms, kinds ...Kind) ceiling {
	c := unlimited()
	for _, t := range s.troubles[terms.Tenant] {
		if slices.Contains(kinds, t.kind) {
			c = c.lower(t.passedOn(s.Clock()))
		}
	}
	for r, from := range s.roughHolding(terms) {
		c = c.lower(from.notBefore(s.Clock() - reachBack))
		if r.isOutage() || s.isFirstRetry(r.lastFailure(terms.Horizon), terms.Horizon) {
			c = c.lower(clockCeiling(r.clock))
		}
	}
	for l, later := range s.lossesHolding(terms) {
		if l.kind == stranded && (l.hasOpenRoll(terms.Tenant) || (l.patient && later.extends)) {
			continue // It goes on waiting for its own series, and need not hold any others.
		}
		c = c.lower(clockCeiling(l.clock)).lower(l.ceiling(terms.Tenant).notBefore(s.Clock() - reachBack))
	}
	return c
}

// passedOn is what a trouble passes on to a later one: all of its own span, and of what it inherited only the last reachBack.
func (t *trouble) passedOn(clock int64) ceiling {
	return t.own.lower(t.from.notBefore(clock - reachBack))
}

// addHold remembers a hold, unless a trouble already stands for it, and drops the troubles that it stands for.
func (s *State) addHold(h Hold, intake rpc.NodeID) {
	if h.Kind.isChannel() {
		s.noteChannel(&h, intake)
		return
	}
	if h.Kind.IsForAll() {
		s.addCrowdHold(&h, intake)
		return
	}
	if h.Kind == Backlog && h.Reason != HoldQueue && h.Seen-h.From >= h.Lateness {
		s.noteLate(h.Tenant) // So the partition that has the rules knows of it, wherever the points went.
	}
	if len(h.Streams) > 0 {
		s.recordLateStreams(&h, s.ceiling(h.Terms).watermark(h.Terms))
	}
	t, ok := s.troubleFor(h)
	if !ok {
		return
	}
	t.origin.intake = intake
	if team := s.teams[h.Tenant]; team != nil && h.Kind == Refused {
		team.failed = s.thisMoment()
	}
	troubles := s.troubles[h.Tenant]
	for _, old := range troubles {
		t.noteEarlierTry(old, &h)
		s.noteFailureInBacklog(old, &h)
		if s.mayShareQueue(old, &h) {
			old.prolongQueue(&h)
		}
		if old.kind == t.kind {
			t.origin.continueFrom(&old.origin)
		}
	}
	if s.isCovered(&t, troubles...) {
		return
	}
	troubles = append(slices.DeleteFunc(troubles, func(old *trouble) bool { return s.isCovered(old, &t) }), new(t))
	if len(troubles) > maxTroubles {
		troubles = s.mergeNearest(troubles, h.Terms)
	}
	s.troubles[h.Tenant] = troubles
}

// continueFrom lets an operator see a run of troubles as one, which began with the first.
func (o *origin) continueFrom(old *origin) {
	o.since = min(o.since, old.since)
	if old.reason == o.reason {
		o.detail = cmp.Or(o.detail, old.detail)
	}
}

// isCovered reports whether one of the others stands for a trouble. No refusal stands for an outage's backlog, which may
// have to outlast it.
func (s *State) isCovered(t *trouble, others ...*trouble) bool {
	return slices.ContainsFunc(others, func(other *trouble) bool {
		return t.isCoveredBy(other) && (other.kind == t.kind || !s.isOutagesBacklog(t))
	})
}

// isCoveredBy reports whether the other trouble awaits all that this one does, for at least as long.
func (t *trouble) isCoveredBy(other *trouble) bool {
	if other.until < t.until || other.to < t.to || (other.outageEnd < t.outageEnd && other.kind != Refused) {
		return false
	}
	asStrict := (other.kind == t.kind && other.isUncompared() == t.isUncompared()) || other.kind == Refused
	asEarly := other.from.lower(t.from) == other.from && other.own.lower(t.own) == other.own
	asLong := t.backlog.longest <= other.until || t.backlog == other.backlog
	sameSender := other.identity.Common(t.identity) == other.identity && !other.request.retried
	// A trouble with new series awaits no holes in the known ones, so it cannot stand for one that does.
	sameSeries := len(t.newSeries) > 0 || len(other.newSeries) == 0
	return asStrict && asEarly && asLong && sameSender && t.request.endsWith(&other.request) && sameSeries && other.newSeries.cover(t.newSeries)
}

// mergeNearest joins the two troubles of one kind that end closest together. It prefers two of one
// sender that were refused in the same way, since a trouble that has lost its sender holds everyone's alerts.
//
// Those that together span over a horizon come last. Otherwise the oldest could take in each new one, and so never end.
// Refusals are left out of that, since each spans a horizon by itself.
func (s *State) mergeNearest(troubles []*trouble, terms Terms) []*trouble {
	compareCauses := func(a, b *trouble) int {
		return cmp.Or(a.identity.compare(b.identity), cmp.Compare(a.limit(), b.limit()))
	}
	slices.SortStableFunc(troubles, func(a, b *trouble) int {
		return cmp.Or(cmp.Compare(a.kind, b.kind), compareCauses(a, b), cmp.Compare(a.to, b.to))
	})
	nearest := 0
	least := int64(math.MaxInt64)
	for i := range len(troubles) - 1 {
		a, b := troubles[i], troubles[i+1]
		distance := max(b.to-a.to, a.to-b.to)
		if compareCauses(a, b) != 0 {
			distance += retention
		}
		if span := max(a.to, b.to) - a.from.lower(b.from).watermark(terms); a.kind != Refused && span > terms.Horizon && s.version >= versionShortMerges {
			distance = 2*retention + span
		}
		if a.kind == b.kind && distance < least {
			nearest, least = i, distance
		}
	}
	merged, other := troubles[nearest], troubles[nearest+1]
	queue, hasQueue := commonQueue(merged.request.Upload, other.request.Upload)
	merged.absorb(other)
	if hasQueue && s.version >= versionSources {
		merged.request = request{Upload: queue, unread: true}
	}
	return slices.Delete(troubles, nearest+1, nearest+2)
}

// absorb widens a trouble to stand for another of its kind too. No stored retry can end it from then on.
func (t *trouble) absorb(other *trouble) {
	if t.isUncompared() && !other.isUncompared() {
		t.origin, t.request.unread = other.origin, other.request.unread
	}
	t.from = t.from.lower(other.from)
	t.own = t.own.lower(other.own)
	t.to = max(t.to, other.to)
	t.until, t.outageEnd = max(t.until, other.until), max(t.outageEnd, other.outageEnd)
	t.identity = t.identity.Common(other.identity)
	t.request.retried = t.request.retried && other.request.retried
	t.request.Prefix = 0
	if !t.request.unread {
		t.request.Upload = Upload{}
	}
	if (len(t.newSeries) == 0) != (len(other.newSeries) == 0) {
		t.kind = Refused // Nothing else is as strict as both.
		t.identity = Identity{}
	}
	t.newSeries = t.newSeries.With(other.newSeries...)
}
