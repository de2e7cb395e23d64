package decode

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/harborlight/tidemark/internal/model"
)

// Bin k of the Agent's sketch has the values nearest to sketchGamma^(k-sketchBias). Bin 0 has those below
// sketchZero, and bin -k the negative ones.
const (
	sketchGamma = 1 + 1.0/64
	sketchBias  = 1338
	sketchZero  = 1e-9
	// sketchSchema is the coarsest in which no two bins share a bucket.
	sketchSchema = 6
)

// DatadogSketches is the Decoder of the SketchPayload that Datadog's Agent sends. Each sketch becomes a delta of a
// native histogram.
func DatadogSketches(body []byte, b *Builder) error {
	s := datadogSketches{datadogSeries: datadogSeries{b: b}}
	return each(body, 1, s.read)
}

type datadogSketches struct {
	datadogSeries
	keys, counts       []uint64
	positive, negative []sketchBucket
}

type sketchBucket struct {
	index int32
	count float64
}

func (s *datadogSketches) read(message []byte) error {
	s.reset()
	f := fields{rest: message}
	for f.next() {
		switch f.tag {
		case 1<<3 | wireBytes:
			s.metric = f.bytes
		case 2<<3 | wireBytes:
			s.addLabel(hostLabel, f.bytes)
		case 3<<3 | wireBytes:
			f.fail("it is no sketch, or one in a retired format")
		case 4<<3 | wireBytes:
			s.addTag(f.bytes)
		default:
			f.skip(1, 2, 3, 4)
		}
	}
	if f.err != nil {
		return f.err
	}
	s.describe(model.TypeHistogram)
	return each(message, 7, s.readSketch)
}

func (s *datadogSketches) readSketch(message []byte) error {
	if len(message) > maxHistogramBytes {
		s.open(true)
		s.b.Drop("it has a sketch of %d bytes, and the limit is %d", len(message), maxHistogramBytes)
		return s.b.err
	}
	h := histogram.FloatHistogram{Schema: sketchSchema, ZeroThreshold: sketchZero, CounterResetHint: histogram.GaugeType}
	var seconds int64
	s.keys, s.counts = s.keys[:0], s.counts[:0]
	f := fields{rest: message}
	for f.next() {
		switch f.tag {
		case 1<<3 | wireVarint:
			seconds = int64(f.number)
		case 2<<3 | wireVarint:
			h.Count = float64(int64(f.number))
		case 6<<3 | wireFixed64:
			h.Sum = math.Float64frombits(f.number)
		case 7<<3 | wireVarint, 7<<3 | wireBytes:
			s.keys = f.appendVarints(s.keys)
		case 8<<3 | wireVarint, 8<<3 | wireBytes:
			s.counts = f.appendVarints(s.counts)
		default:
			f.skip(1, 2, 6, 7, 8)
		}
	}
	t, origin := datadogTime(float64(seconds))
	s.tagAsOf(t)
	s.open(true)
	if len(s.keys) != len(s.counts) {
		s.b.Drop("its sketch must have one count for each bin")
		return cmp.Or(f.err, s.b.err)
	}
	s.fill(&h)
	s.b.Histogram(t, &h)
	s.b.endDelta(s.setApart(t, origin))
	return cmp.Or(f.err, s.b.err)
}

// fill puts each bin into the bucket that its middle lies in. The Agent rounds the bins of sampled values, so they are
// scaled to add up to the count, as a quantile needs them to.
func (s *datadogSketches) fill(h *histogram.FloatHistogram) {
	var total float64
	for _, count := range s.counts {
		total += float64(count)
	}
	scale, bucketsPerBin := h.Count/max(total, 1), math.Log2(sketchGamma)*(1<<sketchSchema)
	s.positive, s.negative = s.positive[:0], s.negative[:0]
	for i, encoded := range s.keys {
		key := min(max(unzigzag(encoded), -math.MaxInt16), math.MaxInt16)
		bucket := sketchBucket{int32(math.Ceil(float64(max(key, -key)-sketchBias) * bucketsPerBin)), float64(s.counts[i]) * scale}
		switch {
		case key > 0:
			s.positive = append(s.positive, bucket)
		case key < 0:
			s.negative = append(s.negative, bucket)
		default:
			h.ZeroCount += bucket.count
		}
	}
	h.PositiveSpans, h.PositiveBuckets = spansOf(s.positive)
	h.NegativeSpans, h.NegativeBuckets = spansOf(s.negative)
}

// spansOf adds up buckets of one index, since the Agent repeats a bin that has over 65,535 values.
func spansOf(buckets []sketchBucket) (spans []histogram.Span, counts []float64) {
	const longestEmptyRun = 2 // It takes less room than another span.
	slices.SortFunc(buckets, func(a, b sketchBucket) int { return cmp.Compare(a.index, b.index) })
	var next int32
	for _, bucket := range buckets {
		if len(spans) == 0 || bucket.index > next+longestEmptyRun {
			spans, next = append(spans, histogram.Span{Offset: bucket.index - next}), bucket.index
		}
		for ; next <= bucket.index; next++ {
			counts = append(counts, 0)
			spans[len(spans)-1].Length++
		}
		counts[len(counts)-1] += bucket.count
	}
	return spans, counts
}

// appendVarints appends the current field, which is a repeated one, packed or not.
func (f *fields) appendVarints(dst []uint64) []uint64 {
	if f.tag&7 == wireVarint {
		return append(dst, f.number)
	}
	for packed := f.bytes; len(packed) > 0; {
		v, n := binary.Uvarint(packed)
		if n <= 0 {
			f.fail("field %d is cut short", f.tag>>3)
			break
		}
		dst, packed = append(dst, v), packed[n:]
	}
	return dst
}
