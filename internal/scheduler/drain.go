package scheduler

import (
	"math"
	"time"
)

// This file bounds the writes under way by how long a busy node takes to finish them.
//
// The window of live writes follows the delay at once, so each quiet moment lets in all that the memory holds. On a node with
// little processor time that is more than it finishes before their deadlines. It then stores them in vain, since their senders
// try again, and it may never catch up. See journal/after-an-outage.md.
//
// Invariant: the bound is never below the guarantee of LiveWrite, and holds only while the node is short of processor time.

// longestDrain is how long such a node may take to finish what it has admitted. It counts as short for as long after it last was.
const longestDrain = 2 * time.Second

// A drain follows how fast a Queue's permits are released.
type drain struct {
	// rate is in bytes a second, as of updated.
	rate                float64
	updated, shortUntil time.Duration
}

func (d *drain) rateAt(now time.Duration) float64 {
	if now-d.updated >= probeEvery {
		d.rate, d.updated = d.rate*math.Exp(-(now-d.updated).Seconds()/recentPeriod.Seconds()), now
	}
	return d.rate
}

func (d *drain) note(bytes int64, now time.Duration) {
	d.rate = d.rateAt(now) + float64(bytes)/recentPeriod.Seconds()
}

// livePlaces is the window of live writes, in bytes.
func (s *Scheduler) livePlaces(q *Queue) float64 {
	d, window := &q.drain, s.window(LiveWrite, 1)*bytesPerCore
	if s.Overloaded() {
		d.shortUntil = q.now + longestDrain
	}
	if q.now >= d.shortUntil {
		return window
	}
	guarantee := LiveWrite.terms().guarantee * s.coresHad() * bytesPerCore
	return min(window, max(guarantee, d.rateAt(q.now)*longestDrain.Seconds()))
}

// coresHad is the processors that the node is getting, and at least one.
func (s *Scheduler) coresHad() float64 { return max(1, min(s.machine.Had(), float64(s.Cores()))) }
