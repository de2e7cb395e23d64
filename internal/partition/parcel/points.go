package parcel

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/series"
)

// A coding says how the values of one series are written. Below raw it is a
// number of decimal places, and the values are differences of whole numbers.
type coding uint64

const raw coding = codingMask

// scale is 10 to the power of c.
func (c coding) scale() float64 {
	return [...]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 0}[c&codingMask]
}

// whole returns the n for which n/scale is exactly v, if there is one.
func whole(v, scale float64) (n int64, ok bool) {
	scaled := math.RoundToEven(v * scale)
	if !(math.Abs(scaled) < 1<<53) {
		return 0, false
	}
	n = int64(scaled)
	return n, math.Float64bits(float64(n)/scale) == math.Float64bits(v)
}

// appendPoints writes points in the first coding that holds them all.
func appendPoints(dst []byte, points []series.Point, histogramsFollow bool, base int64) []byte {
	head := uint64(len(points)) << countShift
	if histogramsFollow {
		head |= hasHistograms
	}
	for c := coding(0); ; {
		out, misfit := appendCoded(binary.AppendUvarint(dst, head|uint64(c)), points, c, base)
		if misfit < 0 {
			return out
		}
		dst = out[:len(dst)]
		for c++; c < raw; c++ {
			if _, ok := whole(points[misfit].V, c.scale()); ok {
				break
			}
		}
	}
}

// appendCoded stops at the first point that c cannot hold, and returns its position, or else -1.
func appendCoded(dst []byte, points []series.Point, c coding, base int64) (_ []byte, misfit int) {
	scale := c.scale()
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
		n, ok := whole(p.V, scale)
		if !ok {
			return dst, i
		}
		dst, last = binary.AppendVarint(dst, n-last), n
	}
	return dst, -1
}

func (p *Parcel) readPoints(r *codec.Reader, head uint64, t int64) []series.Point {
	const minPointSize = 2
	count, c := head>>countShift, coding(head&codingMask)
	if count > uint64(r.Len()/minPointSize) {
		r.Fail("%d points announced in %d bytes", count, r.Len())
		return nil
	}
	first := len(p.points)
	p.points = slices.Grow(p.points, int(count))[:first+int(count)]
	points, scale := slices.Clip(p.points[first:]), c.scale()
	var step, n int64
	for i := range points {
		delta := step + r.Varint()
		if i > 0 {
			step = delta
		}
		t += delta
		p.MaxT = max(p.MaxT, t)
		if c == raw {
			points[i] = series.Point{T: t, V: r.Float()}
		} else {
			n += r.Varint()
			points[i] = series.Point{T: t, V: float64(n) / scale}
		}
	}
	return points
}
