package decode

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/prometheus/prometheus/prompb"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/tally"
)

// RemoteWrite1 is the Decoder of Prometheus remote write 1.0: prometheus.WriteRequest.
func RemoteWrite1(body []byte, b *Builder) error {
	f := fields{rest: body}
	for f.next() {
		switch f.tag {
		case 1<<3 | wireBytes:
			if b.rules.noShortcuts || !plainSeries1(f.bytes, b) {
				f.check(timeSeries1(f.bytes, b))
			}
		case 3<<3 | wireBytes:
			f.check(metadata1(f.bytes, b))
		case 4<<3 | wireBytes:
			return errors.New("the body looks like remote write 2.0, which needs Content-Type: application/x-protobuf;proto=io.prometheus.write.v2.Request")
		default:
			f.skip(1)
		}
	}
	return f.err
}

func metadata1(message []byte, b *Builder) error {
	var d model.Metadata
	f := fields{rest: message}
	for f.next() {
		switch f.tag {
		case 1<<3 | wireVarint:
			d.Type = model.MetricType(f.number)
		case 2<<3 | wireBytes:
			d.Metric = f.bytes
		case 4<<3 | wireBytes:
			d.Help = f.bytes
		case 5<<3 | wireBytes:
			d.Unit = f.bytes
		}
	}
	b.AddMetadata(d)
	return f.err
}

func timeSeries1(message []byte, b *Builder) error {
	f := fields{rest: message}
	for f.next() {
		switch f.tag {
		case 1<<3 | wireBytes:
			f.check(label1(f.bytes, b))
		case 2<<3 | wireBytes:
			f.check(sample(f.bytes, b))
		case 3<<3 | wireBytes:
			f.check(exemplar1(f.bytes, b))
		case 4<<3 | wireBytes:
			f.check(nativeHistogram(f.bytes, b))
		default:
			f.skip(1, 2, 4)
		}
	}
	b.End()
	return f.err
}

func label1(message []byte, b *Builder) error {
	// Nearly every label is a short name and then a short value.
	if n := len(message); n >= 4 && n < 0x80 && message[0] == 1<<3|wireBytes {
		if at := 2 + int(message[1]); at+2 <= n && message[at] == 2<<3|wireBytes && int(message[at+1]) == n-at-2 {
			b.Label(message[2:at], message[at+2:])
			return nil
		}
	}
	var name, value []byte
	f := fields{rest: message}
	for f.next() {
		switch f.tag {
		case 1<<3 | wireBytes:
			name = f.bytes
		case 2<<3 | wireBytes:
			value = f.bytes
		default:
			f.skip(1, 2)
		}
	}
	b.Label(name, value)
	return f.err
}

// sample reads a Sample of either version.
func sample(message []byte, b *Builder) error {
	if point, ok := plainSample(message); ok {
		b.Point(point.T, point.V)
		return nil
	}
	var t, bits uint64
	var restored []byte
	f := fields{rest: message}
	for f.next() {
		switch f.tag {
		case 1<<3 | wireFixed64:
			bits = f.number
		case 1<<3 | wireBytes:
			restored = f.bytes
			if !b.rules.Verbatim || !tally.Is(restored) {
				return errProtobuf
			}
		case 2<<3 | wireVarint:
			t = f.number
		default:
			f.skip(1, 2)
		}
	}
	if restored != nil {
		b.restoreTally(int64(t), restored)
	} else {
		b.Point(int64(t), math.Float64frombits(bits))
	}
	return f.err
}

// nativeHistogram reads a Histogram of either version.
func nativeHistogram(message []byte, b *Builder) error {
	if len(message) > maxHistogramBytes {
		b.Invalidate("it has a histogram of %d bytes, and the limit is %d", len(message), maxHistogramBytes)
		return nil
	}
	var sent prompb.Histogram
	if err := sent.Unmarshal(message); err != nil {
		return fmt.Errorf("%w: histogram: %w", errProtobuf, err)
	}
	if sent.IsFloatHistogram() || b.checkIntegers(sent.Timestamp, *sent.ToIntHistogram()) {
		b.Histogram(sent.Timestamp, sent.ToFloatHistogram())
	}
	return nil
}

