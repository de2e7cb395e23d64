package kernel

import (
	"slices"
	"unsafe"

	"github.com/harborlight/tidemark/internal/codec/simd"
)

// The loops that take most of a large panel's time also exist in AVX2 and AVX-512, which do four and eight steps at once.
// They do the same operations in the same order as the loops in Go, so the bits are the same. Each function here counts
// the first steps that it has done, and the loop in Go goes on from there.

// forSteps returns the highest level, up to a given one, whose vectors so many steps fill.
func forSteps(level simd.Level, steps int) simd.Level {
	return min(level, simd.Level(min(steps/4, int(simd.AVX512))))
}

// boundVectors is walkPoints for windows that all lie within 2^31 ms, and reports whether it has done that. It needs a buffer.
func boundVectors(level simd.Level, all []bounds, t []int64, buffer *[]int32, end, step, width int64) bool {
	const padding = 32
	if level < simd.AVX512 {
		return false
	}
	*buffer = slices.Grow((*buffer)[:0], len(t)+padding)
	boundAVX512(all, t, unsafe.SliceData(*buffer), end-width, step, width)
	return true
}

// pickVectors is ends.pick. AVX2 has nothing that is quicker than the loop in Go.
func pickVectors(level simd.Level, firsts, lasts, column unsafe.Pointer, points int, all []bounds) int {
	const pointsAtOnce = 16
	if forSteps(level, len(all)) < simd.AVX512 || points < pointsAtOnce {
		return 0
	}
	return pickAVX512(firsts, lasts, column, points, all)
}

// factorVectors is the loop of findFactors.
func factorVectors(level simd.Level, x *stretching, all []bounds) int {
	switch forSteps(level, len(all)) {
	case simd.AVX512:
		return factorAVX512(x, all)
	case simd.AVX2:
		return factorAVX2(x, all)
	}
	return 0
}

// stretchVectors is stretchRises.
func stretchVectors(level simd.Level, x *stretching, row []float64) int {
	switch forSteps(level, len(row)) {
	case simd.AVX512:
		return stretchAVX512(x, row)
	case simd.AVX2:
		return stretchAVX2(x, row)
	}
	return 0
}

// addVectors is addToTwoTerms from step i on. It stops before any vector in which a step is out of the ordinary.
func addVectors(level simd.Level, counts, firsts, seconds, row []float64, i int) int {
	switch forSteps(level, len(row)-i) {
	case simd.AVX512:
		return i + addAVX512(&counts[i], &firsts[i], &seconds[i], &row[i], len(row)-i, huge)
	case simd.AVX2:
		return i + addAVX2(&counts[i], &firsts[i], &seconds[i], &row[i], len(row)-i, huge)
	}
	return i
}

// momentVectors is momentsOf. It reports whether it has done that.
func momentVectors(level simd.Level, m *moments, t []int64, v []float64, origin int64) bool {
	if level < simd.AVX2 {
		return false
	}
	momentsAVX2(m, &t[0], v[:len(t)], origin)
	return true
}

//go:noescape
func boundAVX512(all []bounds, t []int64, buffer *int32, start, step, width int64)

//go:noescape
func pickAVX512(firsts, lasts, column unsafe.Pointer, points int, all []bounds) int

//go:noescape
func factorAVX512(x *stretching, all []bounds) int

//go:noescape
func factorAVX2(x *stretching, all []bounds) int

//go:noescape
func stretchAVX512(x *stretching, row []float64) int

//go:noescape
func stretchAVX2(x *stretching, row []float64) int

//go:noescape
func addAVX512(counts, firsts, seconds, row *float64, n int, limit float64) int

//go:noescape
func addAVX2(counts, firsts, seconds, row *float64, n int, limit float64) int

//go:noescape
func momentsAVX2(m *moments, t *int64, v []float64, origin int64)
