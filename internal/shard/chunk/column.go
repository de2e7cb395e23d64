package chunk

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/harborlight/tidemark/internal/codec/simd"
)

// A column is a run of integers whose first is stored elsewhere. The others are
// predicted, and what the predictions miss by, the residuals, is bit-packed at one
// width, with the few that don't fit patched in afterwards. All arithmetic wraps,
// so any integers survive.

// A predictor is a way to guess a column's next integer.
type predictor uint8

const (
	fromPrevious predictor = iota // counters and random walks
	fromLine                      // jittered timestamps and noise around a level
	fromTrend                     // smooth curves: the previous integer plus the previous step
	predictors
)

const shortChunk = 32

// A packing is a way to store residuals: those in [base, base+2^width) are packed.
type packing struct {
	base    int64
	width   int
	patches int
	bits    int
}

func (p packing) fits(r int64) bool { return bits.Len64(uint64(r-p.base)) <= p.width }

// columnEncoder holds the buffers for encoding columns.
type columnEncoder struct{ steps, other, best []int64 }

func (e *columnEncoder) append(dst []byte, xs []int64) []byte {
	if len(xs) < 2 {
		return dst
	}
	e.steps = differences(e.steps, xs[1:], xs[0])
	factor := divideByCommonFactor(e.steps)
	residuals := e.steps
	how := fromPrevious
	slope := int64(0)
	pack := choosePacking(residuals)
	// A short chunk will soon be merged, so it is not worth a search.
	for p := fromLine; p < predictors && len(xs) > shortChunk && pack.bits > len(xs); p++ {
		var s int64
		if p == fromLine {
			e.other, s = offLine(e.other, e.steps)
		} else if how == fromLine {
			break
		} else {
			s = e.steps[0]
			e.other = differences(e.other, e.steps, s)
		}
		if candidate := choosePacking(e.other); candidate.bits+16 < pack.bits {
			e.best, e.other = e.other, e.best
			residuals = e.best
			how = p
			slope = s
			pack = candidate
		}
	}

	dst = append(dst, byte(pack.width))
	if factor == 1 {
		dst = binary.AppendUvarint(dst, uint64(pack.patches)<<3|uint64(how))
	} else {
		dst = binary.AppendVarint(binary.AppendUvarint(dst, uint64(pack.patches)<<3|4|uint64(how)), factor)
	}
	if how != fromPrevious {
		dst = binary.AppendVarint(dst, slope)
	}
	return appendResiduals(binary.AppendVarint(dst, pack.base), residuals, pack)
}

func differences(dst, xs []int64, previous int64) []int64 {
	dst = slices.Grow(dst[:0], len(xs))[:len(xs)]
	for i, x := range xs {
		dst[i], previous = x-previous, x
	}
	return dst
}

func divideByCommonFactor(xs []int64) int64 {
	var factor uint64
	for _, x := range xs {
		for n := uint64(max(x, -x)); n != 0 && n != factor; {
			factor, n = n, factor%n
		}
		if factor == 1 {
			return 1
		}
	}
	if int64(factor) <= 0 {
		return 1
	}
	// The divisions leave no remainder, so a shift and the odd part's inverse modulo 2^64 do them.
	shift := bits.TrailingZeros64(factor)
	odd := int64(factor >> shift)
	inverse := odd
	for range 5 { // Each step of Newton's method doubles the bits that are right, from three.
		inverse *= 2 - odd*inverse
	}
	for i, x := range xs {
		xs[i] = x >> (shift & 63) * inverse
	}
	return int64(factor)
}

// offLine returns how far the running sum of steps strays from a straight line.
func offLine(dst, steps []int64) (residuals []int64, slope int64) {
	var total, longest int64
	for _, s := range steps {
		total = total + s
		longest = max(longest, s, -s)
	}
	// A rise that two steps could have made is noise, not a slope.
	if n := int64(len(steps)); total/2 > longest {
		slope = (total + n/2) / n
	} else if -total/2 > longest {
		slope = (total - n/2) / n
	}
	dst = slices.Grow(dst[:0], len(steps))[:len(steps)]
	var off int64
	for i, s := range steps {
		off += s - slope
		dst[i] = off
	}
	return dst, slope
}

// choosePacking returns the cheaper of a width that holds every residual, and the
// best window around their middle.
func choosePacking(rs []int64) packing {
	n := len(rs)
	middle := median(rs[n/8], rs[n/2], rs[n*7/8])
	lo := middle
	hi := middle
	needed := 0
	for _, r := range rs {
		lo, hi = min(lo, r), max(hi, r)
		needed += zigzagWidth(r - middle)
	}
	best := packing{base: lo, width: bits.Len64(uint64(hi - lo))}
	widest := min(best.width+1, 64)
	if best.width > maxShiftedWidth {
		best.width = 64
	}
	best.bits = n * best.width
	if needed+min(n*3/2, best.bits/2) >= best.bits {
		return best // most residuals need most of the width
	}

	var needs [65]int32
	for _, r := range rs {
		needs[zigzagWidth(r-middle)]++
	}
	var patches, patchBits int
	for width := widest - 1; width >= 0 && patchBits < best.bits; width-- {
		count := int(needs[width+1])
		patches += count
		patchBits += count * 8 * (1 + (width+7)/7)
		if total := n*width + patchBits; total < best.bits && width <= maxShiftedWidth {
			best = packing{base: middle - int64(1)<<width>>1, width: width, patches: patches, bits: total}
		}
	}
	return best
}

