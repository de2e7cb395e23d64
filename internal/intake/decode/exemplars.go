package decode

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
)

const (
	// maxExemplarBytes bounds an exemplar as it is sent, and its labels. OpenMetrics allows 128 characters.
	maxExemplarBytes = 1024
	// maxPointExemplars bounds those of one point in OTLP. SDKs send about one for each bucket.
	maxPointExemplars = 256
)

// Exemplar adds one to the open series, and may reorder its labels. One that is invalid is left out with a warning.
// An error would have senders count the request's points as lost, though all are stored.
func (b *Builder) Exemplar(t int64, v float64, labels []pair) {
	labels = slices.DeleteFunc(labels, func(p pair) bool { return len(p.value) == 0 })
	size := 0
	for _, p := range labels {
		size += len(p.name) + len(p.value)
		if size > maxExemplarBytes || len(p.name) == 0 || !utf8.Valid(p.name) || !utf8.Valid(p.value) {
			b.skippedExemplars++
			return
		}
	}
	b.tooOld = b.tooOld || t < b.rules.MinT
	b.exemplarTooNew = b.exemplarTooNew || t > b.rules.MaxT
	if t < b.rules.MinT || t > b.rules.MaxT || sortPairs(labels) >= 0 || !b.fits(size) {
		b.skippedExemplars++
		return
	}
	start := len(b.data)
	b.data = codec.Double(b.data, size+4*len(labels))
	for _, p := range labels {
		b.data = model.AppendLabel(b.data, p.name, p.value)
	}
	b.Exemplars = append(codec.Double(b.Exemplars, 1), model.Exemplar{Labels: slices.Clip(b.data[start:]), T: t, V: v})
}

// Warning returns what the sender of a request that succeeds should be told, if anything.
func (b *Builder) Warning() string {
	if b.skippedExemplars == 0 {
		return ""
	}
	return fmt.Sprintf("all points are stored, but not %d of the exemplars: each may have %d bytes, and needs valid labels "+
		"and a time that a point could have; a point may have %d", b.skippedExemplars, maxExemplarBytes, maxPointExemplars)
}

// keepExemplars tells the open series' exemplars whose they are, unless Rules.Filter drops that series.
func (b *Builder) keepExemplars(series model.Labels) {
	b.growLabels(len(series))
	start := len(b.labels)
	// This is the last moment to judge them, since an exemplar forgets which half of a pair it came with.
	if b.rules.Filter != nil && b.drops(b.asHalf(append(b.labels[start:], series...))) {
		b.Dropped.Exemplars += len(b.Exemplars) - b.open.exemplars
		b.Exemplars = b.Exemplars[:b.open.exemplars]
		return
	}
	for name, value := range series.All() {
		if string(name) != b.rules.ReplicaLabel {
			b.labels = model.AppendLabel(b.labels, name, value)
		}
	}
	for i := b.open.exemplars; i < len(b.Exemplars); i++ {
		b.Exemplars[i].Series = slices.Clip(b.labels[start:])
	}
}

// remoteWriteExemplar reads an Exemplar of either version. They differ only in the field of labels, which readLabels is
// given each time that it occurs.
func remoteWriteExemplar(message []byte, b *Builder, readLabels func(f fields, into []pair) ([]pair, error)) (err error) {
	if len(message) > maxExemplarBytes {
		b.skippedExemplars++
		return nil
	}
	var t, bits uint64
	b.exemplarPairs = b.exemplarPairs[:0]
	f := fields{rest: message}
	for f.next() {
		switch {
		case f.tag>>3 == 1:
			b.exemplarPairs, err = readLabels(f, b.exemplarPairs)
			f.check(err)
		case f.tag == 2<<3|wireFixed64:
			bits = f.number
		case f.tag == 3<<3|wireVarint:
			t = f.number
		}
	}
	b.Exemplar(int64(t), math.Float64frombits(bits), b.exemplarPairs)
	return f.err
}

