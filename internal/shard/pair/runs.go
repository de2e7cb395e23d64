package pair

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/shard/chunk"
)

// Steps are the windows of a range function at each step of a query. The first is (End-Range, End].
type Steps struct {
	End, Range, Step int64
	Count            int
	Function         Function
	// areAny is set by AnySteps.
	areAny bool
}

// A Run is the steps from one up to another, and the points from which all their windows are cut.
type Run struct {
	From, To int
	chunk.Points
	// Gaps is set for one step of a rate that has a moved edge. It counts the gaps between the window's points,
	// of which Points has only the first, the last two and those beside a fall. The first may lie before the window.
	Gaps int
}

// EachRun divides the steps into runs, so that a kernel can take a run as it takes a plain series. A healthy pair is
// one run. visit must not change the points.
func (p *Pair) EachRun(ctx context.Context, s Steps, visit func(Run) error) error {
	w := &p.windows
	first := p.SteadySteps(s)
	if first > 0 {
		stored := &p.firstWithPoints().stored
		all := Stretch{Points: stored, Lo: countBefore(stored.T, s.StartOf(0)), Hi: countUntil(stored.T, s.End+int64(first-1)*s.Step)}
		if err := visit(Run{To: first, Points: w.concatenate([]Stretch{all})}); err != nil {
			return err
		}
	}
	finish := func(end int) error {
		if first == end {
			return nil
		}
		return visit(Run{From: first, To: end, Points: w.concatenate(w.run)})
	}
	for step := first; step < s.Count; step = p.skipPlain(s, step+1) {
		maxT := s.End + int64(step)*s.Step
		minT := maxT - s.Range + 1
		chosen, err := p.Window(ctx, minT, maxT, s.Function)
		if err != nil {
			return err
		}
		isOutlined := w.movedEdge && s.Function.isRate()
		if step > first && !isOutlined && w.extendRun(chosen, minT, maxT-s.Step) {
			continue
		}
		if err := finish(step); err != nil {
			return err
		}
		first, w.run = step, append(w.run[:0], chosen...)
		if isOutlined {
			if err := visit(Run{From: step, To: step + 1, Points: w.outline(), Gaps: w.count() - 1}); err != nil {
				return err
			}
			first, w.run = step+1, w.run[:0]
		}
	}
	return finish(s.Count)
}

// outline returns those of the chosen points that a rate depends on. A long range is thus not copied at each step.
func (w *windows) outline() chunk.Points {
	w.joined.Reset()
	for _, s := range w.chosen {
		add := func(at int) {
			if n := w.joined.Len(); n == 0 || w.joined.T[n-1] < s.Points.T[at] {
				copyPoint(&w.joined, s.Points, at)
			}
		}
		add(s.Lo)
		for _, at := range s.half.fallsIn(s.Lo, s.Hi) {
			add(at - 1)
			add(at)
		}
		add(max(s.Hi-2, s.Lo))
		add(s.Hi - 1)
	}
	return w.joined
}

// skipPlain extends the run over the steps from one on, for as long as there is plainly nothing to choose. It returns the
// first step that needs a closer look. A healthy pair has few.
func (p *Pair) skipPlain(s Steps, step int) int {
	switch w := &p.windows; {
	case len(w.present) == 0:
		return p.skipEmpty(s, step)
	case len(w.run) == 1 && w.run[0].Points == &w.all:
		return p.skipStamped(s, step)
	}
	return p.skipEven(s, step)
}

// skipEmpty follows a window without points, and passes over the steps until some half's next.
func (p *Pair) skipEmpty(s Steps, step int) int {
	next := int64(math.MaxInt64)
	for i := range p.halves {
		if h := &p.halves[i]; h.hi < h.measured.Len() {
			next = min(next, h.measured.T[h.hi])
		}
	}
	for step < s.Count && s.End+int64(step)*s.Step < next {
		step++
	}
	return step
}

// skipStamped extends a run of all halves' points, for as long as their target has plainly stamped them. It judges
// many steps at once, and fewer where that leaves a doubt.
func (p *Pair) skipStamped(s Steps, step int) int {
	w := &p.windows
	most := int(min((s.Range+History)/2/max(s.Step, 1)+1, int64(s.Count)))
	for atOnce := most; atOnce > 0 && step < s.Count; {
		atOnce = min(atOnce, s.Count-step)
		maxT, movedBy := s.End+int64(step)*s.Step, int64(atOnce-1)*s.Step
		if !p.keepsTargetsStamps(Before(maxT-s.Range+1, History), maxT, movedBy) {
			atOnce /= 2
			continue
		}
		w.run[0].Hi = countUntil(w.all.T, maxT+movedBy)
		step, atOnce = step+atOnce, min(2*atOnce, most)
	}
	return step
}

