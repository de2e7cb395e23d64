// Package pair makes one series out of those that the halves of a pair of Prometheus servers have sent.
//
// The halves scrape the same targets at the same interval, but not at the same moments. Taking the points of both
// would double every count, and two that are close together could be out of order, which looks like a counter's
// reset. So one half is preferred, and the other's points are used only where that has missed some.
//
// Some targets stamp their own points, at uneven times. Both halves then give a measurement the same time, so every
// time that either has sent is used.
//
// Invariants:
//   - The result follows from the points, and not from the order or the time of their arrival. Only at the newest end
//     does the clock matter, to tell a half that has stopped from one whose point is on its way.
//   - Whether a point is used depends only on those within [Near] of it, or within [Far] if they show no short interval.
//     So a reader that takes a [Merger.Margin] more on either side gets the same points whatever range it reads. With many
//     halves that does not always hold, which is known bug Q8.
//   - A change of half leaves no gap of over an interval, unless the point that would fill it contradicts its neighbour.
//   - A stale marker ends the series only when the other half has ended too.
package pair

import (
	"math"
	"slices"
)

// These are in milliseconds.
const (
	// Near is how far the merge looks around a point of a series whose interval is shortInterval at most.
	Near          = 3 * 60_000
	shortInterval = Near * 2 / 5
	// Far is how far it looks around any other. A time between points that is over longestInterval is a gap.
	Far             = longestInterval*3/2 + deliveryTime
	longestInterval = 10*60_000 + 10_000
	// Reach is the most that Merger.Margin returns.
	Reach = 2 * Far

	// unknown is the interval of points that are too few to show one. Where one is needed, usualInterval is assumed.
	unknown       = longestInterval + 1
	usualInterval = 60_000
	// deliveryTime is how long a point that is due may take to arrive, before its half counts as ended.
	deliveryTime = 15_000
)

// mostCompared is how many halves are compared each with each. That work is quadratic, and a tenant may send thousands.
const mostCompared = 8

// UpMetric is the one by which Prometheus says whether a scrape succeeded. Its 0 tells of the half as much as of the target.
const UpMetric = "up"

// A Point is a measurement. V is its value, or a histogram's count, and Index says where the caller keeps it.
type Point struct {
	T     int64
	V     float64
	Index int
}

// A Series is measurements and the times of stale markers, each in order.
type Series struct {
	Points  []Point
	Markers []int64
}

// A Merger merges halves, and reuses its memory.
type Merger struct {
	// Now is the time by the partition's clock.
	Now int64
	// Up says that the series is of UpMetric.
	Up bool

	points  []Point
	markers []int64
	// far has the times around which the last merge looked further than Near.
	far []int64
}

// Merge returns one series for any number of halves, of which earlier ones are preferred. It is valid until the next
// call.
func (m *Merger) Merge(halves []Series) Series {
	m.points = m.points[:0]
	m.markers = m.markers[:0]
	m.far = m.far[:0]
	if m.Up {
		halves = m.withoutFailures(halves)
	}
	return m.mergeAll(halves)
}

// Margin is how far beyond a range so many halves must be read. Near will do for the horizon, unless LookedFar then says
// otherwise. It is taken twice if the merge has a second step, which builds on what the first has decided.
func (m *Merger) Margin(halves int, horizon int64) int64 {
	if m.Up || halves > 2 {
		return 2 * horizon
	}
	return horizon
}

// Widen returns a range with a margin on either side, as far as there are such times.
func Widen(minT, maxT, margin int64) (from, to int64) {
	return max(minT, math.MinInt64+margin) - margin, min(maxT, math.MaxInt64-margin) + margin
}

// LookedFar reports whether the last merge, of halves that were read between two times, would have needed more of them.
func (m *Merger) LookedFar(minT, maxT int64) bool {
	return slices.ContainsFunc(m.far, func(t int64) bool { return minT <= t-Near && t+Near <= maxT })
}

// mergeAll merges each half with what those after it give. A half that has no points nearby then changes nothing, so it
// does not matter whether the range has found it. A list of over mostCompared is divided in the middle.
func (m *Merger) mergeAll(halves []Series) Series {
	if len(halves) == 1 {
		return halves[0]
	}
	first := 1
	if len(halves) > mostCompared {
		first = len(halves) / 2
	}
	preferred := m.mergeAll(halves[:first])
	other := m.mergeAll(halves[first:])

	points := len(m.points)
	m.fillGaps(preferred.Points, other)
	markers := len(m.markers)
	m.addEnds(preferred, other)
	m.addEnds(other, preferred)
	slices.Sort(m.markers[markers:])
	return Series{Points: m.points[points:], Markers: slices.Compact(m.markers[markers:])}
}

