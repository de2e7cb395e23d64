// Package tally keeps the deltas that one series has been sent for one millisecond.
//
// The simple design adds each delta to the stored number. But a write may be stored any number of times, and a sum
// cannot tell a retry from another sender's delta. So the point is stored as a tally: the set of its deltas, each with
// the exact times that it was sent with. Two tallies of one millisecond are joined, and only a reader adds them up.
//
// A tally takes the place of a histogram's bytes in a batch, a head and a chunk. docs/formats/batch.md has the layout.
//
// Invariants:
//   - Joining a delta that is there already changes no sum, so a retry never counts twice.
//   - Joining is associative. So a delta that counts once goes on counting, however files and blocks are merged.
package tally

import (
	"bytes"
	"context"
	"encoding/binary"
	"iter"
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
)

const (
	// marker is a tally's first byte. No histogram has that version.
	marker = 128
	// FullBytes is the size from which a tally takes no more deltas. That is about 20,000 numbers.
	FullBytes = 256 << 10
)

// A delta is encoded as a uvarint header and a body. The header has the body's length above these bits.
const (
	repeatedBit = 0b001
	kindMask    = 0b110
	lengthShift = 3
)

// The kinds of delta. A body is the value, and then the Origin unless the value changes no sum.
const (
	wholeNumber = iota << 1
	otherNumber
	nativeHistogram
)

// An Origin tells a delta from an equal one of another stream. A retry has the same.
type Origin struct {
	// Start and Time are in Unix nanoseconds. Start is 0 if the sender gave none.
	Start, Time uint64
	// Copy counts the deltas before it in its request that have the same series, times and value.
	// For a part of a classic histogram, it counts from a hash of the whole, which is at least LeastHash.
	Copy uint64
}

// LeastHash is more than a tally has room for deltas. So a Copy shows whether it counts from a hash.
const LeastHash = 1 << 20

func (o Origin) append(dst []byte) []byte {
	// The interval is shorter than the start time, and nearly the same from one point to the next.
	var interval uint64
	if o.Start != 0 {
		interval = o.Time - o.Start + 1
	}
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(dst, o.Copy), interval), o.Time%1e6)
}

// Is reports whether the bytes of a model.Histogram are a tally.
func Is(data []byte) bool { return len(data) > 0 && data[0] == marker }

// AppendNumber appends the tally of one number.
func AppendNumber(dst []byte, v float64, o Origin) []byte {
	body, kind := make([]byte, 0, 4*binary.MaxVarintLen64), byte(otherNumber)
	if v < 1<<53 && !math.Signbit(v) && v == math.Trunc(v) {
		body, kind = binary.AppendUvarint(body, uint64(v)), wholeNumber
	} else {
		body = codec.AppendFloat(body, v)
	}
	return appendTally(dst, delta{bits: kind, body: body}, o)
}

// AppendHistogram appends the tally of one histogram, which model.AppendHistogram has encoded.
func AppendHistogram(dst, h []byte, o Origin) []byte {
	return appendTally(dst, delta{bits: nativeHistogram, body: codec.AppendBytes(nil, h)}, o)
}

func appendTally(dst []byte, d delta, o Origin) []byte {
	if d.changesSum() {
		d.body = o.append(d.body)
	}
	return d.append(append(dst, marker))
}

// A delta is one member of a tally. Two are the same if they have the same kind and body.
type delta struct {
	bits byte
	body []byte
}

type identity struct {
	kind byte
	body string
}

func (d delta) identity() identity { return identity{d.bits & kindMask, string(d.body)} }

func (d delta) append(dst []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(d.body))<<lengthShift|uint64(d.bits)), d.body...)
}

func (d delta) isHistogram() bool { return d.bits&kindMask == nativeHistogram }

func (d delta) histogram() []byte { return codec.NewReader(d.body).Bytes() }

func (d delta) number() float64 {
	if d.bits&kindMask == wholeNumber {
		n, _ := binary.Uvarint(d.body)
		return float64(n)
	}
	return codec.NewReader(d.body).Float()
}

