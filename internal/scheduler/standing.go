package scheduler

import (
	"math"
	"time"
)

// This file refuses claims at once while a queue stands. A burst or a failover makes a queue too, which is served in full.
// But once claims have waited out their time, more are coming than can be served, and those that would wait long are
// better refused before anything is spent on them. The wait is judged for all tenants together, since each of thousands may
// have only one claim.
//
// Invariant: only claims of its own tier, or of a lower one, get a claim turned away. A refusal costs its sender a backoff and
// its tenant's alerts a retry horizon, so a flood's queue must not be held against the others.

const (
	// A queue stands until standsFor after it has refused a claim.
	standsFor = 5 * time.Second
	// It then takes only as many claims as it has lately granted in standingWait.
	standingWait = 2 * time.Second
	// Handicaps under leastHandicap are those of tenants with a request now and then.
	leastHandicap = 50 * time.Millisecond
)

// A standing is what a Queue knows of the wait of its foreground claims, by the tiers that their flows had when they came.
type standing [tiers]crowd

// A crowd is the waiting claims of one tier.
type crowd struct {
	size int64
	// handicaps is the sum of each one's size times its flow's handicap, in milliseconds.
	handicaps int64
	// until is when the queue no longer stands for this tier.
	until time.Duration
	// granted is the size granted each second after a wait, as of grantedAt.
	granted   float64
	grantedAt time.Duration
}

// count adds a waiter, or takes it away if sign is -1.
func (s *standing) count(w *waiter, sign int64) {
	if !w.Background {
		c := &s[w.tier]
		c.size += sign * w.Size
		c.handicaps += sign * w.Size * w.handicap.Milliseconds()
	}
}

// noteAnswer takes the end of a wait.
func (s *standing) noteAnswer(w *waiter, granted bool, now time.Duration) {
	s.count(w, -1)
	switch c := &s[w.tier]; {
	case w.Background:
	case granted:
		c.granted, c.grantedAt = c.rate(now)+float64(w.Size)/recentPeriod.Seconds(), now
	case w.MaxWait > 0 && now-w.since >= w.MaxWait:
		s.standFrom(w.tier, now)
	}
}

// standFrom has the queue stand for a tier, and for those that wait behind it.
func (s *standing) standFrom(t tier, now time.Duration) {
	for ; t < tiers; t++ {
		s[t].until = now + standsFor
	}
}

func (c *crowd) rate(now time.Duration) float64 {
	return c.granted * math.Exp(-(now-c.grantedAt).Seconds()/recentPeriod.Seconds())
}

// turnsAway reports whether a claim of a flow, which may be nil, would wait too long in a standing queue. It goes by the
// order of writes: a flow passes all of a higher tier, and one that uses far less than those that wait is never turned away.
// So the queue is kept short by refusing the tenants that use the most.
func (q *Queue) turnsAway(f *flow) bool {
	if q.now >= q.standing[floodTier].until || len(q.foreground.ready) == 0 {
		return false
	}
	t, own := usualTier, time.Duration(0)
	if f != nil {
		f.advance(q.now, q.pressure)
		t, own = q.tierOf(f), f.handicap()
	}
	rivals := &q.standing[t]
	ahead, rate := int64(0), 0.0
	for i := range t + 1 {
		ahead, rate = ahead+q.standing[i].size, rate+q.standing[i].rate(q.now)
	}
	isSmall := rivals.size > 0 && 2*own+leastHandicap < time.Duration(rivals.handicaps/rivals.size)*time.Millisecond
	if q.now >= rivals.until || isSmall || float64(ahead) <= rate*standingWait.Seconds() {
		return false
	}
	q.standing.standFrom(t, q.now)
	return true
}

// Stands reports whether the queue has lately had to refuse claims that were not background work.
func (q *Queue) Stands() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.scheduler.clock.Mono() < q.standing[floodTier].until
}
