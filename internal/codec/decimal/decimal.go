// Package decimal turns floats that were born as decimals back into integers.
//
// Most measurements are counts, or have a few digits after the point. As floats
// their bits look random; as whole numbers at some scale they differ little from
// one point to the next. A float is exact at a scale only if Value gives it back
// bit for bit, so nothing that relies on this package loses information.
package decimal

import "math"

// MaxScale is the highest power of ten that a float64 holds exactly.
const MaxScale = 22

var powers = [MaxScale + 1]float64{
	1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11,
	1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18, 1e19, 1e20, 1e21, 1e22,
}

// A Scale counts the digits after the point, up to MaxScale.
type Scale uint8

// Unit is the integer that stands for 1.
func (s Scale) Unit() float64 { return powers[s] }

// Value is the float that m stands for.
func (s Scale) Value(m int64) float64 { return float64(m) / powers[s] }

// Round returns the integer nearest to v at this scale, or 0 if there is none,
// and whether it stands for exactly v.
func (s Scale) Round(v float64) (m int64, exact bool) {
	unit := powers[s]
	if scaled := v * unit; math.Abs(scaled) < 1<<62 {
		m = int64(math.RoundToEven(scaled))
	}
	return m, math.Float64bits(float64(m)/unit) == math.Float64bits(v)
}

// Fit returns the lowest scale that shows the first 13 or so digits of v. It
// reports whether v is that decimal, give or take the rounding errors of a few sums.
func Fit(v float64) (s Scale, ok bool) {
	_, exponent := math.Frexp(v)
	finest := Scale(min(max((46-exponent)*3/10, 0), MaxScale))
	m, exact := finest.Round(v)
	if m == 0 {
		return 0, exact
	}
	for s = finest; s > 0 && m%10 == 0; s-- {
		m /= 10
	}
	return s, exact || finest-s >= 2
}
