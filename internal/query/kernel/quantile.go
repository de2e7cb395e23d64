package kernel

import (
	"math"
	"slices"
)

// quantile is quantile_over_time. It keeps the window sorted as it slides. Prometheus's
// function sorts a fresh copy at each step, and its garbage would slow the whole node.
func (s *Slider) quantile(row []float64) error {
	// Moving a value into its place costs little beside a search, until windows are long.
	const effortPerPoint, movesPerEffort = 6, 128
	q := s.window.Args[0]
	if !(q >= 0 && q <= 1) {
		return ErrIrregular // for the engine's warning
	}
	sorted, held := s.sorted[:0], bounds{}
	for i, b := range s.bounds {
		if changed := int(b.hi - held.hi + b.lo - held.lo); changed > int(b.hi-b.lo)/4 {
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
		if s.sorted, held = sorted, b; s.effort > maxEffort {
			return ErrIrregular
		}
		if row[i] = Absent(); len(sorted) > 0 {
			row[i] = interpolate(sorted, q)
		}
	}
	return nil
}

func interpolate(sorted []float64, q float64) float64 {
	whole, part := math.Modf(q * float64(len(sorted)-1))
	if part == 0 {
		return sorted[int(whole)]
	}
	return sorted[int(whole)]*(1-part) + sorted[int(whole)+1]*part
}
