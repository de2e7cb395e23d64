// Package head holds the points that a shard took since its last snapshot.
//
// Each series has a stream: its points in the order of the log, as varint
// differences, three or four bytes each. Late and repeated points are appended
// like any other, and a reader normalizes them. Nothing is ever changed or freed
// but a whole Head, so there is no fragmentation and nothing to collect.
package head

import (
	"encoding/binary"
	"math"
	"runtime"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/codec/decimal"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/arena"
	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/slab"
)

// A record of a stream begins with a varint. Its low two bits are one of these,
// and for a float the others say how far its time is from the expected one.
const (
	sameDecimal = 0
	nextDecimal = 1 // then the change of the integer
	rawFloat    = 2 // then eight bytes
	escape      = 3
)

// The whole varint of an escape is one of these.
const (
	setTime   = iota<<2 | escape // then the time that the next float is expected at
	setScale                     // then a scale; the integer starts again from 0
	histogram                    // then its time and its bytes
	restart                      // then 0; another head's stream follows
)

// A Head is not safe for concurrent use while it is written.
type Head struct {
	pool    *slab.Pool
	streams []stream // by the series' slot
	arena   arena.Arena
	buf     []byte
}

type stream struct {
	t, integer int64
	stepScale  int32 // the last step of time in the high 24 bits, then the scale
	bytes      arena.Buffer
}

// expectedStep is the step to remember: one that does not fit in 24 bits is not expected to repeat.
func expectedStep(step int64) int64 {
	if uint64(step) >= 1<<23 {
		return 0
	}
	return step
}

// New returns an empty Head.
func New(pool *slab.Pool) *Head { return &Head{pool: pool} }

// Append adds points to the series in a slot.
func (h *Head) Append(slot uint32, floats []model.Point, histograms []model.Histogram) {
	h.streams = slab.Grow(h.pool, h.streams, int(slot)+1)
	s := &h.streams[slot]
	for len(floats) > 0 {
		n := min(len(floats), 256)
		h.buf = s.encode(h.buf[:0], floats[:n])
		h.arena.Append(h.pool, &s.bytes, h.buf)
		floats = floats[n:]
	}
	for _, p := range histograms {
		h.buf = codec.AppendCount(binary.AppendVarint(append(h.buf[:0], histogram), p.T), len(p.Data))
		h.arena.Append(h.pool, &s.bytes, h.buf)
		h.arena.Append(h.pool, &s.bytes, p.Data)
	}
}

// PrefetchAppend reads what an Append to each of a few slots will change, so that the cache misses overlap.
func (h *Head) PrefetchAppend(slots []uint32) {
	var read byte
	for _, slot := range slots {
		if int(slot) < len(h.streams) {
			read += h.arena.Touch(h.streams[slot].bytes)
		}
	}
	runtime.KeepAlive(read)
}

func (s *stream) encode(dst []byte, points []model.Point) []byte {
	t := s.t
	integer := s.integer
	step := int64(s.stepScale >> 8)
	scale := decimal.Scale(s.stepScale)
	for _, p := range points {
		if p.T == t && t != 0 {
			continue // a retry, which would lose to the float before it
		}
		m, exact := scale.Round(p.V)
		if !exact {
			if fit, ok := decimal.Fit(p.V); ok {
				m, exact = fit.Round(p.V)
				if exact {
					dst = append(dst, setScale, byte(fit))
					scale, integer = fit, 0
				}
			}
		}
		off := p.T - t - step
		tag := uint64(off<<1 ^ off>>63)
		if tag >= 1<<62 {
			dst = binary.AppendVarint(append(dst, setTime), p.T)
			t, tag = p.T, 0
		}
		t, step = p.T, expectedStep(p.T-t)
		switch {
		case !exact:
			dst = codec.AppendFloat(binary.AppendUvarint(dst, tag<<2|rawFloat), p.V)
		case m == integer:
			dst = binary.AppendUvarint(dst, tag<<2|sameDecimal)
		default:
			dst = binary.AppendVarint(binary.AppendUvarint(dst, tag<<2|nextDecimal), m-integer)
			integer = m
		}
	}
	s.t = t
	s.integer = integer
	s.stepScale = int32(step)<<8 | int32(scale)
	return dst
}

