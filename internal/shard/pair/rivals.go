package pair

import (
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

// The halves of a pair measure one thing, so one may fill the other's holes. Two writers need not, and on one clock each has holes
// wherever the other came first. So a window keeps to one writer.

// followOneWriter chooses the points of a current window that has a second writer beside another, and reports whether it is one.
// It takes the most preferred writer that is running at the window's end.
func (p *Pair) followOneWriter() bool {
	w := &p.windows
	if len(w.present) < 2 || !isRival(w.present[1]) {
		return false
	}
	first, writer := w.present[0], w.present[slices.IndexFunc(w.present, w.runsAtEnd)]
	switch earlier, follows := (ref{writer, writer.lo}).previous(); {
	case w.function.isRate() && follows && w.beginsLate(writer):
		// PromQL would take the hole at the window's start for the beginning of the series.
		w.chosen, w.movedEdge = append(w.chosen, earlier.until(writer.hi)), true
	case !w.function.ofSteps && !follows && first.measured.T[first.hi-1] < writer.measured.T[writer.lo]:
		// It has only just been set apart, so the points before may be its own.
		w.chosen = append(w.chosen, first.inWindow(), writer.inWindow())
	default:
		w.chosen = append(w.chosen, writer.inWindow())
	}
	return true
}

// runsAtEnd reports whether a half has the window's last point, or one that is as recent as the quickest writer's may be.
func (w *windows) runsAtEnd(h *half) bool {
	last, pace := ref{h, h.hi - 1}, int64(unknown)
	isLast := true
	for _, o := range w.present {
		theirs := ref{o, o.hi - 1}
		isLast, pace = isLast && theirs.time() <= last.time(), min(pace, theirs.spacing())
	}
	return isLast || (pace != unknown && w.maxT-last.time() < pace+pace/10)
}

// A second writer that outlives the first is given the series itself, once that has been silent for five minutes. Its
// points then lie in two halves. Those look like different counters, since the series has had another's, but they are one.

// leastSilence is a little less than those five minutes, so that a window's History always shows it.
const leastSilence = History * 4 / 5

// followSurvivor chooses the points of a current window in which a second writer has been given the series, and reports
// whether it is one. The series' own points are used where that writer's half has none.
func (p *Pair) followSurvivor() bool {
	w := &p.windows
	if len(w.present) < 2 || isRival(w.present[0]) || !isRival(w.present[len(w.present)-1]) {
		return false
	}
	own := w.present[0]
	var survivor *half
	for _, h := range w.present[1:] {
		if isRival(h) && (survivor == nil || h.measured.T[h.hi-1] > survivor.measured.T[survivor.hi-1]) {
			survivor = h
		}
	}
	first, last := survivor.measured.T[survivor.lo], survivor.measured.T[survivor.hi-1]
	resumes, hasResumed := own.after(last)
	_, hasWritten := own.lastBetween(last-leastSilence, last)
	// Writers that take slow turns are both silent between those.
	if _, hasGoneOn := survivor.lastBetween(last-History, last-leastSilence/2); hasWritten || !hasResumed || !hasGoneOn {
		return false
	}
	if _, wasRunning := (ref{survivor, survivor.lo}).previous(); !wasRunning && own.measured.T[own.lo] < first {
		w.chosen = append(w.chosen, ref{own, own.lo}.until(countBefore(own.measured.T, first)))
	}
	w.chosen = append(w.chosen, survivor.inWindow(), resumes.until(own.hi))
	return true
}

func isRival(h *half) bool { return model.SeriesID{Hi: h.sender}.IsRival() }
