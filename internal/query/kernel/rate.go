package kernel

import (
	"math"
	"time"
)

// extrapolate is rate, increase and delta: the rise between a window's first and
// last points, stretched towards the window's ends.
func (s *WindowEvaluator) extrapolate(row []float64) error {
	v := s.v
	counter := s.window.Func != "delta"
	// Resets are found once for the series, not once for each window that has them.
	resets := s.indexes[:0]
	for i := max(1, s.rising); counter && i < len(v); i++ {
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

	all := s.bounds[:len(row)]
	for i := 0; ; i++ {
		i += stretchRises(row[i:], all[i:], v[:min(len(v), int(resets[0]))])
		if i == len(row) {
			return nil
		}
		b := all[i]
		if b.hi-b.lo < 2 {
			row[i] = Absent()
			continue
		}
		for resets[0] <= b.lo {
			resets = resets[1:]
		}
		first := v[b.lo]
		rise := v[b.hi-1] - first
		for r := 0; resets[r] < b.hi; r++ {
			rise += v[resets[r]-1]
		}
		if counter && first >= 0 && first < 2*rise {
			b.factor = s.factorAt(i, first/rise)
		}
		row[i] = rise * b.factor
	}
}

// stretchRises fills the row for as long as the windows are of the usual kind, and counts those steps. Such a window
// has two points or more, all among the values before the next reset, and they are far from zero.
func stretchRises(row []float64, all []bounds, v []float64) int {
	all = all[:len(row)]
	for i, b := range all {
		first := uint(b.lo)
		last := uint(b.hi - 1)
		if first >= last || last >= uint(len(v)) {
			return i
		}
		rise := v[last] - v[first]
		if v[first] < 2*rise {
			return i
		}
		row[i] = rise * b.factor
	}
	return len(row)
}

// findFactors gives each window that has two points or more its factor.
//
// Most windows have points near both their ends, so that none of the cases in extrapolationFactor applies. The
// arithmetic that is left must stay as it is there: dividing the width by the span gives the same number on paper, but
// not always the same last bit.
func (s *WindowEvaluator) findFactors() {
	t := s.t
	all := s.bounds
	width := s.window.Range
	step := s.grid.Step
	per := s.per()
	plain := width <= maxShortMillis && len(s.skipped) == 0
	end := s.grid.Start - s.window.Offset
	for i := 0; i < len(all); i, end = i+1, end+step {
		b := &all[i]
		gaps := int64(b.hi - b.lo - 1)
		if gaps < 1 {
			continue
		}
		before := t[b.lo] - (end - width)
		span := t[b.hi-1] - t[b.lo]
		after := end - t[b.hi-1]
		// An end is near if it is at most a sixteenth more than a gap away, which is safely less than the tenth that is allowed.
		if plain && max(before, after)*gaps <= span+span>>4 {
			seconds := shortSeconds(span)
			b.factor = (seconds + shortSeconds(before) + shortSeconds(after)) / seconds / per
		} else {
			b.factor = s.factorAt(i, math.Inf(1))
		}
	}
}

// factorAt is the factor of any window that has two points or more.
func (s *WindowEvaluator) factorAt(step int, toZero float64) float64 {
	lo := int(s.bounds[step].lo)
	hi := int(s.bounds[step].hi)
	end := s.grid.At(step) - s.window.Offset
	before := s.t[lo] - (end - s.window.Range)
	return extrapolationFactor(before, s.t[hi-1]-s.t[lo], end-s.t[hi-1], s.rawPoints(lo, hi)-1, toZero) / s.per()
}

// per is what the stretched rise is divided by.
func (s *WindowEvaluator) per() float64 {
	if s.window.Func != "rate" {
		return 1
	}
	return (time.Duration(s.window.Range) * time.Millisecond).Seconds()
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
