package head

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/harborlight/tidemark/internal/codec/decimal"
	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/slab"
)

// A stream is a copy of a series' segments, which can be decoded without the shard's lock. Streams may be joined. Each segment
// is a header, its values, its times, and padding that lets any record be loaded as a word. The header has two bytes for the
// count of points, two for the size of the times, and four for the size of the values.
const (
	segmentHeader = 8
	padding       = 8
)

func pad(b []byte) []byte { return binary.LittleEndian.AppendUint64(b, 0) }

func parseSegment(stream []byte) (count, valueBytes, timeBytes int, rest []byte) {
	header := binary.LittleEndian.Uint64(stream)
	count, timeBytes, valueBytes = int(uint16(header)&^isTail), int(uint16(header>>16)), int(header>>32)
	return count, valueBytes, timeBytes, stream[segmentHeader+valueBytes+timeBytes+padding:]
}

// Stream appends a slot's stream to dst, for a Decoder.
func (h *Head) Stream(dst []byte, slot uint32) []byte { return h.StreamFor(dst, slot, All()) }

// StreamFor is Stream, but may leave out points that are not needed.
func (h *Head) StreamFor(dst []byte, slot uint32, need Need) []byte {
	dst, _ = h.stream(dst, slot, need, math.MaxInt)
	return dst
}

// ShortStreamFor is StreamFor, but appends nothing and reports false unless that takes a few microseconds at most.
func (h *Head) ShortStreamFor(dst []byte, slot uint32, need Need) (_ []byte, isShort bool) {
	return h.stream(dst, slot, need, fewPieces)
}

func (h *Head) stream(dst []byte, slot uint32, need Need, mostPieces int) (_ []byte, ok bool) {
	if slot >= h.series.Len() {
		return dst, true
	}
	s := h.series.At(slot)
	if h.tailPoints(slot, need) > 0 {
		if dst, ok = h.appendTail(dst, s, need); ok {
			return dst, true
		}
	}
	wantsLast := s.count > 0 && !h.timelines.At(s.timeline).endsBefore(need.MinT)
	pieces := make([]uint32, 0, fewPieces) // of the segments that are wanted, the last first
	for at, isWanted := s.values.piece, wantsLast; at != 0; mostPieces-- {
		if mostPieces == 0 {
			return dst, false
		}
		piece := slab.BytesFrom(&h.pieces, at)
		if endsSegment(piece) {
			number, _ := positionIn(piece)
			isWanted = !h.timelines.At(number).endsBefore(need.MinT)
		}
		if isWanted {
			pieces = append(pieces, at)
		}
		at = binary.LittleEndian.Uint32(piece)
	}
	return h.appendSegments(dst, s, pieces, wantsLast), true
}

// StreamWithin is StreamFor a span. Of a series that has many points it copies only the segments that have one in the span,
// and first has the meter allow them. So a shorter span takes less memory, however dense the series is.
func (h *Head) StreamWithin(dst []byte, slot uint32, minT, maxT int64, meter *chunk.Meter) ([]byte, error) {
	if !h.hasEndedSegment(slot) {
		return h.StreamFor(dst, slot, Need{MinT: minT}), nil
	}
	// The Head's own buffers are its writer's.
	var steps []byte
	var times [segmentPoints]int64
	hasOneWithin := func(number uint32, count uint16) bool {
		tl := h.timelines.At(number)
		if tl.endsBefore(minT) {
			return false
		}
		steps = pad(h.appendColumn(steps[:0], &tl.steps))
		decodeTimes(times[:count], steps, len(steps)-padding)
		return slices.ContainsFunc(times[:count], func(t int64) bool { return minT <= t && t <= maxT })
	}
	s := h.series.At(slot)
	wantsLast := s.count > 0 && hasOneWithin(s.timeline, s.count)
	var pieces []uint32
	for at, isWanted := s.values.piece, wantsLast; at != 0; {
		piece := slab.BytesFrom(&h.pieces, at)
		size := len(bytesOf(piece))
		if endsSegment(piece) {
			isWanted = hasOneWithin(positionIn(piece))
			size = len(steps)
		}
		if isWanted {
			if err := meter.Add(0, size); err != nil {
				return dst, err
			}
			pieces = append(pieces, at)
		}
		at = binary.LittleEndian.Uint32(piece)
	}
	return h.appendSegments(dst, s, pieces, wantsLast), nil
}

