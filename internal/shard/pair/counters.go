package pair

import "slices"

// If each half scrapes itself as localhost, each has a counter of its own, and the step from one to the other would
// pass for a huge rise. Such halves are known by disagreeing where they overlap, and their counters are not joined.

// keepOwnCountersApart replaces a joined window by its fullest half, if the halves at some cut count different things.
func (w *windows) keepOwnCountersApart() {
	for i := 1; i < len(w.chosen); i++ {
		before, after := w.chosen[i-1], w.chosen[i]
		if w.disagree(before, before.Hi-1, after) || w.disagree(after, after.Lo, before) {
			fullest := slices.MaxFunc(w.present, func(a, b *half) int { return (a.hi - a.lo) - (b.hi - b.lo) })
			w.chosen = append(w.chosen[:0], Stretch{fullest.measured, fullest.lo, fullest.hi})
			return
		}
	}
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