// skipEven extends a run of the preferred half, for as long as that half is plainly whole.
func (p *Pair) skipEven(s Steps, step int) int {
	w, preferred := &p.windows, p.halves[0].measured
	isLong := s.Range > 2*w.longest
	if !isLong || len(w.run) != 1 || w.run[0].Points != preferred {
		return step
	}
	times, lo, hi := preferred.T, p.halves[0].lo, w.run[0].Hi
	maxT, shortest := s.End+int64(step)*s.Step, w.shortest
	if maxT-s.Range+1-History*int64(oneIf(p.hasLead)) < w.evenFrom {
		return step
	}
	lo = seek(times, lo, maxT-s.Range+1)
	for ; step < s.Count && maxT <= w.evenUntil; step, maxT = step+1, maxT+s.Step {
		minT, next := maxT-s.Range+1, hi
		for times[lo] < minT {
			lo++
		}
		for next < len(times) && times[next] <= maxT {
			next++
		}
		if times[lo]-minT >= shortest || maxT-times[next-1] >= shortest {
			break
		}
		hi = next
	}
	w.run[0].Hi = hi
	return step
}

// extendRun adds a window's points to the run, if both have the same points from the window's start until the run's
// end.
func (w *windows) extendRun(chosen []Stretch, minT, runEnd int64) bool {
	shared := len(w.run)
	for shared > 0 && w.run[shared-1].Points.T[w.run[shared-1].Hi-1] >= minT {
		shared--
	}
	overlap := w.run[shared:]
	if len(chosen) < len(overlap) {
		return false
	}
	for i, old := range overlap {
		now, times := chosen[i], old.Points.T
		if now.Points != old.Points {
			return false
		}
		beginsAlike := now.Lo == old.Lo || (now.Lo > old.Lo && times[now.Lo-1] < minT)
		endsAlike := now.Hi == old.Hi || (now.Hi > old.Hi && times[old.Hi] > runEnd)
		if !beginsAlike || !endsAlike {
			return false
		}
	}
	added := chosen[len(overlap):]
	if len(added) > 0 && added[0].Points.T[added[0].Lo] <= runEnd {
		return false
	}
	if last := len(overlap) - 1; last >= 0 {
		overlap[last].Hi = chosen[last].Hi
	}
	w.run = append(w.run, added...)
	return true
}

// concatenate returns the points of some stretches, and copies them only if there are several.
func (w *windows) concatenate(stretches []Stretch) chunk.Points {
	if len(stretches) == 1 && len(stretches[0].Points.H) == 0 {
		s := stretches[0]
		return chunk.Points{T: s.Points.T[s.Lo:s.Hi], V: s.Points.V[s.Lo:s.Hi]}
	}
	w.joined.Reset()
	for _, s := range stretches {
		w.joined.Add(s.Points, s.Lo, s.Hi)
	}
	return w.joined
}

// Raw replaces the contents of into with what a raw read gets between two times, both included. That is one window, and
// the stale markers that an instant selector sees.
func (p *Pair) Raw(ctx context.Context, minT, maxT int64, into *chunk.Points) error {
	into.Reset()
	chosen, err := p.Window(ctx, minT, maxT, Function{})
	if err != nil {
		return err
	}
	for _, s := range chosen {
		into.Add(s.Points, s.Lo, s.Hi)
	}
	return p.addMarkers(ctx, minT, maxT, into)
}

// addMarkers adds the stale markers that an instant selector sees between two times.
func (p *Pair) addMarkers(ctx context.Context, minT, maxT int64, into *chunk.Points) error {
	if !slices.ContainsFunc(p.halves, func(h half) bool { return h.measured.Len() < h.stored.Len() }) {
		return nil
	}
	seen := &p.windows.joined
	p.Instants(minT, maxT, seen)
	for i := range seen.T {
		if value.IsStaleNaN(valueAt(seen, i)) {
			copyPoint(into, seen, i)
		}
	}
	return into.NormalizeUnlessStopped(ctx)
}
