package decode

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

// A labelCopier turns the labels of remote write 1.0's plain series into model.Labels, and numbers their origins.
//
// A label is about 25 bytes, for which a call to copy or compare costs more than the work. So a short label is moved in
// pieces of a fixed size, whatever lies behind it, and the next overwrites the excess. See journal/a-target-is-read-once.md.
type labelCopier struct {
	labelCursor
	mostLabels, mostBytes int
	// origin has the labels that make the origin with that number, as they were sent. next is room for the open series'.
	origin, next []byte
	number       uint32
	padded       []byte
}

// A labelCursor is a place in the labels of a series. written and kept never exceed read.
type labelCursor struct {
	// read is in the message, which ends at end. written is in the model.Labels, and kept in those of the origin.
	read, end, written, kept int
	count                    int
	// last is the prefix of the last label, which was written at lastAt.
	last   model.NamePrefix
	lastAt int

	// mostShort is the size, as sent, up to which a label is short.
	mostShort int
	// replica counts among the labels of an origin, since it becomes the model.HalfLabel.
	replica model.NamePrefix
}

const (
	// labelFraming is a label's tag and length, and a tag and a length for its name and for its value.
	labelFraming  = 6
	minLabelBytes = labelFraming + 2
	// A short label has shortLabel bytes at most, as it is sent, and its name has fewer than shortName.
	shortLabel, shortName = 64, 32
	// window is how much may be read, and written, from the start of any label on.
	window = 128
)

func (c *labelCopier) reset(rules *Rules) {
	c.mostLabels, c.mostBytes = cmp.Or(rules.MaxLabels, maxPairs), cmp.Or(rules.MaxLabelBytes, maxPlainSeriesBytes)
	c.mostShort, c.replica = min(c.mostBytes, shortLabel), model.PrefixOfName(rules.ReplicaLabel)
	c.origin, c.number = c.origin[:0], 1
}

// copy takes the labels with which a TimeSeries begins. It writes none unless all are plain and valid. out must be a
// window longer than the message.
func (c *labelCopier) copy(out, message []byte) (read, written int) {
	in := c.pad(message)
	if cap(c.next) < len(in) {
		c.next = slices.Grow(c.next[:0], len(in))
	}
	out, origin := out[:len(in)], c.next[:len(in)]
	c.read, c.end, c.written, c.kept, c.count, c.last = 0, len(message), 0, 0, 0, 0
	for c.copyShort(out, origin, in); c.atLabel(in); c.copyShort(out, origin, in) {
		if !c.copyAny(out, origin, message) {
			return 0, 0
		}
	}
	if c.read > c.end || c.count > c.mostLabels || !hasMetricName(out[:c.written]) {
		return 0, 0
	}
	if origin = origin[:c.kept]; !bytes.Equal(origin, c.origin) {
		c.origin, c.next, c.number = origin, c.origin, c.number+1
	}
	return c.read, c.written
}

// pad returns a message with a window of any bytes after it. Only the last of a body has to be copied for that.
func (c *labelCopier) pad(message []byte) []byte {
	if cap(message) < len(message)+window {
		c.padded = append(slices.Grow(c.padded[:0], len(message)+window), message...)
		message = c.padded
	}
	return message[:len(message)+window]
}

func hasMetricName(labels model.Labels) bool {
	const first = "\x08" + model.MetricName
	return (len(labels) > len(first) && string(labels[:len(first)]) == first) || labels.Get(model.MetricName) != nil
}

func (c *labelCursor) atLabel(in []byte) bool {
	return c.read+minLabelBytes <= c.end && in[c.read] == 1<<3|wireBytes
}

// copyShortPortably takes labels for as long as they are short, plain, and in order by their prefixes. The last may
// reach beyond the end. All three slices must be a window longer than that.
func (c *labelCursor) copyShortPortably(out, origin, in []byte) {
	for c.atLabel(in) {
		from, to := (*[window]byte)(in[c.read:]), (*[window]byte)(out[c.written:])
		size, name := int(from[1])+2, int(from[3]%shortName)
		value, prefix := size-name-labelFraming, prefixOf(from[4:], name)
		framed := from[2] == 1<<3|wireBytes && int(from[3]) == name && from[4+name] == 2<<3|wireBytes && int(from[5+name]) == value
		if !framed || name == 0 || value == 0 || size > c.mostShort || prefix <= c.last || !ascii(from[:size]) {
			return
		}
		move32(to[:], from[3:])
		move32(to[1+name:], from[5+name:])
		move32(to[33+name:], from[37+name:])
		if c.isOfOrigin(prefix) {
			kept := (*[window]byte)(origin[c.kept:])
			move32(kept[:], from[:])
			move32(kept[32:], from[32:])
			c.kept += size
		}
		c.pass(prefix, size, name+value+2)
	}
}

// copyAny takes one label of any size, or reports false if that is not plain and valid.
func (c *labelCopier) copyAny(out, origin, message []byte) bool {
	name, read, written := plainLabel(out[c.written:], message[c.read:])
	if written == 0 || read > c.mostBytes {
		return false
	}
	prefix := prefixOf(out[c.written+1:], len(name))
	if c.count > 0 && prefix <= c.last && bytes.Compare(out[c.lastAt+1:][:out[c.lastAt]], name) >= 0 {
		return false
	}
	if c.isOfOrigin(prefix) {
		c.kept += copy(origin[c.kept:], message[c.read:][:read])
	}
	c.pass(prefix, read, written)
	return true
}

func (c *labelCursor) isOfOrigin(p model.NamePrefix) bool {
	return p == c.replica || model.OriginPrefixes.MayHave(p)
}

func (c *labelCursor) pass(prefix model.NamePrefix, read, written int) {
	c.last, c.lastAt = prefix, c.written
	c.read, c.written, c.count = c.read+read, c.written+written, c.count+1
}

// move32 goes in halves, since the compiler would call a function for anything longer.
func move32(to, from []byte) {
	*(*[16]byte)(to) = *(*[16]byte)(from)
	*(*[16]byte)(to[16:]) = *(*[16]byte)(from[16:])
}

// prefixOf returns the prefix of a name of so many bytes, with which text begins.
func prefixOf(text []byte, length int) model.NamePrefix {
	beyond := uint(8-min(length, 8)) * 8
	return model.NamePrefix(binary.BigEndian.Uint64(text) >> beyond << beyond)
}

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
