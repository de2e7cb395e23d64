package pair

import (
	"context"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/shard/chunk"
)

// A Stretch is some consecutive points of one half: those of Points from Lo up to Hi. It has no stale markers.
// Points does not change until the Pair is reset.
type Stretch struct {
	Points *chunk.Points
	Lo, Hi int
}

// windows is the state for choosing the points of one window after another.
type windows struct {
	// The current window is from minT to maxT, both included, and present lists the halves that have points in it.
	minT, maxT int64
	present    []*half
	chosen     []Stretch

	// shortest and longest are the extremes of the gaps of all halves.
	shortest, longest int64
	// From steadyFrom to steadyUntil every half scrapes evenly, and misses nothing.
	steadyFrom, steadyUntil int64
	// all has each measured time once. It is empty until it is needed.
	all chunk.Points
	// effort counts the comparisons of two halves since the last look at the context.
	effort int

	run    []Stretch
	joined chunk.Points
}

// A ref names one of a half's measured points.
type ref struct {
	*half
	at int
}

func (r ref) time() int64    { return r.measured.T[r.at] }
func (r ref) value() float64 { return valueAt(r.measured, r.at) }

// spacing is the shortest of the gaps near a point, two on either side, as far as the window may know of them.
func (r ref) spacing() int64 {
	times := r.measured.T
	shortest := int64(unknown)
	for i := max(r.at-1, 1); i < min(r.at+3, r.hi); i++ {
		if times[i-1] >= r.knownFrom {
			shortest = min(shortest, times[i]-times[i-1])
		}
	}
	return shortest
}

// after returns the half's first point in the window that is later than t.
func (h *half) after(t int64) (_ ref, ok bool) {
	at := h.lo + countUntil(h.measured.T[h.lo:h.hi], t)
	return ref{h, at}, at < h.hi
}

// A Function is what the choice of points must know of the range function that gets them. The zero Function suits any
// that takes each point by itself.
type Function struct {
	// byEdges says that it stretches the rise between the window's first and last points.
	byEdges bool
	// ofCounter says that it takes a fall for a reset.
	ofCounter bool
}

// FunctionNamed returns the Function for a name in PromQL.
func FunctionNamed(name string) Function {
	switch name {
	case "rate", "increase":
		return Function{byEdges: true, ofCounter: true}
	case "irate", "resets":
		return Function{ofCounter: true}
	}
	return Function{byEdges: name == "delta"}
}

// Window returns the points that a range function is given between two times, both included. The result lasts until
// the next call.
func (p *Pair) Window(ctx context.Context, minT, maxT int64, f Function) ([]Stretch, error) {
	if !p.prepared {
		if err := p.prepare(ctx); err != nil {
			return nil, err
		}
	}
	w := &p.windows
	p.moveTo(minT, maxT)
	w.chosen = w.chosen[:0]
	if len(w.present) > 1 && (p.hasTargetsStamps(Before(minT, History), maxT) || (!f.ofCounter && p.isNew())) {
		w.chosen = append(w.chosen, p.allInWindow())
		return w.chosen, nil
	}
	isRate := f.byEdges && f.ofCounter && !p.isUp && len(w.present) > 1
	if isRate && w.preferredHasBothEdges() {
		h := w.present[0]
		w.chosen = append(w.chosen, Stretch{h.measured, h.lo, h.hi})
		w.widen()
		return w.chosen, nil
	}
	var start *half
	for _, h := range w.present {
		if err := w.spend(ctx); err != nil {
			return nil, err
		}
		if w.beginsLate(h) {
			continue
		}
		if _, _, leaves := w.leave(ref{h, h.lo}); !leaves {
			w.chosen = append(w.chosen, Stretch{h.measured, h.lo, h.hi})
			if isRate {
				w.widen()
			}
			return w.chosen, nil
		}
		if start == nil {
			start = h
		}
	}
	if start == nil {
		return nil, nil
	}
	err := w.join(ctx, ref{start, start.lo})
	if err != nil || (f.ofCounter && !p.isUp && w.keepOwnCountersApart()) {
		return w.chosen, err
	}
	if f.byEdges {
		w.dropBesideCut()
	}
	if isRate {
		w.widen()
		w.leadIn()
	}
	return w.chosen, nil
}

// spend accounts for comparing one half with all others. That adds up only if a series has thousands of halves.
func (w *windows) spend(ctx context.Context) error {
	const effortPerCheck = 4096
	if w.effort += len(w.present); w.effort < effortPerCheck {
		return nil
	}
	w.effort = 0
	return ctx.Err()
}

// moveTo makes a window the current one. It is quick if that is near the last.
func (p *Pair) moveTo(minT, maxT int64) {
	w := &p.windows
	// Distances to the edges must not overflow.
	w.minT, w.maxT = max(minT, math.MinInt64/4), min(maxT, math.MaxInt64/4)
	w.present = w.present[:0]
	knownFrom := w.minT - History
	if p.isUp {
		knownFrom = w.minT // Whether an earlier failure is excused depends on more history than has been read.
	}
	for i := range p.halves {
		h := &p.halves[i]
		h.lo, h.hi = seek(h.measured.T, h.lo, w.minT), seek(h.measured.T, h.hi, w.maxT+1)
		h.knownFrom = knownFrom
		if h.lo < h.hi {
			w.present = append(w.present, h)
		}
	}
}

