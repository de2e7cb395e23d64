package decode

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"strconv"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/intake/variant"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/tally"
)

var temporalityLabel, deltaTemporality = []byte(model.TemporalityLabel), []byte(model.Delta)

// A pointLayout gives the numbers of the fields that all kinds of point have, each in a place of its own.
type pointLayout struct{ attributes, flags, exemplars uint64 }

// readPoint reads what all points have in common, and hands own every other field.
func (d *otlpDecoder) readPoint(message []byte, layout pointLayout, own func(f fields) error) error {
	const noRecordedValue = 1
	d.point.reset()
	d.t, d.stale, d.origin = 0, false, tally.Origin{}
	d.exemplars = d.exemplars[:0]
	f := fields{rest: message}
	for f.next() {
		switch f.tag {
		case 2<<3 | wireFixed64:
			d.origin.Start = f.number
		case 3<<3 | wireFixed64:
			d.origin.Time = f.number
			d.t = int64(f.number / 1e6)
		case layout.attributes<<3 | wireBytes:
			f.check(d.point.add(f.bytes, d.b))
		case layout.flags<<3 | wireVarint:
			d.stale = f.number&noRecordedValue != 0
		case layout.exemplars<<3 | wireBytes:
			f.check(d.noteExemplar(f.bytes))
		default:
			f.check(own(f))
		}
	}
	sortPairs(d.point.pairs)
	d.names.labels(&d.point)
	d.keepApart()
	d.setVariant(d.dropped.kind)
	return cmp.Or(f.err, d.b.err)
}

// open begins a series of the current point. It is false if the series is refused, and closed again.
func (d *otlpDecoder) open(suffix string) bool {
	d.suffixed = append(d.suffixed[:0], d.name...)
	if len(d.name) > 0 {
		d.suffixed = append(d.suffixed, suffix...)
	}
	d.b.Label(metricName, d.suffixed)
	if d.delta {
		d.b.Label(temporalityLabel, deltaTemporality)
	}
	d.point.spellOver(&d.resource, d.b)
	// If they are too many, all are passed on, so that the series is dropped and the work is counted.
	tooMany := len(d.scope.pairs) > d.b.mostLabels()
	for _, p := range d.scope.pairs {
		if tooMany || !(d.point.has(p.name) || d.resource.has(p.name)) {
			d.b.Label(p.name, p.value)
		}
	}
	why := d.whyRefused()
	if why != "" {
		d.b.Drop("%s", why)
	}
	return why == ""
}

// whyRefused is empty unless the current point, or something that it lies in, cannot be stored.
func (d *otlpDecoder) whyRefused() string {
	if len(d.refusal)+len(d.point.refusal)+len(d.scope.refusal)+len(d.resource.refusal) == 0 {
		return ""
	}
	return cmp.Or(d.refusal, d.point.refusal, d.scope.refusal, d.resource.refusal)
}

// float stores one value of the current point, with one more label if that is not nil.
func (d *otlpDecoder) float(suffix string, label []byte, bound, v float64) {
	if d.b.err != nil || d.plainFloat(suffix, label, bound, v) || !d.open(suffix) {
		return
	}
	if label != nil {
		d.bound = strconv.AppendFloat(d.bound[:0], bound, 'f', -1, 64)
		d.b.Label(label, d.bound)
		d.giveExemplars(bound)
	} else {
		d.giveExemplars(math.Inf(1))
	}
	if d.stale {
		v = math.Float64frombits(value.StaleNaN)
	}
	d.b.Point(d.t, v)
	d.end()
}

func (d *otlpDecoder) refuse(why string) {
	if d.open("") {
		d.b.Drop("%s", why)
	}
}

func (d *otlpDecoder) numberPoint(message []byte) error {
	var v float64
	var valued bool
	err := d.readPoint(message, pointLayout{attributes: 7, flags: 8, exemplars: 5}, func(f fields) error {
		switch f.tag {
		case 4<<3 | wireFixed64:
			v = math.Float64frombits(f.number)
			valued = true
		case 6<<3 | wireFixed64:
			v = float64(int64(f.number))
			valued = true
		}
		return nil
	})
	if valued || d.stale {
		d.float("", nil, 0, v)
	} else {
		d.refuse("its point has no value")
	}
	return err
}

// totals are the count and sum, which histograms and summaries keep in the same fields.
type totals struct {
	count  uint64
	sum    float64
	summed bool
}

func (t *totals) read(f fields) {
	switch f.tag {
	case 4<<3 | wireFixed64:
		t.count = f.number
	case 5<<3 | wireFixed64:
		t.sum = math.Float64frombits(f.number)
		t.summed = true
	}
}

// oversized refuses a histogram that would take too much memory to read.
func (d *otlpDecoder) oversized(message []byte) bool {
	if len(message) > maxHistogramBytes {
		d.point.reset()
		d.refuse(fmt.Sprintf("it has a histogram of %d bytes, and the limit is %d", len(message), maxHistogramBytes))
	}
	return len(message) > maxHistogramBytes
}