// RemoteWrite2 is the Decoder of Prometheus remote write 2.0: io.prometheus.write.v2.Request.
func RemoteWrite2(body []byte, b *Builder) error {
	b.plainSymbols = b.plainSymbols[:0]
	// The symbols may come after the series that refer to them.
	f := fields{rest: body}
	for f.next() {
		switch f.tag {
		case 1<<3 | wireBytes:
			return errors.New("the body looks like remote write 1.0, but its Content-Type names 2.0")
		case 4<<3 | wireBytes:
			b.symbols = append(b.symbols, f.bytes)
			b.plainSymbols = append(b.plainSymbols, !b.rules.noShortcuts && b.rules.hasPlainLength(f.bytes) && ascii(f.bytes))
			if !b.fits(0) {
				return b.err
			}
		case 5<<3 | wireBytes:
		default:
			f.skip(4, 5)
		}
	}
	if f.err != nil {
		return f.err
	}
	for f.rest = body; f.next(); {
		if f.tag == 5<<3|wireBytes {
			taken, err := plainSeries2(f.bytes, b)
			if !taken {
				err = timeSeries2(f.bytes, b)
			}
			f.check(err)
		}
	}
	return f.err
}

func timeSeries2(message []byte, b *Builder) error {
	var refs references
	var metadata []byte
	f := fields{rest: message}
	for f.next() {
		switch f.tag {
		case 1<<3 | wireVarint:
			refs.add(f.number, b)
		case 1<<3 | wireBytes:
			for packed := f.bytes; len(packed) > 0; {
				ref, n := binary.Uvarint(packed)
				if n <= 0 {
					f.fail("bad label reference")
					break
				}
				refs.add(ref, b)
				packed = packed[n:]
			}
		case 2<<3 | wireBytes:
			f.check(sample(f.bytes, b))
		case 3<<3 | wireBytes:
			f.check(nativeHistogram(f.bytes, b))
		case 4<<3 | wireBytes:
			f.check(exemplar2(f.bytes, b))
		case 5<<3 | wireBytes:
			metadata = f.bytes
		default:
			f.skip(1, 2, 3)
		}
	}
	switch {
	case refs.dangling:
		b.Drop("a label reference is beyond the request's %d symbols", len(b.symbols))
	case refs.count%2 != 0:
		b.Drop("it has an odd number of label references")
	default:
		f.check(metadata2(metadata, b.open.metric(), b))
		b.End()
	}
	return f.err
}

// metadata2 describes the family of the open series. A reference beyond the symbols counts as no text.
func metadata2(message, metric []byte, b *Builder) error {
	if len(message) == 0 {
		return nil
	}
	d := model.Metadata{Metric: metric}
	f := fields{rest: message}
	for f.next() {
		switch known := f.number < uint64(len(b.symbols)); {
		case f.tag == 1<<3|wireVarint:
			d.Type = model.MetricType(f.number)
		case f.tag == 3<<3|wireVarint && known:
			d.Help = b.symbols[f.number]
		case f.tag == 4<<3|wireVarint && known:
			d.Unit = b.symbols[f.number]
		}
	}
	if native := len(b.histograms) > b.open.histograms; !native {
		d.Metric = family(d.Metric, d.Type)
	}
	b.AddMetadata(d)
	return f.err
}

// metric returns the series' name, or nil.
func (s *pendingSeries) metric() []byte {
	for _, p := range s.pairs {
		if string(p.name) == model.MetricName {
			return p.value
		}
	}
	return nil
}

// family gives the name of the metric that a series of floats is part of.
func family(name []byte, t model.MetricType) []byte {
	if t == model.TypeHistogram || t == model.TypeGaugeHistogram || t == model.TypeSummary {
		for _, suffix := range [...]string{"_bucket", "_sum", "_count", "_gsum", "_gcount"} {
			if stem, ok := bytes.CutSuffix(name, []byte(suffix)); ok {
				return stem
			}
		}
	}
	return name
}

// references pairs up the symbols that one series refers to.
type references struct {
	count    int
	name     []byte
	dangling bool
}

func (r *references) add(ref uint64, b *Builder) {
	r.count++
	switch {
	case r.dangling || ref >= uint64(len(b.symbols)):
		r.dangling = true
	case r.count%2 == 1:
		r.name = b.symbols[ref]
	default:
		b.Label(r.name, b.symbols[ref])
	}
}
