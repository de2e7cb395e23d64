// Package jsonflate compresses the JSON of a graph into DEFLATE blocks (RFC 1951).
//
// A general compressor looks for a repeat at every byte, and counts the bytes to build a code for them. That took
// three quarters of the time of writing out a panel, and finds little: half of the text is the digits of values, which
// do not repeat. What does repeat lies whole between two quotes, such as `],[1700000015,"` or a label. So this one
// looks only there, and has one fixed code in which digits are short. See journal/the-coordinator.md.
//
// Invariant: any input comes back whole from any inflater. Only the size depends on its being such JSON.
package jsonflate

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// A shorter match would take more bits than its digits do.
	minMatch, maxMatch = 6, 258
	maxDistance        = 32 << 10
	tableBits          = 12
)

// Append appends blocks that hold src, which must be under 2 GiB. They are not final, refer to nothing before them,
// and end on a whole byte, so those of several calls can be joined.
func Append(dst, src []byte) []byte {
	c := fixedCode()
	w := writer{code: c, at: len(dst)}
	w.out = slices.Grow(dst, headerBytes+len(src)*longestLiteral/8+32)
	w.out = w.out[:cap(w.out)]
	w.header()

	// A field begins after each quote. seen has the last one with each hash, and latest the last value and timestamp.
	var seen [1 << tableBits]int32
	var latest [2]int
	written := 0
	for from := 0; from+16 <= len(src); {
		kind, slot := classify(src[from:])
		earlier, length := int(seen[slot]), 0
		if isInReach(from - earlier) {
			length = commonPrefix(src[from:], src[earlier:])
		}
		if length < minMatch && isInReach(from-latest[kind]) {
			earlier = latest[kind]
			length = commonPrefix(src[from:], src[earlier:])
		}
		seen[slot], latest[kind] = int32(from), from
		if length >= minMatch {
			w.literals(src[written:from])
			w.match(length, from-earlier)
			written = from + length
			from = written - 1
		}
		quote := bytes.IndexByte(src[from:], '"')
		if quote < 0 {
			break
		}
		from += quote + 1
	}
	w.literals(src[written:])
	return w.finish()
}

func isInReach(distance int) bool { return distance > 0 && distance <= maxDistance }

// classify tells a timestamp from any other field, and hashes as much of the field as a useful match must have.
func classify(field []byte) (kind int, slot uint64) {
	const golden, wholeSeconds = 0x9e3779b97f4a7c15, len("],[1700000000")
	key := binary.LittleEndian.Uint64(field) << (64 - 8*minMatch)
	if field[0] == ']' {
		kind, key = 1, binary.LittleEndian.Uint64(field[wholeSeconds-8:])
	}
	return kind, (key ^ key>>32) * golden >> (64 - tableBits)
}

func commonPrefix(a, b []byte) (n int) {
	for n+8 <= min(len(a), len(b)) {
		if differ := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
		n += 8
	}
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}
