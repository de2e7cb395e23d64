package pair

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"
)

// prepare does once what all windows share.
func (p *Pair) prepare() {
	w := &p.windows
	w.all.Reset()
	p.findMeasured()
	for i := range p.halves {
		h := &p.halves[i]
		h.lo, h.hi, h.holes, h.falls = 0, 0, h.holes[:0], h.falls[:0]
	}
	w.evenFrom, w.evenUntil = p.evenSpan()
	w.knowsHoles = w.longest <= w.shortest*3/2
	p.prepared = true
}

// evenSpan is the time in which all halves were running and on time, if none has missed a scrape. Otherwise it is empty.
func (p *Pair) evenSpan() (from, until int64) {
	isEven := p.windows.longest <= p.windows.shortest*5/4 && !p.isUneven()
	from, until = math.MinInt64, math.MaxInt64
	for i := range p.halves {
		times := p.halves[i].measured.T
		if !isEven || len(times) == 0 {
			return math.MaxInt64, math.MinInt64
		}
		from, until = max(from, times[0]), min(until, times[len(times)-1])
		if late := p.halves[i].late; len(late) > 0 {
			from = max(from, late[len(late)-1].Until+1)
		}
	}
	return from, until
}

// findMeasured leaves out the stale markers, and the failures that another half excuses.
func (p *Pair) findMeasured() {
	w := &p.windows
	if s := p.survey(); s.isAllLive {
		w.gaps = s.gaps
		for i := range p.halves {
			p.halves[i].measured = &p.halves[i].stored
		}
		return
	}
	for i := range p.halves {
		h := &p.halves[i]
		h.filtered.Reset()
		h.measured = &h.filtered
	}
	if p.report == NoReport {
		for i := range p.halves {
			p.halves[i].filterMarkers()
		}
	} else {
		p.eachMeasured(func(h *half, at place) { copyPoint(&h.filtered, &h.stored, int(at.at)) })
	}
	w.gaps = noGaps()
	for i := range p.halves {
		w.gaps.include(p.halves[i].filtered.T)
	}
}

// filterMarkers fills filtered for a series that reports no failures, and so needs no other half to excuse any.
func (h *half) filterMarkers() {
	from := 0
	for i := range h.stored.T {
		if value.IsStaleNaN(valueAt(&h.stored, i)) {
			h.filtered.Add(&h.stored, from, i)
			from = i + 1
		}
	}
	h.filtered.Add(&h.stored, from, h.stored.Len())
}

// eachMeasured visits the points that windows may have, in order of time.
func (p *Pair) eachMeasured(visit func(*half, place)) {
	p.sweep(func(at place, newest []place) {
		if outcome := p.outcome(at); outcome != ended {
			if _, excused := p.excuse(at, outcome, newest); !excused {
				visit(&p.halves[at.half], at)
			}
		}
	})
}

// allInWindow returns each time that any half has measured in the current window.
func (p *Pair) allInWindow() Stretch {
	w := &p.windows
	switch {
	case w.all.Len() > 0:
	case p.isPlain():
		u := p.united()
		w.all.Add(&u.Points, 0, u.Len())
	default:
		p.eachMeasured(func(h *half, at place) {
			if !endsAt(&w.all, at.t) {
				copyPoint(&w.all, &h.stored, int(at.at))
			}
		})
	}
	return Stretch{Points: &w.all, Lo: countBefore(w.all.T, w.minT), Hi: countUntil(w.all.T, w.maxT)}
}

// findHoles lists each half's holes, so that a window need look only at those and at its two edges. It judges each gap
// by the shortest around it. No window sees a shorter interval. So it finds no hole that is not listed.
func (p *Pair) findHoles(ctx context.Context) error {
	w := &p.windows
	p.moveTo(-unknown, unknown)
	for _, h := range w.present {
		times := h.measured.T
		for at := range len(times) - 1 {
			gap := times[at+1] - times[at]
			if gap <= w.shortest*3/2 {
				continue
			}
			isHole := slices.ContainsFunc(w.present, func(o *half) bool {
				next, ok := o.after(times[at])
				return ok && next.time() < times[at+1] && gap > min(ref{h, at}.spacing(), next.spacing())*3/2
			})
			if isHole {
				h.holes = append(h.holes, at)
			}
			if err := w.spend(ctx); err != nil {
				return err
			}
		}
	}
	w.knowsHoles = true
	return nil
}
