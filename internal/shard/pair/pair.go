// Package pair makes one series out of those that the halves of a pair of Prometheus servers have sent.
//
// The halves scrape the same targets at the same interval, but not at the same moments. Taking the points of both
// would double every count, and two that are close together could be out of order, which looks like a counter's
// reset. So one half is preferred, and the other's points are used only in place of those that it has missed.
//
// Some targets stamp their own points, at uneven times. Both halves then give a measurement the same time, so every
// time that either has sent is used.
//
// Invariants:
//   - The result depends on the timestamps alone, and not on the order or the time of their arrival.
//   - Whether a point is used depends only on the few points around it. A reader that takes [Margin] more on either
//     side gets the same points whatever range it reads.
//   - A stale marker ends the series only when the other half has ended too.
package pair

import (
	"math"
	"slices"
)

const (
	// Margin is how far beyond a range the halves must be read, in milliseconds. It is enough for the longest scrape
	// interval that PromQL works well with, which is two minutes.
	Margin = 3 * 60_000
	// deliveryTime is how long a point that is due may take to arrive, before its half counts as ended.
	deliveryTime = 15_000
)

// A Point is the time of a measurement, and where the caller keeps its value.
type Point struct {
	T     int64
	Index int
}

// A Series is the times of measurements and of stale markers, each in order.
type Series struct {
	Points  []Point
	Markers []int64
}

// A Merger merges halves, and reuses its memory. The zero value is ready for use.
type Merger struct {
	points  []Point
	markers []int64
}

// Merge returns one series for any number of halves, of which earlier ones are preferred. It is valid until the next
// call.
func (m *Merger) Merge(halves []Series) Series {
	m.points = m.points[:0]
	m.markers = m.markers[:0]
	return m.mergeAll(halves)
}

// mergeAll divides the list in two, so that a tenant which sends thousands of halves cannot make the work quadratic.
func (m *Merger) mergeAll(halves []Series) Series {
	if len(halves) == 1 {
		return halves[0]
	}
	preferred := m.mergeAll(halves[:len(halves)/2])
	other := m.mergeAll(halves[len(halves)/2:])

	points := len(m.points)
	m.points = fillGaps(m.points, preferred.Points, other.Points)
	markers := len(m.markers)
	m.markers = appendEnds(m.markers, preferred, other)
	m.markers = appendEnds(m.markers, other, preferred)
	slices.Sort(m.markers[markers:])
	return Series{Points: m.points[points:], Markers: slices.Compact(m.markers[markers:])}
}

// fillGaps appends all the preferred points, and those of the other half that stand in for missing ones.
func fillGaps(dst, preferred, other []Point) []Point {
	from := 0
	for next := 0; next <= len(preferred); next++ {
		to := from
		for to < len(other) && (next == len(preferred) || other[to].T < preferred[next].T) {
			to++
		}
		if to > from && !inStep(preferred, next, other[:to], from) {
			// A gap may be longer than Margin, so each of its ends goes by the interval there.
			atStart := spacing(preferred, next-1, other, from)
			atEnd := spacing(preferred, next, other, to-1)
			dst = appendStandIns(dst, preferred[:next], other[from:to], preferred[next:], atStart, atEnd)
		}
		if next < len(preferred) {
			dst = append(dst, preferred[next])
		}
		from = to
	}
	return dst
}

// inStep recognises the usual case quickly: the gap before preferred[next] is about as long as the one before it, and
// each has one point of the other half. Those in the gap are other[from:].
func inStep(preferred []Point, next int, other []Point, from int) bool {
	if next < 2 || next == len(preferred) || from == 0 || len(other) > from+1 {
		return false
	}
	first := preferred[next-2].T
	second := preferred[next-1].T
	between := other[from-1].T
	return first < between && between < second && second-first < Margin/2 && preferred[next].T-second <= (second-first)*5/4
}

// appendStandIns takes the other half's points that lie between some preferred points and the rest. It appends none
// unless the preferred half has missed a scrape there, and then about one for each that it missed.
func appendStandIns(dst, before, candidates, after []Point, intervalAtStart, intervalAtEnd int64) []Point {
	// A point that is nearer than this to a preferred one is that same scrape. It is a little under half an interval,
	// so that jitter cannot make a scrape count for neither side.
	const samePercent = 45
	// Where the preferred half has yet to begin or to go on, only the other's points can show that one is overdue.
	const overduePercent = 90

	from := int64(math.MinInt64)
	to := int64(math.MaxInt64)
	missed := true
	if len(before) > 0 {
		last := before[len(before)-1].T
		from = last + intervalAtStart*samePercent/100
		missed = candidates[len(candidates)-1].T > last+intervalAtStart*overduePercent/100
	}
	if len(after) > 0 {
		to = after[0].T - intervalAtEnd*samePercent/100
		missed = candidates[0].T < after[0].T-intervalAtEnd*overduePercent/100
	}
	if len(before) > 0 && len(after) > 0 {
		missed = after[0].T-before[len(before)-1].T > min(intervalAtStart, intervalAtEnd)*3/2
	}
	if !missed {
		return dst
	}
	for _, p := range candidates {
		if from < p.T && p.T <= to {
			dst = append(dst, p)
		}
	}
	return dst
}

