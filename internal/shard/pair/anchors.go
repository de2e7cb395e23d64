package pair

import (
	"context"
	"slices"
)

// With PromQL's modifier anchored, a function also takes the last point before its range, which is the range's anchor.
// With smoothed it takes that and the first point from the range's end on. Neither extrapolates, so the edges that
// edges.go gives a rate would change the answer. These windows are chosen as a plain one is, between the anchors.

// Margins say how far before and after a range its anchors may lie, in milliseconds.
type Margins struct{ Before, After int64 }

// AnchoredWindow is Window for a range with its anchors. A half that lacks an anchor has missed a scrape of the window.
func (p *Pair) AnchoredWindow(ctx context.Context, minT, maxT int64, m Margins, f Function) ([]Stretch, error) {
	if !p.prepared {
		p.prepare()
	}
	from, until := p.betweenAnchors(minT, maxT, m)
	chosen, err := p.Window(ctx, from, until, Function{ofCounter: f.ofCounter})
	// Smoothing spreads a step over both sides of an edge, so one of two neighbouring windows always shows it.
	if err != nil || len(chosen) == 0 || chosen[0].half == nil || m.After > 0 || !f.ofSteps {
		return chosen, err
	}
	p.coverSeams(minT, maxT)
	return p.windows.chosen, nil
}

// betweenAnchors widens a range to the halves' anchors. A half that has points in it but lacks an anchor would look
// whole there, since it is less than an interval from the other's anchor. So that side is widened by one more scrape.
func (p *Pair) betweenAnchors(minT, maxT int64, m Margins) (from, until int64) {
	from, until = minT, maxT
	earlier, later, lacksFirst, lacksLast := minT, maxT, false, false
	for i := range p.halves {
		h := &p.halves[i]
		times := h.measured.T
		_, isPresent := h.lastBetween(minT, maxT)
		if anchor, ok := h.lastBetween(minT-m.Before, minT-1); ok {
			from, earlier = min(from, anchor.time()), min(earlier, times[max(anchor.at-1, 0)])
		} else if isPresent {
			lacksFirst = true
		}
		if at := countBefore(times, maxT); at < len(times) && times[at] <= maxT+m.After {
			until, later = max(until, times[at]), max(later, times[min(at+1, len(times)-1)])
		} else if isPresent {
			lacksLast = true
		}
	}
	if lacksFirst {
		from = max(earlier, minT-m.Before)
	}
	if lacksLast {
		until = min(later, maxT+m.After)
	}
	return from, until
}

// lastBetween returns the half's last measured point between two times, both included.
func (h *half) lastBetween(minT, maxT int64) (_ ref, ok bool) {
	last := ref{h, countUntil(h.measured.T, maxT) - 1}
	return last, last.at >= 0 && last.time() >= minT
}

// coverSeams has two adjoining anchored windows count a burst once. One server's window begins at the point where the window
// before it ended. But if the windows are of different halves, the time between those halves' scrapes, the seam, is in both or
// in neither. So both take the point of the more preferred half, if that is running at their common edge. Always doing so would
// make a steady rate jump at each takeover, so they do only if the seam has a burst.
func (p *Pair) coverSeams(minT, maxT int64) {
	w := &p.windows
	for _, o := range w.present {
		if anchor, ok := o.lastBetween(w.minT, minT-1); ok {
			w.coverFirstSeam(anchor, minT-1)
		}
		if latest, ok := o.lastBetween(minT, maxT); ok {
			w.coverLastSeam(latest, maxT)
		}
	}
}

// coverFirstSeam may begin the window at another half's last point until an edge.
func (w *windows) coverFirstSeam(anchor ref, edge int64) {
	own, count := 0, w.count()
	for own+1 < count && w.point(own+1).time() <= edge {
		own++
	}
	first := w.point(own)
	if first.half == anchor.half {
		return
	}
	endedThere := anchor.rank < first.rank && edge-anchor.time() < anchor.spacing()
	// A rule's earlier window may have been any half's, if one was late for it.
	widens := (endedThere || first.wasLateFor(edge)) && w.isBurst(anchor, first)
	narrows := endedThere && !anchor.wasLateFor(edge) && own+1 < count && w.isPlainBurst(first, anchor)
	if widens || narrows {
		w.keep(own, count)
		w.beginAt(anchor)
	}
}

// coverLastSeam may end the window at another half's last point until an edge.
func (w *windows) coverLastSeam(latest ref, edge int64) {
	first, last := w.edges()
	if latest.rank >= last.rank {
		return
	}
	mayNarrow := edge-latest.time() < latest.spacing() && first.time() < latest.time()
	if w.isBurst(last, latest) || (mayNarrow && w.isPlainBurst(latest, last)) {
		w.endAt(latest)
	}
}

// A burst is over so many times a usual step.
const burstFactor = 2

// isBurst reports whether the step between two halves' points is a reset or a burst, or larger than any between the chosen points.
func (w *windows) isBurst(from, to ref) bool {
	if from.time() >= to.time() || !w.isOneSeries(from, to) {
		return false
	}
	usual, largest := w.stepSizes()
	return w.isReset(from, to) || w.change(from, to) > min(burstFactor*usual, largest)
}

// isPlainBurst is the stricter isBurst for leaving a step out, which would make a rate dip if the step were ordinary.
func (w *windows) isPlainBurst(from, to ref) bool {
	if !w.isBurst(from, to) || w.isReset(from, to) {
		return false
	}
	usual, _ := w.stepSizes()
	return w.change(from, to) > burstFactor*usual
}

// stepSizes returns the lower quartile of the steps between the chosen points, which several bursts do not raise, and the largest.
func (w *windows) stepSizes() (usual, largest float64) {
	var steps []float64
	previous := w.point(0)
	for _, s := range w.chosen {
		for at := s.Lo; at < s.Hi; at++ {
			steps, previous = append(steps, w.change(previous, ref{s.half, at})), ref{s.half, at}
		}
	}
	// The first is from a point to itself.
	slices.Sort(steps)
	return steps[(len(steps)+2)/4], steps[len(steps)-1]
}
