// Package variant keeps the writers of a series apart.
//
// Naming a series drops some of what a sender has said: how a name was spelled, a library's version, a process's ID. So
// two streams can get one name, and their counters would interleave. A visible label is no remedy, because they may be
// two reporters of one thing, or a process and its successor, and sums would then double. So a suspected second writer
// gets a half of the series, as one server of an HA pair has. Queries read one half at a time, and say that they do.
//
// A decoder hashes what it drops into a [Variant], which travels to the partition's leader and is not logged. The leader
// keeps each series' last variant, and a [Judge] follows the few series whose variant has changed. Invariants:
//   - A verdict only says where a point is stored. So a wrong one loses nothing, and doubles no sum.
//   - A millisecond belongs to the half that had it first, whose shard then refuses a second value as usual.
//   - A variant that is new to a series takes it over, as after a restart.
//   - Two processes with one variant are two writers, once the one that started first writes after the other has.
//   - One that returns, and is not reporting the same counter, goes apart until the two have not differed for five minutes,
//     or for longer if their turns are.
//
// All of this is soft state. A new leader takes a live half for its predecessor's verdict.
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
	// HostTags are the keys that a series has from its Datadog host, where that host's series are stored with its tags.
	HostTags

	numParts
)

// Parts has a hash of each Part, or any other number that stands for it.
type Parts [numParts]uint64

// A Variant stands for what naming has dropped of a stream. It is 0 if the format drops nothing, and for deltas, which add up.
//
// Its ID is in its low half: a Kind, and a hash of all parts. The high half has a few bits of each part, for error messages.
type Variant uint64

const hintBits = 5

// New returns the variant of a stream.
func New(kind Kind, parts *Parts) Variant {
	const odd = 0x9e3779b97f4a7c15
	all, hints := uint64(0), uint64(1) // That bit tells a whole variant from an ID.
	for _, part := range parts {
		mixed := (part ^ part>>32) * odd
		all = (all ^ all>>32 + mixed) * odd
		hints = hints<<hintBits | mixed>>(64-hintBits)
	}
	return Variant(hints<<32 | all>>(32+kindBits)<<kindBits | uint64(kind))
}

// idBits leaves room for a start in what a leader keeps for each series.
const idBits = 22

// ID tells one writer of a series from another.
func (v Variant) ID() uint32 { return uint32(v) & (1<<idBits - 1) }

// ofLife returns a variant of its own for one of two processes that differ in nothing but their starts.
func (v Variant) ofLife(start int64) Variant {
	return v&^wasApart ^ Variant((hashOfStart(start)>>(32-idBits+kindBits)|1)<<kindBits)
}

func hashOfStart(start int64) uint32 { return uint32(uint64(start) * 0x9e3779b97f4a7c15 >> 32) }

// Kind is 0 for no variant.
func (v Variant) Kind() Kind { return Kind(v & (1<<kindBits - 1)) }

// Differences returns the parts in which two variants are known to differ. It misses one part in 32.
func Differences(a, b Variant) (parts []Part) {
	if a>>32 == 0 || b>>32 == 0 {
		return nil // Only its ID is known.
	}
	if (a.Kind() == Untyped) != (b.Kind() == Untyped) {
		return []Part{Name} // They are of two formats, whose other parts cannot be compared.
	}
	for p := range numParts {
		if (a^b)>>(32+hintBits*(numParts-1-p))&(1<<hintBits-1) != 0 {
			parts = append(parts, p)
		}
	}
	return parts
}

func differOnlyIn(part Part, a, b Variant) bool {
	return !slices.ContainsFunc(Differences(a, b), func(other Part) bool { return other != part })
}

// A Stream is one life of a variant.
type Stream struct {
	Variant
	// Start is when the sender says that it began to measure, OwnTime, or 0.
	Start int64
}

