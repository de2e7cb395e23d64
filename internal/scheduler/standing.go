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
	// Handicaps under leastHandicap are those of tenants with a request now and then.
	leastHandicap = 50 * time.Millisecond
)

// A standing is what a Queue knows of the wait of its foreground claims.
type standing struct {
	until time.Duration
	// usual and surging are the waiting claims, by what their flows were when they came.
	usual, surging crowd
	// granted is the size granted each second, as of grantedAt.
	granted   float64
	grantedAt time.Duration
}

// A crowd is some waiting claims.
type crowd struct {
	size int64
	// handicaps is the sum of each one's size times its flow's handicap, in milliseconds.
	handicaps int64
}

// count adds a waiter, or takes it away if sign is -1.
func (s *standing) count(w *waiter, sign int64) {
	if w.Background {
		return
	}
	c := &s.usual
	if w.surging {
		c = &s.surging
	}
	c.size += sign * w.Size
	c.handicaps += sign * w.Size * w.handicap.Milliseconds()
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

// turnsAway reports whether a claim of a flow, which may be nil, would wait too long in a standing queue. It goes by the
// order of writes: a flow at its usual rate passes all that surge, and one that uses far less than those that wait is never
// turned away. So the queue is kept short by refusing the tenants that use the most.
func (q *Queue) turnsAway(f *flow) bool {
	s := &q.standing
	if q.now >= s.until || len(q.foreground.ready) == 0 {
		return false
	}
	ahead, rivals, own := s.usual.size, s.usual, time.Duration(0)
	if f != nil {
		f.advance(q.now, q.pressure)
		if own = f.handicap(); q.isSurging(f) {
			ahead, rivals = ahead+s.surging.size, s.surging
		}
	}
	isSmall := rivals.size > 0 && 2*own+leastHandicap < time.Duration(rivals.handicaps/rivals.size)*time.Millisecond
	if isSmall || float64(ahead) <= s.rate(q.now)*standingWait.Seconds() {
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
