package kernel

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
)

// quantile is quantile_over_time.
func (s *WindowEvaluator) quantile(row []float64) error {
	q := s.window.Args[0]
	if !(q >= 0 && q <= 1) {
		return ErrNeedsEngine // for the engine's warning
	}
	return s.fillFromSorted(row, func(sorted []float64) float64 { return interpolate(sorted, q) })
}

// medianDeviation is mad_over_time. The deviations rise to either side of the median, so they are merged, and not sorted.
func (s *WindowEvaluator) medianDeviation(row []float64) error {
	if slices.ContainsFunc(s.v, func(v float64) bool { return !(math.Abs(v) < huge) }) {
		return s.callPrometheus(row) // Some deviation may be NaN.
	}
	const pointsPerEffort = 4
	return s.fillFromSorted(row, func(sorted []float64) float64 {
		s.effort += len(sorted) / pointsPerEffort
		median := interpolate(sorted, 0.5)
		above, _ := slices.BinarySearch(sorted, median)
		below := above - 1
		var middle [2]float64
		for range len(sorted)/2 + 1 {
			if above == len(sorted) || (below >= 0 && median-sorted[below] < sorted[above]-median) {
				middle[0], middle[1], below = middle[1], median-sorted[below], below-1
			} else {
				middle[0], middle[1], above = middle[1], math.Abs(sorted[above]-median), above+1
			}
		}
		return interpolate(middle[len(sorted)%2:], 0.5)
	})
}

// fillFromSorted fills a row from the values of each window that has some. It keeps the window sorted as it slides.
// Prometheus's functions sort a fresh copy at each step, and their garbage would slow the whole node.
func (s *WindowEvaluator) fillFromSorted(row []float64, valueOf func(sorted []float64) float64) error {
	// Moving a value into its place costs little beside a search, until windows are long.
	const effortPerPoint, movesPerEffort = 6, 128
	// The two zeros compare equal, so only a fresh sort puts them in Prometheus's order.
	sortsAfresh := slices.ContainsFunc(s.v, isNegativeZero)
	sorted := s.sorted[:0]
	held := bounds{}
	for i, b := range s.bounds {
		if changed := int(b.hi - held.hi + b.lo - held.lo); sortsAfresh || changed > int(b.hi-b.lo)/4 {
			sorted = append(sorted[:0], s.v[b.lo:b.hi]...)
			slices.Sort(sorted)
			s.effort += len(sorted) * effortPerPoint
		} else {
			for _, v := range s.v[held.lo:b.lo] {
				at, _ := slices.BinarySearch(sorted, v)
				sorted = slices.Delete(sorted, at, at+1)
			}
			for _, v := range s.v[held.hi:b.hi] {
				at, _ := slices.BinarySearch(sorted, v)
				sorted = slices.Insert(sorted, at, v)
			}
			s.effort += changed * (effortPerPoint + len(sorted)/movesPerEffort)
		}
		s.sorted, held = sorted, b
		if s.effort > maxEffort {
			return ErrNeedsEngine
		}
		row[i] = Absent()
		if len(sorted) > 0 {
			row[i] = valueOf(sorted)
		}
	}
	return nil
}

func isNegativeZero(v float64) bool { return v == 0 && math.Signbit(v) }

func interpolate(sorted []float64, q float64) float64 {
	whole, part := math.Modf(q * float64(len(sorted)-1))
	if part == 0 {
		return sorted[int(whole)]
	}
	return sorted[int(whole)]*(1-part) + sorted[int(whole)+1]*part
}

// QuantileAt is the aggregation quantile, for a q from 0 to 1, at one step of a
// group's rows. It returns its buffer for the next call.
func QuantileAt(q float64, rows [][]float64, step int, buffer []float64) (float64, []float64) {
	values := buffer[:0]
	for _, row := range rows {
		if v := row[step]; Present(v) {
			values = append(values, v)
		}
	}
	if len(values) == 0 {
		return Absent(), values
	}
	below := int(q * float64(len(values)-1))
	quickselect(values, below)
	quickselect(values[below+1:], 0)
	return interpolate(values, q), values
}

// quickselect puts at k the value that sorting would, with none greater before it and none less after.
func quickselect(values []float64, k int) {
	for len(values) > 1 {
		pivot := values[rand.IntN(len(values))]
		i := 0
		j := len(values) - 1
		for i <= j {
			for cmp.Less(values[i], pivot) {
				i++
			}
			for cmp.Less(pivot, values[j]) {
				j--
			}
			if i <= j {
				values[i], values[j] = values[j], values[i]
				i, j = i+1, j-1
			}
		}
		switch {
		case k <= j:
			values = values[:j+1]
		case k >= i:
			values, k = values[i:], k-i
		default:
			return
		}
	}
}
