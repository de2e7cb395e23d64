package promchunks

import (
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/stretchr/testify/require"
)

func evenHistogram(hint histogram.CounterResetHint, first, buckets, count int) *histogram.FloatHistogram {
	h := &histogram.FloatHistogram{CounterResetHint: hint, Schema: 8, Count: float64(buckets * count)}
	h.PositiveSpans = []histogram.Span{{Offset: int32(first), Length: uint32(buckets)}}
	for range buckets {
		h.PositiveBuckets = append(h.PositiveBuckets, float64(count))
	}
	return h
}

func TestChunksHaveEveryPointAndFewBucketsBesides(t *testing.T) {
	for name, c := range map[string]struct {
		at         func(i int) *histogram.FloatHistogram // nil for a float
		mostChunks int
	}{
		"floats":            {func(int) *histogram.FloatHistogram { return nil }, 3},
		"the same buckets":  {func(i int) *histogram.FloatHistogram { return evenHistogram(0, 0, 50, 1+i) }, 3},
		"a growing counter": {func(i int) *histogram.FloatHistogram { return evenHistogram(0, 0, 50+i/20, 1+i) }, 3},
		"no shared bucket":  {func(i int) *histogram.FloatHistogram { return evenHistogram(histogram.GaugeType, 50*i, 50, 1) }, 60},
		"both kinds": {func(i int) *histogram.FloatHistogram {
			return []*histogram.FloatHistogram{evenHistogram(histogram.GaugeType, 50*i, 50, 1), nil}[i/30%2]
		}, 60},
	} {
		var sent, got promql.Series
		own, encoded, count := 0, 0, 0
		for i := range 360 {
			if h := c.at(i); h != nil {
				sent.Histograms = append(sent.Histograms, promql.HPoint{T: int64(i), H: h})
				own += len(h.PositiveBuckets)
			} else {
				sent.Floats = append(sent.Floats, promql.FPoint{T: int64(i), F: float64(i)})
			}
		}
		require.NoError(t, Encode(promql.NewStorageSeries(sent).Iterator(nil), func(m chunks.Meta) error {
			count++
			it := m.Chunk.Iterator(nil)
			for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
				if kind == chunkenc.ValFloat {
					at, v := it.At()
					got.Floats = append(got.Floats, promql.FPoint{T: at, F: v})
					continue
				}
				at, h := it.AtFloatHistogram(nil)
				encoded += len(h.PositiveBuckets)
				got.Histograms = append(got.Histograms, promql.HPoint{T: at, H: h.Copy().Compact(0)})
			}
			return it.Err()
		}))
		require.Equal(t, sent.String(), got.String(), name)
		require.LessOrEqual(t, encoded, 8*own, name)
		require.LessOrEqual(t, count, c.mostChunks, name)
	}
}