// fillGaps adds all the preferred points, and those of the other half that stand in for missing ones.
func (m *Merger) fillGaps(preferred []Point, other Series) {
	next := 0
	for j, p := range other.Points {
		for ; next < len(preferred) && preferred[next].T <= p.T; next++ {
			m.points = append(m.points, preferred[next])
		}
		c := candidate{preferred: preferred, next: next, other: other.Points, at: j}
		if !c.isRepeated() && !c.isInStep() && (c.isAlone() || m.standsIn(c, other)) {
			m.points = append(m.points, p)
		}
	}
	m.points = append(m.points, preferred[next:]...)
}

// withoutFailures leaves out each 0 of the metric up at which another half was reaching the target. That half's points
// then stand in, as they do for the target's other series.
func (m *Merger) withoutFailures(halves []Series) []Series {
	isFailure := func(p Point) bool { return p.V == 0 }
	kept := slices.Clone(halves)
	for n, half := range halves {
		if !slices.ContainsFunc(half.Points, isFailure) {
			continue
		}
		kept[n].Points = make([]Point, 0, len(half.Points))
		for i, p := range half.Points {
			excused := false
			for o := 0; o < min(len(halves), mostCompared) && isFailure(p) && !excused; o++ {
				excused = o != n && reaches(halves[o].Points, p.T, m.intervalAround(half.Points, i, p.T))
			}
			if !excused {
				kept[n].Points = append(kept[n].Points, p)
			}
		}
	}
	return kept
}

// reaches reports whether a half's last scrape before t succeeded, and its next has not failed.
func reaches(up []Point, t, interval int64) bool {
	n := countUntil(up, t)
	recent := interval * 5 / 4
	return n > 0 && up[n-1].V != 0 && t-up[n-1].T <= recent && (n == len(up) || up[n].V != 0 || up[n].T-t > recent)
}

// addEnds adds the times at which one half's stale markers end the whole series. If the other half is running at
// a marker, the series ends only when that half's next point is overdue, and not at all if either half goes on by then.
func (m *Merger) addEnds(marked, other Series) {
	for _, at := range marked.Markers {
		last := countUntil(other.Points, at) - 1
		interval := m.intervalAround(other.Points, last, at)
		if last < 0 || hasMarker(other, other.Points[last].T, at) {
			m.markers = append(m.markers, at)
			continue
		}
		end := max(at, other.Points[last].T+interval*3/2+deliveryTime)
		if !hasPoint(other, at, end) && !hasMarker(other, at, end) && !hasPoint(marked, at, end) {
			m.markers = append(m.markers, end)
		}
	}
}

// intervalAround is the scrape interval at points[i], as far as the points around t show it.
func (m *Merger) intervalAround(points []Point, i int, t int64) int64 {
	near, before := within(points, t, Near)
	if interval := intervalAt(near, i-before); interval <= shortInterval {
		return interval
	}
	m.far = append(m.far, t)
	far, before := within(points, t, Far)
	if interval := intervalAt(far, i-before); interval != unknown {
		return interval
	}
	return usualInterval
}

// intervalAt estimates the scrape interval at a point, as the time to its nearer neighbour unless earlier ones were shorter.
func intervalAt(points []Point, i int) int64 {
	interval := int64(unknown)
	if i < 0 || i >= len(points) {
		return interval
	}
	if i > 0 {
		interval = min(interval, points[i].T-points[i-1].T)
	}
	if i+1 < len(points) {
		interval = min(interval, points[i+1].T-points[i].T)
	}
	if i < 4 {
		return interval
	}
	// This tells a point that stands alone after a gap from one of a slow series. It takes the longest of the three
	// intervals before, since a point out of its rhythm shortens only two.
	return min(interval, max(points[i-1].T-points[i-2].T, points[i-2].T-points[i-3].T, points[i-3].T-points[i-4].T))
}

// within returns the points that are no further from t than the horizon, and how many come before those.
func within(points []Point, t, horizon int64) (_ []Point, before int) {
	before = countUntil(points, t-horizon-1)
	return points[before:countUntil(points, t+horizon)], before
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
