package pair

import (
	"cmp"
	"os"
	"slices"
	"strconv"
)

var tryMost, _ = strconv.Atoi(os.Getenv("PAIR_MOST"))
var tryLead = os.Getenv("PAIR_LEAD") != "0"

// A counter's rate is its rise between a window's first and last points. One server's window begins at the very point
// at which an earlier one ended, a range less an interval before, so no rise falls between them. The halves scrape at
// different moments, so a window that is simply the other half's can begin after that point.
//
// So whichever half a window has, it reaches at both edges as far as the most preferred half that is running there. Each
// moment then has one point at which windows both end and begin, and no window needs to know what another has chosen.

// widen moves the edges of the chosen points out to those of more preferred halves.
//
// A half that has just come counts as running only from its second point, because until then nothing shows whether
// its counter is the others'. In return, a window that begins with its first point reaches back to any other half's.
func (w *windows) widen() {
	first, last := w.edges()
	interval := min(first.spacing(), last.spacing())
	if tryMost > 0 && (w.maxT-w.minT+1+interval/50)/interval >= int64(tryMost) {
		return
	}
	from, until := first, last
	// Two points that are closer than this would show no rate to speak of.
	notAfter, notBefore := last.time()-interval/2, first.time()+interval/2
	for _, o := range w.present {
		earliest, latest := ref{o, o.lo}, ref{o, o.hi - 1}
		_, wasRunning := earliest.previous()
		opens := o.rank < first.rank || (wasRunning && first.hasJustCome(interval))
		if opens && earliest.time() < min(from.time(), notAfter) && isOneCounter(earliest, first) {
			from = earliest
		}
		closes := o.rank < last.rank && !latest.hasJustCome(interval)
		if closes && latest.time() > max(until.time(), notBefore) && isOneCounter(last, latest) {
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

var tryOwn = os.Getenv("PAIR_OWN") == "1"

func (w *windows) preferredHasBothEdges() bool {
	h := w.present[0]
	first, last := ref{h, h.lo}, ref{h, h.hi - 1}
	if !tryOwn || first == last {
		return false
	}
	interval := min(first.spacing(), last.spacing())
	for _, o := range w.present {
		interval = min(interval, ref{o, o.lo}.spacing())
	}
	if first.time()-w.minT >= interval || w.maxT-last.time() >= interval {
		return false
	}
	for _, o := range w.present {
		for i := o.lo + 1; i < o.hi; i++ {
			if valueAt(o.measured, i) < valueAt(o.measured, i-1) {
				return false
			}
		}
	}
	return true
}

// leadIn has a joined window begin before its range, if its points span less than one server's would. Each edge can
// leave out nearly an interval, where one server's leave out one between them, and PromQL would stretch a burst over both.
func (w *windows) leadIn() {
	first, last := w.edges()
	interval := min(first.spacing(), last.spacing())
	jitter := interval / partsOfJitter
	span := ((w.maxT-w.minT+1+jitter)/interval - 1) * interval
	due := last.time() - span
	hasEnded := w.maxT-last.time() > interval+jitter
	if !tryLead || span <= 0 || hasEnded || first.time() <= due+span/partsOfJitter {
		return
	}
	from, notBefore := first, max(due-interval, w.minT-History)
	for _, o := range w.present {
		before := ref{o, countUntil(o.measured.T, due+jitter) - 1}
		if before.at < 0 || before.time() < notBefore || (o != first.half && !isOneCounter(before, first)) {
			continue
		}
		// Values tell better than wrong clocks which is later. The earlier would show a burst that has left the window.
		if from == first || cmp.Or(cmp.Compare(before.value(), from.value()), cmp.Compare(before.time(), from.time())) > 0 {
			from = before
		}
	}
	if from != first {
		w.beginAt(from)
	}
}

// edges returns the first and the last of the chosen points.
func (w *windows) edges() (first, last ref) {
	from, until := w.chosen[0], w.chosen[len(w.chosen)-1]
	for _, h := range w.present {
		if h.measured == from.Points {
			first = ref{h, from.Lo}
		}
		if h.measured == until.Points {
			last = ref{h, until.Hi - 1}
		}
	}
	return first, last
}

// previous returns the half's point before this one, if the window may know of it.
func (r ref) previous() (_ ref, ok bool) {
	return ref{r.half, r.at - 1}, r.at > 0 && r.measured.T[r.at-1] >= r.knownFrom
}

// hasJustCome reports whether the half has missed the scrape before this one. That shows only in a long enough history.
func (r ref) hasJustCome(interval int64) bool {
	before, ok := r.previous()
	return 2*interval <= History && (!ok || r.time()-before.time() > interval*3/2)
}

// beginAt puts a point before the chosen ones. It takes the place of the first, unless that marks a reset, since a short
// gap would lower the mean gap by which PromQL tells the edge of a window from the end of a series.
func (w *windows) beginAt(r ref) {
	w.chosen = slices.Insert(w.chosen, 0, Stretch{r.measured, r.at, r.at + 1})
	if w.risesFrom(0) {
		w.chosen[1].Lo++
		w.chosen = slices.DeleteFunc(w.chosen, Stretch.isEmpty)
	}
}

// endAt is beginAt for the other edge.
func (w *windows) endAt(r ref) {
	w.chosen = append(w.chosen, Stretch{r.measured, r.at, r.at + 1})
	count := 0
	for _, s := range w.chosen {
		count += s.Hi - s.Lo
	}
	if count >= 3 && w.risesFrom(count-3) {
		w.chosen[len(w.chosen)-2].Hi--
		w.chosen = slices.DeleteFunc(w.chosen, Stretch.isEmpty)
	}
}

func (s Stretch) isEmpty() bool { return s.Lo == s.Hi }

// risesFrom reports whether three chosen points follow the first so many, and have no reset among them.
func (w *windows) risesFrom(skip int) bool {
	values := make([]float64, 0, 3)
	for _, s := range w.chosen {
		for i := s.Lo + skip; i < s.Hi && len(values) < 3; i++ {
			values = append(values, valueAt(s.Points, i))
		}
		skip = max(0, skip-(s.Hi-s.Lo))
	}
	return len(values) == 3 && slices.IsSorted(values)
}
