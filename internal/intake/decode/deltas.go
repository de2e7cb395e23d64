package decode

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
)

// resourceMetricsOnce skips a message that repeats an earlier one to the byte. That is an export and its retry, which a
// Collector has put into one batch, and their deltas must not be added up.
func (d *otlpDecoder) resourceMetricsOnce(message []byte) error {
	if len(d.exports) > 0 && d.exports[xxh3.Hash128(message)] {
		return nil
	}
	if err := d.resourceMetrics(message); err != nil || !d.hasDeltas {
		return err
	}
	const bytesPerExport = 48
	if !d.b.fits(bytesPerExport * (len(d.exports) + 1)) {
		return d.b.err
	}
	if d.exports == nil {
		d.exports = map[xxh3.Uint128]bool{}
	}
	d.exports[xxh3.Hash128(message)] = true
	return nil
}

// Origins tells a delta from an equal one of another stream, by a hash of its start time and of its time in nanoseconds.
// A retry has the same.
type Origins map[deltaKey]uint32

const bytesPerOrigin = 64

// A deltaKey names a series and a millisecond.
type deltaKey struct {
	labels xxh3.Uint128
	t      int64
}

// Of returns the origin of a series' delta at t. It is 0 if that is not known, or if the delta changes nothing.
func (o Origins) Of(l model.Labels, t int64) uint32 { return o[deltaKey{xxh3.Hash128(l), t}] }

// keyOf takes a series that has one point or one histogram.
func keyOf(s model.Series) deltaKey {
	if len(s.Points) > 0 {
		return deltaKey{xxh3.Hash128(s.Labels), s.Points[0].T}
	}
	return deltaKey{xxh3.Hash128(s.Labels), s.Histograms[0].T}
}

// end closes a series of the current point, and notes its origin.
func (d *otlpDecoder) end() {
	b := d.b
	n := len(b.Series)
	b.End()
	if !d.delta || len(b.Series) == n {
		return
	}
	b.origins = append(b.origins, make([]uint32, n+1-len(b.origins))...)
	if s := b.Series[n]; !isStale(s) && !isZero(s) {
		b.origins[n] = uint32(xxh3.Hash(d.nanoseconds[:]))
	}
}

func isZero(s model.Series) bool {
	if len(s.Points) > 0 {
		return s.Points[0].V == 0
	}
	return model.HistogramCount(s.Histograms[0].Data) == 0
}

// indexOrigins fills Origins, in the room that addUpDeltas has asked for.
func (b *Builder) indexOrigins() {
	if len(b.origins) == 0 {
		return
	}
	b.Origins = Origins{}
	for i, origin := range b.origins {
		if origin != 0 {
			b.Origins[keyOf(b.Series[i])] = origin
		}
	}
}

// addUpDeltas makes one point of the deltas that have the same labels and millisecond, as those of streams do that
// differ only in what is not stored. A shard would keep just the first. A retry gives the same sums, so it is harmless.
//
// Each of b's series must have one point or one histogram, as those of OTLP do.
func (b *Builder) addUpDeltas() error {
	const bytesPerKey = 80
	if !b.fits(bytesPerKey * len(b.Series)) {
		return b.err
	}
	first := map[deltaKey]int{}
	kept := b.Series[:0]
	origins := make([]uint32, len(b.Series)) // beside kept
	for n, s := range b.Series {
		if string(s.Labels.Get(model.TemporalityLabel)) != model.Delta {
			kept = append(kept, s)
			continue
		}
		k := keyOf(s)
		i, seen := first[k]
		if !seen {
			i = len(kept)
			first[k] = i
			kept = append(kept, s)
		} else if err := b.addDelta(&kept[i], s); err != nil {
			b.Reject("series %.300s: %v", s.Labels.String(), err)
		}
		if b.err != nil {
			return b.err
		}
		if n < len(b.origins) {
			origins[i] += b.origins[n] // A sum does not depend on the order of the streams.
		}
	}
	b.Series, b.origins = kept, origins[:len(kept)]
	return nil
}

// addDelta adds s to sum. A stream that has ended does not end a series to which another still adds.
func (b *Builder) addDelta(sum *model.Series, s model.Series) (err error) {
	switch {
	case isStale(s):
	case isStale(*sum):
		*sum, s = s, *sum
	case len(s.Points) != len(sum.Points):
		err = errors.New("it has both a number and a histogram at one time; give the two metrics different names")
	case len(s.Points) > 0:
		sum.Points[0].V += s.Points[0].V
	default:
		err = b.addHistogram(&sum.Histograms[0], s.Histograms[0])
	}
	b.Points -= len(s.Points)
	b.Histograms -= len(s.Histograms)
	return err
}

func isStale(s model.Series) bool {
	if len(s.Points) > 0 {
		return value.IsStaleNaN(s.Points[0].V)
	}
	return model.IsStaleHistogram(s.Histograms[0].Data)
}

func (b *Builder) addHistogram(sum *model.Histogram, more model.Histogram) error {
	var total, other histogram.FloatHistogram
	if err := cmp.Or(model.DecodeHistogram(sum.Data, &total), model.DecodeHistogram(more.Data, &other)); err != nil {
		return err
	}
	if _, _, _, err := total.Add(&other); err != nil {
		return err
	}
	total.Compact(2)
	if err := checkSize(len(total.PositiveBuckets) + len(total.NegativeBuckets)); err != nil {
		return fmt.Errorf("the sum of its histograms of one time cannot be stored: %w", err)
	}
	// Each sum takes new room, which bounds the work that a request of many large ones can cause.
	if start := len(b.data); b.fits(len(sum.Data) + len(more.Data)) {
		b.data = model.AppendHistogram(b.data, &total)
		sum.Data = slices.Clip(b.data[start:])
	}
	return nil
}
