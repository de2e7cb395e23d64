package model

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/codec/simd"
)

// Histogram is one native histogram measurement. Only the two ends of the system
// look inside Data, with AppendHistogram and DecodeHistogram. Between the intake and
// a shard's reader, Data may be a tally of deltas instead: see package tally.
type Histogram struct {
	T    int64
	Data []byte
}

const histogramVersion = 1

// AppendHistogram appends the lossless encoding of h.
func AppendHistogram(dst []byte, h *histogram.FloatHistogram) []byte {
	dst = append(dst, histogramVersion, byte(h.CounterResetHint))
	dst = binary.AppendVarint(dst, int64(h.Schema))
	for _, v := range [...]float64{h.ZeroThreshold, h.ZeroCount, h.Count, h.Sum} {
		dst = appendNumber(dst, v)
	}
	dst = appendNumbers(appendSpans(dst, h.PositiveSpans), h.PositiveBuckets)
	dst = appendNumbers(appendSpans(dst, h.NegativeSpans), h.NegativeBuckets)
	return appendNumbers(dst, h.CustomValues)
}

// DecodeHistogram overwrites into, reusing its spans and buckets. The spans are tidy, even if an earlier release stored others.
func DecodeHistogram(data []byte, into *histogram.FloatHistogram) error {
	r := codec.NewReader(data)
	r.Version(histogramVersion)
	into.CounterResetHint = histogram.CounterResetHint(r.Byte())
	into.Schema = int32(r.Varint())
	into.ZeroThreshold = readNumber(r)
	// Release 0.1.0 stored a threshold of NaN, with which Prometheus's arithmetic never returns.
	if math.IsNaN(into.ZeroThreshold) {
		into.ZeroThreshold = 0
	}
	into.ZeroCount = readNumber(r)
	into.Count = readNumber(r)
	into.Sum = readNumber(r)
	into.PositiveSpans = readSpans(r, into.PositiveSpans)
	into.PositiveBuckets = readNumbers(r, into.PositiveBuckets)
	into.NegativeSpans = readSpans(r, into.NegativeSpans)
	into.NegativeBuckets = readNumbers(r, into.NegativeBuckets)
	into.CustomValues = readBounds(r, into.CustomValues)
	TidySpans(into)
	return r.Finish()
}

// readBounds returns the known custom bounds if they are the same. Prometheus's copies of a histogram share that slice,
// so it is never overwritten.
func readBounds(r *codec.Reader, known []float64) []float64 {
	if len(known) == 0 {
		return readNumbers(r, nil)
	}
	ahead := *r
	isSame := ahead.Count(1) == len(known)
	for i := 0; isSame && i < len(known); i++ {
		isSame = math.Float64bits(readNumber(&ahead)) == math.Float64bits(known[i])
	}
	if !isSame {
		return readNumbers(r, nil)
	}
	*r = ahead
	return known
}

// IsStaleHistogram reports whether an encoded histogram is a stale marker.
func IsStaleHistogram(data []byte) bool { return value.IsStaleNaN(HistogramSum(data)) }

// HistogramSum returns the sum of the observations in an encoded histogram.
func HistogramSum(data []byte) float64 {
	r := codec.NewReader(data)
	r.Version(histogramVersion)
	r.Byte()
	r.Varint()
	// The sum follows the zero bucket's threshold and count, and the count of all buckets.
	for range 3 {
		readNumber(r)
	}
	return readNumber(r)
}

// appendNumber writes a whole number n as the varint n+1, and anything else as 0 and its bits.
func appendNumber(dst []byte, v float64) []byte {
	if v < 1<<53 && !math.Signbit(v) && v == math.Trunc(v) {
		return binary.AppendUvarint(dst, uint64(v)+1)
	}
	return codec.AppendFloat(append(dst, 0), v)
}

func readNumber(r *codec.Reader) float64 {
	if n := r.Uvarint(); n > 0 {
		return float64(n - 1)
	}
	return r.Float()
}

func appendNumbers(dst []byte, vs []float64) []byte {
	dst = codec.AppendCount(dst, len(vs))
	for _, v := range vs {
		dst = appendNumber(dst, v)
	}
	return dst
}

// readNumbers is readNumber for a list. Queries spend much of their time here, so it takes the usual counts many at once.
func readNumbers(r *codec.Reader, vs []float64) []float64 {
	n := r.Count(1)
	vs = slices.Grow(vs[:0], n)[:n]
	for i := 0; i < n; i++ {
		ahead := *r
		read, bytes := simd.Best().Counts(vs[i:], ahead.Rest())
		r.Take(bytes)
		if i += read; i < n {
			vs[i] = readNumber(r)
		}
	}
	return vs
}

func appendSpans(dst []byte, spans []histogram.Span) []byte {
	dst = codec.AppendCount(dst, len(spans))
	for _, s := range spans {
		dst = binary.AppendUvarint(binary.AppendVarint(dst, int64(s.Offset)), uint64(s.Length))
	}
	return dst
}

func readSpans(r *codec.Reader, spans []histogram.Span) []histogram.Span {
	n := r.Count(2)
	spans = slices.Grow(spans[:0], n)
	for range n {
		spans = append(spans, histogram.Span{Offset: int32(r.Varint()), Length: uint32(r.Uvarint())})
	}
	return spans
}

// HistogramCount returns the number of observations in an encoded histogram.
func HistogramCount(data []byte) float64 {
	r := codec.NewReader(data)
	r.Version(histogramVersion)
	r.Byte()
	r.Varint()
	// It follows the zero bucket's threshold and count.
	readNumber(r)
	readNumber(r)
	return readNumber(r)
}

// HistogramSchema returns the schema of an encoded histogram.
func HistogramSchema(data []byte) int32 {
	r := codec.NewReader(data)
	r.Version(histogramVersion)
	r.Byte()
	return int32(r.Varint())
}
