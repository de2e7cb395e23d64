// Package simd has the loops over columns of numbers that every read goes through, in a processor's vector instructions.
//
// Each loop is written in Go, and that defines it. On amd64, assembly does as many of the first elements as it can, and
// the loop in Go does the rest. The invariant is that every [Level] gives the same bits, so that nodes on different
// processors give the same answers.
package simd

import (
	"encoding/binary"
	"math"
	"unsafe"
)

// A Level is a set of instructions. Each includes those before it.
type Level uint8

// The levels.
const (
	Portable Level = iota
	// AVX2 cannot multiply integers of 64 bits, nor take their extremes, so such loops stay in Go.
	AVX2
	// AVX512 includes VBMI and VBMI2. That leaves out the first processors with AVX-512, which lower their clock to run it.
	AVX512
)

var best = detect()

// Best is the highest level that this processor has. No higher one may be used.
func Best() Level { return best }

// Unpack fills xs with the unsigned integers of some width that lie end to end in packed, from its lowest bit. The width
// is 64, or at most 56. It is quicker if packed goes on after them.
func (l Level) Unpack(xs []int64, packed []byte, width uint) {
	if width == 0 {
		clear(xs)
		return
	}
	if l.unpack(xs, packed[:(uint(len(xs))*width+7)/8], width) {
		return
	}
	mask := ^uint64(0) >> (64 - width)
	var i int
	var bit uint
	if 4*width <= 56 {
		for ; i+4 <= len(xs) && int(bit/8)+8 <= len(packed); i, bit = i+4, bit+4*width {
			word := binary.LittleEndian.Uint64(packed[bit/8:]) >> (bit % 8)
			four := xs[i : i+4 : i+4]
			four[0] = int64(word & mask)
			word = word >> (width & 63)
			four[1] = int64(word & mask)
			word = word >> (width & 63)
			four[2] = int64(word & mask)
			word = word >> (width & 63)
			four[3] = int64(word & mask)
		}
	}
	for ; i < len(xs) && int(bit/8)+8 <= len(packed); i, bit = i+1, bit+width {
		xs[i] = int64(binary.LittleEndian.Uint64(packed[bit/8:]) >> (bit % 8) & mask)
	}
	var last [8]byte
	copy(last[:], packed[bit/8:])
	for word := binary.LittleEndian.Uint64(last[:]) >> (bit % 8); i < len(xs); i, word = i+1, word>>width {
		xs[i] = int64(word & mask)
	}
}

// Accumulate replaces each x by the running sum of base + x*factor, which begins at sum. The arithmetic wraps.
func (l Level) Accumulate(xs []int64, sum, base, factor int64) {
	if l.accumulate(xs, sum, base, factor) {
		return
	}
	for i, x := range xs {
		sum += base + x*factor
		xs[i] = sum
	}
}

// Packed is the arguments of Unpack and then of Accumulate.
type Packed struct {
	Data              []byte
	Width             uint
	Sum, Base, Factor int64
}

// Expand is Unpack and then Accumulate. For a short column one pass takes half as long as two, of which the second must
// wait for the first one's stores.
func (l Level) Expand(xs []int64, p *Packed) {
	if !l.expand(unsafe.Pointer(unsafe.SliceData(xs)), len(xs), p, 0) {
		l.Unpack(xs, p.Data, p.Width)
		l.Accumulate(xs, p.Sum, p.Base, p.Factor)
	}
}

// ExpandAndDivide is Expand and then Divide, by a unit other than 0. It may overwrite as many integers of spare.
func (l Level) ExpandAndDivide(vs []float64, spare []int64, p *Packed, unit float64) {
	if !l.expand(unsafe.Pointer(unsafe.SliceData(vs)), len(vs), p, unit) {
		l.Expand(spare[:len(vs)], p)
		l.Divide(vs, spare[:len(vs)], unit)
	}
}

// AddLine replaces the nth x, counted from 1, by start + n*slope + x*factor. The arithmetic wraps.
func (l Level) AddLine(xs []int64, start, slope, factor int64) {
	if l.addLine(xs, start, slope, factor) {
		return
	}
	for i, x := range xs {
		start += slope
		xs[i] = start + x*factor
	}
}

// Divide fills vs with the quotients of as many integers by a unit.
func (l Level) Divide(vs []float64, xs []int64, unit float64) {
	vs = vs[:len(xs)]
	i := l.divide(vs, xs, unit)
	for ; unit == 1 && i < len(xs); i++ {
		vs[i] = float64(xs[i])
	}
	for ; i < len(xs); i++ {
		vs[i] = float64(xs[i]) / unit
	}
}

// Ascending counts the first integers of which each is greater than the one before.
func (l Level) Ascending(xs []int64) int {
	n := 1 + l.ascending(xs)
	for n < len(xs) && xs[n-1] < xs[n] {
		n++
	}
	return min(n, len(xs))
}

// Rising counts the first values of which none is NaN or less than the one before.
func (l Level) Rising(vs []float64) int {
	if len(vs) == 0 || math.IsNaN(vs[0]) {
		return 0
	}
	n := 1 + l.rising(vs)
	for n < len(vs) && vs[n-1] <= vs[n] {
		n++
	}
	return n
}

// Numbers counts the values before the first NaN.
func (l Level) Numbers(vs []float64) int {
	n := l.numbers(vs)
	for n < len(vs) && !math.IsNaN(vs[n]) {
		n++
	}
	return n
}

// Steps returns the least and the greatest difference of an integer from the one before. Without any, the least is the
// greatest integer, and the reverse.
func (l Level) Steps(xs []int64) (least, most int64) {
	done, least, most := l.steps(xs)
	if done == 0 {
		least, most = math.MaxInt64, math.MinInt64
	}
	for i := done + 1; i < len(xs); i++ {
		step := xs[i] - xs[i-1]
		least, most = min(least, step), max(most, step)
	}
	return least, most
}

// Counts fills vs from varints that are each one more than their value. It stops before one that is 0, or takes over four
// bytes, or begins within three of the end. It returns how many it has read, and their bytes.
func (l Level) Counts(vs []float64, data []byte) (read, bytes int) {
	for read, bytes = l.counts(vs, data); read < len(vs) && bytes+4 <= len(data); read++ {
		word := binary.LittleEndian.Uint32(data[bytes:])
		size := 4
		switch {
		case word&0x80 == 0:
			word, size = word&0xff, 1
		case word&0x8000 == 0:
			word, size = word&0xffff, 2
		case word&0x800000 == 0:
			word, size = word&0xffffff, 3
		case word&0x80000000 != 0:
			return read, bytes
		}
		n := word&0x7f | word>>1&(0x7f<<7) | word>>2&(0x7f<<14) | word>>3&(0x7f<<21)
		if n == 0 {
			break
		}
		vs[read] = float64(int32(n - 1))
		bytes += size
	}
	return read, bytes
}
