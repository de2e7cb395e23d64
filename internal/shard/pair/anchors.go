package pair

import "context"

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

// coverSeams keeps a burst from falling between two anchored windows. One server's window begins at the point where the
// window before it ended. But if the neighbouring window is a more preferred half's, the time between the two halves'
// scrapes, the seam, is in neither. Always adding the seam would make a steady rate jump at each takeover. So it is added
// only if it has a reset, or a larger step than any that the window shows.
func (p *Pair) coverSeams(minT, maxT int64) {
	w := &p.windows
	for _, o := range w.present {
		first, last := w.edges()
		// A rule's earlier window may have been any half's, if this half was late for it.
		opens := o != first.half && (o.rank < first.rank || first.wasLateFor(minT-1))
		if anchor, ok := o.lastBetween(w.minT, minT-1); ok && opens && w.isBurst(anchor, first) {
			w.beginAt(anchor)
		}
		if latest, ok := o.lastBetween(minT, maxT); ok && o.rank < last.rank && w.isBurst(last, latest) {
			w.endAt(latest)
		}
	}
}

// isBurst reports whether the step between two halves' points is a reset, or larger than any between the chosen points.
func (w *windows) isBurst(from, to ref) bool {
	if from.time() >= to.time() || !w.isOneSeries(from, to) {
		return false
	}
	largest, previous := 0.0, w.point(0)
	for _, s := range w.chosen {
		for at := s.Lo; at < s.Hi; at++ {
			largest, previous = max(largest, w.change(previous, ref{s.half, at})), ref{s.half, at}
		}
	}
	return w.isReset(from, to) || w.change(from, to) > largest
}
