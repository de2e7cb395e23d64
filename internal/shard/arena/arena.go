// Package arena packs many growing byte strings into one arena.
//
// A string is a chain of pieces, each followed by the four-byte offset of the
// next. Pieces get longer along the chain, so a short string wastes little and a
// long one is read in few jumps. Nothing is freed but the whole arena.
package arena

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/shard/slab"
)

const (
	linkBytes = 4
	topLevel  = 12
)

// payload is how many bytes a piece holds at each level, from 1.
func payload(level uint8) int {
	return int([...]uint16{0, 16, 32, 32, 32, 48, 64, 64, 96, 128, 256, 512, 1024}[level]) - linkBytes
}

// A Buffer is one string of an Arena. The zero Buffer is empty.
type Buffer struct {
	head, tail uint32
	room       uint16 // bytes left in the last piece
	level      uint8
}

// Empty reports whether nothing was ever appended.
func (r Buffer) Empty() bool { return r.level == 0 }

// HasNewLongPiece reports whether r has begun one of the longest pieces in one short append, before which it was equal to earlier.
func (r Buffer) HasNewLongPiece(earlier Buffer) bool {
	return r.level == topLevel && r.room > earlier.room
}

// An Arena holds up to 4 GiB. The zero Arena is empty.
type Arena struct{ bytes []byte }

// Append adds data to the end of r.
func (a *Arena) Append(pool *slab.Pool, r *Buffer, data []byte) {
	for len(data) > 0 {
		if r.room == 0 {
			a.extend(pool, r)
		}
		n := copy(a.bytes[r.tail:][:r.room], data)
		r.tail += uint32(n)
		r.room -= uint16(n)
		data = data[n:]
	}
}

func (a *Arena) extend(pool *slab.Pool, r *Buffer) {
	at := uint32(len(a.bytes))
	if r.Empty() {
		r.head = at
	} else {
		binary.LittleEndian.PutUint32(a.bytes[r.tail:], at)
	}
	r.level = min(r.level+1, topLevel)
	r.tail, r.room = at, uint16(payload(r.level))
	end := len(a.bytes) + payload(r.level) + linkBytes
	if end > math.MaxUint32 {
		panic("arena: the arena is full")
	}
	a.bytes = slab.Grow(pool, a.bytes, end)
}

// Read appends the contents of r to dst.
func (a *Arena) Read(dst []byte, r Buffer) []byte { return a.ReadSince(dst, Buffer{}, r) }

// ReadSince appends to dst what r has gained since it was equal to earlier.
func (a *Arena) ReadSince(dst []byte, earlier, r Buffer) []byte {
	if r.Empty() {
		return dst
	}
	at, end, level := earlier.tail, earlier.tail+uint32(earlier.room), earlier.level
	if earlier.Empty() {
		at, end, level = r.head, r.head+uint32(payload(1)), 1
	}
	for r.tail > end {
		dst = append(dst, a.bytes[at:end]...)
		at, level = binary.LittleEndian.Uint32(a.bytes[end:]), min(level+1, topLevel)
		end = at + uint32(payload(level))
		if level == topLevel && len(dst) >= longString && cap(dst)-len(dst) < payload(topLevel) {
			dst = slices.Grow(dst, a.lengthFrom(at, r))
		}
	}
	return append(dst, a.bytes[at:r.tail]...)
}

// The copy of a string of over longString bytes is allocated at once. Growing it would leave several times its size in garbage.
const longString = 1 << 20

// lengthFrom bounds the length of the rest of r, from one of its pieces of the top level on.
func (a *Arena) lengthFrom(at uint32, r Buffer) int {
	size := payload(topLevel)
	length := size
	for ; r.tail > at+uint32(size); length += size {
		at = binary.LittleEndian.Uint32(a.bytes[at+uint32(size):])
	}
	return length
}

// Bytes is the arena's memory.
func (a *Arena) Bytes() int64 { return slab.Bytes(a.bytes) }

// Free ends every buffer of the arena.
func (a *Arena) Free(pool *slab.Pool) {
	slab.Free(pool, a.bytes)
	a.bytes = nil
}
