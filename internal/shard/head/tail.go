package head

import (
	"encoding/binary"
	"math"

	"github.com/harborlight/tidemark/internal/codec/decimal"
	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/slab"
)

// Rules and refreshed panels want the last few points of a head that may have an hour of them. A column knows its last integer,
// and a piece of floats begins with a record. So those points can be found from the end, by undoing one record after another,
// without visiting the earlier pieces. Wherever that is not plain, the whole segment is copied instead.

// A Need says which points a stream may leave out.
type Need struct {
	// MinT lets it leave out those that are earlier.
	MinT int64
	// Newest, unless it is 0, lets it leave out those before the newest so many times up to Until.
	Newest int
	Until  int64
}

// All is the Need of every point.
func All() Need { return Need{MinT: math.MinInt64} }

// Covers reports whether a stream for n has what another Need asks for.
func (n Need) Covers(other Need) bool {
	return n.MinT <= other.MinT && (n.Newest == 0 || (other.Newest > 0 && other.Newest <= n.Newest && other.Until == n.Until))
}

// A tail is a segment of a stream whose count has this bit. In place of values and times it has each point's time and float, the newest first.
const (
	isTail         = 1 << 15
	tailPointBytes = 16
)

// Undoing a record takes about three times as long as decoding it, but spares fetching the earlier pieces.
const leastPointsPerTailPoint = 3

// tailPoints guesses how many points the tail of a series would have. It is 0 unless a tail is possible, and seems to be the quicker.
func (h *Head) tailPoints(slot uint32, n Need) int {
	s := h.series.At(slot)
	if s.count == 0 || s.values.piece == 0 || s.histogramKiB > 0 || h.hasEndedSegment(slot) {
		return 0
	}
	tl := h.timelines.At(s.timeline)
	from, step := n.MinT, tl.steps.integer
	if n.Newest > 0 {
		from = max(from, n.Until)
	}
	if tl.inherited&disordered != 0 || step <= 0 {
		return 0
	}
	// Only speed depends on the guess, so floats will do, and cannot overflow.
	points := max(0, (float64(tl.last)-float64(from))/float64(step)) + float64(1+n.Newest+int(tl.count-s.count))
	if points*leastPointsPerTailPoint > float64(s.count) {
		return 0
	}
	return int(points)
}

// appendTail appends what is needed of a series for which a tail is possible, or else nothing and reports false.
func (h *Head) appendTail(dst []byte, s *series, need Need) (_ []byte, ok bool) {
	tl := h.timelines.At(s.timeline)
	var steps, values rewinder
	steps.begin(h, &tl.steps)
	values.begin(h, &s.values)
	start, t := len(dst), tl.last
	for range tl.count - s.count { // Others of the timeline have had more points.
		if t -= steps.integer; !steps.undo() {
			return dst, false
		}
	}
	dst = pad(dst)
	count, newest := 0, need.Newest
	for minT := need.MinT; t >= minT; {
		if count > 0 && !values.undo() {
			return dst[:start], false
		}
		dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, uint64(t)), values.bits())
		step := steps.integer
		if count++; 2*count > int(s.count) || !steps.undo() {
			return dst[:start], false
		}
		// Of several points for one time the first counts, and it comes last here.
		if newest > 0 && t <= need.Until && step != 0 {
			if newest--; newest == 0 {
				break
			}
		}
		t -= step
	}
	binary.LittleEndian.PutUint64(dst[start:], uint64(count)|isTail|uint64(count*tailPointBytes)<<32)
	return pad(dst), true
}

// decodeTail fills the points of p from a position on.
func decodeTail(p *chunk.Points, from int, data []byte) {
	for i := len(p.T) - 1; i >= from; i, data = i-1, data[tailPointBytes:] {
		p.T[i], p.V[i] = int64(binary.LittleEndian.Uint64(data)), math.Float64frombits(binary.LittleEndian.Uint64(data[8:]))
	}
}

// A rewinder is a column as it was some values ago. The column has no histogram, and is never rewound to its start.
type rewinder struct {
	head    *Head
	integer int64
	scale   decimal.Scale
	repeats int
	piece   uint32 // the last that has not been copied
	// The records that have yet to be undone begin at these places of data.
	records int
	starts  [maxPieceBytes]uint8
	data    [maxPieceBytes + 1 + padding]byte
}

func (r *rewinder) begin(h *Head, c *column) {
	r.head, r.integer, r.scale, r.repeats, r.piece = h, c.integer, c.scale, int(c.repeats), c.piece
	r.load(c.latest[:c.size])
}

// load takes the records that come before those undone so far.
func (r *rewinder) load(records []byte) {
	copy(r.data[:], records)
	n := 0
	for at := 0; at < len(records); n++ {
		r.starts[n] = uint8(at)
		switch word := binary.LittleEndian.Uint64(r.data[at:]); {
		case word&escapeMask != 0:
			_, size := changeIn(word)
			at += size
		case byte(word) == setInteger:
			_, size := binary.Varint(r.data[at+2:])
			at += 2 + size
		case byte(word) == rawFloat:
			at += 1 + 8
		default:
			at += 2
		}
	}
	r.records = n
}

// last returns the last record that has not been undone, and what follows it.
func (r *rewinder) last() []byte {
	for r.records == 0 {
		piece := slab.BytesFrom(&r.head.pieces, r.piece)
		r.piece = binary.LittleEndian.Uint32(piece)
		r.load(bytesOf(piece))
	}
	return r.data[r.starts[r.records-1]:]
}

// undo goes back by one value. It reports false if that value cannot be told from the end.
func (r *rewinder) undo() bool {
	if r.repeats > 0 {
		r.repeats--
		return true
	}
	word := binary.LittleEndian.Uint64(r.last())
	r.records--
	if word&escapeMask != 0 {
		change, _ := changeIn(word)
		r.integer -= change
		return true
	}
	if byte(word) == repeat {
		r.repeats = int(byte(word>>8)) - 1
		return true
	}
	// That record has replaced the integer, so the one before must have done so too.
	switch before := r.last(); before[0] {
	case setInteger:
		r.scale = decimal.Scale(before[1])
		r.integer, _ = binary.Varint(before[2:])
	case rawFloat:
		r.scale, r.integer = rawScale, int64(binary.LittleEndian.Uint64(before[1:]))
	default:
		return false
	}
	return true
}

// bits are those of the column's last float.
func (r *rewinder) bits() uint64 {
	if r.scale == rawScale {
		return uint64(r.integer)
	}
	return math.Float64bits(float64(r.integer) / r.scale.Unit())
}
