package kernel

import (
	"math"
)

// extrapolate is rate, increase and delta: the rise between a window's first and
// last points, stretched towards the window's ends.
func (s *WindowEvaluator) extrapolate(row []float64) error {
	resets := s.findResets()
	if len(resets) > maxEffort/len(row) {
		s.findBounds()
		if err := s.spend(1); err != nil {
			return err
		}
	}
	every := s.stepsPerScrape()
	regular := regularWindows{
		t: s.t, v: s.v, row: row, every: every, step: s.grid.Step * int64(every), width: s.window.Range,
		per: s.per, high: thousandthHigh, low: thousandthLow,
	}
	for first := range every {
		s.extrapolateEvery(&regular, first, resets)
	}
	return nil
}

// findResets returns the indexes at which a counter fell, and then one beyond any point. That is done once for
// the series, and not once for each window.
func (s *WindowEvaluator) findResets() []int32 {
	v := s.v
	resets := s.indexes[:0]
	for i := max(1, s.rising); s.isCounter && i < len(v); i++ {
		if v[i] < v[i-1] {
			resets = append(resets, int32(i))
		}
	}
	resets = append(resets, math.MaxInt32)
	s.indexes = resets
	return resets
}

// stepsPerScrape guesses how many steps lie between two points. If a series is scraped every second step, the windows
// of the even steps each move on by one point, and so do those of the odd. A wrong guess costs only time.
func (s *WindowEvaluator) stepsPerScrape() int {
	const most = 4
	middle := len(s.t) / 2
	if middle == 0 || s.grid.Count < 2*most {
		return 1
	}
	if n := (s.t[middle] - s.t[middle-1] + s.grid.Step/2) / s.grid.Step; n > 1 && n <= most {
		return int(n)
	}
	return 1
}

// extrapolateEvery fills step i, and from there on every so many steps. It leaves to w the windows that are regular.
func (s *WindowEvaluator) extrapolateEvery(w *regularWindows, i int, resets []int32) {
	t, v, row, width := w.t, w.v, w.row, w.width
	mayBeRegular := len(s.skipped) == 0 && width <= maxShortMillis
	for lo, hi := 0, 0; i < len(row); i += w.every {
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
		first := v[lo]
		rise := v[hi-1] - first
		// A regular window has a point beyond each end, and ends before the next reset.
		if limit := min(int(resets[0]), len(t)-1); mayBeRegular && first >= 2*rise && lo > 0 && hi <= limit && hi > was {
			w.moveTo(i, end, lo, hi-1, hi-was, limit)
			if more := w.extrapolate() - 1; more >= 0 {
				i += more * w.every
				lo += more * w.stride
				hi += more * w.stride
				continue
			}
		}
		row[i] = s.extrapolateOne(lo, hi, s.rawPoints(lo, hi)-1, end, resets)
	}
}

// extrapolateOne is the value of the points from lo to before hi, in the window with some end. No reset is until lo.
func (s *WindowEvaluator) extrapolateOne(lo, hi, gaps int, end int64, resets []int32) float64 {
	t, v := s.t, s.v
	first, rise := v[lo], v[hi-1]-v[lo]
	for r := 0; int(resets[r]) < hi; r++ {
		rise += v[resets[r]-1]
	}
	toZero := math.Inf(1)
	if s.isCounter && first >= 0 && first < 2*rise {
		toZero = first / rise
	}
	before := t[lo] - (end - s.window.Range)
	return rise * (extrapolationFactor(before, t[hi-1]-t[lo], end-t[hi-1], gaps, toZero) / s.per)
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

// regularWindows fills a row's steps for as long as their windows are of the usual kind. Each is stride points on from the
// one before, is far from zero, and has points near both ends, so none of the cases in extrapolationFactor applies.
type regularWindows struct {
	t      []int64
	v, row []float64
	// The windows are those of every so many steps of the row, and so they are step apart.
	every       int
	step, width int64
	// per is the seconds by which a rate is divided, and otherwise 1.
	per float64
	// high and low are shortSeconds' factors, for the assembler.
	high, low float64

	// The first window is that of step i. It has the points from lo to last, and there are count windows at most.
	i, lo, last, stride, count int
	// A point is near an end if it is less than near away.
	end, near int64
}

// moveTo sets the first window. None may reach the point at limit.
func (w *regularWindows) moveTo(i int, end int64, lo, last, stride, limit int) {
	w.i, w.end, w.lo, w.last, w.stride = i, end, lo, last, stride
	w.count = 1 + int(min(uint32(limit-last-1)/uint32(stride), uint32(len(w.row)-i-1)/uint32(w.every)))
	// The ends are near if neither is over a sixteenth more than a gap away, which is safely less than
	// the tenth that extrapolationFactor allows. The span is then at least the width less two such distances.
	w.near = int64(float64(w.width) * 17 / float64(16*(last-lo)+34))
}

// extrapolate counts the steps that it has filled. The arithmetic must stay as it is in extrapolationFactor:
// dividing the width by the span gives the same number on paper, but not always the same last bit.
func (w *regularWindows) extrapolate() (n int) {
	if w.stride == 1 {
		n = w.extrapolateVectors()
	}
	t, v := w.t, w.v
	for ; n < w.count; n++ {
		lo, last := w.lo+n*w.stride, w.last+n*w.stride
		end := w.end + int64(n)*w.step
		start := end - w.width
		before, after := t[lo]-start, end-t[last]
		rise := v[last] - v[lo]
		if before <= 0 || after < 0 || max(before, after) >= w.near || t[lo-1] > start || t[last+1] <= end || !(v[lo] >= 2*rise) {
			break
		}
		span := shortSeconds(t[last] - t[lo])
		w.row[w.i+n*w.every] = rise * ((span + shortSeconds(before) + shortSeconds(after)) / span / w.per)
	}
	return n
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
