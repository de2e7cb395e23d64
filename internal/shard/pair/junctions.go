package pair

import (
	"cmp"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

// Junctions returns those of the last merge between two times, in order. Like a point that is shown, each depends only on
// the stored points around it, and NeedsMore then takes those into account. The metric up has none, since a half's own
// points there include its failures.
//
// Most are the points that the merge has found at the edge of a gap in a more preferred half.
func (m *Merger) Junctions(minT, maxT int64) (junctions []model.Junction) {
	if m.Up {
		return nil
	}
	for _, j := range m.junctions {
		if minT <= j.T && j.T <= maxT {
			junctions = append(junctions, j)
		}
	}
	for n, half := range m.stored {
		own := half.Points
		for i := countUntil(own, min(minT, minT-1)); i < len(own) && own[i].T <= maxT; i++ {
			before, after := int64(endless), int64(endless)
			if i > 0 {
				before = own[i].T - own[i-1].T
			}
			if i+1 < len(own) {
				after = own[i+1].T - own[i].T
			}
			if max(before, after) > Near || !isAbout(before, after) {
				junctions = m.appendLateChange(junctions, n, own[i].T, before, after)
			}
		}
	}
	slices.SortFunc(junctions, func(a, b model.Junction) int {
		return cmp.Or(cmp.Compare(a.T, b.T), cmp.Compare(a.Interval, b.Interval), cmp.Compare(a.Wait, b.Wait))
	})
	return slices.Compact(junctions)
}

// appendLateChange adds the point of half n at t, which has such gaps around it, if it is on either side of a change of half
// that takes an interval or more. That happens if one goes just as the other comes, and their clocks differ, which they may
// by half an interval.
func (m *Merger) appendLateChange(junctions []model.Junction, n int, t, before, after int64) []model.Junction {
	interval, known := m.Interval(n, t)
	if !known {
		return junctions
	}
	isLate := func(gap int64) bool { return interval <= gap && gap <= interval*3/2 }
	if before > interval*3/2 && isLate(m.sinceLast(t)) && m.shows(t-m.sinceLast(t)) {
		junctions = append(junctions, model.Junction{T: t, Interval: interval})
	}
	if after > interval*3/2 && isLate(m.untilNext(t)) {
		junctions = append(junctions, model.Junction{T: t, Interval: interval, Wait: m.untilNext(t)})
	}
	return junctions
}

// shows reports whether the last merge has a point at t. A rate must not begin at one that it left out, since each half may
// have a counter of its own.
func (m *Merger) shows(t int64) bool {
	n := countUntil(m.points, t)
	return n > 0 && m.points[n-1].T == t
}

// sinceLast is the time since the last point of any half before t.
func (m *Merger) sinceLast(t int64) int64 {
	since := int64(endless)
	for _, n := range m.spells.before(t - 1) {
		if points := m.stored[n].Points; hasPoint(m.stored[n], t-Reach, t-1) {
			since = min(since, t-points[countUntil(points, t-1)-1].T)
		}
	}
	return since
}

// untilNext is the time until the next point of any half after t.
func (m *Merger) untilNext(t int64) int64 {
	until := int64(endless)
	for _, n := range m.spells.after(t) {
		if points := m.stored[n].Points; hasPoint(m.stored[n], t, t+Reach) {
			until = min(until, points[countUntil(points, t)].T-t)
		}
	}
	return until
}
