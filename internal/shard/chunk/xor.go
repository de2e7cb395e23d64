package chunk

import (
	"encoding/binary"
	"math"
	"math/bits"
)

type bitWriter struct {
	out  []byte
	word uint64
	used uint
}

func (w *bitWriter) put(v uint64, width uint) {
	w.word |= v << (w.used & 63)
	if w.used += width; w.used >= 64 {
		w.out = binary.LittleEndian.AppendUint64(w.out, w.word)
		w.used -= 64
		w.word = v >> (width - w.used)
	}
}

type bitReader struct {
	in  []byte
	bit uint
}

// peek returns at least the next 56 bits.
func (r *bitReader) peek() uint64 {
	if at := int(r.bit / 8); at+8 <= len(r.in) {
		return binary.LittleEndian.Uint64(r.in[at:]) >> (r.bit % 8)
	}
	var last [8]byte
	copy(last[:], r.in[min(int(r.bit/8), len(r.in)):])
	return binary.LittleEndian.Uint64(last[:]) >> (r.bit % 8)
}

func (r *bitReader) get(width uint) uint64 {
	if width > 56 {
		low := r.get(32)
		return low | r.get(width-32)<<32
	}
	v := r.peek() & (1<<width - 1)
	r.bit += width
	return v
}

// timeWidths are the sizes of a change of step, by the number of ones before it.
var timeWidths = [...]uint{0, 7, 14, 20, 64}

func appendXOR(dst []byte, ts []int64, vs []float64) []byte {
	w := bitWriter{out: dst}
	previous := math.Float64bits(vs[0])
	w.put(previous, 64)
	var step int64
	var width, trailing uint
	for i := 1; i < len(ts); i++ {
		change := ts[i] - ts[i-1] - step
		step += change
		class := uint(0)
		for timeWidths[class] < uint(zigzagWidth(change)) {
			class++
		}
		w.put(1<<class-1, class+1)
		w.put(uint64(change<<1^change>>63), timeWidths[class])

		x := previous ^ math.Float64bits(vs[i])
		previous ^= x
		switch low, size := uint(bits.TrailingZeros64(x)), uint(bits.Len64(x)); {
		case x == 0:
			w.put(0, 1)
			continue
		case low >= trailing && size <= trailing+width && width < size-low+12:
			w.put(1, 2)
		default:
			trailing, width = low, size-low
			w.put(uint64(3|trailing<<2|(width-1)<<8), 14)
		}
		w.put(x>>trailing, width)
	}
	return binary.LittleEndian.AppendUint64(w.out, w.word)[:len(w.out)+int(w.used+7)/8]
}

func readXOR(data []byte, ts []int64, vs []float64, t int64) {
	r := bitReader{in: data}
	v := r.get(64)
	ts[0], vs[0] = t, math.Float64frombits(v)
	var step int64
	var width, trailing uint
	for i := 1; i < len(ts); i++ {
		class := uint(min(bits.TrailingZeros64(^r.peek()), len(timeWidths)-1))
		r.bit += class + 1
		u := r.get(timeWidths[class])
		step += int64(u>>1) ^ -int64(u&1)
		t += step
		if control := r.peek(); control&1 == 0 {
			r.bit++
		} else {
			if r.bit += 2; control&2 != 0 {
				trailing, width, r.bit = uint(control>>2&63), uint(control>>8&63)+1, r.bit+12
			}
			v ^= r.get(width) << trailing
		}
		ts[i], vs[i] = t, math.Float64frombits(v)
	}
}
