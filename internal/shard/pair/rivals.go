package pair

import "github.com/harborlight/tidemark/internal/model"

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
	if _, hasWritten := own.lastBetween(last-leastSilence, last); hasWritten || !hasResumed {
		return false
	}
	if _, wasRunning := (ref{survivor, survivor.lo}).previous(); !wasRunning && own.measured.T[own.lo] < first {
		w.chosen = append(w.chosen, ref{own, own.lo}.until(countBefore(own.measured.T, first)))
	}
	w.chosen = append(w.chosen, survivor.inWindow(), resumes.until(own.hi))
	return true
}

func isRival(h *half) bool { return model.SeriesID{Hi: h.sender}.IsRival() }
