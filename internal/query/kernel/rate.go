package kernel

import (
	"math"
	"time"
)

// extrapolate is rate, increase and delta: the rise between a window's first and
// last points, stretched towards the window's ends.
func (s *WindowEvaluator) extrapolate(row []float64) error {
	t := s.t
	v := s.v
	width := s.window.Range
	counter := s.window.Func != "delta"
	per := 1.0
	if s.window.Func == "rate" {
		per = (time.Duration(width) * time.Millisecond).Seconds()
	}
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
		s.findBounds()
		if err := s.spend(1); err != nil {
			return err
		}
	}

	lo, hi := 0, 0
	for i := 0; i < len(row); i++ {
		end := s.grid.At(i) - s.window.Offset
		was := hi
		lo, hi = indexAfter(t, lo, end-width), indexAfter(t, hi, end)
		if hi-lo < 2 {
			row[i] = Absent()
			continue
		}
		for int(resets[0]) <= lo {
			resets = resets[1:]
		}
		if stride := hi - was; hi <= int(resets[0]) && len(s.skipped) == 0 {
			if n := s.extrapolateRegular(row[i:], end, lo, hi-1, stride, int(resets[0]), per); n > 0 {
				i = i + n - 1
				lo += (n - 1) * stride
				hi += (n - 1) * stride
				continue
			}
		}
		first := v[lo]
		toZero := math.Inf(1)
		rise := v[hi-1] - first
		for r := 0; int(resets[r]) < hi; r++ {
			rise += v[resets[r]-1]
		}
		if counter && first >= 0 && first < 2*rise {
			toZero = first / rise
		}
		row[i] = rise * (extrapolationFactor(t[lo]-(end-width), t[hi-1]-t[lo], end-t[hi-1], s.rawPoints(lo, hi)-1, toZero) / per)
	}
	return nil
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

// extrapolateRegular fills the row for as long as the windows are of the usual kind, and counts
// those steps. The first has the points from lo to last, and each next one is stride
// points on. They end before the next reset, are far from zero, and have points near both ends,
// so none of the cases in extrapolationFactor applies. The arithmetic that is left must stay as it is there:
// dividing the width by the span gives the same number on paper, but not always the same last bit.
func (s *WindowEvaluator) extrapolateRegular(row []float64, end int64, lo, last, stride, nextReset int, per float64) int {
	n := min(nextReset, len(s.t)-1) - last
	if lo == 0 || n <= 0 || s.window.Range > maxShortMillis {
		return 0
	}
	earlier := s.t[lo-1:][:n]
	firstT := s.t[lo:][:n]
	firstV := s.v[lo:][:n]
	later := s.t[last+1:][:n]
	lastT := s.t[last:][:n]
	lastV := s.v[last:][:n]
	// The ends are near if neither is over a sixteenth more than a gap away, which is safely less than
	// the tenth that extrapolationFactor allows. The span is then at least the width less two such distances.
	width := s.window.Range
	step := s.grid.Step
	near := uint64(float64(width) * 17 / float64(16*(last-lo)+34))
	for i, j := 0, 0; ; i, j = i+1, j+stride {
		if i >= len(row) || uint(j) >= uint(n) {
			return i
		}
		start := end - width
		rise := lastV[j] - firstV[j]
		if uint64(end-lastT[j]) >= near || uint64(firstT[j]-start-1) >= near || earlier[j] > start || later[j] <= end || !(firstV[j] >= 2*rise) {
			return i
		}
		span := shortSeconds(lastT[j] - firstT[j])
		row[i] = rise * ((span + shortSeconds(firstT[j]-start) + shortSeconds(end-lastT[j])) / span / per)
		end += step
	}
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
