package scheduler

import (
	"math"
	"time"
)

// This file refuses claims at once while a queue stands. A burst or a failover makes a queue too, which is served in full.
// But once claims have waited out their time, more are coming than can be served, and those that would wait long are
// better refused before anything is spent on them. The wait is judged for all tenants together, since each of thousands may
// have only one claim.

const (
	// A queue stands until standsFor after it has refused a claim.
	standsFor = 5 * time.Second
	// It then takes only as many claims as it has lately granted in standingWait.
	standingWait = 2 * time.Second
)

// A standing is what a Queue knows of the wait of its foreground claims.
type standing struct {
	until time.Duration
	// usual and surging are the sizes of the waiting claims, by what their flows were when they came.
	usual, surging int64
	// granted is the size granted each second, as of grantedAt.
	granted   float64
	grantedAt time.Duration
}

// count adds a waiter's size, or takes it away if sign is -1.
func (s *standing) count(w *waiter, sign int64) {
	switch {
	case w.Background:
	case w.surging:
		s.surging += sign * w.Size
	default:
		s.usual += sign * w.Size
	}
}

// noteAnswer takes the end of a wait.
func (s *standing) noteAnswer(w *waiter, granted bool, now time.Duration) {
	s.count(w, -1)
	switch {
	case w.Background:
	case granted:
		s.granted, s.grantedAt = s.rate(now)+float64(w.Size)/recentPeriod.Seconds(), now
	case w.MaxWait > 0 && now-w.since >= w.MaxWait:
		s.until = now + standsFor
	}
}

func (s *standing) rate(now time.Duration) float64 {
	return s.granted * math.Exp(-(now-s.grantedAt).Seconds()/recentPeriod.Seconds())
}

// turnsAway reports whether a claim of a flow, which may be nil, would wait too long in a standing queue. Flows at their
// usual rate go first, so they are never turned away for a surge.
func (q *Queue) turnsAway(f *flow) bool {
	s := &q.standing
	if q.now >= s.until || len(q.foreground.ready) == 0 {
		return false
	}
	ahead := s.usual
	if f != nil && q.isSurging(f) {
		ahead += s.surging
	}
	if float64(ahead) <= s.rate(q.now)*standingWait.Seconds() {
		return false
	}
	s.until = q.now + standsFor
	return true
}

// Stands reports whether the queue has lately had to refuse claims that were not background work.
func (q *Queue) Stands() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.scheduler.clock.Mono() < q.standing.until
}
