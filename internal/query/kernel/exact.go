package kernel

import (
	"math"
	"slices"
)

// A sum of floats is kept without any rounding error as a few floats, called its terms, that add
// up to it. Adding to the first term rounds, what that rounding lost is added to the second term,
// and so on until nothing is lost. Two terms are enough unless the values differ in size by a
// factor of more than about 10^12. The sum is rounded once, at the end, so the result cannot
// depend on the order of the values or on how they were divided between nodes.

// twoSum returns a+b as rounded, and exactly what the rounding lost.
func twoSum(a, b float64) (sum, lost float64) {
	sum = a + b
	fromB := sum - a
	return sum, (a - (sum - fromB)) + (b - fromB)
}

// twoProduct returns a*b as rounded, and what the rounding lost, which is exact unless it underflows.
func twoProduct(a, b float64) (product, lost float64) {
	product = float64(a * b) // The conversion forbids fusing this with a later addition.
	return product, math.FMA(a, b, -product)
}

// addExactly adds v to a sum whose terms are state[at], state[at+stride] and so on. If the sum needs
// another term, the state grows by stride. An infinity or a NaN stays in the first term.
func addExactly(state []float64, at, stride int, v float64) []float64 {
	for {
		if at >= len(state) {
			state = slices.Concat(state, make([]float64, stride))
		}
		state[at], v = twoSum(state[at], v)
		if v == 0 || math.IsNaN(v) {
			return state
		}
		at += stride
	}
}

// appendTerms appends the terms of the sum that addExactly keeps at the same place.
func appendTerms(dst, state []float64, at, stride int) []float64 {
	for ; at < len(state); at += stride {
		dst = append(dst, state[at])
	}
	return dst
}

// round returns the float that is nearest to the sum of some terms, and terms that add up to
// the rest of that sum. It overwrites its argument.
func round(terms []float64) (nearest float64, rest []float64) {
	switch {
	case len(terms) == 0:
		return 0, nil
	case math.IsInf(terms[0], 0):
		return terms[0], nil
	}
	// When a pass changes nothing, each term is at most half of the last bit of the one before it.
	for changed := true; changed; {
		changed = false
		for i := len(terms) - 1; i > 0; i-- {
			sum, lost := twoSum(terms[i-1], terms[i])
			changed = changed || math.Abs(sum-terms[i-1]) > 0
			terms[i-1], terms[i] = sum, lost
		}
	}
	// If the second term is exactly such a half, the third decides which way to round.
	if len(terms) > 2 && terms[2] != 0 && math.Signbit(terms[1]) == math.Signbit(terms[2]) {
		if further, lost := twoSum(terms[0], 2*terms[1]); lost == 0 {
			terms[0], terms[1] = further, -terms[1]
		}
	}
	return terms[0], terms[1:]
}
