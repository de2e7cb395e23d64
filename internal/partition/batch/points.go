package batch

import (
	"encoding/binary"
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
