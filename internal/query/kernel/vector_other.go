//go:build !amd64

package kernel

import (
	"unsafe"

	"github.com/harborlight/tidemark/internal/codec/simd"
)

func pickVectors(_ simd.Level, _, _, _ unsafe.Pointer, _ int, _ []bounds) int { return 0 }

func factorVectors(simd.Level, *stretching, []bounds) int { return 0 }

func stretchVectors(simd.Level, *stretching, []float64) int { return 0 }

func addVectors(_ simd.Level, _, _, _, _ []float64, i int) int { return i }

func momentVectors(simd.Level, *moments, []int64, []float64, int64) bool { return false }

func boundVectors(_ simd.Level, _ []bounds, _ []int64, _ *[]int32, _, _, _ int64) bool { return false }
