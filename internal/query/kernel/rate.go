package kernel

import (
	"math"
	"time"
)

// extrapolate is rate, increase and delta: the rise between a window's first and
// last points, stretched towards the window's ends.
func (s *Slider) extrapolate(row []float64) error {
	t, v, width := s.t, s.v, s.window.Range
	counter, per := s.window.Func != "delta", 1.0
	if s.window.Func == "rate" {
		per = (time.Duration(width) * time.Millisecond).Seconds()
	}
	// Resets are found once for the series, not once for each window that has them.
	resets := s.indexes[:0]
	for i := 1; counter && i < len(v); i++ {
		if v[i] < v[i-1] {
			resets = append(resets, int32(i))
		}
	}
	resets = append(resets, math.MaxInt32)
	if s.indexes = resets; len(resets) > maxEffort/len(row) {
		if err := s.spend(1); err != nil {
			return err
		}
	}

	for i := 0; i < len(row); i++ {
		if s.summed {
			if i = s.steady(row, i, resets[0], float64(width)/per); i == len(row) {
				break
			}
		}
		b, end := s.bounds[i], s.grid.At(i)-s.window.Offset
		if b.hi-b.lo < 2 {
			row[i] = Absent()
			continue
		}
		first, toZero := v[b.lo], math.Inf(1)
		rise := v[b.hi-1] - first
		for resets[0] <= b.lo {
			resets = resets[1:]
		}
		for r := 0; resets[r] < b.hi; r++ {
			rise += v[resets[r]-1]
		}
		if counter && first >= 0 && first < 2*rise {
			toZero = first / rise
		}
		row[i] = rise * (stretch(t[b.lo]-(end-width), t[b.hi-1]-t[b.lo], end-t[b.hi-1], b.hi-b.lo-1, toZero) / per)
	}
	return nil
}

// stretch is the factor that carries a rise out to the window's ends, given the
// times before, between and after the points. A series that seems to start or
// stop inside is carried half a gap. A counter is not carried back below zero,
// which it would reach after toZero times the points' span.
func stretch(beforeMillis, spanMillis, afterMillis int64, gaps int32, toZero float64) float64 {
	before, span, after := seconds(beforeMillis), seconds(spanMillis), seconds(afterMillis)
	gap := span / float64(gaps)
	if before >= gap*1.1 {
		before = gap / 2
	}
	if limit := span * toZero; limit < before {
		before = limit
	}
	if after >= gap*1.1 {
		after = gap / 2
	}
	return (span + before + after) / span
}

// steady fills the row from step i on for as long as the windows are of the usual
// kind, and returns the first step that is not. They end before the next reset,
// are far from zero, and have points near both ends, so the stretch is just their
// width over their points' span: one division in place of six.
func (s *Slider) steady(row []float64, i int, nextReset int32, scale float64) int {
	t, v, all := s.t, s.v[:len(s.t)], s.bounds[:len(row)]
	width, step, end := s.window.Range, s.grid.Step, s.grid.At(i)-s.window.Offset
	for ; i < len(row); i, end = i+1, end+step {
		lo, last := int(all[i].lo), int(all[i].hi)-1
		if last <= lo || last >= int(nextReset) {
			break
		}
		span, after, rise := t[last]-t[lo], end-t[last], v[last]-v[lo]
		// A sixteenth of a gap is safely less than the tenth that stretch allows.
		if max(after, width-span-after)*int64(last-lo) > span+span>>4 || !(v[lo] >= 2*rise) {
			break
		}
		row[i] = rise * (scale / float64(span))
	}
	return i
}