func median(a, b, c int64) int64 { return max(min(a, b), min(max(a, b), c)) }

func zigzagWidth(d int64) int { return bits.Len64(uint64(d<<1 ^ d>>63)) }

// maxShiftedWidth is the widest integer that one eight-byte load yields from any bit offset.
const maxShiftedWidth = 56

func appendResiduals(dst []byte, rs []int64, p packing) []byte {
	var word uint64
	var used uint
	width := uint(p.width)
	for _, r := range rs {
		var u uint64
		if p.patches == 0 || p.fits(r) {
			u = uint64(r - p.base)
		}
		word |= u << (used & 63)
		used += width
		if used >= 64 {
			dst = binary.LittleEndian.AppendUint64(dst, word)
			used -= 64
			word = u >> (width - used)
		}
	}
	end := len(dst) + int(used+7)/8
	dst = binary.LittleEndian.AppendUint64(dst, word)[:end]
	previous := 0
	left := p.patches
	for i := 0; left > 0; i++ {
		if !p.fits(rs[i]) {
			dst = binary.AppendVarint(binary.AppendUvarint(dst, uint64(i-previous)), rs[i]-p.base)
			previous = i
			left--
		}
	}
	return dst
}

// A packedColumn is a column that has been read as far as its patches. Its Sum is its first integer, and its Base and
// slope have been multiplied by its Factor.
type packedColumn struct {
	simd.Packed
	how     predictor
	slope   int64
	patches uint64
}

// read takes a column with n integers after its first, and reports whether that is well formed so far.
func (c *packedColumn) read(r *cursor, n int, first int64) bool {
	width := uint(r.byte())
	flags := r.uvarint()
	c.Sum, c.Width, c.Factor, c.how, c.patches = first, width, 1, predictor(flags&3), flags>>3
	if flags&4 != 0 {
		c.Factor = r.varint()
	}
	if c.how != fromPrevious {
		c.slope = r.varint() * c.Factor
	}
	c.Base = r.varint() * c.Factor
	if (width > maxShiftedWidth && width != 64) || c.how >= predictors || c.patches > uint64(n) {
		r.fail()
	}
	start := r.at
	if r.at += (n*int(width) + 7) / 8; r.at > len(r.data) {
		return false
	}
	c.Data = r.data[start:] // Whatever follows the column lets more of it be loaded in whole words.
	return true
}

// readColumn fills xs, which begins with first.
func readColumn(r *cursor, xs []int64, first int64) {
	var c packedColumn
	if xs[0] = first; len(xs) > 1 && c.read(r, len(xs)-1, first) {
		c.expand(r, xs[1:])
	}
}

// readDecimals is readColumn for integers that stand for floats. It may overwrite as many of spare.
func readDecimals(r *cursor, vs []float64, spare []int64, first int64, unit float64) {
	var c packedColumn
	vs[0], vs = float64(first)/unit, vs[1:]
	switch {
	case len(vs) == 0 || !c.read(r, len(vs), first):
	case c.how == fromPrevious && c.patches == 0:
		simd.Best().ExpandAndDivide(vs, spare, &c.Packed, unit)
	default:
		c.expand(r, spare[:len(vs)])
		simd.Best().Divide(vs, spare[:len(vs)], unit)
	}
}

// expand reads the patches, and fills xs with the integers after the first.
func (c *packedColumn) expand(r *cursor, xs []int64) {
	vectors := simd.Best()
	if c.how == fromPrevious && c.patches == 0 {
		vectors.Expand(xs, &c.Packed)
		return
	}
	if len(xs) < shortChunk {
		vectors = simd.Portable // A vector cannot be loaded until a patch that was just stored in it has reached the cache.
	}
	vectors.Unpack(xs, c.Data, c.Width)
	var at uint64
	for range c.patches {
		at += r.uvarint()
		if at >= uint64(len(xs)) {
			r.fail()
			return
		}
		xs[at] = r.varint()
	}
	switch c.how {
	case fromPrevious:
		vectors.Accumulate(xs, c.Sum, c.Base, c.Factor)
	case fromLine:
		vectors.AddLine(xs, c.Sum+c.Base, c.slope, c.Factor)
	case fromTrend:
		vectors.Accumulate(xs, c.slope, c.Base, c.Factor)
		vectors.Accumulate(xs, c.Sum, 0, 1)
	}
}
