package raw_test

import (
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/pair"
)

func counted(t int64, count float64, hint histogram.CounterResetHint) model.Histogram {
	return model.Histogram{T: t, Data: model.AppendHistogram(nil, &histogram.FloatHistogram{Count: count, ZeroCount: count, CounterResetHint: hint})}
}

var name = model.FromStrings("__name__", "a")

func TestHalvesAreJoinedBeforeResetsAreLookedFor(t *testing.T) {
	later := raw.Append(nil, name, &shard.Samples{T: []int64{9}, V: []float64{1}, Histograms: []model.Histogram{
		counted(3, 6, histogram.UnknownCounterReset),
		counted(5, 2, histogram.NotCounterReset), // true of a point that never came
	}})
	earlier := raw.Append(nil, name, &shard.Samples{T: []int64{-4}, V: []float64{1}, Histograms: []model.Histogram{counted(1, 5, 0)}})
	joined, err := raw.Join([][]byte{later, earlier})
	require.NoError(t, err)
	require.Len(t, joined, 1)

	var times []int64
	var hints []histogram.CounterResetHint
	it := joined[0].Iterator(nil)
	for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
		times = append(times, it.AtT())
		if kind == chunkenc.ValFloatHistogram {
			_, h := it.AtFloatHistogram(nil)
			hints = append(hints, h.CounterResetHint)
		}
	}
	require.NoError(t, it.Err())
	require.Equal(t, []int64{-4, 1, 3, 5, 9}, times)
	require.Equal(t, []histogram.CounterResetHint{histogram.UnknownCounterReset, histogram.NotCounterReset, histogram.UnknownCounterReset}, hints)
}

func FuzzJoin(f *testing.F) {
	f.Add(raw.Append(nil, name, &shard.Samples{T: []int64{1, 2}, V: []float64{3, 4}, Histograms: []model.Histogram{counted(3, 1, 0), counted(4, 2, 0)}}))
	half := raw.AppendHalf(nil, name, 1, pair.Late{{From: 1, Until: 2}}, &shard.Samples{T: []int64{1, 2}, V: []float64{3, 4}})
	f.Add(raw.AppendHalf(half, name, 2, nil, &shard.Samples{Histograms: []model.Histogram{counted(3, 1, 0)}}))
	lead := raw.AppendLead(nil, name, 1, &chunk.Points{T: []int64{1, 2}, V: []float64{1, 1}})
	f.Add(lead)
	f.Add(append(lead, half...))
	f.Fuzz(func(t *testing.T, batch []byte) {
		joined, _ := raw.Join([][]byte{batch})
		for _, s := range joined {
			if windows, err := raw.FindWindows(joined, s.Labels()); windows != nil && err == nil {
				_, _ = windows.Between(t.Context(), 0, 100, pair.FunctionNamed("rate"))
				_, _ = windows.Between(t.Context(), 0, 100, pair.Function{})
			}
			for it := s.Iterator(nil); it.Next() != chunkenc.ValNone; {
				it.AtT()
			}
		}
	})
}
