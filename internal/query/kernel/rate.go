package kernel

import (
	"math"
	"slices"
	"sort"
)

// extrapolate is rate, increase and delta: the rise between a window's first and last points, stretched by a factor
// towards the window's ends. All steps are first done together as if no counter had been reset, which takes no branch.
// The few windows that have a reset are then done again, one by one.
func (s *WindowEvaluator) extrapolate(row []float64) error {
	resets := s.findResets()
	if len(resets) > maxEffort/len(row) {
		if err := s.spend(1); err != nil {
			return err
		}
	}
	again := s.withResets(resets)
	if len(row) <= fewSteps || len(s.t) == 0 {
		Fill(row, Absent())
		again = append(again[:0], steps{0, len(row)})
	} else {
		s.findFactors()
		s.stretchRises(row)
	}
	s.again = again
	for _, some := range again {
		for i := some.from; i < some.to; i++ {
			if b := s.bounds[i]; b.hi-b.lo >= 2 {
				resets = after(resets, b.lo)
				row[i] = s.extrapolateOne(int(b.lo), int(b.hi), s.rawPoints(int(b.lo), int(b.hi))-1, s.endOf(i), resets)
			}
		}
	}
	return nil
}

func (s *WindowEvaluator) endOf(step int) int64 { return s.grid.At(step) - s.window.Offset }

// steps are those from one up to another.
type steps struct{ from, to int }

// withResets lists, in order and once each, the steps whose windows have some of the resets. If the points are
// downsampled it lists all, since the bounds do not show how many points a window stands for.
func (s *WindowEvaluator) withResets(resets []int32) []steps {
	all, found := s.bounds, s.again[:0]
	if len(s.skipped) > 0 || len(resets) > len(all) {
		return append(found, steps{0, len(all)})
	}
	to := 0
	for _, reset := range resets[:len(resets)-1] {
		from := max(to, sort.Search(len(all), func(i int) bool { return all[i].hi > reset }))
		to = max(from, sort.Search(len(all), func(i int) bool { return all[i].lo >= reset }))
		found = append(found, steps{from, to})
	}
	return found
}

// after drops the resets that are not after a point.
func after(resets []int32, point int32) []int32 {
	for resets[0] <= point {
		resets = resets[1:]
	}
	return resets
}

// A stretching is what the factors of all steps are worked out from, and the factors. The assembly reads its fields.
type stretching struct {
	times  ends[int64]
	values ends[float64]
	// factors is Absent where a window has fewer than two points.
	factors []float64
	// isOfTimesAlone says that no value has had a part in the factors, so that they suit other series with these times.
	isOfTimesAlone bool
	// end is that of the first window.
	end, step, width int64
	// per is the seconds by which a rate is divided, and otherwise 1.
	per float64
	// zero is the value below which a series is not carried back. No first value of a gauge reaches its infinite one.
	zero float64
	// high and low are shortSeconds' factors.
	high, low float64
}

// findFactors finds the factor of each window, as it is if that has no reset. There must be a point.
func (s *WindowEvaluator) findFactors() {
	x := &s.stretching
	x.values.pick(s.level, s.v, s.bounds)
	isFarFromZero := !s.isCounter || (s.rising == len(s.v) && s.v[0] >= 2*(s.v[len(s.v)-1]-s.v[0]))
	if isFarFromZero && x.isOfTimesAlone {
		return
	}
	x.isOfTimesAlone = isFarFromZero
	x.end, x.step, x.width = s.endOf(0), s.grid.Step, s.window.Range
	x.times.pick(s.level, s.t, s.bounds)
	x.factors = slices.Grow(x.factors[:0], len(s.bounds))[:len(s.bounds)]
	i := 0
	if x.width <= maxShortMillis {
		i = factorVectors(s.level, x, s.bounds)
	}
	for ; i < len(s.bounds); i++ {
		x.factors[i] = Absent()
		if b := s.bounds[i]; b.hi-b.lo >= 2 {
			x.factors[i] = s.factor(int(b.lo), int(b.hi), int(b.hi-b.lo-1), s.endOf(i), s.v[b.hi-1]-s.v[b.lo])
		}
	}
}

// stretchRises fills a row from the factors, and from the values that have been picked.
func (s *WindowEvaluator) stretchRises(row []float64) {
	x := &s.stretching
	firsts, lasts, factors := x.values.firsts[:len(row)], x.values.lasts[:len(row)], x.factors[:len(row)]
	for i := stretchVectors(s.level, x, row); i < len(row); i++ {
		row[i] = factors[i]
		if Present(factors[i]) {
			row[i] = (lasts[i] - firsts[i]) * factors[i]
		}
	}
}

// findResets returns the indexes at which a counter fell, and then one beyond any point. That is done once for
// the series, and not once for each window.
func (s *WindowEvaluator) findResets() []int32 {
	v := s.v
	resets := s.indexes[:0]
	for i := max(1, s.rising); s.isCounter && i < len(v); i += max(1, s.level.Rising(v[i:])) {
		if v[i] < v[i-1] {
			resets = append(resets, int32(i))
		}
	}
	resets = append(resets, math.MaxInt32)
	s.indexes = resets
	return resets
}

// extrapolateOne is the value of the points from lo to before hi, in the window with some end. No reset is until lo.
func (s *WindowEvaluator) extrapolateOne(lo, hi, gaps int, end int64, resets []int32) float64 {
	rise := addLost(s.v[hi-1]-s.v[lo], s.v, hi, resets)
	return rise * s.factor(lo, hi, gaps, end, rise)
}

// addLost adds to a rise what each of the resets before hi has taken away.
func addLost(rise float64, v []float64, hi int, resets []int32) float64 {
	for r := 0; int(resets[r]) < hi; r++ {
		rise += v[resets[r]-1]
	}
	return rise
}

// factor is what the rise of those points is multiplied by.
func (s *WindowEvaluator) factor(lo, hi, gaps int, end int64, rise float64) float64 {
	t, first := s.t, s.v[lo]
	toZero := math.Inf(1)
	if first >= s.stretching.zero && first < 2*rise {
		toZero = first / rise
	}
	before := t[lo] - (end - s.window.Range)
	return extrapolationFactor(before, t[hi-1]-t[lo], end-t[hi-1], gaps, toZero) / s.stretching.per
}

// extrapolationFactor is the factor that carries a rise out to the window's ends, given the
// times before, between and after the points. A series that seems to start or
// stop inside is carried half a gap. A counter is not carried back below zero,
// which it would reach after toZero times the points' span.
func extrapolationFactor(beforeMillis, spanMillis, afterMillis int64, gaps int, toZero float64) float64 {
	before, span, after := shortSeconds(beforeMillis), shortSeconds(spanMillis), shortSeconds(afterMillis)
	if uint64(beforeMillis|spanMillis|afterMillis) > maxShortMillis {
		before, span, after = seconds(beforeMillis), seconds(spanMillis), seconds(afterMillis)
	}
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
	x := float64(millis)
	return x*thousandthHigh + x*thousandthLow
}

const (
	thousandthHigh = 536870.0 / (1 << 29)
	thousandthLow  = 1.0/1000 - thousandthHigh
)
