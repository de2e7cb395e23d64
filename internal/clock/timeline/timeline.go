// Package timeline tells how much time has surely passed on a clock whose date may be wrong.
//
// A start with a date that is a month ahead looks just like one after a stop of a month. So whatever cannot be undone,
// such as hiding a point or refusing it, goes by the time that the clock has run through, and not by its date.
//
// The invariant: however the clock is stepped, Ago(d) passes a time that the clock has shown only once d has really
// passed since. It errs only by forward steps that are too short to tell from running.
package timeline

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// longestTick is the longest step of the clock that counts as running. It allows for an election or a restart.
	longestTick = time.Minute
	// roughly is how far apart two times may be and still count as one date.
	roughly = 15 * time.Minute
	// maxLeaps bounds a Timeline. Beyond it, the oldest leaps count as one.
	maxLeaps = 256
)

// A Leap is a stretch of time through which the clock did not run. Either it was stopped, or its date is wrong, and
// nothing tells which.
type Leap struct {
	From int64 `json:"from"`
	To   int64 `json:"to"`
}

// A Timeline is the time on a clock, and how it got there. It is immutable. The zero value has yet to show any time.
type Timeline struct {
	Now int64 `json:"now"`
	// Leaps are in order, and do not overlap.
	Leaps []Leap `json:"leaps,omitempty"`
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
	if l.Now != 0 && now-l.Now > longestTick.Milliseconds() {
		leaps = append(slices.Clip(leaps), Leap{l.Now, now})
	}
	return Timeline{now, bounded(leaps)}
}

func bounded(leaps []Leap) []Leap {
	excess := len(leaps) - maxLeaps
	if excess <= 0 {
		return leaps
	}
	return append([]Leap{{leaps[0].From, leaps[excess].To}}, leaps[excess+1:]...)
}

// Merge returns a timeline with the latest time of several, and the leaps of all.
func Merge(lines []Timeline) Timeline {
	var now int64
	var all, leaps []Leap
	for _, l := range lines {
		now = max(now, l.Now)
		all = append(all, l.Leaps...)
	}
	slices.SortFunc(all, func(a, b Leap) int { return cmp.Compare(a.From, b.From) })
	for _, leap := range all {
		if last := len(leaps) - 1; last >= 0 && leap.From <= leaps[last].To {
			leaps[last].To = max(leaps[last].To, leap.To)
		} else {
			leaps = append(leaps, leap)
		}
	}
	return Timeline{now, bounded(leaps)}
}

// Ago returns the latest time that is surely so old, or math.MinInt64 if the clock has yet to show any.
func (l Timeline) Ago(age time.Duration) int64 {
	if l.Now == 0 {
		return math.MinInt64
	}
	at := l.Now - age.Milliseconds()
	for _, leap := range slices.Backward(l.Leaps) {
		if at >= leap.To {
			break
		}
		at -= leap.To - leap.From
	}
	return at
}

// Earliest returns what the clock would show without its leaps.
func (l Timeline) Earliest() int64 {
	earliest := l.Now
	for _, leap := range l.Leaps {
		earliest -= leap.To - leap.From
	}
	return earliest
}

// IsUndoneBy reports whether a time is about what the clock would show without its last long leap.
func (l Timeline) IsUndoneBy(now int64) bool {
	margin := roughly.Milliseconds()
	for _, leap := range slices.Backward(l.Leaps) {
		if length := leap.To - leap.From; length > margin {
			without := l.Now - length
			return without-margin <= now && now <= without+margin
		}
	}
	return false
}

// LeaptSince returns how many of the milliseconds since a time the clock has leapt over.
func (l Timeline) LeaptSince(at int64) (leapt int64) {
	for _, leap := range l.Leaps {
		leapt += max(leap.To-max(leap.From, at), 0)
	}
	return leapt
}

// LeaptOver reports whether the clock has leapt over a time, or to just before it. A clock that is set back to such a
// time takes back a leap, and none of the time that it ran through before that.
func (l Timeline) LeaptOver(at int64) bool {
	return slices.ContainsFunc(l.Leaps, func(leap Leap) bool {
		return leap.From < at && at <= leap.To+roughly.Milliseconds()
	})
}
