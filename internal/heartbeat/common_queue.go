package heartbeat

import (
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// This file has one hold stand for those of queues.go, when an intake with many tenants is slow, or most of them have
// fallen behind. It moves on with the queue as theirs would. Only a tenant that needs a stricter hold gets its own.

const (
	// longestFolded is the longest backlog's hold that the common one takes over, since every tenant then waits for it.
	longestFolded = 45 * second
	// leastFolded is how many of one heartbeat are worth that.
	leastFolded = 100
)

type commonQueue struct {
	// anyone stands for a tenant with the default terms that uses every queue.
	anyone writer
	// unusual has the writers whose terms are stricter, or whose requests have failed in a queue.
	unusual map[*writer]struct{}
	// The last hold keeps the partitions' clocks at clock until a time.
	clock, until int64
}

func newCommonQueue() commonQueue {
	terms := watermark.TermsOf(&tenant.Tenant{Settings: tenant.Defaults()})
	return commonQueue{anyone: writer{terms: terms, isAnyone: true}, unusual: map[*writer]struct{}{}}
}

func (c *commonQueue) isUsual(t watermark.Terms) bool {
	return t.Lateness >= c.anyone.terms.Lateness && t.Horizon <= c.anyone.terms.Horizon
}

func (c *commonQueue) stands(now int64) bool { return now < c.until }

// isCommon reports whether the queues would hold most of many tenants.
func (qs *queues) isCommon() bool {
	q := qs.byAddress[anyAddress]
	return len(qs.writers) >= manyTenants && (qs.answers.areSlow() || (q != nil && q.hasMost))
}

// commonHolds returns the hold for all tenants, unless the last still stands, and those of the tenants that it does not cover.
func (qs *queues) commonHolds(now int64) (due []*pendingHold) {
	c := &qs.common
	if c.stands(now) {
		return nil
	}
	from, why := qs.reach(&c.anyone, now)
	if from <= now-c.anyone.terms.Lateness {
		c.clock, c.until = from-1+c.anyone.terms.Lateness, now+queueStep-now%queueStep
		due = append(due, allBehind(c.clock, c.until, now, why))
	}
	for w := range c.unusual {
		if c.isUsual(w.terms) && !qs.mayBeRequeued(w, now) {
			delete(c.unusual, w)
		} else if h := qs.unusualHold(w, now); h != nil {
			due = append(due, h)
		}
	}
	return due
}

// unusualHold returns a tenant's own hold, or nil. It ends with the common one, since the tenant is not looked at before.
func (qs *queues) unusualHold(w *writer, now int64) *pendingHold {
	c := &qs.common
	if !c.stands(now) {
		return qs.holdOf(w, now)
	}
	from, why := qs.reach(w, now)
	if from-1+w.terms.Lateness >= c.clock || w.terms.Horizon == 0 {
		return nil
	}
	return w.hold(from, c.until, now, why)
}

func allBehind(clock, until, now int64, why string) *pendingHold {
	return &pendingHold{Hold: watermark.Hold{
		Kind: watermark.AllBehind, From: clock, To: clock, Unread: true, Seen: now, Until: until, Detail: why,
	}}
}

// fold replaces the backlogs that lie within the common hold by one more hold for all. That reaches no further back, so
// senders with slow clocks cannot stop everybody's watermark. But it lasts longer, so it never stands for a flood or for a few.
func (qs *queues) fold(holds []*pendingHold, now int64) []*pendingHold {
	c := &qs.common
	if !c.stands(now) {
		return holds
	}
	clock, until := now, int64(0)
	var kept []*pendingHold
	for _, h := range holds {
		ownClock, ownUntil := h.From-1+h.Lateness, max(h.Until, h.Longest)
		if h.Kind == watermark.Backlog && ownClock >= c.clock && ownUntil <= now+longestFolded && !qs.isFlood(h.Tenant, now) {
			clock, until = min(clock, ownClock), max(until, ownUntil)
		} else {
			kept = append(kept, h)
		}
	}
	if len(holds)-len(kept) < leastFolded {
		return holds
	}
	return append(kept, allBehind(clock, until, now, "the senders of many tenants have backlogs"))
}