func (d delta) isStale() bool {
	if d.isHistogram() {
		return model.IsStaleHistogram(d.histogram())
	}
	return value.IsStaleNaN(d.number())
}

func (d delta) changesSum() bool {
	if d.isHistogram() {
		return model.HistogramCount(d.histogram()) != 0 && !d.isStale()
	}
	return d.number() != 0 && !d.isStale()
}

// cut takes the first delta off some encoded ones.
func cut(encoded []byte) (d delta, rest []byte, ok bool) {
	header, n := binary.Uvarint(encoded)
	if n <= 0 || header>>lengthShift > uint64(len(encoded)-n) {
		return delta{}, nil, false
	}
	end := n + int(header>>lengthShift)
	return delta{byte(header) & (kindMask | repeatedBit), encoded[n:end]}, encoded[end:], true
}

func deltas(tally []byte) iter.Seq[delta] {
	return func(yield func(delta) bool) {
		d, rest, ok := cut(tally[1:])
		for ok && yield(d) {
			d, rest, ok = cut(rest)
		}
	}
}

// Check returns an error unless a tally that has come from outside can be added up. It has valid judge each histogram.
func Check(tally []byte, valid func(*histogram.FloatHistogram) error) error {
	if len(tally) < 2 || !bytes.Equal(Join([][]byte{tally}), tally) {
		return codec.ErrMalformed
	}
	var h histogram.FloatHistogram
	for d := range deltas(tally) {
		if !d.isHistogram() {
			continue
		}
		if err := model.DecodeHistogram(d.histogram(), &h); err != nil {
			return err
		}
		if err := valid(&h); err != nil {
			return err
		}
		// OTLP has none of these, and they could not be added to the others.
		if h.UsesCustomBuckets() {
			return codec.ErrMalformed
		}
	}
	return nil
}

// Join returns the union of some tallies, which are in the order of the log. It marks the deltas that came again.
func Join(tallies [][]byte) []byte {
	joined := []byte{marker}
	offsets := map[identity]int{}
	for _, tally := range tallies {
		for d := range deltas(tally) {
			if offset, known := offsets[d.identity()]; known {
				joined[offset] |= repeatedBit
			} else if len(joined) < FullBytes {
				offsets[d.identity()] = len(joined)
				joined = d.append(joined)
			}
		}
	}
	return joined
}

// Concat returns all the deltas of some tallies, for Find. Unlike Join it leaves none out.
func Concat(tallies [][]byte) []byte {
	all := []byte{marker}
	for _, tally := range tallies {
		all = append(all, tally[1:]...)
	}
	return all
}

// leading returns the delta that decides whether a tally is a number or a histogram. That is its first, except that a
// stream which has ended does not end a series to which another still adds.
func leading(tally []byte) delta {
	for d := range deltas(tally) {
		if !d.isStale() {
			return d
		}
	}
	first, _, _ := cut(tally[1:])
	return first
}

// IsNumber reports whether the bytes of a model.Histogram are a tally whose sum is a number.
func IsNumber(data []byte) bool { return Is(data) && !leading(data).isHistogram() }

// IsStale reports whether the bytes of a model.Histogram are a tally of nothing but stale markers.
func IsStale(data []byte) bool { return Is(data) && leading(data).isStale() }

// counted yields the deltas that make up a tally's sum.
func counted(tally []byte) iter.Seq[delta] {
	return func(yield func(delta) bool) {
		ofHistograms := leading(tally).isHistogram()
		for d := range deltas(tally) {
			if d.isHistogram() == ofHistograms && !d.isStale() && !yield(d) {
				return
			}
		}
	}
}

