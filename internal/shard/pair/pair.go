// Package pair makes one series out of those that the halves of a pair of Prometheus servers have sent.
//
// The halves scrape the same targets at the same interval, but not at the same moments. Taking the points of both
// would double every count, and two that are close together could be out of order, which looks like a counter's
// reset. So one half is preferred, and the other's points are used only where that has missed some. Each change
// to the other half and back adds a point, so the merge does not go back for a short run between two outages.
//
// Some targets stamp their own points, at uneven times. Both halves then give a measurement the same time, so every
// time that either has sent is used.
//
// Invariants:
//   - The result follows from the points, and not from the order or the time of their arrival. Only at the newest end
//     does the clock matter, to tell a half that has stopped from one whose point is on its way.
//   - Whether a point is used depends only on the stored points from [History] before it until [Reach] after it, and never
//     on what the merge has made of a third half. So a reader gets the same points whatever range it reads, if it takes
//     [Merger.Margin] more on either side, Reach when [Merger.NeedsMore] says so, and then History before the range
//     when [Merger.NeedsHistory] does.
//   - A change of half leaves no gap of over an interval, unless the point that would fill it contradicts its neighbour.
//   - A stale marker ends the series only when the other half has ended too.
package pair

import (
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

// These are in milliseconds.
const (
	// Near is how far the merge looks around a point of a series whose interval is shortInterval at most.
	Near          = 3 * 60_000
	shortInterval = Near * 2 / 5
	// Far is how far it looks around any other. A time between points that is over longestInterval is a gap,
	// unless there is no shorter one.
	Far             = longestInterval*3/2 + deliveryTime
	longestInterval = 10*60_000 + 10_000
	// Reach is how far a point can have an effect on earlier ones. Which points of a half are failures or short runs depends on those
	// within Far, and the merge looks at what is left.
	Reach = 2 * Far
	// History is how far the merge looks back from a point that stands alone. It is the longest interval that it can see.
	History = 2 * Reach

	// unknown is the interval of points that are too few to show one. Where one is needed, usualInterval is assumed.
	unknown       = Reach + 1
	usualInterval = 60_000
	// deliveryTime is how long a point that is due may take to arrive, before its half counts as ended.
	deliveryTime = 15_000
)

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
	// historic has the times from which it looked back further than Reach.
	historic []int64
	// hidden and places are made when they are first needed, which a healthy pair with a short interval never does.
	hidden map[Point]bool
	places []place
	// disputes has the times at which it left out a point for another with a different value.
	disputes  []int64
	junctions []model.Junction
	// stored has the halves of the last merge, and spells says in which order they have sent.
	stored []Series
	spells spells
}

// Merge returns one series for any number of halves, of which earlier ones are preferred. It is valid until the next
// call.
func (m *Merger) Merge(halves []Series) Series {
	m.points = m.points[:0]
	m.markers = m.markers[:0]
	m.far = m.far[:0]
	m.historic = m.historic[:0]
	m.hidden, m.places = nil, nil
	m.disputes = m.disputes[:0]
	m.junctions = m.junctions[:0]
	m.stored = halves
	m.spells.reset(halves)
	if m.Up {
		halves = m.withoutFailures(halves)
	}
	if shown := m.withoutShortRuns(halves); len(shown) == 2 {
		m.fillGaps(shown)
	} else {
		m.fillGapsOfMany(shown)
	}
	m.hideSlowRepeats()
	if m.hidden != nil {
		m.points = slices.DeleteFunc(m.points, func(p Point) bool { return m.hidden[p] })
	}
	for n, half := range halves {
		for _, at := range half.Markers {
			m.addEnd(halves, n, at)
		}
	}
	slices.Sort(m.markers)
	return Series{Points: m.points, Markers: slices.Compact(m.markers)}
}

// Margin is how far beyond a range the halves must be read at first. It is twice as much if the merge begins by leaving
// out failures.
func (m *Merger) Margin() int64 {
	if m.Up {
		return 2 * Near
	}
	return Near
}

