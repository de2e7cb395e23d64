package kernel

import (
	"math"
	"slices"
)

// Reduce returns the sum, avg, stddev or stdvar of some values, with the same bits as an Aggregator gives for
// them at one step. It also takes the huge values that an Aggregator refuses. It overwrites its argument.
func Reduce(op string, values []float64) float64 {
	if slices.ContainsFunc(values, isHuge) {
		return reduceHuge(op, values)
	}
	r := reducerFor(op)
	state := r.initialValues()
	for i, v := range values {
		if math.IsNaN(v) {
			return math.NaN() // It might have the bits that mean "absent".
		}
		state, _ = r.add(state, values[i:i+1]) // Only a huge value is refused.
	}
	r.finish(state, 1)
	return state[0]
}

// reduceHuge scales the values down by a power of two until none is huge, which is exact unless others underflow.
func reduceHuge(op string, values []float64) float64 {
	largest := 0.0
	for _, v := range values {
		if isHuge(v) {
			largest = max(largest, math.Abs(v))
		}
	}
	exponent := math.Ilogb(largest) - math.Ilogb(huge) + 1
	for i, v := range values {
		values[i] = math.Ldexp(v, -exponent)
	}
	if op == "stdvar" {
		exponent *= 2
	}
	return math.Ldexp(Reduce(op, values), exponent)
}
