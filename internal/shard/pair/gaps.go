package pair

import (
	"context"
	"slices"
)

// A gap that is longer than the shortest one near it may be a missed scrape. But the interval may also have changed, or a
// reload may have moved the half's scrapes, which leaves one short gap. So doubt is enough to prefer another half that has
// no such gap. But halves are joined, and a rate gets the edges of a takeover, only on *proof* from the other halves' points.
// See journal/a-targets-half.md.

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

// isMoved reports whether a point comes early after two even gaps, as when a reload has moved the half's scrapes.
func (r ref) isMoved() bool {
	t := r.measured.T
	if r.at < 3 || t[r.at-3] < r.knownFrom {
		return false
	}
	own, last, earlier := t[r.at]-t[r.at-1], t[r.at-1]-t[r.at-2], t[r.at-2]-t[r.at-3]
	before := gaps{min(last, earlier), max(last, earlier)}
	return before.areEven() && own < before.shortest-before.shortest/partsOfJitter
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

// A proof is what shows that a half has missed a scrape in a gap which is not usual.
type proof bool

const (
	// byPace needs another half that has kept the pair's pace in the gap.
	byPace proof = false
	// byCover is content with others that have let no interval pass in it, if only by taking turns.
	byCover proof = true
)

// isProvenHole reports whether the other halves prove that a half has missed a scrape in a gap.
func (p *Pair) isProvenHole(g gap, by proof) bool {
	if p.isUsual(g) {
		return false
	}
	w, pace := &p.windows, p.paceAt(g.time())
	if g.isSkip(pace) {
		return true
	}
	for i := range p.halves {
		o := &p.halves[i]
		if o != g.half && p.keepsPace(o, g, pace) {
			return true
		}
		// Halves that miss a scrape or two each, at about the same time, leave a rate no other sign until they go on.
		if last, ok := o.lastKnown(g.until); ok && by == byCover && last.time() > g.time() && last.hasJustSkipped(pace, w.maxT) {
			return true
		}
	}
	return by == byCover && p.isCovered(g, pace)
}

// isSkip reports whether the half has gone on after a gap at the very times that it kept before.
func (g gap) isSkip(pace int64) bool {
	if g.at+2 >= g.hi {
		return false
	}
	next := g.measured.T[g.at+2] - g.until
	around := gaps{min(pace, next), max(pace, next)}
	return around.areEven() && isAboutAMultiple(g.until-g.time(), pace)
}

// hasJustSkipped reports whether a point comes two or three intervals after the one before, and the next is not yet due.
func (r ref) hasJustSkipped(pace, now int64) bool {
	before, ok := r.previous()
	return ok && now-r.time() < pace && min(distance(before, r.time()-2*pace), distance(before, r.time()-3*pace)) <= pace/partsOfJitter
}

// keepsPace reports whether a half has a point in another's gap, with no long gap of its own on either side. Any point there
// will do if the halves have not been seen to scrape at different times, since their target may have stamped it.
func (p *Pair) keepsPace(h *half, g gap, pace int64) bool {
	last, _ := h.lastKnown(g.time())
	isApart := p.scrapesBetween(h, g.ref)
	for r := (ref{h, last.at + 1}); r.at < h.hi && r.time() <= g.until; r = r.next() {
		before, follows := r.previous()
		if (!isApart || !follows) && (!p.isOfScrapes || p.windows.function.ofSteps) {
			return true
		}
		own, next := pace, p.windows.maxT
		if follows {
			own = r.time() - before.time()
		}
		if r.at+1 < h.hi {
			next = r.next().time()
		}
		if own = max(own, next-r.time()); own <= pace*3/2 && g.until-g.time() > own*3/2 {
			return true
		}
	}
	return false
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

// isCovered reports whether the other halves have scraped in a gap, and let no interval pass without doing so.
func (p *Pair) isCovered(g gap, pace int64) bool {
	pace += pace / partsOfJitter
	for reached := g.time(); ; {
		next := reached
		for i := range p.halves {
			if r, ok := p.halves[i].lastBetween(reached, min(reached+pace, g.until)); ok && r.half != g.half {
				next = max(next, r.time())
			}
		}
		if next == reached || g.until-next <= pace {
			return next > reached
		}
		reached = next
	}
}

// hasHoleAtAnEdge reports whether a half has a proven hole at the window's start or end.
func (p *Pair) hasHoleAtAnEdge(h *half, by proof) bool {
	first, last := ref{h, h.lo}, ref{h, h.hi - 1}
	if before, ok := first.previous(); ok {
		return p.isProvenHole(gap{before, first.time()}, by) || p.isProvenHole(gap{last, p.windows.maxT}, by)
	}
	return p.wasRunning() || p.windows.beginsLate(h) || p.isProvenHole(gap{last, p.windows.maxT}, by)
}

// hasHoleInside reports whether a half has a proven hole between its points in the window.
func (p *Pair) hasHoleInside(h *half, by proof) bool {
	from, _ := slices.BinarySearch(h.holes, h.lo)
	to, _ := slices.BinarySearch(h.holes, h.hi-1)
	return slices.ContainsFunc(h.holes[from:to], func(at int) bool {
		_, isFilled := p.windows.standIn(ref{h, at})
		return isFilled && p.isProvenHole(gap{ref{h, at}, h.measured.T[at+1]}, by)
	})
}

// hasNoTakeover reports whether the most preferred half of all gives a function of steps all that it needs. A rate needs
// only the edges, unless a counter was reset.
func (p *Pair) hasNoTakeover() bool {
	w, h := &p.windows, &p.halves[0]
	if w.present[0] != h || len(h.late) > 0 || p.hasHoleAtAnEdge(h, byCover) {
		return false
	}
	return len(h.holes) == 0 || (w.function.byEdges && h.hi-h.lo > 1 && !w.hasReset()) || !p.hasHoleInside(h, byCover)
}

// hasHole reports whether a half has a proven hole in the window.
func (p *Pair) hasHole(h *half, by proof) bool {
	return p.hasHoleAtAnEdge(h, by) || p.hasHoleInside(h, by)
}

// isRelieved reports whether a half is overdue at the window's end, and another that has been away has since scraped at the
// pair's pace. That other would have the window at once if it were whole, so its hole must not make the proof take longer.
func (p *Pair) isRelieved(h *half, by proof) bool {
	g := gap{ref{h, h.hi - 1}, p.windows.maxT}
	pace := p.paceAt(g.time())
	if g.until-g.time() < pace || p.isUsual(g) || !g.isPunctual(pace) {
		return false
	}
	return slices.ContainsFunc(p.windows.present, func(o *half) bool {
		last := ref{o, o.hi - 1}
		before, follows := last.previous()
		return last.time() > g.time() && follows && last.time()-before.time() <= pace*3/2 && p.hasHole(o, by)
	})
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

// findUnproven returns the first half that has no proven hole, or nil. Only a rate is better for a join of halves that
// take turns, since it does not count its points.
func (p *Pair) findUnproven(ctx context.Context) (*half, error) {
	by := byPace
	if p.windows.function.isRate() {
		by = byCover
	}
	for _, h := range p.windows.present {
		if err := p.windows.spend(ctx); err != nil || !(p.hasHole(h, by) || p.isRelieved(h, by)) {
			return h, err
		}
	}
	return nil, nil
}
