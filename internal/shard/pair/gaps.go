package pair

import (
	"context"
	"slices"
)

// A gap that is longer than the shortest one near it may be a missed scrape. But the interval may also have changed, or a
// reload may have moved the half's scrapes, which leaves one short gap. So doubt is enough to prefer another half that has
// no such gap. But halves are joined, and a rate gets the edges of a takeover, only at a *hole*: an unusual gap since whose
// start some half has kept the pair's pace. After a slowdown, the half that was reloaded last has none.
// See journal/a-pair-keeps-its-pace.md.

// reloadsApart is how long one half may go on at the old interval after the other has got a longer one.
const reloadsApart = 45_000

// spacing is the shortest of the two gaps on either side of a point, as far as the window may know of them.
func (r ref) spacing() int64 {
	times, shortest := r.measured.T, int64(unknown)
	for i := max(r.at-1, 1); i < min(r.at+3, r.hi); i++ {
		if times[i-1] >= r.knownFrom && !(ref{r.half, i - 1}).isStartingZero() {
			shortest = min(shortest, times[i]-times[i-1])
		}
	}
	return shortest
}

// isStartingZero reports whether a point that has a next may be the 0 which a sender puts at a counter's start time. That is
// no scrape, so the gap after it shows no interval.
func (r ref) isStartingZero() bool {
	_, follows := r.previous()
	return !follows && r.value() == 0 && r.next().value() != 0
}

// A gap is the time from one of a half's points until its next, or until the window's end.
type gap struct {
	ref
	until int64
}

func (g gap) isOpen() bool { return g.at+1 == g.hi }

// fits reports whether a half with some interval leaves such gaps.
func (w *windows) fits(g gap, interval int64) bool {
	switch length := g.until - g.time(); {
	case !g.isOpen():
		return length <= interval*3/2
	case w.function.ofSteps:
		return length < interval
	default:
		return length < lessJitter(interval) // Another half's point that is a little early may be the next measurement.
	}
}

// lastKnown returns the half's last point until some time, if the window may know of it.
func (h *half) lastKnown(t int64) (_ ref, ok bool) { return h.lastBetween(h.knownFrom, t) }

// paceAt is the pair's interval at some time: the shortest of each half's last two gaps.
func (p *Pair) paceAt(t int64) int64 {
	pace := int64(unknown)
	for i := range p.halves {
		r, ok := p.halves[i].lastKnown(t)
		for n := 0; ok && n < 2; n++ {
			var before ref
			if before, ok = r.previous(); ok && !before.isStartingZero() && !r.isMoved() {
				pace = min(pace, r.time()-before.time())
			}
			r = before
		}
	}
	if pace == unknown {
		return p.interval()
	}
	return pace
}

// isMoved reports whether a point comes early after two even gaps, as when a reload has moved the half's scrapes,
// or after a late one, as when the half has been paused.
func (r ref) isMoved() bool {
	t := r.measured.T
	if r.at < 3 || t[r.at-3] < r.knownFrom {
		return false
	}
	own, last, earlier := t[r.at]-t[r.at-1], t[r.at-1]-t[r.at-2], t[r.at-2]-t[r.at-3]
	before := gaps{min(last, earlier), max(last, earlier)}
	return (before.areEven() || last > earlier) && own < before.shortest-before.shortest/partsOfJitter
}

// isUsual reports whether a gap fits the pair's interval as the gap begins, or as the window ends.
func (p *Pair) isUsual(g gap) bool {
	w := &p.windows
	if w.shortest != unknown && w.fits(g, w.shortest) {
		return true
	}
	if w.paceAtEnd == 0 {
		w.paceAtEnd = p.paceAt(w.maxT)
	}
	return w.fits(g, w.paceAtEnd) || w.fits(g, p.paceAt(g.time()))
}

// isHole reports whether a half has missed a scrape in a gap.
func (p *Pair) isHole(g gap) bool {
	if p.isUsual(g) || p.isShared(g) {
		return false
	}
	pace, length := p.paceAt(g.time()), g.until-g.time()
	// A busy server's scrape may yet come. A function of steps loses nothing by another half's edge meanwhile.
	isOverdue := p.windows.function.ofSteps || length > pace*3/2 || (length >= pace && g.isPunctual(pace))
	for i := range p.halves {
		h := &p.halves[i]
		for r := (ref{h, countUntil(h.measured.T, g.time())}); r.at < h.hi; r = r.next() {
			if p.mayBeStampedIn(g, r) || (isOverdue && p.keepsPace(r, g, pace)) || g.isOutlastedBy(r) {
				return true
			}
		}
	}
	return false
}

// isOutlastedBy reports whether a point is another half's second in the gap, long after any reload would have reached both.
// That half has then taken over, at whatever pace.
func (g gap) isOutlastedBy(r ref) bool {
	before, follows := r.previous()
	return r.half != g.half && follows && r.time() <= g.until && before.time() > g.time()+reloadsApart
}

// isShared reports whether the series has ended in a gap, as it does when its target is down, and no other half has made
// a scrape that this one has missed. Another half may be the last to lose the series, and the first to have it again.
func (p *Pair) isShared(g gap) bool {
	endedAt, hasEnded := g.markerAfter(g.time())
	if !hasEnded || endedAt > g.until || p.report != NoReport {
		return false
	}
	pace := p.paceAt(g.time())
	for i := range p.halves {
		h := &p.halves[i]
		r := ref{h, countBefore(h.measured.T, endedAt)}
		if h == g.half {
			continue
		}
		if r.at < h.hi && r.time() <= g.until {
			if !h.hasEndedBy(r.time()-1) || r.time() <= g.until-pace {
				return false
			}
		} else if r.at > 0 && h.measured.T[r.at-1] > g.time() && !h.hasEndedBy(min(g.until, p.windows.maxT)) {
			return false // It has scraped since, and may be about to take over.
		}
	}
	return true
}

