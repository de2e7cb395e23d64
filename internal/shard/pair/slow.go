package pair

import (
	"slices"
	"sort"
)

// The scrapes of a half whose interval is over Reach stand alone, as does the point of a series that it saw only once.
// Only the past can tell the two apart, since a point must not depend on one that is more than Reach later.

// needHistory notes that the point at t depends on those within History before it.
func (m *Merger) needHistory(t int64) { m.historic = append(m.historic, t) }

// NeedsHistory reports whether the last merge must be done again for the points between two times, with halves that
// are read from History before those.
func (m *Merger) NeedsHistory(minT, maxT int64) bool {
	return slices.ContainsFunc(m.historic, func(t int64) bool { return minT <= t && t <= maxT })
}

// hide notes a point that is left out once the halves are merged. No other point then depends on whether it is shown.
func (m *Merger) hide(p Point) {
	if m.hidden == nil {
		m.hidden = map[Point]bool{}
	}
	m.hidden[p] = true
}

// successPlaces returns the places of the stored points in order, without the failures of up.
func (m *Merger) successPlaces() []place {
	if m.places == nil {
		m.places = inOrder(m.successes())
	}
	return m.places
}

// placesWithin returns those of some places, which are in order, that are from one time until another.
func placesWithin(places []place, from, to int64) []place {
	count := func(until int64) int {
		return sort.Search(len(places), func(i int) bool { return places[i].t > until })
	}
	return places[count(from-1):count(to)]
}

// hideSlowRepeats hides each point that stands alone in its half, if another half is about to repeat its scrape.
func (m *Merger) hideSlowRepeats() {
	for _, half := range m.stored {
		own := half.Points
		for i, p := range own {
			isAlone := (i == 0 || p.T-own[i-1].T > Reach) && (i+1 == len(own) || own[i+1].T-p.T > Reach)
			if isAlone && !(m.Up && isFailure(p)) && m.isAboutToBeRepeated(p.T) {
				m.hide(p)
			}
		}
	}
}

// isAboutToBeRepeated reports whether two halves take turns at one interval around t, and the next point follows more
// closely than the last. So it is the half that scrapes soon after the other that is shown, whichever is preferred:
// that its point has come is known within half an interval. Of two points in a row, only one can pass this test.
func (m *Merger) isAboutToBeRepeated(t int64) bool {
	places := m.successPlaces()
	until, after := placesWithin(places, t-History, t), placesWithin(places, t+1, t+Reach)
	if len(after) == 0 {
		return false
	}
	m.needHistory(t)
	if len(until) < 3 {
		return false
	}
	first, second, own, next := until[len(until)-3], until[len(until)-2], until[len(until)-1], after[0]
	takeTurns := first.half == own.half && second.half == next.half && first.t < second.t && second.t < own.t
	isNearerToNext := func(before, p, after place) bool {
		return after.t-p.t < p.t-before.t || (after.t-p.t == p.t-before.t && after.half < p.half)
	}
	return takeTurns && isAbout(own.t-first.t, next.t-second.t) && isNearerToNext(second, own, next) && !isNearerToNext(first, second, own)
}

// isSlowlyExcused is isExcused for a failure of half n whose interval is not known from the points within Far. The other
// half must not be overdue by its own interval, nor by that of half n, as far as History shows them.
func (m *Merger) isSlowlyExcused(n int, t int64) bool {
	m.needHistory(t)
	lastInterval := func(half int) int64 {
		points := m.stored[half].Points
		if i := countUntil(points, t) - 1; i > 0 && t-points[i-1].T <= History {
			return points[i].T - points[i-1].T
		}
		return History
	}
	return slices.ContainsFunc(m.spells.before(t), func(o int) bool {
		up := m.stored[o].Points
		recent := min(lastInterval(n)*5/4, lastInterval(o)*5/4, History)
		return o != n && reaches(up[:countUntil(up, t+Reach)], t, recent)
	})
}

// confirmsAFailure reports whether the failure of a half at t is the one that ends its excuse for the preferred half's
// last, and comes long after that. A query looks back only some minutes, so a rule might else see neither.
func (m *Merger) confirmsAFailure(t int64, preferred, own []Point) bool {
	own, preferred = own[:countUntil(own, t-1)], preferred[:countUntil(preferred, t)]
	if len(own) > 0 && t-own[len(own)-1].T <= shortInterval {
		return false
	}
	m.far = append(m.far, t)
	if len(own) == 0 || len(preferred) == 0 {
		return false
	}
	excuse, excused := own[len(own)-1], preferred[len(preferred)-1]
	return !isFailure(excuse) && isFailure(excused) && t-excuse.T <= Reach && excuse.T <= excused.T && t-excused.T > shortInterval
}