// Kept is what a leader keeps for a series that has one writer: its ID, and a hash of its start. Some senders move their
// start with each point, and must not seem to change each time. So a gauge's start counts only once it is a while before the points.
func (v Stream) Kept(s *model.Series) uint32 {
	const settledAfter = 2 * 60 * 1000
	var at int64
	switch {
	case v.Start <= 0 || v.Kind() == 0:
		return v.ID()
	case len(s.Points) > 0:
		at = s.Points[0].T
	case len(s.Histograms) > 0:
		at = s.Histograms[0].T
	}
	if at-v.Start < settledAfter && v.Kind() != Counter {
		return v.ID()
	}
	return v.ID() | hashOfStart(v.Start)>>idBits<<idBits
}

// wasApart is set in the variant of a writer that has a half in the partition which its series has moved out of.
const wasApart Variant = 1 << 63

// AsSecondWriter returns what the stream is called if it has been stored apart, the likelier first. A leader that is sent one
// of these keeps it apart, though its own shard has no such half yet.
func (v Stream) AsSecondWriter() []Stream {
	plain := Stream{v.Variant | wasApart, v.Start}
	if v.Start <= 0 {
		return []Stream{plain}
	}
	return []Stream{{Variant: v.ofLife(v.Start) | wasApart}, plain}
}

// HalfOf returns the ID of the half in which a series keeps the writer's points apart.
func (v Variant) HalfOf(series model.SeriesID) model.SeriesID {
	return series.OfRival(series.RivalOf(v.ID()))
}

// OwnTime is the Start of a point that begins at its own time. OTLP marks a restart so, but some senders do it always.
const OwnTime = -1

// Attach gives a decoded series its stream. That takes the place of the series' ID until it is hashed, so that the
// formats without variants carry no room for one.
func Attach(s *model.Series, v Stream) { s.ID.Lo, s.ID.Hi = uint64(v.Variant), uint64(v.Start) }

// Of returns what Attach has given a series.
func Of(s *model.Series) Stream { return Stream{Variant(s.ID.Lo), int64(s.ID.Hi)} }

func (v Stream) append(dst []byte) []byte {
	return binary.AppendVarint(binary.LittleEndian.AppendUint64(dst, uint64(v.Variant)), v.Start)
}

func readStream(r *codec.Reader) Stream { return Stream{Variant(r.Uint64()), r.Varint()} }

// A List has the streams of some series.
type List struct {
	// Series has one for each. Its ID is Several if the series' points differ.
	Series []Stream
	// Mixed has, by position, the series whose points differ: a variant for each float, and then for each histogram.
	Mixed map[int][]Stream
}

// Append encodes the variants of the series from start to end. Neighbours mostly have the same one, so it writes runs.
func (l *List) Append(dst []byte, start, end int) []byte {
	for start < end {
		if each := l.Mixed[start]; each != nil {
			dst = append(dst, 0)
			for _, v := range each {
				dst = v.append(dst)
			}
			start++
			continue
		}
		rest, n := l.Series[start:end], 1
		for n < len(rest) && rest[n] == rest[0] {
			n++
		}
		dst = rest[0].append(codec.AppendCount(dst, n))
		start += n
	}
	return dst
}

// Decode replaces l by what Append has written for a batch.
func (l *List) Decode(data []byte, batch []model.Series) error {
	l.Series, l.Mixed = slices.Grow(l.Series[:0], len(batch))[:len(batch)], nil
	r := codec.NewReader(data)
	for i := 0; i < len(batch) && r.Err() == nil; {
		switch n := r.Uvarint(); {
		case n == 0:
			each := make([]Stream, len(batch[i].Points)+len(batch[i].Histograms))
			for n := range each {
				each[n] = readStream(r)
			}
			l.SetMixed(i, each)
			i++
		case n > uint64(len(batch)-i):
			r.Fail("%d variants for %d series", n, len(batch)-i)
		default:
			v, run := readStream(r), l.Series[i:i+int(n)]
			for n := range run {
				run[n] = v
			}
			i += len(run)
		}
	}
	return r.Finish()
}

// SetMixed gives each point of a series its own variant.
func (l *List) SetMixed(i int, each []Stream) {
	if l.Mixed == nil {
		l.Mixed = map[int][]Stream{}
	}
	l.Series[i], l.Mixed[i] = Stream{Variant: Variant(Several)}, each
}
