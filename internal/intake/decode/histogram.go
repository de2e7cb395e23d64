package decode

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
)

// Histogram adds a copy of a native histogram to the open series, unless it is invalid.
// One that is finer than Prometheus allows has its buckets merged first.
func (b *Builder) Histogram(t int64, h *histogram.FloatHistogram) {
	if t < b.rules.MinT || t > b.rules.MaxT {
		b.outOfBounds(t)
		return
	}
	if err := b.makeStorable(h); err != nil {
		b.invalidHistogram(t, err)
		return
	}
	if !b.fits(0) {
		return
	}
	start := len(b.data)
	// Earlier histograms keep the arrays that the arena outgrows, so it must grow in few steps.
	const usualFixedBytes = 64
	b.data = codec.Double(b.data, usualFixedBytes+2*(len(h.PositiveBuckets)+len(h.NegativeBuckets)))
	b.data = model.AppendHistogram(b.data, h)
	b.histograms = append(codec.Double(b.histograms, 1), model.Histogram{T: t, Data: slices.Clip(b.data[start:])})
}

// makeStorable leaves a histogram on which Prometheus's arithmetic is safe, or says why it is invalid.
func (b *Builder) makeStorable(h *histogram.FloatHistogram) error {
	if err := checkSize(max(len(h.PositiveBuckets)+len(h.NegativeBuckets), len(h.PositiveSpans)+len(h.NegativeSpans), len(h.CustomValues))); err != nil {
		return err
	}
	// Validation comes before merging, which would drop the buckets whose indexes overflow.
	unmerged := *h
	if tooFine(h.Schema) {
		unmerged.Schema = histogram.ExponentialSchemaMax
	}
	err := cmp.Or(b.validate(&unmerged), checkZeroThreshold(h.ZeroThreshold))
	if err == nil && tooFine(h.Schema) {
		err = h.ReduceResolution(histogram.ExponentialSchemaMax)
	}
	if err = cmp.Or(err, model.CheckBucketIndexes(h)); err == nil {
		model.TidySpans(h)
	}
	return err
}

// validate checks only the shape of a histogram that is taken verbatim, and not its counts.
func (b *Builder) validate(h *histogram.FloatHistogram) error {
	if !b.rules.Verbatim {
		return h.Validate()
	}
	shape := *h
	shape.Count = 0
	// Custom buckets have no zero bucket, but a rule's arithmetic can turn its count into NaN.
	if !h.UsesCustomBuckets() || math.IsNaN(h.ZeroCount) {
		shape.ZeroCount = 0
	}
	shape.PositiveBuckets = make([]float64, len(h.PositiveBuckets))
	shape.NegativeBuckets = make([]float64, len(h.NegativeBuckets))
	return shape.Validate()
}

// checkIntegers reports whether a histogram of whole counts is valid, and notes the flaw if it is not.
// It must come before the conversion to floats: as in Prometheus, only whole counts have to add up.
func (b *Builder) checkIntegers(t int64, h histogram.Histogram) bool {
	if tooFine(h.Schema) {
		h.Schema = histogram.ExponentialSchemaMax // Merging buckets will not change their total.
	}
	err := cmp.Or(checkSize(len(h.PositiveBuckets)+len(h.NegativeBuckets)), h.Validate())
	if err != nil {
		b.invalidHistogram(t, err)
	}
	return err == nil
}

func (b *Builder) invalidHistogram(t int64, err error) {
	b.Invalidate("the histogram at %s is invalid: %v", formatTimestamp(t), err)
}

func tooFine(schema int32) bool {
	return histogram.IsExponentialSchemaReserved(schema) && schema > histogram.ExponentialSchemaMax
}

// checkZeroThreshold refuses NaN. Prometheus's validation lets it pass, but its arithmetic then never returns.
func checkZeroThreshold(threshold float64) error {
	if math.IsNaN(threshold) {
		return errors.New("its zero threshold is NaN")
	}
	return nil
}

func checkSize(buckets int) error {
	if buckets > maxBuckets {
		return fmt.Errorf("it has %d buckets, and the limit is %d; lower its resolution", buckets, maxBuckets)
	}
	return nil
}
