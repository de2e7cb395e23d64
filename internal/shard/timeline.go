package shard

import (
	"slices"
	"time"
)

const (
	// minLeap is the shortest step of a partition's clock that is not taken to have passed.
	minLeap = 15 * time.Minute
	// maxLeaps bounds a Timeline. Beyond it, the two that lie closest together count as one.
	maxLeaps = 256
)

// A Leap is a stretch of time through which a partition's clock did not run. Either the partition was down, or its date is
// wrong, and nothing tells which.
type Leap struct{ From, To int64 }

// A Timeline is the time on a partition's clock, and how it got there. It is immutable.
//
// Expired points are hidden by the date, which can be set right. But they are dropped only once the partition has run for
// their whole retention, so a wrong date destroys nothing sooner than the right one would.
type Timeline struct {
	Now int64
	// Leaps are in order, and do not overlap.
	Leaps []Leap
}

// Then returns the timeline once the clock shows another time. A clock that is set back takes back the leaps beyond it.
func (l Timeline) Then(now int64) Timeline {
	leaps := l.Leaps
	for len(leaps) > 0 && leaps[len(leaps)-1].To > now {
		last := leaps[len(leaps)-1]
		leaps = leaps[:len(leaps)-1]
		if last.From < now {
			leaps = append(slices.Clip(leaps), Leap{last.From, now})
		}
	}
	if l.Now != 0 && now-l.Now > minLeap.Milliseconds() {
		leaps = append(slices.Clip(leaps), Leap{l.Now, now})
	}
	if len(leaps) > maxLeaps {
		closest := 0
		for i := range leaps[1:] {
			if leaps[i+1].From-leaps[i].To < leaps[closest+1].From-leaps[closest].To {
				closest = i
			}
		}
		leaps = slices.Concat(leaps[:closest], []Leap{{leaps[closest].From, leaps[closest+1].To}}, leaps[closest+2:])
	}
	return Timeline{now, leaps}
}

// runningAgo returns the time that the clock showed when it had yet to run for some milliseconds.
func (l Timeline) runningAgo(milliseconds int64) int64 {
	at := l.Now - milliseconds
	for _, leap := range slices.Backward(l.Leaps) {
		if at < leap.To {
			at -= leap.To - leap.From
		}
	}
	return at
}

// SetTimeline tells the shard its partition's timeline. It must come before the Advance to that time.
func (sh *Shard) SetTimeline(l Timeline) { sh.timeline.Store(&l) }

// dropCutoff is the time before which points may be dropped. clock is the shard's.
func (sh *Shard) dropCutoff(retention time.Duration, clock int64) int64 {
	cutoff := retentionCutoff(retention, clock, sh.store.cfg.Earliest().UnixMilli())
	if l := sh.timeline.Load(); l != nil {
		return min(cutoff, l.runningAgo(retention.Milliseconds()))
	}
	return cutoff
}
