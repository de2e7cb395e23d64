// Package ahead decides whether points from the future are rejected for good, or are to be sent again.
//
// Such a point shows that one of two clocks is wrong, but not which. If it is the node's, a 400 has the sender drop a
// good point. If it is that of one agent behind a relay, a 503 stops the queue that the others share. The point cannot
// settle that, so the cluster's other requests do: each one that can be stored is a witness for the date or against it.
//
// The invariant: the intakes' joint Testimony decides for every point. It rejects none whose time most senders share. A
// point that it does not reject waits, for LongestWait at most.
package ahead

import (
	"sync"
	"time"
)

const (
	// LongestWait is how long a date stays in doubt, since a queue that has a point of next year at its head would stand
	// for a year. Prometheus keeps its points for twice as long.
	LongestWait = time.Hour
	// tolerance is how far ahead a request may be, and maxAge how far behind, and still be a witness for the date.
	tolerance, maxAge = 2 * time.Minute, 5 * time.Minute
	// memory is how long a witness counts, and how long after the first request one may be part of a backlog. After an
	// outage each sender brings a backlog that crosses a slow clock, but all have returned within a retry horizon.
	memory = 2 * time.Minute
	// A point can be stored for so many minutes beyond the tolerance. A backlog that runs past a clock which has stood
	// still is seen in at least sweep of them, and a sender that is merely fast in one or two.
	minutesAhead, sweep = 8, 6
	// glance is how long a cluster without witnesses waits for some, and then how long it is glancing.
	glance = time.Minute
	// longestGap allows for a sender's backoff, and for an intake that gets few of the requests.
	longestGap = 10 * time.Minute
)

// A Judge keeps one intake's Testimony. It is safe for concurrent use, and its zero value has seen no request. All times
// that it is given are monotonic.
type Judge struct {
	mu   sync.Mutex
	seen Testimony
	// requests is all that it is told of, and ahead the witnesses against the date.
	requests, ahead streak
	// futureUntil is when the last point from the future ceases to count.
	futureUntil time.Duration
	// waiting is the points that have met a doubt, and unheard those of them that have met no witness.
	waiting, unheard streak
	// After any intake's glance that has found it no witness, it waits for nextGlance.
	nextGlance time.Duration
	senders    counter
}

// A streak is a run of events without a gap of longestGap.
type streak struct {
	begun       bool
	began, last time.Duration
}

func (s *streak) extend(now time.Duration) {
	if !s.begun || now-s.last >= longestGap {
		s.begun, s.began = true, now
	}
	s.last = now
}

func (s *streak) length() time.Duration { return s.last - s.began }

// Witness takes a request that has points which can be stored, and how far the oldest and the newest of those are ahead
// of the node's time.
func (j *Judge) Witness(oldest, newest, now time.Duration) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if oldest > tolerance {
		j.requests.extend(now)
		// One sender that stays a few minutes fast must not raise a doubt again and again.
		if j.ahead.extend(now); j.ahead.length() < LongestWait {
			for m := minuteOf(oldest); m <= minuteOf(newest); m++ {
				j.seen.Ahead[m] = now + memory
			}
		}
		return
	}
	j.seen.NotAhead = now + memory
	if newest < -maxAge && now >= j.futureUntil {
		return // An old request says nothing of the date, unless it comes after later ones, and so from a second clock.
	}
	j.requests.extend(now)
	j.seen.Current, j.nextGlance = now+memory, 0
	if j.requests.length() >= memory || now < j.seen.Glance {
		j.seen.KeptPace = now + memory
	}
	if j.seen.word(now) != ahead {
		j.waiting, j.unheard = streak{}, streak{}
	}
}

// minuteOf returns the place in Testimony.Ahead of a point that is so far ahead.
func minuteOf(lead time.Duration) int { return min(int((lead-tolerance)/time.Minute), minutesAhead-1) }

// Testimony returns what this intake has seen.
func (j *Judge) Testimony() Testimony {
	j.mu.Lock()
	defer j.mu.Unlock()
	seen := j.seen
	seen.Senders = j.senders.shift(0)
	return seen
}

// MustWait reports whether a request is to be sent again for its points from the future. others is the joint Testimony
// of the other intakes.
func (j *Judge) MustWait(others Testimony, now time.Duration) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	others.Senders = Count{} // They are CountAgainst's, and need not be copied.
	seen := j.seen.Join(others)
	word := seen.word(now)
	j.requests.extend(now)
	j.futureUntil = now + memory
	if seen.showsSweep(now) {
		j.seen.Swept = now + memory
	}
	if word != none || now < j.nextGlance {
		j.unheard = streak{}
	} else if j.unheard.extend(now); j.unheard.length() >= glance {
		j.seen.Glance, word = now+glance, glancing
	}
	switch word {
	case current, keptPace:
		j.waiting = streak{}
		return false
	case glancing:
		j.nextGlance = now + LongestWait
		return false
	}
	j.waiting.extend(now)
	return j.waiting.length() < LongestWait
}
