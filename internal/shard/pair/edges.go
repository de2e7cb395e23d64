package pair

import "slices"

// A counter's rate is its rise between a window's first and last points. One server's window begins at the very point
// at which an earlier one ended, a range less an interval before, so no rise falls between the two. But the halves scrape
// at different moments, and a window that is simply the other half's can begin after that point.
//
// So whichever half a window has, it reaches at each edge as far as the most preferred half that is running there. Each
// moment then has one point at which windows both end and begin, and no window needs to know what another has chosen.
// The same goes for every function of the steps between points, such as changes.

// hasBothEdges reports whether a half that has missed scrapes still has the rise that it would have had. It may not have
// if a counter was reset.
func (w *windows) hasBothEdges(h *half, interval int64) bool {
	first, last := ref{h, h.lo}, ref{h, h.hi - 1}
	end := last.time()
	for _, o := range w.present {
		end = max(end, o.measured.T[o.hi-1])
	}
	if w.maxT-end < interval {
		end = w.maxT // Otherwise all halves are overdue, and none has a better edge by much.
	}
	return first != last && first.time()-w.minT < interval && end-last.time() < interval && !w.hasReset()
}

// hasReset reports whether some half's value falls in the window.
func (w *windows) hasReset() bool {
	return slices.ContainsFunc(w.present, func(h *half) bool { return len(h.fallsIn(h.lo, h.hi)) > 0 })
}

// moveEdges gives a window the edges by which it misses no rise, and stretches none further than one server does.
func (p *Pair) moveEdges(interval int64, isPreferredsOwn bool) {
	w := &p.windows
	p.widen(interval)
	if !w.function.isRate() {
		return
	}
	if w.movedEdge || !isPreferredsOwn {
		p.leadIn(interval)
	}
	// Two points of one scrape would show a rate of next to nothing, where one server has none.
	if first, last := w.edges(); w.movedEdge && last.time()-first.time() < interval/2 {
		w.chosen, w.movedEdge = append(w.chosen[:0], last.until(last.at+1)), false
	}
}

// widen moves the edges of the chosen points out to those of more preferred halves.
//
// A half that has just come counts as running only from its second point, if another is, because until then nothing
// shows whether its counter is the others'. In return, a window that begins with its first point reaches back to any
// other half's. So does one that begins with a late point, since a rule's earlier window may have ended without it.
func (p *Pair) widen(interval int64) {
	w := &p.windows
	first, last := w.edges()
	takesOver := first.wasLateFor(w.minT-1+interval) || (p.hasJustCome(first, interval) && p.wasRunning())
	from, until := first, last
	for _, o := range w.present {
		earliest, latest := ref{o, o.lo}, ref{o, o.hi - 1}
		opens := o.rank < first.rank || takesOver
		isAtEdge := earliest.time() < max(from.time(), w.minT+interval) && earliest.time() < min(until.time(), last.time())
		if opens && isAtEdge && w.precedes(earliest, from, interval) {
			from = earliest
		}
		closes := (o.rank < last.rank && !p.hasJustCome(latest, interval)) || w.maxT-last.time() >= interval
		if closes && w.precedes(until, latest, interval) && latest.time() > max(from.time(), first.time()) {
			until = latest
		}
	}
	if from != first {
		w.beginAt(from)
	}
	if until != last {
		w.endAt(until)
	}
}

// precedes reports whether there is a step to show from one half's point to another's. If they are within half an
// interval, a counter's lower value counts as earlier too, since a wrong clock may have swapped them.
func (w *windows) precedes(a, b ref, interval int64) bool {
	f := w.function
	if !f.isRate() && a.value() == b.value() {
		return false
	}
	isSwapped := f.ofCounter && a.time()-b.time() < interval/2 && a.value() < b.value()
	return (a.time() < b.time() || isSwapped) && w.isOneSeries(a, b)
}

// leadIn has a window begin before its range, if its points span less than one server's would. Edges of different
// halves can each leave out nearly an interval, and PromQL would stretch a burst over both.
func (p *Pair) leadIn(interval int64) {
	w := &p.windows
	first, last := w.edges()
	jitter := interval / partsOfJitter
	span := ((w.maxT-w.minT+1+jitter)/interval - 1) * interval
	due := last.time() - span
	hasEnded := w.maxT-last.time() > interval+jitter
	if span <= 0 || hasEnded || first.time() <= due+span/partsOfJitter {
		return
	}
	from := first
	for i := range p.halves {
		o := &p.halves[i]
		before := ref{o, countUntil(o.measured.T, due+jitter) - 1}
		if before.at < 0 || before.time() < max(due-interval, o.knownFrom) {
			continue
		}
		// A counter tells better than wrong clocks which is later. The earlier would show a burst that has left the window.
		isLater := before.time() > from.time()
		if w.function.ofCounter && before.value() != from.value() {
			isLater = before.value() > from.value()
		}
		if (from == first || isLater) && w.isOneSeries(before, first) {
			from = before
		}
	}
	if from != first {
		w.beginAt(from)
	}
}