// Absorb appends the points of a later head.
func (h *Head) Absorb(later *Head) {
	h.streams = slab.Grow(h.pool, h.streams, len(later.streams))
	for slot, s := range later.streams {
		if !s.bytes.Empty() {
			h.buf = later.arena.Read(Restart(h.buf[:0]), s.bytes)
			s.bytes = h.streams[slot].bytes
			h.arena.Append(h.pool, &s.bytes, h.buf)
			h.streams[slot] = s
		}
	}
	h.buf = nil
}

// PrefetchStreams makes Stream quicker for a few slots.
func (h *Head) PrefetchStreams(slots []uint32) {
	buffers := make([]arena.Buffer, 0, 32)
	for _, slot := range slots {
		if int(slot) < len(h.streams) {
			buffers = append(buffers, h.streams[slot].bytes)
		}
	}
	h.arena.Prefetch(buffers)
}

// Stream appends a copy of a slot's stream to dst, for a Decoder.
func (h *Head) Stream(dst []byte, slot uint32) []byte {
	if int(slot) >= len(h.streams) {
		return dst
	}
	return h.arena.Read(dst, h.streams[slot].bytes)
}

// Restart readies a stream to be followed by that of a later head.
func Restart(stream []byte) []byte { return append(stream, restart, 0) }

// pieceBytes is how much of a stream is decoded at a time. A point may take one byte in a stream, and sixteen or more once decoded.
const pieceBytes = 256 << 10

// A Decoder reads one stream, a piece at a time. A copy of it goes on from the same place.
type Decoder struct {
	rest             []byte
	t, step, integer int64
	unit             float64
}

// NewDecoder returns a Decoder that keeps the stream.
func NewDecoder(stream []byte) Decoder { return Decoder{rest: stream, unit: 1} }

// More reports whether any of the stream is left.
func (d *Decoder) More() bool { return len(d.rest) > 0 }

// Next appends the points of the next piece to p, in the order that they came.
func (d *Decoder) Next(p *chunk.Points) {
	stream := d.rest
	t, step := d.t, d.step
	integer, unit := d.integer, d.unit
	var tag, u uint64
	i := 0
	for end := min(len(stream), pieceBytes); i < end; {
		tag, i = uvarint(stream, i)
		var v float64
		switch tag & 3 {
		case nextDecimal:
			u, i = uvarint(stream, i)
			integer += signed(u)
			v = float64(integer) / unit
		case sameDecimal:
			v = float64(integer) / unit
		case rawFloat:
			v = math.Float64frombits(binary.LittleEndian.Uint64(stream[i:]))
			i += 8
		case escape:
			u, i = uvarint(stream, i)
			switch tag {
			case setTime:
				t, step = signed(u), 0
			case setScale:
				unit = decimal.Scale(u).Unit()
				integer = 0
			case restart:
				t = 0
				step = 0
				integer = 0
				unit = 1
			case histogram:
				size, at := uvarint(stream, i)
				i = at + int(size)
				p.AddHistogram(signed(u), slices.Clone(stream[at:i]))
			}
			continue
		}
		step += signed(tag >> 2)
		t, step = t+step, expectedStep(step)
		p.AddFloat(t, v)
	}
	*d = Decoder{rest: stream[i:], t: t, step: step, integer: integer, unit: unit}
}

// uvarint trusts its input, which never left memory, and is small enough to be inlined.
func uvarint(b []byte, i int) (u uint64, next int) {
	for shift := uint(0); ; shift += 7 {
		c := b[i]
		i++
		u |= uint64(c&0x7f) << (shift & 63)
		if c < 0x80 {
			return u, i
		}
	}
}

func signed(u uint64) int64 { return int64(u>>1) ^ -int64(u&1) }

// PointBytes is the memory of the streams' contents. At 4 GiB a Head can take no more.
func (h *Head) PointBytes() int64 { return h.arena.Bytes() }

// Bytes is the Head's memory.
func (h *Head) Bytes() int64 { return slab.Bytes(h.streams) + h.arena.Bytes() }

// Free drops every point.
func (h *Head) Free() {
	slab.Free(h.pool, h.streams)
	h.streams = nil
	h.arena.Free(h.pool)
}

// Count returns the number of points in a stream, without decoding them.
func Count(stream []byte) (points int) {
	var tag, size uint64
	for i := 0; i < len(stream); {
		tag, i = uvarint(stream, i)
		switch tag & 3 {
		case nextDecimal:
			_, i = uvarint(stream, i)
		case rawFloat:
			i += 8
		case escape:
			_, i = uvarint(stream, i)
			if tag != histogram {
				continue
			}
			size, i = uvarint(stream, i)
			i += int(size)
		}
		points++
	}
	return points
}
