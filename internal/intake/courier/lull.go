package courier

import "time"

const (
	// A lull is this many times the usual gap between shipments. If they come at random, hardly any gap is as long.
	gapsPerLull = 12
	leastLull   = 500 * time.Microsecond
	// With more shipments open than this, the node keeps to the beat for a second.
	fewShipments = 64
	// What a gathering has shown of the gaps counts for this much after the next.
	fading = 7.0 / 8
)

// A lull tells when waiting for the beat would gather nothing more.
//
// A fleet's requests trickle in all the time, and each moment of waiting adds to the round. But a few
// senders that each wait for their answer come back together, and then nobody is left to come.
// For them the beat is not a delay but a limit on their rate.
type lull struct {
	gathering  bool
	waiting    bool          // no shipment has ended since the last one came
	last       time.Duration // when a shipment last came
	span, gaps float64       // the length and number of the recent gaps between shipments
	manyUntil  time.Duration
}

// arrive takes note of a shipment, which is one of so many open ones.
func (l *lull) arrive(now time.Duration, open int) {
	// After an answer this may be its sender again, who would not have come for any waiting.
	if l.gathering || l.waiting {
		l.span, l.gaps = l.span+float64(now-l.last), l.gaps+1
	}
	if open > fewShipments {
		l.manyUntil = now + time.Second
	}
	l.gathering, l.waiting, l.last = true, true, now
}

// answer takes note that a shipment has ended.
func (l *lull) answer() { l.waiting = false }

// leave ends a gathering.
func (l *lull) leave() {
	if l.gathering {
		l.gathering, l.span, l.gaps = false, l.span*fading, l.gaps*fading
	}
}

// length returns the silence after which shipments should leave, unless they are better off on the beat.
func (l *lull) length(now time.Duration) (_ time.Duration, ok bool) {
	length := max(leastLull, time.Duration(gapsPerLull*l.span/(l.gaps+1)))
	return length, length < beat/2 && now >= l.manyUntil
}
