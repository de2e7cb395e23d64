package pair

// A half's interval can change, and a reload or a restart can move its scrapes, which leaves one short gap. Neither makes
// the ordinary gaps beside it holes. So a gap is judged by the half's *rhythm*, which is a gap that it keeps repeating.

const (
	// So many gaps in a row make a rhythm. Two can be alike because a scrape was missed twice.
	gapsOfARhythm = 3
	// rhythmReach is how many gaps on each side of a point are searched for one.
	rhythmReach = 2 * gapsOfARhythm
)

// spacing is the half's interval near a point, as far as the window may know of it.
func (r ref) spacing() int64 {
	near := r.gapsNear()
	if near.areEven() {
		return near.shortest
	}
	return max(near.shortest, r.rhythm())
}

// gapsNear returns the extremes of the two gaps on either side of a point, as far as the window may know of them.
func (r ref) gapsNear() gaps {
	times := r.measured.T
	near := noGaps()
	for i := max(r.at-1, 1); i < min(r.at+3, r.hi); i++ {
		if gap := times[i] - times[i-1]; times[i-1] >= r.knownFrom && !(ref{r.half, i - 1}).isStartingZero() {
			near = gaps{min(near.shortest, gap), max(near.longest, gap)}
		}
	}
	return near
}

// isStartingZero reports whether a point that has a next may be the 0 which a sender puts at a counter's start time. That is
// no scrape, so the gap after it shows no interval.
func (r ref) isStartingZero() bool {
	_, follows := r.previous()
	return !follows && r.value() == 0 && r.next().value() != 0
}

// rhythm is the slower of the nearest rhythms before and after a point, or 0 if there is none. Failed scrapes keep time too.
// A rate knows none: a slow rhythm may be skipped scrapes, and it would then be low or missing without the other half's points.
func (r ref) rhythm() int64 {
	if r.isForRate {
		return 0
	}
	times := r.stored.T
	times = times[:countUntil(times, r.measured.T[r.hi-1])]
	times = times[countBefore(times, r.storedFrom):]
	at := countBefore(times, r.measured.T[min(r.at, r.hi-1)])
	return max(nearestRhythm(times, at, -1), nearestRhythm(times, at, 1))
}

// slowerOf returns the half's rhythm at a point, if that is slower than the interval elsewhere in the window.
func (r ref) slowerOf(interval int64) int64 {
	if near := r.gapsNear(); near.longest > 0 && near.longest <= interval+interval/partsOfJitter {
		return interval
	}
	return max(interval, r.rhythm())
}

// nearestRhythm searches the gaps from one of some times on, in a direction of 1 or -1.
func nearestRhythm(times []int64, at, direction int) int64 {
	run, length := noGaps(), 0
	for range rhythmReach {
		next := at + direction
		if min(at, next) < 0 || max(at, next) >= len(times) {
			break
		}
		gap := (times[next] - times[at]) * int64(direction)
		if run = (gaps{min(run.shortest, gap), max(run.longest, gap)}); !run.areEven() {
			run, length = gaps{gap, gap}, 0
		}
		if length++; length == gapsOfARhythm {
			return run.shortest
		}
		at = next
	}
	return 0
}
