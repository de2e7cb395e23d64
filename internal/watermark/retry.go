package watermark

import (
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

// A trouble lasts as long as its hold asked, unless its sender is heard from again. This file has those cases,
// as in the table "When a trouble ends" in docs/watermark.md.

// A request is what a trouble knows of the write that caused it, by which it recognises that write's retries.
type request struct {
	Upload
	// unread says that it was not decoded, so that only its sender, its length and its first bytes are known.
	unread bool
	// retried says that it is unread, and that one which begins with the same bytes has been stored.
	retried bool
	// grownTo is the length of its longest retry, or never if it is itself a retry.
	grownTo int64
}

// endsWith reports whether the same retries end and prolong the troubles of both requests.
func (r *request) endsWith(other *request) bool {
	return r.Upload == other.Upload || (!r.unread && r.Key == other.Key && r.Length <= other.Length)
}

// isRetriedBy reports whether a hold is for the same unread request, whose sender is thus known to be still trying.
// If no body arrives, a request that keeps growing counts too, since some senders add their new points to each try.
func (r *request) isRetriedBy(h *Hold) bool {
	switch next := h.Upload; {
	case !r.unread || r.Key == 0 || r.Key != next.Key:
		return false
	case r.Length == next.Length:
		return r.Prefix == next.Prefix || r.Prefix == 0 || next.Prefix == 0
	default:
		return h.Kind == Failed && r.Prefix == 0 && next.Prefix == 0 && next.Length >= max(r.Length, r.grownTo)
	}
}

// noteEarlierTry updates the new trouble of a hold, and an old one, if they are tries of the same request.
func (t *trouble) noteEarlierTry(old *trouble, h *Hold) {
	// The same request from another address shows that its sender has several, so its series may remember any.
	if h.Upload.Key != 0 && h.Upload.Key == old.request.Key {
		t.identity.Address = t.identity.Address.Common(old.identity.Address)
	}
	if !old.request.isRetriedBy(h) {
		return
	}
	old.until = max(old.until, h.Until)
	old.request.retried = false
	old.request.grownTo = max(old.request.grownTo, h.Upload.Length)
	// Only the first try is prolonged, since it has the points at which the sender's series
	// stopped. But a longer request may be another sender's first, and be tried again as it is.
	t.request.grownTo = never
	if old.request.Length == h.Upload.Length {
		t.request.Upload = Upload{}
	}
}

// awaitedKey returns the hash by which the trouble would know that its retry is stored, or zero.
func (t *trouble) awaitedKey() uint64 {
	switch {
	case t.kind != Failed || t.request.retried:
		return 0
	case t.request.unread:
		return t.request.Prefix
	}
	return t.request.Key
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
	if !t.request.unread {
		return slices.ContainsFunc(stored, func(r Retry) bool { return r.Key == key && t.request.Length <= r.Length })
	}
	if i := slices.IndexFunc(stored, func(r Retry) bool { return r.Prefix == key }); i >= 0 {
		t.request.retried = true
		t.identity = stored[i].Identity
	}
	return false
}

// A backlog follows a sender that is far behind, by one of its series. Until that series is
// written again, the sender's next request is still to come. The zero value follows nobody.
type backlog struct {
	series model.SeriesID
	// since is the shard's time when the trouble began, and longest the latest that it may end.
	since, longest int64
}

// awaitBacklogs prolongs the troubles of senders that send their backlogs slowly. Only the partition that has the
// backlog's series can do so, and one is enough, since a tenant's watermark is the least of its partitions'.
func (s *State) awaitBacklogs(shard Shard) {
	// The hold of the sender's next request reaches the log within this time of its points.
	const nextHold = 3 * second
	for tenant, troubles := range s.troubles {
		for _, t := range troubles {
			until := min(t.backlog.longest, s.now+nextHold)
			if t.until >= until {
				continue
			}
			if at, known := shard.LastWritten(tenant, t.backlog.series); known && at <= t.backlog.since {
				t.until = until
			}
		}
	}
}