// appendSegments takes the pieces of the segments that are wanted, the last first.
func (h *Head) appendSegments(dst []byte, s *series, pieces []uint32, wantsLast bool) []byte {
	if len(pieces) > fewPieces {
		dst = slices.Grow(dst, h.streamBytes(s, pieces)) // Growing it by steps would leave several times its size in garbage.
	}
	start := len(dst)
	dst = pad(dst)
	for _, at := range slices.Backward(pieces) {
		if piece := slab.BytesFrom(&h.pieces, at); !endsSegment(piece) {
			dst = append(dst, bytesOf(piece)...)
		} else {
			number, count := positionIn(piece)
			dst = h.completeSegment(dst, start, number, count)
			start = len(dst)
			dst = pad(dst)
		}
	}
	if !wantsLast {
		return dst[:start]
	}
	return h.completeSegment(append(dst, s.values.latest[:s.values.size]...), start, s.timeline, s.count)
}

// completeSegment takes a stream that ends with the values of a segment, which begins at start.
func (h *Head) completeSegment(dst []byte, start int, timeline uint32, count uint16) []byte {
	valuesEnd := len(dst)
	dst = h.appendColumn(dst, &h.timelines.At(timeline).steps)
	binary.LittleEndian.PutUint64(dst[start:], uint64(count)|uint64(len(dst)-valuesEnd)<<16|uint64(valuesEnd-start-segmentHeader)<<32)
	return pad(dst)
}

// fewPieces is as many as are listed without allocating.
const fewPieces = 96

func endsSegment(piece []byte) bool { return piece[pieceHeader-1] == 0 }
func bytesOf(piece []byte) []byte   { return piece[pieceHeader:][:piece[pieceHeader-1]] }

func positionIn(piece []byte) (timeline uint32, count uint16) {
	return binary.LittleEndian.Uint32(piece[pieceHeader:]), binary.LittleEndian.Uint16(piece[pieceHeader+4:])
}

// appendColumn is for the column of a timeline, which has one segment.
func (h *Head) appendColumn(dst []byte, c *column) []byte {
	return append(h.appendPieces(dst, c.piece), c.latest[:c.size]...)
}

func (h *Head) appendPieces(dst []byte, last uint32) []byte {
	if last == 0 {
		return dst
	}
	piece := slab.BytesFrom(&h.pieces, last)
	return append(h.appendPieces(dst, binary.LittleEndian.Uint32(piece)), bytesOf(piece)...)
}

// streamBytes bounds the size of a series' stream.
func (h *Head) streamBytes(s *series, pieces []uint32) int {
	segment := func(timeline uint32) int {
		steps := &h.timelines.At(timeline).steps
		size := segmentHeader + int(steps.size) + padding
		for at := steps.piece; at != 0; {
			piece := slab.BytesFrom(&h.pieces, at)
			size, at = size+len(bytesOf(piece)), binary.LittleEndian.Uint32(piece)
		}
		return size
	}
	size := int(s.values.size) + segment(s.timeline)
	for _, at := range pieces {
		if piece := slab.BytesFrom(&h.pieces, at); endsSegment(piece) {
			timeline, _ := positionIn(piece)
			size += segment(timeline)
		} else {
			size += len(bytesOf(piece))
		}
	}
	return size
}

// PrefetchStreams makes StreamFor quicker for a few slots. It follows their pieces side by side, so that the cache misses overlap.
func (h *Head) PrefetchStreams(slots []uint32, need Need) {
	const fewestPointsPerPiece = 4
	h.PrefetchAppend(slots)
	pieces, timelines := make([]uint32, 0, 64), make([]uint32, 0, 32)
	for _, slot := range slots {
		if slot < h.series.Len() {
			if s := h.series.At(slot); s.count > 0 {
				h.timelines.Prefetch(s.timeline)
				pieces, timelines = h.prefetchPiece(pieces, s.values.piece), append(timelines, s.timeline)
			}
		}
	}
	for _, number := range timelines {
		pieces = h.prefetchPiece(pieces, h.timelines.At(number).steps.piece)
	}
	// Neighbours in a read are mostly alike, so the first and the last stand for all.
	deepest := fewPieces
	if len(slots) > 0 && len(timelines) == len(slots) {
		if first, last := h.tailPoints(slots[0], need), h.tailPoints(slots[len(slots)-1], need); min(first, last) > 0 {
			deepest = max(first, last) / fewestPointsPerPiece
		}
	}
	for depth := 0; depth < deepest && len(pieces) > 0; depth++ {
		earlier := pieces[:0]
		for _, at := range pieces {
			earlier = h.prefetchPiece(earlier, binary.LittleEndian.Uint32(slab.BytesFrom(&h.pieces, at)))
		}
		pieces = earlier
	}
}

// prefetchPiece begins to fetch a piece, if there is one, and appends it to a list.
func (h *Head) prefetchPiece(pieces []uint32, at uint32) []uint32 {
	const usualPieceBytes = 28
	if at == 0 {
		return pieces
	}
	h.pieces.PrefetchRun(at, usualPieceBytes)
	return append(pieces, at)
}

