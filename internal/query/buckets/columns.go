package buckets

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/codec/simd"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/chunk"
)

// mostCells bounds the columns of a series, which has as many as all its points have different buckets.
const mostCells = 4 << 20

// The first columns. The buckets follow, in the order in which they were met.
const (
	countColumn = iota
	sumColumn
	zeroColumn
)

// columns holds some histograms of one series as a column of floats for each part. A bucket that a point lacks is 0 there.
type columns struct {
	grow func(bytes int64) error

	times []int64
	// layout has the schema, the zero threshold and the custom bounds that all the points share.
	layout histogram.FloatHistogram
	numbering
	// Column n begins at n*stride of cells.
	cells  []float64
	stride int
	// resets lists the points at which a count fell, and falls says that of each point.
	resets []int32
	falls  []bool

	// point is the one last decoded, and starts has where the column of each of its buckets begins, if it has these spans and this schema.
	point              histogram.FloatHistogram
	positive, negative []histogram.Span
	starts             []int
	schema             int32
	// placed remembers the columns of buckets by the low bits of their indexes. Deltas have other spans at every point.
	placed [256]placedBucket
}

type placedBucket struct{ kind, index, start int32 }

func (c *columns) column(n int) []float64 { return c.cells[n*c.stride:][:len(c.times)] }

// fill decodes the histograms among some points. It is false if a rate of them is more than a rate of each column: if the
// layout changes, if one is a gauge, or if a count is not that of an ordinary counter.
func (c *columns) fill(points *chunk.Points) (ok bool, _ error) {
	if ok, err := c.begin(len(points.H)); !ok {
		return false, err
	}
	for i, data := range points.H {
		if data == nil {
			continue
		}
		h := &c.point
		if err := model.DecodeHistogram(data, h); err != nil {
			return false, err
		}
		if value.IsStaleNaN(h.Sum) {
			continue
		}
		if h.CounterResetHint == histogram.GaugeType {
			return false, nil
		}
		if ok, err := c.addPoint(points.T[i], h.Schema); !ok {
			return false, err
		}
	}
	return c.findResets(), nil
}

// fillWithDeltas is fill for points that are to be added up in one schema. Each is a histogram, and no stale marker. One
// that is coarser must be in no window, and is taken for empty.
func (c *columns) fillWithDeltas(points *chunk.Points, schema int32) (ok bool, _ error) {
	if ok, err := c.begin(len(points.H)); !ok {
		return false, err
	}
	isFraction := func(v float64) bool { return !isCount(v) }
	for i, data := range points.H {
		h := &c.point
		if err := model.DecodeHistogram(data, h); err != nil {
			return false, err
		}
		// Prometheus looks for resets in any other kind. It joins buckets in an order of its own, which fractions would show.
		if h.CounterResetHint != histogram.GaugeType || h.UsesCustomBuckets() != histogram.IsCustomBucketsSchema(schema) ||
			(h.Schema > schema && (slices.ContainsFunc(h.PositiveBuckets, isFraction) || slices.ContainsFunc(h.NegativeBuckets, isFraction))) {
			return false, nil
		}
		if h.Schema < schema {
			*h = histogram.FloatHistogram{Schema: schema, ZeroThreshold: h.ZeroThreshold}
		}
		if ok, err := c.addPoint(points.T[i], schema); !ok {
			return false, err
		}
	}
	return true, nil
}

// begin empties the columns, and makes room in them for so many points.
func (c *columns) begin(points int) (ok bool, _ error) {
	// An odd number of cache lines keeps the columns from contending for the same few places in the cache.
	const perLine = 8
	c.stride = (points/perLine + 1 | 1) * perLine
	c.times, c.cells, c.starts, c.resets = c.times[:0], c.cells[:0], c.starts[:0], c.resets[:0]
	c.positive, c.negative = c.positive[:0], c.negative[:0]
	c.reset()
	clear(c.placed[:])
	for _, kind := range [...]int32{countColumn: countPart, sumColumn: sumPart, zeroColumn: zeroPart} {
		if _, ok, err := c.startOf(part{kind: kind}); !ok {
			return false, err
		}
	}
	return true, nil
}

