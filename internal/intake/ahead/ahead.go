// Package ahead decides whether points from the future are rejected for good, or are to be sent again.
//
// Such a point shows that one of two clocks is wrong, but not which. If it is the node's, a 400 has the sender drop a
// good point. If it is that of one agent behind a relay, a 503 stops the queue that the others share. The point cannot
// settle that, so the cluster's other requests do: each one that can be stored is a witness for the date or against it.
//
// The invariant: the greatest Word among the intakes decides for every point, whoever sent it. A point that it does not
// reject waits, for LongestWait at most.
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
	// sweep is how many requests in a row are ahead when a backlog runs past a clock that has stood still.
	sweep = 8
	// glance is how long a cluster without witnesses waits for some, and then how long it is Glancing.
	glance = time.Minute
	// longestGap allows for a sender's backoff, and for an intake that gets few of the requests.
	longestGap = 10 * time.Minute
)

// A Word is what an intake's recent requests say of its date. Its values are sent between nodes.
type Word int

const (
	// None means that no request could be stored. Points wait.
	None Word = iota
	// Current means that no request that could be stored was ahead. Points are rejected.
	Current
	// Ahead means that some were, as when a backlog has run past a slow clock. Points wait.
	Ahead
	// Glancing means that points are rejected, to see whether witnesses are queued behind them.
	Glancing
	// KeptPace means that a request has agreed with the date which was no backlog passing by. Points are rejected.
	KeptPace
)

// A Judge keeps one intake's Word. It is safe for concurrent use, and its zero value has seen no request. All times
// that it is given are monotonic.
type Judge struct {
	mu sync.Mutex
	// requests is all that it is told of, and ahead the witnesses against the date.
	requests, ahead streak
	// These are when the last witnesses cease to count: for the date, for it and in no backlog, and against it.
	currentUntil, keptPaceUntil, aheadUntil time.Duration
	// futureUntil is the same for the last point from the future.
	futureUntil time.Duration
	// aheadInARow counts the witnesses against the date since the last request that was none.
	aheadInARow int
	// waiting is the points that have met a doubt, and unheard those of them that have met None.
	waiting, unheard streak
	// glanceEnds is the end of its own glance. After any intake's that has found it no witness, it waits for nextGlance.
	glanceEnds, nextGlance time.Duration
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
			j.aheadUntil = now + memory
			j.aheadInARow++
		}
		return
	}
	j.aheadInARow = 0
	if newest < -maxAge && now >= j.futureUntil {
		return // An old request says nothing of the date, unless it comes after later ones, and so from a second clock.
	}
	j.requests.extend(now)
	j.currentUntil, j.nextGlance = now+memory, 0
	if j.requests.length() >= memory || now < j.glanceEnds {
		j.keptPaceUntil = now + memory
	}
	if j.word(now) != Ahead {
		j.waiting, j.unheard = streak{}, streak{}
	}
}

// Word returns what this intake's requests say.
func (j *Judge) Word(now time.Duration) Word {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.word(now)
}

func (j *Judge) word(now time.Duration) Word {
	switch {
	case now < j.keptPaceUntil && j.aheadInARow < sweep:
		return KeptPace
	case now < j.glanceEnds:
		return Glancing
	case now < j.aheadUntil:
		return Ahead
	case now < j.currentUntil:
		return Current
	}
	return None
}

// MustWait reports whether a request is to be sent again for its points from the future. others gives the greatest
// Word of the other intakes, and is called only if that could matter.
func (j *Judge) MustWait(now time.Duration, others func() Word) bool {
	word := j.Word(now)
	if word != KeptPace {
		word = max(word, others())
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.requests.extend(now)
	j.futureUntil = now + memory
	if word != None || now < j.nextGlance {
		j.unheard = streak{}
	} else if j.unheard.extend(now); j.unheard.length() >= glance {
		j.glanceEnds, word = now+glance, Glancing
	}
	switch word {
	case Current, KeptPace:
		j.waiting = streak{}
		return false
	case Glancing:
		j.nextGlance = now + LongestWait
		return false
	}
	j.waiting.extend(now)
	return j.waiting.length() < LongestWait
}
