package simd

import (
	"unsafe"

	"golang.org/x/sys/cpu"
)

func detect() Level {
	switch x := &cpu.X86; {
	case !x.HasAVX2:
		return Portable
	case x.HasAVX512BW && x.HasAVX512DQ && x.HasAVX512VBMI && x.HasAVX512VBMI2 && x.HasBMI2:
		return AVX512
	}
	return AVX2
}

// The methods here do either all of a loop, and report that, or some first elements, and count them.

// worthACall is the length from which assembly is quicker than a loop that needs no call.
const worthACall = 8

// forLength returns the level at which to take so many elements.
func (l Level) forLength(n int) Level {
	if n < worthACall {
		return Portable
	}
	return l
}

func (l Level) unpack(xs []int64, packed []byte, width uint) bool {
	if l.forLength(len(xs)) < AVX512 {
		return false
	}
	unpackAVX512(xs, packed, width)
	return true
}

func (l Level) accumulate(xs []int64, sum, base, factor int64) bool {
	if l.forLength(len(xs)) < AVX512 {
		return false
	}
	accumulateAVX512(xs, sum, base, factor)
	return true
}

// expand writes n integers if the unit is 0, and otherwise floats.
func (l Level) expand(to unsafe.Pointer, n int, p *Packed, unit float64) bool {
	if l.forLength(n) < AVX512 || uint(8*len(p.Data)) < uint(n)*p.Width {
		return false
	}
	expandAVX512(to, n, p, unit)
	return true
}

func (l Level) addLine(xs []int64, start, slope, factor int64) bool {
	if l.forLength(len(xs)) < AVX512 {
		return false
	}
	addLineAVX512(xs, start, slope, factor)
	return true
}

func (l Level) divide(vs []float64, xs []int64, unit float64) int {
	switch l.forLength(len(xs)) {
	case AVX512:
		return divideAVX512(vs, xs, unit)
	case AVX2:
		return divideAVX2(vs, xs, unit)
	}
	return 0
}

func (l Level) ascending(xs []int64) int {
	switch l.forLength(len(xs)) {
	case AVX512:
		return ascendingAVX512(xs)
	case AVX2:
		return ascendingAVX2(xs)
	}
	return 0
}

func (l Level) rising(vs []float64) int {
	switch l.forLength(len(vs)) {
	case AVX512:
		return risingAVX512(vs)
	case AVX2:
		return risingAVX2(vs)
	}
	return 0
}

func (l Level) numbers(vs []float64) int {
	switch l.forLength(len(vs)) {
	case AVX512:
		return numbersAVX512(vs)
	case AVX2:
		return numbersAVX2(vs)
	}
	return 0
}

func (l Level) steps(xs []int64) (done int, least, most int64) {
	if l.forLength(len(xs)-1) < AVX512 {
		return 0, 0, 0
	}
	return stepsAVX512(xs)
}

func (l Level) counts(vs []float64, data []byte) (read, bytes int) {
	if l.forLength(min(len(vs), len(data))) < AVX512 {
		return 0, 0
	}
	return countsAVX512(vs, data[:len(data)-3])
}

//go:noescape
func countsAVX512(vs []float64, data []byte) (read, bytes int)

//go:noescape
func unpackAVX512(xs []int64, packed []byte, width uint)

//go:noescape
func accumulateAVX512(xs []int64, sum, base, factor int64)

//go:noescape
func expandAVX512(to unsafe.Pointer, n int, p *Packed, unit float64)

//go:noescape
func addLineAVX512(xs []int64, start, slope, factor int64)

//go:noescape
func divideAVX512(vs []float64, xs []int64, unit float64) int

//go:noescape
func divideAVX2(vs []float64, xs []int64, unit float64) int

//go:noescape
func ascendingAVX512(xs []int64) int

//go:noescape
func ascendingAVX2(xs []int64) int

//go:noescape
func risingAVX512(xs []float64) int

//go:noescape
func risingAVX2(xs []float64) int

//go:noescape
func numbersAVX512(xs []float64) int

//go:noescape
func numbersAVX2(xs []float64) int

//go:noescape
func stepsAVX512(xs []int64) (done int, least, most int64)
