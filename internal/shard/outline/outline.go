// Package outline holds a long window of a series in a few bytes, by leaving out the points that make no difference.
//
// A counter's rate depends on the window's first and last points, on how many there are, and on the points on both sides of
// each reset. An outline lists those, and counts the ones between. With the room that is left it lists the points after the
// first, which will be first as the window moves on.
//
// The invariant: the points that are left out between two listed ones form, with those two, a Run.
package outline

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/prometheus/prometheus/model/value"
)

// A Run says of which neighbouring points a function needs only the first, the last and their number.
type Run byte

// The kinds of Run.
const (
	Any    Run = iota + 1
	Rising     // no value is below the one before
	Level      // all values are the same
)

func (r Run) continues(before, v float64) bool {
	return r == Any || (r == Rising && before <= v) || math.Float64bits(before) == math.Float64bits(v)
}

// Points are floats in order of time, without stale markers.
type Points struct {
	T []int64
	V []float64
	// Skipped counts, for each, all that are left out before it.
	Skipped []int64
}

// Reset drops all points.
func (p *Points) Reset() { p.keep(0, 0) }

func (p *Points) keep(from, to int) {
	if from > 0 {
		copy(p.T, p.T[from:to])
		copy(p.V, p.V[from:to])
		copy(p.Skipped, p.Skipped[from:to])
	}
	p.T, p.V, p.Skipped = p.T[:to-from], p.V[:to-from], p.Skipped[:to-from]
}

// LeftOut counts the points that are not listed.
func (p *Points) LeftOut() int64 {
	if len(p.T) == 0 {
		return 0
	}
	return p.Skipped[len(p.T)-1] - p.Skipped[0]
}

// Append adds the points that follow the last, which may have stale markers. The slices may be p's own, if it is empty.
func (p *Points) Append(times []int64, values []float64) {
	var skipped int64
	if len(p.T) > 0 {
		skipped = p.Skipped[len(p.T)-1]
	}
	for i, v := range values {
		if !value.IsStaleNaN(v) {
			p.T, p.V, p.Skipped = append(p.T, times[i]), append(p.V, v), append(p.Skipped, skipped)
		}
	}
}

// DropBefore is for Points that have no Hole there.
func (p *Points) DropBefore(minT int64) {
	from, _ := slices.BinarySearch(p.T, minT)
	p.keep(from, len(p.T))
}

// Hole finds the first points that are left out, and that might be among the first of a window which starts from minT to
// lastStart. It returns the span that Fill needs. That reaches so far that an outline can be filled again.
func (p *Points) Hole(minT, lastStart int64) (from, to int64, found bool) {
	const pointsAhead = 32
	for i := 0; i+1 < len(p.T) && p.T[i] < lastStart; i++ {
		if skipped := p.Skipped[i+1] - p.Skipped[i]; skipped > 0 && p.T[i+1] > minT {
			step := (p.T[i+1]-p.T[i])/(skipped+1) + 1
			return p.T[i], min(lastStart+pointsAhead*step, p.T[len(p.T)-1]), true
		}
	}
	return 0, 0, false
}

// Fill lists all the points of a span that begins with a listed one. It reports false if they cannot be those that were left out.
func (p *Points) Fill(span *Points) bool {
	n := len(span.T)
	if n == 0 {
		return false
	}
	first, isListed := slices.BinarySearch(p.T, span.T[0])
	next, _ := slices.BinarySearch(p.T, span.T[n-1]+1)
	added := int64(n - (next - first))
	if !isListed || (next < len(p.T) && added > p.Skipped[next]-p.Skipped[first]) {
		return false
	}
	for i := range span.Skipped {
		span.Skipped[i] = p.Skipped[first]
	}
	for i := next; i < len(p.T); i++ {
		p.Skipped[i] -= added
	}
	p.T, p.V = slices.Replace(p.T, first, next, span.T...), slices.Replace(p.V, first, next, span.V...)
	p.Skipped = slices.Replace(p.Skipped, first, next, span.Skipped...)
	return true
}

// Packed is an outline. It has room for about 20 points of whole numbers, or for three resets. The zero value has no points.
//
// Its bytes are the number of points, and by how many bits all values are shifted. Then each point has three varints: the change
// in the step of time, doubled, plus one if points are left out before it; their number, if so; and the change in the value's bits.
type Packed [Bytes]byte

// Bytes is the size of a Packed.
const Bytes = 103

// Pack keeps the points up to end, which is also the time from which Unpack counts. It reports false if they do not fit.
func (o *Packed) Pack(p *Points, end int64, run Run) bool {
	const usualBytes = 14
	n := len(p.T)
	for n > 0 && p.T[n-1] > end {
		n--
	}
	var buffer [Bytes / 2]int
	needed, all := buffer[:0], uint64(0)
	for i, v := range p.V[:n] {
		all |= math.Float64bits(v)
		if i == 0 || i == n-1 || !run.continues(p.V[i-1], v) || !run.continues(v, p.V[i+1]) {
			if needed = append(needed, i); len(needed) == cap(needed) {
				return false
			}
		}
	}
	shift := byte(bits.TrailingZeros64(all))
	return o.pack(p, needed, end, shift, usualBytes) || o.pack(p, needed, end, shift, Bytes)
}

// pack lists the needed points, and the first others for as long as that leaves so many bytes for each of the needed.
func (o *Packed) pack(p *Points, needed []int, end int64, shift byte, reserve int) bool {
	var buffer [Bytes + 3*binary.MaxVarintLen64]byte
	b := append(buffer[:0], 0, shift)
	t, step, v, last := end, int64(0), uint64(0), -1
	isWhole := true
	for len(needed) > 0 && len(b) <= Bytes {
		i := last + 1
		isWhole = isWhole && p.Skipped[i] == p.Skipped[0] && len(b)+reserve*len(needed)+reserve/2 <= Bytes
		if !isWhole || i == needed[0] {
			i, needed = needed[0], needed[1:]
		}
		change := 2 * (p.T[i] - t - step)
		if skipped := int64(i-last-1) + p.Skipped[i] - p.Skipped[max(last, 0)]; skipped > 0 {
			b = binary.AppendVarint(binary.AppendVarint(b, change+1), skipped)
		} else {
			b = binary.AppendVarint(b, change)
		}
		if last >= 0 {
			step = p.T[i] - t
		}
		shifted := math.Float64bits(p.V[i]) >> shift
		b = binary.AppendVarint(b, int64(shifted-v))
		t, v, last = p.T[i], shifted, i
		b[0]++
	}
	copy(o[:], b)
	return len(b) <= Bytes
}

// Unpack replaces the contents of p. It trusts the bytes, which never left memory.
func (o *Packed) Unpack(p *Points, end int64) {
	n, shift, at := int(o[0]), o[1], 2
	p.T, p.V, p.Skipped = slices.Grow(p.T[:0], n)[:n], slices.Grow(p.V[:0], n)[:n], slices.Grow(p.Skipped[:0], n)[:n]
	next := func() int64 {
		x, size := binary.Varint(o[at:])
		at += size
		return x
	}
	t, step, v, skipped := end, int64(0), uint64(0), int64(0)
	for i := range n {
		change := next()
		if change&1 != 0 {
			skipped += next()
		}
		t += step + change>>1
		if i > 0 {
			step += change >> 1
		}
		v += uint64(next())
		p.T[i], p.V[i], p.Skipped[i] = t, math.Float64frombits(v<<shift), skipped
	}
}
