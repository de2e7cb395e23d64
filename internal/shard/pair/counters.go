package pair

import (
	"math"
	"slices"
)

// If each half scrapes itself as localhost, each has a counter of its own, and the step from one to the other would
// pass for a huge rise. Such halves are known by disagreeing where they overlap, and their counters are not joined.

// keepOwnCountersApart replaces a joined window by its fullest half, if the halves at some cut count different things.
func (w *windows) keepOwnCountersApart() (replaced bool) {
	for i := 1; i < len(w.chosen); i++ {
		before, after := w.chosen[i-1], w.chosen[i]
		if w.disagree(before, before.Hi-1, after) || w.disagree(after, after.Lo, before) {
			fullest := slices.MaxFunc(w.present, func(a, b *half) int { return (a.hi - a.lo) - (b.hi - b.lo) })
			w.chosen = append(w.chosen[:0], Stretch{fullest.measured, fullest.lo, fullest.hi})
			return true
		}
	}
	return false
}

// disagree reports whether one of a half's values near a cut lies outside the other half's rise around it. The nearest
// scrape lies inside that rise, since a wrong clock may have put it on the wrong side.
func (w *windows) disagree(own Stretch, cut int, other Stretch) bool {
	const near = 4
	times, since := other.Points.T, Before(w.minT, History)
	for i := max(cut-near, 0); i < min(cut+near+1, own.Points.Len()); i++ {
		t := own.Points.T[i]
		nearest := countUntil(times, t)
		if nearest > 0 && nearest < len(times) && t-times[nearest-1] < times[nearest]-t {
			nearest--
		}
		first, last := nearest-1, nearest+1
		if first < 0 || last >= len(times) || times[first] < since || times[last] > w.maxT {
			continue
		}
		var rise [3]float64
		for j := range rise {
			rise[j] = valueAt(other.Points, first+j)
		}
		if v := valueAt(own.Points, i); slices.IsSorted(rise[:]) && (v < rise[0] || v > rise[2]) {
			return true
		}
	}
	return false
}

// isOneCounter reports whether the step from one half's point to another's later one may be taken for a rise. A half
// that has scraped on both sides of that step must have seen it too, or half of it, since its clock may be wrong. If none
// has, only a fall is refused. It is stricter than disagree, since a window that refuses a step still has a rate.
func isOneCounter(from, to ref) bool {
	if isHistogram(from.measured, from.at) != isHistogram(to.measured, to.at) {
		return false
	}
	seen := math.Inf(1)
	if before, ok := to.previous(); ok && before.time() <= from.time() {
		seen = increase(before, to)
	}
	if next := (ref{from.half, from.at + 1}); next.at < next.hi && next.time() >= to.time() {
		seen = min(seen, increase(from, next))
	}
	if math.IsInf(seen, 1) {
		return from.value() <= to.value()
	}
	return increase(from, to) <= 2*seen
}

// increase takes a fall for a reset, as PromQL does.
func increase(from, to ref) float64 {
	if to.value() < from.value() {
		return to.value()
	}
	return to.value() - from.value()
}