// seek is countBefore for a result that is likely to be near i.
func seek(times []int64, i int, t int64) int {
	for i < len(times) && times[i] < t {
		i++
	}
	for i > 0 && times[i-1] >= t {
		i--
	}
	return i
}

// isNew reports whether no half has yet sent the two points that would show an interval. Nothing then says that the
// halves' points are of one scrape, so none is hidden, unless they would look like a counter's reset.
func (p *Pair) isNew() bool {
	w := &p.windows
	if slices.ContainsFunc(w.present, func(h *half) bool { return h.hi-h.lo > 1 }) {
		return false
	}
	if p.Count(Before(w.minT, LongHistory)) > p.Count(w.minT) {
		return false
	}
	all := p.allInWindow()
	for i := all.Lo + 1; i < all.Hi; i++ {
		if valueAt(all.Points, i) < valueAt(all.Points, i-1) {
			return false
		}
	}
	return true
}

// beginsLate reports whether another half shows that this one has missed a scrape at the window's start.
func (w *windows) beginsLate(h *half) bool {
	for _, o := range w.present {
		if o != h && w.fallsShort(ref{h, h.lo}, ref{o, o.lo}, w.minT) {
			return true
		}
	}
	return false
}

func distance(r ref, t int64) int64 { return max(r.time()-t, t-r.time()) }

// fallsShort compares the points of two halves that are nearest to an edge, and reports whether the first half has
// missed a scrape there. A series that begins or ends in both falls short in neither.
func (w *windows) fallsShort(own, other ref, edge int64) bool {
	far, near := distance(own, edge), distance(other, edge)
	if near >= far || (far < w.shortest && far-near < lessJitter(w.shortest)) {
		return false
	}
	interval := min(own.spacing(), other.spacing())
	isOverdue := far >= interval && near < interval
	// Halves that scrape at the same moments differ by an interval only to within their jitter.
	isOtherScrape := far-near >= interval || (far-near >= lessJitter(interval) && !other.hasNear(own, interval/2))
	return isOverdue || isOtherScrape
}

// hasNear reports whether the half has a point in the window that is within some time of another half's.
func (h *half) hasNear(r ref, within int64) bool {
	next, ok := h.after(r.time() - within)
	return ok && next.time() < r.time()+within
}

// leave follows a half from one of its points until another half has a scrape which it has missed. It returns where
// the half's stretch ends, and the point that stands in.
func (w *windows) leave(from ref) (end int, next ref, leaves bool) {
	h := from.half
	first, _ := slices.BinarySearch(h.holes, from.at)
	for _, at := range h.holes[first:] {
		if at >= h.hi-1 {
			break
		}
		if next, ok := w.standIn(ref{h, at}); ok {
			return at + 1, next, true
		}
	}
	return w.takeOver(ref{h, h.hi - 1})
}

// standIn returns the earliest point of another half that fills a hole after own. Points of two halves stay half an
// interval apart, since a wrong clock could otherwise swap them.
func (w *windows) standIn(own ref) (best ref, found bool) {
	from, to := own.time(), own.measured.T[own.at+1]
	for _, o := range w.present {
		next, ok := o.after(from)
		if !ok || o == own.half {
			continue
		}
		interval := min(own.spacing(), next.spacing())
		next, ok = o.after(from + interval/2)
		fills := ok && to-from > interval*3/2 && next.time()+interval/2 <= to
		if fills && (!found || next.time() < best.time()) {
			best, found = next, true
		}
	}
	return best, found
}

// takeOver is leave for a half's last point. If the other half's last is too close to follow that, it takes its place.
func (w *windows) takeOver(last ref) (end int, best ref, found bool) {
	end = last.hi
	for _, o := range w.present {
		othersLast := ref{o, o.hi - 1}
		if o == last.half || !w.fallsShort(last, othersLast, w.maxT) {
			continue
		}
		next, _ := o.after(last.time())
		next, follows := o.after(last.time() + min(last.spacing(), next.spacing())/2)
		switch {
		case !follows && !found:
			end, best, found = last.at, othersLast, true
		case follows && (!found || end == last.at || next.time() < best.time()):
			end, best, found = last.hi, next, true
		}
	}
	return end, best, found
}

// join chooses the points of a window in which no half is whole. It stays with each half until that misses a scrape.
func (w *windows) join(ctx context.Context, at ref) error {
	for {
		end, next, leaves := w.leave(at)
		if at.at < end {
			w.chosen = append(w.chosen, Stretch{at.measured, at.at, end})
		}
		if !leaves {
			return nil
		}
		if err := w.spend(ctx); err != nil {
			return err
		}
		at = next
	}
}

// dropBesideCut drops an inner point from a window that begins and ends in different halves. A short gap at the cut
// would lower the mean gap, by which PromQL would take an ordinary distance from the edge for the end of the series.
func (w *windows) dropBesideCut() {
	if len(w.chosen) < 2 || w.chosen[0].Points == w.chosen[len(w.chosen)-1].Points {
		return
	}
	switch first, second := &w.chosen[0], &w.chosen[1]; {
	case second.Hi-second.Lo > 1:
		second.Lo++
	case len(w.chosen) > 2:
		w.chosen = slices.Delete(w.chosen, 1, 2)
	case first.Hi-first.Lo > 1:
		first.Hi--
	}
}
