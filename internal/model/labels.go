package model

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/codec"
)

// MetricName is the label that holds a series' metric.
const MetricName = "__name__"

// StandsForLabel has the name of the alert in whose place a report is sent, if all that it lists have the same.
const StandsForLabel = "tidemark_alert"

// HalfLabel says which half of a pair of senders wrote a series. The intake puts it in place of the tenant's
// ha_replica_label, and answers leave it out. It is not UTF-8, so no sender can use it, and it sorts last.
const HalfLabel = "\xff"

// A series whose TemporalityLabel is Delta has points that are changes, and not running totals.
const (
	TemporalityLabel = "__temporality__"
	Delta            = "delta"
)

// Labels is a label set in its canonical encoding: pairs of length-prefixed name
// and value, sorted by name, with no name twice and nothing empty.
type Labels []byte

// AppendLabel appends one pair. The caller keeps the order.
func AppendLabel[S string | []byte](dst Labels, name, value S) Labels {
	dst = append(binary.AppendUvarint(dst, uint64(len(name))), name...)
	return append(binary.AppendUvarint(dst, uint64(len(value))), value...)
}

// FromPrometheus encodes ls, leaving out labels with empty values.
func FromPrometheus(ls labels.Labels) Labels {
	out := make(Labels, 0, ls.ByteSize())
	ls.Range(func(l labels.Label) {
		if l.Value != "" {
			out = AppendLabel(out, l.Name, l.Value)
		}
	})
	return out
}

// FromStrings encodes alternating names and values, given in any order.
func FromStrings(pairs ...string) Labels { return FromPrometheus(labels.FromStrings(pairs...)) }

// Next splits off the first pair. If l is empty or malformed, ok is false.
func (l Labels) Next() (name, value []byte, rest Labels, ok bool) {
	// Nearly every name and value is short enough for its length to take one byte.
	if len(l) > 0 && l[0] < 0x80 {
		if at := 1 + int(l[0]); at < len(l) && l[at] < 0x80 {
			if end := at + 1 + int(l[at]); end <= len(l) {
				return l[1:at:at], l[at+1 : end : end], l[end:], true
			}
		}
	}
	name, rest, ok = l.field()
	if ok {
		value, rest, ok = rest.field()
	}
	return name, value, rest, ok
}

func (l Labels) field() (field []byte, rest Labels, ok bool) {
	size, n := binary.Uvarint(l)
	if n <= 0 || size > uint64(len(l)-n) {
		return nil, nil, false
	}
	end := n + int(size)
	return l[n:end:end], l[end:], true
}

// All yields the pairs in order, without copying them.
func (l Labels) All() iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		name, value, rest, ok := l.Next()
		for ok && yield(name, value) {
			name, value, rest, ok = rest.Next()
		}
	}
}

// Get returns the value of a label without copying it, or nil.
func (l Labels) Get(name string) []byte {
	for n, v := range l.All() {
		if string(n) == name {
			return v
		}
	}
	return nil
}

// WithoutHalf returns l without its HalfLabel, if it has one. It does not copy.
func (l Labels) WithoutHalf() Labels {
	for rest := l; ; {
		name, _, next, ok := rest.Next()
		if !ok || string(name) == HalfLabel {
			return l[:len(l)-len(rest)]
		}
		rest = next
	}
}

// Compare orders label sets as Prometheus does.
func (l Labels) Compare(other Labels) int {
	// Neighbours in a sorted list share most of their labels, which are passed over eight bytes at a time.
	same := 0
	for same+8 <= min(len(l), len(other)) && binary.LittleEndian.Uint64(l[same:]) == binary.LittleEndian.Uint64(other[same:]) {
		same += 8
	}
	start := 0
	for next := 0; next < same && l[next] < 0x80; {
		start = next
		value := next + 1 + int(l[next])
		if value >= same || l[value] >= 0x80 {
			break
		}
		next = value + 1 + int(l[value])
	}
	l, other = l[start:], other[start:]
	for {
		name, value, rest, ok := l.Next()
		otherName, otherValue, otherRest, otherOK := other.Next()
		if !ok || !otherOK {
			return len(l) - len(other)
		}
		if c := bytes.Compare(name, otherName); c != 0 {
			return c
		}
		if c := bytes.Compare(value, otherValue); c != 0 {
			return c
		}
		l, other = rest, otherRest
	}
}

// Valid reports whether l is in the canonical encoding.
func (l Labels) Valid() bool {
	var last []byte
	// Every replica checks every new series. This loop takes the labels that are short, without the cost of Next.
	for len(l) > 1 && l[0]-1 < 0x7f {
		valueAt := 2 + int(l[0])
		if valueAt > len(l) || l[valueAt-1]-1 >= 0x7f || valueAt+int(l[valueAt-1]) > len(l) {
			break
		}
		name := l[1 : valueAt-1]
		if len(last) > 0 && last[0] >= name[0] && bytes.Compare(last, name) >= 0 {
			return false
		}
		last, l = name, l[valueAt+int(l[valueAt-1]):]
	}
	for len(l) > 0 {
		name, value, rest, ok := l.Next()
		if !ok || len(value) == 0 || bytes.Compare(last, name) >= 0 || len(l)-len(rest) != fieldSize(name)+fieldSize(value) {
			return false
		}
		last, l = name, rest
	}
	return true
}

func fieldSize(field []byte) int {
	var prefix [binary.MaxVarintLen64]byte
	return len(codec.AppendCount(prefix[:0], len(field))) + len(field)
}

// Prometheus returns a copy of l as Prometheus's libraries take it.
func (l Labels) Prometheus() labels.Labels {
	b := labels.NewScratchBuilder(16)
	text := string(l)
	for rest := l; ; {
		name, afterName, ok := rest.field()
		value, afterValue, ok2 := afterName.field()
		if !ok || !ok2 {
			return b.Labels()
		}
		nameEnd := len(l) - len(afterName)
		valueEnd := len(l) - len(afterValue)
		b.Add(text[nameEnd-len(name):nameEnd], text[valueEnd-len(value):valueEnd])
		rest = afterValue
	}
}

// String formats l as {name="value", ...}.
func (l Labels) String() string { return l.Prometheus().String() }