// Sum returns the point that a tally stands for: a histogram, or else a number. It asks the context before each
// costly step.
func Sum(ctx context.Context, tally []byte) (v float64, h []byte, _ error) {
	d, rest, _ := cut(tally[1:])
	alone := len(rest) == 0
	if !alone {
		d = leading(tally)
		alone = d.isStale()
	}
	switch {
	case alone && d.isHistogram():
		return 0, d.histogram(), nil
	case alone:
		return d.number(), nil, nil
	case d.isHistogram():
		h, err := sumHistograms(ctx, tally)
		return 0, h, err
	}
	return sumNumbers(tally), nil, nil
}

// sumNumbers counts a part of a classic histogram once if it was stored both without a hash, by cluster version 11, and with
// one. Join cannot tell that, since it would then depend on the order.
func sumNumbers(tally []byte) (sum float64) {
	var hasPlain, hasHashed bool
	for d := range counted(tally) {
		_, _, isHashed := d.withoutCopy()
		sum, hasPlain, hasHashed = sum+d.number(), hasPlain || (!isHashed && d.changesSum()), hasHashed || isHashed
	}
	if !hasPlain || !hasHashed {
		return sum
	}
	// surplus has by how many the hashed deltas of some value and times outnumber the plain ones.
	sum = 0
	surplus := map[identity]int{}
	for d := range counted(tally) {
		value, times, isHashed := d.withoutCopy()
		own, step := identity{d.bits & kindMask, string(value) + string(times)}, -1
		if isHashed {
			step = 1
		}
		if surplus[own] += step; surplus[own]*step > 0 {
			sum += d.number()
		}
	}
	return sum
}

// withoutCopy returns a number's body before and after its Origin.Copy, and whether that counts from a hash.
func (d delta) withoutCopy() (value, times []byte, isHashed bool) {
	size := 8
	if d.bits&kindMask == wholeNumber {
		_, size = binary.Uvarint(d.body)
	}
	size = max(0, min(size, len(d.body)))
	copies, n := binary.Uvarint(d.body[size:])
	return d.body[:size], d.body[size+max(0, n):], copies >= LeastHash
}

func sumHistograms(ctx context.Context, tally []byte) ([]byte, error) {
	const bucketsPerCheck = 4096
	unchecked := 0
	var sum *histogram.FloatHistogram
	var next histogram.FloatHistogram
	for d := range counted(tally) {
		if err := model.DecodeHistogram(d.histogram(), &next); err != nil {
			return nil, err
		}
		if sum == nil {
			sum = next.Copy()
		} else if err := model.AddHistogram(sum, &next); err != nil {
			return nil, err
		}
		if unchecked += 1 + model.BucketsOf(sum); unchecked >= bucketsPerCheck {
			if err := ctx.Err(); err != nil {
				return nil, err
			}
			unchecked = 0
		}
	}
	return model.AppendHistogram(nil, model.CompactHistogram(sum, 2)), nil
}

// KeepCounted returns a tally without the deltas that do not count behind an earlier one, or nil if none is left.
func KeepCounted(later, earlier []byte) (kept []byte) {
	counts := map[identity]bool{}
	for d := range counted(Join([][]byte{earlier, later})) {
		counts[d.identity()] = true
	}
	for d := range deltas(later) {
		if counts[d.identity()] {
			kept = d.append(kept)
		}
	}
	if kept == nil {
		return nil
	}
	return append([]byte{marker}, kept...)
}

// Find looks for the deltas that were sent in the tally that is stored. It reports whether all of them count, and
// whether any has come more than once. Zeros and stale markers are passed over, since nothing is lost with them.
func Find(sent, stored []byte) (allCount, repeated bool) {
	if _, rest, _ := cut(sent[1:]); len(rest) == 0 && bytes.Equal(sent, stored) {
		return true, false
	}
	missing := map[identity]bool{}
	for d := range deltas(sent) {
		if d.changesSum() {
			missing[d.identity()] = true
		}
	}
	for d := range counted(stored) {
		if missing[d.identity()] {
			delete(missing, d.identity())
			repeated = repeated || d.bits&repeatedBit != 0
		}
	}
	return len(missing) == 0, repeated
}
