package decode

import (
	"encoding/binary"

	"github.com/harborlight/tidemark/internal/model"
)

// plainSeries2 is plainSeries1 for remote write 2.0, whose symbols are checked once for all series. The series may
// have metadata, whose error it returns.
func plainSeries2(message []byte, b *Builder) (taken bool, _ error) {
	f := fields{rest: message}
	if !f.next() || f.tag != 1<<3|wireBytes {
		return false, nil
	}
	refs := f.bytes
	if !f.next() || f.tag != 2<<3|wireBytes {
		return false, nil
	}
	point, ok := plainSample(f.bytes)
	var metadata []byte
	if len(f.rest) > 0 {
		ok = ok && f.next() && f.tag == 5<<3|wireBytes
		metadata = f.bytes
	}
	if !ok || len(f.rest) > 0 || !b.rules.allows(point.T) || !b.fits(maxPlainSeriesBytes) {
		return false, nil
	}
	b.growLabels(maxPlainSeriesBytes)
	labels, metric := b.appendSymbols(refs)
	if metric == nil {
		return false, nil
	}
	err := metadata2(metadata, metric, b)
	b.keepPlain(labels, point)
	b.cut()
	return true, err
}

// appendSymbols returns b.labels with the labels that refs names. metric is nil unless all are plain and in order.
func (b *Builder) appendSymbols(refs []byte) (labels model.Labels, metric []byte) {
	const lengthsPerLabel = 3
	labels = b.labels
	var name, previous []byte
	for room := b.mostLabels(); len(refs) > 0; {
		ref, n := uint64(refs[0]), 1
		if ref >= 0x80 {
			ref, n = binary.Uvarint(refs)
		}
		if n <= 0 || ref >= uint64(len(b.symbols)) || !b.plainSymbols[ref] {
			return nil, nil
		}
		symbol := b.symbols[ref]
		if refs = refs[n:]; name == nil {
			name = symbol
			continue
		}
		size := len(labels) - len(b.labels) + len(name) + len(symbol) + lengthsPerLabel
		if room--; room < 0 || size >= maxPlainSeriesBytes || (previous != nil && compareNames(previous, name) >= 0) {
			return nil, nil
		}
		if string(name) == model.MetricName {
			metric = symbol
		}
		labels, previous, name = model.AppendLabel(labels, name, symbol), name, nil
	}
	if name != nil {
		return nil, nil
	}
	return labels, metric
}