// addPoint adds the point last decoded, in its own schema or a coarser one.
func (c *columns) addPoint(t int64, schema int32) (ok bool, _ error) {
	h := &c.point
	if len(c.times) == 0 {
		c.layout.Schema, c.layout.ZeroThreshold, c.layout.CustomValues = schema, h.ZeroThreshold, h.CustomValues
	}
	hasStrayZeros := h.UsesCustomBuckets() && (h.ZeroCount != 0 || h.ZeroThreshold != 0)
	if l := &c.layout; hasStrayZeros || schema != l.Schema || h.ZeroThreshold != l.ZeroThreshold || !slices.Equal(h.CustomValues, l.CustomValues) {
		return false, nil
	}
	if h.Schema != c.schema || !slices.Equal(h.PositiveSpans, c.positive) || !slices.Equal(h.NegativeSpans, c.negative) {
		c.positive, c.negative = append(c.positive[:0], h.PositiveSpans...), append(c.negative[:0], h.NegativeSpans...)
		c.starts, c.schema = c.starts[:0], h.Schema
		if ok, err := c.placeBuckets(negativePart, c.negative); !ok {
			return false, err
		}
		if ok, err := c.placeBuckets(positivePart, c.positive); !ok {
			return false, err
		}
	}
	if len(c.starts) != len(h.PositiveBuckets)+len(h.NegativeBuckets) {
		return false, nil
	}
	cells, put := c.cells[len(c.times):], scatter
	if h.Schema != schema {
		put = scatterAdding
	}
	cells[countColumn*c.stride], cells[sumColumn*c.stride], cells[zeroColumn*c.stride] = h.Count, h.Sum, h.ZeroCount
	put(cells, c.starts, h.NegativeBuckets)
	put(cells, c.starts[len(h.NegativeBuckets):], h.PositiveBuckets)
	c.times = append(c.times, t)
	return true, nil
}

func scatterAdding(cells []float64, places []int, counts []float64) {
	for i, at := range places[:len(counts)] {
		cells[at] += counts[i]
	}
}

func scatter(cells []float64, places []int, counts []float64) {
	for i, at := range places[:len(counts)] {
		cells[at] = counts[i]
	}
}

// placeBuckets adds to c.starts the columns of the buckets of one side.
func (c *columns) placeBuckets(kind int32, spans []histogram.Span) (ok bool, _ error) {
	// Prometheus's arithmetic passes over a bucket that lies within the zero bucket, or reaches into it.
	nearZero := math.Ldexp(math.Log2(c.layout.ZeroThreshold), int(c.layout.Schema)) + 1.001
	index, coarser := int32(0), c.schema-c.layout.Schema
	for _, span := range spans {
		index += span.Offset
		for range span.Length {
			p := part{kind: kind, index: (index-1)>>coarser + 1}
			known := &c.placed[uint8(p.index)]
			if known.kind != kind || known.index != p.index {
				if float64(p.index) < nearZero && !c.clearsZeroBucket(p.index) {
					return false, nil
				}
				start, ok, err := c.startOf(p)
				if !ok {
					return false, err
				}
				*known = placedBucket{kind, p.index, int32(start)}
			}
			c.starts = append(c.starts, int(known.start))
			index++
		}
	}
	return true, nil
}

// clearsZeroBucket reports whether all of a bucket lies outside the zero bucket.
func (c *columns) clearsZeroBucket(index int32) bool {
	h := histogram.FloatHistogram{Schema: c.layout.Schema, PositiveSpans: []histogram.Span{{Offset: index, Length: 1}}, PositiveBuckets: []float64{1}}
	it := h.PositiveBucketIterator()
	return it.Next() && it.At().Lower >= c.layout.ZeroThreshold
}

// startOf returns where a part's column begins. If it has none, it gets one of zeros, unless that would be too many.
func (c *columns) startOf(p part) (start int, ok bool, _ error) {
	n, isNew := c.number(p)
	start, end := n*c.stride, (n+1)*c.stride
	if !isNew || end > mostCells {
		return start, !isNew, nil
	}
	if end > cap(c.cells) {
		// A column has eight cells at least, so this also pays for its entries in the lists.
		const bytesPerCell = 16
		if err := c.grow(int64(bytesPerCell * (2*end - cap(c.cells)))); err != nil {
			return 0, false, err
		}
		c.cells = append(make([]float64, 0, 2*end), c.cells...)
	}
	c.cells = c.cells[:end]
	clear(c.cells[start:])
	return start, true, nil
}

// findResets is false if some count is negative or NaN. The least of a column is its first, or one that it fell to.
func (c *columns) findResets() bool {
	c.falls = append(c.falls[:0], make([]bool, len(c.times))...)
	for n := range c.parts {
		counts := c.column(n)
		for i := 0; n != sumColumn && i < len(counts); i += simd.Best().Rising(counts[i:]) {
			if !(counts[i] >= 0) {
				return false
			}
			c.falls[i] = i > 0
		}
	}
	c.resets = c.resets[:0]
	for i, falls := range c.falls {
		if falls {
			c.resets = append(c.resets, int32(i))
		}
	}
	return true
}
