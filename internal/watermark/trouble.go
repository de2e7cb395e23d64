package watermark

import (
	"cmp"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	// maxTroubles bounds one tenant's troubles. Beyond it, the nearest two are merged into a stricter one.
	maxTroubles = 64
	// reachBack bounds how far a run of failures can keep the watermark back on suspicion alone.
	// A sender is not expected to meet a new failure at every try for longer than this.
	reachBack = 3 * minute
)

// A trouble is a span of a tenant's points that may be on their way, remembered until the partition's clock reaches until.
type trouble struct {
	kind Kind
	// The span begins after from, and ends at to. It begins after own if earlier troubles are left out of account.
	from, own ceiling
	to        int64
	// These four are as in a Hold.
	identity  Identity
	unread    bool
	upload    Upload
	newSeries Patterns
	witness   witness
	// retried says that the request was not read, and that one which begins with the same bytes has been stored.
	retried bool
	// grownTo is the length of its longest retry.
	grownTo int64

	since, until           int64
	intake                 rpc.NodeID
	sender, reason, detail string
}

// A witness is a series of a sender that has a backlog. Until it is written again, the sender's next request is still to come.
type witness struct {
	id model.SeriesID
	// placed is the partition's clock when the trouble began, and longest the latest that it may end, or zero if there is no witness.
	placed, longest int64
}

// Needs reports whether a hold would change anything. A leader leaves the others out of the log.
func (s *State) Needs(h Hold) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	t, ok := s.troubleFor(h)
	if ok && !slices.ContainsFunc(s.troubles[h.Tenant], t.isCoveredBy) {
		return true
	}
	prolongs := func(old *trouble) bool { return old.isRetriedBy(&h) && old.until < h.Until }
	return (ok && slices.ContainsFunc(s.troubles[h.Tenant], prolongs)) || s.changesLateStreams(&h, s.ceiling(h.Terms).watermark(h.Terms))
}

// LastRelease returns the time of the latest release of any tenant, or zero.
func (s *State) LastRelease() (at int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, t := range s.releases {
		at = max(at, t)
	}
	return at
}

// troubleFor returns the trouble that a hold amounts to, unless it is too late for it.
func (s *State) troubleFor(h Hold) (trouble, bool) {
	if h.Until <= s.Clock() || h.Seen <= s.releases[h.Tenant] {
		return trouble{}, false
	}
	stands := s.ceiling(h.Terms)
	mark := stands.watermark(h.Terms)
	// Points behind the watermark hold nothing, or a slow clock would stop alerts. A
	// failure is different: whatever its points, the sender's later ones wait behind it.
	if (h.Kind == InFlight || h.Kind == Backlog) && (h.To <= mark || s.isUsuallyLate(&h, mark)) {
		return trouble{}, false
	}
	own := markCeiling(max(h.From-1, mark))
	t := trouble{
		kind: h.Kind, from: own, own: own, to: max(h.To, mark+1),
		identity: h.Identity, unread: h.Unread, upload: h.Upload, newSeries: h.NewSeries,
		since: h.Seen, until: h.Until, sender: h.Sender, reason: h.Reason, detail: h.Detail,
	}
	if h.Longest != 0 {
		t.witness = witness{id: h.Witness, placed: s.Clock(), longest: h.Longest}
	}
	if h.Kind == Refused {
		t.to = h.Until
	}
	switch {
	case h.Kind == Refused && h.Unread:
		// It may have had any points at all. While such refusals go on, they are one trouble.
		t.from, t.own = stands, clockCeiling(s.Clock())
		for _, old := range s.troubles[h.Tenant] {
			if old.kind == Refused && old.unread {
				t.own = t.own.lower(old.own)
			}
		}
	case h.Kind == Refused:
		t.from = own.lower(s.inherit(h.Terms, Refused, InFlight, Backlog, Failed))
	case h.Unread:
		// One sender's failure says nothing of another's. If it did, a large tenant would never be out of trouble.
		t.from = own.lower(s.inherit(h.Terms, Refused, Backlog))
	}
	return t, true
}

// inherit returns where a failure begins that may have struck the retries of the tenant's losses, and of its troubles of the given kinds.
func (s *State) inherit(terms Terms, kinds ...Kind) ceiling {
	c := unlimited()
	for _, t := range s.troubles[terms.Tenant] {
		if slices.Contains(kinds, t.kind) {
			c = c.lower(t.passedOn(s.Clock()))
		}
	}
	for l := range s.lossesHolding(terms) {
		c = c.lower(clockCeiling(l.clock)).lower(l.ceiling(terms.Tenant).notBefore(s.Clock() - reachBack))
	}
	return c
}

