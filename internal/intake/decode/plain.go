package decode

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
)

// maxPlainSeriesBytes bounds the work that is wasted when plainSeries1 gives up on a series. So few bytes cannot hold
// maxPairs labels.
const maxPlainSeriesBytes = 4096

// plainSeries1 is a shortcut for the TimeSeries that agents send nearly always: ASCII labels in order, and then one
// sample, all of it valid. It copies the labels in one pass, where timeSeries1 collects them, sorts them and checks
// them first. For anything else it reports false and leaves b as it was, so it never decides that a series is bad.
func plainSeries1(message []byte, b *Builder) bool {
	if len(message) > maxPlainSeriesBytes || !b.fits(len(message)) {
		return false
	}
	b.growLabels(len(message))
	start := len(b.labels)
	read, written := plainLabels(b.labels[start:cap(b.labels)], message, &b.rules)
	message = message[read:]
	if written == 0 || len(message) < 2 || message[0] != 2<<3|wireBytes || int(message[1]) != len(message)-2 {
		return false
	}
	point, ok := plainSample(message[2:])
	if !ok || point.T < b.rules.MinT || point.T > b.rules.MaxT {
		return false
	}
	b.labels = b.labels[:start+written]
	b.points = append(codec.Double(b.points, 1), point)
	b.keep(start)
	return true
}

// plainLabels copies the labels with which a TimeSeries begins to out, as model.Labels. It writes none unless all are
// plain and valid.
func plainLabels(out, in []byte, rules *Rules) (read, written int) {
	// A label is its tag and length, the name's tag and length, the name, the value's tag and length, and the value.
	const labelOverhead = 6
	longest := cmp.Or(rules.MaxLabelBytes, math.MaxInt)
	var previous []byte
	count, checked, named := 0, 0, false
	for ; read+labelOverhead <= len(in) && in[read] == 1<<3|wireBytes; count++ {
		size, at := shortLength(in, read+1)
		end, valueAt := at+size, at+2+int(in[at+1])
		if end > len(in) || size > longest || valueAt+2 >= end {
			return 0, 0
		}
		valueSize, text := shortLength(in, valueAt+1)
		name := in[at+2 : valueAt]
		framed := in[at] == 1<<3|wireBytes && in[valueAt] == 2<<3|wireBytes && text+valueSize == end
		if !framed || len(name) == 0 || len(name) >= 0x80 {
			return 0, 0
		}
		if len(previous) > 0 && previous[0] >= name[0] && bytes.Compare(previous, name) >= 0 {
			return 0, 0
		}
		// Each of the two parts has its length in front, just as model.Labels wants it.
		written += copyShort(out[written:], in[at+1:valueAt])
		if valueSize >= 0x80 { // The first byte of its length is no ASCII.
			if !ascii(out[checked:written]) {
				return 0, 0
			}
			checked = written + 1
		}
		written += copyShort(out[written:], in[valueAt+1:end])
		previous, read, named = name, end, named || string(name) == model.MetricName
	}
	if !named || count > cmp.Or(rules.MaxLabels, count) || !ascii(out[checked:written]) {
		return 0, 0
	}
	return read, written
}

// shortLength reads a varint of one or two bytes, and returns where it ends. Any other counts as too long to be true.
func shortLength(in []byte, at int) (n, end int) {
	if in[at] < 0x80 {
		return int(in[at]), at + 1
	}
	if in[at+1] == 0 {
		return maxPlainSeriesBytes, at
	}
	return int(in[at]&0x7f) | int(in[at+1])<<7, at + 2
}

// shortBytes is the length of nearly every label's name and value.
const shortBytes = 32

// copyShort is copy for a dst that has room. It may overwrite shortBytes of dst with whatever follows src, since a copy
// of a fixed size needs neither a call nor a branch on the length.
func copyShort(dst, src []byte) int {
	if len(src) > shortBytes || min(len(dst), cap(src)) < shortBytes {
		return copy(dst, src)
	}
	*(*[shortBytes]byte)(dst) = [shortBytes]byte(src[:shortBytes])
	return len(src)
}

// plainSample reads a Sample that is a value and then a timestamp, as nearly all are. A value of zero may be left out.
func plainSample(message []byte) (point model.Point, ok bool) {
	if len(message) > 9 && message[0] == 1<<3|wireFixed64 {
		point.V = math.Float64frombits(binary.LittleEndian.Uint64(message[1:]))
		message = message[9:]
	}
	if len(message) < 2 || message[0] != 2<<3|wireVarint {
		return point, false
	}
	t, n := binary.Uvarint(message[1:])
	point.T = int64(t)
	return point, n == len(message)-1
}
