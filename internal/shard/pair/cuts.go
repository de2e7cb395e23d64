package pair

import "slices"

// The halves scrape at different moments, so the gap at a *cut* from one to the other is longer or shorter than an interval.

// dropBesideCut drops an inner point from a window that begins and ends in different halves. A short gap at the cut
// would lower the mean gap, by which PromQL would take an ordinary distance from the edge for the end of the series.
// A point beside a reset stays, since the rise until then would go with it.
func (w *windows) dropBesideCut() {
	if len(w.chosen) < 2 || w.chosen[0].Points == w.chosen[len(w.chosen)-1].Points {
		return
	}
	count := w.count()
	inner := min(w.chosen[0].Hi-w.chosen[0].Lo, count-2)
	if inner == 0 || (w.function.ofCounter && w.turns(w.point(inner-1), w.point(inner), w.point(inner+1))) {
		return
	}
	if first := &w.chosen[0]; inner < first.Hi-first.Lo {
		first.Hi--
	} else {
		w.chosen[1].Lo++
		w.keep(0, count)
	}
}

// keepCount gives a joined window as many points as one healthy server has. If it begins in one half and ends in another, both
// edges can be near a scrape, or both far from one, so that it has a point too many or too few.
func (w *windows) keepCount() {
	if len(w.chosen) < 2 {
		return
	}
	first, last := w.edges()
	longest := slices.MaxFunc(w.chosen, func(a, b Stretch) int { return (a.Hi - a.Lo) - (b.Hi - b.Lo) })
	interval := medianGap(longest.Points.T[:longest.Hi], longest.half.knownFrom)
	if first.half == last.half || max(first.time()-w.minT, w.maxT-last.time()) >= interval {
		return
	}
	count, ofFirst, ofLast := int64(w.count()), (w.maxT-first.time())/interval+1, (last.time()-w.minT)/interval+1
	for i := 1; i < len(w.chosen); i++ {
		before, after := &w.chosen[i-1], &w.chosen[i]
		from, until := before.Points.T[before.Hi-1], after.Points.T[after.Lo]
		switch {
		case count == max(ofFirst, ofLast)+1 && until-from < interval:
			after.Lo++
			w.keep(0, int(count))
			return
		case count != min(ofFirst, ofLast)-1 || until-from <= interval:
		case after.Lo > after.half.lo && after.Points.T[after.Lo-1] > from:
			after.Lo--
			return
		case before.Hi < before.half.hi && before.Points.T[before.Hi] < until:
			before.Hi++
			return
		}
	}
}
