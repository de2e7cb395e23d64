package pair

import "slices"

// A short run is some points of a half between two of its outages, while a less preferred half misses nothing from
// before the run until after it, and all that takes no longer than Far. Such a run is left out. A half that often
// misses a scrape would otherwise add a point each time.

// withoutShortRuns leaves them out of halves. It finds them among the stored points.
func (m *Merger) withoutShortRuns(halves []Series) []Series {
	stored := m.successes()
	kept, cloned := halves, false
	shortest := int64(unknown) // among the less preferred halves
	for n := len(stored) - 2; n >= 0; n-- {
		shortest = min(shortest, shortestGap(stored[n+1].Points))
		if left, ok := m.dropRuns(halves[n].Points, stored, n, shortest); ok {
			if !cloned {
				kept, cloned = slices.Clone(halves), true
			}
			kept[n].Points = left
		}
	}
	return kept
}

// dropRuns returns points without the short runs of half n, if it has any. No other half has a shorter interval than shortest.
func (m *Merger) dropRuns(points []Point, stored []Series, n int, shortest int64) (left []Point, dropped bool) {
	own := stored[n].Points
	for i := 0; i < len(own); i++ {
		if i > 0 && own[i].T-own[i-1].T <= shortest*3/2 {
			continue
		}
		last := -1
		for _, other := range m.spells.before(own[i].T) {
			if other > n {
				last = max(last, shortRun(own, i, stored[other]))
			}
		}
		if last >= 0 {
			left = append(left, points[:countUntil(points, own[i].T-1)]...)
			points = points[countUntil(points, own[last].T):]
			dropped = true
		}
	}
	if dropped {
		left = append(left, points...)
	}
	return left, dropped
}

// successes returns the stored halves, without the points of up that only say that a scrape was missed.
func (m *Merger) successes() []Series {
	if !m.Up {
		return m.stored
	}
	halves := slices.Clone(m.stored)
	for n, half := range halves {
		if slices.ContainsFunc(half.Points, isFailure) {
			halves[n].Points = slices.DeleteFunc(slices.Clone(half.Points), isFailure)
		}
	}
	return halves
}

// shortRun returns the last point of the short run that begins at points[first] beside another half, or -1 if there is none.
func shortRun(points []Point, first int, other Series) (last int) {
	from := countUntil(other.Points, points[first].T) - 2
	// Halves that have the same times add no point.
	if from < 0 || other.Points[from+1].T == points[first].T {
		return -1
	}
	begin := other.Points[from].T
	interval := other.Points[from+1].T - begin
	isOutageAfter := func(i int) bool { return i < 0 || i+1 == len(points) || points[i+1].T-points[i].T > interval*3/2 }
	if !isOutageAfter(first - 1) {
		return -1
	}
	for last = first; !isOutageAfter(last); last++ {
		if points[last].T-begin > Far || !isAbout(points[last+1].T-points[last].T, interval) {
			return -1
		}
	}
	to := countUntil(other.Points, points[last].T) + 1
	if to >= len(other.Points) || other.Points[to].T-begin+interval > Far || hasMarker(other, begin, other.Points[to].T) {
		return -1
	}
	for i := from + 1; i < to; i++ {
		if !isAbout(other.Points[i+1].T-other.Points[i].T, interval) {
			return -1
		}
	}
	return last
}

func isAbout(a, b int64) bool { return max(a, b) <= min(a, b)*5/4 }

func shortestGap(points []Point) int64 {
	shortest := int64(unknown)
	for i := 1; i < len(points); i++ {
		shortest = min(shortest, points[i].T-points[i-1].T)
	}
	return shortest
}

// mayHaveShortRuns reports whether some points, which were read until maxT, could be in a short run if more were read.
// They are not if their half has had no outage, and has either run for long or is as far as the others have come.
func (m *Merger) mayHaveShortRuns(maxT int64) bool {
	stored := m.successes()
	shortest := int64(unknown) // among the less preferred halves
	nextToLast := int64(-endless)
	for n := len(stored) - 2; n >= 0; n-- {
		if other := stored[n+1].Points; len(other) > 1 {
			shortest, nextToLast = min(shortest, shortestGap(other)), max(nextToLast, other[len(other)-2].T)
		}
		own := stored[n].Points
		if len(own) == 0 {
			continue
		}
		longest := int64(0)
		for i := 1; i < len(own); i++ {
			longest = max(longest, own[i].T-own[i-1].T)
		}
		last := own[len(own)-1].T
		// After a short run, the other half sends twice within four of the run's intervals.
		isNewest := len(own) > 1 && nextToLast <= last && last+4*longest <= maxT
		if longest > shortest*3/2 || (last-own[0].T <= Far && !isNewest) {
			return true
		}
	}
	return false
}
