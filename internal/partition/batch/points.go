package batch

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/codec/decimal"
	"github.com/harborlight/tidemark/internal/model"
)

// Most values have few decimals. A series' values are therefore scaled to whole numbers by a power of ten, and
// written as differences. raw is the coding for values that no scale holds exactly: eight bytes each.
const raw decimal.Scale = codingMask

// appendPoints writes points in the first coding that holds them all.
func appendPoints(dst []byte, points []model.Point, histogramsFollow bool, base int64) []byte {
	head := uint64(len(points)) << countShift
	if histogramsFollow {
		head |= hasHistograms
	}
	if head == 1<<countShift && points[0].T == base {
		return appendLone(dst, points[0].V)
	}
	for c := decimal.Scale(0); ; {
		out, firstUnfit := appendCoded(binary.AppendUvarint(dst, head|uint64(c)), points, c, base)
		if firstUnfit < 0 {
			return out
		}
		dst = out[:len(dst)]
		for c++; c < raw; c++ {
			if _, ok := c.Round(points[firstUnfit].V); ok {
				break
			}
		}
	}
}

// appendLone is appendPoints for most series of a scrape: one float, at the time of the one before.
func appendLone(dst []byte, v float64) []byte {
	for c := range raw {
		if n, ok := c.Round(v); ok {
			return binary.AppendVarint(append(dst, 1<<countShift|byte(c), 0), n)
		}
	}
	return codec.AppendFloat(append(dst, 1<<countShift|byte(raw), 0), v)
}

// appendCoded stops at the first point that c cannot hold, and returns its position, or else -1.
func appendCoded(dst []byte, points []model.Point, c decimal.Scale, base int64) (_ []byte, firstUnfit int) {
	var step, last int64
	for i, p := range points {
		dst = binary.AppendVarint(dst, p.T-base-step)
		if i > 0 {
			step = p.T - base
		}
		base = p.T
		if c == raw {
			dst = codec.AppendFloat(dst, p.V)
			continue
		}
		n, ok := c.Round(p.V)
		if !ok {
			return dst, i
		}
		dst = binary.AppendVarint(dst, n-last)
		last = n
	}
	return dst, -1
}

// readRow is a quick way through most of a scrape. From series i on, it reads those that have just one float, at time t. It
// returns the first that it has left for readPoints.
func (p *Batch) readRow(r *codec.Reader, i int, t int64) (next int) {
	const opening, longest = 1 << countShift, 2 + 8
	data := p.encodedPoints[len(p.encodedPoints)-r.Len():]
	series, points := p.Series, p.points
	for ; i < len(series) && len(data) >= longest && binary.LittleEndian.Uint16(data)&^codingMask == opening; i++ {
		word := binary.LittleEndian.Uint64(data[2:])
		v, size := math.Float64frombits(word), 8
		if c := decimal.Scale(data[0] & codingMask); c != raw {
			var n int64
			if n, size = varintIn(word); size > 8 {
				break
			}
			v = c.Value(n)
		}
		points = append(points, model.Point{T: t, V: v})
		series[i].Points = slices.Clip(points[len(points)-1:])
		data = data[2+size:]
	}
	if len(points) > len(p.points) {
		p.points, p.MaxT = points, max(p.MaxT, t)
		r.Take(r.Len() - len(data))
	}
	return i
}

// varintIn decodes the varint with which a word begins, without the branches that its length would cost. The size is 9 if
// it does not end there.
func varintIn(word uint64) (n int64, size int) {
	ends := ^word & 0x8080808080808080
	u := word & (ends ^ (ends - 1))
	u = u&0x007f007f007f007f | u&0x7f007f007f007f00>>1
	u = u&0x00003fff00003fff | u&0x3fff00003fff0000>>2
	u = u&0x000000000fffffff | u&0x0fffffff00000000>>4
	return int64(u>>1) ^ -int64(u&1), bits.TrailingZeros64(ends)/8 + 1
}

func (p *Batch) readPoints(r *codec.Reader, head uint64, t int64) []model.Point {
	const minPointSize = 2
	count := head >> countShift
	c := decimal.Scale(head & codingMask)
	if count > uint64(r.Len()/minPointSize) {
		r.Fail("%d points announced in %d bytes", count, r.Len())
		return nil
	}
	first := len(p.points)
	p.points = slices.Grow(p.points, int(count))[:first+int(count)]
	points := slices.Clip(p.points[first:])
	var step, n int64
	for i := range points {
		delta := step + r.Varint()
		if i > 0 {
			step = delta
		}
		t += delta
		p.MaxT = max(p.MaxT, t)
		if c == raw {
			points[i] = model.Point{T: t, V: r.Float()}
		} else {
			n += r.Varint()
			points[i] = model.Point{T: t, V: c.Value(n)}
		}
	}
	return points
}