func (d *otlpDecoder) histogramPoint(message []byte) error {
	if d.oversized(message) {
		return d.b.err
	}
	var total totals
	d.counts = d.counts[:0]
	d.bounds = d.bounds[:0]
	err := d.readPoint(message, pointLayout{attributes: 9, flags: 10, exemplars: 8}, func(f fields) (err error) {
		total.read(f)
		switch f.tag >> 3 {
		case 6:
			d.counts, err = appendFixed(d.counts, f)
		case 7:
			d.bounds, err = appendFixed(d.bounds, f)
		}
		return err
	})
	if d.delta && !d.b.rules.HistogramsByNumber {
		d.origin.Copy = d.hashOfHistogram(total)
	}
	// OTLP demands one more count than bounds, but exporters leave out the last. As in Prometheus, each bound that has a
	// count gives a bucket, and the total gives the last.
	le, below := []byte("le"), 0.0
	for i, bits := range d.bounds {
		if bound := math.Float64frombits(bits); !math.IsInf(bound, 1) && (i < len(d.counts) || d.stale) {
			if i < len(d.counts) {
				below += float64(d.counts[i])
			}
			d.float("_bucket", le, bound, below)
		}
	}
	d.float("_bucket", le, math.Inf(1), float64(total.count))
	d.float("_count", nil, 0, float64(total.count))
	if total.summed || d.stale {
		d.float("_sum", nil, 0, total.sum)
	}
	return err
}

// hashOfHistogram keeps a bucket of one delta from passing for a retry of another's that has the same count.
// It is stored with each, and takes three bytes.
func (d *otlpDecoder) hashOfHistogram(total totals) uint64 {
	const odd, bits = 0x9e3779b97f4a7c15, 20
	hash := total.count
	for _, numbers := range [...][]uint64{{math.Float64bits(total.sum)}, d.counts, d.bounds, {0}} {
		for _, n := range numbers {
			hash = (hash^hash>>32)*odd + n
		}
	}
	return tally.LeastHash + (hash^hash>>32)*odd>>(64-bits)
}

// appendFixed appends a repeated 64-bit field, packed or not.
func appendFixed(dst []uint64, f fields) ([]uint64, error) {
	if f.tag&7 == wireFixed64 {
		return append(dst, f.number), nil
	}
	if f.tag&7 != wireBytes || len(f.bytes)%8 != 0 {
		return dst, errProtobuf
	}
	for packed := f.bytes; len(packed) > 0; packed = packed[8:] {
		dst = append(dst, binary.LittleEndian.Uint64(packed))
	}
	return dst, nil
}

func (d *otlpDecoder) summaryPoint(message []byte) error {
	var total totals
	err := d.readPoint(message, pointLayout{attributes: 7, flags: 8}, func(f fields) error {
		total.read(f)
		return nil
	})
	d.float("_count", nil, 0, float64(total.count))
	d.float("_sum", nil, 0, total.sum)
	d.setVariant(variant.Gauge) // Quantiles rise and fall.
	label := []byte("quantile")
	return cmp.Or(err, each(message, 6, func(quantile []byte) error {
		var q, v float64
		f := fields{rest: quantile}
		for f.next() {
			switch f.tag {
			case 1<<3 | wireFixed64:
				q = math.Float64frombits(f.number)
			case 2<<3 | wireFixed64:
				v = math.Float64frombits(f.number)
			}
		}
		d.float("", label, q, v)
		return f.err
	}))
}

func (d *otlpDecoder) exponentialPoint(message []byte) error {
	if d.oversized(message) {
		return d.b.err
	}
	var h histogram.Histogram
	var total totals
	err := d.readPoint(message, pointLayout{attributes: 1, flags: 10, exemplars: 11}, func(f fields) (err error) {
		total.read(f)
		switch f.tag {
		case 6<<3 | wireVarint:
			h.Schema = unzigzag(f.number)
		case 7<<3 | wireFixed64:
			h.ZeroCount = f.number
		case 8<<3 | wireBytes:
			h.PositiveSpans, h.PositiveBuckets, err = exponentialBuckets(f.bytes)
		case 9<<3 | wireBytes:
			h.NegativeSpans, h.NegativeBuckets, err = exponentialBuckets(f.bytes)
		case 14<<3 | wireFixed64:
			h.ZeroThreshold = math.Float64frombits(f.number)
		}
		return err
	})
	h.Count = total.count
	h.Sum = total.sum
	if d.delta {
		h.CounterResetHint = histogram.GaugeType // Its counts may fall without any reset.
	}
	if d.stale {
		h = histogram.Histogram{Sum: math.Float64frombits(value.StaleNaN)}
	}
	switch {
	case err != nil:
	case h.Schema < histogram.ExponentialSchemaMin || h.Schema > histogram.ExponentialSchemaMaxReserved:
		d.refuse("its exponential histogram has a scale below -4 or above 52")
	case d.open(""):
		if d.b.checkIntegers(d.t, h) {
			d.b.Histogram(d.t, model.CompactHistogram(h.ToFloat(nil), 2))
		}
		d.giveExemplars(math.Inf(1))
		d.end()
	}
	return err
}

// exponentialBuckets returns each count as its difference from the one before, as Prometheus keeps them.
func exponentialBuckets(message []byte) ([]histogram.Span, []int64, error) {
	var offset int32
	var counts []int64
	f := fields{rest: message}
	for f.next() {
		switch f.tag {
		case 1<<3 | wireVarint:
			offset = unzigzag(f.number)
		case 2<<3 | wireVarint:
			counts = append(counts, int64(f.number))
		case 2<<3 | wireBytes:
			for packed := f.bytes; len(packed) > 0; {
				count, n := binary.Uvarint(packed)
				if n <= 0 {
					return nil, nil, errProtobuf
				}
				counts = append(counts, int64(count))
				packed = packed[n:]
			}
		}
	}
	for i := len(counts) - 1; i > 0; i-- {
		counts[i] -= counts[i-1]
	}
	// OTLP numbers a bucket by its lower bound, and Prometheus by its upper one.
	return []histogram.Span{{Offset: offset + 1, Length: uint32(len(counts))}}, counts, f.err
}

func unzigzag(n uint64) int32 { return int32(uint32(n)>>1) ^ -int32(n&1) }