// spacing is how far apart two different measurements are, where preferred[i] and other[j] meet at an end of a gap.
//
// That is the scrape interval, unless the target stamps its own points. Then both halves give a measurement the same
// time, and the next may follow much sooner than the last ones did.
func spacing(preferred []Point, i int, other []Point, j int) int64 {
	const soonestFraction = 10
	interval := min(intervalAt(preferred, i), intervalAt(other, j))
	if i < 0 || i >= len(preferred) {
		return interval
	}
	from := preferred[i].T - Margin/2
	to := preferred[i].T + Margin/2
	nearPreferred := nearby(preferred, i, from, to)
	nearOther := nearby(other, j, from, to)
	if !isUneven(nearPreferred) && !isUneven(nearOther) {
		return interval
	}
	from = max(from, nearPreferred[0].T-interval)
	to = min(to, nearPreferred[len(nearPreferred)-1].T+interval)
	if takeTurns(preferred, nearby(other, j, from, to), other[j].T) {
		return interval
	}
	return interval / soonestFraction
}

// nearby returns a few points on either side of points[i], as far as they lie between two times.
func nearby(points []Point, i int, from, to int64) []Point {
	const few = 4
	points = points[max(i-few, 0):min(i+few+1, len(points))]
	for len(points) > 0 && points[0].T < from {
		points = points[1:]
	}
	for len(points) > 0 && points[len(points)-1].T > to {
		points = points[:len(points)-1]
	}
	return points
}

// isUneven reports whether two intervals in a row differ by over a hundredth.
func isUneven(points []Point) bool {
	for i := 2; i < len(points); i++ {
		earlier := points[i-1].T - points[i-2].T
		later := points[i].T - points[i-1].T
		if max(earlier-later, later-earlier) > earlier/100 {
			return true
		}
	}
	return false
}

// takeTurns reports whether the halves alternate, as they do when each stamps its own scrapes. The gap that is being
// judged, which has the time given, shows nothing. One time in common may be chance.
func takeTurns(preferred, other []Point, inGap int64) bool {
	gap := countUntil(preferred, inGap)
	common := 0
	alternate := false
	for _, p := range other {
		n := countUntil(preferred, p.T)
		if n > 0 && preferred[n-1].T == p.T {
			common++
		} else if n != gap {
			alternate = true
		}
	}
	return alternate && common < 2
}

// intervalAt estimates the scrape interval at a point, as the time to its nearer neighbour unless earlier ones were shorter. It is Margin at most.
func intervalAt(points []Point, i int) int64 {
	interval := int64(Margin)
	if i > 0 && i < len(points) {
		interval = min(interval, points[i].T-points[i-1].T)
	}
	if i >= 0 && i+1 < len(points) {
		interval = min(interval, points[i+1].T-points[i].T)
	}
	return min(interval, earlierInterval(points, i))
}

// earlierInterval tells a point that stands alone after a gap from one of a slow series. It returns the longest of the
// three intervals that end before the point, since a point out of its rhythm shortens only two. It looks back by half of
// Margin at most, which every reader of the points nearby has, and returns Margin if there are not three.
func earlierInterval(points []Point, i int) int64 {
	if i < 4 || i >= len(points) || points[i].T-points[i-4].T > Margin/2 {
		return Margin
	}
	return max(points[i-1].T-points[i-2].T, points[i-2].T-points[i-3].T, points[i-3].T-points[i-4].T)
}

// appendEnds appends the times at which one half's stale markers end the whole series. If the other half is running at
// a marker, the series ends only when that half's next point is overdue, and not at all if either half goes on by then.
func appendEnds(dst []int64, marked, other Series) []int64 {
	for _, at := range marked.Markers {
		last := countUntil(other.Points, at) - 1
		if last < 0 || hasMarker(other, other.Points[last].T, at) {
			dst = append(dst, at)
			continue
		}
		end := max(at, other.Points[last].T+intervalAt(other.Points, last)*3/2+deliveryTime)
		if !hasPoint(other, at, end) && !hasMarker(other, at, end) && !hasPoint(marked, at, end) {
			dst = append(dst, end)
		}
	}
	return dst
}

// countUntil counts the points at or before t.
func countUntil(points []Point, t int64) int {
	n, _ := slices.BinarySearchFunc(points, t, func(p Point, t int64) int {
		if p.T <= t {
			return -1
		}
		return 1
	})
	return n
}

// hasPoint reports whether s has a point after one time, and no later than another.
func hasPoint(s Series, after, until int64) bool {
	i := countUntil(s.Points, after)
	return i < len(s.Points) && s.Points[i].T <= until
}

// hasMarker is hasPoint for stale markers.
func hasMarker(s Series, after, until int64) bool {
	i, _ := slices.BinarySearch(s.Markers, after+1)
	return i < len(s.Markers) && s.Markers[i] <= until
}