// markerAfter returns the time of the half's next stored point, if that is a stale marker.
func (h *half) markerAfter(t int64) (at int64, ok bool) {
	next := countUntil(h.stored.T, t)
	if next == h.stored.Len() || !h.hasEndedBy(h.stored.T[next]) {
		return 0, false
	}
	return h.stored.T[next], true
}

// mayBeStampedIn reports whether another half's point in a gap may have been stamped by the target, which keeps no pace.
func (p *Pair) mayBeStampedIn(g gap, r ref) bool {
	if r.half == g.half || r.time() > g.until || (p.isOfScrapes && !p.windows.function.ofSteps) {
		return false
	}
	_, follows := r.previous()
	return !follows || !p.scrapesBetween(r.half, g.ref)
}

// keepsPace reports whether a point shows that the pair has gone on at its pace since a gap began.
func (p *Pair) keepsPace(r ref, g gap, pace int64) bool {
	w := &p.windows
	before, follows := r.previous()
	if follows && r.time()-before.time() <= pace*3/2 {
		return true
	}
	// The half has come back, or has slowed down. Its next scrape will tell, and until that is due it has the benefit of the doubt.
	if r.at+1 < r.hi || w.maxT-r.time() >= pace {
		return false
	}
	switch since := r.time() - g.time(); {
	case !follows:
		return true
	case w.function.isRate():
		return since <= pace+pace/partsOfJitter || isAboutAMultiple(r.time()-before.time(), pace)
	default:
		// A join would add a point, so the half must have been away for longer than reloads are apart.
		last, ok := g.previous()
		return since <= pace*3/2 && ok && g.time()-last.time() <= pace*3/2 && g.time()-before.time() > reloadsApart
	}
}

// scrapesBetween reports whether a half has a point inside an ordinary gap of another, among the last few before one of
// that half's points. It would have none if the target stamped the points.
func (p *Pair) scrapesBetween(h *half, r ref) bool {
	const few = 8
	for range few {
		before, ok := r.previous()
		if !ok {
			break
		}
		if _, isInside := h.lastBetween(before.time()+1, r.time()-1); isInside && r.time()-before.time() <= p.paceAt(before.time())*3/2 {
			return true
		}
		r = before
	}
	return false
}

// isOffAtAnEdge reports whether a half's gap at the window's start or end is of some kind.
func (p *Pair) isOffAtAnEdge(h *half, isOff func(gap) bool) bool {
	first := ref{h, h.lo}
	before, follows := first.previous()
	return (follows && isOff(gap{before, first.time()})) || isOff(gap{ref{h, h.hi - 1}, p.windows.maxT})
}

// comesLate reports whether a half has its first known point in the window, and others had begun before.
func (p *Pair) comesLate(h *half) bool {
	_, follows := ref{h, h.lo}.previous()
	return !follows && (p.wasRunning() || p.windows.beginsLate(h))
}

// hasHoleInside reports whether a half has a hole between its points in the window.
func (p *Pair) hasHoleInside(h *half) bool {
	from, _ := slices.BinarySearch(h.holes, h.lo)
	to, _ := slices.BinarySearch(h.holes, h.hi-1)
	return slices.ContainsFunc(h.holes[from:to], func(at int) bool {
		_, isFilled := p.windows.standIn(ref{h, at})
		return isFilled && p.isHole(gap{ref{h, at}, h.measured.T[at+1]})
	})
}

// hasNoTakeover reports whether the most preferred half of all gives a function of steps all that it needs. A rate needs
// only the edges, unless a counter was reset.
func (p *Pair) hasNoTakeover() bool {
	w, h := &p.windows, &p.halves[0]
	isOff := p.isHole
	if !w.function.isRate() {
		isOff = func(g gap) bool { return !p.isUsual(g) && !p.isShared(g) } // A moved edge takes the place of a point, so doubt is enough.
	}
	if w.present[0] != h || len(h.late) > 0 || p.comesLate(h) || p.isOffAtAnEdge(h, isOff) {
		return false
	}
	return len(h.holes) == 0 || (w.function.byEdges && h.hi-h.lo > 1 && !w.hasReset()) || !p.hasHoleInside(h)
}

// isPunctual reports whether a point and the few before it are whole intervals apart. Prometheus stamps its scrapes so unless it is busy.
func (r ref) isPunctual(pace int64) bool {
	const few, partsOfError = 4, 1000
	for n := range few {
		before, ok := r.previous()
		if !ok {
			return n > 1
		}
		if off := (r.time() - before.time()) % pace; min(off, pace-off) > pace/partsOfError {
			return false
		}
		r = before
	}
	return true
}

// findUnbroken returns the first half that has no hole in the window, or nil.
func (p *Pair) findUnbroken(ctx context.Context) (*half, error) {
	for _, h := range p.windows.present {
		if err := p.windows.spend(ctx); err != nil || !(p.comesLate(h) || p.isOffAtAnEdge(h, p.isHole) || p.hasHoleInside(h)) {
			return h, err
		}
	}
	return nil, nil
}
