package decode

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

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
	b.growLabels(len(message) + window)
	start := len(b.labels)
	read, written := b.plain.copy(b.labels[start:cap(b.labels)], message)
	message = message[read:]
	if written == 0 || len(message) < 2 || message[0] != 2<<3|wireBytes || int(message[1]) != len(message)-2 {
		return false
	}
	point, ok := plainSample(message[2:])
	if !ok || !b.rules.allows(point.T) {
		return false
	}
	b.keepPlain(b.labels[:start+written], point)
	b.Series[len(b.Series)-1].Origin = b.plain.number
	b.cut()
	return true
}

// A labelCopier turns the labels of plain series into model.Labels, and numbers their origins.
//
// A label is about 25 bytes, for which a call to copy or compare costs more than the work, and branches by its length
// unpredictably. So a short label is moved in pieces of a fixed size, whatever lies behind it, and the next overwrites the excess.
type labelCopier struct {
	mostLabels, mostBytes int
	// replica counts among the labels of an origin, since it becomes the model.HalfLabel.
	replica model.NamePrefix
	// origin has the labels that make the origin with that number, as they were sent. next is room for those of the open series.
	origin, next []byte
	number       uint32
	padded       []byte
}

const (
	// The shortest label is its tag and length, and a tag, a length and one byte for its name and for its value.
	minLabelBytes = 8
	// A short label's name and value each fit in so many bytes with their lengths.
	shortName, shortValue = 32, 48
	// window is how much is read, and written, from the start of any label on.
	window = 96
)

func (c *labelCopier) reset(rules *Rules) {
	c.mostLabels, c.mostBytes = cmp.Or(rules.MaxLabels, maxPairs), cmp.Or(rules.MaxLabelBytes, maxPlainSeriesBytes)
	c.replica, c.origin, c.number = model.PrefixOfName(rules.ReplicaLabel), c.origin[:0], 1
}

// copy takes the labels with which a TimeSeries begins. It writes none unless all are plain and valid. out must be a
// window longer than the message.
func (c *labelCopier) copy(out, message []byte) (read, written int) {
	const metricName = model.NamePrefix(0x5f5f6e616d655f5f)
	in := c.pad(message)
	origin := slices.Grow(c.next[:0], len(in))[:len(in)]
	var previous model.NamePrefix
	var previousAt, originBytes, count, unchecked int
	named := false
	for read+minLabelBytes <= len(message) && in[read] == 1<<3|wireBytes {
		from, to := (*[window]byte)(in[read:]), (*[window]byte)(out[written:])
		at, start := read, written
		size, name := int(from[1]), int(from[3]%shortName)
		value := int(from[5+name])
		isShort := binary.LittleEndian.Uint16(from[2:]) == uint16(name)<<8|1<<3|wireBytes && from[4+name] == 2<<3|wireBytes &&
			size == name+value+4 && name > 0 && uint(value-1) < shortValue-1
		var prefix model.NamePrefix
		if isShort {
			prefix = prefixOf(from[4:], name)
			move16(to[:], from[3:])
			move16(to[16:], from[19:])
			move16(to[1+name:], from[5+name:])
			move16(to[17+name:], from[21+name:])
			move16(to[33+name:], from[37+name:])
			read, written = read+size+2, written+size-2
		} else {
			text, sent, n := plainLabel(out[written:], message[read:])
			if n == 0 || !ascii(out[unchecked:written]) { // The length of a long value is no ASCII.
				return 0, 0
			}
			prefix, name = prefixOf(to[1:], len(text)), len(text)
			read, written, unchecked = read+sent, written+n, written+n
		}
		if read-at > c.mostBytes || (prefix <= previous && count > 0 && bytes.Compare(nameAt(out, previousAt), nameAt(out, start)) >= 0) {
			return 0, 0
		}
		if prefix.MayNameOrigin() || prefix == c.replica {
			if kept := (*[window]byte)(origin[originBytes:]); read-at <= 48 {
				move16(kept[:], from[:])
				move16(kept[16:], from[16:])
				move16(kept[32:], from[32:])
			} else {
				copy(origin[originBytes:], in[at:read])
			}
			originBytes += read - at
		}
		previous, previousAt, count = prefix, start, count+1
		named = named || (prefix == metricName && name == len(model.MetricName))
	}
	if !named || read > len(message) || count > c.mostLabels || !ascii(out[unchecked:written]) {
		return 0, 0
	}
	if c.next = origin[:originBytes]; !bytes.Equal(c.next, c.origin) {
		c.origin, c.next, c.number = c.next, c.origin, c.number+1
	}
	return read, written
}

// pad returns a message with a window of any bytes after it. Only the last of a body has to be copied for that.
func (c *labelCopier) pad(message []byte) []byte {
	if cap(message) < len(message)+window {
		c.padded = append(slices.Grow(c.padded[:0], len(message)+window), message...)
		message = c.padded
	}
	return message[:len(message)+window]
}

func move16(to, from []byte) { *(*[16]byte)(to) = *(*[16]byte)(from) }

// prefixOf returns the prefix of a name of so many bytes, with which text begins.
func prefixOf(text []byte, length int) model.NamePrefix {
	beyond := uint(8-min(length, 8)) * 8 & 63
	return model.NamePrefix(binary.BigEndian.Uint64(text) >> beyond << beyond)
}

func nameAt(labels []byte, at int) []byte { return labels[at+1:][:labels[at]] }

// plainLabel copies the label with which in begins to out. It writes nothing unless that is plain.
func plainLabel(out, in []byte) (name []byte, read, written int) {
	size, at := shortLength(in, 1)
	end, valueAt := at+size, at+2+int(in[at+1])
	if end > len(in) || valueAt+2 >= end {
		return nil, 0, 0
	}
	valueSize, text := shortLength(in, valueAt+1)
	framed := in[at] == 1<<3|wireBytes && in[valueAt] == 2<<3|wireBytes && text+valueSize == end
	if name = in[at+2 : valueAt]; !framed || len(name) == 0 {
		return nil, 0, 0
	}
	if !ascii(in[at+1:valueAt]) || !ascii(in[text:end]) {
		return nil, 0, 0
	}
	// Each of the two parts has its length in front, just as model.Labels wants it.
	written = copy(out, in[at+1:valueAt])
	return name, end, written + copy(out[written:], in[valueAt+1:end])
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
