package kernel

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/util/kahansum"
)

// regress is deriv and predict_linear, which fit a line to each window by least squares. Sums that slide from one window
// to the next would be quicker still, but would not have Prometheus's last bits, nor the same in a graph as in a rule.
func (s *WindowEvaluator) regress(row []float64) error {
	const pointsPerEffort = 4
	if err := s.spend(1.0 / pointsPerEffort); err != nil {
		return err
	}
	isSlope := s.window.Func == "deriv"
	for i, b := range s.bounds {
		t, v := s.t[b.lo:b.hi], s.v[b.lo:b.hi]
		switch {
		case len(t) < 2:
			row[i] = Absent()
		case isSlope:
			row[i], _ = s.fitLine(t, v, t[0])
		default:
			slope, now := s.fitLine(t, v, s.grid.At(i))
			row[i] = slope*s.window.Args[0] + now
		}
	}
	return nil
}

// fitLine returns a line's rise in a second, and its value at the origin.
func (s *WindowEvaluator) fitLine(t []int64, v []float64, origin int64) (slope, atOrigin float64) {
	if !slices.ContainsFunc(v[1:], func(other float64) bool { return other != v[0] }) {
		if math.IsInf(v[0], 0) {
			return math.NaN(), math.NaN()
		}
		return 0, v[0]
	}
	var m moments
	if !momentVectors(s.level, &m, t, v, origin) || math.IsNaN(m.x+m.y+m.xy+m.xx) {
		m = momentsOf(t, v, origin)
	}
	n := float64(len(t))
	slope = (m.xy - m.x*m.y/n) / (m.xx - m.x*m.x/n)
	return slope, m.y/n - slope*m.x/n
}

// moments are compensated sums over some points, where x is the seconds since an origin and y is the value. The assembly
// keeps them in the four lanes of one vector. It gives NaN for a sum that is not finite.
type moments struct{ x, y, xy, xx float64 }

func momentsOf(t []int64, v []float64, origin int64) moments {
	var sum, lost moments
	for i, y := range v {
		x := seconds(t[i] - origin)
		sum.x, lost.x = kahansum.Inc(x, sum.x, lost.x)
		sum.y, lost.y = kahansum.Inc(y, sum.y, lost.y)
		sum.xy, lost.xy = kahansum.Inc(x*y, sum.xy, lost.xy)
		sum.xx, lost.xx = kahansum.Inc(x*x, sum.xx, lost.xx)
	}
	return moments{sum.x + lost.x, sum.y + lost.y, sum.xy + lost.xy, sum.xx + lost.xx}
}