// Widen returns a range with a margin on either side, as far as there are such times. After the range it is Reach at most.
func Widen(minT, maxT, margin int64) (from, to int64) {
	ahead := min(margin, Reach)
	return max(minT, math.MinInt64+margin) - margin, min(maxT, math.MaxInt64-ahead) + ahead
}

// NeedsMore reports whether the last merge, of halves that were read between two times, must be done again with a margin
// of Reach.
func (m *Merger) NeedsMore(minT, maxT int64) bool {
	return slices.ContainsFunc(m.far, func(t int64) bool { return minT <= t-Near && t+Near <= maxT }) || m.mayHaveShortRuns(maxT)
}

// Disputed reports whether the last merge met different values for one time, between two times. That happens if one
// sender's own series are taken for halves, but also if each half records the result of a rule.
func (m *Merger) Disputed(minT, maxT int64) bool {
	return slices.ContainsFunc(m.disputes, func(t int64) bool { return minT <= t && t <= maxT })
}

// Interval is the scrape interval that a half of the last merge has at t, if the points around show one. NeedsMore then
// takes those into account.
func (m *Merger) Interval(half int, t int64) (_ int64, known bool) {
	points := m.stored[half].Points
	return m.intervalAround(points, countUntil(points, t)-1, t)
}

// fillGaps adds all the points of the first of two halves, and those of the second that stand in for missing ones.
func (m *Merger) fillGaps(halves []Series) {
	preferred, other := halves[0].Points, halves[1].Points
	next := 0
	for j, p := range other {
		for ; next < len(preferred) && preferred[next].T <= p.T; next++ {
			m.points = append(m.points, preferred[next])
		}
		c := candidate{preferred: preferred, next: next, other: other, at: j}
		if m.admits(&c, 0, 1) {
			m.points = append(m.points, p)
		}
	}
	m.points = append(m.points, preferred[next:]...)
}

// admits reports whether one half, given by its number, leaves room for a candidate of another.
func (m *Merger) admits(c *candidate, preferred, own int) bool {
	if c.isRepeated() {
		if math.Float64bits(c.preferred[c.next-1].V) != math.Float64bits(c.point().V) {
			m.disputes = append(m.disputes, c.point().T)
		}
		return false
	}
	return !c.isInStep() && (c.isAlone() || m.standsIn(*c, preferred, own))
}

// withoutFailures leaves out each 0 of the metric up at which another half was reaching the target. That half's points
// then stand in, as they do for the target's other series.
//
// For a slow half that is known only from distant points, so no other point may depend on it. Such failures are kept
// here, and hidden.
func (m *Merger) withoutFailures(halves []Series) []Series {
	kept := slices.Clone(halves)
	for n, half := range halves {
		if !slices.ContainsFunc(half.Points, isFailure) {
			continue
		}
		kept[n].Points = make([]Point, 0, len(half.Points))
		for i, p := range half.Points {
			if isFailure(p) {
				interval, known := m.intervalAround(half.Points, i, p.T)
				if m.isExcused(n, p.T, interval) {
					if m.hasSuccessAt(p.T) {
						m.disputes = append(m.disputes, p.T)
					}
					continue
				}
				if !known && m.isSlowlyExcused(n, p.T) {
					m.hide(p)
				}
			}
			kept[n].Points = append(kept[n].Points, p)
		}
	}
	return kept
}

// isExcused reports whether a half other than n was reaching the target at t. Its scrapes must be about as near to t as
// the interval of half n, or as its own if that is longer.
func (m *Merger) isExcused(n int, t, interval int64) bool {
	if len(m.stored) > 2 {
		m.far = append(m.far, t) // A slow half may be running, of which nothing has been read.
	}
	return slices.ContainsFunc(m.spells.before(t), func(o int) bool {
		up := m.stored[o].Points
		if o == n {
			return false
		}
		if reaches(up, t, interval*5/4) {
			return true
		}
		own, known := m.intervalAround(up, countUntil(up, t)-1, t)
		return known && own > interval && reaches(up, t, own*5/4) && reaches(up, t, m.shortestOfLate(up, t, own, interval)*5/4)
	})
}