// Count returns the number of points in a stream, without decoding them.
func Count(stream []byte) (points int) {
	for len(stream) > 0 {
		count, _, _, rest := parseSegment(stream)
		points, stream = points+count, rest
	}
	return points
}

// A Decoder stops at the end of a segment once it has decoded so many bytes or points. A point may take nothing in a stream,
// and sixteen bytes or more once decoded.
const decodedAtOnce = 256 << 10

// A Decoder reads one stream, a part at a time. A copy of it goes on from the same place. It trusts the stream, which never
// left memory.
type Decoder struct{ rest []byte }

// NewDecoder returns a Decoder that keeps the stream.
func NewDecoder(stream []byte) Decoder { return Decoder{stream} }

// More reports whether any of the stream is left.
func (d *Decoder) More() bool { return len(d.rest) > 0 }

// Next appends the points of the next part to p, in the order that they came.
func (d *Decoder) Next(p *chunk.Points) {
	for done := 0; done < decodedAtOnce && d.More(); {
		count, valueBytes, timeBytes, rest := parseSegment(d.rest)
		at := p.Len()
		p.T, p.V = slices.Grow(p.T, count)[:at+count], slices.Grow(p.V, count)[:at+count]
		if len(p.H) > 0 {
			p.H = append(p.H, make([][]byte, count)...)
		}
		if binary.LittleEndian.Uint16(d.rest)&isTail != 0 {
			decodeTail(p, at, d.rest[segmentHeader:])
		} else {
			decodeValues(p, at, d.rest[segmentHeader:], valueBytes)
			decodeTimes(p.T[at:], d.rest[segmentHeader+valueBytes:], timeBytes)
		}
		done += max(count, valueBytes)
		d.rest = rest
	}
}

// changeIn returns the change in a word that begins with a usual record, and that record's size.
func changeIn(word uint64) (change int64, size int) {
	size = bits.TrailingZeros64(word) + 1
	u := word << (uint(64-8*size) & 63) >> (uint(64-7*size) & 63)
	return int64(u>>1) ^ -int64(u&1), size
}

// decodeTimes fills times from the first size bytes of data, which may have more of them.
func decodeTimes(times []int64, data []byte, size int) {
	var t, step int64
	n := 0
	for i := 0; i < size && n < len(times); n++ {
		if word := binary.LittleEndian.Uint64(data[i:]); word&escapeMask != 0 {
			change, length := changeIn(word)
			step, i = step+change, i+length
		} else if byte(word) == setInteger {
			whole, length := binary.Varint(data[i+2:])
			step, i = whole, i+2+length
		} else {
			for end := min(n+int(data[i+1]), len(times)) - 1; n < end; n++ {
				t += step
				times[n] = t
			}
			i += 2
		}
		t += step
		times[n] = t
	}
	for ; n < len(times); n++ {
		t += step
		times[n] = t
	}
}

// decodeValues fills the values of p from n on, from the first size bytes of data.
func decodeValues(p *chunk.Points, n int, data []byte, size int) {
	values := p.V
	var integer int64
	v, unit, isOwn := 0.0, 1.0, false
	for i := 0; i < size; n++ {
		word := binary.LittleEndian.Uint64(data[i:])
		switch {
		case word&escapeMask != 0:
			change, length := changeIn(word)
			integer, i = integer+change, i+length
			v = float64(integer) / unit
		case byte(word) == setInteger:
			whole, length := binary.Varint(data[i+2:])
			integer, unit, i = whole, decimal.Scale(data[i+1]).Unit(), i+2+length
			v = float64(integer) / unit
		case byte(word) == rawFloat:
			v, i = math.Float64frombits(binary.LittleEndian.Uint64(data[i+1:])), i+9
		case byte(word) == repeat:
			for end := n + int(data[i+1]) - 1; n < end; n++ {
				values[n] = v
			}
			i += 2
		default:
			if !isOwn {
				data, isOwn = slices.Clone(data[:size+padding]), true // The histograms outlast the stream.
			}
			i += 1 + decodeHistogram(p, n, data[i+1:])
			continue
		}
		values[n] = v
	}
	for ; n < len(values); n++ {
		values[n] = v
	}
}

// decodeHistogram makes point n a histogram that keeps part of data, and returns how much of data that took.
func decodeHistogram(p *chunk.Points, n int, data []byte) int {
	size, length := binary.Uvarint(data)
	p.H = append(p.H, make([][]byte, p.Len()-len(p.H))...)
	p.V[n], p.H[n] = 0, slices.Clip(data[length:][:size])
	return length + int(size)
}
