package pair

// One server's points leave out one interval of a window, part at each edge. If the edges are of different halves, each
// can leave out nearly an interval, and PromQL would stretch a burst over both: to twice its size in a window of four.

// A window is led in only if that changes the stretch by over one in so many parts. That leaves alone both halves that
// scrape at the same moments and long windows, which would have to be copied for each step.
const partsOfStretch = 100

// hasMixedEdges reports whether the chosen points begin and end in different halves.
func (w *windows) hasMixedEdges() bool {
	return len(w.chosen) > 1 && w.chosen[0].Points != w.chosen[len(w.chosen)-1].Points
}

// leadIn adds the point before a window with mixed edges, if all the points then still span less than the window. They
// are delayed alike so that they lie in it, which changes no slope.
func (w *windows) leadIn() {
	if !w.hasMixedEdges() || w.chosen[0].Lo == 0 {
		return
	}
	first, last := &w.chosen[0], w.chosen[len(w.chosen)-1]
	from, until := first.Points.T[first.Lo-1], last.Points.T[last.Hi-1]
	length, gap := w.maxT-w.minT, first.Points.T[first.Lo]-from
	fits := length-(until-from) > length/partsOfStretch
	// PromQL must still see that a series has ended, and so stop short of the edge.
	hasEnded := w.maxT-until > gap+gap/partsOfJitter
	isSameKind := isHistogram(first.Points, first.Lo-1) == isHistogram(first.Points, first.Lo)
	if !fits || hasEnded || !isSameKind || from < w.minT-History {
		return
	}
	if until-(length+1)/gap*gap+gap >= first.Points.T[first.Lo] {
		return
	}
	first.Lo--
	for i := range w.chosen {
		w.chosen[i].Delay = max(until-(length+1)/gap*gap+gap-from, w.minT-from, 0)
	}
}
