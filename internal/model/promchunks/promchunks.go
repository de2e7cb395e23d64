// Package promchunks encodes a series in Prometheus's chunks, at a cost in proportion to its size.
//
// All the histograms of a chunk have the same buckets. So Prometheus's encoder fills each one up to the chunk's buckets,
// and encodes the chunk anew whenever one brings a new bucket. For histograms that share few buckets, as deltas and
// sketches do, that costs thousands of times their size. A series is therefore encoded in runs, each of which begins a
// new chunk, and ends before it would cost much more than its own buckets.
package promchunks

import (
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"

	"github.com/harborlight/tidemark/internal/model"
)

const (
	// maxGrowth is how many buckets the encoder may write for each one that a run's histograms have.
	maxGrowth = 16
	// histogramsPerRun is where Prometheus's encoder begins a new chunk in any case.
	histogramsPerRun = 120
)

// Encode yields the chunks of some points, in order.
func Encode(points chunkenc.Iterator, yield func(chunks.Meta) error) error {
	for first := points.Next(); first != chunkenc.ValNone; {
		r := &run{Iterator: points, pending: first}
		series := &storage.SeriesEntry{SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator { return r }}
		encoded, err := storage.ExpandChunks(storage.NewSeriesToChunkEncoder(series).Iterator(nil))
		for i := 0; i < len(encoded) && err == nil; i++ {
			err = yield(encoded[i])
		}
		if err != nil {
			return err
		}
		first = r.pending
	}
	return points.Err()
}

// A run is an iterator that ends before the histogram which would make it too costly.
type run struct {
	chunkenc.Iterator
	// pending is the kind of the point at which the iterator stands, if Next has yet to return that point.
	pending chunkenc.ValueType
	h       histogram.FloatHistogram
	cost    runCost
}

func (r *run) Next() chunkenc.ValueType {
	kind := r.pending
	r.pending = chunkenc.ValNone
	if kind == chunkenc.ValNone {
		kind = r.Iterator.Next()
	}
	if kind == chunkenc.ValNone || kind == chunkenc.ValFloat {
		return kind
	}
	if _, h := r.AtFloatHistogram(&r.h); !r.cost.admits(h) {
		r.pending = kind
		return chunkenc.ValNone
	}
	return kind
}

// runCost follows what the encoder has to do for a run.
type runCost struct {
	positive, negative bucketSet
	histograms         int
	// own counts the buckets that the histograms have, and written those that the encoder writes.
	own, written int
}

// admits adds a histogram to the cost, and reports whether it belongs in the run. The first always does.
func (c *runCost) admits(h *histogram.FloatHistogram) bool {
	// The count, the sum and the zero bucket cost as much as a bucket each.
	const totals = 3
	width := func() int { return totals + len(c.positive.indexes) + len(c.negative.indexes) }
	before := width()
	c.positive.add(h.PositiveSpans)
	c.negative.add(h.NegativeSpans)
	if width() > before {
		c.written += c.histograms * width()
	}
	c.histograms++
	c.written += width()
	c.own += totals + model.BucketsOf(h)
	return c.histograms == 1 || (c.histograms <= histogramsPerRun && c.written <= maxGrowth*c.own)
}

// A bucketSet has the buckets of one sign that any of a run's histograms has.
type bucketSet struct {
	indexes map[int32]bool
	latest  []histogram.Span
}

func (s *bucketSet) add(spans []histogram.Span) {
	if slices.Equal(spans, s.latest) {
		return
	}
	if s.indexes == nil {
		s.indexes = map[int32]bool{}
	}
	s.latest = append(s.latest[:0], spans...)
	for _, index := range model.BucketIndexes(spans) {
		s.indexes[index] = true
	}
}