// leadInAfterTakeover is leadIn for a window that has only a half which has just come. Wrong clocks can put over an interval
// between the other half's last scrape and this one's first, and a short range would have no rate.
func (p *Pair) leadInAfterTakeover() {
	w := &p.windows
	first, _ := w.edges()
	if len(p.halves) == 1 || first.time()-w.minT < w.shortest {
		return
	}
	interval := p.interval()
	hasJustGone := func(o half) bool {
		_, ok := o.lastBetween(max(first.time()-interval*3/2, o.knownFrom), w.minT-1)
		return ok && o.rank != first.rank && !o.hasEndedBy(w.maxT)
	}
	if first.time()-w.minT >= interval && p.hasJustCome(first, interval) && slices.ContainsFunc(p.halves, hasJustGone) {
		p.leadIn(interval)
	}
}

// interval is the shortest gap that any half has near the window's edges, or had just before it went.
func (p *Pair) interval() int64 {
	shortest := int64(unknown)
	for i := range p.halves {
		h := &p.halves[i]
		shortest = min(shortest, ref{h, h.lo}.spacing(), ref{h, h.hi - 1}.spacing())
	}
	return shortest
}

// edges returns the first and the last of the chosen points.
func (w *windows) edges() (first, last ref) {
	from, until := w.chosen[0], w.chosen[len(w.chosen)-1]
	return ref{from.half, from.Lo}, ref{until.half, until.Hi - 1}
}

// previous returns the half's point before this one, if the window may know of it.
func (r ref) previous() (_ ref, ok bool) {
	return ref{r.half, r.at - 1}, r.at > 0 && r.measured.T[r.at-1] >= r.knownFrom
}

// wasRunning reports whether some half has a point before the window. In a new series none has.
func (p *Pair) wasRunning() bool {
	for i := range p.halves {
		if _, ok := (ref{&p.halves[i], p.halves[i].lo}).previous(); ok {
			return true
		}
	}
	return false
}

// hasJustCome reports whether the half has missed the scrape before this one, as far as any history could show that.
func (p *Pair) hasJustCome(r ref, interval int64) bool {
	before, ok := r.previous()
	return interval < LongHistory && (!ok || !p.isUsual(gap{before, r.time()}))
}

// beginAt makes a point the first. It takes the place of the old one, unless the series turns there, since a short
// gap would lower the mean gap by which PromQL tells the edge of a window from the end of a series.
func (w *windows) beginAt(r ref) {
	count := w.count()
	dropped := 0
	if count > 1 && !w.turns(r, w.point(0), w.point(1)) {
		dropped++
	}
	for w.point(dropped).time() <= r.time() {
		dropped++
	}
	w.keep(dropped, count)
	w.chosen, w.movedEdge = slices.Insert(w.chosen, 0, r.until(r.at+1)), true
}

// endAt is beginAt for the other edge.
func (w *windows) endAt(r ref) {
	kept := w.count()
	if kept > 1 && !w.turns(w.point(kept-2), w.point(kept-1), r) {
		kept--
	}
	for w.point(kept-1).time() >= r.time() {
		kept--
	}
	w.keep(0, kept)
	w.chosen, w.movedEdge = append(w.chosen, r.until(r.at+1)), true
}

// turns reports whether a counter's reset, or a gauge's change, would be lost without the second of three points.
func (w *windows) turns(a, b, c ref) bool {
	if w.function.ofCounter {
		return !(a.value() <= b.value() && b.value() <= c.value())
	}
	return a.value() == c.value() && a.value() != b.value()
}

// count counts the chosen points.
func (w *windows) count() (points int) {
	for _, s := range w.chosen {
		points += s.Hi - s.Lo
	}
	return points
}

// point returns the chosen point that follows so many others.
func (w *windows) point(n int) ref {
	i := 0
	for ; n >= w.chosen[i].Hi-w.chosen[i].Lo; i++ {
		n -= w.chosen[i].Hi - w.chosen[i].Lo
	}
	return ref{w.chosen[i].half, w.chosen[i].Lo + n}
}

// keep leaves the chosen points from one up to another.
func (w *windows) keep(from, to int) {
	for i := range w.chosen {
		s := &w.chosen[i]
		size := s.Hi - s.Lo
		s.Lo, s.Hi = s.Lo+max(from, 0), s.Lo+min(to, size)
		from, to = from-size, to-size
	}
	w.chosen = slices.DeleteFunc(w.chosen, func(s Stretch) bool { return s.Lo >= s.Hi })
}
