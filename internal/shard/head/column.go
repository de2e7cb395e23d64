package head

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/harborlight/tidemark/internal/codec/decimal"
	"github.com/harborlight/tidemark/internal/shard/slab"
)

// A column is a string of records, one for each value or step of time. The usual record is the change of an integer, in one
// to six bytes. Its low bits are a 1 after as many 0s as there are further bytes, so it is written and read without a branch.
// Any other record begins with one of these, which have six 0s there.
const (
	setInteger = iota << 6 // then a scale, and the whole integer as a varint
	rawFloat               // then eight bytes
	repeat                 // then a byte: how many more times the last value came
	histogram              // then its length as a uvarint, and its bytes

	escapeMask    = 1<<6 - 1
	maxChangeBits = 6 * 7
)

// rawScale says that a column's integer is the bits of a float.
const rawScale decimal.Scale = math.MaxUint8

// A column keeps its latest bytes in itself, so that most appends touch no other memory. When those overflow they move to
// a piece, which points to the piece before it. The zero column is empty, and its value is 0.
type column struct {
	integer int64
	piece   uint32 // the last, or 0
	scale   decimal.Scale
	// repeats counts the values since the last record. A reader knows how many there are in all, so at the end they need none.
	repeats uint8
	size    uint8
	latest  [17]byte // zero beyond size
}

// A piece is the offset of the piece before it, a size, and so many bytes. One of size 0 ends a segment, and has a
// position in place of bytes. Pieces are written one after another, and never span pages.
const (
	pieceHeader   = 4 + 1
	maxPieceBytes = math.MaxUint8
)

func (h *Head) addFloat(c *column, v float64) {
	if c.scale != rawScale {
		if m, exact := c.scale.Round(v); exact {
			h.addInteger(c, m)
			return
		}
	} else if uint64(c.integer) == math.Float64bits(v) {
		h.addInteger(c, c.integer)
		return
	}
	h.endRepeats(c)
	if scale, ok := decimal.Fit(v); ok {
		if m, exact := scale.Round(v); exact {
			h.set(c, scale, m)
			return
		}
	}
	c.scale, c.integer = rawScale, int64(math.Float64bits(v))
	record := [9]byte{rawFloat}
	binary.LittleEndian.PutUint64(record[1:], uint64(c.integer))
	h.write(c, record[:])
}

func (h *Head) addInteger(c *column, m int64) {
	change := m - c.integer
	if change == 0 {
		if c.repeats++; c.repeats == math.MaxUint8 {
			h.writeRepeats(c)
		}
		return
	}
	h.endRepeats(c)
	u := uint64(change<<1 ^ change>>63)
	if u >= 1<<maxChangeBits {
		h.set(c, c.scale, m)
		return
	}
	c.integer = m
	further := uint(bits.Len64(u)-1) * 37 >> 8 // That divides by 7.
	word := (u<<1 | 1) << (further & 63)
	size := uint(c.size)
	if size+further >= uint(len(c.latest)) {
		var record [8]byte
		binary.LittleEndian.PutUint64(record[:], word)
		h.spill(c, record[:further+1])
		return
	}
	at := min(size, uint(len(c.latest)-8))
	window := c.latest[at:][:8]
	binary.LittleEndian.PutUint64(window, binary.LittleEndian.Uint64(window)|word<<((size-at)*8&63))
	c.size = uint8(size + further + 1)
}

func (h *Head) set(c *column, scale decimal.Scale, m int64) {
	c.scale, c.integer = scale, m
	record := [2 + binary.MaxVarintLen64]byte{setInteger, byte(scale)}
	h.write(c, binary.AppendVarint(record[:2], m))
}

// addHistogram leaves the column's integer as it is, for the next float.
func (h *Head) addHistogram(c *column, data []byte) {
	h.endRepeats(c)
	record := [1 + binary.MaxVarintLen64]byte{histogram}
	h.write(c, binary.AppendUvarint(record[:1], uint64(len(data))))
	h.write(c, data)
}

func (h *Head) endRepeats(c *column) {
	if c.repeats > 0 {
		h.writeRepeats(c)
	}
}

func (h *Head) writeRepeats(c *column) {
	const noChange = 1
	if c.repeats == 1 && c.scale != rawScale {
		h.write(c, []byte{noChange})
	} else {
		h.write(c, []byte{repeat, c.repeats})
	}
	c.repeats = 0
}

func (h *Head) write(c *column, data []byte) {
	if room := c.latest[c.size:]; len(data) <= len(room) {
		c.size += uint8(copy(room, data))
	} else {
		h.spill(c, data)
	}
}

// spill moves a column's latest bytes to pieces, and some more after them.
func (h *Head) spill(c *column, more []byte) {
	for c.size > 0 || len(more) > 0 {
		room := h.extend(c, min(int(c.size)+len(more), maxPieceBytes))
		more = more[copy(room[copy(room, c.latest[:c.size]):], more):]
		c.size, c.latest = 0, [len(c.latest)]byte{}
	}
}

// extend returns room at the end of a column's pieces. It lengthens the last if it can, as when a series brings many points.
func (h *Head) extend(c *column, size int) []byte {
	if c.piece != 0 && c.piece == h.lastPiece && size <= h.pageRoom() {
		if had := int(slab.BytesFrom(&h.pieces, c.piece)[pieceHeader-1]); had > 0 && had+size <= maxPieceBytes {
			h.pieces.Grow(h.pool, h.pieces.Len()+uint32(size))
			piece := slab.BytesFrom(&h.pieces, c.piece)
			piece[pieceHeader-1] += byte(size)
			return piece[pieceHeader+had:]
		}
	}
	piece := h.addPiece(c, size)
	piece[pieceHeader-1] = byte(size)
	return piece[pieceHeader:]
}

// addPiece returns all of a new piece, whose size is left at 0.
func (h *Head) addPiece(c *column, size int) []byte {
	at := h.pieces.Len()
	if at == 0 {
		at++ // That offset stands for none.
	} else if room := h.pageRoom(); pieceHeader+size > room {
		at += uint32(room)
	}
	h.pieces.Grow(h.pool, at+pieceHeader+uint32(size))
	piece := slab.BytesFrom(&h.pieces, at)
	binary.LittleEndian.PutUint32(piece, c.piece)
	c.piece, h.lastPiece = at, at
	return piece
}

func (h *Head) pageRoom() int { return int(-h.pieces.Len() % h.pieces.PerPage()) }