// passedOn is what a trouble passes on to a later one: all of its own span, and of what it inherited only the last reachBack.
func (t *trouble) passedOn(clock int64) ceiling {
	return t.own.lower(t.from.notBefore(clock - reachBack))
}

// isRetriedBy reports whether a hold is for the same unread request, whose sender is thus known to be still trying.
// If no body arrives, a request that keeps growing counts too, since some senders add their new points to each try.
func (t *trouble) isRetriedBy(h *Hold) bool {
	switch first, next := t.upload, h.Upload; {
	case !t.unread || first.Key == 0 || first.Key != next.Key:
		return false
	case first.Length == next.Length:
		return first.Prefix == next.Prefix || first.Prefix == 0 || next.Prefix == 0
	default:
		return h.Kind == Failed && first.Prefix == 0 && next.Prefix == 0 && next.Length >= max(first.Length, t.grownTo)
	}
}

// awaitedKey returns the hash by which the trouble would know its retry, or zero.
func (t *trouble) awaitedKey() uint64 {
	switch {
	case t.kind != Failed || t.retried:
		return 0
	case t.unread:
		return t.upload.Prefix
	}
	return t.upload.Key
}

// Awaited appends the keys and prefixes of the failed requests whose retries have yet to be seen, in no order.
func (s *State) Awaited(keys []uint64) []uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, troubles := range s.troubles {
		for _, t := range troubles {
			if key := t.awaitedKey(); key != 0 {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// noteRetries ends the troubles of requests whose retries have been stored. If a retry
// came late, its intake has placed a hold for the backlog that may follow it.
func (s *State) noteRetries(stored []Retry) {
	if len(stored) == 0 {
		return
	}
	for tenant, troubles := range s.troubles {
		s.troubles[tenant] = slices.DeleteFunc(troubles, func(t *trouble) bool { return t.noteRetries(stored) })
	}
}

// noteRetries reports whether one of the stored requests had all the points that the trouble awaits.
//
// A request that was not read is known only by its first bytes, which the same sender's other requests may share. So
// its trouble stays, but now has a sender whose series have all been seen, and awaits only their missing points.
func (t *trouble) noteRetries(stored []Retry) (ended bool) {
	key := t.awaitedKey()
	if key == 0 {
		return false
	}
	if !t.unread {
		return slices.ContainsFunc(stored, func(r Retry) bool { return r.Key == key && t.upload.Length <= r.Length })
	}
	if i := slices.IndexFunc(stored, func(r Retry) bool { return r.Prefix == key }); i >= 0 {
		t.retried = true
		t.identity = stored[i].Identity
	}
	return false
}

func (t *trouble) isCoveredBy(other *trouble) bool {
	if other.until < t.until || other.to < t.to {
		return false
	}
	stricter := other.kind == t.kind || other.kind == Refused
	earlier := other.from.lower(t.from) == other.from && other.own.lower(t.own) == other.own
	// Troubles that a retry can end or prolong stand only for their own request.
	sameRequest := t.upload == other.upload || (!t.unread && t.upload.Key == other.upload.Key && t.upload.Length <= other.upload.Length)
	sameSender := other.identity.Common(t.identity) == other.identity && !other.retried
	asLong := t.witness.longest <= other.until || t.witness == other.witness
	return stricter && earlier && sameRequest && sameSender && asLong && (len(t.newSeries) > 0 || len(other.newSeries) == 0) && other.newSeries.cover(t.newSeries)
}

func (s *State) addHold(h Hold, intake rpc.NodeID) {
	s.recordLateStreams(&h, s.ceiling(h.Terms).watermark(h.Terms))
	t, ok := s.troubleFor(h)
	if !ok {
		return
	}
	t.intake = intake
	troubles := s.troubles[h.Tenant]
	for _, old := range troubles {
		// The same request from another address shows that its sender has several, so its series may remember any.
		if h.Upload.Key != 0 && h.Upload.Key == old.upload.Key {
			t.identity.Address = t.identity.Address.Common(old.identity.Address)
		}
		if old.isRetriedBy(&h) {
			old.until = max(old.until, h.Until)
			old.retried = false
			old.grownTo = max(old.grownTo, h.Upload.Length)
			// Only the first try is prolonged, since it has the points at which the sender's series
			// stopped. But a longer request may be another sender's first, and be tried again as it is.
			t.grownTo = never
			if old.upload.Length == h.Upload.Length {
				t.upload = Upload{}
			}
		}
		if old.kind == t.kind {
			t.since = min(t.since, old.since)
			if old.reason == t.reason {
				t.detail = cmp.Or(t.detail, old.detail)
			}
		}
	}
	if slices.ContainsFunc(troubles, t.isCoveredBy) {
		return
	}
	troubles = append(slices.DeleteFunc(troubles, func(old *trouble) bool { return old.isCoveredBy(&t) }), new(t))
	if len(troubles) > maxTroubles {
		troubles = mergeNearest(troubles)
	}
	s.troubles[h.Tenant] = troubles
}

// awaitBacklogs prolongs the troubles of senders that send their backlogs slowly. Only the partition that has a
// witness can do so, and one is enough, since a tenant's watermark is the least of its partitions'.
func (s *State) awaitBacklogs(shard Shard) {
	// The hold of the sender's next request reaches the log within this time of its points.
	const nextHold = 3 * second
	for tenant, troubles := range s.troubles {
		for _, t := range troubles {
			if t.until >= min(t.witness.longest, s.now+nextHold) {
				continue
			}
			if at, known := shard.LastWritten(tenant, t.witness.id); known && at <= t.witness.placed {
				t.until = min(t.witness.longest, s.now+nextHold)
			}
		}
	}
}

// mergeNearest joins the two troubles of one kind that end closest together. It prefers two of one
// sender that were refused in the same way, since a trouble that has lost its sender holds everyone's alerts.
func mergeNearest(troubles []*trouble) []*trouble {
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
		if a.kind == b.kind && distance < least {
			nearest, least = i, distance
		}
	}
	a := troubles[nearest]
	b := troubles[nearest+1]
	a.from = a.from.lower(b.from)
	a.own = a.own.lower(b.own)
	a.to = max(a.to, b.to)
	a.until = max(a.until, b.until)
	a.identity = a.identity.Common(b.identity)
	a.retried = a.retried && b.retried
	a.upload.Prefix = 0
	if !a.unread {
		a.upload = Upload{}
	}
	if (len(a.newSeries) == 0) != (len(b.newSeries) == 0) {
		a.kind = Refused // Nothing else is as strict as both.
		a.identity = Identity{}
	}
	a.newSeries = a.newSeries.With(b.newSeries...)
	return slices.Delete(troubles, nearest+1, nearest+2)
}

// outlook returns what the trouble alone makes of a tenant's outlook.
func (t *trouble) outlook(terms Terms, limit int64) Outlook {
	mark := t.from.watermark(terms)
	old := mark < limit-terms.Horizon
	awaited := Trouble{Span: Span{From: mark + 1, To: t.to}, Identity: t.identity, Stuck: t.kind == Failed && old && !t.retried}
	switch {
	case len(t.newSeries) > 0: // All the known series of its request were stored.
		awaited.NoHoles = true
	case t.kind == Backlog:
		awaited.NoHoles = t.to < limit-terms.Horizon
	case t.unread && t.upload.Prefix == 0: // A sender that gets no further than its headers gets nothing else through either.
		awaited.NoHoles = awaited.Stuck && t.to < limit-terms.Horizon
	}
	o := Outlook{Tenant: mark, Unseen: t.unseen(terms, mark, limit), Limit: limit, Troubles: []Trouble{awaited}}
	if t.kind == Refused || (t.kind == Failed && !t.retried) {
		o.Refusal = t.sender + " (" + t.reason + ")"
	}
	for _, pattern := range t.newSeries {
		o.Refused = append(o.Refused, Refusal{Pattern: pattern, Watermark: mark})
	}
	return o
}

// unseen returns the watermark of the series that have never been seen. When Tidemark refuses, any sender may be waiting
// with some. One sender's own trouble delays them by a horizon at most, and not at all once that sender is long overdue.
func (t *trouble) unseen(terms Terms, mark, limit int64) int64 {
	switch {
	case t.kind == Refused:
		return mark
	case t.retried, t.to < limit-terms.Horizon-reachBack:
		return limit
	}
	return max(mark, limit-terms.Horizon)
}
