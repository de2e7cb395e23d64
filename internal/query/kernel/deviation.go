package kernel

import (
	"math"
	"slices"
)

// Both functions here round as Prometheus's do. Its compensated sums branch on which term is the larger, and twoSum
// finds the same lost part without a branch. That holds for finite sums, so a series with any other is left to Prometheus.

// welford is a running mean and a sum of squared deviations from it, each with what rounding has lost.
type welford struct{ mean, meanLost, squares, squaresLost float64 }

// deviate is stddev_over_time and stdvar_over_time. Each point must wait for the division of the one before, so
// several windows take their points in turn, which the processor overlaps.
func (s *WindowEvaluator) deviate(row []float64) error {
	const atOnce, effortPerPoint = 8, 1
	if err := s.spend(effortPerPoint); err != nil {
		return err
	}
	for first := 0; first < len(s.bounds); first += atOnce {
		bounds := s.bounds[first:min(first+atOnce, len(s.bounds))]
		var states [atOnce]welford
		for n, more := 0, true; more; n++ {
			more = false
			for i, b := range bounds {
				if at := int(b.lo) + n; at < int(b.hi) {
					w, v := &states[i], s.v[at]
					away := v - (w.mean + w.meanLost)
					mean, lost := twoSum(w.mean, away/float64(n+1))
					w.mean, w.meanLost = mean, w.meanLost+lost
					w.squares, lost = twoSum(w.squares, float64(away*(v-(w.mean+w.meanLost))))
					w.squaresLost += lost
					more = true
				}
			}
		}
		for i, b := range bounds {
			variance := (states[i].squares + states[i].squaresLost) / float64(b.hi-b.lo)
			switch {
			case b.lo == b.hi:
				variance = Absent()
			case !isFinite(variance):
				return s.callPrometheus(row)
			case s.window.Func == "stddev_over_time":
				variance = math.Sqrt(variance)
			}
			row[first+i] = variance
		}
	}
	return nil
}

func isFinite(v float64) bool { return math.Abs(v) <= math.MaxFloat64 }

// A trapezoid lies between two neighbouring points. Its height is their mean, in two terms.
type trapezoid struct{ height, heightLost, seconds float64 }

// integrate is integral. It works out each trapezoid once, for all the windows that have it.
func (s *WindowEvaluator) integrate(row []float64) error {
	const effortPerPoint = 0.5
	if len(s.window.Args) > 0 || slices.ContainsFunc(s.v, math.IsNaN) {
		return s.callPrometheus(row)
	}
	if err := s.spend(effortPerPoint); err != nil {
		return err
	}
	s.trapezoids = s.trapezoids[:0]
	for i := 1; i < len(s.t); i++ {
		sum, lost := twoSum(s.v[i-1], s.v[i])
		s.trapezoids = append(s.trapezoids, trapezoid{sum / 2, lost / 2, seconds(s.t[i] - s.t[i-1])})
	}
	for i, b := range s.bounds {
		if b.lo == b.hi {
			row[i] = Absent()
			continue
		}
		var area, areaLost, lost float64
		for _, t := range s.trapezoids[b.lo : b.hi-1] {
			area, lost = twoSum(area, float64(t.height*t.seconds))
			areaLost = float64(areaLost+t.heightLost*t.seconds) + lost
		}
		if row[i] = area + areaLost; !isFinite(row[i]) {
			return s.callPrometheus(row)
		}
	}
	return nil
}
