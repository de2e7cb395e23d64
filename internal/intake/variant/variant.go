// Package variant keeps each series to one writer.
//
// Naming a series drops some of what a sender has said: how a name was spelled, a library's version, a process's ID. So
// two streams can get one name, and their counters would interleave. To label them apart is no remedy, because they may
// be two reporters of one thing, or a process and its successor, and sums would then double. So one of them is refused.
//
// A decoder hashes what it drops into a [Variant], which travels to the partition's leader and is not logged. The leader
// keeps each series' last variant, and a [Judge] follows the few series whose variant has changed. Invariants:
//   - No series is renamed or split.
//   - Writers that take turns are mixed for three switches. Then all but one are refused, and answers warn.
//   - A variant that is new to a series takes it over, as after a restart. One that comes back once does too.
//
// All of this is soft state. A new leader lets three more switches pass, which the warning already covers.
package variant

import (
	"encoding/binary"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
)

// A Kind says what shows that two variants are not one thing which is reported twice.
type Kind uint32

// The kinds of series.
const (
	// Nothing in a Gauge's values tells.
	Gauge Kind = iota + 1
	// A Counter falls.
	Counter
	// An Untyped series is taken for one counter only while it rises.
	Untyped

	kindBits = 2
)

// A Part is one of the things that naming can drop.
type Part int

// The parts of a variant.
const (
	// Name is a metric's name as it was sent, its type and unit, and the spelling of its labels' names.
	Name Part = iota
	// Scope is OTLP's, without its version.
	Scope
	// Version is a scope's.
	Version
	// Resource is the attributes of an OTLP resource that are no labels.
	Resource
	// Bucket is InfluxDB's.
	Bucket

	numParts
)

// Parts has a hash of each Part, or any other number that stands for it.
type Parts [numParts]uint64

// A Variant stands for what naming has dropped of a stream. It is 0 if the format drops nothing, and for deltas, which add up.
//
// Its low half is its ID: a Kind, and a hash of all parts. The high half has a few bits of each part, for error messages.
type Variant uint64

const hintBits = 6

// New returns the variant of a stream.
func New(kind Kind, parts *Parts) Variant {
	const odd = 0x9e3779b97f4a7c15
	var all, hints uint64
	for _, part := range parts {
		mixed := (part ^ part>>32) * odd
		all = (all ^ all>>32 + mixed) * odd
		hints = hints<<hintBits | mixed>>(64-hintBits)
	}
	return Variant(hints<<32 | all>>(32+kindBits)<<kindBits | uint64(kind))
}

// ID is what a leader keeps for each series.
func (v Variant) ID() uint32 { return uint32(v) }

func (v Variant) kind() Kind { return Kind(v & (1<<kindBits - 1)) }

// Differences returns the parts in which two variants are known to differ. It misses one part in 64.
func Differences(a, b Variant) (parts []Part) {
	if (a.kind() == Untyped) != (b.kind() == Untyped) {
		return []Part{Name} // They are of two formats, whose other parts cannot be compared.
	}
	for p := range numParts {
		if (a^b)>>(32+hintBits*(numParts-1-p))&(1<<hintBits-1) != 0 {
			parts = append(parts, p)
		}
	}
	return parts
}

// Attach gives a decoded series its variant. That takes the place of the series' ID until it is hashed, so that the
// formats without variants carry no room for one.
func Attach(s *model.Series, v Variant) { s.ID.Lo = uint64(v) }

// Of returns what Attach has given a series.
func Of(s *model.Series) Variant { return Variant(s.ID.Lo) }

// A List has the variants of some series.
type List struct {
	// Series has one for each. It is that of the first point, if they differ.
	Series []Variant
	// Mixed has, by position, the series whose points differ: a variant for each float, and then for each histogram.
	Mixed map[int][]Variant
}

// What opens a series in an encoded List.
const (
	asBefore = iota
	single
	mixed
)

// Append encodes the variants of the series from start to end, but for those that are skipped.
func (l *List) Append(dst []byte, start, end int, skips func(i int) bool) []byte {
	var last Variant
	for i := start; i < end; i++ {
		if skips != nil && skips(i) {
			continue
		}
		switch v := l.Series[i]; {
		case len(l.Mixed) > 0 && l.Mixed[i] != nil:
			dst = append(dst, mixed)
			for _, v := range l.Mixed[i] {
				dst = binary.LittleEndian.AppendUint64(dst, uint64(v))
			}
		case v == last:
			dst = append(dst, asBefore)
		default:
			dst, last = binary.LittleEndian.AppendUint64(append(dst, single), uint64(v)), v
		}
	}
	return dst
}

// Decode replaces l by what Append has written for a batch.
func (l *List) Decode(data []byte, batch []model.Series) error {
	l.Series, l.Mixed = slices.Grow(l.Series[:0], len(batch))[:len(batch)], nil
	r := codec.NewReader(data)
	var last Variant
	for i := range batch {
		switch form := r.Byte(); form {
		case asBefore:
			l.Series[i] = last
		case single:
			last = Variant(r.Uint64())
			l.Series[i] = last
		case mixed:
			each := make([]Variant, max(1, len(batch[i].Points)+len(batch[i].Histograms)))
			for n := range each {
				each[n] = Variant(r.Uint64())
			}
			l.SetMixed(i, each)
		default:
			r.Fail("unknown form %d of a variant", form)
		}
	}
	return r.Finish()
}

// SetMixed gives each point of a series its own variant.
func (l *List) SetMixed(i int, each []Variant) {
	if l.Mixed == nil {
		l.Mixed = map[int][]Variant{}
	}
	l.Series[i], l.Mixed[i] = each[0], each
}
