package model

import (
	"iter"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
)

// Prometheus's Add and Compact move all later buckets for each one that they insert or remove. A sum of deltas can have
// 250,000 buckets, for which that takes many seconds and cannot be stopped. The functions here give the same results in
// time that grows only with the number of buckets.

// Up to fewBuckets, moving them costs less than laying them out anew.
const fewBuckets = 512

// BucketsOf returns how many buckets h has, empty ones included.
func BucketsOf(h *histogram.FloatHistogram) int {
	return len(h.PositiveBuckets) + len(h.NegativeBuckets)
}

// BucketIndexes yields the position and the index of each bucket in some spans.
func BucketIndexes(spans []histogram.Span) iter.Seq2[int, int32] {
	return func(yield func(int, int32) bool) {
		position, index := 0, int32(0)
		for _, s := range spans {
			index += s.Offset
			for range s.Length {
				if !yield(position, index) {
					return
				}
				position++
				index++
			}
		}
	}
}

// A bucketList lays out one sign's buckets, which are added by rising index.
type bucketList struct {
	spans  []histogram.Span
	counts []float64
	next   int32 // the index after the last bucket's
}

func (l *bucketList) add(index int32, count float64) {
	if len(l.spans) == 0 || index != l.next {
		l.spans = append(l.spans, histogram.Span{Offset: index - l.next})
	}
	l.spans[len(l.spans)-1].Length++
	l.counts = append(l.counts, count)
	l.next = index + 1
}

// CompactHistogram is h.Compact: it keeps only the empty buckets that fill a gap of up to maxEmpty.
func CompactHistogram(h *histogram.FloatHistogram, maxEmpty int32) *histogram.FloatHistogram {
	if BucketsOf(h) <= fewBuckets {
		return h.Compact(int(maxEmpty))
	}
	compact := func(spans []histogram.Span, counts []float64) ([]histogram.Span, []float64) {
		var l bucketList
		for i, index := range BucketIndexes(spans) {
			if counts[i] == 0 {
				continue
			}
			for len(l.counts) > 0 && l.next < index && index-l.next <= maxEmpty {
				l.add(l.next, 0)
			}
			l.add(index, counts[i])
		}
		return l.spans, l.counts
	}
	h.PositiveSpans, h.PositiveBuckets = compact(h.PositiveSpans, h.PositiveBuckets)
	h.NegativeSpans, h.NegativeBuckets = compact(h.NegativeSpans, h.NegativeBuckets)
	return h
}

// AddHistogram is sum.Add(other) for exponential buckets, except that it may leave other empty buckets in the sum.
func AddHistogram(sum, other *histogram.FloatHistogram) error {
	if BucketsOf(sum) > fewBuckets && !sum.UsesCustomBuckets() && !other.UsesCustomBuckets() {
		if err := makeRoom(sum, other); err != nil {
			return err
		}
	}
	_, _, _, err := sum.Add(other)
	return err
}

// makeRoom gives sum the zero bucket, the schema and the buckets that it has once other is added, so that Add moves nothing.
func makeRoom(sum, other *histogram.FloatHistogram) error {
	for widened := other.Copy(); sum.ZeroThreshold != widened.ZeroThreshold; {
		narrow := sum
		if widened.ZeroThreshold < sum.ZeroThreshold {
			narrow = widened
		}
		if err := widenZeroBucket(narrow, max(sum.ZeroThreshold, widened.ZeroThreshold)); err != nil {
			return err
		}
	}
	if other.Schema < sum.Schema {
		if err := sum.ReduceResolution(other.Schema); err != nil {
			return err
		}
	} else if other.Schema > sum.Schema {
		other = other.Copy()
		if err := other.ReduceResolution(sum.Schema); err != nil {
			return err
		}
	}
	sum.PositiveSpans, sum.PositiveBuckets = withBuckets(sum.PositiveSpans, sum.PositiveBuckets, other.PositiveSpans)
	sum.NegativeSpans, sum.NegativeBuckets = withBuckets(sum.NegativeSpans, sum.NegativeBuckets, other.NegativeSpans)
	return nil
}

// widenZeroBucket raises h's zero threshold to the one given, or to the end of a bucket in which that one lies.
func widenZeroBucket(h *histogram.FloatHistogram, threshold float64) error {
	absorb := func(buckets histogram.BucketIterator[float64], counts []float64) {
		for i := 0; buckets.Next(); i++ {
			if b := buckets.At(); max(math.Abs(b.Lower), math.Abs(b.Upper)) >= threshold {
				return
			}
			h.ZeroCount += counts[i]
			counts[i] = 0
		}
	}
	absorb(h.PositiveBucketIterator(), h.PositiveBuckets)
	absorb(h.NegativeBucketIterator(), h.NegativeBuckets)
	// Only the buckets at the threshold are left to Prometheus.
	empty := &histogram.FloatHistogram{Schema: h.Schema, CounterResetHint: h.CounterResetHint, ZeroThreshold: threshold}
	_, _, _, err := CompactHistogram(h, 0).Add(empty)
	return err
}

// withBuckets adds an empty bucket for each one of the wanted spans that is missing.
func withBuckets(spans []histogram.Span, counts []float64, wanted []histogram.Span) ([]histogram.Span, []float64) {
	var missing []int32
	for _, index := range BucketIndexes(wanted) {
		missing = append(missing, index)
	}
	var l bucketList
	l.counts = slices.Grow(l.counts, len(counts)+len(missing))
	for i, index := range BucketIndexes(spans) {
		for ; len(missing) > 0 && missing[0] <= index; missing = missing[1:] {
			if missing[0] < index {
				l.add(missing[0], 0)
			}
		}
		l.add(index, counts[i])
	}
	for _, index := range missing {
		l.add(index, 0)
	}
	return l.spans, l.counts
}
