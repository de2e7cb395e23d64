// Package codec holds the primitives of Tidemark's binary formats: varints,
// little-endian words, length-prefixed bytes, lists and the checksum.
//
// Writers append to a slice, here or with encoding/binary. A Reader never
// panics and never reports more items than its input could hold, so a decoder
// built on it is safe on hostile bytes and checks for an error once, at the end.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

// ErrMalformed is wrapped by every error of a Reader.
var ErrMalformed = errors.New("malformed data")

// ErrVersion is matched by the errors that say that data is in another release's format. Such data
// is not damaged, so it must not be erased, repaired or skipped.
var ErrVersion = errors.New("written by another release")

// A VersionError reports a format version that this build does not read. It matches ErrVersion and ErrMalformed.
type VersionError struct{ Got, Want int }

func (e *VersionError) Error() string {
	return fmt.Sprintf("format version %d, but this build reads version %d", e.Got, e.Want)
}

func (e *VersionError) Unwrap() []error { return []error{ErrVersion, ErrMalformed} }

// Double makes room in s for n more elements. Where append would enlarge a long slice by
// a quarter, and so allocate five times its final size on the way, it doubles it.
func Double[S ~[]E, E any](s S, n int) S {
	if n <= cap(s)-len(s) {
		return s
	}
	return append(make(S, 0, max(2*cap(s), len(s)+n)), s...)
}

// chunkBytes is the size beyond which the chunks of an arena stop doubling.
const chunkBytes = 4 << 20

// Chunk returns arena if it has room for n more bytes, and otherwise a new, empty chunk. It is for an arena that other
// slices point into. Those keep each outgrown array alive, so with Double it would hold up to four times its contents.
func Chunk[S ~[]byte](arena S, n int) S {
	if n <= cap(arena)-len(arena) {
		return arena
	}
	return make(S, 0, max(n, min(2*cap(arena), chunkBytes)))
}

// AppendBytes appends b behind its length.
func AppendBytes(dst, b []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

// AppendString appends s behind its length.
func AppendString(dst []byte, s string) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(s))), s...)
}

// AppendCount appends a number of items, for Reader.Count.
func AppendCount(dst []byte, n int) []byte { return binary.AppendUvarint(dst, uint64(n)) }

// AppendBool appends one byte.
func AppendBool(dst []byte, b bool) []byte {
	if b {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// AppendFloat appends the eight bytes of v, bit for bit.
func AppendFloat(dst []byte, v float64) []byte {
	return binary.LittleEndian.AppendUint64(dst, math.Float64bits(v))
}

// A Reader consumes a byte slice. After its first error every read returns zero.
type Reader struct {
	rest []byte
	err  error
}

// NewReader reads from b, which it does not copy.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.rest) }

// Finish returns the first error, or an error if any input is left over.
func (r *Reader) Finish() error {
	if len(r.rest) > 0 {
		r.Fail("%d bytes left over", len(r.rest))
	}
	return r.err
}

// Fail records an error that the decoder itself has found, unless there is one already.
func (r *Reader) Fail(format string, args ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
	}
	r.rest = nil
}

// Version reads one byte and fails with a *VersionError unless it is want.
func (r *Reader) Version(want byte) {
	if got := r.Byte(); got != want && r.err == nil {
		r.err = &VersionError{Got: int(got), Want: int(want)}
		r.rest = nil
	}
}

// Take returns the next n bytes without copying them.
func (r *Reader) Take(n int) []byte {
	if n < 0 || n > len(r.rest) {
		r.Fail("ends early")
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Rest returns all unread bytes without copying them.
func (r *Reader) Rest() []byte { return r.Take(len(r.rest)) }

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if b := r.Take(1); b != nil {
		return b[0]
	}
	return 0
}

// Bool reads what AppendBool wrote.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Uint32 reads a little-endian word.
func (r *Reader) Uint32() uint32 {
	if b := r.Take(4); b != nil {
		return binary.LittleEndian.Uint32(b)
	}
	return 0
}

// Uint64 reads a little-endian word.
func (r *Reader) Uint64() uint64 {
	if b := r.Take(8); b != nil {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

// Float reads what AppendFloat wrote.
func (r *Reader) Float() float64 { return math.Float64frombits(r.Uint64()) }

// Uvarint reads an unsigned varint.
func (r *Reader) Uvarint() uint64 {
	if len(r.rest) > 0 && r.rest[0] < 0x80 {
		v := r.rest[0]
		r.rest = r.rest[1:]
		return uint64(v)
	}
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.Fail("bad varint")
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Varint reads a zigzag varint.
func (r *Reader) Varint() int64 {
	u := r.Uvarint()
	return int64(u>>1) ^ -int64(u&1)
}

// Count reads a number of items that take at least minSize bytes each, and
// fails if so many cannot follow. The result is safe to allocate by.
func (r *Reader) Count(minSize int) int {
	n := r.Uvarint()
	if n > uint64(len(r.rest)/minSize) {
		r.Fail("%d items announced in %d bytes", n, len(r.rest))
		return 0
	}
	return int(n)
}

// Bytes reads what AppendBytes wrote, without copying it.
func (r *Reader) Bytes() []byte { return r.Take(r.Count(1)) }

// Text reads what AppendString wrote, and copies it.
func (r *Reader) Text() string { return string(r.Bytes()) }