func exemplar1(message []byte, b *Builder) error {
	return remoteWriteExemplar(message, b, func(f fields, into []pair) ([]pair, error) {
		if f.tag&7 != wireBytes {
			return into, errProtobuf
		}
		name, value, err := splitKeyValue(f.bytes)
		return append(into, pair{name, value}), err
	})
}

func exemplar2(message []byte, b *Builder) error {
	references := 0
	add := func(into []pair, reference uint64) []pair {
		var symbol []byte
		if reference < uint64(len(b.symbols)) {
			symbol = b.symbols[reference]
		} else {
			b.Invalidate("a label reference of its exemplar is beyond the request's %d symbols", len(b.symbols))
		}
		references++
		if references%2 == 1 {
			return append(into, pair{name: symbol})
		}
		into[len(into)-1].value = symbol
		return into
	}
	return remoteWriteExemplar(message, b, func(f fields, into []pair) ([]pair, error) {
		if f.tag&7 != wireBytes {
			return add(into, f.number), nil
		}
		for packed := f.bytes; len(packed) > 0; {
			reference, n := binary.Uvarint(packed)
			if n <= 0 {
				return into, errProtobuf
			}
			into = add(into, reference)
			packed = packed[n:]
		}
		return into, nil
	})
}

// An otlpExemplar is one of the current point's that has yet to be given to a series.
type otlpExemplar struct {
	t       int64
	v       float64
	message []byte
}

func (d *otlpDecoder) noteExemplar(message []byte) error {
	if len(message) > maxExemplarBytes || len(d.exemplars) == maxPointExemplars {
		d.b.skippedExemplars++
		return nil
	}
	e := otlpExemplar{message: message}
	f := fields{rest: message}
	for f.next() {
		switch f.tag {
		case 2<<3 | wireFixed64:
			e.t = int64(f.number / 1e6)
		case 3<<3 | wireFixed64:
			e.v = math.Float64frombits(f.number)
		case 6<<3 | wireFixed64:
			e.v = float64(int64(f.number))
		}
	}
	at, _ := slices.BinarySearchFunc(d.exemplars, e.v, func(e otlpExemplar, v float64) int { return cmp.Compare(v, e.v) })
	d.exemplars = slices.Insert(d.exemplars, at, e)
	return f.err
}

// giveExemplars adds to the open series those of the point's exemplars that are not above a bound. A histogram's buckets
// come in rising order, so each exemplar goes to the one that its value falls into.
func (d *otlpDecoder) giveExemplars(bound float64) {
	for n := len(d.exemplars); n > 0 && !(d.exemplars[n-1].v > bound); n-- {
		e := d.exemplars[n-1]
		d.exemplars = d.exemplars[:n-1]
		if d.readExemplarLabels(e.message) == nil && d.exemplar.refusal == "" {
			d.b.Exemplar(cmp.Or(e.t, d.t), e.v, d.exemplar.pairs)
		} else {
			d.b.skippedExemplars++
		}
	}
}

func (d *otlpDecoder) readExemplarLabels(message []byte) error {
	const spanIDBytes, traceIDBytes = 8, 16
	d.exemplar.reset()
	f := fields{rest: message}
	for f.next() {
		switch f.tag {
		case 4<<3 | wireBytes:
			d.exemplar.addID("span_id", f.bytes, spanIDBytes)
		case 5<<3 | wireBytes:
			d.exemplar.addID("trace_id", f.bytes, traceIDBytes)
		case 7<<3 | wireBytes:
			f.check(d.exemplar.add(f.bytes, d.b))
		}
	}
	return f.err
}

// addID adds a trace's or a span's ID in hexadecimal. OTLP's JSON has it in that form already, but the transcoder has taken it
// for base64 and so made it half as long again. Encoding it in base64 gives the text back.
func (a *attributes) addID(name string, id []byte, size int) {
	start := len(a.text)
	if len(id) == size*3/2 {
		a.text = base64.StdEncoding.AppendEncode(a.text, id)
	} else {
		a.text = hex.AppendEncode(a.text, id)
	}
	a.pairs = append(a.pairs, pair{[]byte(name), a.text[start:]})
}
