package model_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/tally"
)

// oddlySpanned returns a histogram that passes Prometheus's validation, as all do that any release has stored.
func oddlySpanned(r *rand.Rand) *histogram.FloatHistogram {
	offsets := []int32{0, 1, 3, -2, model.MaxBucketIndex - 1, -model.MaxBucketIndex - 1, 1 << 30, math.MaxInt32 - 2, math.MinInt32 + 1}
	side := func() (spans []histogram.Span, counts []float64) {
		for i := range r.IntN(4) {
			spans = append(spans, histogram.Span{Offset: offsets[r.IntN(len(offsets))], Length: r.Uint32N(4)})
			for range spans[i].Length {
				counts = append(counts, float64(r.IntN(3)))
			}
		}
		return spans, counts
	}
	for {
		h := &histogram.FloatHistogram{Schema: r.Int32N(13) - 4, ZeroThreshold: []float64{0, 0, -1, 2, math.Inf(1)}[r.IntN(5)], Count: 1}
		h.PositiveSpans, h.PositiveBuckets = side()
		h.NegativeSpans, h.NegativeBuckets = side()
		if h.Validate() == nil {
			return h
		}
	}
}

// countsByBounds is what a histogram means. It walks the spans itself, and asks Prometheus only for each bucket's bounds.
func countsByBounds(schema int32, spans []histogram.Span, counts []float64) map[[2]float64]float64 {
	all := map[[2]float64]float64{}
	var index int32
	for _, span := range spans {
		index += span.Offset
		for range span.Length {
			alone := histogram.FloatHistogram{Schema: schema, PositiveSpans: []histogram.Span{{Offset: index, Length: 1}}, PositiveBuckets: counts[:1]}
			for it := alone.PositiveBucketIterator(); it.Next(); {
				all[[2]float64{it.At().Lower, it.At().Upper}] += counts[0]
			}
			index, counts = index+1, counts[1:]
		}
	}
	return all
}

func FuzzStoredHistogramsKeepTheirMeaningAndCanBeAddedUp(f *testing.F) {
	for seed := range uint64(10) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		r := rand.New(rand.NewPCG(seed, 0))
		for range 100 {
			var read [2]histogram.FloatHistogram
			var deltas [][]byte
			chunk, err := chunkenc.NewFloatHistogramChunk().Appender()
			require.NoError(t, err)
			for i := range read {
				sent, h := oddlySpanned(r), &read[i]
				stored := model.AppendHistogram(nil, sent)
				require.NoError(t, model.DecodeHistogram(stored, h))
				require.NoError(t, h.Validate())
				require.Equal(t, countsByBounds(sent.Schema, sent.PositiveSpans, sent.PositiveBuckets), countsByBounds(h.Schema, h.PositiveSpans, h.PositiveBuckets))
				require.Equal(t, countsByBounds(sent.Schema, sent.NegativeSpans, sent.NegativeBuckets), countsByBounds(h.Schema, h.NegativeSpans, h.NegativeBuckets))
				deltas = append(deltas, tally.AppendHistogram(nil, stored, tally.Origin{}))
				_, _, chunk, err = chunk.AppendFloatHistogram(nil, 0, int64(i), h.Copy(), false)
				require.NoError(t, err)
			}
			_, _, err = tally.Sum(t.Context(), tally.Join(deltas))
			require.NoError(t, err)
			require.NotPanics(t, func() { read[1].DetectReset(&read[0]) })
			difference, _, _, err := read[0].Sub(&read[1])
			require.NoError(t, err)
			require.NoError(t, model.CheckBucketIndexes(difference), "a restore must take what a rule has recorded")
		}
	})
}
