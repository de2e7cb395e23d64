package model

import (
	"fmt"

	"github.com/prometheus/prometheus/model/histogram"
)

// Prometheus's validation passes two kinds of span on which its arithmetic panics: one without buckets, and one so far
// out that the distance between two buckets overflows an int32. Spans are tidy if none is of either kind.

// MaxBucketIndex is how far from 0 a bucket's index may be. No float lies farther out, even at the finest resolution.
const MaxBucketIndex = 1 << 19

// CheckBucketIndexes returns an error if a valid histogram has a bucket beyond MaxBucketIndex.
func CheckBucketIndexes(h *histogram.FloatHistogram) error {
	for _, spans := range [...][]histogram.Span{h.PositiveSpans, h.NegativeSpans} {
		if s := surveySpans(spans); s.farthest > MaxBucketIndex {
			return fmt.Errorf("the index of one of its buckets is %d away from 0, where no number lies; the limit is %d", s.farthest, MaxBucketIndex)
		}
	}
	return nil
}

// TidySpans takes out a histogram's empty spans, and adds the buckets beyond MaxBucketIndex to the one at that index,
// whose bounds are the same: infinite, or zero. Spans that do not describe their buckets are left for validation to refuse.
func TidySpans(h *histogram.FloatHistogram) {
	h.PositiveSpans, h.PositiveBuckets = tidySide(h.PositiveSpans, h.PositiveBuckets)
	h.NegativeSpans, h.NegativeBuckets = tidySide(h.NegativeSpans, h.NegativeBuckets)
}

type spanSurvey struct {
	// farthest is the greatest distance of a bucket's index from 0.
	buckets, farthest      int64
	hasEmpty, goesBackward bool
}

func surveySpans(spans []histogram.Span) (s spanSurvey) {
	var next int64
	for i, span := range spans {
		first := next + int64(span.Offset)
		next = first + int64(span.Length)
		s.buckets += int64(span.Length)
		s.goesBackward = s.goesBackward || (i > 0 && span.Offset < 0)
		if span.Length == 0 {
			s.hasEmpty = true
		} else {
			s.farthest = max(s.farthest, -first, next-1)
		}
	}
	return s
}

func tidySide(spans []histogram.Span, counts []float64) (tidy []histogram.Span, merged []float64) {
	s := surveySpans(spans)
	isTidy := !s.hasEmpty && s.farthest <= MaxBucketIndex
	if isTidy || s.goesBackward || s.buckets != int64(len(counts)) {
		return spans, counts
	}
	// next is the index after the last one in tidy.
	var index, next int64
	for _, span := range spans {
		index += int64(span.Offset)
		for range span.Length {
			at := min(max(index, -MaxBucketIndex), MaxBucketIndex)
			if len(tidy) == 0 || at > next {
				tidy, next = append(tidy, histogram.Span{Offset: int32(at - next)}), at
			}
			if at == next {
				tidy[len(tidy)-1].Length++
				merged, next = append(merged, counts[0]), next+1
			} else {
				merged[len(merged)-1] += counts[0]
			}
			index, counts = index+1, counts[1:]
		}
	}
	return tidy, merged
}
