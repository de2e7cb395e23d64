package pair

import (
	"bytes"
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
			w.chosen = append(w.chosen[:0], fullest.inWindow())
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

// isOneSeries reports whether the step from one half's point to another's may be shown. A half that has
// scraped on both sides of that step must have seen as much. If none has, only a counter's fall is refused. This is stricter
// than disagree, since a window that refuses a step still has an answer.
func (w *windows) isOneSeries(from, to ref) bool {
	isNative := isHistogram(from.measured, from.at)
	if isNative != isHistogram(to.measured, to.at) {
		return false
	}
	if from.half == to.half {
		return true
	}
	if isNative && from.value() == to.value() {
		return bytes.Equal(from.measured.H[from.at], to.measured.H[to.at]) // A bucket that is lower would be a reset.
	}
	seen := math.Inf(1)
	if before, ok := to.previous(); ok && before.time() <= from.time() {
		seen = w.mostChange(from, to, before, before.at-1)
	}
	if from.at+1 < from.hi && from.next().time() >= to.time() {
		seen = min(seen, w.mostChange(from, to, from, from.at+1))
	}
	if math.IsInf(seen, 1) {
		return !w.isReset(from, to)
	}
	return w.change(from, to) <= seen
}

// mostChange bounds the step between two halves' points by the one around it, which begins at r. A wrong clock can add
// some of the step that begins at a neighbouring point, which is taken to be no smaller.
func (w *windows) mostChange(from, to, r ref, neighbour int) float64 {
	next, beside := r.next(), ref{r.half, neighbour}
	switch falls, hasReset := w.isReset(from, to), w.isReset(r, next); {
	case falls && (!hasReset || from.value() < r.value()):
		return math.Inf(-1) // The half has seen no reset there, so the points are swapped.
	case hasReset && (!falls || r.beginsOutage()):
		return math.Inf(1) // A reset hides how far the counter had risen. In an outage it may be the half's own restart.
	}
	rise := w.change(r, next)
	if neighbour < 0 || neighbour+1 >= r.hi || beside.time() < r.knownFrom || beside.beginsOutage() {
		return 2 * rise
	}
	return rise + max(rise, w.change(beside, beside.next()))
}

func (r ref) next() ref          { return ref{r.half, r.at + 1} }
func (r ref) beginsOutage() bool { return r.next().time()-r.time() > r.spacing()*3/2 }

// isReset takes a counter's fall for a reset, as PromQL does.
func (w *windows) isReset(from, to ref) bool {
	return w.function.ofCounter && to.value() < from.value()
}

// change is the size of a step.
func (w *windows) change(from, to ref) float64 {
	if w.isReset(from, to) {
		return to.value()
	}
	return math.Abs(to.value() - from.value())
}

// fallsIn lists those of the half's measured points after lo and before hi that are below the one before, or beside a NaN.
func (h *half) fallsIn(lo, hi int) []int {
	if len(h.falls) == 0 {
		h.falls = append(h.falls, 0) // This says that the search has been made.
		for i := 1; i < h.measured.Len(); i++ {
			if !(valueAt(h.measured, i) >= valueAt(h.measured, i-1)) {
				h.falls = append(h.falls, i)
			}
		}
	}
	from, _ := slices.BinarySearch(h.falls, lo+1)
	to, _ := slices.BinarySearch(h.falls, hi)
	return h.falls[from:to]
}
