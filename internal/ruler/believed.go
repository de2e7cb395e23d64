package ruler

import (
	"time"

	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A write can be much later than confirm_seconds, and still come while every recorder waits for it: another partition may have held
// the tenant's watermark, and a gap does not age while Tidemark is out of reach. The write's own partition cannot know that, but a
// node that has followed the tenant's outlooks does.

// beliefs says up to what time a tenant's windows could have gone on without points, before each late write. It is never changed in place.
type beliefs struct {
	// latest covers the outlooks so far, and is zero before the first.
	latest belief
	before map[watermark.LateWrite]belief
}

// A belief is the furthest that both the watermark and rules.Confirmation.Through had come, by a monotonic time.
type belief struct {
	through int64
	at      time.Duration
}

// with takes the next outlook.
func (b beliefs) with(o *watermark.Outlook, confirm, lateness, now time.Duration) beliefs {
	isNew := false
	for _, w := range o.LateWrites {
		_, isKnown := b.before[w]
		isNew = isNew || !isKnown
	}
	if isNew {
		before := make(map[watermark.LateWrite]belief, len(o.LateWrites))
		for _, w := range o.LateWrites {
			if known, ok := b.before[w]; ok {
				before[w] = known
			} else {
				before[w] = b.latest
			}
		}
		b.before = before
	}
	b.latest = belief{through: max(b.latest.through, min(o.Tenant, rules.NewConfirmation(o, confirm, lateness).Through)), at: now}
	return b
}

// wasAwaited reports whether a late write is known to have come before any window of the lane had given up on its points.
// An earlier leader may have gone by later outlooks. What was written ahead is left to lookBeforeEdit.
func (s *step) wasAwaited(w watermark.LateWrite) bool {
	b := s.beliefs.before[w]
	return b.through != 0 && b.at > s.owner.ledSince && w.Oldest > max(b.through, s.owner.Outlook(s.tenant).ReleasedAt)
}