// shortestOfLate is the shortest time between a half's last few points until t. It tells one that is slow from one that
// has missed scrapes. A gap that fits neither what seems to be its interval, nor its partner's, only shows a change of rhythm.
func (m *Merger) shortestOfLate(points []Point, t, seeming, partners int64) int64 {
	const few = 5
	m.far = append(m.far, t)
	points, _ = within(points[:countUntil(points, t)], t, Far)
	shortest := seeming
	for i := max(len(points)-few, 0) + 1; i < len(points); i++ {
		if gap := points[i].T - points[i-1].T; isMultiple(seeming, gap) || isMultiple(gap, partners) {
			shortest = min(shortest, gap)
		}
	}
	return shortest
}

// isMultiple reports whether a time is a whole number of intervals, to within a 20th of one.
func isMultiple(time, interval int64) bool {
	over := time % interval
	return min(over, interval-over) <= interval/20
}

// hasSuccessAt reports whether some half reached the target at exactly the time t.
func (m *Merger) hasSuccessAt(t int64) bool {
	return slices.ContainsFunc(m.spells.before(t), func(n int) bool {
		up := m.stored[n].Points
		i := countUntil(up, t) - 1
		return i >= 0 && up[i].T == t && !isFailure(up[i])
	})
}

func isFailure(up Point) bool { return up.V == 0 }

// reaches reports whether a half's last scrape before t succeeded, and its next has not failed.
func reaches(up []Point, t, recent int64) bool {
	n := countUntil(up, t)
	return n > 0 && up[n-1].V != 0 && t-up[n-1].T <= recent && (n == len(up) || up[n].V != 0 || up[n].T-t > recent)
}

// addEnd adds the time at which a stale marker of one half ends the whole series. If others are running at the marker,
// the series ends only when their next points are overdue, and not at all if a half goes on by then.
func (m *Merger) addEnd(halves []Series, marked int, at int64) {
	if len(halves) > 2 {
		m.far = append(m.far, at) // A slow half may be running, of which nothing has been read.
	}
	end := at
	for _, n := range m.spells.before(at) {
		if n == marked {
			continue
		}
		other := halves[n]
		last := countUntil(other.Points, at) - 1
		interval, known := m.intervalAround(m.stored[n].Points, countUntil(m.stored[n].Points, at)-1, at)
		if last < 0 || hasMarker(other, other.Points[last].T, at) {
			continue
		}
		if !known && !hasPoint(m.stored[marked], at-longestInterval, at) && hasPoint(m.stored[n], at-Reach, at) {
			return // The halves are slow, and the other's next point is due too late to be looked for. Its own marker ends the series.
		}
		overdue := other.Points[last].T + interval*3/2 + deliveryTime
		if hasPoint(other, at, overdue) || hasMarker(other, at, overdue) {
			return
		}
		end = max(end, overdue)
	}
	if !slices.ContainsFunc(m.spells.after(at), func(n int) bool { return hasPoint(halves[n], at, end) }) {
		m.markers = append(m.markers, end)
	}
}

// intervalAround is the scrape interval at points[i], as far as the points around t show it. If they do not, it is
// the usual one.
func (m *Merger) intervalAround(points []Point, i int, t int64) (_ int64, known bool) {
	near, before := within(points, t, Near)
	if interval := intervalAt(near, i-before); interval <= shortInterval {
		return interval, true
	}
	m.far = append(m.far, t)
	far, before := within(points, t, Far)
	if interval := intervalAt(far, i-before); interval <= longestInterval {
		return interval, true
	}
	return usualInterval, false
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
