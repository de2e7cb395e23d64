package kernel

import "math"

// extrapolate is rate, increase and delta: the rise between a window's first and
// last points, stretched towards the window's ends.
func (s *WindowEvaluator) extrapolate(row []float64) error {
	v := s.v
	if s.window.Func == "delta" {
		for i, b := range s.bounds {
			row[i] = Absent()
			if b.hi-b.lo >= 2 {
				row[i] = (v[b.hi-1] - v[b.lo]) * s.factors[i]
			}
		}
		return nil
	}
	// Resets are found once for the series, not once for each window that has them.
	resets := s.indexes[:0]
	for i := max(1, s.rising); i < len(v); i++ {
		if v[i] < v[i-1] {
			resets = append(resets, int32(i))
		}
	}
	resets = append(resets, math.MaxInt32)
	s.indexes = resets
	if len(resets) > maxEffort/len(row) {
		if err := s.spend(1); err != nil {
			return err
		}
	}
	for i := 0; i < len(row); i++ {
		i += plainRises(row[i:], s.bounds[i:], s.factors[i:], v, resets[0])
		if i < len(row) {
			for resets[0] <= s.bounds[i].lo {
				resets = resets[1:]
			}
			row[i] = s.counterRise(i, resets)
		}
	}
	return nil
}

// plainRises fills the row for as long as the windows end before a counter's next reset and are far from zero, and
// counts those steps.
func plainRises(row []float64, windows []bounds, factors, v []float64, nextReset int32) int {
	windows, factors = windows[:len(row)], factors[:len(row)]
	v = v[:min(len(v), int(nextReset))]
	for i, b := range windows {
		lo, last := uint(b.lo), uint(b.hi-1)
		if last >= uint(len(v)) || lo >= last {
			return i
		}
		rise := v[last] - v[lo]
		if !(v[lo] >= 2*rise) {
			return i
		}
		row[i] = rise * factors[i]
	}
	return len(row)
}

// counterRise is the value of any one step, given the resets after its window's first point.
func (s *WindowEvaluator) counterRise(step int, resets []int32) float64 {
	b := s.bounds[step]
	if b.hi-b.lo < 2 {
		return Absent()
	}
	first := s.v[b.lo]
	rise := s.v[b.hi-1] - first
	for r := 0; resets[r] < b.hi; r++ {
		rise += s.v[resets[r]-1]
	}
	if first >= 0 && first < 2*rise {
		return rise * s.factor(step, first/rise)
	}
	return rise * s.factors[step]
}

// findFactors finds what each window's rise is multiplied by, unless it is that of a counter near zero.
func (s *WindowEvaluator) findFactors() {
	if s.factors == nil {
		s.factors = make([]float64, s.grid.Count)
	}
	for i := 0; i < len(s.factors); i++ {
		if s.window.Range <= maxShortMillis && len(s.skipped) == 0 {
			i += s.plainFactors(s.factors[i:], s.bounds[i:], s.grid.At(i)-s.window.Offset)
		}
		if i < len(s.factors) && s.bounds[i].hi-s.bounds[i].lo >= 2 {
			s.factors[i] = s.factor(i, math.Inf(1))
		}
	}
}

// plainFactors fills in factors for as long as the windows have points near both ends, so that none of the cases in
// extrapolationFactor applies, and counts those steps. The arithmetic that is left must stay as it is there: dividing
// the width by the span gives the same number on paper, but not always the same last bit.
func (s *WindowEvaluator) plainFactors(factors []float64, windows []bounds, end int64) int {
	t, width, step, per := s.t, s.window.Range, s.grid.Step, s.per
	factors = factors[:len(windows)]
	for i, b := range windows {
		lo, last := uint(b.lo), uint(b.hi-1)
		if last >= uint(len(t)) || lo >= last {
			return i
		}
		span, after := t[last]-t[lo], end-t[last]
		before := width - span - after
		// An end is near if it is at most a sixteenth more than a gap away, which is safely less than the tenth allowed.
		if max(before, after)*int64(last-lo) > span+span>>4 {
			return i
		}
		spanSeconds := shortSeconds(span)
		factors[i] = (spanSeconds + shortSeconds(before) + shortSeconds(after)) / spanSeconds / per
		end += step
	}
	return len(windows)
}

// factor is what the rise of a window of two points or more is multiplied by.
func (s *WindowEvaluator) factor(step int, toZero float64) float64 {
	lo, hi := int(s.bounds[step].lo), int(s.bounds[step].hi)
	first, last := s.t[lo], s.t[hi-1]
	end := s.grid.At(step) - s.window.Offset
	return extrapolationFactor(first-(end-s.window.Range), last-first, end-last, s.rawPoints(lo, hi)-1, toZero) / s.per
}

// extrapolationFactor is the factor that carries a rise out to the window's ends, given the
// times before, between and after the points. A series that seems to start or
// stop inside is carried half a gap. A counter is not carried back below zero,
// which it would reach after toZero times the points' span.
func extrapolationFactor(beforeMillis, spanMillis, afterMillis int64, gaps int, toZero float64) float64 {
	before := seconds(beforeMillis)
	span := seconds(spanMillis)
	after := seconds(afterMillis)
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

// maxShortMillis is about 50 days.
const maxShortMillis = 1 << 32

// shortSeconds gives the same bits as seconds for up to maxShortMillis, without the division that made the
// processor's divider the bottleneck of a rate. It splits 1/1000 into a part of 20 bits, whose product is exact,
// and a rest. The sum is then off by less than one part in 2^70 before it is rounded. A number of thousandths
// is never within one part in 2^64 of the midpoint between two floats, so it is rounded the same way.
func shortSeconds(millis int64) float64 {
	const (
		high = 536870.0 / (1 << 29)
		low  = 1.0/1000 - high
	)
	x := float64(millis)
	return x*high + x*low
}
