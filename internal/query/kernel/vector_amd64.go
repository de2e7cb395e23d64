package kernel

import "golang.org/x/sys/cpu"

// The two loops that take most of a large panel's time also exist in AVX2, which does four steps at once. They do the
// same operations in the same order as the loops in Go, so the bits are the same. Each stops before any four steps of
// which one is out of the ordinary, and the loop in Go goes on from there.

// lanes is how many steps are done at once.
const lanes = 4

// extrapolateVectors is regularWindows.extrapolate for a stride of 1. It counts the steps that it has filled.
func (w *regularWindows) extrapolateVectors() int {
	if !cpu.X86.HasAVX2 || w.count < lanes {
		return 0
	}
	return extrapolateAVX2(w)
}

// addVectors is addToTwoTerms from step i on, as far as it can go.
func addVectors(counts, firsts, seconds, row []float64, i int) int {
	if !cpu.X86.HasAVX2 || len(row)-i < lanes {
		return i
	}
	return i + addAVX2(&counts[i], &firsts[i], &seconds[i], &row[i], len(row)-i, huge)
}

//go:noescape
func extrapolateAVX2(w *regularWindows) (steps int)

//go:noescape
func addAVX2(counts, firsts, seconds, row *float64, n int, limit float64) (steps int)
